package dev.factd.server.grpc;

import static dev.factd.raft.storage.DiskOperations.callTimed;
import static dev.factd.raft.storage.DiskOperations.runTimed;

import java.io.Closeable;
import java.io.FilterInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * A backup's temporary file, which must not fill the disk: a node exits if it cannot write its log.
 * Its operations are timed, because on an idle node no other one would show that the disk hangs.
 *
 * @param freeBytes returns the free space on the file's disk
 */
record ScratchFile(Path path, LongSupplier freeBytes) implements Closeable {
  private static final long MAX_RESERVED_BYTES = 256 << 20;

  /**
   * Returns a stream that calls {@link #checkFreeSpace} after each write of an array, and fails at
   * the first such write after {@code isCancelled} holds.
   */
  OutputStream openOutput(BooleanSupplier isCancelled) throws IOException {
    return new FilterOutputStream(callTimed(() -> Files.newOutputStream(path))) {
      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        if (isCancelled.getAsBoolean()) {
          throw new IOException("the call was cancelled");
        }
        runTimed(() -> out.write(bytes, offset, length));
        checkFreeSpace();
      }

      @Override
      public void close() throws IOException {
        runTimed(out::close);
      }
    };
  }

  InputStream openInput() throws IOException {
    return new FilterInputStream(callTimed(() -> Files.newInputStream(path))) {
      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        return callTimed(() -> in.read(bytes, offset, length));
      }
    };
  }

  /** Throws unless as much space is free as the file takes, or {@link #MAX_RESERVED_BYTES}. */
  void checkFreeSpace() throws IOException {
    long reservedBytes = Math.min(callTimed(() -> Files.size(path)), MAX_RESERVED_BYTES);
    if (callTimed(freeBytes::getAsLong) < reservedBytes) {
      throw new IOException(
          "it would leave less than " + reservedBytes + " bytes of free disk space for the logs");
    }
  }

  /** Deletes the file. */
  @Override
  public void close() throws IOException {
    Files.deleteIfExists(path);
  }
}
