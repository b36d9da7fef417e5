package dev.factd.core.shard;

import dev.factd.protocol.Result;
import dev.factd.protocol.ResultBatch;
import java.util.function.Consumer;

/**
 * Hands the workers' results to the {@link Committer} in bounded steps, so that lookups, watches,
 * applied entries and awaited results overtake a backlog.
 */
final class ResultQueue {
  private static final int STEP_SIZE = 16;

  private record Entry(WorkerSession session, ResultBatch batch, Consumer<Boolean> onDone) {}

  private final ShardLeader leader;
  private final StreamPriorityQueue<Entry> entries = new StreamPriorityQueue<>(Entry::session);

  ResultQueue(ShardLeader leader) {
    this.leader = leader;
  }

  /** See {@link ShardLeader#receiveResults}. */
  void addBatch(WorkerSession session, ResultBatch batch, Consumer<Boolean> onDone) {
    boolean isIdle = entries.isEmpty();
    if (isIdle) {
      leader.execute(this::runStep);
    }
    entries.add(new Entry(session, batch, onDone), !isIdle && isAwaited(batch));
  }

  private boolean isAwaited(ResultBatch batch) {
    for (Result result : batch.getResultsList()) {
      if (leader.leases.isAwaited(result.getCounter())) {
        return true;
      }
    }
    return false;
  }

  private void runStep() {
    for (int count = 0; count < STEP_SIZE && !entries.isEmpty(); ) {
      Entry entry = entries.remove();
      leader.commits.receiveResults(entry.session(), entry.batch());
      entry.onDone().accept(true);
      count += entry.batch().getResultsCount() + 1;
    }
    if (!entries.isEmpty()) {
      leader.execute(this::runStep);
    }
    leader.scheduler.grantLeases();
  }

  void stop() {
    while (!entries.isEmpty()) {
      entries.remove().onDone().accept(false);
    }
  }
}
