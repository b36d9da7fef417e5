package dev.factd.core.root;

import dev.factd.protocol.WriteId;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The write with the highest sequence of each recent client. A client with one write in flight
 * retries only that write or a later one, so its retry is decided however many writes of others
 * have followed. It is replicated state. Runs on the node loop.
 */
final class LastWrites {
  static final int FEATURE_LEVEL = 1;
  static final int MAX_CLIENT_COUNT = 1 << 16;

  private static final int CLIENT_HEAP_BYTES = 88;
  private static final int CLIENT_ENCODED_BYTES = 5 * Long.BYTES;

  /**
   * @param result as {@link WriteResults} encodes it
   * @param clientRevision the last revision with a result for the client, whatever its sequence
   */
  record LastWrite(long sequence, long revision, long result, long clientRevision) {}

  // In the order of clientRevision.
  private final Long2ObjectLinkedOpenHashMap<LastWrite> writesByClient =
      new Long2ObjectLinkedOpenHashMap<>();

  // The last revision of which a client may be missing.
  private long evictedThrough;

  LastWrites(long evictedThrough) {
    this.evictedThrough = evictedThrough;
  }

  @Nullable LastWrite findWrite(WriteId id) {
    LastWrite last = writesByClient.get(id.getClientId());
    return last != null && last.sequence() == id.getSequence() ? last : null;
  }

  /** If so, neither this write nor a later one of its client has had a result. */
  boolean isNewWrite(WriteId id) {
    LastWrite last = writesByClient.get(id.getClientId());
    return id.getBaseRevision() >= evictedThrough
        && (last == null || Long.compareUnsigned(last.sequence(), id.getSequence()) < 0);
  }

  void recordResult(WriteId id, long revision, long result) {
    LastWrite last = writesByClient.get(id.getClientId());
    writesByClient.putAndMoveToLast(
        id.getClientId(),
        last == null || Long.compareUnsigned(last.sequence(), id.getSequence()) <= 0
            ? new LastWrite(id.getSequence(), revision, result, revision)
            : new LastWrite(last.sequence(), last.revision(), last.result(), revision));
    if (writesByClient.size() > MAX_CLIENT_COUNT) {
      evictedThrough = writesByClient.removeFirst().clientRevision();
    }
  }

  long estimateHeapBytes() {
    return (long) CLIENT_HEAP_BYTES * writesByClient.size();
  }

  LastWrites copyForSnapshot() {
    LastWrites copy = new LastWrites(evictedThrough);
    copy.writesByClient.putAll(writesByClient);
    return copy;
  }

  void writeTo(DataOutputStream output) throws IOException {
    output.writeLong(evictedThrough);
    output.writeInt(writesByClient.size());
    for (var entry : writesByClient.long2ObjectEntrySet()) {
      output.writeLong(entry.getLongKey());
      output.writeLong(entry.getValue().sequence());
      output.writeLong(entry.getValue().revision());
      output.writeLong(entry.getValue().result());
      output.writeLong(entry.getValue().clientRevision());
    }
  }

  static LastWrites readFrom(DataInputStream input) throws IOException {
    LastWrites writes = new LastWrites(input.readLong());
    for (int count = input.readInt(); count > 0; count--) {
      writes.writesByClient.put(
          input.readLong(),
          new LastWrite(input.readLong(), input.readLong(), input.readLong(), input.readLong()));
    }
    return writes;
  }

  /** Consumes the same bytes as {@link #readFrom}. */
  static void skipEncoding(DataInputStream input) throws IOException {
    input.skipNBytes(Long.BYTES);
    input.skipNBytes((long) CLIENT_ENCODED_BYTES * input.readInt());
  }
}
