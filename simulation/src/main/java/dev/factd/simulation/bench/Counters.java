package dev.factd.simulation.bench;

import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.factd.bench.report.Figures;
import dev.factd.bench.timing.Interval;
import dev.factd.simulation.runtime.Scheduler;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Named counts by millisecond of virtual time, so that any interval can be summed afterwards. */
final class Counters {
  /** One count. */
  final class Counter {
    private final LongArrayList amounts = new LongArrayList();

    void add(long amount) {
      addAt(scheduler.getTimeNanos(), amount);
    }

    /** Adds the next {@code durationNanos}, each to the millisecond that contains it. */
    void addDuration(long durationNanos) {
      long endNanos = scheduler.getTimeNanos() + durationNanos;
      for (long nanos = scheduler.getTimeNanos(); nanos < endNanos; ) {
        long nextNanos = Math.min(endNanos, (nanos / MILLISECOND + 1) * MILLISECOND);
        addAt(nanos, nextNanos - nanos);
        nanos = nextNanos;
      }
    }

    long sumOver(Interval interval) {
      return amounts
          .longStream()
          .limit(Math.ceilDiv(interval.endNanos(), MILLISECOND))
          .skip(interval.startNanos() / MILLISECOND)
          .sum();
    }

    private void addAt(long nanos, long amount) {
      int index = (int) (nanos / MILLISECOND);
      if (index >= amounts.size()) {
        amounts.size(2 * index + 1);
      }
      amounts.set(index, amounts.getLong(index) + amount);
    }
  }

  private final Scheduler scheduler;
  private final Map<String, Counter> costs = new LinkedHashMap<>();
  private final Map<String, Counter> peerMessagesByType = new TreeMap<>();

  final Counter commits = new Counter();
  final Counter busySlotNanos = new Counter();
  final Counter functionRuns = createCost("function_runs");
  final Counter leases = createCost("leases");
  final Counter inputReads = createCost("input_reads");
  final Counter workerMessages = createCost("worker_messages");
  final Counter workerBytes = createCost("worker_bytes");
  final Counter noticeMessages = createCost("notice_messages");
  final Counter peerMessages = createCost("peer_messages");
  final Counter peerBytes = createCost("peer_bytes");
  final Counter barriers = createCost("barriers");
  final Counter logEntries = createCost("log_entries");
  final Counter logBytes = createCost("log_bytes");
  final Counter wakeUps = createCost("wake_ups");

  Counters(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  Counter getPeerMessages(String type) {
    return peerMessagesByType.computeIfAbsent(type, _ -> new Counter());
  }

  /** Puts the idle share of the slots, the commit count and each cost per commit. */
  void putFigures(ObjectNode figures, Interval interval, int slotCount) {
    double slotNanos = (double) interval.getNanos() * slotCount;
    long commitCount = commits.sumOver(interval);
    figures.put("commit_count", commitCount);
    figures.put(
        "idle_slot_fraction",
        Figures.round(1 - (double) busySlotNanos.sumOver(interval) / slotNanos));
    Function<Counter, @Nullable Double> perCommit =
        counter -> Figures.divideCount(counter.sumOver(interval), (double) commitCount);
    ObjectNode costFigures = figures.putObject("per_commit");
    costs.forEach((name, counter) -> costFigures.put(name, perCommit.apply(counter)));
    ObjectNode typeFigures = costFigures.putObject("peer_messages_by_type");
    peerMessagesByType.forEach((type, counter) -> typeFigures.put(type, perCommit.apply(counter)));
  }

  private Counter createCost(String name) {
    return costs.computeIfAbsent(name, _ -> new Counter());
  }
}
