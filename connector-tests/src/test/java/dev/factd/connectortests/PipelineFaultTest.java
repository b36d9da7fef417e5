package dev.factd.connectortests;

import static dev.factd.connectortests.Waits.TIMEOUT;
import static dev.factd.connectortests.Waits.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.factd.cli.common.ExitStatus;
import dev.factd.launcher.JavaProcess;
import dev.factd.launcher.LocalNode;
import dev.factd.protocol.Definition;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Kills and pauses each part of a {@link Pipeline} while transactions commit, and then restores,
 * promotes and alters its database.
 */
class PipelineFaultTest {
  private static final int PAIR_COUNT = 200;
  private static final int RATE_COUNT = 20;
  private static final int MARKER_ID = -1;
  private static final int UNTOUCHED_ID = RATE_COUNT;
  private static final Duration PAUSE_DURATION = Duration.ofSeconds(1);

  // The load moves an amount between the two costs of a pair, so their sum is always 0.
  private static final String EXPECTED_VALUES_QUERY =
      """
      SELECT 'quote/' || c.id, c.amount || ' ' || r.rate FROM costs c JOIN rates r ON r.id = c.id % 20
        WHERE c.id >= 0
      UNION ALL SELECT 'pair/' || a.id / 2, a.amount || ' ' || b.amount
        FROM costs a JOIN costs b ON a.id % 2 = 0 AND b.id = a.id + 1 WHERE a.id >= 0
      UNION ALL SELECT 'marker', amount::text FROM costs WHERE id = -1
      """;

  private enum DatabaseFault {
    RESTORE,
    FAILOVER,
    REWRITE,
    UNPUBLISHED_UPDATE
  }

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final AtomicLong transactionCount = new AtomicLong();
  private final List<String> partialValues = new ArrayList<>();
  private volatile boolean isLoadRunning = true;
  private Pipeline pipeline;
  private TopicReader reader;
  private int markerValue;

  @Test
  void topicEqualsARecomputationFromTheTables() throws Exception {
    try (Pipeline started =
            new Pipeline(directory, List.of("-Xmx512m", "-XX:TieredStopAtLevel=1"), "--shards=2");
        TopicReader opened = new TopicReader(started.broker, Pipeline.TOPIC)) {
      pipeline = started;
      reader = opened;
      reader.setListener(this::checkIsWholeTransaction);
      createData();
      Thread load = Thread.ofPlatform().start(this::runLoad);
      try {
        injectFaults();
      } finally {
        isLoadRunning = false;
        load.join();
      }

      reader.waitForValues(pipeline.postgres.queryMap(EXPECTED_VALUES_QUERY));
      assertThat(partialValues).isEmpty();
    }
  }

  private void injectFaults() throws Exception {
    JavaProcess source = pipeline.startSource();
    JavaProcess worker = pipeline.startWorker();
    JavaProcess sink = pipeline.startSink();
    waitForProgress();
    // The second marker follows the first synchronization, which repeats records if it is cut
    // short.
    waitForProgress();

    // Each is replaced while it is paused, and then resumes with the work that it had.
    source.pause();
    sink.pause();
    worker.pause();
    JavaProcess secondSource = pipeline.startSource();
    JavaProcess secondSink = pipeline.startSink();
    JavaProcess secondWorker = pipeline.startWorker();
    pipeline.client.splitShards(3);
    waitForProgress();
    source.resume();
    sink.resume();
    worker.resume();
    assertThat(source.waitForExit(TIMEOUT)).isTrue();
    assertThat(source.getExitCode()).as(source.readLogTail()).isEqualTo(ExitStatus.CONFLICT);
    waitForProgress();

    secondSource.kill();
    secondSink.kill();
    secondWorker.kill();
    JavaProcess thirdSource = pipeline.startSource();
    waitForProgress();

    pipeline.postgres.sendSignal("STOP");
    Thread.sleep(PAUSE_DURATION);
    pipeline.postgres.sendSignal("CONT");
    pipeline.broker.getProcess().pause();
    Thread.sleep(PAUSE_DURATION);
    pipeline.broker.getProcess().resume();
    LocalNode pausedLeader = pipeline.cluster.waitForRootLeader(TIMEOUT);
    pausedLeader.pause();
    waitForProgress();
    pausedLeader.resume();
    pipeline.cluster.waitUntilReady(TIMEOUT);

    LocalNode killedLeader = pipeline.cluster.waitForRootLeader(TIMEOUT);
    killedLeader.restart();
    pipeline.broker.restart();
    pipeline.postgres.crashAndRestart();
    waitForProgress();

    List<DatabaseFault> faults = Arrays.asList(DatabaseFault.values());
    Collections.shuffle(faults, new Random(Long.getLong("seed", 1)));
    for (DatabaseFault fault : faults) {
      injectDatabaseFault(fault, thirdSource);
      waitForProgress();
      assertUntouchedRowIsMirrored(fault);
    }
  }

