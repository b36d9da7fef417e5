package dev.factd.client;

import dev.factd.client.internal.Failures;
import dev.factd.client.internal.NodeConnection;
import dev.factd.client.internal.NodeStream;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.FactdGrpc;
import dev.factd.protocol.LookupRequest;
import dev.factd.protocol.LookupResponse;
import dev.factd.protocol.LookupResult;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Batches lookups for one node, and matches results to them. I/O thread only. */
final class LookupStream extends NodeStream<LookupRequest, LookupResponse> {
  /** A result's id is the request number followed by this many bits of key index. */
  private static final int INDEX_BITS = 10;

  private static final int MAX_KEY_COUNT = 1 << INDEX_BITS;

  private final LookupPipeline pipeline;
  private final Map<LookupOptions, List<PendingLookup>> unsentLookups = new HashMap<>();

  /** By request number, oldest first. */
  private final Map<Long, Batch> batches = new LinkedHashMap<>();

  private long nextRequestNumber;

  private static final class Batch {
    final long requestNumber;
    final long sentNanos;

    /** An element is null once this stream has answered it. */
    final @Nullable PendingLookup[] lookups;

    int unansweredCount;

    Batch(long requestNumber, long sentNanos, List<PendingLookup> lookups) {
      this.requestNumber = requestNumber;
      this.sentNanos = sentNanos;
      this.lookups = lookups.toArray(new PendingLookup[0]);
      this.unansweredCount = lookups.size();
    }
  }

  LookupStream(LookupPipeline pipeline, NodeConnection node) {
    super(node, FactdGrpc.getStreamLookupsMethod());
    this.pipeline = pipeline;
  }

  void addLookup(PendingLookup lookup, long nowNanos) {
    LookupOptions options = lookup.getRemainingOptions(nowNanos);
    List<PendingLookup> lookups =
        unsentLookups.computeIfAbsent(options, unused -> new ArrayList<>());
    lookups.add(lookup);
    if (lookups.size() == MAX_KEY_COUNT) {
      sendBatch(options, unsentLookups.remove(options), nowNanos);
    }
  }

  void flush(long nowNanos) {
    unsentLookups.forEach((options, lookups) -> sendBatch(options, lookups, nowNanos));
    unsentLookups.clear();
  }

  void checkProgress(long nowNanos) {
    if (!batches.isEmpty()) {
      getNode().getHealth().checkProgress(nowNanos, batches.values().iterator().next().sentNanos);
    }
  }

  /** Visits the unfinished lookups that were sent here, and forgets batches that have none. */
  void forEachUnfinished(Consumer<PendingLookup> visitor) {
    batches
        .values()
        .removeIf(
            batch -> {
              boolean isFinished = true;
              for (PendingLookup lookup : batch.lookups) {
                if (lookup != null && !lookup.isFinished) {
                  visitor.accept(lookup);
                  isFinished &= lookup.isFinished;
                }
              }
              return isFinished;
            });
  }

  @Override
  protected void onResponse(LookupResponse response) {
    long nowNanos = System.nanoTime();
    Batch batch = null;
    long latencyNanos = Long.MAX_VALUE / 2;
    boolean hasAnswer = false;
    for (int position = 0; position < response.getResultsCount(); position++) {
      LookupResult result = response.getResults(position);
      boolean isAnswer = result.getStatus() != FactStatus.FACT_STATUS_REFUSED;
      hasAnswer |= isAnswer;
      long requestNumber = result.getId() >>> INDEX_BITS;
      if (batch == null || batch.requestNumber != requestNumber) {
        batch = batches.get(requestNumber);
        if (batch == null) {
          continue;
        }
        latencyNanos = Math.min(latencyNanos, nowNanos - batch.sentNanos);
      }
      int index = (int) result.getId() & (MAX_KEY_COUNT - 1);
      PendingLookup lookup = batch.lookups[index];
      if (lookup == null) {
        continue;
      }
      batch.lookups[index] = null;
      if (--batch.unansweredCount == 0) {
        batches.remove(requestNumber);
      }
      if (isAnswer) {
        pipeline.completeLookup(lookup, result);
      } else {
        pipeline.handleRefusal(lookup, getNode(), result);
      }
    }
    if (hasAnswer) {
      pipeline.recordLatency(latencyNanos);
      getNode().getHealth().recordResponse(nowNanos, latencyNanos);
    } else {
      getNode().getHealth().sendProbe();
    }
    pipeline.publishPendingCount();
  }

  @Override
  protected void onEnd(Status status) {
    pipeline.handleStreamEnd(this, Failures.createException(getNode().getAddress(), status));
  }

  private void sendBatch(LookupOptions options, List<PendingLookup> lookups, long nowNanos) {
    long requestNumber = nextRequestNumber++;
    LookupRequest.Builder request =
        LookupRequest.newBuilder()
            .setFirstId(requestNumber << INDEX_BITS)
            .setWaitMs(options.waitMillis())
            .setIncludeStaleValue(options.includeStaleValue());
    for (PendingLookup lookup : lookups) {
      request.addKeys(lookup.key);
    }
    batches.put(requestNumber, new Batch(requestNumber, nowNanos, lookups));
    sendRequest(request.build());
  }
}
