package dev.factd.core.lookup;

import dev.factd.core.api.Cancellation;
import dev.factd.core.api.EventLoop;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.ErrorDetail;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.LookupRequest;
import dev.factd.protocol.LookupResponse;
import dev.factd.protocol.LookupResult;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The options, the deadline and the unsent results of one request. It does not keep the keys, since
 * one waiting key would retain them all. Runs on the connection's loop.
 */
final class LookupCall {
  static final int MAX_RESPONSE_BYTES = 2 << 20;

  static final ErrorDetail DEADLINE_ERROR =
      ErrorDetail.newBuilder()
          .setCode(ErrorCode.ERROR_CODE_UNAVAILABLE)
          .setMessage("the lookup's timeout ended before a barrier completed")
          .build();

  /** A key of this length takes about as much heap as the objects of its lookup. */
  private static final int KEY_LENGTH_PER_WEIGHT = 128;

  /** What each key counts toward the node's limits of keys. It is above 1 for long keys. */
  final int keyWeight;

  final boolean hasWait;
  final boolean includesStaleValue;
  final boolean includesRevisions;
  final long waitEndNanos;
  private final long maxStaleAgeMillis;
  private final long firstId;
  private final long arrivalNanos;
  private final long deadlineNanos;
  private final Cancellation cancellation;
  private final Consumer<LookupResponse> sink;
  private final int nodeId;
  private final EventLoop loop;
  private final LookupCounters counters;
  private final LookupResponse.Builder unsent = LookupResponse.newBuilder();
  private int unsentBytes;
  private int unsentValidCount;
  private int unsentWaitedCount;

  LookupCall(
      LookupRequest request,
      long readTimeoutNanos,
      Cancellation cancellation,
      Consumer<LookupResponse> sink,
      int nodeId,
      EventLoop loop,
      LookupCounters counters) {
    this.cancellation = cancellation;
    this.sink = sink;
    this.nodeId = nodeId;
    this.loop = loop;
    this.counters = counters;
    long totalLength = 0;
    for (int index = 0; index < request.getKeysCount(); index++) {
      totalLength += request.getKeys(index).length();
    }
    keyWeight =
        1 + (int) (totalLength / Math.max(1, request.getKeysCount()) / KEY_LENGTH_PER_WEIGHT);
    hasWait = request.getWaitMs() != 0;
    includesStaleValue = request.getIncludeStaleValue() || request.hasMaxStaleAgeMs();
    maxStaleAgeMillis =
        request.hasMaxStaleAgeMs()
            ? Integer.toUnsignedLong(request.getMaxStaleAgeMs())
            : Long.MAX_VALUE;
    includesRevisions = request.getIsConsistent();
    firstId = request.getFirstId();
    arrivalNanos = loop.getNanoTime();
    waitEndNanos = arrivalNanos + TimeUnit.MILLISECONDS.toNanos(request.getWaitMs());
    deadlineNanos =
        arrivalNanos + TimeUnit.MILLISECONDS.toNanos(getTimeoutMillis(request, readTimeoutNanos));
  }

  static long getTimeoutMillis(LookupRequest request, long readTimeoutNanos) {
    long maxMillis =
        Integer.toUnsignedLong(request.getWaitMs())
            + TimeUnit.NANOSECONDS.toMillis(readTimeoutNanos);
    return request.getTimeoutMs() == 0
        ? maxMillis
        : Math.min(maxMillis, Integer.toUnsignedLong(request.getTimeoutMs()));
  }

  /** Returns whether the caller no longer needs an answer. */
  boolean isExpired(long now) {
    return now - deadlineNanos >= 0 || cancellation.isCancelled();
  }

  /** Removes the parts of a shared result's stale value that this request has not asked for. */
  void filterStaleValue(LookupResult.Builder result) {
    if (!includesStaleValue) {
      result.clearStaleValue().clearStaleAgeMs();
    } else if ((result.hasStaleAgeMs() ? result.getStaleAgeMs() : Long.MAX_VALUE)
        > maxStaleAgeMillis) {
      result.clearStaleValue();
    }
  }

  boolean hasUnsentResults() {
    return unsent.getResultsCount() > 0;
  }

  void addResult(int index, LookupResult.Builder result, boolean hasWaitedForRepair) {
    unsent.addResults(result.setId(firstId + index).setNodeId(nodeId));
    if (result.getStatusValue() == FactStatus.FACT_STATUS_VALID_VALUE) {
      unsentValidCount++;
    } else {
      counters.countResults(result.getStatusValue(), 1);
    }
    unsentWaitedCount += hasWaitedForRepair ? 1 : 0;
    unsentBytes += result.getValue().size() + result.getStaleValue().size();
    if (unsentBytes > MAX_RESPONSE_BYTES) {
      sendResults();
    }
  }

  void addRefusal(int index, ErrorDetail error) {
    addResult(
        index,
        LookupResult.newBuilder().setErrorCode(error.getCode()).setMessage(error.getMessage()),
        false);
  }

  void sendResults() {
    if (!hasUnsentResults()) {
      return;
    }
    LookupResponse response = unsent.build();
    long durationNanos = loop.getNanoTime() - arrivalNanos;
    counters.countResults(FactStatus.FACT_STATUS_VALID_VALUE, unsentValidCount);
    counters.latency.recordDuration(durationNanos, response.getResultsCount() - unsentWaitedCount);
    counters.staleWait.recordDuration(durationNanos, unsentWaitedCount);
    unsent.clear();
    unsentBytes = 0;
    unsentValidCount = 0;
    unsentWaitedCount = 0;
    sink.accept(response);
  }
}
