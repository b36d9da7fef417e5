package dev.factd.simulation.scenario;

import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;
import static dev.factd.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.reflect.Reflection;
import dev.factd.core.api.Cancellation;
import dev.factd.core.wire.PeerMessage;
import dev.factd.protocol.ExplainRequest;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.LookupRequest;
import dev.factd.protocol.LookupResult;
import dev.factd.simulation.cluster.SimulatedNode;
import dev.factd.simulation.runtime.Scheduler;
import dev.factd.simulation.runtime.TimingModel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ForwardedLookupTest {
  @Test
  void waitingLookupBacksOffAndIsSentAgainWhenItsWaitEnds() {
    try (TestCluster context = new TestCluster(1)) {
      context.defineQuote();
      List<Long> sendNanos = recordForwardedLookups(context.cluster.getScheduler());
      List<LookupResult> results = new ArrayList<>();
      SimulatedNode node = context.cluster.getNode(1);

      // The oracle would not wait this long for an answer.
      node.getApi()
          .lookup(
              LookupRequest.newBuilder().addKeys("quote").setWaitMs(300_000).build(),
              node.getConnectionLoop(),
              Cancellation.NONE,
              response -> results.addAll(response.getResultsList()));
      context.runFor(302_000);

      assertThat(sendNanos).hasSizeLessThan(20);
      assertThat(sendNanos.get(0)).isLessThan(100 * MILLISECOND);
      assertThat(sendNanos.get(1)).isCloseTo(SECOND, within(100 * MILLISECOND));
      assertThat(sendNanos.getLast()).isGreaterThanOrEqualTo(300 * SECOND);
      assertThat(results)
          .extracting(LookupResult::getStatus)
          .containsExactly(FactStatus.FACT_STATUS_STALE);
    }
  }

  @Test
  void leaderAnswersOverLinksWithALongRoundTrip() {
    try (TestCluster context = new TestCluster(1)) {
      context.defineQuote();
      setSendDelays(context, 800 * MILLISECOND);
      context.runFor(20_000);

      assertThat(context.lookupFact(1, "quote").getStatus())
          .isEqualTo(FactStatus.FACT_STATUS_STALE);
      ExplainRequest request = ExplainRequest.newBuilder().setKey("quote").build();
      assertThat(context.waitFor(context.getApi(1).explain(request)).getStatus())
          .isEqualTo(FactStatus.FACT_STATUS_STALE);
      setSendDelays(context, 0);
    }
  }

  private static void setSendDelays(TestCluster context, long delayNanos) {
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      context.network.setSendDelay(nodeId, delayNanos);
    }
  }

  /** Returns a list that receives the time from now at which each lookup is sent to a leader. */
  private static List<Long> recordForwardedLookups(Scheduler scheduler) {
    List<Long> sendNanos = new ArrayList<>();
    long startNanos = scheduler.getTimeNanos();
    TimingModel timing = scheduler.getTiming();
    scheduler.setTiming(
        Reflection.newProxy(
            TimingModel.class,
            (_, method, arguments) -> {
              if (method.getName().equals("recordPeerMessage")
                  && ((PeerMessage) arguments[2]).getShardRequest().hasLookup()) {
                sendNanos.add(scheduler.getTimeNanos() - startNanos);
              }
              return method.invoke(timing, arguments);
            }));
    return sendNanos;
  }
}
