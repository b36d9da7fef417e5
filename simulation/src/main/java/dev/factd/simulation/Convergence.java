package dev.factd.simulation;

import static dev.factd.simulation.runtime.Invariant.CLUSTER_CONVERGES;
import static dev.factd.simulation.runtime.Invariant.P4_NOTICE_IS_DELIVERED;
import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;
import static dev.factd.simulation.runtime.Scheduler.SECOND;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import dev.factd.core.api.Cancellation;
import dev.factd.protocol.ExplainRequest;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.GetRequest;
import dev.factd.protocol.ListFactsRequest;
import dev.factd.protocol.LookupRequest;
import dev.factd.protocol.NodeInfo;
import dev.factd.protocol.NodeStatus;
import dev.factd.protocol.RepairProgress;
import dev.factd.protocol.ShardStatus;
import dev.factd.protocol.Topology;
import dev.factd.protocol.WaitForRepairsRequest;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import dev.factd.simulation.client.ClientTransport;
import dev.factd.simulation.client.Workload;
import dev.factd.simulation.client.Writer;
import dev.factd.simulation.cluster.SimulatedCluster;
import dev.factd.simulation.cluster.SimulatedNode;
import dev.factd.simulation.consensus.SimulatedConsensus;
import dev.factd.simulation.model.Catalog;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.model.RandomGraph;
import dev.factd.simulation.oracle.FinalState;
import dev.factd.simulation.runtime.Invariant;
import dev.factd.simulation.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs a cluster without faults and load until it has reached the recomputed state. */
final class Convergence {
  static final long STEP_TIMEOUT_NANOS = 90 * SECOND;
  private static final long POLL_NANOS = 30 * MILLISECOND;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final ClientTransport transport;
  private final Workload workload;
  private final Catalog catalog;

  Convergence(
      SimulatedCluster cluster, ClientTransport transport, Workload workload, Catalog catalog) {
    this.cluster = cluster;
    this.scheduler = cluster.getScheduler();
    this.transport = transport;
    this.workload = workload;
    this.catalog = catalog;
  }

  void waitForConvergence(List<String> evidenceKeys) {
    // A fact's delete schedules its next definition up to 300 ms later.
    scheduler.runFor(300 * MILLISECOND);
    waitForCalls();
    waitUntilReady();
    waitForPlacement();
    GetRequest get = GetRequest.newBuilder().addAllKeys(evidenceKeys).build();
    transport.retryCall(api -> api.getEvidence(get), response -> {});
    workload.defineFacts(new FinalState(cluster.getHistory(), catalog).getUndeterminedKeys());
    waitForCalls();
    FinalState expected = new FinalState(cluster.getHistory(), catalog);
    waitForState(expected, expected::getKeysWithoutFinalNotice);
    if (cluster.getSettings().sweepIntervalMillis() < 1_000) {
      waitUntilEmpty(CLUSTER_CONVERGES, "tombstones remain", this::findTombstones);
      waitUntilEmpty(CLUSTER_CONVERGES, "statuses differ", () -> findStatusMismatches(expected));
    }
    for (SimulatedNode node : cluster.getMembers()) {
      transport.sendCall(node.getNodeId(), api -> api.getEvidence(get), response -> {});
    }
    scheduler.runFor(POLL_NANOS);
  }

  void waitUntilReady() {
    waitUntilEmpty(CLUSTER_CONVERGES, "nodes are not ready", this::findUnreadyNodes);
  }

  void waitForPlacement() {
    waitUntilEmpty(CLUSTER_CONVERGES, "replicas are misplaced", this::findPlacementErrors);
  }

  /** Runs no event unless a group has fewer voters than the replica count. */
  void waitForDemotedVoters() {
    SimulatedConsensus consensus = cluster.getConsensus();
    if (consensus.getReplicas().stream()
        .map(replica -> consensus.getCommittedMembers(replica.getGroupId()))
        .anyMatch(members -> members.voters().size() < cluster.getSettings().replicaCount())) {
      waitForPlacement();
    }
  }

  /** Waits until the notices, and then the lookups on every member, show {@code expected}. */
  void waitForState(FinalState expected, Supplier<List<?>> keysWithoutNotice) {
    // Repairs must finish without lookups, which could hide a lost wake-up.
    waitUntilEmpty(
        CLUSTER_CONVERGES,
        "facts are not repaired",
        () -> {
          workload.removeAbandonedSubscription(fetchShardStatuses());
          return keysWithoutNotice.get();
        });
    waitUntilEmpty(CLUSTER_CONVERGES, "statuses differ", () -> findStatusMismatches(expected));
    waitUntilEmpty(P4_NOTICE_IS_DELIVERED, "notices are missing", workload::getMissingNotices);
    waitUntilEmpty(CLUSTER_CONVERGES, "outboxes do not drain", this::findOutboxBacklogs);
  }

