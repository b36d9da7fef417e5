package dev.factd.core.node;

import dev.factd.core.api.EventLoop;
import dev.factd.core.api.RequestException;
import dev.factd.core.placement.MembershipChanges;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.core.wire.PeerMessage;
import dev.factd.protocol.ChangeMembershipRequest;
import dev.factd.protocol.ErrorCode;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Sends an operator's request to the root leader until the layout reflects it. A late duplicate
 * cannot add a removed node again, because ids are never reused. Runs on the node loop.
 */
final class MembershipCalls {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long RESEND_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final EventLoop loop;
  private final Supplier<ClusterLayout> layoutSupplier;
  private final Consumer<PeerMessage> rootLeaderSender;

  MembershipCalls(
      EventLoop loop,
      Supplier<ClusterLayout> layoutSupplier,
      Consumer<PeerMessage> rootLeaderSender) {
    this.loop = loop;
    this.layoutSupplier = layoutSupplier;
    this.rootLeaderSender = rootLeaderSender;
  }

  /** Call it after a barrier, so that the request is validated against the current layout. */
  CompletableFuture<Void> startCall(ChangeMembershipRequest request) {
    CompletableFuture<Void> future = new CompletableFuture<>();
    loop.execute(() -> advanceCall(request, loop.getNanoTime() + TIMEOUT_NANOS, future));
    return future;
  }

  private void advanceCall(
      ChangeMembershipRequest request, long deadlineNanos, CompletableFuture<Void> future) {
    try {
      if (MembershipChanges.applyRequest(layoutSupplier.get(), request).isEmpty()) {
        future.complete(null);
      } else if (loop.getNanoTime() - deadlineNanos >= 0) {
        throw new RequestException(
            ErrorCode.ERROR_CODE_OUTCOME_UNKNOWN,
            "the root leader has not logged the membership change in time");
      } else {
        rootLeaderSender.accept(PeerMessage.newBuilder().setMembershipChange(request).build());
        loop.schedule(RESEND_NANOS, () -> advanceCall(request, deadlineNanos, future));
      }
    } catch (RequestException e) {
      future.completeExceptionally(e);
    }
  }
}
