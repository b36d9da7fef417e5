package dev.factd.systemtests.backup;

import static dev.factd.systemtests.backup.Backups.TIMEOUT;
import static dev.factd.systemtests.backup.Backups.createBackup;
import static dev.factd.systemtests.backup.Backups.createOptions;
import static dev.factd.systemtests.backup.Backups.defineFacts;
import static dev.factd.systemtests.backup.Backups.isValid;
import static dev.factd.systemtests.backup.Backups.restoreCluster;
import static dev.factd.systemtests.backup.Backups.startCluster;
import static dev.factd.systemtests.backup.Backups.toBytes;
import static dev.factd.systemtests.backup.Backups.waitUntilValid;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.factd.client.FactdClient;
import dev.factd.launcher.LocalCluster;
import dev.factd.launcher.PortReservation;
import dev.factd.protocol.Change;
import dev.factd.protocol.EvidenceRecord;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.Put;
import dev.factd.protocol.WriteRequest;
import dev.factd.worker.FactContext;
import dev.factd.worker.Worker;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Takes backups during writes, deletes, sweeps and repairs, and recomputes every restored fact. */
class BackupUnderLoadTest {
  private static final int RATE_COUNT = 100;
  private static final int LAYER_SIZE = 500;
  private static final int BACKUP_COUNT = 3;
  private static final List<String> RATE_KEYS =
      IntStream.range(0, RATE_COUNT).mapToObj(index -> "rate/" + index).toList();
  private static final List<String> FACT_KEYS =
      IntStream.range(0, 4 * LAYER_SIZE).mapToObj(Integer::toString).toList();

  /** No write follows the first one of the last rate, and the fact with its index reads only it. */
  private static final int CONSTANT_INDEX = RATE_COUNT - 1;

  @TempDir private Path directory;

  private final AtomicLong acknowledgedWriteCount = new AtomicLong();
  private final AtomicBoolean isStopping = new AtomicBoolean();

  @Test
  void restoredFactsEqualTheirRecomputation() throws Exception {
    List<Long> writeCounts = new ArrayList<>();
    LocalCluster.Builder builder =
        LocalCluster.builder(directory.resolve("original"))
            .addServerArguments("--shards=6", "--sweep-interval-ms=500")
            .addServerArguments("--snapshot-log-bytes=100000");
    try (LocalCluster cluster = startCluster(builder);
        FactdClient client = FactdClient.connect(createOptions(cluster));
        Worker _ = startWorker(cluster)) {
      client.put(RATE_KEYS.get(CONSTANT_INDEX), toBytes(1));
      defineFacts(client, FACT_KEYS, "sum");
      waitUntilValid(client, FACT_KEYS);
      CompletableFuture<Void> writer =
          CompletableFuture.runAsync(() -> writeRates(client), Thread.ofPlatform().daemon()::start);
      for (int index = 0; index < BACKUP_COUNT; index++) {
        long expectedCount = acknowledgedWriteCount.get() + 50;
        await().atMost(TIMEOUT).until(() -> acknowledgedWriteCount.get() >= expectedCount);
        writeCounts.add(acknowledgedWriteCount.get());
        createBackup(cluster, directory.resolve("backup-" + index));
      }
      isStopping.set(true);
      writer.join();
      assertThat(checkValidFacts(client, waitUntilValid(client, FACT_KEYS)))
          .isEqualTo(FACT_KEYS.size());
    }
    for (int index = 0; index < BACKUP_COUNT; index++) {
      // The second node of the last cluster is a learner of the root group.
      checkBackup(index, index == BACKUP_COUNT - 1 ? 2 : 1, writeCounts.get(index));
    }
  }

