package dev.factd.raft.storage;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;

/**
 * The Raft log, as a directory of {@link Segment} files. SOFAJRaft's disk thread makes all changes;
 * any thread reads. See journal/raft-log-store.md.
 */
public final class SegmentLogStorage implements LogStorage {
  /** Marks the segment that replaces all others. Its creation is the commit point of a reset. */
  private static final String RESET_SUFFIX = ".reset";

  private static final String RESET_PATTERN = Segment.NAME_PATTERN + "\\" + RESET_SUFFIX;

  private static final Executor DELETER =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("raft-delete-", 0).factory());

  /**
   * A deleted segment stays open this long. SOFAJRaft checks an index and reads its entry without a
   * common lock, and takes a missing entry for a disk error. One thread frees the blocks of all
   * logs, so that the syncs of the disk can alternate with it.
   */
  private static final Executor DELAYED_CLOSER =
      CompletableFuture.delayedExecutor(
          5,
          TimeUnit.SECONDS,
          Executors.newSingleThreadExecutor(
              Thread.ofPlatform().daemon().name("raft-free").factory()));

  private final Disk disk;
  private final Path directory;
  private final long segmentBytes;
  private final ConcurrentSkipListMap<Long, Segment> segments = new ConcurrentSkipListMap<>();
  private final List<Long> configurationIndexes = new ArrayList<>();
  private final ByteBuffer writeBuffer = ByteBuffer.allocateDirect(512 << 10);
  private final EntryCache cache = new EntryCache(EntryCache.Budget.PROCESS);

  /** Excludes reads while entries are being removed; appends do not take it. */
  private final ReadWriteLock removalLock = new ReentrantReadWriteLock();

  /** Yields whether the segments before firstIndex were deleted. They may still be open. */
  private volatile CompletableFuture<Boolean> deletion = CompletableFuture.completedFuture(true);

  private volatile long firstIndex;
  private volatile long lastIndex;

  /** Opens and verifies the log in {@code directory}, or creates it, and drops a torn tail. */
  SegmentLogStorage(Disk disk, Path directory, long segmentBytes) throws IOException {
    this.disk = disk;
    this.directory = directory;
    this.segmentBytes = segmentBytes;
    try {
      openSegments();
    } catch (IOException e) {
      shutdown();
      throw e;
    }
  }

  static boolean hasSegment(Path directory) throws IOException {
    return !Disk.listFiles(directory, Segment.NAME_PATTERN + "|" + RESET_PATTERN).isEmpty();
  }

  private void openSegments() throws IOException {
    completeReset();
    for (Path file : Disk.listFiles(directory, Segment.NAME_PATTERN)) {
      Segment segment = Segment.open(disk, file, configurationIndexes::add);
      if (lastIndex == 0 && segments.containsKey(1L)) {
        // An operator has copied a compacted log over a replica that never had an entry.
        closeSegment(segments.remove(1L));
        Files.delete(Segment.resolveFile(directory, 1));
      }
      long expectedIndex = segments.isEmpty() ? segment.getFirstIndex() : lastIndex + 1;
      segments.put(segment.getFirstIndex(), segment);
      if (segment.getFirstIndex() != expectedIndex) {
        throw new DamagedDataException(directory, "entry " + expectedIndex + " is missing");
      }
      lastIndex = segment.getNextIndex() - 1;
    }
    if (segments.isEmpty()) {
      addSegment(1);
    }
    firstIndex = segments.firstKey();
    getLastSegment().recoverTail();
  }

  @Override
  public boolean init(LogStorageOptions options) {
    for (long index : configurationIndexes) {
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
    deletion.join();
    segments.values().forEach(this::closeSegment);
  }

  @Override
  public long getFirstLogIndex() {
    return firstIndex;
  }

  @Override
  public long getLastLogIndex() {
    return lastIndex;
  }

  @Override
  public @Nullable LogEntry getEntry(long index) {
    removalLock.readLock().lock();
    try {
      Map.Entry<Long, Segment> segment = segments.floorEntry(index);
      if (segment == null || index > lastIndex) {
        return null;
      }
      LogEntry entry = cache.getEntry(index);
      if (entry == null) {
        entry = segment.getValue().readEntry(index);
        cache.addEntry(entry);
      }
      return entry;
    } catch (IOException e) {
      disk.reportError(e);
      return null;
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
    boolean isAppended =
        disk.runOrReport(
            () -> {
              if (getLastSegment().getUsedBytes() >= segmentBytes
                  && getLastSegment().getFirstIndex() <= lastIndex) {
                addSegment(lastIndex + 1);
              }
              getLastSegment().appendEntries(entries, writeBuffer);
              entries.forEach(cache::addEntry);
              lastIndex = getLastSegment().getNextIndex() - 1;
            });
    return isAppended ? entries.size() : 0;
  }

  /**
   * Deletes whole segments only, oldest first, so that a crash leaves no gap. Each deletion syncs
   * the directory, so it runs in the background, where it delays no append.
   */
  @Override
  public boolean truncatePrefix(long firstIndexKept) {
    if (firstIndexKept > lastIndex + 1) {
      return reset(firstIndexKept);
    }
    for (Segment segment : segments.subMap(firstIndex, segments.lastKey()).values()) {
      if (segment.getNextIndex() <= firstIndexKept) {
        firstIndex = segment.getNextIndex();
        deletion = deletion.thenApplyAsync(isOk -> isOk && deleteFirstSegment(segment), DELETER);
      }
    }
    return true;
  }

  private boolean deleteFirstSegment(Segment segment) {
    return disk.runOrReport(
        () -> {
          Disk.Operation freeBlocks = Disk.unlinkFile(segment.getFile());
          DELAYED_CLOSER.execute(
              () -> {
                closeSegment(segment);
                disk.runOrReport(freeBlocks);
              });
        });
  }

  @Override
  public boolean truncateSuffix(long lastIndexKept) {
    return removeEntries(
        () -> {
          while (segments.lastKey() > lastIndexKept + 1) {
            deleteLastSegment();
          }
          getLastSegment().truncateFrom(lastIndexKept + 1);
          lastIndex = getLastSegment().getNextIndex() - 1;
        });
  }

  @Override
  public boolean reset(long nextLogIndex) {
    // A background deletion must not overlap those of the reset.
    return deletion.join()
        && removeEntries(
            () -> {
              shutdown();
              Path file = Segment.resolveFile(directory, nextLogIndex);
              Segment.createFile(disk, Path.of(file + RESET_SUFFIX), nextLogIndex);
              openSegments();
            });
  }

  /** Finishes a reset that has passed its commit point, if there is one. */
  private void completeReset() throws IOException {
    for (Path replacement : Disk.listFiles(directory, RESET_PATTERN)) {
      for (Path file : Disk.listFiles(directory, Segment.NAME_PATTERN)) {
        Disk.deleteDurably(file);
      }
      String name = replacement.getFileName().toString().replace(RESET_SUFFIX, "");
      DurableFiles.renameFile(replacement, directory.resolve(name));
    }
  }

  private boolean removeEntries(Disk.Operation removal) {
    removalLock.writeLock().lock();
    try {
      cache.clear();
      return disk.runOrReport(removal);
    } finally {
      removalLock.writeLock().unlock();
    }
  }

  private Segment getLastSegment() {
    return segments.lastEntry().getValue();
  }

  private void addSegment(long segmentFirstIndex) throws IOException {
    Path file = Segment.resolveFile(directory, segmentFirstIndex);
    Segment.createFile(disk, file, segmentFirstIndex);
    segments.put(segmentFirstIndex, Segment.open(disk, file, _ -> {}));
  }

  private void deleteLastSegment() throws IOException {
    Disk.deleteDurably(getLastSegment().getFile());
    closeSegment(getLastSegment());
  }

  private void closeSegment(Segment segment) {
    removalLock.writeLock().lock();
    try {
      segments.remove(segment.getFirstIndex(), segment);
    } finally {
      removalLock.writeLock().unlock();
    }
    disk.runOrReport(segment::close);
  }
}
