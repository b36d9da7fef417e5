package dev.factd.client;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.factd.client.internal.NodeConnection;
import dev.factd.protocol.Change;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.Limits;
import dev.factd.protocol.Topology;
import dev.factd.protocol.WriteId;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends writes to the root leader. Every attempt of a write has the same WriteId, and the ids keep
 * the writes of a key in the order of their submission.
 */
final class WritePipeline extends Pipeline<WriteResponse, PendingWrite> {
  /** A slower write may wait for a deposed leader, so the topology is polled frequently. */
  private static final Duration SLOW_WRITE_TIME = Duration.ofMillis(100);

  private static final int MAX_BATCH_SIZE = 1024;
  private static final int MAX_WINDOW_SIZE = 4096;
  private static final long MAX_PENDING_BYTES = 256L << 20;

  /** Reserved for the WriteId. */
  static final int ID_BYTES = 64;

  private final long clientId = new SecureRandom().nextLong() | 1;
  final WriteBacklog backlog;
  private final Map<NodeConnection, WriteStream> streams = new HashMap<>();
  final WritePredecessors predecessors = new WritePredecessors();
  private final KeyLocks locks;
  private final AbandonedWrites abandonedWrites;
  private final WriteOverlaps overlaps = new WriteOverlaps();

  final WritePacer pacer = new WritePacer();

  private long nextSequence = 1;
  private boolean isHoldTimerSet;

  /** The last known root leader; -1 before the first. */
  private int leaderId = -1;

  private long leaderChangeNanos = System.nanoTime();

  WritePipeline(Context context, AbandonedWrites abandonedWrites) {
    super(context, new Policy(MAX_BATCH_SIZE, MAX_WINDOW_SIZE, SLOW_WRITE_TIME, true));
    locks = context.locks();
    backlog = new WriteBacklog(context.maxPendingCount());
    this.abandonedWrites = abandonedWrites;
  }

  /** One thread at a time may call it, so that locks and sequences have the same order. */
  CompletableFuture<WriteResponse> submitWrite(PendingWrite write, long timeoutNanos) {
    FactdException error = validateWrite(write);
    if (error != null) {
      return CompletableFuture.failedFuture(error);
    }
    write.locks = locks.requestSharedLocks(write.changedKeys);
    // A write that is ahead of the queue's end shares its batch with none that would advance with
    // it.
    Object batchKey = write.endOffset == 0 ? WriteRequest.class : write;
    if (backlog.addWrite(write) > MAX_PENDING_BYTES) {
      write.releaseLocks();
      write.completeExceptionally(
          new RetryableException(
              ErrorCode.ERROR_CODE_OVERLOADED,
              "unfinished writes exceed " + MAX_PENDING_BYTES + " bytes"));
    } else if (pendingCalls.addCall(write, batchKey, timeoutNanos)) {
      return write;
    }
    backlog.removeWrite(write);
    return write;
  }

  /**
   * Gives a write whose base revision has expired a new id. Returns false if that would defeat the
   * deduplication of an applied attempt, or overtake a later write.
   */
  boolean renewId(PendingWrite write) {
    if (write.sequence == 0
        || write.mayBeApplied()
        || overlaps.hasLaterWrite(write)
        || predecessors.hasLaterBarrier(write)) {
      return false;
    }
    unregisterWrite(write, false);
    registerWrite(write);
    return true;
  }

  void removeStream(WriteStream stream) {
    streams.remove(stream.getNode());
  }

  @Override
  void handleSubmissions() {
    long nowNanos = System.nanoTime();
    long delayNanos =
        pacer.computeDelayNanos(
            backlog.getUnfinishedCount(), pendingCalls.getShortestTimeoutNanos(), nowNanos);
    if (delayNanos <= 0 || cluster.isClosed() || pendingCalls.hasFullBatch()) {
      sendSubmissions();
    } else if (!isHoldTimerSet) {
      isHoldTimerSet = true;
      pendingCalls.recordHold(nowNanos + delayNanos);
      cluster.schedule(this::handleHoldTimer, delayNanos);
    }
  }

  private void handleHoldTimer() {
    isHoldTimerSet = false;
    sendSubmissions();
  }

  @Override
  public void onChange() {
    updateLeader();
    super.onChange();
  }

