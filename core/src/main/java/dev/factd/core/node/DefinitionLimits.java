package dev.factd.core.node;

import dev.factd.core.api.RequestException;
import dev.factd.core.root.LeaderDirectory;
import dev.factd.core.wire.FunctionQuery;
import dev.factd.core.wire.Leadership;
import dev.factd.core.wire.ShardRequest;
import dev.factd.protocol.Definition;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.Limits;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;

/**
 * Refuses definitions for which a shard's leader has no capacity. It decides before any shard gets
 * its part, so a refusal changes nothing. It relies on heartbeats, so the definitions of one
 * heartbeat interval may exceed a limit. Thread-safe.
 */
final class DefinitionLimits {
  private final Member member;
  private final ClusterCalls calls;

  DefinitionLimits(Member member, ClusterCalls calls) {
    this.member = member;
    this.calls = calls;
  }

  /** Throws OVERLOADED if the leader of a definition's shard is on a node with a full backlog. */
  void checkBacklog(List<Definition> definitions) {
    BitSet fullShards = new BitSet();
    for (int shard = 0; shard < member.getShardCount(); shard++) {
      fullShards.set(shard, getLeadership(shard).getIsBacklogFull());
    }
    for (int index = 0; index < definitions.size() && !fullShards.isEmpty(); index++) {
      int shard = calls.getShard(definitions.get(index).getKey());
      if (fullShards.get(shard)) {
        throw new RequestException(
            ErrorCode.ERROR_CODE_OVERLOADED,
            String.format(
                Locale.ROOT,
                "the node that leads shard %d has reached max-stale-facts; workers must repair facts before more are defined",
                shard));
      }
    }
  }

  /** Fails with FAILED_PRECONDITION if a shard would have too many functions in use. */
  CompletableFuture<?> checkFunctions(List<Definition> definitions) {
    int usedCount = 0;
    for (int shard = 0; shard < member.getShardCount(); shard++) {
      usedCount = Math.max(usedCount, getLeadership(shard).getFunctionCount());
    }
    if (usedCount + listFunctions(definitions).size() <= Limits.MAX_FUNCTION_COUNT) {
      return CompletableFuture.completedFuture(null);
    }
    return calls.callOwners(
        definitions,
        Definition::getKey,
        part ->
            ShardRequest.newBuilder()
                .setFunctionQuery(FunctionQuery.newBuilder().addAllFunctions(listFunctions(part))));
  }

  private static List<String> listFunctions(List<Definition> definitions) {
    return definitions.stream().map(Definition::getFunction).distinct().toList();
  }

  private Leadership getLeadership(int shard) {
    Leadership leadership = member.directory.getLeadership(LeaderDirectory.getGroupId(shard));
    return leadership != null ? leadership : Leadership.getDefaultInstance();
  }
}
