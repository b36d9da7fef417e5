package dev.factd.core.root;

import dev.factd.protocol.WriteId;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Arrays;

/**
 * The sequence number of each client's last overlapping write to a key, so that an earlier write is
 * not applied over it. An eviction expires only the earlier writes of that client. It is replicated
 * state. Runs on the node loop.
 */
final class KeyClaims {
  static final int CAPACITY = 1 << 20;
  private static final int MAX_EVICTED_CLIENT_COUNT = 1 << 16;
  private static final int FIELD_COUNT = 4;

  /** The highest sequence number among a client's evicted claims, and the last revision. */
  private record Eviction(long sequence, long revision) {}

  private final Long2IntOpenHashMap offsets = new Long2IntOpenHashMap();
  private final Long2ObjectLinkedOpenHashMap<Eviction> evictionsByClient =
      new Long2ObjectLinkedOpenHashMap<>();

  // A ring of identity, client id, sequence number and revision.
  private long[] ring = new long[FIELD_COUNT * 16];
  private long addedCount;
  // The last revision of any eviction that has left evictionsByClient.
  private long evictedThrough;

  KeyClaims() {
    offsets.defaultReturnValue(-1);
  }

  /** Whether a later write of the client may have had a claim that is evicted. */
  boolean isExpired(WriteId id) {
    Eviction eviction = evictionsByClient.get(id.getClientId());
    return id.getBaseRevision() < evictedThrough
        || (eviction != null && id.getSequence() < eviction.sequence());
  }

  boolean hasLaterClaim(long identity, long sequence) {
    int offset = offsets.get(identity);
    return offset >= 0 && ring[offset + 2] > sequence;
  }

  void addClaim(long identity, long clientId, long sequence, long revision) {
    int offset = FIELD_COUNT * (int) (addedCount++ % CAPACITY);
    if (offset == ring.length) {
      ring = Arrays.copyOf(ring, 2 * ring.length);
    } else if (addedCount > CAPACITY && offsets.remove(ring[offset], offset)) {
      recordEviction(ring[offset + 1], ring[offset + 2], ring[offset + 3]);
    }
    ring[offset] = identity;
    ring[offset + 1] = clientId;
    ring[offset + 2] = sequence;
    ring[offset + 3] = revision;
    offsets.put(identity, offset);
  }

  private void recordEviction(long clientId, long sequence, long revision) {
    Eviction earlier = evictionsByClient.get(clientId);
    long highest = earlier == null ? sequence : Math.max(sequence, earlier.sequence());
    evictionsByClient.putAndMoveToLast(clientId, new Eviction(highest, revision));
    if (evictionsByClient.size() > MAX_EVICTED_CLIENT_COUNT) {
      evictedThrough = evictionsByClient.removeFirst().revision();
    }
  }

  boolean isEmpty() {
    return addedCount == 0;
  }

  /** Returns a copy that supports only {@link #writeTo} and {@link #isEmpty}. */
  KeyClaims copyForSnapshot() {
    KeyClaims copy = new KeyClaims();
    copy.ring = ring.clone();
    copy.addedCount = addedCount;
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
    int count = (int) Math.min(addedCount, CAPACITY);
    output.writeInt(count);
    for (long index = addedCount - count; index < addedCount; index++) {
      for (int field = 0; field < FIELD_COUNT; field++) {
        output.writeLong(ring[FIELD_COUNT * (int) (index % CAPACITY) + field]);
      }
    }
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
}
