package dev.factd.core.repair.input;

import dev.factd.core.fact.FactStore;
import dev.factd.core.fact.InputRef;
import dev.factd.core.wire.ShardMessage;
import dev.factd.protocol.ShardMap;
import org.jspecify.annotations.Nullable;

/** Locates the other shards. */
public interface ShardRouter {
  ShardMap getShardMap();

  /** Returns the shard that owns an input fact. */
  default int getShard(InputRef input) {
    return input.getShard(getShardMap());
  }

  /** Returns this node's replica of a shard, if it has one that has caught up. */
  @Nullable FactStore getLocalStore(int shard);

  /** Returns the cluster's {@link dev.factd.core.placement.FeatureLevel}. */
  int getFeatureLevel();

  InputCopies getInputCopies();

  /** Returns null below {@link InputFetcher#FEATURE_LEVEL}. */
  @Nullable InputFetcher getInputFetcher();

  /** Sends {@code message} to the leader of its target shard. It may be lost. */
  void sendShardMessage(ShardMessage message);
}
