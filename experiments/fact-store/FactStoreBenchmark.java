package dev.factd.experiments.factstore;

import dev.factd.core.table.KeyHash;
import dev.factd.experiments.Phase;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;

/**
 * Measures one store on the lookup and commit paths, and checks every record that it reads. Linux
 * only. Arguments: off-heap or rocksdb, the number of records. See journal/fact-store.md.
 */
public final class FactStoreBenchmark {
  private static final int BATCH_SIZE = 100;
  private static final int READER_COUNT = 4;
  private static final double ZIPF_EXPONENT = 0.99;
  private static final Duration WARM_UP = Duration.ofSeconds(1);

  // A record is its hash, its version, 64 incompressible bytes, and bytes that all records share.
  private static final int RECORD_BYTES = 150;
  private static final int VERSION_OFFSET = 8;
  private static final int RANDOM_BYTES = 64;
  private static final byte[] TEMPLATE = new byte[RECORD_BYTES];

  private final boolean isRocksDb;
  private final Path directory;
  private final long[] hashes;
  private Store store;

  /** Commits visit the records in turn, so this determines every record's version. */
  private long commitCount;

  static {
    new SplittableRandom(1).nextBytes(TEMPLATE);
  }

  private FactStoreBenchmark(boolean isRocksDb, int recordCount) throws Exception {
    this.isRocksDb = isRocksDb;
    directory = Files.createTempDirectory("factd-store-benchmark");
    hashes =
        IntStream.range(0, recordCount)
            .parallel()
            .mapToLong(index -> KeyHash.of(KeyHash.FACT, "quote/" + index))
            .toArray();
    store = openStore();
  }

  public static void main(String[] args) throws Exception {
    int recordCount = Integer.parseInt(args[1]);
    if (!args[0].matches("off-heap|rocksdb") || recordCount < 1 || recordCount % BATCH_SIZE != 0) {
      throw new IllegalArgumentException(
          "expected off-heap or rocksdb, and a record count that is a multiple of " + BATCH_SIZE);
    }
    long startResidentBytes = readResidentBytes();
    var benchmark = new FactStoreBenchmark(args[0].equals("rocksdb"), recordCount);
    System.out.println(args[0] + " " + recordCount + ": " + benchmark.run(startResidentBytes));
    FileUtils.deleteDirectory(benchmark.directory.toFile());
  }

  private String run(long startResidentBytes) throws Exception {
    loadRecords();
    Phase.measure(WARM_UP, READER_COUNT, _ -> lookUpBatch(), () -> {});
    Phase lookups =
        Phase.measure(Duration.ofSeconds(3), READER_COUNT, _ -> lookUpBatch(), () -> {});
    Phase.measure(WARM_UP, 1, _ -> commitBatch(), () -> {});
    Phase commits =
        Phase.measure(Duration.ofSeconds(8), 1, _ -> commitBatch(), store::waitForBackgroundWork);
    long memoryBytes = readResidentBytes() - startResidentBytes;
    Duration startCpuTime = Phase.readCpuTime();
    store.saveAndClose();
    Duration saveCpuTime = Phase.readCpuTime().minus(startCpuTime);
    long diskBytes = FileUtils.sizeOfDirectory(directory.toFile());

    long startNanos = System.nanoTime();
    store = openStore();
    lookUpBatch();
    long openNanos = System.nanoTime() - startNanos;
    store.warmUp();
    long warmNanos = System.nanoTime() - startNanos;
    for (int batchCount = 0; batchCount < 1_000; batchCount++) {
      lookUpBatch();
    }
    return String.format(
        Locale.ROOT,
        "lookups %s; commits %s; bytes per record: memory %d, disk %d; save %.2f CPU s;"
            + " restart %.2f s, warm %.2f s",
        formatPhase(lookups),
        formatPhase(commits),
        memoryBytes / hashes.length,
        diskBytes / hashes.length,
        saveCpuTime.toMillis() / 1e3,
        openNanos / 1e9,
        warmNanos / 1e9);
  }

