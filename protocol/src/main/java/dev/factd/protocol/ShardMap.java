package dev.factd.protocol;

import java.nio.charset.StandardCharsets;

/**
 * Maps slots to shards by linear hashing. The founding shards have equal ranges of slots. Shards
 * then split in rounds: in the round that starts with n shards, shard s keeps the lower half of its
 * range and gives the upper half to the new shard s + n.
 */
public record ShardMap(int foundingCount, int shardCount) {
  public static final int MAX_SHARD_COUNT = 1024;

  public static ShardMap of(Topology topology) {
    return of(topology.getFoundingShardCount(), topology.getShardsCount());
  }

  /**
   * A {@code foundingCount} of 0, as in the messages of a cluster that has never split, means all.
   */
  public static ShardMap of(int foundingCount, int shardCount) {
    return new ShardMap(foundingCount == 0 ? shardCount : foundingCount, shardCount);
  }

  public ShardMap withShardCount(int count) {
    return new ShardMap(foundingCount, count);
  }

  public int getShard(String key) {
    return getShard(key.getBytes(StandardCharsets.UTF_8));
  }

  /** Returns the shard of a UTF-8 key. */
  public int getShard(byte[] key) {
    return getSlotShard(Slots.getSlot(key, 0, key.length));
  }

  public int getSlotShard(int slot) {
    int shard = slot * foundingCount / Slots.SLOT_COUNT;
    for (int roundCount = foundingCount; shard + roundCount < shardCount; roundCount *= 2) {
      shard += slot * 2 * roundCount / Slots.SLOT_COUNT % 2 * roundCount;
    }
    return shard;
  }

  /** Returns the shard whose split creates {@code shard}, which must not be a founding shard. */
  public int getParent(int shard) {
    return shard - foundingCount * Integer.highestOneBit(shard / foundingCount);
  }
}
