package dev.factd.core.node;

import static java.util.stream.Collectors.joining;

import dev.factd.core.api.Environment;
import dev.factd.core.placement.LagPenalties;
import dev.factd.core.placement.Layouts;
import dev.factd.core.placement.LeaderPlanner;
import dev.factd.core.placement.LeaderPlanner.NodeLoad;
import dev.factd.core.placement.LeaderPlanner.ShardLeadership;
import dev.factd.core.placement.MoveBackoff;
import dev.factd.core.root.LeaderDirectory;
import dev.factd.core.shard.ShardReplica;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.core.wire.CpuReport;
import dev.factd.core.wire.Heartbeat;
import dev.factd.core.wire.LeaderMove;
import dev.factd.core.wire.Leadership;
import dev.factd.core.wire.Placement;
import dev.factd.protocol.NodeInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Moves leaderships between healthy nodes. The root leader plans the moves and lists them in its
 * heartbeats, and each shard's leader makes its own. Runs on the node loop.
 */
final class LeaderBalancer {
  private static final long HEALTHY_BEFORE_TRANSFER_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final int TICKS_PER_PLAN = 5;

  /** The transfers of one plan end, and reach the directory, before the next plan counts them. */
  private static final int TICKS_PER_UNLOADING = 15;

  /** A new leader needs this time to make up for the transfer, and keeps its shard meanwhile. */
  private static final long MIN_TENURE_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** A transfer of the root leadership interrupts all writes. */
  private static final int MIN_ROOT_TICK_COUNT = 200;

  private static final int MIN_REPORTED_BACKLOG_COUNT = 2_000;
  private static final double MIN_SPEED = 0.1;

  private final Member member;
  private final Environment environment;
  private final LeaderDirectory directory;
  private List<LeaderMove> plannedMoves = List.of();
  private final LagPenalties penalties = new LagPenalties();
  private final Map<Integer, Long> moveNanosByShard = new HashMap<>();
  private final MoveBackoff backoff = new MoveBackoff();
  private long planNanos;
  private int remainingTickCount;
  // Since this node became the root leader, or last tried to transfer that role.
  private long rootTickCount;

  LeaderBalancer(Member member, Environment environment) {
    this.member = member;
    this.environment = environment;
    this.directory = member.directory;
    this.planNanos = member.loop.getNanoTime();
  }

  void fillHeartbeat(Heartbeat.Builder heartbeat) {
    if (isPlanShared()) {
      heartbeat.addAllLeaderMoves(plannedMoves);
      for (ShardReplica replica : member.shards.getReplicas()) {
        int backlogCount = replica.getBacklogCount();
        if (backlogCount >= MIN_REPORTED_BACKLOG_COUNT) {
          heartbeat.putBacklogCounts(replica.getShard(), backlogCount);
        }
      }
    }
  }

  /** Call before each periodic heartbeat. */
  void tick() {
    boolean isRootLeader = member.root.getLeadership() != null;
    rootTickCount = isRootLeader ? rootTickCount + 1 : 0;
    if (isPlanShared() && !isRootLeader) {
      plannedMoves = List.of();
    } else if (--remainingTickCount <= 0) {
      planMoves();
    }
    List<LeaderMove> moves =
        isPlanShared()
            ? directory
                .getHeartbeat(directory.getLeaderId(LeaderDirectory.ROOT_GROUP))
                .getLeaderMovesList()
            : plannedMoves;
    moves.forEach(this::startMove);
  }

  /**
   * A node of feature level 0 returns every shard to its preferred leader. Beside such nodes, each
   * node plans only returns, for itself.
   */
  private boolean isPlanShared() {
    return member.getLayout().getFeatureLevel() > 0;
  }

  private void planMoves() {
    long now = member.loop.getNanoTime();
    moveNanosByShard.values().removeIf(moveNanos -> now - moveNanos > MIN_TENURE_NANOS);
    for (LeaderMove move : plannedMoves) {
      int leaderId = directory.getLeaderId(LeaderDirectory.getGroupId(move.getShard()));
      if (!move.getIsReturn() && leaderId == move.getDestinationId()) {
        backoff.recordMove(move.getShard(), now);
      }
    }
    List<ShardLeadership> leaderships = listLeaderships();
    penalties.recordBacklogs(
        leaderships.stream().filter(led -> !moveNanosByShard.containsKey(led.shard())).toList(),
        Math.min(now - planNanos, MIN_TENURE_NANOS) / 1e9);
    planNanos = now;
    Map<Integer, NodeLoad> nodes = new TreeMap<>();
    for (NodeInfo node : member.getLayout().getNodesList()) {
      nodes.put(node.getId(), describeNode(node));
    }
    List<LeaderMove> moves = LeaderPlanner.planMoves(nodes, leaderships);
    if (!moves.isEmpty() && !moves.equals(plannedMoves) && isPlanShared()) {
      reportPlan(describeMoves(moves), nodes);
    }
    plannedMoves = moves;
    if (moves.stream().allMatch(LeaderMove::getIsReturn)) {
      remainingTickCount = TICKS_PER_PLAN;
    } else {
      remainingTickCount = TICKS_PER_UNLOADING;
      moves.forEach(move -> moveNanosByShard.put(move.getShard(), now));
    }
    moveRootLeadership(nodes);
  }

