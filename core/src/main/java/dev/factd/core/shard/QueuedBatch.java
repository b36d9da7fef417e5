package dev.factd.core.shard;

import dev.factd.protocol.ResultBatch;
import java.util.BitSet;
import java.util.function.Consumer;

/** A worker's results that wait in the {@link ResultQueue}. Each is removed once. */
final class QueuedBatch {
  final WorkerSession session;
  final Consumer<ResultBatch> onDone;
  private final BitSet isQueued = new BitSet();
  private ResultBatch batch;

  QueuedBatch(WorkerSession session, ResultBatch batch, Consumer<ResultBatch> onDone) {
    this.session = session;
    this.batch = batch;
    this.onDone = onDone;
    isQueued.set(0, batch.getResultsCount());
  }

  boolean hasResult(int index) {
    return isQueued.get(index);
  }

  ResultBatch removeResult(int index) {
    isQueued.clear(index);
    return batch.toBuilder().clearResults().addResults(batch.getResults(index)).build();
  }

  ResultBatch removeAll() {
    ResultBatch remaining = batch;
    if (isQueued.cardinality() < batch.getResultsCount()) {
      ResultBatch.Builder builder = batch.toBuilder().clearResults();
      isQueued.stream().forEach(index -> builder.addResults(batch.getResults(index)));
      remaining = builder.build();
    }
    isQueued.clear();
    // A renewed lease still refers to this object.
    batch = ResultBatch.getDefaultInstance();
    return remaining;
  }
}
