package dev.factd.connectortests;

import static dev.factd.connectortests.Waits.TIMEOUT;
import static dev.factd.connectortests.Waits.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.factd.launcher.JavaProcess;
import dev.factd.protocol.ShardStatus;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** Measures a {@link Pipeline}. connector-tests/benchmark runs it. */
final class PipelineBenchmark {
  private static final int RATE_COUNT = 100;
  private static final int WRITER_COUNT = 32;
  private static final int BACKLOG_NOTICE_COUNT = 3_000_000;
  private static final int WARMUP_SECONDS = 5;
  private static final int MEASURED_SECONDS = 15;

  private final Pipeline pipeline;
  private final TopicReader reader;
  private final int rowCount;

  private PipelineBenchmark(Pipeline pipeline, TopicReader reader, int rowCount) {
    this.pipeline = pipeline;
    this.reader = reader;
    this.rowCount = rowCount;
  }

  /** The arguments are the number of rows, and the rows a second while the latency is measured. */
  static void main(String[] arguments) throws Exception {
    Path directory = Files.createTempDirectory("factd-pipeline-");
    try (Pipeline pipeline = new Pipeline(directory, List.of("-Xmx4g"));
        TopicReader reader = new TopicReader(pipeline.broker, Pipeline.TOPIC)) {
      PipelineBenchmark benchmark =
          new PipelineBenchmark(pipeline, reader, Integer.parseInt(arguments[0]));
      benchmark.measureSource();
      benchmark.measureSink();
      benchmark.measureLatency(Integer.parseInt(arguments[1]));
    }
    MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  /** No fact exists yet. The paused source finds the transactions as a backlog. */
  private void measureSource() throws Exception {
    pipeline.postgres.executeSql(
        "INSERT INTO costs SELECT generate_series(0, %s), 0; INSERT INTO rates SELECT generate_series(0, %s), 1"
            .formatted(rowCount - 1, RATE_COUNT - 1));
    Stopwatch stopwatch = Stopwatch.createStarted();
    JavaProcess source = pipeline.startSource();
    pipeline.waitForSource();
    printRate("snapshot, with the start of the JVM", rowCount, stopwatch);
    for (int transactionRowCount : List.of(1, 100, Math.min(rowCount, 100_000))) {
      int changedCount = transactionRowCount == 1 ? rowCount / 2 : rowCount;
      source.pause();
      pipeline.postgres.executeSql(
          """
          DO $$ BEGIN
            SET synchronous_commit = off;
            FOR start_id IN 0..%1$s - 1 BY %2$s LOOP
              UPDATE costs SET amount = amount + 1 WHERE id BETWEEN start_id AND start_id + %2$s - 1;
              COMMIT;
            END LOOP;
          END $$
          """
              .formatted(changedCount, transactionRowCount));
      pipeline.postgres.executeSql("UPDATE rates SET rate = rate + 1");
      stopwatch.reset().start();
      source.resume();
      long slowestMillis = probeUntilSourceIsCurrent();
      printRate(
          "transactions of "
              + transactionRowCount
              + " rows, slowest lookup "
              + slowestMillis
              + " ms",
          changedCount,
          stopwatch);
    }
  }

  /** Returns the longest time that a lookup took meanwhile, in milliseconds. */
  private long probeUntilSourceIsCurrent() throws Exception {
    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<Long> revision = executor.submit(pipeline::waitForSource);
      long slowestMillis = 0;
      while (!revision.isDone()) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        pipeline.client.lookup("absent");
        slowestMillis = Math.max(slowestMillis, stopwatch.elapsed().toMillis());
        Thread.sleep(5);
      }
      revision.get();
      return slowestMillis;
    }
  }

  /** The time starts at the first record of the scan, or of the backlog. */
  private void measureSink() throws Exception {
    pipeline.startWorker();
    pipeline.startWorker();
    pipeline.client.defineAll(
        IntStream.range(0, rowCount)
            .mapToObj(
                id ->
                    Pipeline.createDefinition(
                        "quote/" + id, "cost/" + id, "rate/" + id % RATE_COUNT))
            .toList());
    waitForRepairs();
    JavaProcess sink = pipeline.startSink();
    measureRecords("current state", 0, rowCount);
    sink.stop(TIMEOUT);
    int roundCount = Math.ceilDiv(BACKLOG_NOTICE_COUNT, rowCount);
    for (int round = 0; round < roundCount; round++) {
      pipeline.postgres.executeSql("UPDATE rates SET rate = rate + 1");
      waitForRepairs();
    }
    long startCount = reader.countOffsets();
    sink = pipeline.startSink();
    measureRecords("notices", startCount, (long) roundCount * rowCount);
    System.out.printf(
        Locale.ROOT,
        "sink: %.1f CPU s, peak RSS %d MiB%n",
        sink.getCpuSeconds(),
        sink.getPeakRssBytes() >> 20);
  }

  private void measureRecords(String name, long startCount, long recordCount) {
    waitUntilAsserted(() -> assertThat(reader.countOffsets()).isGreaterThan(startCount));
    Stopwatch stopwatch = Stopwatch.createStarted();
    long firstCount = reader.countOffsets();
    waitUntilAsserted(
        () -> assertThat(reader.countOffsets()).isGreaterThan(startCount + recordCount));
    printRate(name, startCount + recordCount - firstCount, stopwatch);
  }

  private void waitForRepairs() throws Exception {
    long revision = pipeline.waitForSource();
    pipeline.client.waitForRepairs(revision, TIMEOUT);
    waitUntilAsserted(
        () ->
            assertThat(pipeline.client.getNodeStatuses())
                .flatMap(report -> report.status().getShardsList())
                .map(ShardStatus::getLeader)
                .allMatch(leader -> leader.getStaleCount() == 0 && !leader.getIsScanning()));
  }

  /** Each transaction writes the time at which it was due into a row of its own. */
  private void measureLatency(int rowsPerSecond) throws Exception {
    int totalCount = (WARMUP_SECONDS + MEASURED_SECONDS) * rowsPerSecond;
    assertThat(totalCount).as("the number of updates").isLessThanOrEqualTo(rowCount);
    Histogram micros = new Histogram(3);
    long startNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(2);
    long measuredNanos = startNanos + TimeUnit.SECONDS.toNanos(WARMUP_SECONDS);
    reader.seekToEnd();
    reader.setListener(
        record -> {
          long dueNanos = Long.parseLong(record.value().substring(0, record.value().indexOf(' ')));
          if (dueNanos >= measuredNanos) {
            micros.recordValue((System.nanoTime() - dueNanos) / 1000);
          }
        });
    try (ExecutorService executor = Executors.newFixedThreadPool(WRITER_COUNT)) {
      List<Future<?>> writers = new ArrayList<>();
      for (int index = 0; index < WRITER_COUNT; index++) {
        int firstId = index;
        writers.add(
            executor.submit(() -> writeRows(firstId, totalCount, startNanos, rowsPerSecond)));
      }
      while (micros.getTotalCount() < (long) MEASURED_SECONDS * rowsPerSecond) {
        assertThat(System.nanoTime() - measuredNanos).isLessThan(TIMEOUT.toNanos());
        reader.pollRecords(Duration.ofMillis(100));
      }
      for (Future<?> writer : writers) {
        writer.get();
      }
    }
    System.out.printf(
        Locale.ROOT,
        "latency at %d rows/s: p50 %d ms, p99 %d ms, max %d ms%n",
        rowsPerSecond,
        micros.getValueAtPercentile(50) / 1000,
        micros.getValueAtPercentile(99) / 1000,
        micros.getMaxValue() / 1000);
  }

  private Void writeRows(int firstId, int endId, long startNanos, int rowsPerSecond)
      throws Exception {
    try (Connection connection = pipeline.postgres.connect();
        PreparedStatement update =
            connection.prepareStatement("UPDATE costs SET amount = ? WHERE id = ?")) {
      for (int id = firstId; id < endId; id += WRITER_COUNT) {
        long dueNanos = startNanos + TimeUnit.SECONDS.toNanos(id) / rowsPerSecond;
        while (System.nanoTime() < dueNanos) {
          LockSupport.parkNanos(dueNanos - System.nanoTime());
        }
        update.setLong(1, dueNanos);
        update.setInt(2, id);
        update.executeUpdate();
      }
    }
    return null;
  }

  private static void printRate(String name, long count, Stopwatch stopwatch) {
    double seconds = stopwatch.elapsed().toNanos() / 1e9;
    System.out.printf(
        Locale.ROOT, "%s: %d in %.1f s, %.0f/s%n", name, count, seconds, count / seconds);
  }
}
