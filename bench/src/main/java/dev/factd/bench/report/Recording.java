package dev.factd.bench.report;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Suppliers;
import dev.factd.bench.graph.Dependents;
import dev.factd.bench.graph.Graph;
import dev.factd.bench.sample.AttemptSample;
import dev.factd.bench.sample.LookupSample;
import dev.factd.bench.sample.NoticeSample;
import dev.factd.bench.sample.Samples;
import dev.factd.bench.timing.Interval;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The samples of a finished run, and the queries that several figures share. Immutable. */
final class Recording {
  static final long NEVER = Long.MAX_VALUE;

  final MeasuredRun run;
  final Samples<LookupSample> lookups;
  final Samples<AttemptSample> attempts;
  final Samples<NoticeSample> notices;
  final Commits commits;

  Recording(MeasuredRun run) throws IOException {
    this.run = run;
    lookups = new Samples<>(run.getHistoryDirectory(), LookupSample.FORMAT);
    attempts = new Samples<>(run.getHistoryDirectory(), AttemptSample.FORMAT);
    notices = new Samples<>(run.getHistoryDirectory(), NoticeSample.FORMAT);
    commits = new Commits(attempts, notices);
  }

  /** Returns the facts that depended on {@code records} just before {@code revision}. */
  Dependents findDependents(List<Integer> records, long revision) {
    return new Dependents(
        run.getGraph(), new IntOpenHashSet(records)::contains, getDigestsBefore(revision));
  }

  /** Returns the digest of each evidence record just before {@code revision}. */
  IntToLongFunction getDigestsBefore(long revision) {
    // Only a graph with switch_on needs them, and they cost a sort of all writes.
    Supplier<Int2LongOpenHashMap> generations = Suppliers.memoize(() -> findGenerations(revision));
    Graph graph = run.getGraph();
    return evidence -> graph.computeEvidenceDigest(evidence, generations.get().get(evidence));
  }

  private Int2LongOpenHashMap findGenerations(long revision) {
    Int2LongOpenHashMap generations = new Int2LongOpenHashMap();
    run.getMeasurements().writes.stream()
        .filter(write -> write.isApplied() && write.revision() < revision)
        .sorted(
            Comparator.comparingLong(Measurements.Write::revision)
                .thenComparingLong(Measurements.Write::generation))
        .forEach(
            write -> write.records().forEach(id -> generations.put((int) id, write.generation())));
    return generations;
  }

  /**
   * Returns when the slowest running subscriber held, for every dependent, a notice that reflects
   * {@code write}. Subscribers that were stopped meanwhile count only if all were.
   */
  OptionalLong findRecoveryNanos(Dependents dependents, Measurements.Write write) {
    if (!write.isApplied()) {
      return OptionalLong.empty();
    }
    long[] completionNanos = new long[run.getWorkload().subscriberCount()];
    Arrays.setAll(
        completionNanos, subscriber -> findCompletionNanos(subscriber, dependents, write));
    return selectRecoveryNanos(completionNanos, write);
  }

  /** Like {@link #findRecoveryNanos}, given that time for each subscriber. */
  OptionalLong selectRecoveryNanos(long[] completionNanos, Measurements.Write write) {
    OptionalLong running =
        IntStream.range(0, completionNanos.length)
            .filter(index -> !wasStopped(index, write.sendNanos(), completionNanos[index]))
            .mapToLong(index -> completionNanos[index])
            .max();
    long nanos = running.orElse(Arrays.stream(completionNanos).min().orElse(NEVER));
    return nanos == NEVER ? OptionalLong.empty() : OptionalLong.of(nanos);
  }

  /** Returns whether the attempt's worker was paused between its sleep's start and its outcome. */
  boolean wasPaused(AttemptSample attempt) {
    for (Measurements.Outage pause : run.getMeasurements().workerPauses) {
      if (pause.index() == attempt.process()
          && pause
              .interval()
              .overlaps(attempt.returnNanos() - attempt.sleepNanos(), attempt.endNanos())) {
        return true;
      }
    }
    return false;
  }

  /** Returns the measured sleep, but at most the nominal one if SIGSTOP extended it. */
  long getSleepNanos(AttemptSample attempt) {
    return wasPaused(attempt)
        ? Math.min(attempt.sleepNanos(), getNominalSleepNanos(attempt))
        : attempt.sleepNanos();
  }

  long getNominalSleepNanos(AttemptSample attempt) {
    return run.getGraph().getFunction(attempt.fact()).computeSleepNanos(attempt.fact());
  }

  /** Puts {@code lookups} and {@code waiting_lookups}, over those scheduled in {@code window}. */
  void putLookups(ObjectNode parent, Interval window, IntPredicate includesFact) {
    long endNanos = Math.min(window.endNanos(), run.getWindow().endNanos());
    double seconds = new Interval(window.startNanos(), endNanos).getSeconds();
    Predicate<LookupSample> isIncluded =
        lookup -> window.contains(lookup.scheduledNanos()) && includesFact.test(lookup.fact());
    Latencies immediate = collectLatencies(isIncluded.and(lookup -> !lookup.isWaiting()));
    Latencies waiting = collectLatencies(isIncluded.and(LookupSample::isWaiting));
    Latencies staleHits = collectLatencies(isIncluded.and(this::isStaleHit));
    parent.set("lookups", immediate.toLookupJson(seconds));
    parent.set(
        "waiting_lookups",
        waiting
            .toLookupJson(seconds)
            .put("stale_hit_count", staleHits.getCount())
            .put("stale_hit_p50_ms", staleHits.getPercentileMillis(50))
            .put("stale_hit_p99_ms", staleHits.getPercentileMillis(99)));
  }

  private Latencies collectLatencies(Predicate<LookupSample> filter) {
    return lookups.stream()
        .filter(filter)
        .collect(Latencies::new, Latencies::addLookup, Latencies::addAll);
  }

  /** A lookup had to wait if it ended without a value, or with one committed after it began. */
  private boolean isStaleHit(LookupSample lookup) {
    return lookup.isWaiting()
        && !lookup.isRefused()
        && (!lookup.isValid()
            || commits.getObservedNanos(lookup.fact(), lookup.version()) > lookup.scheduledNanos());
  }

  private long findCompletionNanos(
      int subscriber, Dependents dependents, Measurements.Write write) {
    long[] initial = new long[dependents.getCount()];
    Arrays.fill(initial, NEVER);
    AtomicLongArray firstNanos = new AtomicLongArray(initial);
    notices.stream()
        .filter(notice -> notice.subscriber() == subscriber)
        .filter(notice -> notice.revision() >= write.revision())
        .filter(notice -> dependents.contains(notice.fact()))
        .forEach(
            notice ->
                firstNanos.accumulateAndGet(
                    dependents.findIndex(notice.fact()), notice.receiveNanos(), Math::min));
    return IntStream.range(0, initial.length)
        .mapToLong(firstNanos::get)
        .max()
        .orElse(write.endNanos());
  }

  private boolean wasStopped(int subscriber, long startNanos, long endNanos) {
    return run.getMeasurements().subscriberOutages.stream()
        .anyMatch(
            outage ->
                outage.index() == subscriber && outage.interval().overlaps(startNanos, endNanos));
  }
}
