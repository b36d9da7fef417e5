package dev.factd.core.root;

import static dev.factd.core.root.HistoryRing.NO_SLOT;

import dev.factd.protocol.WriteId;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;

/**
 * The sequence number of each client's last overlapping write to a key, so that an earlier write is
 * not applied over it. An eviction expires only the earlier writes of that client. It is replicated
 * state. Runs on the node loop.
 */
final class KeyClaims {
  private static final int MAX_EVICTED_CLIENT_COUNT = 1 << 16;
  private static final int CLIENT_BUCKET_COUNT = 4096;
  private static final int FIELD_COUNT = 4;
  private static final int CLIENT_FIELD = 1;
  private static final int SEQUENCE_FIELD = 2;
  private static final int REVISION_FIELD = 3;

  /** The highest sequence number among a client's evicted claims, and the last revision. */
  private record Eviction(long sequence, long revision) {}

  private final Long2ObjectLinkedOpenHashMap<Eviction> evictionsByClient =
      new Long2ObjectLinkedOpenHashMap<>();

  // By a hash of the client, an upper bound of its claims' sequences.
  private final long[] maxSequences = new long[CLIENT_BUCKET_COUNT];
  private HistoryRing ring = new HistoryRing(FIELD_COUNT);
  // The last revision of any eviction that has left evictionsByClient.
  private long evictedThrough;

  /** Whether a later write of the client may have had a claim that is evicted. */
  boolean isExpired(WriteId id) {
    Eviction eviction = evictionsByClient.get(id.getClientId());
    return id.getBaseRevision() < evictedThrough
        || (eviction != null && id.getSequence() < eviction.sequence());
  }

  /** A write that arrives in the order of its client thus needs no search of the ring. */
  boolean mayHaveLaterClaim(WriteId id) {
    return maxSequences[getClientBucket(id.getClientId())] > id.getSequence();
  }

  private static int getClientBucket(long clientId) {
    return (int) HashCommon.mix(clientId) & (CLIENT_BUCKET_COUNT - 1);
  }

  boolean hasLaterClaim(long identity, long sequence) {
    int slot = ring.findSlot(identity);
    return slot != NO_SLOT && ring.getField(slot, SEQUENCE_FIELD) > sequence;
  }

  void addClaim(long identity, long clientId, long sequence, long revision) {
    int evictedSlot = ring.getNextEvictedSlot();
    if (evictedSlot != NO_SLOT && ring.isNewest(evictedSlot)) {
      recordEviction(
          ring.getField(evictedSlot, CLIENT_FIELD),
          ring.getField(evictedSlot, SEQUENCE_FIELD),
          ring.getField(evictedSlot, REVISION_FIELD));
    }
    int bucket = getClientBucket(clientId);
    maxSequences[bucket] = Math.max(maxSequences[bucket], sequence);
    int slot = ring.addEntry(identity);
    ring.setField(slot, CLIENT_FIELD, clientId);
    ring.setField(slot, SEQUENCE_FIELD, sequence);
    ring.setField(slot, REVISION_FIELD, revision);
  }

  private void recordEviction(long clientId, long sequence, long revision) {
    Eviction earlier = evictionsByClient.get(clientId);
    long highest = earlier == null ? sequence : Math.max(sequence, earlier.sequence());
    evictionsByClient.putAndMoveToLast(clientId, new Eviction(highest, revision));
    if (evictionsByClient.size() > MAX_EVICTED_CLIENT_COUNT) {
      evictedThrough = evictionsByClient.removeFirst().revision();
    }
  }

  long estimateHeapBytes() {
    return ring.estimateHeapBytes();
  }

  boolean isEmpty() {
    return ring.getSize() == 0;
  }

  /** Returns a copy that supports only {@link #writeTo} and {@link #isEmpty}. */
  KeyClaims copyForSnapshot() {
    KeyClaims copy = new KeyClaims();
    copy.ring = ring.copyForSnapshot();
    copy.evictedThrough = evictedThrough;
    copy.evictionsByClient.putAll(evictionsByClient);
    return copy;
  }

  void writeTo(DataOutputStream output) throws IOException {
    output.writeLong(evictedThrough);
    output.writeInt(evictionsByClient.size());
    for (var entry : evictionsByClient.long2ObjectEntrySet()) {
      output.writeLong(entry.getLongKey());
      output.writeLong(entry.getValue().sequence());
      output.writeLong(entry.getValue().revision());
    }
    output.writeInt(ring.getSize());
    ring.writeTo(output);
  }

  static KeyClaims readFrom(DataInputStream input) throws IOException {
    KeyClaims claims = new KeyClaims();
    claims.evictedThrough = input.readLong();
    for (int count = input.readInt(); count > 0; count--) {
      claims.recordEviction(input.readLong(), input.readLong(), input.readLong());
    }
    for (int count = input.readInt(); count > 0; count--) {
      claims.addClaim(input.readLong(), input.readLong(), input.readLong(), input.readLong());
    }
    return claims;
  }

  /** Consumes the same bytes as {@link #readFrom}. */
  static void skipEncoding(DataInputStream input) throws IOException {
    input.skipNBytes(Long.BYTES);
    input.skipNBytes(3L * Long.BYTES * input.readInt());
    input.skipNBytes((long) FIELD_COUNT * Long.BYTES * input.readInt());
  }
}
