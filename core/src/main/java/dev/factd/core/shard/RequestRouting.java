package dev.factd.core.shard;

import dev.factd.core.fact.SplitState;
import dev.factd.core.wire.ShardRequest;
import dev.factd.protocol.Definition;
import java.nio.charset.StandardCharsets;
import java.util.stream.Stream;

/** Finds the requests that a node has routed by the shard map from before a split. */
final class RequestRouting {
  private RequestRouting() {}

  /** A request without keys concerns the whole shard, and would miss the facts that have moved. */
  static boolean isMisrouted(ShardRequest request, SplitState split) {
    if (request.getShardCount() >= split.map().shardCount()) {
      return false;
    }
    return switch (request.getRequestCase()) {
      case LOOKUP, FUNCTION_QUERY, SPLIT_CURSOR -> false;
      case DEFINE ->
          hasMovedKey(
              request.getDefine().getDefinitionsList().stream().map(Definition::getKey), split);
      case COLLISION_QUERY ->
          hasMovedKey(request.getCollisionQuery().getKeysList().stream(), split);
      case EXPLAIN -> hasMovedKey(Stream.of(request.getExplain().getKey()), split);
      default -> true;
    };
  }

  private static boolean hasMovedKey(Stream<String> keys, SplitState split) {
    return !split.equals(SplitState.NONE)
        && !keys.allMatch(key -> split.ownsKey(key.getBytes(StandardCharsets.UTF_8)));
  }
}