  private List<ShardLeadership> listLeaderships() {
    ClusterLayout layout = member.getLayout();
    Set<Integer> nodeIds = Set.copyOf(Layouts.listNodeIds(layout));
    List<ShardLeadership> leaderships = new ArrayList<>();
    for (int shard = 0; shard < layout.getShardsCount(); shard++) {
      int groupId = LeaderDirectory.getGroupId(shard);
      int leaderId = directory.getLeaderId(groupId);
      Leadership leadership = directory.getLeadership(groupId);
      Placement placement = layout.getShards(shard);
      if (leadership != null && nodeIds.contains(leaderId)) {
        boolean mayMove =
            !Layouts.isMoving(placement)
                && !moveNanosByShard.containsKey(shard)
                && backoff.permitsMove(shard, member.loop.getNanoTime());
        leaderships.add(
            new ShardLeadership(
                shard,
                leaderId,
                placement.getReplicas(0),
                placement.getReplicasList().stream()
                    .filter(id -> mayMove && leadership.getVotersList().contains(id))
                    .toList(),
                directory.getHeartbeat(leaderId).getBacklogCountsOrDefault(shard, 0)));
      }
    }
    return leaderships;
  }

  /** One thread of the root leader orders all writes, so only a faster machine can unload it. */
  private void moveRootLeadership(Map<Integer, NodeLoad> nodes) {
    int ownId = member.getConfig().nodeId();
    if (rootTickCount >= MIN_ROOT_TICK_COUNT && getCpuReport(ownId).getIsNodeThreadSaturated()) {
      List<Integer> successorIds =
          LeaderPlanner.listRootSuccessors(nodes, ownId, member.getLayout().getVotersList());
      if (!successorIds.isEmpty()) {
        rootTickCount = 0;
        reportPlan("The root leadership moves to one of the nodes " + successorIds, nodes);
        member.root.getGroup().transferLeadership(successorIds);
      }
    }
  }

  /**
   * Capacity falls faster than speed, because the node's work as a follower and for clients does
   * not move. On separate servers it was about the square. See journal/leader-balance.md.
   */
  double estimateCapacity(int nodeId) {
    double speed = Math.max(MIN_SPEED, 1 - getCpuReport(nodeId).getLostPercent() / 100.0);
    return speed * speed * penalties.getCapacityFactor(nodeId);
  }

  private CpuReport getCpuReport(int nodeId) {
    return directory.getHeartbeat(nodeId).getHealth().getCpu();
  }

  private NodeLoad describeNode(NodeInfo node) {
    int nodeId = node.getId();
    CpuReport cpu = getCpuReport(nodeId);
    boolean isBusyRootLeader =
        nodeId == member.getConfig().nodeId() && cpu.getIsNodeThreadSaturated();
    String host = node.getPeerAddress().substring(0, node.getPeerAddress().lastIndexOf(':') + 1);
    return new NodeLoad(
        estimateCapacity(nodeId),
        isBusyRootLeader ? 1 : 0,
        cpu.getAreShardThreadsBusy(),
        acceptsLeaderships(nodeId),
        host + cpu.getCpuSetHash());
  }

  private boolean acceptsLeaderships(int nodeId) {
    return !member.getLayout().getLeavingNodesList().contains(nodeId)
        && !directory.getHeartbeat(nodeId).getIsIndexing()
        && directory.getHealthyNanos(nodeId) > HEALTHY_BEFORE_TRANSFER_NANOS;
  }

  private static String describeMoves(List<LeaderMove> moves) {
    return (moves.getFirst().getIsReturn()
            ? "Shards return to their preferred leaders when idle: "
            : "Shards move to less loaded leaders: ")
        + moves.stream()
            .map(
                move ->
                    "%s from node %s to %s"
                        .formatted(move.getShard(), move.getSourceId(), move.getDestinationId()))
            .collect(joining(", "));
  }

  private void reportPlan(String decision, Map<Integer, NodeLoad> nodes) {
    List<String> descriptions = new ArrayList<>();
    nodes.forEach(
        (nodeId, node) ->
            descriptions.add(
                "%s: %s groups, backlogs %s, %s%% lost, capacity %s%%%s%s"
                    .formatted(
                        nodeId,
                        directory.getLeadershipCount(nodeId),
                        directory.getHeartbeat(nodeId).getBacklogCountsMap().values(),
                        getCpuReport(nodeId).getLostPercent(),
                        Math.round(100 * node.capacity()),
                        node.isBusy() ? ", busy" : "",
                        node.acceptsLeaderships() ? "" : ", unavailable")));
    environment.onLeaderPlan(
        decision + ". Leaderships and lost CPU time by node: " + String.join("; ", descriptions));
  }

  private void startMove(LeaderMove move) {
    ShardReplica replica = member.shards.getReplica(move.getShard());
    int destinationId = move.getDestinationId();
    if (replica == null
        || move.getSourceId() != member.getConfig().nodeId()
        || !acceptsLeaderships(destinationId)) {
      return;
    }
    replica.transferLeadershipForBalance(destinationId, move.getIsReturn());
  }
}
