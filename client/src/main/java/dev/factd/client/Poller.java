package dev.factd.client;

import dev.factd.client.internal.Timers;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Waits with a series of short calls, each of which can fail over to another node. */
final class Poller<T> {
  private final Supplier<CompletableFuture<T>> caller;
  private final Predicate<T> isDone;
  private final Duration interval;
  private final Duration timeout;
  private final long startNanos = System.nanoTime();
  private final CompletableFuture<T> result = new CompletableFuture<>();

  Poller(
      Supplier<CompletableFuture<T>> caller,
      Predicate<T> isDone,
      Duration interval,
      Duration timeout) {
    this.caller = caller;
    this.isDone = isDone;
    this.interval = interval;
    this.timeout = timeout;
  }

  /** The result has the last response. Cancelling it stops the calls. */
  CompletableFuture<T> start() {
    sendPoll();
    return result;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback passes every outcome to the result.
  private void sendPoll() {
    caller
        .get()
        .whenComplete(
            (response, error) -> {
              if (error != null) {
                result.completeExceptionally(error);
              } else if (isDone.test(response)
                  || timeout.compareTo(Duration.ofNanos(System.nanoTime() - startNanos)) <= 0) {
                result.complete(response);
              } else if (!result.isDone()) {
                Timers.schedule(this::sendPoll, interval.toNanos());
              }
            });
  }
}
