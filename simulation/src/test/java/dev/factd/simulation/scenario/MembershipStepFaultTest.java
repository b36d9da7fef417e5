package dev.factd.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.placement.Layouts;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.protocol.ChangeMembershipRequest;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.WriteRequest;
import dev.factd.simulation.client.Writer;
import dev.factd.simulation.cluster.ClusterSettings;
import dev.factd.simulation.consensus.Disk;
import dev.factd.simulation.consensus.Replica;
import dev.factd.simulation.runtime.Scheduler;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Injects one fault on each node after each step of a change: each new layout, and each new
 * configuration in a log. The cluster must serve again, and must complete the change.
 */
class MembershipStepFaultTest {
  private static final int OLD_NODE = 2;
  private static final int NEW_NODE = 3;
  private static final int CHILD_GROUP = 2;
  private static final List<String> KEYS = List.of("a", "b", "c", "d");

  enum Operation {
    REPLACE_RUNNING_NODE,
    REPLACE_DEAD_NODE,
    SPLIT
  }

  enum Fault {
    KILL,
    RESTART,
    LOSE_DISK
  }

  @ParameterizedTest
  @CsvSource({
    "REPLACE_RUNNING_NODE, KILL",
    "REPLACE_RUNNING_NODE, RESTART",
    "REPLACE_RUNNING_NODE, LOSE_DISK",
    "REPLACE_DEAD_NODE, RESTART",
    "REPLACE_DEAD_NODE, LOSE_DISK",
    "SPLIT, KILL",
    "SPLIT, RESTART",
    "SPLIT, LOSE_DISK"
  })
  void changeCompletesAfterAFaultAtAnyStep(Operation operation, Fault fault) {
    List<Integer> nodeIds =
        switch (operation) {
          case REPLACE_RUNNING_NODE -> List.of(0, 1, OLD_NODE, NEW_NODE);
          case REPLACE_DEAD_NODE -> List.of(0, 1, NEW_NODE);
          case SPLIT -> List.of(0, 1, OLD_NODE);
        };
    for (int nodeId : nodeIds) {
      int step = 0;
      try {
        while (runWithFault(operation, fault, nodeId, step)) {
          step++;
        }
      } catch (AssertionError e) {
        throw new AssertionError(fault + " on node " + nodeId + " after step " + step, e);
      }
      assertThat(step).as("number of steps").isGreaterThan(2);
    }
  }

  /** Returns false if the change has fewer steps than {@code step}. */
  private static boolean runWithFault(Operation operation, Fault fault, int nodeId, int step) {
    try (TestCluster context = TestCluster.startWithSpareNode(1, 3)) {
      KEYS.forEach(context::defineFact);
      if (operation == Operation.REPLACE_DEAD_NODE) {
        context.cluster.crashNode(OLD_NODE);
        context.runFor(10_000);
      }
      // The new node copies slowly.
      context.network.setSendDelay(NEW_NODE, 30 * Scheduler.MILLISECOND);
      Set<Object> states = new HashSet<>(listStates(context));
      int initialStateCount = states.size();
      context.transport.retryCall(api -> api.changeMembership(createRequest(operation)), _ -> {});
      context.waitUntil(
          () -> {
            states.addAll(listStates(context));
            return states.size() > initialStateCount + step || isComplete(context, operation);
          });
      if (states.size() <= initialStateCount + step) {
        return false;
      }

      context.cluster.crashNode(nodeId);
      if (fault == Fault.LOSE_DISK) {
        context.cluster.getConsensus().replaceDisk(nodeId, new Disk());
      }
      context.runFor(3_000);
      if (fault != Fault.KILL) {
        context.cluster.startNode(nodeId);
      } else if (operation == Operation.SPLIT) {
        // Two nodes complete a split that has started, but start none.
        context.waitUntil(() -> !getNewestLayout(context).getHasPendingShard());
      }
      assertServes(context);

      context.cluster.startNode(nodeId);
      context.waitUntil(() -> isComplete(context, operation));
      assertServes(context);
      return true;
    }
  }

  /** The founders must not leave out a node that only restarts, which would then look wiped. */
  @SeededTest
  void splitSurvivesALostDiskBesideANodeThatRestartsAtItsStart(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      KEYS.forEach(context::defineFact);
      context.waitUntilReady(1);
      context.runFor(500);
      context.cluster.crashNode(1);
      var _ = context.getApi(0).changeMembership(createRequest(Operation.SPLIT));
      context.runFor(2_000);
      assertThat(getNewestLayout(context).getShardsCount()).isEqualTo(2);
      context.network.dropMessages((_, _, channel) -> channel == CHILD_GROUP);
      context.cluster.startNode(1);
      context.runFor(2_000);

      context.restartWithDisk(2, new Disk());
      context.healNetwork();

      context.waitUntil(() -> isComplete(context, Operation.SPLIT));
      assertServes(context);
    }
  }

  private static ChangeMembershipRequest createRequest(Operation operation) {
    ChangeMembershipRequest.Builder request = ChangeMembershipRequest.newBuilder();
    return operation == Operation.SPLIT
        ? request.setShardCount(2).build()
        : request.setRemove(OLD_NODE).setAdd(ClusterSettings.createNodeInfo(NEW_NODE)).build();
  }

  private static List<Object> listStates(TestCluster context) {
    List<Object> states = new ArrayList<>(List.of(getNewestLayout(context).getGeneration()));
    for (Replica replica : context.cluster.getConsensus().getReplicas()) {
      states.add(List.of(replica.getGroupId(), replica.getMembership(), replica.isLeader()));
    }
    return states;
  }

  private static ClusterLayout getNewestLayout(TestCluster context) {
    ClusterLayout first = context.cluster.getConsensus().getSavedLayout(0);
    ClusterLayout second = context.cluster.getConsensus().getSavedLayout(1);
    return first.getGeneration() > second.getGeneration() ? first : second;
  }

  private static boolean isComplete(TestCluster context, Operation operation) {
    ClusterLayout layout = getNewestLayout(context);
    return operation == Operation.SPLIT
        ? Layouts.getShardMap(layout).shardCount() == 2
        : layout.getRemovedNodesList().contains(OLD_NODE)
            && layout.getVotersList().contains(NEW_NODE);
  }

  private static void assertServes(TestCluster context) {
    WriteRequest write = context.createWrite(Writer.createPut("rate", 1));
    assertThat(context.callWithRetries(api -> api.write(write)).getVersion()).isPositive();
    for (String key : KEYS) {
      assertThat(context.explainFact(key).getStatus()).isEqualTo(FactStatus.FACT_STATUS_STALE);
    }
  }
}