  /**
   * Changes every evidence record, waits for the repairs, and returns the write's revision. The
   * cluster may have a fault.
   */
  long waitForStormRecovery(List<String> evidenceKeys, String faultName) {
    WriteRequest.Builder storm = WriteRequest.newBuilder();
    // No earlier write has this value, and no function throws on it.
    long value = 2L * RandomGraph.FAILURE_VALUE + scheduler.getRandom().nextInt(2);
    evidenceKeys.forEach(key -> storm.addChanges(Writer.createPut(key, value)));
    CompletableFuture<WriteResponse> response = new CompletableFuture<>();
    new Writer(cluster, transport).sendWrite(storm, response::complete);
    CLUSTER_CONVERGES.checkProgress(
        scheduler.runUntil(transport::isIdle, STEP_TIMEOUT_NANOS),
        () -> "a write gets no response during " + faultName);
    waitUntilEmpty(
        CLUSTER_CONVERGES,
        "facts are not repaired during " + faultName,
        new FinalState(cluster.getHistory(), catalog)::getKeysWithoutFinalNotice);
    return response.join().getRevision();
  }

  /** In a converged cluster, only a fact that stays STALE may keep a wait from ending. */
  void waitForRepairs(long revision) {
    FinalState expected = new FinalState(cluster.getHistory(), catalog);
    List<FactStatus> statuses =
        catalog.getFactKeys().stream().map(expected::getExpectedStatus).toList();
    WaitForRepairsRequest request =
        WaitForRepairsRequest.newBuilder().setRevision(revision).build();
    waitUntilEmpty(
        CLUSTER_CONVERGES,
        "a wait counts repaired facts",
        () -> {
          CompletableFuture<RepairProgress> response = new CompletableFuture<>();
          transport.retryCall(
              api -> api.waitForRepairs(request, Cancellation.NONE), response::complete);
          waitForCalls();
          RepairProgress progress = response.join();
          boolean isExpected =
              (progress.getIsDone() || statuses.contains(FactStatus.FACT_STATUS_STALE))
                  && progress.getStaleCount()
                      <= Collections.frequency(statuses, FactStatus.FACT_STATUS_STALE)
                  && progress.getFailedCount()
                      <= Collections.frequency(statuses, FactStatus.FACT_STATUS_FAILED);
          return isExpected ? List.of() : List.of(progress);
        });
  }

  /** In a converged cluster, a listing has every fact whose run reads the record, even in vain. */
  void waitForDependents(String evidenceKey) {
    Key key = Key.ofEvidence(evidenceKey);
    List<String> expected = new FinalState(cluster.getHistory(), catalog).getDependents(key);
    waitUntilEmpty(
        CLUSTER_CONVERGES,
        "a listing lacks dependents of " + evidenceKey,
        () -> {
          List<String> missing = new ArrayList<>(expected);
          ListFactsRequest.Builder request =
              ListFactsRequest.newBuilder().setDependsOn(key.toInputKey()).setIncludeUnknown(true);
          do {
            ListFactsRequest pageRequest = request.build();
            transport.retryCall(
                api -> api.listFacts(pageRequest),
                page -> {
                  page.getFactsList().forEach(fact -> missing.remove(fact.getKey()));
                  request.setCursor(page.getNextCursor());
                });
            waitForCalls();
          } while (request.getCursor() != 0);
          return missing;
        });
  }

  void waitForCalls() {
    CLUSTER_CONVERGES.checkProgress(
        scheduler.runUntil(transport::isIdle, STEP_TIMEOUT_NANOS),
        () -> "retried calls get no response; " + fetchStatuses());
  }

  void waitUntilEmpty(Invariant invariant, String problem, Supplier<List<?>> finder) {
    waitUntilEmpty(invariant, problem, STEP_TIMEOUT_NANOS, finder);
  }

  void waitUntilEmpty(
      Invariant invariant, String problem, long timeoutNanos, Supplier<List<?>> finder) {
    long startNanos = scheduler.getTimeNanos();
    for (List<?> found = finder.get(); !found.isEmpty(); found = finder.get()) {
      long elapsedNanos = scheduler.getTimeNanos() - startNanos;
      if (elapsedNanos > timeoutNanos) {
        traceExplanations();
        throw invariant.createStall(
            problem + ": " + found.size() + ", among them " + found.stream().limit(20).toList());
      }
      scheduler.runFor(POLL_NANOS + elapsedNanos / 4);
    }
  }

  private void traceExplanations() {
    fetchStatuses().forEach(status -> scheduler.trace(status::toString));
    for (String key : catalog.getFactKeys()) {
      ExplainRequest request = ExplainRequest.newBuilder().setKey(key).build();
      transport.sendCall(
          cluster.getMemberIds().getFirst(), api -> api.explain(request), response -> {});
    }
    scheduler.runFor(POLL_NANOS);
  }

  List<?> findUnreadyNodes() {
    List<NodeStatus> statuses = fetchStatuses();
    return statuses.size() < cluster.getMembers().size()
        ? List.of("a node returns no status")
        : statuses.stream().filter(status -> !status.getIsReady()).toList();
  }

