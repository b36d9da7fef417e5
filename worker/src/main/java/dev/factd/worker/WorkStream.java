package dev.factd.worker;

import dev.factd.client.internal.NodeConnection;
import dev.factd.client.internal.NodeStream;
import dev.factd.protocol.FactdGrpc;
import dev.factd.protocol.ReadRequest;
import dev.factd.protocol.Result;
import dev.factd.protocol.ResultBatch;
import dev.factd.protocol.ResultKind;
import dev.factd.protocol.WorkRequest;
import dev.factd.protocol.WorkResponse;
import dev.factd.protocol.WorkerHello;
import io.grpc.Status;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Assembles the messages of one node's Work stream. I/O thread only. */
final class WorkStream extends NodeStream<WorkRequest, WorkResponse> {
  /** With the dispatcher's tick, this keeps the gap between messages under 100 ms. */
  static final long HEARTBEAT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(75);

  /** The silence after which the followers of a leader start an election. */
  private static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final int RESULT_OVERHEAD_BYTES = 64;
  private static final SecureRandom RANDOM = new SecureRandom();

  private record BatchKey(int shard, long term) {}

  /** Unfinished leases that this stream granted. */
  int leaseCount;

  private final Dispatcher dispatcher;
  private final WorkerHello hello;
  private final List<Task> unsentResults = new ArrayList<>();
  private final WorkRequest.Builder unsentRequest = WorkRequest.newBuilder();
  private int unsentBytes;
  private long sentNanos;

  /** Results and reads that the node has not answered. */
  private int unansweredCount;

  /** The last response, or the last request that found {@code unansweredCount} at 0. */
  private long progressNanos;

  WorkStream(Dispatcher dispatcher, NodeConnection node, WorkerHello hello, int slotCount) {
    super(node, FactdGrpc.getWorkMethod(), WorkRequest.newBuilder().setIsProbe(true).build());
    this.dispatcher = dispatcher;
    this.hello = hello.toBuilder().setSessionSecret(RANDOM.nextLong() | 1).build();
    unsentRequest.setHello(this.hello).setSlotCount(slotCount);
    sendMessage();
  }

  void addResult(Task task) {
    unsentResults.add(task);
    Result.Builder result = task.result;
    addUnsentItem(
        RESULT_OVERHEAD_BYTES
            + result.getValue().size()
            + result.getFailureMessage().length()
            + Integer.BYTES * result.getUnreadIndexesCount());
  }

  /** Releases a lease whose {@link Task#result} a slot thread may still be writing. */
  void addRelease(Task task) {
    unsentRequest
        .addResultsBuilder()
        .setShard(task.id.shard())
        .setTerm(task.id.term())
        .addResults(task.createResult(ResultKind.RESULT_KIND_RELEASE));
    addUnsentItem(RESULT_OVERHEAD_BYTES);
  }

  boolean hasUnansweredRequests() {
    return unansweredCount > 0;
  }

  void addRead(ReadRequest read) {
    unsentRequest.addReads(read);
    addUnsentItem(read.getSerializedSize());
  }

  void addStart(Task.Id id) {
    unsentRequest
        .addStartsBuilder()
        .setShard(id.shard())
        .setTerm(id.term())
        .setCounter(id.counter());
  }

  void sendSlotCount(int slotCount) {
    unsentRequest.setSlotCount(slotCount);
    sendMessage();
  }

  long getHeartbeatDelayNanos(long nowNanos) {
    return leaseCount == 0 ? Long.MAX_VALUE : sentNanos + HEARTBEAT_INTERVAL_NANOS - nowNanos;
  }

  void sendHeartbeatIfDue(long nowNanos) {
    if (getHeartbeatDelayNanos(nowNanos) <= 0) {
      sendMessage();
    }
  }

  /** Whether the node owes an answer and is silent, so that its shards may have new leaders. */
  boolean isStalled(long nowNanos) {
    return unansweredCount > 0 && nowNanos - progressNanos > STALL_NANOS;
  }

  void flush() {
    if (unsentBytes > 0) {
      sendMessage();
    }
  }

  @Override
  protected WorkRequest createResumeRequest() {
    return WorkRequest.newBuilder().setResume(hello).build();
  }

  @Override
  protected void onResponse(WorkResponse response) {
    if (response.getIsMoved()) {
      drainCurrentCall();
    }
    progressNanos = System.nanoTime();
    unansweredCount -= response.getReadsCount();
    response.getOutcomesList().forEach(batch -> unansweredCount -= batch.getCountersCount());
    dispatcher.handleResponse(this, response);
  }

  @Override
  protected void onEnd(Status status) {
    dispatcher.handleStreamEnd(this, status);
  }

  private void addUnsentItem(int byteCount) {
    if (unansweredCount++ == 0) {
      progressNanos = System.nanoTime();
    }
    unsentBytes += byteCount;
    if (unsentBytes >= TARGET_MESSAGE_BYTES) {
      sendMessage();
    }
  }

  private void sendMessage() {
    sentNanos = System.nanoTime();
    Map<BatchKey, ResultBatch.Builder> batches = new HashMap<>();
    for (Task task : unsentResults) {
      if (!task.result.getIsRetry()) {
        task.result.setHeldMicros(TimeUnit.NANOSECONDS.toMicros(sentNanos - task.receivedNanos));
      }
      batches
          .computeIfAbsent(
              new BatchKey(task.id.shard(), task.id.term()),
              key -> ResultBatch.newBuilder().setShard(key.shard()).setTerm(key.term()))
          .addResults(task.result);
    }
    batches.values().forEach(unsentRequest::addResults);
    sendRequest(unsentRequest.setHeldLeaseCount(dispatcher.getHeldLeaseCount()).build());
    unsentResults.clear();
    unsentRequest.clear();
    unsentBytes = 0;
  }
}
