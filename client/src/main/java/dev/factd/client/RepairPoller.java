package dev.factd.client;

import dev.factd.protocol.RepairProgress;
import dev.factd.protocol.WaitForRepairsRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Waits for repairs with a series of short calls, each of which can fail over to another node. */
final class RepairPoller {
  // Below the delay after which a read is hedged.
  private static final int POLL_WAIT_MILLIS = 20;

  private final Function<WaitForRepairsRequest, CompletableFuture<RepairProgress>> caller;
  private final WaitForRepairsRequest request;
  private final Duration timeout;
  private final long startNanos = System.nanoTime();
  private final CompletableFuture<RepairProgress> result = new CompletableFuture<>();

  RepairPoller(
      Function<WaitForRepairsRequest, CompletableFuture<RepairProgress>> caller,
      WaitForRepairsRequest request,
      Duration timeout) {
    this.caller = caller;
    this.request = request.toBuilder().setWaitMs(POLL_WAIT_MILLIS).build();
    this.timeout = timeout;
  }

  /** Cancelling the result stops the calls. */
  CompletableFuture<RepairProgress> start() {
    sendPoll();
    return result;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback passes every outcome to the result.
  private void sendPoll() {
    caller
        .apply(request)
        .whenComplete(
            (progress, error) -> {
              if (error != null) {
                result.completeExceptionally(error);
              } else if (progress.getIsDone()
                  || timeout.compareTo(Duration.ofNanos(System.nanoTime() - startNanos)) <= 0) {
                result.complete(progress);
              } else if (!result.isDone()) {
                sendPoll();
              }
            });
  }
}