  /** Returns how many root voters the nodes can have, with at most two in a zone. */
  static int countSpreadVoters(Topology topology) {
    // A node without a label fails alone, like a zone with one node.
    Multiset<String> zones =
        HashMultiset.create(
            Lists.transform(
                topology.getNodesList(),
                node -> node.getZone().isEmpty() ? "node " + node.getId() : node.getZone()));
    // With two zones, no number of voters outlasts the zone that has the majority.
    return zones.elementSet().size() > 2
        ? zones.entrySet().stream().mapToInt(zone -> Math.min(2, zone.getCount())).sum()
        : zones.size();
  }

  /** Compares the layout with the requested members, the groups' voters and the disks. */
  private List<String> findPlacementErrors() {
    List<NodeStatus> statuses = fetchStatuses();
    if (statuses.isEmpty() || statuses.getFirst().getTopology().getIsRebalancing()) {
      return List.of("rebalancing: " + statuses.stream().map(NodeStatus::getTopology).findFirst());
    }
    Topology topology = statuses.getFirst().getTopology();
    List<String> errors = new ArrayList<>();
    List<Integer> nodeIds = topology.getNodesList().stream().map(NodeInfo::getId).toList();
    if (!Set.copyOf(nodeIds).equals(Set.copyOf(cluster.getMemberIds()))) {
      errors.add("the nodes are " + nodeIds + ", expected " + cluster.getMemberIds());
    }
    if (topology.getShardsCount() < topology.getTargetShardCount()) {
      errors.add(
          "there are "
              + topology.getShardsCount()
              + " shards, expected "
              + topology.getTargetShardCount());
    }
    for (int groupId = 0; groupId <= topology.getShardsCount(); groupId++) {
      List<Integer> expected =
          groupId == 0
              ? topology.getRootVotersList()
              : topology.getShards(groupId - 1).getReplicasList();
      List<Integer> voters = cluster.getConsensus().getCommittedMembers(groupId).voters();
      int replicaCount = cluster.getSettings().replicaCount();
      boolean isLargeRoot = groupId == 0 && replicaCount == 3 && countSpreadVoters(topology) >= 5;
      int expectedCount = isLargeRoot ? cluster.getSettings().getMaxRootVoterCount() : replicaCount;
      if (!Set.copyOf(voters).equals(Set.copyOf(expected)) || voters.size() != expectedCount) {
        errors.add("group " + groupId + " has the voters " + voters + ", expected " + expected);
      }
      for (int nodeId : nodeIds) {
        if (cluster.getConsensus().hasLog(nodeId, groupId)
            != (groupId == 0 || expected.contains(nodeId))) {
          errors.add("node " + nodeId + " wrongly has or lacks the log of group " + groupId);
        }
      }
    }
    return errors;
  }

  private List<String> findStatusMismatches(FinalState expected) {
    LookupRequest request = LookupRequest.newBuilder().addAllKeys(catalog.getFactKeys()).build();
    Set<String> mismatches = new TreeSet<>();
    for (SimulatedNode node : cluster.getMembers()) {
      String suffix = " on node " + node.getNodeId();
      catalog.getFactKeys().forEach(key -> mismatches.add(key + suffix));
      transport.sendLookup(
          node.getNodeId(),
          request,
          (key, result) -> {
            mismatches.remove(key + suffix);
            FactStatus status = expected.getExpectedStatus(key);
            if (result.getStatus() != status) {
              mismatches.add(key + suffix + " is " + result.getStatus() + ", expected " + status);
            }
          });
    }
    if (!scheduler.runUntil(mismatches::isEmpty, POLL_NANOS)) {
      // A full outbox also stops the run that would make a withdrawn fact FAILED again.
      workload.removeAbandonedSubscription(fetchShardStatuses());
    }
    return List.copyOf(mismatches);
  }

  private List<ShardStatus> findOutboxBacklogs() {
    List<ShardStatus> shards = fetchShardStatuses();
    workload.removeAbandonedSubscription(shards);
    return shards.stream().filter(shard -> shard.getOutboxBytes() > 0).toList();
  }

  private List<NodeStatus> findTombstones() {
    return fetchStatuses().stream().filter(status -> status.getTombstoneCount() > 0).toList();
  }

  private List<ShardStatus> fetchShardStatuses() {
    return fetchStatuses().stream().flatMap(status -> status.getShardsList().stream()).toList();
  }

  Topology fetchTopology() {
    return fetchStatuses().getFirst().getTopology();
  }

  List<NodeStatus> fetchStatuses() {
    List<NodeStatus> statuses = new ArrayList<>();
    for (SimulatedNode node : cluster.getMembers()) {
      transport.sendCall(node.getNodeId(), api -> api.getStatus(), statuses::add);
    }
    scheduler.runUntil(() -> statuses.size() == cluster.getMembers().size(), 5 * SECOND);
    return List.copyOf(statuses);
  }
}
