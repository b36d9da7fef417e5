package dev.factd.bench.postgres;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.factd.bench.graph.Dependents;
import dev.factd.bench.graph.IndexSampler;
import dev.factd.bench.report.Figures;
import dev.factd.bench.timing.Interval;
import dev.factd.bench.timing.OpenLoop;
import dev.factd.bench.timing.Sleeps;
import dev.factd.bench.workload.Event;
import dev.factd.bench.workload.Workload;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** One run of a workload's lookups, background writes and storms. Runs on the main thread. */
final class TrafficPhase {
  private static final long START_DELAY_NANOS = Sleeps.toNanos(0.5);
  private static final long WARMUP_NANOS = Sleeps.toNanos(3);
  private static final int WRITE_CONNECTION_COUNT = 8;
  private static final int MAX_PENDING_WRITE_COUNT = 100_000;
  private static final int END_OF_WRITES = -1;

  private final Baseline baseline;
  private final Workload workload;
  private final List<Lookup> lookups;
  private final long startNanos;
  private final long endNanos;
  private final BlockingQueue<Integer> pendingWrites =
      new ArrayBlockingQueue<>(MAX_PENDING_WRITE_COUNT);
  private final AtomicLong writeCount = new AtomicLong();
  private final Map<Integer, EvidenceWriter.Acknowledgement> writesByEvent =
      new ConcurrentHashMap<>();

  private TrafficPhase(Baseline baseline) throws InterruptedException {
    this.baseline = baseline;
    workload = baseline.graph.workload;
    lookups = Lookup.listScheduledLookups(baseline.graph, WARMUP_NANOS);
    startNanos = System.nanoTime() + START_DELAY_NANOS + WARMUP_NANOS;
    endNanos = startNanos + Sleeps.toNanos(workload.durationSeconds());
  }

  /** Returns figures with the field names of a {@code factd bench} report. */
  static ObjectNode measureTraffic(Baseline baseline, LookupSender.Variant variant)
      throws Exception {
    TrafficPhase phase = new TrafficPhase(baseline);
    phase.sendTraffic(variant);
    phase.lookups.parallelStream()
        .forEach(lookup -> baseline.checker.checkAnswer(lookup.answer, lookup.statementInterval));
    ObjectNode figures = JsonNodeFactory.instance.objectNode().put("variant", variant.name());
    phase.putLookups(figures, new Interval(phase.startNanos, phase.endNanos));
    figures.putObject("writes").put("count", phase.writeCount.get() + phase.writesByEvent.size());
    ArrayNode storms = figures.putArray("storms");
    new TreeMap<>(phase.writesByEvent)
        .forEach(
            (index, write) -> phase.putStorm(storms.addObject(), phase.getStorm(index), write));
    return figures;
  }

  private void sendTraffic(LookupSender.Variant variant) throws Exception {
    LookupSender sender = new LookupSender(baseline, lookups, startNanos);
    Tasks services = baseline.startRepairs(true, sender::acceptNotices);
    services.startTask("waiting-lookups", sender::repeatNotifiedLookups);
    Tasks traffic = new Tasks();
    for (int index = 0; index < variant.connectionCount(); index++) {
      traffic.startTask("lookups", () -> sender.sendScheduledLookups(variant.maxBatchSize()));
    }
    traffic.startTask("write-schedule", this::scheduleWrites);
    for (int index = 0; index < WRITE_CONNECTION_COUNT; index++) {
      traffic.startTask("writes", this::sendWrites);
    }
    IntStream.range(0, workload.events().size())
        .forEach(index -> traffic.startTask("storm", () -> sendStorm(index)));
    traffic.joinAll();
    baseline.waitUntilConverged();
    services.stopAll();
  }

  private void scheduleWrites() throws InterruptedException {
    List<OpenLoop.Schedule> schedules = new ArrayList<>();
    for (Workload.Writes writes : workload.writes()) {
      IndexSampler records = baseline.graph.createWriteSampler(schedules.size());
      schedules.add(
          new OpenLoop.Schedule(
              startNanos,
              endNanos,
              writes.ratePerSecond(),
              (number, _) -> pendingWrites.add(records.sampleIndex(number))));
    }
    OpenLoop.runSchedules(schedules, 0, 1);
    for (int index = 0; index < WRITE_CONNECTION_COUNT; index++) {
      pendingWrites.put(END_OF_WRITES);
    }
  }

