package dev.factd.raft.storage;

import com.alipay.sofa.jraft.conf.ConfigurationManager;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.impl.RocksDBLogStorage;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executors;
import org.HdrHistogram.ConcurrentHistogram;
import org.apache.commons.io.FileUtils;

/**
 * Compares the segment log with SOFAJRaft's RocksDB log. Arguments: segment or rocksdb, the number
 * of logs, the entry bytes.
 */
public final class LogStoreBenchmark {
  private static final int SECONDS = 4;
  private static final long RETAINED_BYTES = 64 << 20;

  private LogStoreBenchmark() {}

  public static void main(String[] args) throws Exception {
    Path directory = Files.createTempDirectory("factd-log-benchmark");
    byte[] payload = new byte[Integer.parseInt(args[2])];
    new Random(1).nextBytes(payload);
    List<LogStorage> logs = new ArrayList<>();
    for (int index = 0; index < Integer.parseInt(args[1]); index++) {
      logs.add(openLog(args[0], Files.createDirectory(directory.resolve("log" + index))));
    }
    ConcurrentHistogram latencyNanos = new ConcurrentHistogram(3);
    Duration startCpu = readCpuTime();
    try (var threads = Executors.newCachedThreadPool()) {
      logs.forEach(log -> threads.execute(() -> appendEntries(log, payload, latencyNanos)));
    }
    System.out.printf(
        "%s: %.0f MB/s, p50 %.2f ms, p99 %.2f ms, %.0f us of CPU per entry%n",
        String.join(" ", args),
        latencyNanos.getTotalCount() * payload.length / 1e6 / SECONDS,
        latencyNanos.getValueAtPercentile(50) / 1e6,
        latencyNanos.getValueAtPercentile(99) / 1e6,
        readCpuTime().minus(startCpu).toNanos() / 1e3 / latencyNanos.getTotalCount());
    logs.forEach(LogStorage::shutdown);
    FileUtils.deleteDirectory(directory.toFile());
    System.exit(0);
  }

  private static void appendEntries(LogStorage log, byte[] payload, ConcurrentHistogram latency) {
    long retainedCount = RETAINED_BYTES / payload.length;
    long endNanos = System.nanoTime() + SECONDS * 1_000_000_000L;
    for (long index = 1; System.nanoTime() < endNanos; index++) {
      LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
      entry.setId(new LogId(index, 1));
      entry.setData(ByteBuffer.wrap(payload));
      long startNanos = System.nanoTime();
      if (log.appendEntries(List.of(entry)) != 1) {
        throw new IllegalStateException("the append of entry " + index + " failed");
      }
      latency.recordValue(System.nanoTime() - startNanos);
      if (index % retainedCount == 0) {
        log.truncatePrefix(index - retainedCount + 1);
      }
    }
  }

  private static LogStorage openLog(String kind, Path directory) throws Exception {
    RaftOptions raftOptions = new RaftOptions();
    raftOptions.setOpenStatistics(false);
    LogStorage log =
        kind.equals("rocksdb")
            ? new RocksDBLogStorage(directory.toString(), raftOptions)
            : new SegmentLogStorage(new SegmentLog(LogWriter.DISK, directory, 32 << 20));
    LogStorageOptions options = new LogStorageOptions();
    options.setGroupId("benchmark");
    options.setConfigurationManager(new ConfigurationManager());
    options.setLogEntryCodecFactory(LogEntryV2CodecFactory.getInstance());
    log.init(options);
    return log;
  }

  private static Duration readCpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }
}
