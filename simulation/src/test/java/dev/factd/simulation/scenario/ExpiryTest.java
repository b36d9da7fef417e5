package dev.factd.simulation.scenario;

import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;
import static dev.factd.simulation.scenario.TestCluster.ROOT_GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.Change;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import dev.factd.simulation.client.Writer;
import dev.factd.simulation.consensus.Replica;
import dev.factd.simulation.model.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The root leader deletes a record whose time to live has ended. */
class ExpiryTest {
  @Test
  void expiryMakesDependentsStale() {
    try (TestCluster context = new TestCluster(1)) {
      context.defineFact(
          "quote", TestCluster.createProgram(Integer.MAX_VALUE, 500, Key.ofEvidence("rate")));
      long startMillis = getTimeMillis(context);
      context.writeChange(createPut(1, 2_000));
      context.startWorker();
      context.waitUntilValid("quote");
      assertThat(context.getEvidence("rate").getTtlRemainingMs()).isBetween(1_000, 2_000);

      assertThat(waitForExpiry(context) - startMillis).isBetween(2_000L, 2_100L);

      assertThat(context.lookupFact(1, "quote").getStatus())
          .isEqualTo(FactStatus.FACT_STATUS_STALE);
    }
  }

  @Test
  void renewalsKeepTheVersionAndMakeNothingStale() {
    try (TestCluster context = new TestCluster(1)) {
      long version = context.writeChange(createPut(1, 1_000)).getVersion();
      context.defineFact("quote", Key.ofEvidence("rate"));
      context.startWorker();

      for (int count = 0; count < 10; count++) {
        context.runFor(500);
        assertThat(context.writeChange(createPut(1, 1_000)).getVersion()).isEqualTo(version);
      }

      assertThat(context.cluster.getHistory().getNotices("quote")).hasSize(1);
    }
  }

  @Test
  void putWithoutATimeToLiveMakesTheRecordPermanent() {
    try (TestCluster context = new TestCluster(1)) {
      long version = context.writeChange(createPut(1, 500)).getVersion();

      context.putEvidence("rate", 1);
      context.runFor(3_000);

      assertThat(context.getEvidence("rate").getVersion()).isEqualTo(version);
      assertThat(context.getEvidence("rate").hasTtlRemainingMs()).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {-3_600_000, 3_600_000})
  void electionsNeitherRestartNorAdvanceAnExpiry(long skewMillis) {
    try (TestCluster context = new TestCluster(1)) {
      context.cluster.getNode(1).getProcess().setWallClockSkewMillis(skewMillis);
      context.cluster.getNode(2).getProcess().setWallClockSkewMillis(-skewMillis);
      long startMillis = getTimeMillis(context);
      context.writeChange(createPut(1, 10_000));

      context.runFor(3_500);
      context.electLeader(ROOT_GROUP, 1);
      context.runFor(3_500);
      context.electLeader(ROOT_GROUP, 2);

      assertThat(waitForExpiry(context) - startMillis).isBetween(10_000L, 10_200L);
    }
  }

  @Test
  void leaderThatStartedFromASnapshotExpiresTheRecordOnTime() {
    try (TestCluster context = new TestCluster(1)) {
      context.cluster.crashNode(1);
      long startMillis = getTimeMillis(context);
      context.writeChange(createPut(1, 30_000));
      for (int index = 0; index < 200; index++) {
        context.putEvidence("unread", index);
      }
      context.runFor(10_000);

      context.cluster.startNode(1);
      context.waitUntilReady(1);
      context.electLeader(ROOT_GROUP, 1);

      assertThat(waitForExpiry(context) - startMillis).isBetween(30_000L, 31_200L);
    }
  }

  /** With 200 further writes, the nodes start from a snapshot. */
  @ParameterizedTest
  @ValueSource(ints = {0, 200})
  void noLookupAfterAStartSeesARecordThatExpiredDuringTheStop(int writeCount) {
    try (TestCluster context = new TestCluster(1)) {
      context.writeChange(createPut(1, 20_000));
      context.writeChange(createPut("fee", 1, 100_000));
      context.defineFact(
          "quote", TestCluster.createProgram(Integer.MAX_VALUE, 1, Key.ofEvidence("rate")));
      context.startWorker();
      long version = context.waitUntilValid("quote").getVersion();
      IntStream.range(0, writeCount).forEach(index -> context.putEvidence("unread", index));

      IntStream.range(0, 3).forEach(context.cluster::crashNode);
      context.runFor(60_000);
      IntStream.range(0, 3).forEach(context.cluster::startNode);

      List<CompletableFuture<LookupResult>> lookups = new ArrayList<>();
      for (int count = 0; count < 2_000; count++) {
        lookups.add(context.startLookup(count % 3, "quote", 0));
        context.runFor(3);
      }
      assertThat(lookups.stream().map(context::waitFor))
          .filteredOn(result -> result.getStatus() == FactStatus.FACT_STATUS_VALID)
          .isNotEmpty()
          .allMatch(result -> result.getVersion() > version);
      assertThat(context.getEvidence("fee").getTtlRemainingMs()).isBetween(30_000, 35_000);
    }
  }

  @SeededTest
  void outageOfTheMajorityCountsTowardATimeToLive(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      long startMillis = getTimeMillis(context);
      context.writeChange(createPut(1, 30_000));

      // This write has a stamp from the start of the outage, and commits at its end.
      context.network.dropMessages((_, _, _) -> true);
      var _ = context.getApi(0).write(context.createWrite(Writer.createPut("fee", 1)));
      context.runFor(20_000);
      context.network.dropMessages(TestCluster.matchNode(2));
      context.electLeader(ROOT_GROUP, 0);
      context.healNetwork();

      assertThat(waitForExpiry(context) - startMillis).isBetween(30_000L, 31_200L);
    }
  }

