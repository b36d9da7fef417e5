package dev.factd.client;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import dev.factd.client.internal.NodeConnection;
import dev.factd.client.internal.NodeStream;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.ErrorDetail;
import dev.factd.protocol.FactdGrpc;
import dev.factd.protocol.Limits;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteRequests;
import dev.factd.protocol.WriteResponse;
import dev.factd.protocol.WriteResponses;
import io.grpc.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.TreeSet;

/** Encodes the writes for one node, and matches responses to them. I/O thread only. */
final class WriteStream extends NodeStream<WriteRequests, WriteResponses> {
  private static final int PROBE_INTERVAL_BYTES = WriteBacklog.MAX_UNRECEIVED_BYTES / 4;

  /** Further attempts wait outside gRPC's buffer, so that a write that times out is dropped. */
  private static final int MAX_BUFFERED_BYTES = 1 << 20;

  private record SentWrite(Attempt<PendingWrite> attempt, int index, PendingWrite write) {}

  private record UnsentAttempt(
      long offset, long number, Attempt<PendingWrite> attempt, List<PendingWrite> writes) {}

  private final WritePipeline pipeline;

  /** After a change of the leader, a write can have several attempts here. */
  private final ListMultimap<Long, SentWrite> writesBySequence = LinkedListMultimap.create();

  private final RefusalCache refusals = new RefusalCache(getAddress());
  private boolean hasResponded;

  private final TreeSet<UnsentAttempt> unsentAttempts =
      new TreeSet<>(
          Comparator.comparingLong(UnsentAttempt::offset).thenComparingLong(UnsentAttempt::number));

  private long attemptCount;

  /** The size of the writes since gRPC's buffer was last empty. */
  private long bufferedBytes;

  /** The {@code sentOffset} of each unanswered probe. Its response confirms held writes too. */
  private final Queue<Long> probeOffsets = new ArrayDeque<>();

  // The highest endOffset of the sent writes: now, and at the last probe.
  private long sentOffset;
  private long probedOffset;

  WriteStream(WritePipeline pipeline, NodeConnection node) {
    super(
        node,
        FactdGrpc.getStreamWritesMethod(),
        WriteRequests.newBuilder().setIsProbe(true).build());
    this.pipeline = pipeline;
  }

  void sendAttempt(Attempt<PendingWrite> attempt, List<PendingWrite> writes) {
    UnsentAttempt unsent =
        new UnsentAttempt(writes.get(0).endOffset, attemptCount++, attempt, writes);
    unsentAttempts.add(unsent);
    attempt.closeListener = () -> unsentAttempts.remove(unsent);
    sendQueuedAttempts();
  }

  @Override
  protected void onRequestsWritten() {
    sendQueuedAttempts();
  }

  private void sendQueuedAttempts() {
    while (!unsentAttempts.isEmpty()) {
      if (!hasBufferedRequests()) {
        bufferedBytes = 0;
      } else if (bufferedBytes >= MAX_BUFFERED_BYTES) {
        return;
      }
      UnsentAttempt unsent = requireNonNull(unsentAttempts.pollFirst());
      sendWrites(unsent.attempt(), unsent.writes());
      if (sentOffset - probedOffset >= PROBE_INTERVAL_BYTES) {
        sendProbe();
      }
    }
  }

  private void sendWrites(Attempt<PendingWrite> attempt, List<PendingWrite> writes) {
    List<Long> sequences = new ArrayList<>(writes.size());
    WriteRequests.Builder message = WriteRequests.newBuilder();
    int byteCount = 0;
    for (int index = 0; index < writes.size(); index++) {
      PendingWrite write = writes.get(index);
      if (write.recordChangeSent()) {
        write.wasSent = true;
        sequences.add(write.sequence);
        writesBySequence.put(write.sequence, new SentWrite(attempt, index, write));
        message.addRequests(pipeline.predecessors.createRequest(write));
        byteCount += write.byteCount;
        bufferedBytes += write.byteCount;
        sentOffset = Math.max(sentOffset, write.endOffset);
      }
      if (byteCount >= TARGET_MESSAGE_BYTES || index == writes.size() - 1) {
        sendRequest(
            message.setTimeoutMs(attempt.batch.getRemainingMillis(System.nanoTime())).build());
        message.clear();
        byteCount = 0;
      }
    }
    attempt.closeListener = () -> removeUnansweredWrites(attempt, sequences);
  }

  @Override
  protected boolean isInUse() {
    return !writesBySequence.isEmpty() || !unsentAttempts.isEmpty();
  }

  @Override
  protected void sendProbe() {
    probedOffset = sentOffset;
    probeOffsets.add(probedOffset);
    super.sendProbe();
  }

  @Override
  protected void onProbeResponse() {
    if (!probeOffsets.isEmpty()) {
      pipeline.backlog.recordReceipt(probeOffsets.remove());
    }
  }

  /** A probe before an answered write is answered too, though perhaps in a merged response. */
  private void recordReceipt(PendingWrite write) {
    pipeline.backlog.recordReceipt(write.endOffset);
    while (!probeOffsets.isEmpty() && probeOffsets.element() < write.endOffset) {
      probeOffsets.remove();
    }
  }

