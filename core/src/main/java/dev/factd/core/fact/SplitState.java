package dev.factd.core.fact;

import dev.factd.core.table.ByteReader;
import dev.factd.core.table.ByteWriter;
import dev.factd.protocol.ShardMap;

/**
 * A shard's replicated record of the last split that it took part in, as the parent or the child.
 *
 * @param map the shard map after that split
 * @param termOffset the shard's public term is its Raft term plus this. Each split raises it, which
 *     voids the parent's leases and keeps the fencing tokens of a moved fact increasing.
 * @param lastVersion notices up to this version may belong to facts of other shards
 * @param isHandingOff the parent still stores the child's facts. They are frozen, as are the
 *     parent's cursors and swept revision.
 */
public record SplitState(
    int shard, ShardMap map, long termOffset, long lastVersion, boolean isHandingOff) {
  /** The state of a founding shard that has never split, and of a child that is incomplete. */
  public static final SplitState NONE = new SplitState(0, new ShardMap(0, 0), 0, 0, false);

  /** Returns false if a split has given the key to another shard. */
  public boolean ownsKey(byte[] key) {
    return map.shardCount() == 0 || map.getShard(key) == shard;
  }

  public SplitState endHandoff() {
    return new SplitState(shard, map, termOffset, lastVersion, false);
  }

  byte[] encode() {
    return new ByteWriter()
        .writeVarint(shard)
        .writeVarint(map.foundingCount())
        .writeVarint(map.shardCount())
        .writeVarint(termOffset)
        .writeVarint(lastVersion)
        .writeVarint(isHandingOff ? 1 : 0)
        .takeBytes();
  }

  static SplitState decode(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes, 0);
    return new SplitState(
        reader.readInt(),
        new ShardMap(reader.readInt(), reader.readInt()),
        reader.readVarint(),
        reader.readVarint(),
        reader.readVarint() != 0);
  }
}
