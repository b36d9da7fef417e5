package dev.factd.bench.sample;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** All samples of one format in a directory, memory-mapped. Thread-safe. */
public final class Samples<T> {
  private static final int SAMPLES_PER_CHUNK = 1 << 17;

  private final SampleFormat<T> format;
  private final List<ByteBuffer> chunks = new ArrayList<>();

  /** Ignores a file's incomplete last sample. */
  public Samples(Path directory, SampleFormat<T> format) throws IOException {
    this.format = format;
    long chunkBytes = (long) SAMPLES_PER_CHUNK * format.byteCount();
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(directory, "*" + format.fileSuffix())) {
      for (Path file : files) {
        try (FileChannel channel = FileChannel.open(file)) {
          for (long offset = 0; offset < channel.size(); offset += chunkBytes) {
            long length = Math.min(chunkBytes, channel.size() - offset);
            chunks.add(channel.map(FileChannel.MapMode.READ_ONLY, offset, length));
          }
        }
      }
    }
  }

  /** Returns a parallel stream. */
  public Stream<T> stream() {
    return chunks.parallelStream()
        .unordered()
        .mapMulti(
            (chunk, consumer) -> {
              ByteBuffer buffer = chunk.duplicate();
              while (buffer.remaining() >= format.byteCount()) {
                consumer.accept(format.decoder().apply(buffer));
              }
            });
  }
}
