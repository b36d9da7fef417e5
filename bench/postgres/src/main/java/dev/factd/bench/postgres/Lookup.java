package dev.factd.bench.postgres;

import dev.factd.bench.graph.Graph;
import dev.factd.bench.graph.IndexSampler;
import dev.factd.bench.timing.Interval;
import dev.factd.bench.timing.OpenLoop;
import dev.factd.bench.timing.Sleeps;
import dev.factd.bench.workload.Workload;
import java.util.ArrayList;
import java.util.List;

/** One scheduled key of the open-loop traffic. Owned by one thread at a time. */
final class Lookup {
  private static final Answer PENDING_ANSWER = new Answer(-1, 0, 0, false);
  private static final Interval PENDING_INTERVAL = new Interval(0, 0);

  final int fact;
  final int waitMillis;

  /** The scheduled start, from the start of the measurement. It is negative in the warm-up. */
  final long offsetNanos;

  /** The latest answer, and the statement that returned it. */
  Answer answer = PENDING_ANSWER;

  Interval statementInterval = PENDING_INTERVAL;

  private Lookup(int fact, int waitMillis, long offsetNanos) {
    this.fact = fact;
    this.waitMillis = waitMillis;
    this.offsetNanos = offsetNanos;
  }

  /** Returns the lookups of the warm-up and of the workload, in scheduled order. */
  static List<Lookup> listScheduledLookups(StaticGraph graph, long warmupNanos)
      throws InterruptedException {
    long durationNanos = Sleeps.toNanos(graph.workload.durationSeconds());
    // The schedules end in the past, so runSchedules does not sleep.
    long startNanos = System.nanoTime() - durationNanos;
    List<Lookup> lookups = new ArrayList<>();
    List<OpenLoop.Schedule> schedules = new ArrayList<>();
    for (int index = 0; index < graph.workload.lookups().size(); index++) {
      Workload.Lookups traffic = graph.workload.lookups().get(index);
      IndexSampler facts = graph.createLookupSampler(index);
      OpenLoop.Sender sender =
          (requestNumber, scheduledNanos) -> {
            long draw =
                (scheduledNanos < startNanos ? Graph.FIRST_WARMUP_DRAW : 0)
                    + requestNumber * traffic.batchSize();
            for (int key = 0; key < traffic.batchSize(); key++) {
              lookups.add(
                  new Lookup(
                      facts.sampleIndex(draw + key),
                      traffic.waitMillis(),
                      scheduledNanos - startNanos));
            }
          };
      double callRate = traffic.ratePerSecond() / traffic.batchSize();
      schedules.add(new OpenLoop.Schedule(startNanos - warmupNanos, startNanos, callRate, sender));
      schedules.add(
          new OpenLoop.Schedule(startNanos, startNanos + durationNanos, callRate, sender));
    }
    OpenLoop.runSchedules(schedules, 0, 1);
    return lookups;
  }
}
