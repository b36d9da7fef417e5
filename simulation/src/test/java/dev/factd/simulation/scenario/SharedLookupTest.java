package dev.factd.simulation.scenario;

import static dev.factd.protocol.FactStatus.FACT_STATUS_REFUSED;
import static dev.factd.protocol.FactStatus.FACT_STATUS_STALE;
import static dev.factd.protocol.FactStatus.FACT_STATUS_VALID;
import static dev.factd.simulation.runtime.Network.PEER_CHANNEL;
import static dev.factd.simulation.scenario.TestCluster.SHARD_LEADER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.api.Cancellation;
import dev.factd.protocol.DurationHistogram;
import dev.factd.protocol.LookupRequest;
import dev.factd.protocol.LookupResponse;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.LookupStatistics;
import dev.factd.simulation.client.ClientTransport;
import dev.factd.simulation.client.Job;
import dev.factd.simulation.model.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** Lookups of one key share requests and a waiter, but keep their own barrier and deadline. */
class SharedLookupTest {
  private static final int NODE_ID = 1;

  private static LookupRequest.Builder createRequest(int waitMillis) {
    return LookupRequest.newBuilder().addKeys("quote").setWaitMs(waitMillis);
  }

  private static CompletableFuture<LookupResult> startLookup(
      TestCluster context, LookupRequest.Builder request, Cancellation cancellation) {
    return context.startLookup(NODE_ID, request.build(), cancellation);
  }

  private static long countWaiters(TestCluster context) {
    return context.getStatus(SHARD_LEADER).getShards(0).getLeader().getWaitingLookupCount();
  }

  private static long countDurations(DurationHistogram histogram) {
    return histogram.getBucketCountsList().stream().mapToLong(count -> count).sum();
  }

  @SeededTest
  void lookupsShareOneWaiterAndKeepTheirOwnOptions(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
      worker.commitJob(worker.takeJob());
      context.putEvidence("rate", 2);
      List<CompletableFuture<LookupResult>> waiting = new ArrayList<>();
      for (int count = 0; count < 50; count++) {
        waiting.add(context.startLookup(NODE_ID, "quote", 30_000));
        context.runFor(1);
      }
      var withValue =
          startLookup(context, createRequest(20).setIncludeStaleValue(true), Cancellation.NONE);
      var withoutValue = context.startLookup(NODE_ID, "quote", 0);

      assertThat(context.waitFor(withValue).hasStaleValue()).isTrue();
      assertThat(withoutValue.join().getStatus()).isEqualTo(FACT_STATUS_STALE);
      assertThat(withoutValue.join().hasStaleValue()).isFalse();
      assertThat(countWaiters(context)).isEqualTo(1);
      worker.commitJob(worker.takeJob());

      assertThat(waiting).allMatch(each -> context.waitFor(each).getStatus() == FACT_STATUS_VALID);
      LookupStatistics statistics = context.getStatus(NODE_ID).getLookups();
      assertThat(statistics.getValidCount()).isEqualTo(50);
      assertThat(statistics.getStaleCount()).isEqualTo(2);
      assertThat(countDurations(statistics.getLatency())).isEqualTo(1);
      assertThat(countDurations(statistics.getStaleWait())).isEqualTo(51);
    }
  }

  @SeededTest
  void laterLookupIgnoresADelayedValidResultOfTheSharedWaiter(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
      Job job = worker.takeJob();
      var earlier = context.startLookup(NODE_ID, "quote", 5_000);
      context.runFor(50);
      context.network.holdMessages(
          (senderId, receiverId, channel) ->
              senderId == SHARD_LEADER && receiverId == NODE_ID && channel == PEER_CHANNEL);
      worker.commitJob(job);
      context.runFor(5);
      context.putEvidence("rate", 2);

      var later =
          List.of(
              context.startLookup(NODE_ID, "quote", 0), context.startLookup(NODE_ID, "quote", 100));
      context.healNetwork();

      assertThat(context.waitFor(earlier).getStatus()).isEqualTo(FACT_STATUS_VALID);
      assertThat(later).allMatch(each -> context.waitFor(each).getStatus() == FACT_STATUS_STALE);
    }
  }

  @SeededTest
  void waiterEndsWithItsLastCancelledOrExpiredLookup(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      AtomicBoolean isCancelled = new AtomicBoolean();
      var cancelled = startLookup(context, createRequest(60_000), isCancelled::get);
      var expired =
          startLookup(context, createRequest(60_000).setTimeoutMs(100), Cancellation.NONE);

      context.runFor(200);
      assertThat(expired.resultNow().getStatus()).isEqualTo(FACT_STATUS_REFUSED);
      assertThat(countWaiters(context)).isEqualTo(1);

      isCancelled.set(true);
      context.runFor(100);
      assertThat(cancelled).isDone();
      assertThat(countWaiters(context)).isZero();
    }
  }

  @SeededTest
  void consistentLookupDoesNotMixTwoRates(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
      worker.commitJob(worker.takeJob());
      long oldVersion = context.waitUntilValid("quote").getVersion();
      context.defineFact("other", Key.ofEvidence("rate"));
      Job supersededJob = worker.takeJob();
      CompletableFuture<LookupResponse> lookup =
          new ClientTransport(context.cluster)
              .sendConsistentLookup(
                  NODE_ID, createRequest(10_000).addKeys("other").setIsConsistent(true).build());
      context.runFor(50);

      long revision = context.putEvidence("rate", 2).getRevision();
      worker.commitJob(supersededJob);
      worker.commitJob(worker.takeJob());
      worker.commitJob(worker.takeJob());

      assertThat(context.waitFor(lookup).getRevision()).isGreaterThanOrEqualTo(revision);
      assertThat(lookup.join().getResultsList())
          .hasSize(2)
          .allMatch(
              each -> each.getStatus() == FACT_STATUS_VALID && each.getVersion() > oldVersion);
    }
  }
}
