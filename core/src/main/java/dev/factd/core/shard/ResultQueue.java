package dev.factd.core.shard;

import dev.factd.protocol.ResultBatch;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Hands the workers' results to the {@link Committer} in bounded steps, so that lookups, watches,
 * applied entries and awaited results overtake a backlog. Only a lease's first result can overtake
 * others, which keeps the results of each lease in order.
 */
final class ResultQueue {
  private static final int STEP_SIZE = 16;

  private final ShardLeader leader;
  private final ArrayDeque<QueuedBatch> batches = new ArrayDeque<>();
  private final ArrayDeque<ActiveLease> awaitedLeases = new ArrayDeque<>();

  ResultQueue(ShardLeader leader) {
    this.leader = leader;
  }

  /** See {@link ShardLeader#receiveResults}. */
  void addBatch(WorkerSession session, ResultBatch batch, Consumer<ResultBatch> onDone) {
    if (batches.isEmpty()) {
      leader.execute(this::runStep);
    }
    QueuedBatch queued = new QueuedBatch(session, batch, onDone);
    batches.add(queued);
    for (int index = 0; index < batch.getResultsCount(); index++) {
      ActiveLease lease = leader.leases.find(batch.getTerm(), batch.getResults(index).getCounter());
      if (lease != null && lease.firstResultBatch == null) {
        lease.firstResultBatch = queued;
        lease.firstResultIndex = index;
        if (lease.task.priority == Task.AWAITED) {
          expediteResult(lease);
        }
      }
    }
  }

  /** Judges the lease's first result in the next step. Returns false if it is not queued. */
  boolean expediteResult(ActiveLease lease) {
    return lease.firstResultBatch != null
        && lease.firstResultBatch.hasResult(lease.firstResultIndex)
        && awaitedLeases.add(lease);
  }

  private void runStep() {
    for (int count = 0; count < STEP_SIZE && !batches.isEmpty(); ) {
      QueuedBatch queued = batches.remove();
      ResultBatch batch = queued.removeAll();
      leader.commits.receiveResults(queued.session, batch);
      queued.onDone.accept(ResultBatch.getDefaultInstance());
      count += batch.getResultsCount() + 1;
    }
    for (ActiveLease lease; (lease = awaitedLeases.poll()) != null; ) {
      QueuedBatch queued = lease.firstResultBatch;
      if (queued != null && queued.hasResult(lease.firstResultIndex)) {
        leader.commits.receiveResults(queued.session, queued.removeResult(lease.firstResultIndex));
      }
    }
    if (!batches.isEmpty()) {
      leader.execute(this::runStep);
    }
    leader.scheduler.grantLeases();
  }

  void stop() {
    for (QueuedBatch queued; (queued = batches.poll()) != null; ) {
      queued.onDone.accept(queued.removeAll());
    }
  }
}