  private Store openStore() throws Exception {
    return isRocksDb
        ? new RocksStore(directory, hashes.length)
        : new OffHeapStore(directory, hashes.length);
  }

  /** Loads in hash order, which leaves RocksDB with no overlapping files. */
  private void loadRecords() throws Exception {
    long[] sortedHashes = hashes.clone();
    Arrays.parallelSort(sortedHashes);
    // RocksDB compares keys as unsigned bytes, so the negative hashes come last.
    int firstPositiveIndex = -Arrays.binarySearch(sortedHashes, 0) - 1;
    for (int start = 0; start < hashes.length; start += BATCH_SIZE) {
      long[] batch = new long[BATCH_SIZE];
      for (int index = 0; index < BATCH_SIZE; index++) {
        batch[index] = sortedHashes[(firstPositiveIndex + start + index) % hashes.length];
      }
      writeVersion(batch, 0);
    }
    store.waitForBackgroundWork();
    store.warmUp();
  }

  private void lookUpBatch() throws Exception {
    double power = 1 - ZIPF_EXPONENT;
    double range = Math.pow(hashes.length + 1.0, power) - 1;
    int[] ranks = new int[BATCH_SIZE];
    long[] batch = new long[BATCH_SIZE];
    for (int index = 0; index < BATCH_SIZE; index++) {
      // The inverse of the continuous Zipf distribution.
      double rank = Math.pow(ThreadLocalRandom.current().nextDouble() * range + 1, 1 / power) - 1;
      ranks[index] = Math.min((int) rank, hashes.length - 1);
    }
    Arrays.setAll(batch, index -> hashes[ranks[index]]);
    byte[][] records = store.readBatch(batch);
    long roundCount = commitCount / hashes.length;
    long nextRank = commitCount % hashes.length;
    for (int index = 0; index < BATCH_SIZE; index++) {
      checkRecord(records[index], batch[index], roundCount + (ranks[index] < nextRank ? 1 : 0));
    }
  }

  private void commitBatch() throws Exception {
    int start = (int) (commitCount % hashes.length);
    long version = commitCount / hashes.length;
    long[] batch = Arrays.copyOfRange(hashes, start, start + BATCH_SIZE);
    byte[][] records = store.readBatch(batch);
    for (int index = 0; index < BATCH_SIZE; index++) {
      checkRecord(records[index], batch[index], version);
    }
    writeVersion(batch, version + 1);
    commitCount += BATCH_SIZE;
  }

  private void writeVersion(long[] batch, long version) throws Exception {
    byte[][] records = new byte[batch.length][];
    for (int index = 0; index < batch.length; index++) {
      ByteBuffer record = ByteBuffer.wrap(TEMPLATE.clone()).putLong(batch[index]).putLong(version);
      for (int offset = 0; offset < RANDOM_BYTES; offset += Long.BYTES) {
        record.putLong(HashCommon.murmurHash3(batch[index] + version * RANDOM_BYTES + offset));
      }
      records[index] = record.array();
    }
    store.writeBatch(batch, records);
  }

  private static void checkRecord(byte[] record, long hash, long version) {
    ByteBuffer fields = ByteBuffer.wrap(record);
    if (record.length != RECORD_BYTES
        || fields.getLong(0) != hash
        || fields.getLong(VERSION_OFFSET) != version) {
      throw new IllegalStateException("the record of hash " + hash + " is not version " + version);
    }
  }

  private static String formatPhase(Phase phase) {
    return String.format(
        Locale.ROOT,
        "%.0f/s, %.0f/CPU s, batch p99 %.3f ms",
        phase.getRate() * BATCH_SIZE,
        phase.getRatePerCpuSecond() * BATCH_SIZE,
        phase.getPercentileMillis(99));
  }

  private static long readResidentBytes() throws IOException {
    for (String line : Files.readAllLines(Path.of("/proc/self/status"))) {
      if (line.startsWith("RssAnon:")) {
        return Long.parseLong(line.replaceAll("\\D", "")) << 10;
      }
    }
    throw new IOException("/proc/self/status has no RssAnon");
  }
}