  /** Each fault changes a row that the load never writes, so only a snapshot can repair it. */
  private void injectDatabaseFault(DatabaseFault fault, JavaProcess source) throws Exception {
    PostgresServer postgres = pipeline.postgres;
    String update = "UPDATE rates SET rate = rate + 1 WHERE id = " + UNTOUCHED_ID;
    switch (fault) {
      case RESTORE, FAILOVER -> {
        postgres.copyDataDirectory();
        postgres.executeSql(update);
        pipeline.waitForSource();
        // The source next connects to a server that has passed its position.
        source.pause();
        postgres.crashAndRestart();
        if (fault == DatabaseFault.RESTORE) {
          postgres.restoreDataDirectory();
        } else {
          postgres.promoteCopy();
        }
        postgres.executeSql("SELECT pg_logical_emit_message(true, 'other', repeat('x', 5000000))");
        source.resume();
      }
      case REWRITE ->
          postgres.executeSql("ALTER TABLE rates ALTER rate TYPE numeric USING rate + 1");
      case UNPUBLISHED_UPDATE ->
          postgres.executeSql(
              "ALTER PUBLICATION factd_erp DROP TABLE rates; %s; ALTER PUBLICATION factd_erp ADD TABLE rates"
                  .formatted(update));
    }
  }

  private void assertUntouchedRowIsMirrored(DatabaseFault fault) throws Exception {
    pipeline.waitForSource();
    String id = Integer.toString(UNTOUCHED_ID);
    assertThat(pipeline.client.get("rate/" + id).getValue().toStringUtf8())
        .as("after %s", fault)
        .isEqualTo(pipeline.postgres.queryMap("SELECT id, rate FROM rates").get(id));
  }

  /** Waits for further transactions of the load, and for a later one to reach the topic. */
  private void waitForProgress() throws SQLException {
    long startCount = transactionCount.get();
    waitUntilAsserted(() -> assertThat(transactionCount.get()).isGreaterThan(startCount + 20));
    pipeline.postgres.executeSql(
        "UPDATE costs SET amount = %s WHERE id = %s".formatted(++markerValue, MARKER_ID));
    waitUntilAsserted(
        () -> {
          reader.pollRecords(Duration.ofMillis(100));
          assertThat(reader.getValues().get("marker")).isEqualTo(Integer.toString(markerValue));
        });
  }

  private void createData() throws SQLException {
    pipeline.postgres.executeSql(
        """
        INSERT INTO costs SELECT generate_series(-1, %s), 0;
        INSERT INTO rates SELECT generate_series(0, %s), 1
        """
            .formatted(2 * PAIR_COUNT - 1, UNTOUCHED_ID));
    List<Definition> definitions = new ArrayList<>();
    definitions.add(Pipeline.createDefinition("marker", "cost/" + MARKER_ID));
    for (int id = 0; id < 2 * PAIR_COUNT; id++) {
      definitions.add(
          Pipeline.createDefinition("quote/" + id, "cost/" + id, "rate/" + id % RATE_COUNT));
      if (id % 2 == 0) {
        definitions.add(
            Pipeline.createDefinition("pair/" + id / 2, "cost/" + id, "cost/" + (id + 1)));
      }
    }
    pipeline.client.defineAll(definitions);
  }

  private void runLoad() {
    Random random = new Random(1);
    while (isLoadRunning) {
      try (Connection connection = pipeline.postgres.connect();
          Statement statement = connection.createStatement()) {
        while (isLoadRunning) {
          statement.execute(createTransaction(random));
          transactionCount.incrementAndGet();
          Thread.sleep(10);
        }
      } catch (SQLException _) {
        // PostgreSQL is restarting. The outcome does not matter, since the tables are read last.
        LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
      } catch (InterruptedException _) {
        return;
      }
    }
  }

  private static String createTransaction(Random random) {
    int id = 2 * random.nextInt(PAIR_COUNT);
    int amount = random.nextInt(1000);
    return switch (random.nextInt(20)) {
      case 0 -> "UPDATE rates SET rate = %s.5 WHERE id = %s".formatted(amount, id % RATE_COUNT);
      case 1 -> "DELETE FROM costs WHERE id IN (%1$s, %1$s + 1)".formatted(id);
      default ->
          """
          INSERT INTO costs VALUES (%1$s, %2$s), (%1$s + 1, -%2$s)
            ON CONFLICT (id) DO UPDATE SET amount = costs.amount + excluded.amount
          """
              .formatted(id, amount);
    };
  }

  private void checkIsWholeTransaction(ConsumerRecord<String, String> record) {
    if (record.key().startsWith("pair/")
        && record.value() != null
        && Splitter.on(' ').splitToStream(record.value()).mapToLong(Long::parseLong).sum() != 0) {
      partialValues.add(record.key() + " = " + record.value());
    }
  }
}
