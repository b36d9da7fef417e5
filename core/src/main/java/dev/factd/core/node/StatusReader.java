package dev.factd.core.node;

import dev.factd.core.api.Environment;
import dev.factd.core.api.RequestException;
import dev.factd.core.root.LeaderDirectory;
import dev.factd.core.shard.ShardReplica;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.core.wire.Leadership;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.NodeStatus;
import dev.factd.protocol.Release;
import dev.factd.protocol.ReserveStopRequest;
import dev.factd.protocol.ReserveStopResponse;
import dev.factd.protocol.ShardInfo;
import dev.factd.protocol.ShardStatus;
import dev.factd.protocol.Topology;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Describes the cluster and this node to clients. Thread-safe. */
final class StatusReader {
  private static final long SHARD_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final Member member;
  private final Environment environment;
  private final StopReservations stopReservations = new StopReservations();

  StatusReader(Member member, Environment environment) {
    this.member = member;
    this.environment = environment;
  }

  CompletableFuture<ReserveStopResponse> reserveStop(ReserveStopRequest request) {
    return CompletableFuture.supplyAsync(
        () -> {
          stopReservations.applyRequest(request, member.loop.getNanoTime());
          return ReserveStopResponse.getDefaultInstance();
        },
        member.loop);
  }

  CompletableFuture<Topology> getTopology() {
    CompletableFuture<Topology> future = new CompletableFuture<>();
    member.loop.execute(
        () -> {
          if (member.hasJoined()) {
            future.complete(buildTopology());
          } else {
            future.completeExceptionally(
                new RequestException(
                    ErrorCode.ERROR_CODE_UNAVAILABLE, "the node has not joined its cluster yet"));
          }
        });
    return future;
  }

  /** Runs on the node loop. */
  Topology buildTopology() {
    ClusterLayout layout = member.getLayout();
    Topology.Builder topology =
        Topology.newBuilder()
            .setNodeId(member.getConfig().nodeId())
            .setClusterUid(layout.getClusterUid())
            .setRestoreRevision(layout.getRestoreRevision())
            .setFoundingShardCount(layout.getFoundingShardCount())
            .setTargetShardCount(layout.getTargetShardCount())
            .setReplicaCount(layout.getReplicaCount())
            .setFeatureLevel(layout.getFeatureLevel())
            .addAllLostShards(member.controller.lostShards.listLostShards(layout))
            .addAllNodes(layout.getNodesList())
            .addAllRootVoters(layout.getVotersList())
            .addAllSlowNodes(listAvoidedNodeIds())
            .addAllLeavingNodes(layout.getLeavingNodesList())
            .setIsRebalancing(member.controller.isRebalancing(layout))
            .setRevision(member.getEvidence().getRevision());
    int rootLeaderId = member.directory.getLeaderId(LeaderDirectory.ROOT_GROUP);
    if (rootLeaderId != LeaderDirectory.NO_LEADER) {
      topology.setRootLeader(rootLeaderId);
    }
    for (int shard = 0; shard < member.getShardCount(); shard++) {
      topology.addShards(describeShard(layout, shard));
    }
    if (layout.getHasPendingShard()) {
      topology.setPendingShard(describeShard(layout, layout.getShardsCount() - 1));
    }
    return topology.build();
  }

  private ShardInfo describeShard(ClusterLayout layout, int shard) {
    ShardInfo.Builder info =
        ShardInfo.newBuilder()
            .addAllReplicas(layout.getShards(shard).getReplicasList())
            .addAllTargetReplicas(layout.getShards(shard).getTargetList());
    int groupId = LeaderDirectory.getGroupId(shard);
    Leadership leadership = member.directory.getLeadership(groupId);
    if (leadership != null) {
      info.setLeader(member.directory.getLeaderId(groupId)).setLeaderTerm(leadership.getTerm());
    }
    return info.build();
  }

  /** A node that is still catching up would only forward its lookups, and catch up later. */
  private List<Integer> listAvoidedNodeIds() {
    LeaderDirectory directory = member.directory;
    List<Integer> slowIds = directory.listSlowNodeIds();
    return directory.listLiveNodeIds().stream()
        .filter(id -> slowIds.contains(id) || directory.getReadyNanos(id) < 0)
        .toList();
  }

  /**
   * A stalled disk blocks a shard loop that writes notices, so the result then omits its shards.
   */
  private CompletableFuture<List<ShardStatus>> collectShardStatuses() {
    List<CompletableFuture<ShardStatus>> statuses =
        member.shards.getReplicas().stream().map(ShardReplica::getStatus).toList();
    CompletableFuture<List<ShardStatus>> result = ClusterCalls.awaitAll(statuses);
    Runnable omitBlockedShards =
        () ->
            result.complete(
                statuses.stream()
                    .filter(status -> status.state() == Future.State.SUCCESS)
                    .map(Future::resultNow)
                    .toList());
    if (member.health.isDiskStalled()) {
      member.loop.execute(() -> member.loop.schedule(SHARD_TIMEOUT_NANOS, omitBlockedShards));
    }
    return result;
  }

  CompletableFuture<NodeStatus> getStatus() {
    return collectShardStatuses()
        .thenApplyAsync(
            shards -> {
              // Heartbeats omit this: the node still votes, and counts for placement.
              boolean hasOverdueRecord = member.root.hasOverdueRecord();
              NodeStatus.Builder status =
                  NodeStatus.newBuilder()
                      .setTopology(buildTopology())
                      .setIsReady(member.isReady() && !hasOverdueRecord)
                      .setHasOverdueRecord(hasOverdueRecord)
                      .setIsStopReserved(stopReservations.isReserved(member.loop.getNanoTime()))
                      .addAllRelayedNodes(environment.listRelayedNodeIds())
                      .setRelease(Release.VERSION)
                      .setMaxFeatureLevel(member.getMaxFeatureLevel())
                      .setDegradation(member.health.getReport().getDegradation())
                      .setIsDiskStalled(member.health.isDiskStalled())
                      .setLookups(member.lookups.getStatistics())
                      .addAllShards(shards)
                      .setMemoryShortage(
                          member.memory.reports.describeShortage(member.getConfig().nodeId()))
                      .setMemoryWait(member.controller.describeMemoryWait())
                      .setEvidenceCount(member.getEvidence().getEvidenceCount());
              member.root.fillStatus(status);
              SourceStatuses.fillStatus(member.getEvidence(), status);
              if (!member.root.isOpen()) {
                status
                    .getRootBuilder()
                    .setIsRecovering(true)
                    .setRecoveryDetail(member.layoutExchange.describeWait(member.getLayout()));
              }
              return status.build();
            },
            member.loop);
  }
}
