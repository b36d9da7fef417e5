package dev.factd.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.api.Cancellation;
import dev.factd.protocol.Change;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.LookupRequest;
import dev.factd.protocol.LookupResult;
import dev.factd.simulation.client.Writer;
import dev.factd.simulation.model.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The time to live of a quote's rate ends while the root group cannot commit the expiry. */
class OverdueRecordTest {
  private static final int TTL_MILLIS = 3_000;
  private static final int MAX_OVERDUE_MILLIS = 2_600;

  @SeededTest
  void noLookupSeesAnOverdueRecordWhileMostDisksHang(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      commitQuote(context, TTL_MILLIS);
      hangTwoDisks(context);
      context.runFor(TTL_MILLIS + MAX_OVERDUE_MILLIS);

      assertThat(countValidLookups(context, 15_000, 100)).isZero();
    }
  }

  @SeededTest
  void nodeIsNotReadyUntilTheOverdueRecordHasExpired(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.waitUntilReady(2);
      commitQuote(context, TTL_MILLIS);
      hangTwoDisks(context);
      context.runFor(TTL_MILLIS + MAX_OVERDUE_MILLIS);

      assertThat(context.getStatus(2).getIsReady()).isFalse();
      assertThat(context.getStatus(2).getHasOverdueRecord()).isTrue();

      List.of(0, 1).forEach(nodeId -> context.cluster.getNode(nodeId).getDrive().endHang());
      context.waitUntilReady(2);
      assertThat(context.lookupFact(2, "quote").getStatus())
          .isEqualTo(FactStatus.FACT_STATUS_STALE);
    }
  }

  @SeededTest
  void lookupsContinueWhileMostDisksHangIfNoRecordIsDue(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      commitQuote(context, 3_600_000);
      hangTwoDisks(context);
      context.runFor(TTL_MILLIS);

      assertThat(countValidLookups(context, 5_000, 100)).isEqualTo(50);
      assertThat(context.getStatus(2).getIsReady()).isTrue();
    }
  }

  @SeededTest
  void noLookupSeesAnOverdueRecordAfterAPartition(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      commitQuote(context, TTL_MILLIS);
      cutAllLinks(context, 15_000);

      assertThat(countValidLookups(context, 8_000, 4)).isZero();
      assertThat(context.lookupFact(2, "quote").getStatus())
          .isEqualTo(FactStatus.FACT_STATUS_STALE);
    }
  }

  @SeededTest
  void staleAgeCountsFromTheDeadline(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      commitQuote(context, TTL_MILLIS);
      cutAllLinks(context, 15_000);
      context.runFor(8_000);

      LookupRequest request =
          LookupRequest.newBuilder().addKeys("quote").setMaxStaleAgeMs(60_000).build();
      LookupResult result = context.waitFor(context.startLookup(2, request, Cancellation.NONE));

      assertThat(result.getStaleAgeMs()).isBetween(19_900L, 22_000L);
    }
  }

  /** Leaves no worker, so the quote is never repaired. */
  private static void commitQuote(TestCluster context, int ttlMillis) {
    context.defineFact("quote", Key.ofEvidence("rate"));
    Change.Builder put = Writer.createPut("rate", 1).toBuilder();
    put.getPutBuilder().setTtlMs(ttlMillis);
    context.writeChange(put.build());
    ManualWorker worker = new ManualWorker(context, TestCluster.SHARD_LEADER, _ -> {});
    worker.commitJob(worker.takeJob());
    worker.close();
    context.waitUntilValid("quote");
  }

  private static void hangTwoDisks(TestCluster context) {
    context.cluster.getNode(0).getDrive().startHang();
    context.cluster.getNode(1).getDrive().startHang();
  }

  private static void cutAllLinks(TestCluster context, int durationMillis) {
    context.network.dropMessages((_, _, _) -> true);
    context.runFor(durationMillis);
    context.healNetwork();
  }

  private static long countValidLookups(
      TestCluster context, int durationMillis, int intervalMillis) {
    List<CompletableFuture<LookupResult>> lookups = new ArrayList<>();
    for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += intervalMillis) {
      lookups.add(context.startLookup(2, "quote", 0));
      context.runFor(intervalMillis);
    }
    return lookups.stream()
        .map(context::waitFor)
        .filter(result -> result.getStatus() == FactStatus.FACT_STATUS_VALID)
        .count();
  }
}
