package dev.factd.client;

import static dev.factd.client.WriteTest.createError;
import static dev.factd.client.WriteTest.createOutcome;
import static dev.factd.client.WriteTest.respond;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.WriteOutcome;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A feed that does not wait for its answers recovers from an outage longer than its timeout. */
class FeedRecoveryTest extends ClientTestBase {
  private static final Duration TIMEOUT = Duration.ofSeconds(6);
  private static final int WRITES_PER_INTERVAL = 20;
  private static final long INTERVAL_MILLIS = 10;

  private final AsyncFactdClient client = connectPinnedClient().withTimeout(TIMEOUT).async();
  private final AtomicInteger answerCount = new AtomicInteger();
  private int writeCount;

  private void writeUntil(BooleanSupplier isDone, Duration maxDuration, Runnable answerListener)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    while (!isDone.getAsBoolean() && System.nanoTime() - startNanos < maxDuration.toNanos()) {
      for (int count = 0; count < WRITES_PER_INTERVAL; count++) {
        var unused = client.put("rate/" + writeCount++, ByteString.EMPTY).thenRun(answerListener);
      }
      Thread.sleep(INTERVAL_MILLIS);
    }
  }

  private void endOutage() {
    Executor hold = CompletableFuture.delayedExecutor(200, MILLISECONDS);
    cluster.writes.setHandler(
        exchange ->
            hold.execute(
                () -> respond(exchange, createOutcome(WriteOutcome.WRITE_OUTCOME_APPLIED))));
    cluster.isRefusingReads = false;
  }

  @Test
  void writesAreAnsweredAfterTheSendQueueHasGrownToTheirTimeout() throws Exception {
    // The refusals shrink the send window below the rate of the feed.
    AtomicInteger requestCount = new AtomicInteger();
    cluster.writes.setHandler(
        exchange -> {
          if (requestCount.getAndAdd(exchange.request().getRequestsCount()) < 4500) {
            respond(exchange, createError(ErrorCode.ERROR_CODE_OVERLOADED));
          }
        });
    writeUntil(() -> requestCount.get() >= 4500, TIMEOUT.multipliedBy(3), () -> {});
    cluster.isRefusingReads = true;
    writeUntil(() -> false, TIMEOUT.multipliedBy(2), () -> {});

    endOutage();
    writeUntil(
        () -> answerCount.get() > 1000, TIMEOUT.multipliedBy(4), answerCount::incrementAndGet);

    assertThat(answerCount).hasValueGreaterThan(1000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ERROR_CODE_UNAVAILABLE", "ERROR_CODE_OUTCOME_UNKNOWN"})
  void retriesThatAreAboutToTimeOutLeaveTheBudgetToLaterOnes(ErrorCode code) throws Exception {
    cluster.isRefusingReads = true;
    cluster.writes.setHandler(exchange -> respond(exchange, createError(code)));
    writeUntil(() -> false, TIMEOUT.plusSeconds(1), answerCount::incrementAndGet);
    // The first retry of a write needs no budget, so the last writes of the outage do not count.
    writeUntil(() -> false, Duration.ofMillis(500), () -> {});

    endOutage();
    writeUntil(() -> answerCount.get() > 100, TIMEOUT, () -> {});

    assertThat(answerCount).hasValueGreaterThan(100);
  }
}
