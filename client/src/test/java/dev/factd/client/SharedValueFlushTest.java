package dev.factd.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Two publishers of one client publish one key, and the node answers no write. */
class SharedValueFlushTest extends ClientTestBase {
  private static final Duration FLUSH_TIMEOUT = Duration.ofMillis(200);

  @Test
  void flushEndsIfNoOtherPublisherReplacesTheValue() {
    Publisher publisher = connectWithBacklog().withTimeout(FLUSH_TIMEOUT).createPublisher();
    var unused = publisher.publish("rate", ByteString.EMPTY);

    assertThat(startFlush(publisher)).succeedsWithin(Duration.ofSeconds(30));
  }

  @Test
  void flushEndsIfAnotherPublisherReplacesTheValue() {
    Publisher publisher;
    long startNanos;
    // After a stall of this thread, the value may have timed out before its replacement.
    do {
      FactdClient client = connectWithBacklog();
      startNanos = System.nanoTime();
      publisher = client.withTimeout(FLUSH_TIMEOUT).createPublisher();
      var unused = publisher.publish("rate", ByteString.EMPTY);
      unused = client.createPublisher().publish("rate", ByteString.EMPTY);
    } while (System.nanoTime() - startNanos > FLUSH_TIMEOUT.toNanos() / 4);

    CompletableFuture<Boolean> flush = startFlush(publisher);
    boolean hasEnded = flush.completeOnTimeout(false, 2, TimeUnit.SECONDS).join();

    assertThat(hasEnded).isTrue();
  }

  /** Returns a client with a timeout of an hour, whose next values of {@code rate} wait. */
  private FactdClient connectWithBacklog() {
    cluster.writes.setHandler(exchange -> {});
    FactdClient client =
        connectClient(cluster.getOptions(0).withPinned(true).withMaxPendingCount(2))
            .withTimeout(Duration.ofHours(1));
    var unused = client.createPublisher().publish("rate", ByteString.EMPTY);
    return client;
  }

  /** The result is true once the flush has returned or thrown. */
  private static CompletableFuture<Boolean> startFlush(Publisher publisher) {
    return CompletableFuture.runAsync(publisher::flush, task -> new Thread(task).start())
        .handle((result, error) -> true);
  }
}
