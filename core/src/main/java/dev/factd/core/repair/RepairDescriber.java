package dev.factd.core.repair;

import com.google.common.collect.Iterables;
import dev.factd.core.fact.ClosureBuilder;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.RunOutcomes;
import dev.factd.core.inspect.RepairView;
import dev.factd.core.inspect.RunReads;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.repair.input.InputSubscriber;
import dev.factd.core.repair.input.RequestedInput;
import dev.factd.core.repair.worker.FunctionState;
import dev.factd.core.repair.worker.FunctionTable;
import dev.factd.core.root.Deployment;
import dev.factd.core.table.RowTable;
import dev.factd.core.wire.RunOutcome;
import dev.factd.protocol.FunctionStatus;
import dev.factd.protocol.LeaderStatus;
import dev.factd.protocol.RepairState;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Describes a leader's repairs for waits, listings, {@code explain} and {@code status}. */
public final class RepairDescriber {
  private static final int MAX_SAMPLED_TASK_COUNT = 256;

  private final LeaderTerm term;
  private final TaskTable tasks;
  private final Backlog backlog;
  private final StatusRows rows;
  private final ParkedFacts parkedFacts;
  private final InputSubscriber subscriber;
  private final ClosureBuilder builder = new ClosureBuilder();

  RepairDescriber(
      LeaderTerm term,
      TaskTable tasks,
      Backlog backlog,
      ParkedFacts parkedFacts,
      InputSubscriber subscriber) {
    this.term = term;
    this.tasks = tasks;
    this.backlog = backlog;
    this.rows = backlog.getRows();
    this.parkedFacts = parkedFacts;
    this.subscriber = subscriber;
  }

  /** {@code blockingSubscription} is empty unless the outbox is full. */
  public RepairView.@Nullable Repair findRepair(long factHash, String blockingSubscription) {
    Task task = tasks.get(factHash);
    if (task != null) {
      return describeTask(task, blockingSubscription);
    }
    int row = backlog.findRow(factHash);
    return row == RowTable.NO_ROW ? null : describeRow(row, blockingSubscription);
  }

  /** See {@link RepairView#getRunReads}. */
  public RunReads getRunReads(FactRecord record) {
    Task task = tasks.get(record.getHash());
    if (task == null) {
      int row = backlog.findRow(record.getHash());
      RunOutcome outcome = RunOutcomes.getOutcome(row == RowTable.NO_ROW ? record : getRecord(row));
      return RunReads.of(
          RunOutcomes.getReads(outcome),
          outcome.getIsIncomplete(),
          row != RowTable.NO_ROW && rows.hasFlag(row, StatusRows.UNLOGGED_RUNS));
    }
    builder.addClosure(task.reads);
    ActiveLease lease = tasks.findLease(task);
    if (lease != null) {
      lease.computation.addTo(builder);
    }
    return RunReads.of(builder.takeClosure(), task.areReadsIncomplete, task.mayHaveUnloggedRuns);
  }

  /** See {@link RepairView#hasUnloggedRuns}. */
  public boolean hasUnloggedRuns() {
    return rows.countRowsWithFlag(StatusRows.UNLOGGED_RUNS) > 0;
  }

  /** See {@link RepairView#copyRunHashes}. */
  public LongArrayList copyRunHashes() {
    LongArrayList hashes = new LongArrayList();
    for (Task task : tasks.getAll()) {
      if (task.mayHaveUnloggedRuns
          || task.areReadsIncomplete
          || (task.state == Task.State.LEASED
              && (task.record == null || !task.record.hasValue()))) {
        hashes.add(task.hash);
      }
    }
    return hashes;
  }

  /** See {@link RepairView#pollInputVersions}. */
  public Map<Integer, Long> pollInputVersions() {
    return subscriber.pollPublishedVersions();
  }

  /** See {@link RepairView#findLastUnblocking}. */
  public long findLastUnblocking(long nanos) {
    return tasks.getUnblockedFacts().findLastEvent(nanos);
  }

  private FactRecord getRecord(int row) {
    return Objects.requireNonNull(term.log().getLatest(rows.getHash(row)));
  }

  private RepairView.Repair describeRow(int row, String blockingSubscription) {
    RowList.Key key = backlog.getKey(row);
    RepairState state = RepairState.REPAIR_STATE_QUEUED;
    List<String> waitsFor = List.of();
    if (!blockingSubscription.isEmpty()) {
      state = RepairState.REPAIR_STATE_OUTBOX_FULL;
      waitsFor = List.of(blockingSubscription);
    } else if (key.state() == RowList.State.PARKED) {
      state =
          rows.hasFlag(row, StatusRows.INPUT_UNDEFINED)
              ? RepairState.REPAIR_STATE_INPUT_UNDEFINED
              : RepairState.REPAIR_STATE_WAITING_FOR_INPUT;
      waitsFor = parkedFacts.listInputKeys(row, getRecord(row));
    } else if (key.state() == RowList.State.GUARDED) {
      state = RepairState.REPAIR_STATE_INPUT_GUARDED;
    } else if (key.state() == RowList.State.BACKOFF) {
      state = RepairState.REPAIR_STATE_BACKOFF;
    } else if (key.function().getWorkerCount() == 0) {
      state = RepairState.REPAIR_STATE_NO_WORKER;
      waitsFor = List.of(describeFunction(key.function()));
    }
    String failure =
        rows.hasFlag(row, StatusRows.FAILED)
            ? RunOutcomes.getOutcome(getRecord(row)).getFailure()
            : null;
    return new RepairView.Repair(
        state,
        waitsFor,
        rows.getAttemptCount(row),
        failure,
        rows.hasFlag(row, StatusRows.FAILED | StatusRows.INPUT_BLOCKED));
  }