  @Override
  protected void onResponse(WriteResponses responses) {
    hasResponded = true;
    long nowNanos = System.nanoTime();
    for (WriteResponse response : responses.getResponsesList()) {
      pipeline.cluster.observeRevision(response.getRevision());
      List<SentWrite> candidates = writesBySequence.get(response.getSequence());
      if (candidates.isEmpty()) {
        continue;
      }
      // A response does not name its attempt. Only a failure of the newest one causes a retry.
      SentWrite sent = candidates.remove(candidates.size() - 1);
      recordReceipt(sent.write());
      if (response.getOutcome() == WriteOutcome.WRITE_OUTCOME_APPLIED
          || response.getOutcome() == WriteOutcome.WRITE_OUTCOME_CONDITION_FAILED) {
        getNode().getHealth().recordResponse(nowNanos, nowNanos - sent.attempt().sentNanos);
        sent.write().hasAnswer = true;
        if (response.getHeldMs() == 0) {
          pipeline.pacer.recordLatency(nowNanos - sent.attempt().sentNanos);
        }
        pipeline.handleAnswer(sent.attempt(), sent.index(), response, nowNanos);
      } else {
        pipeline.handleFailure(
            sent.attempt(), sent.index(), resolveFailure(sent, response), nowNanos);
      }
    }
  }

  @Override
  protected void onEnd(Status status) {
    pipeline.removeStream(this);
    long nowNanos = System.nanoTime();
    FactdException error = FactdException.fromStatus(status);
    // A node checks credentials before it reads the stream's first message.
    boolean isStreamRejected =
        !hasResponded && error.getCode() == ErrorCode.ERROR_CODE_ACCESS_DENIED;
    List<SentWrite> unanswered = List.copyOf(writesBySequence.values());
    writesBySequence.clear();
    for (SentWrite sent : unanswered) {
      if (isStreamRejected) {
        sent.write().recordChangeRefused();
      }
      pipeline.handleFailure(sent.attempt(), sent.index(), error, nowNanos);
    }
    for (UnsentAttempt unsent : List.copyOf(unsentAttempts)) {
      for (int index = 0; index < unsent.attempt().getCallCount(); index++) {
        pipeline.handleFailure(unsent.attempt(), index, error, nowNanos);
      }
    }
  }

  private void removeUnansweredWrites(Attempt<PendingWrite> attempt, List<Long> sequences) {
    if (!attempt.isAnswered()) {
      for (Long sequence : sequences) {
        writesBySequence.get(sequence).removeIf(sent -> sent.attempt().equals(attempt));
      }
    }
  }

  /** Records whether the attempt may have been applied, and returns its error. */
  private FactdException resolveFailure(SentWrite sent, WriteResponse response) {
    PendingWrite write = sent.write();
    ErrorDetail detail = response.getError();
    if (detail.getCode() != ErrorCode.ERROR_CODE_OUTCOME_UNKNOWN
        && response.getOutcome() != WriteOutcome.UNRECOGNIZED) {
      write.recordChangeRefused();
    }
    if (response.hasError()) {
      return refusals.getException(detail.getCode(), detail.getMessage());
    }
    return switch (response.getOutcome()) {
      case WRITE_OUTCOME_HISTORY_EXPIRED -> {
        FactdException error =
            refusals.getException(
                ErrorCode.ERROR_CODE_UNAVAILABLE,
                "base_revision "
                    + write.request.getId().getBaseRevision()
                    + " is older than the retry history");
        if (!pipeline.renewId(write)) {
          pipeline.pendingCalls.failCall(sent.attempt().batch, write, error);
        }
        yield error;
      }
      case WRITE_OUTCOME_HASH_COLLISION ->
          createRejection(
              "key '%s' has the same 62-bit hash as another stored key"
                  .formatted(
                      write.request.hasStage()
                          ? "#" + response.getFailedIndex()
                          : write.keys.get(response.getFailedIndex())));
      case WRITE_OUTCOME_INVALID_STAGE ->
          createRejection(
              "a part of the staged write has expired, or has a change that is invalid, no put or"
                  + " delete of evidence, or outside the token's prefixes");
      case WRITE_OUTCOME_TOO_MANY_HOLD_POLICIES ->
          createRejection(
              "the write would exceed the limit of %s hold policies"
                  .formatted(Limits.MAX_HOLD_POLICY_COUNT));
      case WRITE_OUTCOME_OTHER_ROLLOUT_UNFINISHED ->
          createRejection(
              "function '%s' has an unfinished rollout of another version, or one that has moved more than this percentage; complete or abort it first"
                  .formatted(write.keys.get(response.getFailedIndex())));
      case WRITE_OUTCOME_NO_UNFINISHED_ROLLOUT ->
          createRejection(
              "function '%s' has no unfinished rollout that the action applies to"
                  .formatted(write.keys.get(response.getFailedIndex())));
      default -> createRejection("unrecognized outcome " + response.getOutcomeValue());
    };
  }

  private static FactdException createRejection(String message) {
    return new PermanentException(ErrorCode.ERROR_CODE_FAILED_PRECONDITION, message);
  }
}