  private void updateLeader() {
    Topology topology = cluster.getTopology();
    if (topology.hasRootLeader() && topology.getRootLeader() != leaderId) {
      leaderId = topology.getRootLeader();
      leaderChangeNanos = System.nanoTime();
    }
  }

  @Override
  void acceptCalls(Batch<PendingWrite> batch, List<PendingWrite> writes) {
    // onChange follows a topology in a later task, and would make these writes look misrouted.
    updateLeader();
    pacer.recordSend(System.nanoTime());
    for (PendingWrite write : writes) {
      write.batch = batch;
      registerWrite(write);
    }
  }

  @Override
  Function<PendingWrite, NodeConnection> createRouter(List<NodeConnection> rankedNodes) {
    NodeConnection leader = cluster.findNode(leaderId);
    return leader != null && rankedNodes.contains(leader)
        ? write -> leader
        : super.createRouter(rankedNodes);
  }

  @Override
  void sendAttempt(Attempt<PendingWrite> attempt, List<PendingWrite> writes) {
    streams
        .computeIfAbsent(attempt.node, node -> new WriteStream(this, node))
        .sendAttempt(attempt, writes);
  }

  @Override
  boolean isMisrouted(Attempt<PendingWrite> attempt, long nowNanos) {
    if (nowNanos - attempt.sentNanos < SLOW_WRITE_TIME.toNanos()) {
      return false;
    }
    cluster.refreshTopology();
    return leaderChangeNanos - attempt.sentNanos > 0;
  }

  @Override
  void releaseCall(PendingWrite write, boolean isOutcomeUnknown) {
    backlog.removeWrite(write);
    if (isOutcomeUnknown) {
      abandonedWrites.addWrite(write.request);
    }
    runOnIoThread(() -> unregisterWrite(write, isOutcomeUnknown));
  }

  private static @Nullable FactdException validateWrite(PendingWrite write) {
    FactdException error =
        Failures.validateSize("write", write.byteCount + ID_BYTES, Limits.MAX_REQUEST_BYTES);
    if (error == null
        && (!write.conditionKeys.isEmpty()
            || write.request.getChangesList().stream().anyMatch(Change::hasRedefineFact))) {
      error = Failures.validateTexts(write.request); // Other changes have no text but their key.
    }
    // An empty hold policy prefix is valid, and the server rejects other empty keys.
    return error != null
        ? error
        : Failures.validateKeys(Iterables.filter(write.keys, key -> !key.isEmpty()));
  }

  /**
   * Sets the id. Its base revision precedes every later write, so the retry history either has that
   * write or refuses this one, however long this one waits.
   */
  private void registerWrite(PendingWrite write) {
    write.sequence = nextSequence++;
    WriteId.Builder id =
        WriteId.newBuilder()
            .setClientId(clientId)
            .setSequence(write.sequence)
            .setBaseRevision(cluster.getRevision())
            .setOverlapsEarlierWrite(overlaps.addWrite(write));
    write.request = write.request.toBuilder().setId(id).build();
    predecessors.addWrite(write);
  }

  private void unregisterWrite(PendingWrite write, boolean isOutcomeUnknown) {
    if (write.sequence == 0) {
      return;
    }
    overlaps.removeWrite(write, isOutcomeUnknown);
    if (isOutcomeUnknown) {
      predecessors.recordAbandonedWrite(write);
    }
    List<PendingWrite> successors = predecessors.removeWrite(write);
    write.sequence = 0;
    if (!write.hasAnswer && !successors.isEmpty()) {
      cluster.execute(() -> releaseSuccessors(requireNonNull(write.batch), successors));
    }
  }

  /** The cluster may defer these writes for a failed one of {@code failedBatch}. */
  private void releaseSuccessors(Batch<PendingWrite> failedBatch, List<PendingWrite> successors) {
    FactdException error =
        new RetryableException(
            ErrorCode.ERROR_CODE_UNAVAILABLE,
            "timed out together with an earlier write of this client to the same key, with "
                + cluster.describeConnectivity());
    Set<PendingWrite> survivors =
        predecessors.cutChain(
            failedBatch,
            successors,
            System.nanoTime(),
            write -> pendingCalls.failCall(requireNonNull(write.batch), write, error));
    for (PendingWrite write : survivors) {
      // Any other has a retry queued.
      if (write.inFlightCount > 0 && !write.isFinished()) {
        sendCalls(requireNonNull(write.batch), List.of(write), AttemptHistory.EMPTY);
      }
    }
  }
}
