package dev.factd.simulation.scenario;

import static dev.factd.simulation.runtime.Scheduler.SECOND;
import static dev.factd.simulation.scenario.TestCluster.ROOT_GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.ChangeMembershipRequest;
import dev.factd.protocol.WriteRequest;
import dev.factd.simulation.client.Writer;
import dev.factd.simulation.cluster.ClusterSettings;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Nodes 3 and 4 share a zone, and get two of three root votes once node 1 is silent. */
class RootWitnessTest {
  @SeededTest
  void writesOutlastASecondFailureInTheZone(long seed) {
    try (TestCluster context = startWithSilentVoter(seed)) {
      context.cluster.crashNode(3);

      assertThat(context.scheduler.runUntil(startWrite(context)::isDone, 10 * SECOND)).isTrue();
    }
  }

  @SeededTest
  void zoneAcknowledgesNoWriteUntilTheFirstNodeReturns(long seed) {
    try (TestCluster context = startWithSilentVoter(seed)) {
      context.cluster.crashNode(0);
      CompletableFuture<Object> response = startWrite(context);
      context.runFor(20_000);
      assertThat(response).isNotDone();

      context.cluster.startNode(1);

      assertThat(context.scheduler.runUntil(response::isDone, 10 * SECOND)).isTrue();
      context.waitUntil(() -> listRootVoters(context).contains(1));
      context.cluster.startNode(0);
      context.waitUntil(() -> listRootVoters(context).containsAll(List.of(0, 1)));
    }
  }

  private static TestCluster startWithSilentVoter(long seed) {
    TestCluster context = TestCluster.startWithSpareNodes(seed, 3, 2);
    for (int nodeId : List.of(3, 4)) {
      ChangeMembershipRequest.Builder request =
          ChangeMembershipRequest.newBuilder()
              .setAdd(ClusterSettings.createNodeInfo(nodeId).toBuilder().setZone("a"));
      ChangeMembershipRequest change = (nodeId == 3 ? request.setRemove(2) : request).build();
      context.callWithRetries(api -> api.changeMembership(change));
      context.waitUntilReady(nodeId);
      context.runFor(10_000);
    }
    assertThat(listRootVoters(context)).containsExactly(0, 1, 3);
    context.cluster.crashNode(1);
    context.runFor(10_000);
    return context;
  }

  private static List<Integer> listRootVoters(TestCluster context) {
    return context.cluster.getConsensus().getCommittedMembers(ROOT_GROUP).voters();
  }

  private static CompletableFuture<Object> startWrite(TestCluster context) {
    WriteRequest write = context.createWrite(Writer.createPut("rate", 1));
    CompletableFuture<Object> response = new CompletableFuture<>();
    context.transport.retryCall(api -> api.write(write), response::complete);
    return response;
  }
}
