package dev.factd.server.runtime;

import dev.factd.raft.storage.DiskOperations;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** One file of a {@link FileNoticeLog}, and its index in memory. The log's lock guards it. */
final class NoticeSegment {
  private final Path path;

  /** Unlike a FileChannel, this is not closed when a reading thread is interrupted. */
  private final RandomAccessFile file;

  private final LongArrayList lastVersions = new LongArrayList();
  private final IntArrayList checksums = new IntArrayList();

  /** Chunk i occupies [offsets[i], offsets[i + 1]). */
  private final IntArrayList offsets = IntArrayList.of(0);

  private int firstRetainedIndex;

  NoticeSegment(Path path) {
    this.path = path;
    try {
      file = new RandomAccessFile(path.toFile(), "rw");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  int getFileSize() {
    return offsets.topInt();
  }

  long getLastVersion() {
    return lastVersions.topLong();
  }

  void appendChunk(long lastVersion, byte[] chunk) {
    try {
      file.seek(getFileSize());
      DiskOperations.runTimed(() -> file.write(chunk));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + path, e);
    }
    lastVersions.add(lastVersion);
    checksums.add(computeChecksum(chunk));
    offsets.add(getFileSize() + chunk.length);
  }

  byte @Nullable [] readChunkAfter(long version) {
    int index = findIndexAfter(version);
    if (index == lastVersions.size()) {
      return null;
    }
    byte[] chunk = new byte[offsets.getInt(index + 1) - offsets.getInt(index)];
    try {
      file.seek(offsets.getInt(index));
      file.readFully(chunk);
      if (computeChecksum(chunk) != checksums.getInt(index)) {
        throw new IOException("checksum mismatch at offset " + offsets.getInt(index));
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + path, e);
    }
    return chunk;
  }

  /** Returns the total length of the chunks that this call dropped. */
  int trimThrough(long version) {
    int previousOffset = offsets.getInt(firstRetainedIndex);
    firstRetainedIndex = findIndexAfter(version);
    return offsets.getInt(firstRetainedIndex) - previousOffset;
  }

  void deleteFile() {
    try {
      file.close();
      Files.delete(path);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private int findIndexAfter(long version) {
    int index =
        Arrays.binarySearch(
            lastVersions.elements(), firstRetainedIndex, lastVersions.size(), version);
    return index >= 0 ? index + 1 : -index - 1;
  }

  private static int computeChecksum(byte[] chunk) {
    CRC32C checksum = new CRC32C();
    checksum.update(chunk);
    return (int) checksum.getValue();
  }
}