  /** The followers store the entry, and its leader gets no acknowledgement. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void outageThatDelaysTheFirstEntryOfATermCountsTowardATimeToLive(boolean isLeaderLost) {
    try (TestCluster context = new TestCluster(1)) {
      long startMillis = getTimeMillis(context);
      context.writeChange(createPut(1, 30_000));
      context.runFor(100);
      Replica leader = context.getReplica(1, ROOT_GROUP);
      long lastIndex = leader.getLastPosition().index();
      leader.startElection();
      // Raft's own entry precedes it.
      context.waitUntil(() -> leader.getLastPosition().index() == lastIndex + 2);
      context.network.dropMessages(
          (_, receiverId, channel) -> receiverId == 1 && channel == ROOT_GROUP);
      var _ = context.getApi(1).write(context.createWrite(Writer.createPut("fee", 1)));
      context.runFor(50);

      context.network.dropMessages((_, _, _) -> true);
      context.runFor(20_000);
      context.network.dropMessages(TestCluster.matchNode(isLeaderLost ? 1 : 2));
      context.electLeader(ROOT_GROUP, isLeaderLost ? 0 : 1);
      context.healNetwork();

      assertThat(waitForExpiry(context) - startMillis).isBetween(30_000L, 31_200L);
    }
  }

  @Test
  void timeBeforeTheRestartOfTheNextLeaderCountsTowardATimeToLive() {
    try (TestCluster context = new TestCluster(1)) {
      long startMillis = getTimeMillis(context);
      context.writeChange(createPut(1, 30_000));
      context.runFor(20_000);

      context.cluster.crashNode(1);
      context.cluster.startNode(1);
      context.waitUntilReady(1);
      context.electLeader(ROOT_GROUP, 1);

      assertThat(waitForExpiry(context) - startMillis).isBetween(30_000L, 31_200L);
    }
  }

  @Test
  void restartedLeaderWithAFastWallClockExpiresNothingEarly() {
    try (TestCluster context = new TestCluster(1)) {
      long startMillis = getTimeMillis(context);
      context.writeChange(createPut(1, 10_000));

      context.cluster.crashNode(1);
      context.cluster.startNode(1);
      context.cluster.getNode(1).getProcess().setWallClockSkewMillis(3_600_000);
      context.waitUntilReady(1);
      context.electLeader(ROOT_GROUP, 1);

      assertThat(waitForExpiry(context) - startMillis).isBetween(10_000L, 11_200L);
    }
  }

  @Test
  void holdsNeitherDelayARenewalNorLetTheRecordExpire() {
    try (TestCluster context = new TestCluster(1)) {
      context.defineFact(
          "quote", TestCluster.createProgram(Integer.MAX_VALUE, 900, Key.ofEvidence("rate")));
      context.startWorker();
      context.waitUntilValid("quote");
      context.writeChange(createPut(1, 5_000));
      context.runFor(100);

      assertThat(writeWithHold(context, createPut(1, 300)).getHeldMs()).isZero();
      WriteResponse change = writeWithHold(context, createPut(2, 60_000));

      assertThat(change.getHeldMs()).isBetween(200, 400);
      assertThat(context.cluster.getHistory().countExpiriesThrough(change.getRevision())).isZero();
    }
  }

  @Test
  void heldBatchRenewsAllItsRecordsBeforeTheirExpiries() {
    try (TestCluster context = new TestCluster(1)) {
      context.defineFact(
          "quote", TestCluster.createProgram(Integer.MAX_VALUE, 900, Key.ofEvidence("rate")));
      context.startWorker();
      context.waitUntilValid("quote");
      writeWithHold(context, createPut(1, 400), createPut("fee", 1, 400));
      context.runFor(200);

      WriteResponse renewal =
          writeWithHold(context, createPut(2, 60_000), createPut("fee", 1, 60_000));

      assertThat(renewal.getHeldMs()).isGreaterThan(100);
      assertThat(context.cluster.getHistory().countExpiriesThrough(renewal.getRevision())).isZero();
    }
  }

  private static WriteResponse writeWithHold(TestCluster context, Change... changes) {
    CompletableFuture<WriteResponse> response = new CompletableFuture<>();
    context.writer.sendWrite(
        WriteRequest.newBuilder().addAllChanges(List.of(changes)), response::complete);
    return context.waitFor(response);
  }

  private static Change createPut(long value, int ttlMillis) {
    return createPut("rate", value, ttlMillis);
  }

  private static Change createPut(String key, long value, int ttlMillis) {
    Change.Builder change = Writer.createPut(key, value).toBuilder();
    change.getPutBuilder().setTtlMs(ttlMillis);
    return change.build();
  }

  /** Returns the time at which a read first missed the record. */
  private static long waitForExpiry(TestCluster context) {
    for (int count = 0; context.getEvidence("rate").getVersion() != 0; count++) {
      assertThat(count).as("reads of the record").isLessThan(3_000);
      context.runFor(20);
    }
    return getTimeMillis(context);
  }

  private static long getTimeMillis(TestCluster context) {
    return context.scheduler.getTimeNanos() / MILLISECOND;
  }
}
