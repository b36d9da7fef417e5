package dev.factd.bench.report;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.factd.bench.graph.Dependents;
import dev.factd.bench.sample.AttemptSample;
import dev.factd.bench.timing.Interval;
import dev.factd.checker.history.Event.AttemptOutcome;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.OptionalLong;
import java.util.function.Predicate;

/** Computes one entry of the report's {@code churns}. */
final class ChurnAnalysis {
  private ChurnAnalysis() {}

  /** {@code writes} are in the order of sending, and not empty. */
  static void putFigures(ObjectNode churn, Recording recording, List<Measurements.Write> writes) {
    Measurements.Write last =
        writes.reversed().stream()
            .filter(Measurements.Write::isApplied)
            .findFirst()
            .orElse(writes.getLast());
    List<Integer> records =
        writes.stream().flatMap(write -> write.records().stream()).distinct().toList();
    Dependents dependents = recording.findDependents(records, last.revision());
    OptionalLong recoveredNanos = findRecoveryNanos(recording, records, writes);
    Interval window = new Interval(writes.getFirst().scheduledNanos(), last.endNanos());
    Interval repairWindow =
        new Interval(window.startNanos(), recoveredNanos.orElse(window.endNanos()));
    Predicate<AttemptSample> isRepair =
        attempt ->
            dependents.contains(attempt.fact()) && repairWindow.contains(attempt.returnNanos());
    churn
        .put("dependent_count", dependents.getCount())
        .put("write_count", writes.size())
        .put("revision_count", writes.stream().map(Measurements.Write::revision).distinct().count())
        .put("ack_p99_ms", Latencies.fromWrites(writes).getPercentileMillis(99))
        .put(
            "max_stale_ms",
            Figures.toMillis(
                findMaxStaleNanos(
                    recording, dependents, window, recoveredNanos.orElse(Recording.NEVER))))
        .put(
            "wasted_compute_fraction",
            Figures.divide(
                sumSleepNanos(recording, isRepair.and(ChurnAnalysis::isWasted)),
                sumSleepNanos(recording, isRepair)))
        .put(
            "recovery_ms",
            recoveredNanos.isPresent()
                ? Figures.toMillis((double) (recoveredNanos.getAsLong() - last.sendNanos()))
                : null);
    recording.putLookups(churn, window, dependents::contains);
  }

  /** Returns the latest recovery from any record's last write, as those may differ in revision. */
  private static OptionalLong findRecoveryNanos(
      Recording recording, List<Integer> records, List<Measurements.Write> writes) {
    List<Measurements.Write> lastWrites =
        writes.subList(writes.size() - records.size(), writes.size());
    long recoveredNanos = Long.MIN_VALUE;
    for (long revision :
        lastWrites.stream().mapToLong(Measurements.Write::revision).distinct().toArray()) {
      List<Measurements.Write> group =
          lastWrites.stream().filter(write -> write.revision() == revision).toList();
      List<Integer> changed = group.stream().flatMap(write -> write.records().stream()).toList();
      OptionalLong nanos =
          recording.findRecoveryNanos(recording.findDependents(changed, revision), group.getLast());
      if (nanos.isEmpty()) {
        return nanos;
      }
      recoveredNanos = Math.max(recoveredNanos, nanos.getAsLong());
    }
    return OptionalLong.of(recoveredNanos);
  }

  private static boolean isWasted(AttemptSample attempt) {
    return !attempt.isAccepted() && attempt.outcome() != AttemptOutcome.UNKNOWN;
  }

  private static double sumSleepNanos(Recording recording, Predicate<AttemptSample> filter) {
    return (double)
        recording.attempts.stream().filter(filter).mapToLong(recording::getSleepNanos).sum();
  }

  /** Returns NaN if some dependent had no commit after the window's start. */
  private static double findMaxStaleNanos(
      Recording recording, Dependents dependents, Interval window, long recoveredNanos) {
    LongSummaryStatistics gaps =
        recording
            .commits
            .streamFacts()
            .filter(commits -> dependents.contains(commits.fact()))
            .mapToLong(commits -> findMaxGapNanos(commits.observedNanos(), window, recoveredNanos))
            .filter(nanos -> nanos > 0)
            .summaryStatistics();
    return gaps.getCount() < dependents.getCount()
        ? Double.NaN
        : (double) Math.max(0, gaps.getMax());
  }

  /**
   * Returns the longest interval between commits that starts within the window. A commit after
   * {@code recoveredNanos} has another cause: the repair was seen before the last acknowledgement.
   */
  static long findMaxGapNanos(List<Long> commitNanos, Interval window, long recoveredNanos) {
    long maxGapNanos = 0;
    long previousNanos = window.startNanos();
    for (long nanos : commitNanos) {
      if (nanos > previousNanos && previousNanos < window.endNanos() && nanos <= recoveredNanos) {
        maxGapNanos = Math.max(maxGapNanos, nanos - previousNanos);
        previousNanos = nanos;
      }
    }
    return maxGapNanos;
  }
}