  private RepairView.Repair describeTask(Task task, String blockingSubscription) {
    List<String> waitsFor = new ArrayList<>();
    RepairState state = RepairState.REPAIR_STATE_QUEUED;
    ActiveLease lease = tasks.findLease(task);
    if (lease != null) {
      state = RepairState.REPAIR_STATE_LEASED;
      waitsFor.add(lease.offer.getSession().hello.getWorkerName());
    } else if (!blockingSubscription.isEmpty()) {
      state = RepairState.REPAIR_STATE_OUTBOX_FULL;
      waitsFor.add(blockingSubscription);
    } else if (task.inputWait != null) {
      state =
          task.hasUndefinedInput()
              ? RepairState.REPAIR_STATE_INPUT_UNDEFINED
              : RepairState.REPAIR_STATE_WAITING_FOR_INPUT;
      for (RequestedInput input : task.inputWait.getInputs()) {
        if (!input.isDelivered() && InputWaits.isNeeded(task, input)) {
          waitsFor.add(input.getRef().getKeyText());
        }
      }
    } else if (task.state == Task.State.GUARDED) {
      state = RepairState.REPAIR_STATE_INPUT_GUARDED;
    } else if (task.state == Task.State.BACKOFF) {
      state = RepairState.REPAIR_STATE_BACKOFF;
    } else if (task.function.getWorkerCount() == 0) {
      state = RepairState.REPAIR_STATE_NO_WORKER;
      waitsFor.add(describeFunction(task.function));
    }
    if (task.isTooSlow() && task.isActive && blockingSubscription.isEmpty()) {
      state = RepairState.REPAIR_STATE_TOO_SLOW;
    }
    int attemptCount = task.attempt == null ? 0 : task.attempt.count;
    boolean isFailedOrBlocked =
        task.getFailure() != null
            || (task.inputWait != null && task.inputWait.getBlocker().isBlocked());
    return new RepairView.Repair(
        state, waitsFor, attemptCount, task.getFailure(), isFailedOrBlocked);
  }

  private static long selectEarlier(long firstNanos, long secondNanos) {
    return firstNanos - secondNanos < 0 ? firstNanos : secondNanos;
  }

  private static String describeFunction(FunctionState function) {
    return function.getName() + " version " + function.getVersion();
  }

  void addFunctions(LeaderStatus.Builder status, FunctionTable functions, long now) {
    // The age is an estimate from the first tasks, and the first row of each list.
    Map<FunctionState, Long> oldestNanos = new HashMap<>();
    long boundNanos = now;
    for (Task task : Iterables.limit(tasks.getAll(), MAX_SAMPLED_TASK_COUNT)) {
      oldestNanos.merge(task.function, task.createdNanos, RepairDescriber::selectEarlier);
      boundNanos = task.createdNanos;
    }
    for (RowList list : backlog.getLists()) {
      oldestNanos.merge(
          list.key.function(),
          rows.getStaleNanos(backlog.getFirstRow(list)),
          RepairDescriber::selectEarlier);
    }
    for (List<FunctionState> versions : functions.getAll()) {
      FunctionStatus.Builder description = describeVersions(versions);
      for (FunctionState function : versions) {
        if (function.getStaleCount() > 0) {
          long ageMillis =
              TimeUnit.NANOSECONDS.toMillis(now - oldestNanos.getOrDefault(function, boundNanos));
          description.setOldestStaleMs(Math.max(ageMillis, description.getOldestStaleMs()));
        }
      }
      status.addFunctions(description);
    }
  }

  /** Names the version of a rollout only if its stale facts lack a worker. */
  FunctionStatus.Builder describeVersions(List<FunctionState> versions) {
    Deployment deployment = versions.getFirst().getDeployment(term.evidence());
    FunctionStatus.Builder status =
        FunctionStatus.newBuilder()
            .setFunction(versions.getFirst().getName())
            .setVersion(deployment.getBaseVersion());
    for (FunctionState function : versions) {
      status
          .setStaleCount(status.getStaleCount() + function.getStaleCount())
          .setFailedCount(status.getFailedCount() + function.getFailedCount());
      if (function.getVersion() == deployment.getNextVersion()
          && function.getStaleCount() > 0
          && function.getWorkerCount() == 0) {
        status.setVersion(function.getVersion()).setWorkerCount(0);
      } else if (function.getVersion() == status.getVersion()) {
        status.setWorkerCount(function.getWorkerCount());
      }
    }
    return status;
  }
}
