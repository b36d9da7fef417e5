package dev.factd.core.root;

import dev.factd.core.api.RequestException;
import dev.factd.protocol.ErrorCode;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/** Requests that wait for barrier rounds, in arrival order. Runs on the node loop. */
final class WaiterQueue {
  /** {@code round} is the first round that may serve the request. */
  record Waiter(
      long round, long arrivalNanos, Runnable onSuccess, Consumer<RequestException> onFailure) {}

  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private final String timeoutMessage;

  WaiterQueue(String timeoutMessage) {
    this.timeoutMessage = timeoutMessage;
  }

  void addWaiter(Waiter waiter) {
    waiters.add(waiter);
  }

  boolean isEmpty() {
    return waiters.isEmpty();
  }

  void releaseWaiters(long completedRound) {
    while (!waiters.isEmpty() && waiters.getFirst().round() <= completedRound) {
      waiters.remove().onSuccess().run();
    }
  }

  /** Refuses the waiters that arrived before {@code cutoffNanos}. */
  void expireWaiters(long cutoffNanos) {
    while (!waiters.isEmpty() && cutoffNanos - waiters.getFirst().arrivalNanos() > 0) {
      refuseFirstWaiter(timeoutMessage);
    }
  }

  /** Refuses the waiters that {@code round} could have served. */
  void refuseWaiters(long round, String message) {
    while (!waiters.isEmpty() && waiters.getFirst().round() <= round) {
      refuseFirstWaiter(message);
    }
  }

  private void refuseFirstWaiter(String message) {
    waiters
        .remove()
        .onFailure()
        .accept(new RequestException(ErrorCode.ERROR_CODE_UNAVAILABLE, message));
  }
}
