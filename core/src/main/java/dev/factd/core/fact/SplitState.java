package dev.factd.core.fact;

import dev.factd.core.table.ByteReader;
import dev.factd.core.table.ByteWriter;
import dev.factd.protocol.ShardMap;
import java.util.List;

/**
 * A shard's replicated record of the last split that it took part in, as the parent or the child.
 *
 * @param map the shard map after that split
 * @param termOffset the shard's public term is its Raft term plus this. Each split raises the
 *     public term, which voids the parent's leases and keeps the fencing tokens of a moved fact
 *     increasing.
 * @param lastVersion notices up to this version may belong to facts of other shards
 * @param minTermOffset the part of {@code termOffset} that a recovery epoch or a restore keeps. It
 *     is 0 unless a public term was ahead of the clock, as format 2 allowed.
 */
public record SplitState(
    int shard,
    ShardMap map,
    long termOffset,
    long lastVersion,
    Handoff handoff,
    long minTermOffset) {
  /** What the parent has of the child's facts. The stored form is the index in this order. */
  public enum Handoff {
    NONE,
    FROZEN,
    DELETING
  }

  private static final List<Handoff> HANDOFFS = List.of(Handoff.values());

  /** The state of a founding shard that has never split, and of a child that is incomplete. */
  public static final SplitState NONE =
      new SplitState(0, new ShardMap(0, 0), 0, 0, Handoff.NONE, 0);

  /** Returns false if a split has given the key to another shard. */
  public boolean ownsKey(byte[] key) {
    return map.shardCount() == 0 || map.getShard(key) == shard;
  }

  /** While this holds, the child's facts and the parent's cursors and swept revision are frozen. */
  public boolean isHandingOff() {
    return handoff != Handoff.NONE;
  }

  /** Returns the shard id below which this shard no longer has all facts of any of its children. */
  public int getReleasedShardCount() {
    return map.shardCount() - (handoff == Handoff.FROZEN ? 1 : 0);
  }

  public SplitState withHandoff(Handoff nextHandoff) {
    return new SplitState(shard, map, termOffset, lastVersion, nextHandoff, minTermOffset);
  }

  SplitState withLastVersion(long nextLastVersion) {
    return new SplitState(shard, map, termOffset, nextLastVersion, handoff, minTermOffset);
  }

  /** Returns the state of {@code parent} once it has frozen the last shard of {@code nextMap}. */
  public SplitState freezeChild(int parent, ShardMap nextMap, long frozenVersion) {
    return new SplitState(
        parent, nextMap, termOffset + 1, frozenVersion, Handoff.FROZEN, minTermOffset);
  }

  /**
   * Returns the state of the last shard of {@code childMap}. Its public term exceeds both {@code
   * parentTerm} and {@code childRaftTerm}, and is not their sum, because each may be a clock value.
   */
  SplitState createChildState(
      ShardMap childMap, long parentTerm, long childRaftTerm, long childVersion) {
    long offset = Math.max(minTermOffset, parentTerm - childRaftTerm) + 1;
    return new SplitState(
        childMap.shardCount() - 1, childMap, offset, childVersion, Handoff.NONE, minTermOffset);
  }

  /**
   * Returns the state after the Raft term has jumped from {@code lastRaftTerm} to {@code
   * clockTerm}. Public terms then follow the clock, so that any later epoch or restore exceeds
   * them.
   */
  SplitState startEpoch(long lastRaftTerm, long clockTerm) {
    if (equals(NONE)) {
      return this;
    }
    long lastPublicTerm = lastRaftTerm + termOffset;
    long offset = lastPublicTerm < clockTerm + minTermOffset ? minTermOffset : lastPublicTerm;
    return new SplitState(shard, map, offset, lastVersion, handoff, offset);
  }

  byte[] encode() {
    return new ByteWriter()
        .writeVarint(shard)
        .writeVarint(map.foundingCount())
        .writeVarint(map.shardCount())
        .writeVarint(termOffset)
        .writeVarint(lastVersion)
        .writeVarint(HANDOFFS.indexOf(handoff))
        .writeVarint(minTermOffset)
        .takeBytes();
  }

  static SplitState decode(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes, 0);
    return new SplitState(
        reader.readInt(),
        new ShardMap(reader.readInt(), reader.readInt()),
        reader.readVarint(),
        reader.readVarint(),
        HANDOFFS.get(reader.readInt()),
        reader.hasRemaining() ? reader.readVarint() : 0);
  }
}
