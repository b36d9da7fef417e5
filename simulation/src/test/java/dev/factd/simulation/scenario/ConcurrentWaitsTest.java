package dev.factd.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.api.Cancellation;
import dev.factd.protocol.KeyKind;
import dev.factd.protocol.Limits;
import dev.factd.protocol.RepairProgress;
import dev.factd.protocol.WaitForRepairsRequest;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.model.Program;
import dev.factd.testsupport.OpenBugException;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import javax.management.JMException;
import javax.management.ObjectName;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Waits whose dependents together exceed what a shard keeps for them. */
class ConcurrentWaitsTest {
  private static final int FACT_COUNT = 2_500;
  private static final int WRITE_COUNT = 80;

  @Test
  void largeWaitsTakeTurnsAndAllEnd() {
    try (TestCluster context = new TestCluster(1)) {
      context.startWorker();
      IntStream.range(0, FACT_COUNT)
          .forEach(index -> context.defineFact("quote/" + index, Key.ofEvidence("rate")));
      context.runFor(10_000);
      context.functionVersions.put(TestCluster.FUNCTION, 2);
      context.runFor(1_000);
      List<Long> revisions =
          IntStream.range(0, WRITE_COUNT)
              .mapToObj(value -> context.putEvidence("rate", value).getRevision())
              .toList();
      context.runFor(1_000);

      assertThat(waitForAll(context, revisions, 0))
          .anyMatch(RepairProgress::getIsScanning)
          .allMatch(progress -> progress.getIsScanning() || progress.getStaleCount() == FACT_COUNT);
      assertThat(waitForAll(context, revisions, 200))
          .allMatch(progress -> !progress.getIsDone() && progress.getStaleCount() == FACT_COUNT);
      long unrelatedRevision = context.putEvidence("other", 1).getRevision();
      assertThat(Inspections.waitForRepairs(context, unrelatedRevision, 100).getIsDone()).isTrue();

      context.functionVersions.put(TestCluster.FUNCTION, 1);
      context.runFor(10_000);
      assertThat(waitForAll(context, revisions, 5_000)).allMatch(RepairProgress::getIsDone);
    }
  }

  /** Each of these waits takes about 750 KB in the shard. */
  @Test
  void shardForgetsTheKeysOfFinishedWaitsForLargeWrites() throws JMException {
    try (TestCluster context = new TestCluster(2)) {
      WaitForRepairsRequest.Builder request = createLargeWait();
      // Earlier tests may have left some, which can be collected at any time.
      long initialCount = countFollowedWrites();

      for (int value = 0; value < 60; value++) {
        request.setRevision(context.putEvidence("rate/0", value).getRevision());
        var wait = context.getApi(0).waitForRepairs(request.build(), Cancellation.NONE);
        assertThat(context.waitFor(wait).getIsDone()).isTrue();
        context.runFor(200);
      }

      assertThat(countFollowedWrites()).isBetween(1L, initialCount + 12);
    }
  }

  @Test
  void shardBoundsTheKeysOfShortContinuations() throws JMException {
    try (TestCluster context = new TestCluster(4)) {
      List<Long> revisions = writeWithoutWorker(context, 60);
      long initialCount = countFollowedWrites();

      for (long revision : revisions) {
        var request = createLargeWait().setWaitMs(0).setIsContinuation(true);
        assertThat(context.waitFor(startWait(context, request, revision)).getStaleCount()).isOne();
      }

      // 16 MiB are 21 writes.
      assertThat(countFollowedWrites()).isBetween(1L, initialCount + 22);
    }
  }

  /** 8 MiB for three nodes are three of these waits for each. */
  @Test
  void waitsAboveTheirShareOfTheHeapAreQueuedAndAllEnd() throws JMException {
    try (TestCluster context = new TestCluster(3)) {
      List<Long> revisions = writeWithoutWorker(context, 9);
      long unrelatedRevision = context.putEvidence("other", 1).getRevision();
      long initialCount = countFollowedWrites();

      var waits =
          revisions.stream()
              .map(revision -> startWait(context, createLargeWait().setWaitMs(60_000), revision))
              .toList();
      context.runFor(80);
      assertThat(countFollowedWrites()).isBetween(1L, initialCount + 3);

      var shortWait = startWait(context, createLargeWait().setWaitMs(0), revisions.getLast());
      var unrelatedRequest = createLargeWait();
      unrelatedRequest.getKeysBuilder(0).setKey("other");
      var unrelatedWait = startWait(context, unrelatedRequest, unrelatedRevision);
      context.runFor(1_000);
      assertThat(shortWait.resultNow().getStaleCount()).isOne();
      assertThat(unrelatedWait.resultNow().getIsDone()).isTrue();
      assertThat(waits).noneMatch(CompletableFuture::isDone);

      context.functionVersions.put(TestCluster.FUNCTION, 1);
      assertThat(waits).allMatch(wait -> context.waitFor(wait).getIsDone());
    }
  }

