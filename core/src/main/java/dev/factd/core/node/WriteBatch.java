package dev.factd.core.node;

import dev.factd.core.api.Cancellation;
import dev.factd.core.api.CoalescedTask;
import dev.factd.core.api.EventLoop;
import dev.factd.core.api.RequestException;
import dev.factd.core.root.FlatWrite;
import dev.factd.core.root.WriteCaller;
import dev.factd.core.table.MemorySize;
import dev.factd.protocol.WriteResponse;
import dev.factd.protocol.WriteResponses;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Admitted writes of one message, which share their hand-offs. Those that end together share a
 * response, so a held write delays no other. One thread adds the writes; then the node loop owns
 * it.
 */
final class WriteBatch {
  /** Takes back what the admission of some writes has reserved. */
  interface Releaser {
    void releaseWrites(long requestBytes, MemorySize growth);
  }

  private final class Call implements WriteCaller {
    final long sequence;
    final long requestBytes;
    final MemorySize growth;

    Call(long sequence, long requestBytes, MemorySize growth) {
      this.sequence = sequence;
      this.requestBytes = requestBytes;
      this.growth = growth;
    }

    @Override
    public boolean isCancelled() {
      return cancellation.isCancelled();
    }

    @Override
    public void completeWrite(WriteResponse response) {
      responses.addResponses(response.toBuilder().setSequence(sequence).setNodeId(nodeId));
      endedRequestBytes += requestBytes;
      endedGrowth = growth.equals(MemorySize.ZERO) ? endedGrowth : endedGrowth.plus(growth);
      flush.queueRun();
    }

    @Override
    public void failWrite(RequestException error) {
      completeWrite(WriteResponse.newBuilder().setError(error.getDetail()).build());
    }
  }

  private final int nodeId;
  private final Cancellation cancellation;
  private final Releaser releaser;
  private final Consumer<WriteResponses> sink;
  private final CoalescedTask flush;
  private final List<FlatWrite> writes = new ArrayList<>();
  private final List<Call> calls = new ArrayList<>();
  private final CompletableFuture<Void> firstResponse = new CompletableFuture<>();
  private final WriteResponses.Builder responses = WriteResponses.newBuilder();
  private long endedRequestBytes;
  private MemorySize endedGrowth = MemorySize.ZERO;

  WriteBatch(
      int nodeId,
      EventLoop loop,
      Cancellation cancellation,
      Releaser releaser,
      Consumer<WriteResponses> sink) {
    this.nodeId = nodeId;
    this.cancellation = cancellation;
    this.releaser = releaser;
    this.sink = sink;
    flush = new CoalescedTask(loop, this::flushResponses);
  }

  boolean isEmpty() {
    return writes.isEmpty();
  }

  void addWrite(FlatWrite write, long requestBytes, MemorySize growth) {
    writes.add(write);
    calls.add(new Call(write.getId().getSequence(), requestBytes, growth));
  }

  /** Passes each write on, and keeps none. The result completes with the first response. */
  CompletableFuture<Void> startWrites(BiConsumer<FlatWrite, WriteCaller> submitter) {
    for (int index = 0; index < writes.size(); index++) {
      submitter.accept(writes.get(index), calls.get(index));
    }
    writes.clear();
    calls.clear();
    return firstResponse;
  }

  /** Fails the writes that have not started. Only the thread that owns the batch may call it. */
  void refuseWrites(RequestException error) {
    WriteResponses.Builder refusals = WriteResponses.newBuilder();
    for (Call call : calls) {
      releaser.releaseWrites(call.requestBytes, call.growth);
      refusals.addResponses(createRefusal(nodeId, call.sequence, error));
    }
    sink.accept(refusals.build());
  }

  static WriteResponse.Builder createRefusal(int nodeId, long sequence, RequestException error) {
    return WriteResponse.newBuilder()
        .setNodeId(nodeId)
        .setSequence(sequence)
        .setError(error.getDetail());
  }

  private void flushResponses() {
    releaser.releaseWrites(endedRequestBytes, endedGrowth);
    endedRequestBytes = 0;
    endedGrowth = MemorySize.ZERO;
    sink.accept(responses.build());
    responses.clear();
    firstResponse.complete(null);
  }
}
