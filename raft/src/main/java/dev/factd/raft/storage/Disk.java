package dev.factd.raft.storage;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The durable file operations of one replica, and the destination of their errors. Thread-safe. */
public class Disk {
  private static final long SHRINK_STEP_BYTES = 4 << 20;

  /** The JDK keeps a direct buffer as large as a thread's largest read. */
  private static final int MAX_READ_BYTES = 1 << 20;

  private static final int CHECK_BLOCK_BYTES = 128 << 10;

  /** An operation that may fail with a disk error. */
  public interface Operation {
    void run() throws IOException;
  }

  private final BooleanSupplier isFull;
  private final Consumer<Throwable> errorHandler;
  private volatile long logSyncStartNanos;
  private volatile boolean isSyncingLog;

  /** Writes fail while {@code isFull} returns true. */
  public Disk(BooleanSupplier isFull, Consumer<Throwable> errorHandler) {
    this.isFull = isFull;
    this.errorHandler = errorHandler;
  }

  /** Returns whether {@code operation} succeeded, and reports its error otherwise. */
  boolean runOrReport(Operation operation) {
    try {
      operation.run();
      return true;
    } catch (IOException e) {
      reportError(e);
      return false;
    }
  }

  void reportError(IOException error) {
    errorHandler.accept(error);
  }

  void checkSpace(Path file) throws IOException {
    if (isFull.getAsBoolean()) {
      throw new IOException(file + ": No space left on device (injected fault)");
    }
  }

  void writeFully(Path file, FileChannel channel, ByteBuffer data, long offset) throws IOException {
    checkSpace(file);
    DiskOperations.runTimed(
        () -> {
          for (long position = offset; data.hasRemaining(); ) {
            position += channel.write(data, position);
          }
        });
  }

  /** Returns how long the log's current sync has been running, or 0. */
  public long getLogSyncWaitNanos() {
    return isSyncingLog ? Math.max(0, System.nanoTime() - logSyncStartNanos) : 0;
  }

  /** Like {@link #syncData}. One thread at a time calls it. */
  void syncLog(Path file, FileChannel channel) throws IOException {
    logSyncStartNanos = System.nanoTime();
    isSyncingLog = true;
    try {
      syncData(file, channel);
    } finally {
      isSyncingLog = false;
    }
  }

  void syncData(Path file, FileChannel channel) throws IOException {
    DurableFiles.syncChannel(channel, false);
  }

  /**
   * Writes the bytes in {@code [offset, endOffset)} again, so that the next sync covers them. After
   * a failed sync, Linux marks the unwritten pages clean and keeps them in the page cache, where
   * the next process reads them as if they were on the disk.
   */
  void rewriteRange(Path file, FileChannel channel, long offset, long endOffset)
      throws IOException {
    for (long position = offset; position < endOffset; position += MAX_READ_BYTES) {
      int length = (int) Math.min(MAX_READ_BYTES, endOffset - position);
      writeFully(file, channel, readFully(file, channel, position, length), position);
    }
  }

  /** Creates or replaces {@code file} atomically and durably. */
  void replaceFile(Path file, ByteBuffer content) throws IOException {
    checkSpace(file);
    byte[] bytes = new byte[content.remaining()];
    content.get(bytes);
    DurableFiles.replaceFile(file, bytes);
  }

  /**
   * Durably writes a file of constant size that fits in one sector, which a disk writes atomically.
   * An overwrite needs no commit of the file system's journal.
   */
  void writeSectorFile(Path file, ByteBuffer content) throws IOException {
    if (!Files.exists(file)) {
      replaceFile(file, content);
      return;
    }
    try (FileChannel channel = FileChannel.open(file, WRITE)) {
      writeFully(file, channel, content, 0);
      syncData(file, channel);
    }
  }

  /** Reads a small file. Throws {@link DamagedDataException} if it opens but is unreadable. */
  public static byte[] readFile(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      return readFully(file, channel, 0, Math.toIntExact(channel.size())).array();
    }
  }

  static ByteBuffer readFully(Path file, FileChannel channel, long offset, int length)
      throws IOException {
    ByteBuffer data = ByteBuffer.allocate(length);
    while (data.position() < length) {
      data.limit(Math.min(length, data.position() + MAX_READ_BYTES));
      if (readBlock(file, channel, data, offset + data.position()) < 0) {
        throw new DamagedDataException(file, "it ends before offset " + (offset + length));
      }
    }
    return data.flip();
  }

  /** Reads the whole file, because a mapping reports an unreadable block with a signal. */
  static void checkIsReadable(Path file, FileChannel channel) throws IOException {
    ByteBuffer block = ByteBuffer.allocate(CHECK_BLOCK_BYTES);
    for (long offset = 0; readBlock(file, channel, block.clear(), offset) >= 0; ) {
      offset += block.position();
    }
  }

  /** A file that opens but cannot be read is damaged, as by a bad sector. */
  private static int readBlock(Path file, FileChannel channel, ByteBuffer data, long offset)
      throws IOException {
    try {
      return channel.read(data, offset);
    } catch (ClosedChannelException e) {
      throw e;
    } catch (IOException e) {
      throw new DamagedDataException(
          file, "the read at offset " + offset + " failed with '" + e.getMessage() + "'");
    }
  }

  static void deleteDurably(Path file) throws IOException {
    Files.delete(file);
    DurableFiles.syncParent(file);
  }

  /**
   * Durably deletes {@code file}, and returns the operation that frees its blocks. Open readers can
   * go on until then. That operation truncates the file in steps: with online discard, freeing 256
   * MiB at once delays every sync on the disk by 40 ms. See journal/raft-log-store.md.
   */
  static Operation unlinkFile(Path file) throws IOException {
    boolean hasOtherLink = (int) Files.getAttribute(file, "unix:nlink") > 1;
    FileChannel channel = FileChannel.open(file, WRITE);
    deleteDurably(file);
    return () -> {
      try (channel) {
        for (long size = channel.size(); size > SHRINK_STEP_BYTES && !hasOtherLink; ) {
          size -= SHRINK_STEP_BYTES;
          DurableFiles.syncChannel(channel.truncate(size), false);
        }
      }
    };
  }

  static void createDirectoriesDurably(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      createDirectoriesDurably(directory.resolve("..").toAbsolutePath().normalize());
      Files.createDirectories(directory);
      DurableFiles.syncParent(directory);
    }
  }

  /** Returns the files in {@code directory} whose names match {@code pattern}, sorted by name. */
  static List<Path> listFiles(Path directory, String pattern) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> file.getFileName().toString().matches(pattern)).sorted().toList();
    }
  }
}
