package dev.factd.simulation.scenario;

import static dev.factd.core.root.ReadLeaseGrants.HOLDER_DURATION_NANOS;
import static dev.factd.protocol.FactStatus.FACT_STATUS_REFUSED;
import static dev.factd.protocol.FactStatus.FACT_STATUS_VALID;
import static dev.factd.simulation.runtime.Network.PEER_CHANNEL;
import static dev.factd.simulation.scenario.TestCluster.ROOT_GROUP;
import static dev.factd.simulation.scenario.TestCluster.matchNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.api.BarrierMode;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.WriteResponse;
import dev.factd.simulation.client.Writer;
import java.util.concurrent.CompletableFuture;

/** The barriers that are off by default. */
class BarrierVariantTest {
  @SeededTest
  void readIndexNeedsTheRootLeader(long seed) {
    try (TestCluster context = startWithValidQuote(seed, BarrierMode.READ_INDEX)) {
      context.network.dropMessages(matchNode(0));
      CompletableFuture<LookupResult> lookup = context.startLookup(1, "quote", 0);
      context.runFor(200);
      assertThat(lookup).isNotDone();

      context.electLeader(ROOT_GROUP, 2);

      assertThat(context.waitFor(lookup).getStatus()).isEqualTo(FACT_STATUS_VALID);
    }
  }

  @SeededTest
  void deposedLeaderServesNoReadIndex(long seed) {
    try (TestCluster context = startWithValidQuote(seed, BarrierMode.READ_INDEX)) {
      context.network.dropMessages(matchNode(0));
      context.electLeader(ROOT_GROUP, 2);
      context.waitFor(context.getApi(2).write(context.createWrite(Writer.createPut("rate", 2))));

      assertThat(context.getReplica(0, ROOT_GROUP).isLeader()).isTrue();
      assertThat(context.lookupFact(0, "quote").getStatus()).isEqualTo(FACT_STATUS_REFUSED);
    }
  }

  @SeededTest
  void leaseHolderAnswersWithoutMessagesUntilItsLeaseExpires(long seed) {
    try (TestCluster context = startWithValidQuote(seed, BarrierMode.READ_LEASE)) {
      context.network.dropMessages(matchNode(1));
      assertThat(lookUpStatus(context, 1)).isEqualTo(FACT_STATUS_VALID);

      context.scheduler.runFor(HOLDER_DURATION_NANOS);

      assertThat(lookUpStatus(context, 1)).isEqualTo(FACT_STATUS_REFUSED);
    }
  }

  @SeededTest
  void writeWaitsUntilTheLeaseOfAnUnreachableHolderExpires(long seed) {
    try (TestCluster context = startWithValidQuote(seed, BarrierMode.READ_LEASE)) {
      context.network.dropMessages(matchNode(1));
      CompletableFuture<WriteResponse> write =
          context.getApi(0).write(context.createWrite(Writer.createPut("rate", 2)));
      context.runFor(50);
      assertThat(lookUpStatus(context, 1)).isEqualTo(FACT_STATUS_VALID);
      assertThat(write).isNotDone();

      context.waitFor(write);

      assertThat(lookUpStatus(context, 1)).isEqualTo(FACT_STATUS_REFUSED);
    }
  }

  @SeededTest
  void holderThatReceivesNothingStopsBlockingWrites(long seed) {
    try (TestCluster context = startWithValidQuote(seed, BarrierMode.READ_LEASE)) {
      context.network.dropMessages((senderId, receiverId, channel) -> receiverId == 1);

      context.putEvidence("rate", 2);

      assertThat(lookUpStatus(context, 1)).isEqualTo(FACT_STATUS_REFUSED);
    }
  }

  @SeededTest
  void restartedVoterHonorsTheLeasesOfItsPreviousRun(long seed) {
    try (TestCluster context = startWithValidQuote(seed, BarrierMode.READ_LEASE)) {
      // Node 1 then holds leases from itself and node 2 alone.
      context.network.dropMessages(
          (senderId, receiverId, channel) -> senderId + receiverId == 1 && channel == PEER_CHANNEL);
      context.runFor(500);
      context.network.dropMessages(matchNode(1, PEER_CHANNEL));
      context.cluster.crashNode(2);
      context.cluster.startNode(2);
      context.getReplica(1, ROOT_GROUP).delayApply(10 * HOLDER_DURATION_NANOS);

      context.putEvidence("rate", 2);

      assertThat(lookUpStatus(context, 1)).isEqualTo(FACT_STATUS_REFUSED);
    }
  }

  private static TestCluster startWithValidQuote(long seed, BarrierMode mode) {
    TestCluster context = new TestCluster(seed, mode);
    context.defineQuote();
    context.startWorker();
    context.waitUntilValid("quote");
    context.runFor(300);
    return context;
  }

  private static FactStatus lookUpStatus(TestCluster context, int nodeId) {
    return context.lookupFact(nodeId, "quote").getStatus();
  }
}
