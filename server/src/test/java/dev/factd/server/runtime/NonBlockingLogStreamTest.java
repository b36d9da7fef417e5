package dev.factd.server.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class NonBlockingLogStreamTest {
  @Test
  void blockedOutputDropsAndCountsLinesInsteadOfBlockingTheCaller() {
    CompletableFuture<Void> unblocking = new CompletableFuture<>();
    ByteArrayOutputStream pipe =
        new ByteArrayOutputStream() {
          @Override
          public synchronized void write(byte[] bytes, int offset, int length) {
            unblocking.join();
            super.write(bytes, offset, length);
          }
        };
    NonBlockingLogStream stream = new NonBlockingLogStream(new PrintStream(pipe, true, UTF_8), 14);
    PrintStream log = new PrintStream(stream, true, UTF_8);

    for (int number = 1; number <= 5; number++) {
      log.println("line " + number);
    }
    unblocking.complete(null);
    do {
      stream.drainBuffer();
    } while (!pipe.toString(UTF_8).contains("line 2"));
    stream.drainBuffer();
    log.println("line 6");
    stream.drainBuffer();

    assertThat(pipe.toString(UTF_8).lines())
        .containsExactly(
            "line 1",
            "line 2",
            "Dropped 3 log lines, because standard error was blocked",
            "line 6");
  }
}
