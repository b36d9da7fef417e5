package dev.factd.simulation;

import static dev.factd.simulation.runtime.Invariant.P4_NOTICE_IS_DELIVERED;

import com.google.common.base.Throwables;
import dev.factd.core.api.RequestException;
import dev.factd.protocol.ErrorCode;
import dev.factd.simulation.client.ClientTransport;
import dev.factd.simulation.client.Workload;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** Checks that a restore or a recovery has interrupted the subscriptions, and recreates them. */
record Resynchronization(ClientTransport transport, Convergence convergence, Workload workload) {
  void run() {
    checkSubscriptionIsRefused();
    workload.resynchronizeSubscribers();
  }

  private void checkSubscriptionIsRefused() {
    AtomicBoolean hasRefusal = new AtomicBoolean();
    transport.retryCall(
        api ->
            api.subscribe(Workload.AUDIT_SUBSCRIPTION)
                .thenApply(_ -> false)
                .exceptionallyCompose(error -> matchRefusal(error, hasRefusal.get())),
        isRefused ->
            P4_NOTICE_IS_DELIVERED.check(
                isRefused, () -> "a subscription continues after the restore"));
    convergence.waitForCalls();
    hasRefusal.set(true);
  }

  /** Only a late attempt may expire: it can overlap the delete that follows the first refusal. */
  private static CompletableFuture<Boolean> matchRefusal(Throwable error, boolean isLate) {
    ErrorCode code =
        Throwables.getRootCause(error) instanceof RequestException exception
            ? exception.getDetail().getCode()
            : ErrorCode.ERROR_CODE_UNSPECIFIED;
    return code == ErrorCode.ERROR_CODE_RESYNCHRONIZATION_REQUIRED
            || (isLate && code == ErrorCode.ERROR_CODE_REQUEST_EXPIRED)
        ? CompletableFuture.completedFuture(true)
        : CompletableFuture.failedFuture(error);
  }
}
