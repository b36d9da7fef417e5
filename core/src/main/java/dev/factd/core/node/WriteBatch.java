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
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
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
    final int index;

    Call(int index) {
      this.index = index;
    }

    @Override
    public boolean isCancelled() {
      return cancellation.isCancelled();
    }

    @Override
    public void completeWrite(WriteResponse response) {
      endedIndexes.add(index);
      endedResponses.add(response);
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
  private final Executor executor;
  private final Consumer<WriteResponses> sink;
  private final CoalescedTask flush;
  private final List<FlatWrite> writes = new ArrayList<>();
  // By the index of a write. They do not change after the start.
  private final LongArrayList sequences = new LongArrayList();
  private final LongArrayList requestByteCounts = new LongArrayList();
  private final List<MemorySize> growths = new ArrayList<>();
  private final CompletableFuture<Void> firstResponse = new CompletableFuture<>();
  // The writes that have ended since the last flush.
  private IntArrayList endedIndexes = new IntArrayList();
  private List<WriteResponse> endedResponses = new ArrayList<>();

  WriteBatch(
      int nodeId,
      EventLoop loop,
      Cancellation cancellation,
      Releaser releaser,
      Executor executor,
      Consumer<WriteResponses> sink) {
    this.nodeId = nodeId;
    this.cancellation = cancellation;
    this.releaser = releaser;
    this.executor = executor;
    this.sink = sink;
    flush = new CoalescedTask(loop, this::flushResponses);
  }

  boolean isEmpty() {
    return writes.isEmpty();
  }

  void addWrite(FlatWrite write, long requestBytes, MemorySize growth) {
    writes.add(write);
    sequences.add(write.getId().getSequence());
    requestByteCounts.add(requestBytes);
    growths.add(growth);
  }

  /** Passes each write on, and keeps none. The result completes with the first response. */
  CompletableFuture<Void> startWrites(BiConsumer<FlatWrite, WriteCaller> submitter) {
    for (int index = 0; index < writes.size(); index++) {
      submitter.accept(writes.get(index), new Call(index));
    }
    writes.clear();
    return firstResponse;
  }

  /** Fails the writes that have not started. Only the thread that owns the batch may call it. */
  void refuseWrites(RequestException error) {
    WriteResponses.Builder refusals = WriteResponses.newBuilder();
    for (int index = 0; index < writes.size(); index++) {
      releaser.releaseWrites(requestByteCounts.getLong(index), growths.get(index));
      refusals.addResponses(createRefusal(nodeId, sequences.getLong(index), error));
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
    IntArrayList indexes = endedIndexes;
    List<WriteResponse> responses = endedResponses;
    endedIndexes = new IntArrayList();
    endedResponses = new ArrayList<>();
    long requestBytes = 0;
    MemorySize growth = MemorySize.ZERO;
    for (int position = 0; position < indexes.size(); position++) {
      requestBytes += requestByteCounts.getLong(indexes.getInt(position));
      growth = growth.plus(growths.get(indexes.getInt(position)));
    }
    releaser.releaseWrites(requestBytes, growth);
    executor.execute(() -> sendResponses(indexes, responses));
    firstResponse.complete(null);
  }

  private void sendResponses(IntArrayList indexes, List<WriteResponse> responses) {
    WriteResponses.Builder message = WriteResponses.newBuilder();
    for (int position = 0; position < indexes.size(); position++) {
      message.addResponses(
          responses.get(position).toBuilder()
              .setSequence(sequences.getLong(indexes.getInt(position)))
              .setNodeId(nodeId));
    }
    sink.accept(message.build());
  }
}
