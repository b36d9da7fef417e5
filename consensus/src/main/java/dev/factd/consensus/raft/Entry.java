package dev.factd.consensus.raft;

import dev.factd.consensus.LogPosition;
import dev.factd.consensus.rejoin.Membership;
import org.jspecify.annotations.Nullable;

/**
 * A log entry with either a {@code payload}, which nobody modifies, or a {@code membership}. Each
 * term starts with a membership.
 */
@SuppressWarnings("ArrayRecordComponent") // Entries are compared by their positions.
public record Entry(
    long term, long index, byte @Nullable [] payload, @Nullable Membership membership) {
  /** The memory that an entry takes besides its payload. It exceeds that of any encoded header. */
  public static final int OVERHEAD_BYTES = 64;

  public LogPosition getPosition() {
    return new LogPosition(term, index);
  }

  /** Returns the size that counts toward every limit in bytes. */
  public int getByteCount() {
    return OVERHEAD_BYTES + (payload == null ? 0 : payload.length);
  }
}
