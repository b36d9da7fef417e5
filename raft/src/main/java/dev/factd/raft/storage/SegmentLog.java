package dev.factd.raft.storage;

import dev.factd.consensus.LogPosition;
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
 * The Raft log, as a directory of {@link Segment} files. One thread at a time makes all changes;
 * any thread reads. See journal/raft-log-store.md.
 */
public final class SegmentLog {
  /** Marks the segment that replaces all others. Its creation is the commit point of a reset. */
  private static final String RESET_SUFFIX = ".reset";

  private static final String RESET_PATTERN = Segment.NAME_PATTERN + "\\" + RESET_SUFFIX;

  private static final Executor DELETER =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("raft-delete-", 0).factory());

  /**
   * A deleted segment stays open this long. A read of its entries may be under way. One thread
   * frees the blocks of all logs, so that the syncs of the disk can alternate with it.
   */
  private static final Executor DELAYED_CLOSER =
      CompletableFuture.delayedExecutor(
          5,
          TimeUnit.SECONDS,
          Executors.newSingleThreadExecutor(
              Thread.ofPlatform().daemon().name("raft-free").factory()));

  /** A buffer for each log would make the direct memory grow with the number of shards. */
  private static final ThreadLocal<ByteBuffer> WRITE_BUFFER =
      ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(512 << 10));

  private final Disk disk;
  private final Path directory;
  private final long segmentBytes;
  private final ConcurrentSkipListMap<Long, Segment> segments = new ConcurrentSkipListMap<>();
  private final List<Long> configurationIndexes = new ArrayList<>();
  private final List<LogPosition> termStarts = new ArrayList<>();

  /** Excludes reads while entries are being removed; appends do not take it. */
  private final ReadWriteLock removalLock = new ReentrantReadWriteLock();

  /** Yields whether the segments before firstIndex were deleted. They may still be open. */
  private volatile CompletableFuture<Boolean> deletion = CompletableFuture.completedFuture(true);

  private volatile long firstIndex;
  private volatile long lastIndex;

  /** Opens and verifies the log in {@code directory}, or creates it, and drops a torn tail. */
  SegmentLog(Disk disk, Path directory, long segmentBytes) throws IOException {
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
      Segment segment = Segment.open(disk, file, this::summarizeRecord);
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

  /** Returns the indexes of the configuration entries that the log had when it was opened. */
  public List<Long> getConfigurationIndexes() {
    return configurationIndexes;
  }

  /** Returns the first entry of each term that the log had when it was opened. */
  public List<LogPosition> getTermStarts() {
    return termStarts;
  }

  private void summarizeRecord(LogRecord record) {
    if (record.type() == LogRecord.CONFIGURATION) {
      configurationIndexes.add(record.index());
    }
    if (termStarts.isEmpty() || termStarts.getLast().term() != record.term()) {
      termStarts.add(new LogPosition(record.term(), record.index()));
    }
  }

  public void shutdown() {
    deletion.join();
    segments.values().forEach(this::closeSegment);
  }

  public long getFirstLogIndex() {
    return firstIndex;
  }

  public long getLastLogIndex() {
    return lastIndex;
  }

  public @Nullable LogRecord getEntry(long index) {
    removalLock.readLock().lock();
    try {
      Map.Entry<Long, Segment> segment = segments.floorEntry(index);
      if (segment == null || index > lastIndex) {
        return null;
      }
      return segment.getValue().readEntry(index);
    } catch (IOException e) {
      disk.reportError(e);
      return null;
    } finally {
      removalLock.readLock().unlock();
    }
  }

  public boolean appendEntries(List<LogRecord> entries) {
    return disk.runOrReport(
        () -> {
          if (getLastSegment().getUsedBytes() >= segmentBytes
              && getLastSegment().getFirstIndex() <= lastIndex) {
            addSegment(lastIndex + 1);
          }
          getLastSegment().appendEntries(entries, WRITE_BUFFER.get().clear());
          lastIndex = getLastSegment().getNextIndex() - 1;
        });
  }

  /**
   * Deletes whole segments only, oldest first, so that a crash leaves no gap. Each deletion syncs
   * the directory, so it runs in the background, where it delays no append.
   */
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
