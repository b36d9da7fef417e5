package dev.factd.server.grpc;

import java.io.Closeable;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/**
 * A backup's temporary file, which must not fill the disk: a node exits if it cannot write its log.
 *
 * @param freeBytes returns the free space on the file's disk
 */
record ScratchFile(Path path, LongSupplier freeBytes) implements Closeable {
  private static final long MAX_RESERVED_BYTES = 256 << 20;

  /** Returns a stream that calls {@link #checkFreeSpace} after each write of an array. */
  OutputStream openOutput() throws IOException {
    return new FilterOutputStream(Files.newOutputStream(path)) {
      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        out.write(bytes, offset, length);
        checkFreeSpace();
      }
    };
  }

  /** Throws unless as much space is free as the file takes, or {@link #MAX_RESERVED_BYTES}. */
  void checkFreeSpace() throws IOException {
    long reservedBytes = Math.min(Files.size(path), MAX_RESERVED_BYTES);
    if (freeBytes.getAsLong() < reservedBytes) {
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
