package dev.factd.client;

import dev.factd.client.internal.NodeConnection;
import dev.factd.client.internal.NodeStream;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.FactdGrpc;
import dev.factd.protocol.LookupRequest;
import dev.factd.protocol.LookupResponse;
import dev.factd.protocol.LookupResult;
import io.grpc.Status;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Encodes the lookups for one node, and matches results to them. I/O thread only. */
final class LookupStream extends NodeStream<LookupRequest, LookupResponse> {
  /** A result's id is the request number followed by this many bits of key index. */
  private static final int INDEX_BITS = 10;

  static final int MAX_KEY_COUNT = 1 << INDEX_BITS;

  private final LookupPipeline pipeline;
  private final Map<Long, Attempt<PendingLookup>> attemptsByRequestNumber = new HashMap<>();
  private final RefusalCache refusals = new RefusalCache(getAddress());
  private long nextRequestNumber;

  LookupStream(LookupPipeline pipeline, NodeConnection node) {
    super(
        node,
        FactdGrpc.getStreamLookupsMethod(),
        LookupRequest.newBuilder().setIsProbe(true).build());
    this.pipeline = pipeline;
  }

  void sendAttempt(Attempt<PendingLookup> attempt, List<PendingLookup> lookups) {
    long requestNumber = nextRequestNumber++;
    attemptsByRequestNumber.put(requestNumber, attempt);
    attempt.closeListener = () -> attemptsByRequestNumber.remove(requestNumber);
    LookupOptions options = (LookupOptions) attempt.batch.options;
    if (attempt.history.attemptCount() > 0) {
      options = options.subtractWait(attempt.sentNanos - attempt.batch.startNanos);
    }
    LookupRequest.Builder request =
        options
            .createRequest()
            .setFirstId(requestNumber << INDEX_BITS)
            .setTimeoutMs(attempt.batch.getRemainingMillis(attempt.sentNanos));
    for (PendingLookup lookup : lookups) {
      request.addKeys(lookup.key);
    }
    sendRequest(request.build());
  }

  @Override
  protected boolean isInUse() {
    return !attemptsByRequestNumber.isEmpty();
  }

  @Override
  protected void onResponse(LookupResponse response) {
    long nowNanos = System.nanoTime();
    long latencyNanos = Long.MAX_VALUE / 2;
    boolean hasAnswer = false;
    long requestNumber = -1;
    Attempt<PendingLookup> attempt = null;
    for (LookupResult result : response.getResultsList()) {
      boolean isAnswer = result.getStatus() != FactStatus.FACT_STATUS_REFUSED;
      hasAnswer |= isAnswer;
      if (requestNumber != result.getId() >>> INDEX_BITS) {
        requestNumber = result.getId() >>> INDEX_BITS;
        attempt = attemptsByRequestNumber.get(requestNumber);
      }
      if (attempt == null) {
        continue;
      }
      latencyNanos = Math.min(latencyNanos, nowNanos - attempt.sentNanos);
      int index = (int) result.getId() & (MAX_KEY_COUNT - 1);
      if (isAnswer) {
        pipeline.handleAnswer(attempt, index, result, nowNanos);
      } else {
        FactdException error = refusals.getException(result.getErrorCode(), result.getMessage());
        pipeline.handleFailure(attempt, index, error, nowNanos);
      }
    }
    if (hasAnswer) {
      getNode().getHealth().recordResponse(nowNanos, latencyNanos);
      pipeline.postponeTick(getNode());
    }
    pipeline.recordResponse(nowNanos - latencyNanos);
  }

  @Override
  protected void onEnd(Status status) {
    pipeline.removeStream(this);
    long nowNanos = System.nanoTime();
    FactdException error = FactdException.fromStatus(status);
    for (Attempt<PendingLookup> attempt : List.copyOf(attemptsByRequestNumber.values())) {
      for (int index = 0; index < attempt.getCallCount(); index++) {
        pipeline.handleFailure(attempt, index, error, nowNanos);
      }
    }
  }
}
