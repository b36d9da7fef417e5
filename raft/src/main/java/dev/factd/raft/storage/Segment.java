package dev.factd.raft.storage;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/**
 * One file of consecutive log records. One thread writes; any thread reads.
 *
 * <p>A sync marker, {@code salt ^ offset}, is written after each fdatasync has returned. An invalid
 * record before a marker was therefore durable and is damaged. One after the last marker is a torn
 * write that was never acknowledged.
 */
final class Segment implements Closeable {
  static final String NAME_PATTERN = "\\d{20}\\.segment";
  private static final int HEADER_BYTES =
      FileFormat.PREAMBLE_BYTES + 2 * Long.BYTES + Integer.BYTES;

  /** An fdatasync that allocates no block and changes no file size needs no journal commit. */
  private static final ByteBuffer ZEROS = ByteBuffer.allocateDirect(256 << 10);

  /** After a larger batch, writing zeros first would cost more than the journal commit. */
  private static final int MAX_PREALLOCATING_BATCH_BYTES = 32 << 10;

  private final Disk disk;
  private final Path file;
  private final FileChannel channel;
  private final long firstIndex;
  private final long salt;

  // Guarded by this.
  private int[] recordOffsets = new int[64];
  private int entryCount;

  // Invariant: endOffset <= fileSize, and the bytes between them are zero.
  private long endOffset = HEADER_BYTES;
  private long fileSize;

  /** The offset of the last sync marker that {@link #open} found, or the end of the header. */
  private long lastMarkerOffset = HEADER_BYTES;

  private Segment(Disk disk, Path file, FileChannel channel) throws IOException {
    this.disk = disk;
    this.file = file;
    this.channel = channel;
    ByteBuffer header =
        FileFormat.SEGMENT.readBlock(file, Disk.readFully(file, channel, 0, HEADER_BYTES));
    firstIndex = header.getLong();
    salt = header.getLong();
    fileSize = channel.size();
  }

  static Path resolveFile(Path directory, long firstIndex) {
    return directory.resolve(String.format(Locale.ROOT, "%020d.segment", firstIndex));
  }

  /** Atomically creates the file of a segment without entries. */
  static void createFile(Disk disk, Path file, long firstIndex) throws IOException {
    ByteBuffer header = FileFormat.SEGMENT.allocateBuffer(HEADER_BYTES - FileFormat.PREAMBLE_BYTES);
    header.putLong(firstIndex).putLong(ThreadLocalRandom.current().nextLong() | Long.MIN_VALUE);
    disk.replaceFile(file, FileFormat.appendChecksum(header).flip());
  }

