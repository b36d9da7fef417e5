package dev.factd.server.http;

import java.io.IOException;
import java.io.Writer;

/** Sends text in pieces of bounded size, so that no response is in memory as a whole. */
final class ChunkWriter extends Writer {
  private static final int MAX_CHUNK_LENGTH = 32 << 10;

  /** Receives each piece. Closing the writer gives the last one, which may be empty. */
  interface Sink {
    void sendChunk(String text, boolean isLast) throws IOException;
  }

  private final StringBuilder buffer = new StringBuilder();
  private final Sink sink;

  ChunkWriter(Sink sink) {
    this.sink = sink;
  }

  @Override
  public void write(char[] characters, int offset, int length) throws IOException {
    buffer.append(characters, offset, length);
    while (buffer.length() > MAX_CHUNK_LENGTH) {
      // Each piece is encoded by itself, so a surrogate pair stays together.
      int end =
          MAX_CHUNK_LENGTH - (Character.isLowSurrogate(buffer.charAt(MAX_CHUNK_LENGTH)) ? 1 : 0);
      sink.sendChunk(buffer.substring(0, end), false);
      buffer.delete(0, end);
    }
  }

  @Override
  public void flush() {}

  @Override
  public void close() throws IOException {
    sink.sendChunk(buffer.toString(), true);
  }
}