  private void sendWrites() throws SQLException, InterruptedException {
    try (Session session = baseline.cluster.openSession()) {
      for (int record = pendingWrites.take();
          record != END_OF_WRITES;
          record = pendingWrites.take()) {
        baseline.writer.changeRecords(session, record);
        writeCount.incrementAndGet();
      }
    }
  }

  private void sendStorm(int eventIndex) throws SQLException, InterruptedException {
    Event.Storm storm = getStorm(eventIndex);
    try (Session session = baseline.cluster.openSession()) {
      // Prepares the function's plans before the timed write.
      session.executeSql("SELECT write_evidence('{}', '{}')");
      Sleeps.sleepUntil(getScheduledNanos(storm));
      writesByEvent.put(eventIndex, baseline.writer.changeRecords(session, listRecords(storm)));
    }
  }

  private Event.Storm getStorm(int eventIndex) {
    return (Event.Storm) workload.events().get(eventIndex);
  }

  private long getScheduledNanos(Event.Storm storm) {
    return startNanos + Sleeps.toNanos(storm.atSeconds());
  }

  private int[] listRecords(Event.Storm storm) {
    int firstId = baseline.graph.model.getFamily(storm.evidence()).firstId();
    return storm.indexes().stream().mapToInt(index -> firstId + index).toArray();
  }

  private void putStorm(
      ObjectNode figures, Event.Storm storm, EvidenceWriter.Acknowledgement write) {
    Dependents dependents = baseline.findDependents(listRecords(storm));
    Interval window =
        new Interval(write.sendNanos(), baseline.findRecoveryNanos(dependents, write));
    long floorNanos =
        Math.max(
            dependents.sumSleepNanos() / workload.workers().computeTotalSlots(),
            dependents.computeLongestChainNanos());
    figures
        .put("at_s", storm.atSeconds())
        .put("stale_count", dependents.getCount())
        .put("ack_ms", Figures.divideCount(write.endNanos() - getScheduledNanos(storm), 1e6))
        .put("recovery_ms", Figures.divideCount(window.getNanos(), 1e6))
        .put("floor_ms", Figures.divideCount(floorNanos, 1e6));
    putLookups(figures, window);
  }

  private void putLookups(ObjectNode figures, Interval window) {
    putLatencies(figures.putObject("lookups"), window, false);
    putLatencies(figures.putObject("waiting_lookups"), window, true);
  }

  /** A latency starts at the scheduled time. A lookup that ends STALE counts as its wait_ms. */
  private void putLatencies(ObjectNode figures, Interval window, boolean isWaiting) {
    Histogram micros = new Histogram(3);
    long validCount = 0;
    for (Lookup lookup : lookups) {
      long scheduledNanos = startNanos + lookup.offsetNanos;
      if ((lookup.waitMillis > 0) == isWaiting && window.contains(scheduledNanos)) {
        long minMicros = lookup.answer.isValid() ? 0 : 1000L * lookup.waitMillis;
        micros.recordValue(
            Math.max(
                minMicros,
                Math.ceilDiv(lookup.statementInterval.endNanos() - scheduledNanos, 1000)));
        validCount += lookup.answer.isValid() ? 1 : 0;
      }
    }
    figures.put("count", micros.getTotalCount());
    if (micros.getTotalCount() > 0) {
      figures
          .put("p50_ms", Figures.divideCount(micros.getValueAtPercentile(50), 1000))
          .put("p99_ms", Figures.divideCount(micros.getValueAtPercentile(99), 1000))
          .put("p999_ms", Figures.divideCount(micros.getValueAtPercentile(99.9), 1000))
          .put("valid_fraction", Figures.divideCount(validCount, (double) micros.getTotalCount()));
    }
  }
}
