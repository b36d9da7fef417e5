package dev.factd.consensus.raft;

import dev.factd.consensus.LogPosition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a replica finds on its disk. A crash can leave a log that ends before the snapshot, or has
 * another term at its index. The host must empty such a log first, and sync what it has read.
 *
 * @param votedFor a node id, or {@link RaftCore#NO_NODE}
 * @param termStarts the first stored entry of each term, in order
 * @param lastIndex the index of the last entry, or of the snapshot if none follows it
 * @param configurations the stored entries that have a membership, in order
 */
public record StoredState(
    long term,
    int votedFor,
    @Nullable SnapshotInfo snapshot,
    List<LogPosition> termStarts,
    long lastIndex,
    List<Entry> configurations) {
  public static final StoredState EMPTY =
      new StoredState(0, RaftCore.NO_NODE, null, List.of(), 0, List.of());
}
