package dev.factd.core.shard;

import com.google.common.collect.Iterables;
import dev.factd.protocol.Result;
import dev.factd.protocol.ResultBatch;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Hands the workers' results to the {@link Committer} in bounded steps, so that lookups, watches,
 * applied entries and awaited results overtake a backlog.
 */
final class ResultQueue {
  private static final int STEP_SIZE = 64;

  private record Entry(WorkerSession session, ResultBatch batch, Consumer<Boolean> onDone) {}

  private final ShardLeader leader;
  private final ArrayDeque<Entry> awaited = new ArrayDeque<>();
  private final ArrayDeque<Entry> others = new ArrayDeque<>();

  ResultQueue(ShardLeader leader) {
    this.leader = leader;
  }

  /** See {@link ShardLeader#receiveResults}. */
  void addBatch(WorkerSession session, ResultBatch batch, Consumer<Boolean> onDone) {
    boolean isIdle = isEmpty();
    if (isIdle) {
      leader.execute(this::runStep);
    }
    others.add(new Entry(session, batch, onDone));
    if (!isIdle && isAwaited(batch)) {
      // The batches of one stream keep their order.
      others.removeIf(entry -> entry.session() == session && awaited.add(entry));
    }
  }

  private boolean isEmpty() {
    return awaited.isEmpty() && others.isEmpty();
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
    for (int count = 0; count < STEP_SIZE && !isEmpty(); ) {
      Entry entry = (awaited.isEmpty() ? others : awaited).remove();
      leader.commits.receiveResults(entry.session(), entry.batch());
      entry.onDone().accept(true);
      count += entry.batch().getResultsCount() + 1;
    }
    if (!isEmpty()) {
      leader.execute(this::runStep);
    }
    leader.scheduler.grantLeases();
  }

  void stop() {
    Iterables.concat(awaited, others).forEach(entry -> entry.onDone().accept(false));
  }
}
