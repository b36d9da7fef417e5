package dev.factd.client;

import dev.factd.client.internal.Cluster;
import dev.factd.client.internal.Failures;
import dev.factd.client.internal.NodeConnection;
import dev.factd.client.internal.NodeStream;
import dev.factd.client.internal.PeriodicTask;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.FactdGrpc;
import dev.factd.protocol.Limits;
import dev.factd.protocol.Topology;
import dev.factd.protocol.WriteId;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteRequests;
import dev.factd.protocol.WriteResponse;
import dev.factd.protocol.WriteResponses;
import io.grpc.Status;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Batches writes on StreamWrites, and retries each with the same WriteId. Any thread may call
 * {@link #submitWrite}; the I/O thread owns the rest.
 */
final class WritePipeline implements Cluster.Listener {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(20);

  /** A slower write may wait for a deposed leader, so the topology is polled frequently. */
  private static final long SLOW_WRITE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final int MAX_MESSAGE_WRITE_COUNT = 1024;

  private final Cluster cluster;
  private final WriteAdmission admission;
  private final long clientId = new SecureRandom().nextLong() | 1;
  private final Queue<PendingWrite> submissions = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isDrainQueued = new AtomicBoolean();

  /** By sequence, in that order. */
  private final Map<Long, PendingWrite> writes = new LinkedHashMap<>();

  /** Those that wait for an earlier write; see {@link WriteOverlaps#followsBlindWrite}. */
  private final Set<PendingWrite> deferredWrites = new LinkedHashSet<>();

  private final Map<NodeConnection, WriteStream> streams = new HashMap<>();
  private final WriteOverlaps overlaps = new WriteOverlaps();
  private final PeriodicTask tickTask;
  private long nextSequence = 1;

  /** The last known root leader; empty before the first. */
  private List<Integer> leaderIds = List.of();

  private long leaderChangeNanos = System.nanoTime();

  WritePipeline(Cluster cluster, int maxPendingCount) {
    this.cluster = cluster;
    admission = new WriteAdmission(maxPendingCount);
    tickTask = new PeriodicTask(cluster, TICK_INTERVAL, this::tick);
  }

  CompletableFuture<WriteResponse> submitWrite(WriteRequest request, long timeoutNanos) {
    PendingWrite write = new PendingWrite(request, timeoutNanos);
    FactdException error = admission.admitWrite(write);
    if (error != null) {
      return CompletableFuture.failedFuture(error);
    }
    submissions.add(write);
    if (!isDrainQueued.getAndSet(true) && !cluster.execute(this::drainSubmissions)) {
      failSubmissions();
    }
    return write.future;
  }

  @Override
  public void onChange() {
    Topology topology = cluster.getTopology();
    if (topology.hasRootLeader() && !leaderIds.contains(topology.getRootLeader())) {
      leaderIds = List.of(topology.getRootLeader());
      leaderChangeNanos = System.nanoTime();
      tick();
    }
  }

  @Override
  public void onClose() {
    List.copyOf(writes.values()).forEach(write -> failWrite(write, Failures.createClosed()));
  }

  private void drainSubmissions() {
    if (cluster.isClosed()) {
      failSubmissions();
      return;
    }
    isDrainQueued.set(false);
    long nowNanos = System.nanoTime();
    NodeConnection node = chooseNode(null);
    for (PendingWrite write = submissions.poll(); write != null; write = submissions.poll()) {
      registerWrite(write);
      sendWrite(write, node, nowNanos);
    }
    streams.values().forEach(WriteStream::flush);
    tickTask.start();
  }

  private void failSubmissions() {
    isDrainQueued.set(false);
    for (PendingWrite write = submissions.poll(); write != null; write = submissions.poll()) {
      admission.releaseCapacity(write.byteCount);
      write.future.completeExceptionally(Failures.createClosed());
    }
  }

  private void registerWrite(PendingWrite write) {
    write.sequence = nextSequence++;
    write.overlapsEarlierWrite = overlaps.addWrite(write);
    writes.put(write.sequence, write);
  }

  private void unregisterWrite(PendingWrite write, boolean isOutcomeUnknown) {
    writes.remove(write.sequence);
    deferredWrites.remove(write);
    overlaps.removeWrite(write, isOutcomeUnknown);
  }

  private @Nullable NodeConnection chooseNode(@Nullable NodeConnection failedNode) {
    return cluster.hasTopology() ? cluster.chooseNode(leaderIds, failedNode) : null;
  }

  private void sendWrite(PendingWrite write, @Nullable NodeConnection node, long nowNanos) {
    if (node == null) {
      return;
    }
    if (overlaps.followsBlindWrite(write)) {
      deferredWrites.add(write);
      return;
    }
    deferredWrites.remove(write);
    if (!write.request.hasId()) {
      write.request =
          write.request.toBuilder()
              .setId(
                  WriteId.newBuilder()
                      .setClientId(clientId)
                      .setSequence(write.sequence)
                      .setBaseRevision(cluster.getRevision())
                      .setOverlapsEarlierWrite(write.overlapsEarlierWrite))
              .build();
    }
    write.node = node;
    write.sentNanos = nowNanos;
    write.unresolvedAttemptCount++;
    streams.computeIfAbsent(node, WriteStream::new).addWrite(write.request);
  }

  private void sendDeferredWrites() {
    for (PendingWrite write : List.copyOf(deferredWrites)) {
      sendWrite(write, chooseNode(null), System.nanoTime());
    }
    streams.values().forEach(WriteStream::flush);
  }

  private boolean tick() {
    long nowNanos = System.nanoTime();
    boolean isRejected = cluster.findRejection() != null;
    NodeConnection bestNode = chooseNode(null);
    for (PendingWrite write : List.copyOf(writes.values())) {
      NodeConnection node = write.node;
      if (isRejected || nowNanos - write.deadlineNanos >= 0) {
        failWrite(write, cluster.createTimeout(write.lastError));
      } else if (node == null) {
        cluster.refreshTopology();
        NodeConnection nextNode = chooseNode(write.failedNode);
        if (nextNode != null && write.isRetryWorthwhile(nextNode, nowNanos)) {
          sendWrite(write, nextNode, nowNanos);
        }
      } else if (nowNanos - write.sentNanos > SLOW_WRITE_NANOS) {
        cluster.refreshTopology();
        node.getHealth().checkProgress(nowNanos, write.sentNanos);
        boolean isMisrouted =
            node.getHealth().isUnresponsiveFor(SLOW_WRITE_NANOS, nowNanos)
                || leaderChangeNanos - write.sentNanos > 0;
        if (isMisrouted && bestNode != null && bestNode.isHealthy()) {
          sendWrite(write, bestNode, nowNanos);
        }
      }
    }
    streams.values().forEach(WriteStream::flush);
    return !writes.isEmpty();
  }

  private void handleResponse(PendingWrite write, NodeConnection node, WriteResponse response) {
    if (response.hasError()) {
      ErrorCode code = response.getError().getCode();
      if (code != ErrorCode.ERROR_CODE_OUTCOME_UNKNOWN) {
        write.unresolvedAttemptCount--;
      }
      handleFailure(
          write,
          node,
          Failures.createException(
              code, node.getAddress() + ": " + response.getError().getMessage()));
      return;
    }
    switch (response.getOutcome()) {
      case WRITE_OUTCOME_APPLIED, WRITE_OUTCOME_CONDITION_FAILED -> {
        unregisterWrite(write, false);
        admission.releaseCapacity(write.byteCount);
        write.future.complete(response);
      }
      case WRITE_OUTCOME_HISTORY_EXPIRED -> {
        write.unresolvedAttemptCount--;
        reissueWrite(write);
      }
      case WRITE_OUTCOME_HASH_COLLISION ->
          rejectWrite(
              write,
              "key '%s' has the same 64-bit hash as another stored key"
                  .formatted(write.keys.get(response.getFailedIndex())));
      case WRITE_OUTCOME_TOO_MANY_HOLD_POLICIES ->
          rejectWrite(
              write,
              "the write would exceed the limit of %s hold policies"
                  .formatted(Limits.MAX_HOLD_POLICY_COUNT));
      case WRITE_OUTCOME_UNSPECIFIED, UNRECOGNIZED ->
          failWrite(
              write,
              new UnknownOutcomeException("unrecognized outcome " + response.getOutcomeValue()));
    }
  }

  private void rejectWrite(PendingWrite write, String message) {
    write.unresolvedAttemptCount--;
    failWrite(write, new PermanentException(ErrorCode.ERROR_CODE_FAILED_PRECONDITION, message));
  }

  /** A new id would defeat deduplication of an applied attempt, or overtake a later write. */
  private void reissueWrite(PendingWrite write) {
    if (write.unresolvedAttemptCount > 0 || overlaps.hasLaterWrite(write)) {
      failWrite(
          write,
          new RetryableException(
              ErrorCode.ERROR_CODE_UNAVAILABLE,
              "base_revision "
                  + write.request.getId().getBaseRevision()
                  + " is older than the retry history"));
      return;
    }
    unregisterWrite(write, false);
    write.request = write.request.toBuilder().clearId().build();
    write.node = null;
    registerWrite(write);
    cluster.refreshTopology();
  }

  private void handleFailure(PendingWrite write, NodeConnection node, FactdException error) {
    write.lastError = error;
    if (error instanceof PermanentException) {
      failWrite(write, error);
    } else if (node.equals(write.node)) {
      write.node = null;
      write.failedNode = node;
      write.failureLatencyNanos = System.nanoTime() - write.sentNanos;
    }
  }

  private void failWrite(PendingWrite write, FactdException error) {
    boolean isOutcomeUnknown = write.unresolvedAttemptCount > 0;
    unregisterWrite(write, isOutcomeUnknown);
    admission.releaseCapacity(write.byteCount);
    write.future.completeExceptionally(
        isOutcomeUnknown
            ? new UnknownOutcomeException("the write may have been applied: " + error.getMessage())
            : error);
  }

  private final class WriteStream extends NodeStream<WriteRequests, WriteResponses> {
    private final WriteRequests.Builder unsentWrites = WriteRequests.newBuilder();
    private int unsentBytes;
    private boolean hasResponded;

    WriteStream(NodeConnection node) {
      super(node, FactdGrpc.getStreamWritesMethod());
    }

    void addWrite(WriteRequest request) {
      unsentWrites.addRequests(request);
      unsentBytes += request.getSerializedSize();
      if (unsentBytes >= TARGET_MESSAGE_BYTES
          || unsentWrites.getRequestsCount() == MAX_MESSAGE_WRITE_COUNT) {
        flush();
      }
    }

    void flush() {
      if (unsentBytes > 0) {
        sendRequest(unsentWrites.build());
        unsentWrites.clear();
        unsentBytes = 0;
      }
    }

    @Override
    protected void onResponse(WriteResponses responses) {
      hasResponded = true;
      for (WriteResponse response : responses.getResponsesList()) {
        cluster.observeRevision(response.getRevision());
        PendingWrite write = writes.get(response.getSequence());
        if (write != null) {
          handleResponse(write, getNode(), response);
        }
      }
      sendDeferredWrites();
    }

    @Override
    protected void onEnd(Status status) {
      streams.remove(getNode());
      FactdException error = Failures.createException(getNode().getAddress(), status);
      // A node checks credentials before it reads the stream's first message.
      boolean isStreamRejected =
          !hasResponded
              && (status.getCode() == Status.Code.UNAUTHENTICATED
                  || status.getCode() == Status.Code.PERMISSION_DENIED);
      for (PendingWrite write : List.copyOf(writes.values())) {
        if (getNode().equals(write.node)) {
          write.unresolvedAttemptCount -= isStreamRejected ? 1 : 0;
          handleFailure(write, getNode(), error);
        }
      }
    }
  }
}
