package dev.factd.simulation.bench;

import dev.factd.bench.graph.Graph;
import dev.factd.bench.report.MeasuredRun;
import dev.factd.bench.report.Measurements;
import dev.factd.bench.sample.AttemptSample;
import dev.factd.bench.sample.LookupSample;
import dev.factd.bench.sample.NoticeSample;
import dev.factd.bench.sample.SampleWriter;
import dev.factd.bench.timing.Interval;
import dev.factd.bench.timing.Sleeps;
import dev.factd.bench.workload.Workload;
import dev.factd.protocol.Topology;
import dev.factd.simulation.runtime.Scheduler;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;

/** The state that the modelled clients of one run share, and the samples that they record. */
final class VirtualRun implements MeasuredRun, AutoCloseable {
  final ModelledCluster cluster;
  final Scheduler scheduler;
  final Counters counters;
  final SampleWriter<LookupSample> lookups;
  final SampleWriter<AttemptSample> attempts;
  final SampleWriter<NoticeSample> notices;
  private final Workload workload;
  private final Graph graph;
  private final Topology topology;
  private final Path sampleDirectory;
  private final Measurements measurements = new Measurements();
  private final long[] committedVersions;
  private Interval window = new Interval(Long.MAX_VALUE, Long.MAX_VALUE);
  private long commitCount;

  VirtualRun(Workload workload, ModelOptions options, Path sampleDirectory) throws IOException {
    this.workload = workload;
    this.sampleDirectory = sampleDirectory;
    graph = new Graph(workload);
    cluster = new ModelledCluster(workload, options);
    scheduler = cluster.scheduler;
    counters = cluster.counters;
    topology = cluster.waitUntilReady();
    committedVersions = new long[graph.getFactCount()];
    lookups = new SampleWriter<>(sampleDirectory, LookupSample.FORMAT);
    attempts = new SampleWriter<>(sampleDirectory, AttemptSample.FORMAT);
    notices = new SampleWriter<>(sampleDirectory, NoticeSample.FORMAT);
  }

  void startMeasurement() {
    long nowNanos = scheduler.getTimeNanos();
    window = new Interval(nowNanos, nowNanos + Sleeps.toNanos(workload.durationSeconds()));
  }

  /** Returns false during the initial load, in which functions do not sleep. */
  boolean isMeasuring() {
    return scheduler.getTimeNanos() >= window.startNanos();
  }

  /** Calls {@code action} with 0, 1, 2 and so on at a fixed rate, but not after the window. */
  void repeatAtRate(
      double atSeconds, double durationSeconds, double ratePerSecond, LongConsumer action) {
    double seconds = Math.min(durationSeconds, workload.durationSeconds() - atSeconds);
    long startNanos = window.startNanos() + Sleeps.toNanos(atSeconds);
    scheduleCall(
        0,
        (long) Math.ceil(seconds * ratePerSecond),
        index -> startNanos + Sleeps.toNanos(index / ratePerSecond),
        action);
  }

  private void scheduleCall(
      long index, long count, LongUnaryOperator dueNanos, LongConsumer action) {
    if (index < count) {
      scheduler.schedule(
          dueNanos.applyAsLong(index) - scheduler.getTimeNanos(),
          () -> {
            action.accept(index);
            scheduleCall(index + 1, count, dueNanos, action);
          });
    }
  }

  /** Counts a commit once, whether its worker or a subscriber reports it first. */
  void recordCommit(int fact, long version) {
    if (version > committedVersions[fact]) {
      committedVersions[fact] = version;
      commitCount++;
      counters.commits.add(1);
    }
  }

  long getCommitCount() {
    return commitCount;
  }

  void flushSamples() {
    lookups.flush();
    attempts.flush();
    notices.flush();
  }

  @Override
  public Workload getWorkload() {
    return workload;
  }

  @Override
  public Graph getGraph() {
    return graph;
  }

  @Override
  public Topology getTopology() {
    return topology;
  }

  @Override
  public Measurements getMeasurements() {
    return measurements;
  }

  @Override
  public Interval getWindow() {
    return window;
  }

  @Override
  public Path getHistoryDirectory() {
    return sampleDirectory;
  }

  @Override
  public void close() throws IOException {
    try (lookups;
        attempts) {
      notices.close();
    }
  }
}
