package dev.factd.bench.run;

import dev.factd.bench.control.Message;
import dev.factd.bench.report.Measurements;
import dev.factd.client.FactdClient;
import dev.factd.client.FactdException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Polls the nodes' statuses for progress and convergence. Thread-safe. */
final class ClusterMonitor implements AutoCloseable {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration WAIT_POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration TIMELINE_POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration PRINT_INTERVAL = Duration.ofSeconds(2);

  /** A wait ends unsuccessfully if no count changes for this long. */
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(90);

  private final Run run;
  private final FactdClient client;
  private volatile long lastPrintNanos = System.nanoTime();

  ClusterMonitor(Run run) {
    this.run = run;
    client = FactdClient.connect(run.createClientOptions().withTimeout(STATUS_TIMEOUT));
  }

  ClusterProgress fetchProgress() {
    try {
      return ClusterProgress.fromStatuses(
          client.getNodeStatuses().stream()
              .flatMap(report -> Stream.ofNullable(report.status()))
              .toList());
    } catch (FactdException _) {
      return ClusterProgress.fromStatuses(List.of());
    }
  }

  /** Returns the first progress that satisfies {@code condition}, or throws if progress stops. */
  ClusterProgress waitUntil(String phase, Predicate<ClusterProgress> condition)
      throws InterruptedException, TimeoutException {
    String lastCounts = "";
    long maxItemCount = 0;
    long lastChangeNanos = System.nanoTime();
    while (true) {
      ClusterProgress progress = fetchProgress();
      if (condition.test(progress)) {
        return progress;
      }
      String counts = progress.formatCounts();
      // In a large, busy cluster, some node misses nearly every poll.
      long itemCount = progress.getEvidenceCount() + progress.sumFacts() + progress.sumCommits();
      if (itemCount > maxItemCount || (progress.hasAllLeaders() && !counts.equals(lastCounts))) {
        maxItemCount = Math.max(maxItemCount, itemCount);
        lastCounts = counts;
        lastChangeNanos = System.nanoTime();
      } else if (System.nanoTime() - lastChangeNanos > PROGRESS_TIMEOUT.toNanos()) {
        throw new TimeoutException(
            String.format(
                Locale.ROOT,
                "%s: no progress for %d s: %s",
                phase,
                PROGRESS_TIMEOUT.toSeconds(),
                counts));
      }
      printPeriodically(phase, progress);
      Thread.sleep(WAIT_POLL_INTERVAL);
    }
  }

  /** Waits until every fact is VALID and every subscriber has acknowledged every notice. */
  ClusterProgress waitUntilConverged(String phase) throws InterruptedException, TimeoutException {
    int factCount = run.getGraph().getFactCount();
    long revision = run.getWriter().getLastRevision();
    return waitUntil(
        phase,
        progress -> progress.isAllValid(factCount, revision) && progress.sumSubscriberLag() == 0);
  }

  /** Uses the open connections, so that a fault on the leader starts on schedule. */
  int waitForRootLeader() throws InterruptedException, TimeoutException {
    return waitUntil("election", progress -> progress.findRootLeader().isPresent())
        .findRootLeader()
        .orElseThrow();
  }

  /** Records stale counts and resource usage for the timeline, until the thread is interrupted. */
  void recordTimeline() throws InterruptedException {
    while (true) {
      ClusterProgress progress = fetchProgress();
      progress.findRootVoters().ifPresent(run::setRootVoters);
      run.getMeasurements()
          .staleCounts
          .add(new Measurements.StaleCount(System.nanoTime(), progress.sumStaleFacts()));
      List<Message.NodeUsage> usages = run.getNodes().listUsages();
      if (!usages.isEmpty()) {
        run.getMeasurements()
            .resourceUsages
            .add(
                new Measurements.ResourceUsage(
                    System.nanoTime(),
                    usages.stream().mapToLong(Message.NodeUsage::rssBytes).sum(),
                    usages.stream().mapToLong(Message.NodeUsage::diskBytes).sum()));
      }
      printPeriodically("measurement", progress);
      Thread.sleep(TIMELINE_POLL_INTERVAL);
    }
  }

  @Override
  public void close() {
    client.close();
  }

  private void printPeriodically(String phase, ClusterProgress progress) {
    if (System.nanoTime() - lastPrintNanos >= PRINT_INTERVAL.toNanos()) {
      lastPrintNanos = System.nanoTime();
      run.printProgress("%s: %s%s", phase, progress.formatCounts(), formatLargestUsage());
    }
  }

  /** Shows a node's approach to its limits while a long run can still be stopped. */
  private String formatLargestUsage() {
    List<Message.NodeUsage> usages = run.getNodes().listUsages();
    return usages.isEmpty()
        ? ""
        : String.format(
            Locale.ROOT,
            "; largest node: %,d MiB of memory, %,d MiB of disk",
            usages.stream().mapToLong(Message.NodeUsage::rssBytes).max().orElseThrow() >> 20,
            usages.stream().mapToLong(Message.NodeUsage::diskBytes).max().orElseThrow() >> 20);
  }
}
