package dev.factd.bench.report;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.factd.bench.graph.FactFunctionModel;
import dev.factd.bench.graph.Family;
import dev.factd.bench.sample.AttemptSample;
import dev.factd.bench.sample.LookupSample;
import dev.factd.bench.timing.Interval;
import dev.factd.bench.workload.Event;
import dev.factd.checker.history.Event.AttemptOutcome;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collector;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Computes the figures of an open-loop run from its samples, on all cores. */
public final class TrafficAnalysis {
  private final MeasuredRun run;
  private final Measurements measurements;
  private final Interval window;
  private final Recording recording;

  /** The participants of {@code run} must have finished. */
  public TrafficAnalysis(MeasuredRun run) throws IOException {
    this.run = run;
    measurements = run.getMeasurements();
    window = run.getWindow();
    recording = new Recording(run);
  }

  public void putFigures(ObjectNode report) {
    recording.putLookups(report, window, _ -> true);
    report.set("writes", new WriteAnalysis(recording).computeFigures());
    putEvents(report.putArray("storms"), report.putArray("churns"));
    ArrayNode rollouts = report.putArray("rollouts");
    measurements.rollouts.forEach(rollout -> putRollout(rollouts.addObject(), rollout));
    ArrayNode faults = report.putArray("faults");
    measurements.nodeFaults.stream()
        .sorted(Comparator.comparingLong(fault -> fault.interval().startNanos()))
        .forEach(fault -> new FaultAnalysis(recording, fault).putFigures(faults.addObject()));
    report.put("skipped_event_count", measurements.skippedEvents.size());
    report.put("transient_fact_count", measurements.transientFactCount.sum());
    putCommits(report.putObject("commits"));
    report.putObject("notices").put("lag_p99_ms", collectNoticeLags().getPercentileMillis(99));
    putTimeline(report.putArray("timeline"));
  }

  private void putEvents(ArrayNode storms, ArrayNode churns) {
    List<Event> events = run.getWorkload().events();
    for (int index = 0; index < events.size(); index++) {
      List<Measurements.Write> writes = measurements.writesByEvent.getOrDefault(index, List.of());
      if (writes.isEmpty()) {
        continue;
      }
      Event event = events.get(index);
      if (event instanceof Event.Churn churn) {
        ObjectNode figures =
            churns
                .addObject()
                .put("at_s", churn.atSeconds())
                .put("duration_s", churn.durationSeconds());
        ChurnAnalysis.putFigures(figures, recording, writes);
      } else {
        ObjectNode figures = storms.addObject().put("at_s", event.atSeconds());
        StormAnalysis.putFigures(figures, recording, writes.getFirst());
      }
    }
  }

  /** A new version computes the same values, so the dependents need no worker. */
  private void putRollout(ObjectNode figures, Measurements.Rollout rollout) {
    Family family = run.getGraph().getFamily(rollout.event().facts());
    FactFunctionModel function = run.getGraph().getFunction(family.firstId());
    double floorNanos =
        IntStream.range(family.firstId(), family.getEndId())
                .parallel()
                .mapToDouble(function::computeSleepNanos)
                .sum()
            / run.getWorkload().workers().computeTotalSlots();
    double durationNanos = (double) rollout.interval().getNanos();
    figures
        .put("at_s", rollout.event().atSeconds())
        .put("facts", family.name())
        .put("duration_ms", Figures.toMillis(durationNanos))
        .put("floor_ms", Figures.toMillis(floorNanos))
        .put("duration_ratio", Figures.divide(durationNanos, floorNanos))
        .put("pause_count", rollout.pauseCount());
    recording.putLookups(figures, rollout.interval(), _ -> true);
  }

  private void putCommits(ObjectNode commits) {
    Map<AttemptOutcome, Long> counts =
        recording.attempts.stream()
            .collect(Collectors.groupingBy(AttemptSample::outcome, Collectors.counting()));
    double overshootNanos =
        recording.attempts.stream()
            .filter(
                each -> each.isAccepted() && each.sleepNanos() > 0 && !recording.wasPaused(each))
            .mapToLong(attempt -> attempt.sleepNanos() - recording.getNominalSleepNanos(attempt))
            .average()
            .orElse(Double.NaN);
    commits
        .put("accepted_count", counts.getOrDefault(AttemptOutcome.ACCEPTED, 0L))
        .put("rejected_fenced_count", counts.getOrDefault(AttemptOutcome.REJECTED_FENCED, 0L))
        .put("rejected_outdated_count", counts.getOrDefault(AttemptOutcome.REJECTED_OUTDATED, 0L))
        .put("unknown_count", counts.getOrDefault(AttemptOutcome.UNKNOWN, 0L))
        .put("abandoned_count", counts.getOrDefault(AttemptOutcome.ABANDONED, 0L))
        .put("mean_sleep_overshoot_ms", Figures.toMillis(overshootNanos));
  }

  /** A notice's lag starts when the function that made its commit returned. */
  private Latencies collectNoticeLags() {
    return recording.notices.stream()
        .collect(
            Latencies::new,
            (lags, notice) -> {
              long sentNanos = recording.commits.getSentNanos(notice.fact(), notice.version());
              if (sentNanos != Commits.ABSENT) {
                lags.addLatency(notice.receiveNanos() - sentNanos);
              }
            },
            Latencies::addAll);
  }

  private void putTimeline(ArrayNode timeline) {
    Collector<LookupSample, Latencies, Latencies> toLatencies =
        Collector.of(
            Latencies::new,
            Latencies::addLookup,
            (first, second) -> {
              first.addAll(second);
              return first;
            });
    Map<Long, Latencies> lookups =
        recording.lookups.stream()
            .filter(lookup -> !lookup.isWaiting())
            .collect(Collectors.groupingBy(each -> getSecond(each.scheduledNanos()), toLatencies));
    Map<Long, Long> commitCounts =
        recording
            .commits
            .streamObservedNanos()
            .boxed()
            .collect(Collectors.groupingBy(this::getSecond, Collectors.counting()));
    Map<Long, Long> staleCounts = new HashMap<>();
    measurements.staleCounts.forEach(
        stale -> staleCounts.merge(getSecond(stale.nanos()), stale.count(), Math::max));
    Map<Long, Long> rssBytes = new HashMap<>();
    Map<Long, Long> diskBytes = new HashMap<>();
    for (Measurements.ResourceUsage usage : measurements.resourceUsages) {
      rssBytes.merge(getSecond(usage.nanos()), usage.rssBytes(), Math::max);
      diskBytes.merge(getSecond(usage.nanos()), usage.diskBytes(), Math::max);
    }
    for (long second = 0; second < Math.ceilDiv(window.getNanos(), 1_000_000_000); second++) {
      Latencies latencies = lookups.getOrDefault(second, new Latencies());
      timeline
          .addObject()
          .put("at_s", second)
          .put("lookups_per_s", latencies.getAnsweredCount())
          .put("lookup_p99_ms", latencies.getPercentileMillis(99))
          .put("stale_count", staleCounts.get(second))
          .put("commit_count", commitCounts.getOrDefault(second, 0L))
          .put("rss_bytes", rssBytes.get(second))
          .put("disk_bytes", diskBytes.get(second));
    }
  }

  private long getSecond(long nanos) {
    return Math.floorDiv(nanos - window.startNanos(), 1_000_000_000);
  }
}
