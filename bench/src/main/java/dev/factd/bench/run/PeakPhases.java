package dev.factd.bench.run;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import dev.factd.bench.control.Message;
import dev.factd.bench.control.Role;
import dev.factd.bench.graph.Family;
import dev.factd.bench.graph.Graph;
import dev.factd.bench.graph.Hashes;
import dev.factd.bench.report.Figures;
import dev.factd.bench.timing.Interval;
import dev.factd.bench.timing.Sleeps;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/** The closed-loop phases of {@code --peak}. Runs on the run's thread. */
final class PeakPhases {
  private static final int OUTSTANDING_WRITE_COUNT = 4096;
  private static final int MAX_WINDOW_COUNT = 10;
  private static final int MAX_WRITE_KEYS = 4096;
  private static final int MAX_WRITE_BYTES = 2 << 20;

  private final Run run;
  private final Graph graph;
  private final long phaseNanos;
  private final ObjectNode results = JsonNodeFactory.instance.objectNode();

  PeakPhases(Run run) {
    this.run = run;
    graph = run.getGraph();
    phaseNanos = Sleeps.toNanos(run.getOptions().peakPhaseSeconds);
  }

  /** Returns the report's {@code peak} object. */
  ObjectNode runPhases() throws Exception {
    runWindowedPhase("lookups_per_s", _ -> measureLookups());
    // Only families that functions read, because changing another would cause no commit.
    List<Family> families = graph.listInputEvidenceFamilies();
    if (!families.isEmpty()) {
      measureCommits(families.getFirst());
      runWindowedPhase("evidence_writes_per_s", _ -> measureWrites(families.getLast()));
    }
    return results;
  }

  /** On a starved machine the warm-up can outlast a short window, which then measures nothing. */
  private void runWindowedPhase(String rateName, RunAction phase) throws Exception {
    phase.runAction(run);
    for (int count = 1;
        count < MAX_WINDOW_COUNT && results.get(rateName).asDouble() == 0;
        count++) {
      run.printProgress("%s is 0: repeating the phase", rateName);
      phase.runAction(run);
    }
  }

  private Interval createWindow() {
    long startNanos = System.nanoTime() + Sleeps.toNanos(run.getOptions().warmupSeconds);
    return new Interval(startNanos, startNanos + phaseNanos);
  }

  private void measureLookups() throws Exception {
    String family = run.getWorkload().facts().getLast().name();
    run.printProgress("peak lookups of %s", family);
    Interval window = createWindow();
    var request = new Message.RunClosedLoop(family, window.startNanos(), window.endNanos());
    AtomicLong count = new AtomicLong();
    Future<?> lookups =
        run.startThread(
            "bench-lookups", _ -> count.set(run.getParticipants().requestAll(Role.LOAD, request)));
    Sleeps.sleepUntil(window.startNanos());
    double startCpuSeconds = run.sumServerCpuSeconds();
    Sleeps.sleepUntil(window.endNanos());
    double cpuSeconds = run.sumServerCpuSeconds() - startCpuSeconds;
    lookups.get();
    putRates("lookups", count.get(), window.getSeconds(), cpuSeconds);
  }

  /** Each round changes every record of the family, and ends when subscribers have caught up. */
  private void measureCommits(Family family) throws Exception {
    List<Integer> records = family.listIds();
    int batchSize = Math.clamp(MAX_WRITE_BYTES / (family.valueBytes() + 1), 1, MAX_WRITE_KEYS);
    EvidenceWriter writer = run.getWriter();
    run.printProgress("peak commits: changing all of %s", family.name());
    long startCount = run.getMonitor().waitUntilConverged("peak commits").sumCommits();
    double startAllocatedBytes = PhaseUsage.sumAllocatedBytes(run);
    PhaseUsage usage = new PhaseUsage(run);
    long startNanos = System.nanoTime();
    long count;
    do {
      for (List<Integer> batch : Lists.partition(records, batchSize)) {
        writer.requireApplied(writer.changeRecordsNow(batch).get());
      }
      count = run.getMonitor().waitUntilConverged("peak commits").sumCommits() - startCount;
    } while (System.nanoTime() - startNanos < phaseNanos);
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    putRates("commits", count, seconds, usage.getServerCpuSeconds());
    results.put(
        "client_cpu_us_per_commit",
        Figures.divide(1e6 * usage.getClientCpuSeconds(), (double) count));
    usage.putThreadFigures(results.putObject("commit_phase").put("commit_count", count));
    double allocatedBytes = PhaseUsage.sumAllocatedBytes(run) - startAllocatedBytes;
    results.put("allocated_bytes_per_commit", Figures.divide(allocatedBytes, (double) count));
  }

  private void measureWrites(Family family) throws InterruptedException {
    run.printProgress("peak writes to %s", family.name());
    Interval window = createWindow();
    long seed = graph.deriveSeed("peak writes");
    Semaphore permits =
        new Semaphore(
            Math.clamp(
                16L * MAX_WRITE_BYTES / (family.valueBytes() + 1), 1, OUTSTANDING_WRITE_COUNT));
    AtomicLong count = new AtomicLong();
    for (long number = 0; System.nanoTime() < window.endNanos(); number++) {
      permits.acquire();
      int evidence =
          family.firstId() + Hashes.toIndex(Hashes.combine(seed, number), family.count());
      var _ =
          run.getWriter()
              .changeRecordsNow(List.of(evidence))
              .thenAccept(
                  write -> {
                    if (write.isApplied() && window.contains(write.endNanos())) {
                      count.incrementAndGet();
                    }
                    permits.release();
                  });
    }
    run.getWriter().waitUntilIdle();
    results.put("evidence_writes_per_s", Figures.divideCount(count.get(), window.getSeconds()));
  }

  private void putRates(String name, long count, double seconds, double cpuSeconds) {
    results.put(name + "_per_s", Figures.divideCount(count, seconds));
    results.put(name + "_per_server_cpu_s", Figures.divideCount(count, cpuSeconds));
    run.printProgress(
        "peak %s: %,.0f/s on %.1f server cores", name, count / seconds, cpuSeconds / seconds);
  }
}