  @Test
  @ExpectedToFail(value = "a queued wait has no timeout", withExceptions = OpenBugException.class)
  void queuedWaitsAnswerSoonAfterTheirWaitTime() {
    try (TestCluster context = new TestCluster(6)) {
      List<Long> revisions = writeWithFailedDependent(context, 9);

      var waits =
          revisions.stream()
              .map(revision -> startWait(context, createLargeWait().setWaitMs(200), revision))
              .toList();
      context.runFor(500);

      assertThat(waits).noneMatch(CompletableFuture::isCompletedExceptionally);
      long pendingCount = waits.stream().filter(wait -> !wait.isDone()).count();
      OpenBugException.assertBugIsFixed(() -> assertThat(pendingCount).isZero());
    }
  }

  /** A failure ends a wait only after 250 ms, during which the shard must keep the write. */
  @Test
  void queuedWaitsForAFailedDependentEndInOneCall() {
    try (TestCluster context = new TestCluster(5)) {
      List<Long> revisions = writeWithFailedDependent(context, 9);

      var waits =
          revisions.stream()
              .map(revision -> startWait(context, createLargeWait().setWaitMs(0), revision))
              .toList();

      assertThat(waits.subList(3, 9).stream().map(context::waitFor))
          .allMatch(progress -> progress.getIsDone() && progress.getFailedCount() == 1);
    }
  }

  /** Returns the revisions of writes whose one dependent is FAILED, with a heap of 64 MiB. */
  private static List<Long> writeWithFailedDependent(TestCluster context, int writeCount) {
    HeapBudgetTest.setHeapBytes(context, 64 << 20);
    context.putEvidence("fee", 1);
    List<Program.Step> steps =
        List.of(
            new Program.Read(Key.ofEvidence("rate/0")),
            new Program.FailIf(Key.ofEvidence("fee"), 1));
    context.defineFact("quote", new Program(TestCluster.FUNCTION, steps, 1_000, 0));
    context.startWorker();
    List<Long> revisions =
        IntStream.rangeClosed(1, writeCount)
            .mapToObj(value -> context.putEvidence("rate/0", value).getRevision())
            .toList();
    context.runFor(1_000);
    return revisions;
  }

  /** Returns the revisions of writes whose one dependent stays STALE, with a heap of 64 MiB. */
  private static List<Long> writeWithoutWorker(TestCluster context, int writeCount) {
    HeapBudgetTest.setHeapBytes(context, 64 << 20);
    context.defineFact("quote", Key.ofEvidence("rate/0"));
    context.startWorker();
    context.waitUntilValid("quote");
    context.functionVersions.put(TestCluster.FUNCTION, 2);
    context.runFor(1_000);
    List<Long> revisions =
        IntStream.range(0, writeCount)
            .mapToObj(value -> context.putEvidence("rate/0", value).getRevision())
            .toList();
    context.runFor(100);
    return revisions;
  }

  private static CompletableFuture<RepairProgress> startWait(
      TestCluster context, WaitForRepairsRequest.Builder request, long revision) {
    return context
        .getApi(1)
        .waitForRepairs(request.setRevision(revision).build(), Cancellation.NONE);
  }

  private static WaitForRepairsRequest.Builder createLargeWait() {
    WaitForRepairsRequest.Builder request = WaitForRepairsRequest.newBuilder().setWaitMs(1_000);
    for (int index = 0; index < Limits.MAX_BATCH_COUNT; index++) {
      request.addKeysBuilder().setKind(KeyKind.KEY_KIND_EVIDENCE).setKey("rate/" + index);
    }
    return request;
  }

  /** Returns the number of reachable WriteProgress objects in this process. */
  private static long countFollowedWrites() throws JMException {
    Object histogram =
        ManagementFactory.getPlatformMBeanServer()
            .invoke(
                new ObjectName("com.sun.management:type=DiagnosticCommand"),
                "gcClassHistogram",
                new Object[] {null},
                new String[] {String[].class.getName()});
    return Pattern.compile("(\\d+) +\\d+ +dev.factd.core.inspect.WriteProgress\\s")
        .matcher(histogram.toString())
        .results()
        .mapToLong(match -> Long.parseLong(match.group(1)))
        .sum();
  }

  private static List<RepairProgress> waitForAll(
      TestCluster context, List<Long> revisions, int waitMillis) {
    WaitForRepairsRequest.Builder request =
        WaitForRepairsRequest.newBuilder().setWaitMs(waitMillis);
    List<CompletableFuture<RepairProgress>> waits =
        revisions.stream()
            .map(revision -> request.setRevision(revision).build())
            .map(built -> context.getApi(0).waitForRepairs(built, Cancellation.NONE))
            .toList();
    return waits.stream().map(context::waitFor).toList();
  }
}
