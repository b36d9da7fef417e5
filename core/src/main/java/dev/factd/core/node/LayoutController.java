package dev.factd.core.node;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.factd.consensus.Members;
import dev.factd.core.api.RequestException;
import dev.factd.core.memory.MemoryReports;
import dev.factd.core.memory.ReplicaAdmission;
import dev.factd.core.placement.ClusterObservation;
import dev.factd.core.placement.DemotionPolicy;
import dev.factd.core.placement.LayoutPlanner;
import dev.factd.core.placement.Layouts;
import dev.factd.core.placement.MembershipChanges;
import dev.factd.core.placement.NodeHealth;
import dev.factd.core.placement.ReplicaCounts;
import dev.factd.core.placement.ShardFounding;
import dev.factd.core.placement.SplitPlanner;
import dev.factd.core.placement.TakeoverPlanner;
import dev.factd.core.placement.TermFloors;
import dev.factd.core.root.LeaderDirectory;
import dev.factd.core.root.RootReplica;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.core.wire.Heartbeat;
import dev.factd.core.wire.Leadership;
import dev.factd.core.wire.RootEntry;
import dev.factd.protocol.ChangeMembershipRequest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * While this node leads the root group, logs new layouts one at a time, and makes the members of
 * the root log follow them. Runs on the node loop.
 */
final class LayoutController {
  private static final int TICKS_PER_MEMORY_CHECK = 10;

  final LostShardFinder lostShards;
  private final RootReplica root;
  private final LeaderDirectory directory;
  private final FailureDetector failureDetector;
  private final MemoryReports memoryReports;
  // The nodes that this process has had a heartbeat from, or has seen as voters.
  private final Set<Integer> startedNodeIds = new HashSet<>();
  private long tickCount;
  // Of the last passes of SplitPlanner, of LayoutPlanner, and of isRebalancing.
  private ReplicaAdmission splitAdmission = ReplicaAdmission.createUnlimited();
  private ReplicaAdmission moveAdmission = ReplicaAdmission.createUnlimited();
  private ReplicaAdmission checkedAdmission = ReplicaAdmission.createUnlimited();

  // These belong to one term.
  private long term;
  private long proposedGeneration;
  private long certifiedGeneration;
  private @Nullable ClusterObservation plannedObservation;

  // The inputs and the result of the last call to isRebalancing.
  private long checkedGeneration;
  private Map<Integer, NodeHealth> checkedNodeHealth = Map.of();
  private boolean hasPlannedChanges;

  LayoutController(
      RootReplica root,
      LeaderDirectory directory,
      FailureDetector failureDetector,
      MemoryReports memoryReports) {
    this.root = root;
    this.lostShards = new LostShardFinder(directory);
    this.directory = directory;
    this.failureDetector = failureDetector;
    this.memoryReports = memoryReports;
  }

  /** Drops a request that cannot be logged now: its origin validates it and sends it again. */
  void receiveRequest(ChangeMembershipRequest request) {
    if (mayPropose()) {
      try {
        MembershipChanges.applyRequest(root.getLayout(), request).ifPresent(this::proposeLayout);
      } catch (RequestException _) {
        // The origin finds the same conflict once it has this layout.
      }
    }
  }