  /** Verifies every record, and passes it to {@code visitor}, which must not keep its body. */
  static Segment open(Disk disk, Path file, Consumer<LogRecord> visitor) throws IOException {
    FileChannel channel = FileChannel.open(file, READ, WRITE);
    try (Arena arena = Arena.ofConfined()) {
      Segment segment = new Segment(disk, file, channel);
      Disk.checkIsReadable(file, channel);
      segment.scanRecords(
          channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena).asByteBuffer(),
          visitor);
      return segment;
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  private void scanRecords(ByteBuffer content, Consumer<LogRecord> visitor)
      throws DamagedDataException {
    int offset = HEADER_BYTES;
    while (true) {
      if (isSyncMarker(content, offset)) {
        lastMarkerOffset = offset;
        offset += Long.BYTES;
        continue;
      }
      int bodyOffset = offset + EntryCodec.HEADER_BYTES;
      if (bodyOffset > content.limit()) {
        break;
      }
      ByteBuffer header = content.slice(offset, EntryCodec.HEADER_BYTES);
      int length = EntryCodec.readBodyLength(header, getNextIndex(), content.limit() - bodyOffset);
      if (length < 0 || !EntryCodec.isIntact(header, content.slice(bodyOffset, length))) {
        break;
      }
      visitor.accept(EntryCodec.decodeRecord(header, content.slice(bodyOffset, length)));
      addRecordOffset(offset);
      offset = bodyOffset + length;
    }
    endOffset = offset;
    for (int laterOffset = offset; laterOffset < content.limit(); laterOffset++) {
      if (isSyncMarker(content, laterOffset)) {
        throw createDamageException(getNextIndex(), offset);
      }
    }
  }

  private boolean isSyncMarker(ByteBuffer content, int offset) {
    return offset + Long.BYTES <= content.limit() && content.getLong(offset) == (salt ^ offset);
  }

  long getFirstIndex() {
    return firstIndex;
  }

  synchronized long getNextIndex() {
    return firstIndex + entryCount;
  }

  long getUsedBytes() {
    return endOffset;
  }

  Path getFile() {
    return file;
  }

  /** Appends {@code entries} durably. {@code buffer} is empty before and after the call. */
  void appendEntries(List<LogRecord> entries, ByteBuffer buffer) throws IOException {
    long startOffset = endOffset;
    for (LogRecord entry : entries) {
      if (entry.index() != getNextIndex()) {
        throw new IOException(
            String.format(
                Locale.ROOT, "%s: expected entry %d, got %s", file, getNextIndex(), entry.index()));
      }
      addRecordOffset(Math.toIntExact(endOffset + buffer.position()));
      writeBuffered(EntryCodec.encodeHeader(entry), buffer);
      writeBuffered(entry.body(), buffer);
    }
    flushBuffer(buffer);
    if (endOffset + Long.BYTES > fileSize
        && endOffset - startOffset <= MAX_PREALLOCATING_BATCH_BYTES) {
      disk.writeFully(file, channel, ZEROS.duplicate(), endOffset);
      fileSize = endOffset + ZEROS.capacity();
    }
    syncAndMark();
  }

  /** Makes the intact records after the last sync marker durable, and drops a torn write. */
  void recoverTail() throws IOException {
    disk.rewriteRange(file, channel, lastMarkerOffset, endOffset);
    truncateFrom(getNextIndex());
  }

  /** Durably removes the entries from {@code nextIndex} on, and any torn write after the rest. */
  void truncateFrom(long nextIndex) throws IOException {
    synchronized (this) {
      if (nextIndex < getNextIndex()) {
        entryCount = (int) (nextIndex - firstIndex);
        endOffset = recordOffsets[entryCount];
      }
    }
    channel.truncate(endOffset);
    fileSize = endOffset;
    syncAndMark();
  }

  LogRecord readEntry(long index) throws IOException {
    int offset;
    synchronized (this) {
      offset = recordOffsets[(int) (index - firstIndex)];
    }
    ByteBuffer header = Disk.readFully(file, channel, offset, EntryCodec.HEADER_BYTES);
    long bodyOffset = (long) offset + EntryCodec.HEADER_BYTES;
    int length = EntryCodec.readBodyLength(header, index, channel.size() - bodyOffset);
    if (length >= 0) {
      ByteBuffer body = Disk.readFully(file, channel, bodyOffset, length);
      if (EntryCodec.isIntact(header, body)) {
        return EntryCodec.decodeRecord(header, body);
      }
    }
    throw createDamageException(index, offset);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private DamagedDataException createDamageException(long index, int offset) {
    return new DamagedDataException(
        file,
        String.format(Locale.ROOT, "entry %d at offset %d fails its checksum", index, offset));
  }

  private synchronized void addRecordOffset(int offset) {
    if (entryCount == recordOffsets.length) {
      recordOffsets = Arrays.copyOf(recordOffsets, 2 * entryCount);
    }
    recordOffsets[entryCount++] = offset;
  }

  private void syncAndMark() throws IOException {
    disk.syncLog(file, channel);
    writeAtEnd(ByteBuffer.allocate(Long.BYTES).putLong(0, salt ^ endOffset));
  }

  private void writeBuffered(ByteBuffer data, ByteBuffer buffer) throws IOException {
    for (int offset = 0; offset < data.limit(); ) {
      int length = Math.min(data.limit() - offset, buffer.remaining());
      buffer.put(data.slice(offset, length));
      offset += length;
      if (!buffer.hasRemaining()) {
        flushBuffer(buffer);
      }
    }
  }

  private void flushBuffer(ByteBuffer buffer) throws IOException {
    writeAtEnd(buffer.flip());
    buffer.clear();
  }

  private void writeAtEnd(ByteBuffer data) throws IOException {
    int length = data.remaining();
    disk.writeFully(file, channel, data, endOffset);
    endOffset += length;
    fileSize = Math.max(fileSize, endOffset);
  }
}
