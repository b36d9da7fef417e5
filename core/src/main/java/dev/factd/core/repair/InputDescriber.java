package dev.factd.core.repair;

import static dev.factd.core.table.RowTable.NO_ROW;

import dev.factd.core.fact.Closure;
import dev.factd.core.fact.ClosureBuilder;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.RunOutcomes;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.repair.index.StaleFinder;
import dev.factd.core.repair.input.InputPublisher;
import dev.factd.core.wire.InputRequest;
import dev.factd.core.wire.InputStatus;
import dev.factd.core.wire.InputUpdate;
import dev.factd.core.wire.RunOutcome;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/** Describes a stale fact to its readers. A task and its status row have the same description. */
final class InputDescriber implements InputPublisher.Repairs {
  private static final long CONFIRMATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final LeaderTerm term;
  private final StaleFacts staleFacts;
  private final TaskTable tasks;
  private final Backlog backlog;
  private final StatusRows rows;
  private final InputWaits waits;
  private final CycleDetector cycles;
  private final ClosureBuilder builder = new ClosureBuilder();

  InputDescriber(
      LeaderTerm term,
      StaleFacts staleFacts,
      TaskTable tasks,
      Backlog backlog,
      InputWaits waits,
      CycleDetector cycles) {
    this.term = term;
    this.staleFacts = staleFacts;
    this.tasks = tasks;
    this.backlog = backlog;
    this.rows = backlog.getRows();
    this.waits = waits;
    this.cycles = cycles;
  }

  @Override
  public void drainStatusChanges(LongConsumer consumer) {
    tasks.drainStatusChanges(consumer);
  }

  @Override
  public void updateWaiterCount(long factHash, int delta) {
    staleFacts.updateWaiterCount(factHash, delta);
  }

  @Override
  public void requestRepair(FactRecord record, InputRequest request) {
    staleFacts.checkFact(record, StaleFinder.UNKNOWN_KEY);
    staleFacts.raisePriority(record.getHash(), request.getReadLevel(), true);
    int row = backlog.findRow(record.getHash());
    if (row != NO_ROW
        && rows.getCauseRevision(row) < request.getMinCauseRevision()
        && inheritsCause(RunOutcomes.getOutcome(record))) {
      staleFacts.loadFact(row);
    }
    Task task = tasks.get(record.getHash());
    if (task != null) {
      cycles.onTaskRequested(task);
      if (task.attempt != null
          && task.inputWait != null
          && task.attempt.causeRevision < request.getMinCauseRevision()) {
        // Only a task passes the request on, and the confirmation back.
        task.getOrCreateHistory().pinUntil(term.loop().getNanoTime() + CONFIRMATION_TIMEOUT_NANOS);
      }
      waits.confirmCause(task, request.getMinCauseRevision());
    }
  }

  @Override
  public void describeRepair(FactRecord record, InputUpdate.Builder update) {
    // Read before the check of the attempt's closure.
    long revision = term.evidence().getRevision();
    staleFacts.checkFact(record, StaleFinder.UNKNOWN_KEY);
    Task task = tasks.get(record.getHash());
    int row = task == null ? backlog.findRow(record.getHash()) : NO_ROW;
    if (task != null) {
      describeTask(task, record, revision, update);
    } else if (row != NO_ROW) {
      describeRow(row, record, revision, update);
    }
  }

  private void describeTask(
      Task task, FactRecord record, long revision, InputUpdate.Builder update) {
    Attempt attempt = task.attempt;
    if (attempt != null && attempt.failure != null) {
      setFailure(record, attempt.failure, !attempt.requestedInputs.isEmpty(), update);
    } else if (!task.isActive || task.isTooSlow() || tasks.isStalled(task)) {
      update
          .setStatus(InputStatus.INPUT_STATUS_BLOCKED)
          .setUndefinedFactHash(
              attempt != null && task.inputWait != null ? attempt.undefinedFactHash : 0);
    } else {
      return;
    }
    boolean withholdsReads = attempt != null && attempt.withholdsInheritedReads;
    update.setAreReadsIncomplete(task.areReadsIncomplete || withholdsReads);
    setReads(record, attempt != null && withholdsReads ? attempt.closure : task.reads, update);
    if (attempt != null && hasCause(update)) {
      boolean isInherited = attempt.causeInput != null || attempt.isRestored;
      update.setCauseRevision(isInherited ? attempt.causeRevision : revision);
      if (attempt.causeInput != null) {
        update.setOriginRevision(Math.min(revision, attempt.causeInput.getOriginRevision()));
      }
    }
  }

  private void describeRow(int row, FactRecord record, long revision, InputUpdate.Builder update) {
    RowList.Key key = backlog.getKey(row);
    RunOutcome outcome = RunOutcomes.getOutcome(record);
    if (rows.hasFlag(row, StatusRows.FAILED)) {
      setFailure(record, outcome.getFailure(), outcome.getRequestedInputsCount() > 0, update);
    } else if (rows.hasFlag(row, StatusRows.INPUT_BLOCKED)) {
      update
          .setStatus(InputStatus.INPUT_STATUS_BLOCKED)
          .setUndefinedFactHash(outcome.getUndefinedFactHash());
    } else if (key.state() == RowList.State.NO_WORKER
        || key.state() == RowList.State.GUARDED
        || key.state() == RowList.State.BACKOFF
        || tasks.isStalled(key.function())) {
      update.setStatus(InputStatus.INPUT_STATUS_BLOCKED);
    } else {
      return;
    }
    boolean withholdsReads =
        rows.hasFlag(row, StatusRows.HAS_ATTEMPT) && outcome.getWithholdsInheritedReads();
    update.setAreReadsIncomplete(outcome.getIsIncomplete() || withholdsReads);
    setReads(
        record,
        withholdsReads ? RunOutcomes.getRunClosure(outcome) : RunOutcomes.getReads(outcome),
        update);
    if (hasCause(update)) {
      update.setCauseRevision(inheritsCause(outcome) ? rows.getCauseRevision(row) : revision);
    }
  }

  private static boolean inheritsCause(RunOutcome outcome) {
    return outcome.getRequestedInputsCount() > 0
        && !outcome.getIsCycle()
        && (outcome.hasFailure() || outcome.getUndefinedFactHash() != 0);
  }

  private static boolean hasCause(InputUpdate.Builder update) {
    return update.getStatus() == InputStatus.INPUT_STATUS_FAILED
        || update.getUndefinedFactHash() != 0;
  }

  /** A fact that failed through its own input passes on the original cause. */
  private static void setFailure(
      FactRecord record, String failure, boolean isInherited, InputUpdate.Builder update) {
    String prefix = isInherited ? "" : "input " + record.getKeyText() + " failed: ";
    update.setStatus(InputStatus.INPUT_STATUS_FAILED).setFailureMessage(prefix + failure);
  }

  /** A failure depends only on its run. A blocked fact will probably read what its commit read. */
  private void setReads(FactRecord record, Closure reads, InputUpdate.Builder update) {
    if (update.getStatus() == InputStatus.INPUT_STATUS_BLOCKED && record.isCommitted()) {
      // The commit is stale for good. Its versions would look like a run that is yet to be
      // repeated.
      Closure committed = builder.expandClosure(record);
      for (int index = 0; index < committed.getEntryCount(); index++) {
        builder.addEntry(committed.getHash(index), Closure.MAX_VERSION);
      }
      for (int index = 0; index < committed.getSegmentCount(); index++) {
        builder.addSegment(committed.getSegmentId(index));
      }
    }
    builder.addClosure(reads);
    update.setReads(builder.takeClosure().toByteString());
  }
}
