package dev.factd.core.rollout;

import dev.factd.core.api.EventLoop;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.root.FunctionRows;
import dev.factd.core.root.RootRecord;
import dev.factd.core.root.RootReplica;
import dev.factd.core.wire.RolloutProgress;
import dev.factd.core.wire.RolloutQuery;
import dev.factd.core.wire.RolloutRow;
import dev.factd.core.wire.RolloutStep;
import dev.factd.core.wire.RootEntry;
import dev.factd.core.wire.ShardReply;
import dev.factd.core.wire.ShardRequest;
import dev.factd.protocol.RolloutState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Drives the unfinished rollouts while this node leads the root group: it polls the shards, and
 * logs the steps that {@link RolloutPacer} chooses. All that a rollout needs to go on is in its
 * function's row. Runs on the node loop.
 */
public final class RolloutDriver {
  private static final int EFFECTS_FEATURE_LEVEL = 1;
  private static final long POLL_NANOS_PER_SHARD = TimeUnit.MICROSECONDS.toNanos(100);
  private static final long MAX_RUNNING_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The interval of polls while a rollout does not run, and of entries that only update counts. */
  private static final long UPDATE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final class Run {
    RolloutPacer pacer;
    boolean isPolling;
    boolean requestsEffects;
    long nextPollNanos;
    long loggedNanos;

    /** The row that the last step replaces. Nothing is polled while the table still has it. */
    long replacedRevision;

    /** The row from which the last poll started. */
    long polledRevision;

    Run(long now) {
      pacer = new RolloutPacer(now);
      nextPollNanos = now;
      loggedNanos = now;
    }
  }

  private final RootReplica root;
  private final EvidenceTable table;
  private final EventLoop loop;
  private final Function<ShardRequest, CompletableFuture<List<ShardReply>>> shardCaller;
  private final Map<String, Run> runs = new HashMap<>();
  private long term;

  /** {@code shardCaller} sends a request to every shard, and returns the replies in their order. */
  public RolloutDriver(
      RootReplica root,
      EventLoop loop,
      Function<ShardRequest, CompletableFuture<List<ShardReply>>> shardCaller) {
    this.root = root;
    this.table = root.getTable();
    this.loop = loop;
    this.shardCaller = shardCaller;
  }

  public void tick() {
    if (root.getStableTerm() != term) {
      term = root.getStableTerm();
      runs.clear();
    }
    runs.keySet().retainAll(table.getRolloutFunctions());
    if (term != RootReplica.NO_TERM) {
      table.getRolloutFunctions().forEach(this::pollIfDue);
    }
  }

  private void pollIfDue(String function) {
    long now = loop.getNanoTime();
    Run run = runs.computeIfAbsent(function, _ -> new Run(now));
    RootRecord row = Objects.requireNonNull(table.findFunctionRecord(function));
    boolean isNewRow = row.writtenRevision() != run.polledRevision;
    if (run.isPolling
        || row.writtenRevision() == run.replacedRevision
        || (!isNewRow && now - run.nextPollNanos < 0)) {
      return;
    }
    run.isPolling = true;
    run.polledRevision = row.writtenRevision();
    RolloutQuery.Builder query =
        RolloutQuery.newBuilder().setFunction(function).setMovedRevision(row.version());
    run.requestsEffects = root.getLayout().getFeatureLevel() >= EFFECTS_FEATURE_LEVEL;
    if (run.requestsEffects) {
      RolloutRow rollout = FunctionRows.getRollout(row);
      query
          .setStartRevision(rollout.getStatus().getStartRevision())
          .putAllAcceptedVersions(rollout.getAcceptedVersionsMap())
          .setIsAtTarget(RolloutPacer.countRemainingBuckets(rollout) <= 0);
    }
    var _ =
        shardCaller
            .apply(ShardRequest.newBuilder().setRolloutQuery(query).build())
            // A task that throws stops the node, but a future would swallow the exception.
            .whenComplete(
                (replies, _) -> loop.execute(() -> receiveReplies(function, run, replies)));
  }

  /** {@code replies} is null if a shard has not answered. */
  private void receiveReplies(String function, Run run, @Nullable List<ShardReply> replies) {
    run.isPolling = false;
    RootRecord row = table.findFunctionRecord(function);
    if (root.getStableTerm() != term
        || !run.equals(runs.get(function))
        || row == null
        || row.writtenRevision() != run.polledRevision) {
      return;
    }
    long now = loop.getNanoTime();
    RolloutRow stored = FunctionRows.getRollout(row);
    RolloutRow.Builder next = stored.toBuilder();
    boolean isRunning = stored.getStatus().getState() == RolloutState.ROLLOUT_STATE_RUNNING;
    if (replies != null) {
      RolloutProgress progress =
          RolloutCounts.addReports(
              next,
              replies.stream().map(ShardReply::getRollout).toList(),
              root.getLayout().getRestoreRevision());
      if (run.requestsEffects && !progress.hasEffects()) {
        progress = progress.toBuilder().setIsSearching(true).build();
      }
      if (isRunning) {
        run.pacer.advanceRollout(next, progress, now);
      }
    } else if (isRunning) {
      next.getStatusBuilder().setDetail("a shard has no leader that answers");
    }
    if (isRunning && replies != null) {
      long delayNanos = Math.min((now - run.pacer.getStepNanos()) / 16, MAX_RUNNING_POLL_NANOS);
      run.nextPollNanos = now + Math.max(delayNanos, POLL_NANOS_PER_SHARD * replies.size());
    } else {
      // The timeouts of failures and workers start again with the rollout.
      run.pacer = new RolloutPacer(now);
      run.nextPollNanos = now + UPDATE_INTERVAL_NANOS;
    }
    logStepIfDue(run, stored, next.build(), now);
  }

  private void logStepIfDue(Run run, RolloutRow stored, RolloutRow next, long now) {
    if (next.getMovedBucketCount() == stored.getMovedBucketCount()
        && next.getStatus().getState() == stored.getStatus().getState()
        && next.hasAcceptedFailedCount() == stored.hasAcceptedFailedCount()
        && next.getAcceptedVersionsCount() == stored.getAcceptedVersionsCount()
        && (now - run.loggedNanos < UPDATE_INTERVAL_NANOS || next.equals(stored))) {
      return;
    }
    run.loggedNanos = now;
    run.replacedRevision = run.polledRevision;
    RolloutStep.Builder step =
        RolloutStep.newBuilder()
            .setFunction(stored.getStatus().getFunction())
            .setWrittenRevision(run.polledRevision)
            .setRollout(next);
    root.appendEntry(RootEntry.newBuilder().setRolloutStep(step).build());
  }
}