  void tick() {
    // The cached plans do not follow the memory of the nodes, which changes all the time.
    if (++tickCount % TICKS_PER_MEMORY_CHECK == 0) {
      plannedObservation = moveAdmission.hasRefused() ? null : plannedObservation;
      checkedGeneration =
          hasPlannedChanges || checkedAdmission.hasRefused() ? 0 : checkedGeneration;
    }
    startedNodeIds.addAll(directory.listLiveNodeIds());
    startedNodeIds.addAll(root.getMembers().voters());
    if (!mayPropose()) {
      return;
    }
    ClusterLayout layout = root.getLayout();
    Members members = root.getMembers();

    if (certifiedGeneration < layout.getGeneration()) {
      certifiedGeneration = layout.getGeneration();
      plannedObservation = null;
      root.appendEntry(
          RootEntry.newBuilder().setStableRevision(root.getTable().getRevision()).build());
    }
    DemotionPolicy demotions =
        failureDetector.createDemotionPolicy(layout, ReplicaCounts.getRootVoterCount(layout));
    Members target =
        demotions.applyDemotions(
            filterLearners(Layouts.getRootMembers(layout)),
            members.voters(),
            layout.getVotersList());
    if (!members.equals(target)) {
      root.getGroup().changeMembers(target);
    }
    ClusterObservation observation = observeCluster(layout, members);
    splitAdmission = new ReplicaAdmission(memoryReports);
    IntPredicate isServing = shard -> lostShards.isServing(layout, shard);
    Optional<ClusterLayout> next =
        planTakeovers(
                layout, failureDetector.createDemotionPolicy(layout, layout.getReplicaCount()))
            .or(() -> ShardFounding.planNextLayout(layout, isServing))
            .or(
                () ->
                    ShardFounding.clearAcceptedLosses(
                        layout, isServing, lostShards.getReportedShardCount(layout)))
            .or(() -> TermFloors.planNextLayout(layout, lostShards::getLeaderTerm))
            .or(
                () ->
                    SplitPlanner.planNextLayout(
                        layout,
                        observation.withAdmission(splitAdmission),
                        lostShards::getSplitShardCount,
                        () -> findSurvivors(layout, observation)));
    if (next.isPresent()) {
      proposeLayout(next.get());
    } else if (!observation.equals(plannedObservation) && !hasDrainedLearner(layout, members)) {
      plannedObservation = observation;
      moveAdmission = new ReplicaAdmission(memoryReports);
      LayoutPlanner.planNextLayout(layout, observation.withAdmission(moveAdmission))
          .ifPresent(this::proposeLayout);
    }
  }

  private static boolean hasDrainedLearner(ClusterLayout layout, Members members) {
    return members.learners().stream()
        .anyMatch(id -> LayoutPlanner.isDrained(layout, members.voters(), id));
  }

  private Optional<ClusterLayout> planTakeovers(ClusterLayout layout, DemotionPolicy demotions) {
    return TakeoverPlanner.planNextLayout(
        layout,
        Maps.toMap(
            Layouts.listNodeIds(layout), id -> directory.getHeartbeat(id).getTakeoverReportsList()),
        demotions,
        id ->
            directory.getHeartbeat(id).getIsReady()
                && !directory.getHeartbeat(id).getHealth().getHasLostEntries(),
        shard -> directory.getLeadership(LeaderDirectory.getGroupId(shard)) != null);
  }

  /**
   * Restarted voters wait for learners, which may have continued the cluster from their logs. So a
   * new node becomes a learner only once it runs, which a voter of the layout has. And a drained
   * node stops being a learner before the layout removes it, because it then exits.
   */
  private Members filterLearners(Members target) {
    List<Integer> learners = root.getMembers().learners();
    List<Integer> voters = root.getLayout().getVotersList();
    return new Members(
        target.voters(),
        target.learners().stream()
            .filter(
                id -> startedNodeIds.contains(id) || learners.contains(id) || voters.contains(id))
            .filter(
                id -> !LayoutPlanner.isDrained(root.getLayout(), root.getMembers().voters(), id))
            .toList());
  }

  /** Describes a rebuild, move or split that waits for memory if this node leads, or is empty. */
  String describeMemoryWait() {
    if (root.getLeadership() == null) {
      return "";
    }
    return (moveAdmission.describeWait().isEmpty() ? splitAdmission : moveAdmission).describeWait();
  }

  /** Returns whether a change is running, or would start if every starting node were ready. */
  boolean isRebalancing(ClusterLayout layout) {
    Map<Integer, NodeHealth> nodeHealth =
        Maps.toMap(Layouts.listNodeIds(layout), id -> predictHealth(layout, id));
    if (layout.getGeneration() != checkedGeneration || !nodeHealth.equals(checkedNodeHealth)) {
      checkedGeneration = layout.getGeneration();
      checkedNodeHealth = nodeHealth;
      ClusterObservation observation =
          ClusterObservation.assumeConverged(layout, id -> predictHealth(layout, id));
      checkedAdmission = new ReplicaAdmission(memoryReports);
      hasPlannedChanges =
          LayoutPlanner.planNextLayout(layout, observation.withAdmission(checkedAdmission))
                  .isPresent()
              || !checkedAdmission.describeWait().isEmpty();
    }
    Leadership leadership = directory.getLeadership(LeaderDirectory.ROOT_GROUP);
    return hasPlannedChanges
        || SplitPlanner.hasRemainingSplit(layout, lostShards.getReportedShardCount(layout))
        || !lostShards.listLostShards(layout).isEmpty()
        || layout.getLeavingNodesCount() > 0
        || (leadership != null
            && !Sets.symmetricDifference(
                    Set.copyOf(leadership.getVotersList()), Set.copyOf(layout.getVotersList()))
                .stream()
                .allMatch(id -> failureDetector.getHealth(id).isSilent()));
  }

