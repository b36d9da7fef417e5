package dev.factd.raft.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import com.github.luben.zstd.util.Native;
import dev.factd.raft.stored.SnapshotMeta;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.apache.commons.io.input.BoundedInputStream;
import org.apache.commons.io.input.UnsynchronizedBufferedInputStream;
import org.apache.commons.io.output.CountingOutputStream;

/**
 * A snapshot file that was written or verified by this process: preamble, length of the metadata (4
 * bytes), metadata, one zstd frame, raw size (8) and the CRC32C of all earlier bytes (4).
 *
 * @param rawBytes the size of the state before compression
 */
public record SnapshotFile(
    Path path, SnapshotMeta meta, long fileBytes, long rawBytes, int checksum) {
  private static final int META_OFFSET = FileFormat.PREAMBLE_BYTES + Integer.BYTES;
  private static final int TRAILER_BYTES = Long.BYTES + Integer.BYTES;
  private static final int BUFFER_BYTES = 128 << 10;

  /** Takes a third of the CPU time of level 1, for 9% more bytes. See journal/raft-log-store.md. */
  private static final int COMPRESSION_LEVEL = -5;

  /** Bounds the dirty pages that an fdatasync of the log may have to wait for. */
  static final long SYNC_INTERVAL_BYTES = 1 << 20;

  /** Produces the uncompressed state. */
  public interface StateWriter {
    void writeTo(OutputStream output) throws IOException;

    /** While this is true, the writer does not wait for the syncs that bound the dirty pages. */
    default boolean isUrgent() {
      return false;
    }
  }

  /**
   * Extracts and loads the native zstd library, which would otherwise happen at the first snapshot.
   * It uses the first of {@code directories} that is writable and not mounted {@code noexec}.
   */
  public static void loadCompressionLibrary(List<Path> directories) throws IOException {
    List<String> errors = new ArrayList<>();
    for (Path directory : directories) {
      try {
        Native.load(directory.toFile());
        return;
      } catch (LinkageError e) {
        errors.add(e.getMessage());
      }
    }
    throw new IOException(
        "cannot load zstd from any of %s; set -Djava.io.tmpdir in FACTD_JAVA_OPTIONS to a writable directory that is not mounted noexec: %s"
            .formatted(directories, errors));
  }

  /** Writes {@code state} durably. */
  static SnapshotFile write(Disk disk, Path path, SnapshotMeta meta, StateWriter state)
      throws IOException {
    try (FileChannel channel = FileChannel.open(path, CREATE, WRITE, TRUNCATE_EXISTING)) {
      FileSink sink = new FileSink(disk, path, channel, state);
      sink.write(
          FileFormat.SNAPSHOT
              .allocateBuffer(Integer.BYTES)
              .putInt(meta.getSerializedSize())
              .array());
      sink.write(meta.toByteArray());
      CountingOutputStream rawOutput =
          new CountingOutputStream(new ZstdOutputStreamNoFinalizer(sink, COMPRESSION_LEVEL));
      try (OutputStream output = new BufferedOutputStream(rawOutput, BUFFER_BYTES)) {
        state.writeTo(output);
      }
      sink.write(ByteBuffer.allocate(Long.BYTES).putLong(rawOutput.getByteCount()).array());
      int checksum = (int) sink.checksum.getValue();
      sink.write(ByteBuffer.allocate(Integer.BYTES).putInt(checksum).array());
      DurableFiles.syncChannel(channel, false);
      return new SnapshotFile(path, meta, sink.writtenBytes, rawOutput.getByteCount(), checksum);
    }
  }

  /** Reads all of the file at {@code path} and checks it against its checksum. */
  static SnapshotFile verify(Path path) throws IOException {
    FileFormat.rejectNewerVersion(path);
    try (FileChannel channel = FileChannel.open(path, READ)) {
      long fileBytes = channel.size();
      if (fileBytes < META_OFFSET + TRAILER_BYTES) {
        throw new DamagedDataException(path, "it has only " + fileBytes + " bytes");
      }
      CRC32C checksum = new CRC32C();
      long checkedBytes = fileBytes - Integer.BYTES;
      for (long offset = 0; offset < checkedBytes; offset += BUFFER_BYTES) {
        int length = (int) Math.min(BUFFER_BYTES, checkedBytes - offset);
        checksum.update(Disk.readFully(path, channel, offset, length));
      }
      ByteBuffer trailer = Disk.readFully(path, channel, fileBytes - TRAILER_BYTES, TRAILER_BYTES);
      long rawBytes = trailer.getLong();
      if (trailer.getInt() != (int) checksum.getValue()) {
        throw new DamagedDataException(path, "it fails its checksum");
      }
      int metaBytes =
          Disk.readFully(path, channel, FileFormat.PREAMBLE_BYTES, Integer.BYTES).getInt();
      SnapshotMeta meta =
          SnapshotMeta.parseFrom(Disk.readFully(path, channel, META_OFFSET, metaBytes).array());
      return new SnapshotFile(path, meta, fileBytes, rawBytes, (int) checksum.getValue());
    }
  }

  /** Opens the decompressed state. */
  public InputStream openState() throws IOException {
    InputStream file = Files.newInputStream(path);
    long frameOffset = (long) META_OFFSET + meta.getSerializedSize();
    file.skipNBytes(frameOffset);
    InputStream frame =
        BoundedInputStream.builder()
            .setInputStream(file)
            .setMaxCount(fileBytes - frameOffset - TRAILER_BYTES)
            .get();
    // A state machine reads each record in several calls, and a lock would take a fifth of that.
    return new UnsynchronizedBufferedInputStream.Builder()
        .setInputStream(new ZstdInputStreamNoFinalizer(frame))
        .setBufferSize(BUFFER_BYTES)
        .get();
  }

  public long getIndex() {
    return meta.getLastIncludedIndex();
  }

  /** Appends to a file and computes its checksum. Closing it leaves the channel open. */
  private static final class FileSink extends OutputStream {
    private final Disk disk;
    private final Path path;
    private final FileChannel channel;
    private final StateWriter state;
    private final CRC32C checksum = new CRC32C();
    private long writtenBytes;
    private long syncedBytes;

    FileSink(Disk disk, Path path, FileChannel channel, StateWriter state) {
      this.disk = disk;
      this.state = state;
      this.path = path;
      this.channel = channel;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value});
    }

    @Override
    public void write(byte[] data, int offset, int length) throws IOException {
      checksum.update(data, offset, length);
      disk.writeFully(path, channel, ByteBuffer.wrap(data, offset, length), writtenBytes);
      writtenBytes += length;
      if (writtenBytes - syncedBytes >= SYNC_INTERVAL_BYTES && !state.isUrgent()) {
        DurableFiles.syncChannel(channel, false);
        syncedBytes = writtenBytes;
      }
    }
  }
}
