package dev.factd.bench.sample;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/** Appends samples to a new file. Thread-safe. SIGKILL loses those since the last flush. */
public final class SampleWriter<T> implements AutoCloseable {
  private static final int BUFFERED_SAMPLE_COUNT = 2048;

  private final SampleFormat<T> format;
  private final ByteBuffer buffer;
  private final OutputStream output;

  public SampleWriter(Path directory, SampleFormat<T> format) throws IOException {
    this.format = format;
    buffer = ByteBuffer.allocate(BUFFERED_SAMPLE_COUNT * format.byteCount());
    output =
        new FileOutputStream(
            Files.createTempFile(directory, "samples-", format.fileSuffix()).toFile());
  }

  public synchronized void append(T sample) {
    format.encoder().accept(sample, buffer);
    if (!buffer.hasRemaining()) {
      flush();
    }
  }

  public synchronized void flush() {
    try {
      output.write(buffer.array(), buffer.arrayOffset(), buffer.position());
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot append to a sample file", e);
    }
    buffer.clear();
  }

  @Override
  public synchronized void close() throws IOException {
    try (output) {
      flush();
    }
  }
}
