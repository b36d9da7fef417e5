package dev.factd.raft.storage;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Presents a {@link SegmentLog} to SOFAJRaft. Its disk thread makes all changes; any thread reads.
 */
public final class SegmentLogStorage implements LogStorage {
  private final SegmentLog log;
  private final EntryCache cache = new EntryCache(EntryCache.Budget.PROCESS);

  /** Keeps a read from caching an entry that is being removed. */
  private final ReadWriteLock removalLock = new ReentrantReadWriteLock();

  public SegmentLogStorage(SegmentLog log) {
    this.log = log;
  }

  @Override
  public boolean init(LogStorageOptions options) {
    for (long index : log.getConfigurationIndexes()) {
      LogEntry entry = getEntry(index);
      if (entry == null) {
        return false;
      }
      Configuration previous =
          entry.getOldPeers() == null
              ? new Configuration()
              : new Configuration(entry.getOldPeers(), entry.getOldLearners());
      Configuration current = new Configuration(entry.getPeers(), entry.getLearners());
      options
          .getConfigurationManager()
          .add(new ConfigurationEntry(entry.getId().copy(), current, previous));
    }
    return true;
  }

  @Override
  public void shutdown() {
    cache.close();
    log.shutdown();
  }

  @Override
  public long getFirstLogIndex() {
    return log.getFirstLogIndex();
  }

  @Override
  public long getLastLogIndex() {
    return log.getLastLogIndex();
  }

  @Override
  public @Nullable LogEntry getEntry(long index) {
    removalLock.readLock().lock();
    try {
      LogEntry entry = cache.getEntry(index);
      LogRecord record = entry == null ? log.getEntry(index) : null;
      if (record != null) {
        entry = decodeEntry(record);
        cache.addEntry(entry);
      }
      return entry;
    } finally {
      removalLock.readLock().unlock();
    }
  }

  @Override
  @SuppressWarnings("deprecation") // The interface requires it.
  public long getTerm(long index) {
    LogEntry entry = getEntry(index);
    return entry == null ? 0 : entry.getId().getTerm();
  }

  @Override
  public boolean appendEntry(LogEntry entry) {
    return appendEntries(List.of(entry)) == 1;
  }

  @Override
  public int appendEntries(List<LogEntry> entries) {
    if (!log.appendEntries(entries.stream().map(SegmentLogStorage::encodeEntry).toList())) {
      return 0;
    }
    entries.forEach(cache::addEntry);
    return entries.size();
  }

  @Override
  public boolean truncatePrefix(long firstIndexKept) {
    return firstIndexKept > getLastLogIndex() + 1
        ? reset(firstIndexKept)
        : log.truncatePrefix(firstIndexKept);
  }

  @Override
  public boolean truncateSuffix(long lastIndexKept) {
    return removeEntries(() -> log.truncateSuffix(lastIndexKept));
  }

  @Override
  public boolean reset(long nextLogIndex) {
    return removeEntries(() -> log.reset(nextLogIndex));
  }

  private boolean removeEntries(BooleanSupplier removal) {
    removalLock.writeLock().lock();
    try {
      cache.clear();
      return removal.getAsBoolean();
    } finally {
      removalLock.writeLock().unlock();
    }
  }

  static LogRecord encodeEntry(LogEntry entry) {
    return new LogRecord(
        entry.getId().getIndex(),
        entry.getId().getTerm(),
        (byte) entry.getType().getNumber(),
        entry.getType() == EntryType.ENTRY_TYPE_DATA
            ? entry.getData().slice()
            : ByteBuffer.wrap(LogEntryV2CodecFactory.getInstance().encoder().encode(entry)));
  }

  static LogEntry decodeEntry(LogRecord record) {
    if (record.type() != LogRecord.DATA) {
      byte[] encodedEntry = new byte[record.body().remaining()];
      record.body().get(0, encodedEntry);
      return LogEntryV2CodecFactory.getInstance().decoder().decode(encodedEntry);
    }
    LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
    entry.setId(new LogId(record.index(), record.term()));
    entry.setData(record.body());
    return entry;
  }
}