  /** No move waits for a silent node, unless that has been added and has yet to start. */
  private NodeHealth predictHealth(ClusterLayout layout, int nodeId) {
    NodeHealth health = failureDetector.getHealth(nodeId);
    boolean isStarting =
        health == NodeHealth.UNREADY
            || (health == NodeHealth.UNREACHABLE
                && !startedNodeIds.contains(nodeId)
                && !root.getMembers().learners().contains(nodeId)
                && !layout.getVotersList().contains(nodeId));
    return isStarting ? NodeHealth.READY : health;
  }

  /** Returns whether this node leads, and the stable layout is the last one in its log. */
  private boolean mayPropose() {
    long stableTerm = root.getStableTerm();
    if (stableTerm != term) {
      term = stableTerm;
      proposedGeneration = 0;
      certifiedGeneration = 1;
      plannedObservation = null;
    }
    return term != RootReplica.NO_TERM
        && root.getLayout().getGeneration() >= proposedGeneration
        && root.getBarrier().isHealthy();
  }

  /** Returns the nodes whose files the next shard continues from, or empty if that is unknown. */
  private Optional<List<Integer>> findSurvivors(
      ClusterLayout layout, ClusterObservation observation) {
    long epoch = root.getTable().getRecoveryEpoch();
    int child = layout.getShardsCount();
    int parent = Layouts.getShardMap(layout).getParent(child);
    if (epoch > 0 && !observation.shardReports().containsKey(parent)) {
      return Optional.empty();
    }
    if (epoch == 0 || lostShards.getSplitShardCount(parent) <= child) {
      return Optional.of(List.of());
    }
    Map<Integer, Boolean> hasFilesByNode = new HashMap<>();
    for (int nodeId : Layouts.listNodeIds(layout)) {
      Heartbeat heartbeat = directory.getHeartbeat(nodeId);
      if (heartbeat.getIsServing() && heartbeat.getLayoutGeneration() >= epoch) {
        hasFilesByNode.put(nodeId, heartbeat.getUnlistedShardsList().contains(child));
      }
    }
    // A node that the operator adds later may have the files.
    return SplitPlanner.chooseSurvivors(layout, observation, hasFilesByNode)
        .filter(survivors -> !survivors.isEmpty() || !lostShards.isLostChild(layout, child));
  }

  private void proposeLayout(ClusterLayout layout) {
    proposedGeneration = layout.getGeneration();
    root.appendEntry(
        RootEntry.newBuilder()
            .setLayout(layout)
            .setStableRevision(root.getTable().getRevision())
            .build());
  }

  private ClusterObservation observeCluster(ClusterLayout layout, Members members) {
    Map<Integer, NodeHealth> nodeHealth = new HashMap<>();
    Layouts.listNodeIds(layout).forEach(id -> nodeHealth.put(id, failureDetector.getHealth(id)));
    Map<Integer, ClusterObservation.ShardReport> reports = new HashMap<>();
    for (int shard = 0; shard < layout.getShardsCount(); shard++) {
      Leadership leadership = directory.getLeadership(LeaderDirectory.getGroupId(shard));
      // The planner moves no shard that has no report.
      if (leadership != null && !Layouts.isRecovering(layout, shard)) {
        reports.put(
            shard,
            new ClusterObservation.ShardReport(
                leadership.getVotersList(),
                leadership.getReachedGeneration(),
                leadership.getReachedPosition()));
      }
    }
    return new ClusterObservation(nodeHealth, Set.copyOf(members.voters()), reports);
  }
}
