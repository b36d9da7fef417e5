package dev.factd.server.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.factd.core.api.Cancellation;
import dev.factd.core.api.NodeApi;
import dev.factd.protocol.SystemKeys;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import dev.factd.server.security.AuthorizedNode;
import dev.factd.server.security.Caller;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Administrative writes while nobody reads the node's standard error. */
class BlockedAuditLogTest {
  private static final int BUFFER_BYTES = 16 << 10;

  @Test
  void fewAppliedWritesHaveTheirAuditLines() {
    assertThat(countUnauditedWrites(10)).isZero();
  }

  @Test
  void manyAppliedWritesHaveTheirAuditLines() {
    long unauditedCount = countUnauditedWrites(500);

    assertThat(unauditedCount).isZero();
  }

  private static long countUnauditedWrites(int writeCount) {
    CompletableFuture<Void> unblocking = new CompletableFuture<>();
    ByteArrayOutputStream pipe =
        new ByteArrayOutputStream() {
          @Override
          public synchronized void write(byte[] bytes, int offset, int length) {
            unblocking.join();
            super.write(bytes, offset, length);
          }
        };
    CompletableFuture<Void> flushed = new CompletableFuture<>();
    PrintStream output =
        new PrintStream(pipe, false, UTF_8) {
          @Override
          public void flush() {
            flushed.complete(null);
          }
        };
    NonBlockingLogStream stream = new NonBlockingLogStream(output, BUFFER_BYTES);
    PrintStream originalError = System.err;
    System.setErr(new PrintStream(stream, false, UTF_8));
    int appliedCount;
    try {
      appliedCount = writeGuards(writeCount);
    } finally {
      System.setErr(originalError);
      unblocking.complete(null);
    }
    stream.drainBuffer();
    flushed.join(); // The drain may time out on a busy machine.
    return appliedCount
        - pipe.toString(UTF_8).lines().filter(line -> line.contains("audited/")).count();
  }

  /** Returns the number of writes that reach the node. */
  private static int writeGuards(int writeCount) {
    AtomicInteger appliedCount = new AtomicInteger();
    NodeApi node =
        Reflection.newProxy(
            NodeApi.class,
            (_, _, _) -> {
              appliedCount.incrementAndGet();
              return CompletableFuture.completedFuture(WriteResponse.getDefaultInstance());
            });
    for (int index = 0; index < writeCount; index++) {
      WriteRequest.Builder request = WriteRequest.newBuilder();
      request.addChangesBuilder().setDeleteEvidence(SystemKeys.GUARD_PREFIX + "audited/" + index);
      var _ = new AuthorizedNode(node, Caller.ANONYMOUS).write(request.build(), Cancellation.NONE);
    }
    return appliedCount.get();
  }
}
