package dev.factd.client;

import dev.factd.client.internal.NodeConnection;
import dev.factd.protocol.Change;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One write and the state of its attempts. After submission, the I/O thread owns it. */
final class PendingWrite {
  final CompletableFuture<WriteResponse> future = new CompletableFuture<>();
  final long deadlineNanos;
  final List<String> keys;
  final int byteCount;

  /** Has its WriteId from the first attempt on. */
  WriteRequest request;

  long sequence;
  boolean overlapsEarlierWrite;

  /** Attempts that no node has definitely refused. Above 0, the write may have been applied. */
  int unresolvedAttemptCount;

  /** The node of the newest attempt. Null while the write waits for an attempt. */
  @Nullable NodeConnection node;

  /** The time of the newest attempt. */
  long sentNanos;

  @Nullable NodeConnection failedNode;
  @Nullable FactdException lastError;

  PendingWrite(WriteRequest request, long timeoutNanos) {
    this.request = request.toBuilder().clearId().build();
    this.byteCount = this.request.getSerializedSize();
    this.deadlineNanos = System.nanoTime() + timeoutNanos;
    this.keys = request.getChangesList().stream().map(PendingWrite::getKey).toList();
  }

  private static String getKey(Change change) {
    return switch (change.getChangeCase()) {
      case PUT -> change.getPut().getKey();
      case DELETE_EVIDENCE -> change.getDeleteEvidence();
      case REDEFINE_FACT -> change.getRedefineFact().getKey();
      case INVALIDATE_FACT -> change.getInvalidateFact();
      case DELETE_FACT -> change.getDeleteFact();
      case SET_FUNCTION_VERSION -> change.getSetFunctionVersion().getFunction();
      case SET_HOLD_POLICY -> change.getSetHoldPolicy().getPrefix();
      case CHANGE_NOT_SET -> "";
    };
  }
}
