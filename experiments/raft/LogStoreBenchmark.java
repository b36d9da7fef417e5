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
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.HdrHistogram.ConcurrentHistogram;
import org.apache.commons.io.FileUtils;

/**
 * Compares the segment log with SOFAJRaft's RocksDB log. Arguments: segment or rocksdb, the number
 * of logs, the entry bytes.
 */
public final class LogStoreBenchmark {
  private static final int SECONDS = 4;
  private static final long RETAINED_BYTES = 64 << 20;

  private record Log(Predicate<LogEntry> appender, LongConsumer truncator, Runnable closer) {}

  private LogStoreBenchmark() {}

  public static void main(String[] args) throws Exception {
    Path directory = Files.createTempDirectory("factd-log-benchmark");
    byte[] payload = new byte[Integer.parseInt(args[2])];
    new Random(1).nextBytes(payload);
    List<Log> logs = new ArrayList<>();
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
    logs.forEach(log -> log.closer.run());
    FileUtils.deleteDirectory(directory.toFile());
    System.exit(0);
  }

  private static void appendEntries(Log log, byte[] payload, ConcurrentHistogram latency) {
    long retainedCount = RETAINED_BYTES / payload.length;
    long endNanos = System.nanoTime() + SECONDS * 1_000_000_000L;
    for (long index = 1; System.nanoTime() < endNanos; index++) {
      LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
      entry.setId(new LogId(index, 1));
      entry.setData(ByteBuffer.wrap(payload));
      long startNanos = System.nanoTime();
      if (!log.appender.test(entry)) {
        throw new IllegalStateException("the append of entry " + index + " failed");
      }
      latency.recordValue(System.nanoTime() - startNanos);
      if (index % retainedCount == 0) {
        log.truncator.accept(index - retainedCount + 1);
      }
    }
  }

  private static Log openLog(String kind, Path directory) throws Exception {
    if (!kind.equals("rocksdb")) {
      SegmentLog log = new SegmentLog(LogWriter.DISK, directory, 32 << 20);
      return new Log(
          entry ->
              log.appendEntries(
                  List.of(
                      new LogRecord(entry.getId().getIndex(), 1, LogRecord.DATA, entry.getData()))),
          log::truncatePrefix,
          log::shutdown);
    }
    RaftOptions raftOptions = new RaftOptions();
    raftOptions.setOpenStatistics(false);
    LogStorage log = new RocksDBLogStorage(directory.toString(), raftOptions);
    LogStorageOptions options = new LogStorageOptions();
    options.setGroupId("benchmark");
    options.setConfigurationManager(new ConfigurationManager());
    options.setLogEntryCodecFactory(LogEntryV2CodecFactory.getInstance());
    log.init(options);
    return new Log(
        entry -> log.appendEntries(List.of(entry)) == 1, log::truncatePrefix, log::shutdown);
  }

  private static Duration readCpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }
}
