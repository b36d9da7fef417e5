package dev.factd.bench.postgres;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.factd.bench.graph.Dependents;
import dev.factd.bench.graph.Family;
import dev.factd.bench.graph.IndexSampler;
import dev.factd.bench.report.Figures;
import dev.factd.bench.timing.Interval;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** The closed-loop phases, as in {@code factd bench --peak}. Runs on the main thread. */
final class PeakPhases {
  /** With 384 keys per statement, as many keys are outstanding per core as for factd. */
  static final List<Integer> LOOKUP_BATCH_SIZES = List.of(16, 384);

  private static final int CONNECTIONS_PER_CORE = 2;
  private static final Duration LOOKUP_WARMUP = Duration.ofSeconds(1);
  private static final Duration LOOKUP_MEASUREMENT = Duration.ofSeconds(3);

  private final Baseline baseline;
  private final StaticGraph graph;

  PeakPhases(Baseline baseline) {
    this.baseline = baseline;
    graph = baseline.graph;
  }

  /** Changes all of the smallest evidence family that facts read, then times the repair alone. */
  ObjectNode measureCommits() throws Exception {
    Family family = graph.model.listInputEvidenceFamilies().getFirst();
    int[] records = IntStream.range(family.firstId(), family.getEndId()).toArray();
    EvidenceWriter.Acknowledgement write;
    try (Session session = baseline.cluster.openSession()) {
      write = baseline.writer.changeRecords(session, records);
    }
    double startCpuSeconds = baseline.cluster.sumCpuSeconds();
    long startNanos = System.nanoTime();
    Tasks tasks = baseline.startRepairs(false, _ -> {});
    baseline.waitUntilConverged();
    double cpuSeconds = baseline.cluster.sumCpuSeconds() - startCpuSeconds;
    tasks.stopAll();
    // Keeps autovacuum out of the following phases.
    baseline.cluster.executeSql("VACUUM (ANALYZE) fact, repair_queue");
    Dependents dependents = baseline.findDependents(records);
    Interval window = new Interval(startNanos, baseline.findRecoveryNanos(dependents, write));
    return createFigures("commits", "commits", dependents.getCount(), window, cpuSeconds);
  }

  /** Counts every requested key, including the duplicates within a statement. */
  ObjectNode measureLookups(int batchSize) throws Exception {
    long[] digests = graph.computeAllDigests(baseline.history::getLatestDigest);
    LongAdder keyCount = new LongAdder();
    Tasks tasks = new Tasks();
    for (int index = 0;
        index < CONNECTIONS_PER_CORE * Runtime.getRuntime().availableProcessors();
        index++) {
      IndexSampler facts = graph.createPeakSampler(index);
      tasks.startTask("lookups", () -> sendLookups(facts, batchSize, digests, keyCount));
    }
    Thread.sleep(LOOKUP_WARMUP);
    double startCpuSeconds = baseline.cluster.sumCpuSeconds();
    long startNanos = System.nanoTime();
    long startCount = keyCount.sum();
    Thread.sleep(LOOKUP_MEASUREMENT);
    double cpuSeconds = baseline.cluster.sumCpuSeconds() - startCpuSeconds;
    long count = keyCount.sum() - startCount;
    Interval window = new Interval(startNanos, System.nanoTime());
    tasks.stopAll();
    return createFigures(batchSize + " keys per statement", "lookups", count, window, cpuSeconds);
  }

  private void sendLookups(IndexSampler sampler, int batchSize, long[] digests, LongAdder keyCount)
      throws SQLException {
    try (Session session = baseline.cluster.openSession()) {
      int[] facts = new int[batchSize];
      long drawNumber = 0;
      while (!Thread.interrupted()) {
        for (int index = 0; index < batchSize; index++) {
          facts[index] = sampler.sampleIndex(drawNumber++);
        }
        Int2ObjectMap<Answer> answers = Answer.lookUpFacts(session, graph, facts);
        for (int fact : facts) {
          baseline.checker.checkQuiescentAnswer(answers.get(fact), digests[fact]);
        }
        keyCount.add(batchSize);
      }
    }
  }

  private static ObjectNode createFigures(
      String variant, String name, long count, Interval window, double cpuSeconds) {
    ObjectNode figures = JsonNodeFactory.instance.objectNode().put("variant", variant);
    figures
        .putObject("peak")
        .put(name + "_per_s", Figures.divideCount(count, window.getSeconds()))
        .put(name + "_per_server_cpu_s", Figures.divideCount(count, cpuSeconds));
    return figures;
  }
}
