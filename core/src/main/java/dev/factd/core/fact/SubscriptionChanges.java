package dev.factd.core.fact;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The request id of the last change of each recent subscription name. The highest id wins in every
 * shard, whatever the order of arrival. It is replicated state. Runs on the shard loop.
 */
public final class SubscriptionChanges {
  private static final int CAPACITY = 4096;

  private final SequencedMap<String, Long> lastIds = new LinkedHashMap<>();
  // No evicted change has a higher id.
  private long evictedThrough;

  /** Returns an upper bound if the name is not among the recent ones. */
  public long getLastId(String name) {
    return lastIds.getOrDefault(name, evictedThrough);
  }

  /** Whether the change with {@code requestId}, or a later one of {@code name}, has applied. */
  public boolean hasChangeSince(String name, long requestId) {
    return lastIds.containsKey(name) && getLastId(name) >= requestId;
  }

  long getHighestId() {
    return lastIds.values().stream().reduce(evictedThrough, Math::max);
  }

  void addChange(String name, long requestId) {
    lastIds.putLast(name, requestId);
    if (lastIds.size() > CAPACITY) {
      evictedThrough = Math.max(evictedThrough, lastIds.pollFirstEntry().getValue());
    }
  }

  void evictThrough(long requestId) {
    lastIds.clear();
    evictedThrough = requestId;
  }

  void copyFrom(SubscriptionChanges other) {
    lastIds.putAll(other.lastIds);
    evictedThrough = other.evictedThrough;
  }

  void writeTo(DataOutputStream output) throws IOException {
    output.writeLong(evictedThrough);
    output.writeInt(lastIds.size());
    for (Map.Entry<String, Long> change : lastIds.entrySet()) {
      output.writeUTF(change.getKey());
      output.writeLong(change.getValue());
    }
  }

  /** Replaces all changes. */
  void readFrom(DataInputStream input) throws IOException {
    evictThrough(input.readLong());
    for (int count = input.readInt(); count > 0; count--) {
      lastIds.put(input.readUTF(), input.readLong());
    }
  }
}