  private void checkBackup(int index, int nodeCount, long minimumWriteCount) throws Exception {
    try (PortReservation ports = PortReservation.reserveAny(nodeCount);
        LocalCluster cluster =
            restoreCluster(
                directory.resolve("backup-" + index),
                directory.resolve("restored-" + index),
                ports.getBasePort(),
                nodeCount,
                "--replicas=1");
        FactdClient client = FactdClient.connect(createOptions(cluster))) {
      assertThat(parseNumber(client.get("write-count").getValue()))
          .isGreaterThanOrEqualTo(minimumWriteCount);
      List<LookupResult> results = client.lookupAll(FACT_KEYS);
      assertThat(checkValidFacts(client, results)).isPositive();
      assertThat(results.get(CONSTANT_INDEX)).matches(Backups::isValid);
      try (Worker _ = startWorker(cluster)) {
        assertThat(checkValidFacts(client, waitUntilValid(client, FACT_KEYS)))
            .isEqualTo(FACT_KEYS.size());
      }
    }
  }

  /** Few distinct values make rates return to earlier ones, which exercises early cutoff. */
  private void writeRates(FactdClient client) {
    SplittableRandom random = new SplittableRandom(1);
    while (!isStopping.get()) {
      String key = RATE_KEYS.get(random.nextInt(CONSTANT_INDEX));
      int value = random.nextInt(3);
      client.write(
          WriteRequest.newBuilder()
              .addChanges(
                  value == 0 ? Change.newBuilder().setDeleteEvidence(key) : createPut(key, value))
              .addChanges(createPut("write-count", acknowledgedWriteCount.get() + 1))
              .setMaxHoldMs(0)
              .build());
      acknowledgedWriteCount.incrementAndGet();
    }
  }

  private static Change.Builder createPut(String key, long value) {
    return Change.newBuilder().setPut(Put.newBuilder().setKey(key).setValue(toBytes(value)));
  }

  private static Worker startWorker(LocalCluster cluster) {
    return Worker.builder(createOptions(cluster))
        .register("sum", BackupUnderLoadTest::runFunction)
        .start();
  }

  private static ByteString runFunction(FactContext context) {
    return toBytes(
        computeSum(
            context.getKey(),
            key -> parseNumber(context.readEvidence(key).orElse(ByteString.EMPTY)),
            key -> parseNumber(context.readFact(key))));
  }

  /** The first layer reads rates, the others read the layer below, and a few have wide closures. */
  private static long computeSum(
      String key, ToLongFunction<String> rateReader, ToLongFunction<String> factReader) {
    int index = Integer.parseInt(key);
    if (index < LAYER_SIZE) {
      int inputCount = index % 100 == 0 ? 50 : 1;
      return IntStream.range(index, index + inputCount)
          .mapToLong(input -> rateReader.applyAsLong(RATE_KEYS.get(input % RATE_COUNT)))
          .sum();
    }
    int layerStart = (index / LAYER_SIZE - 1) * LAYER_SIZE;
    return factReader.applyAsLong(FACT_KEYS.get(index - LAYER_SIZE))
        + 3 * factReader.applyAsLong(FACT_KEYS.get(layerStart + (7 * index + 1) % LAYER_SIZE));
  }

  /** Compares each VALID result with a recomputation from the evidence, and returns their count. */
  private static int checkValidFacts(FactdClient client, List<LookupResult> results) {
    Map<String, Long> values = new HashMap<>();
    for (EvidenceRecord record : client.getAll(RATE_KEYS).getRecordsList()) {
      values.put(record.getKey(), parseNumber(record.getValue()));
    }
    int validCount = 0;
    for (int index = 0; index < FACT_KEYS.size(); index++) {
      String key = FACT_KEYS.get(index);
      long expected = computeSum(key, values::get, values::get);
      values.put(key, expected);
      if (isValid(results.get(index))) {
        assertThat(parseNumber(results.get(index).getValue())).as(key).isEqualTo(expected);
        validCount++;
      }
    }
    return validCount;
  }

  private static long parseNumber(ByteString value) {
    return value.isEmpty() ? 0 : Long.parseLong(value.toStringUtf8());
  }
}
