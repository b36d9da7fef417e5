package dev.factd.core.repair;

import com.google.common.collect.Iterables;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.InputRef;
import dev.factd.core.fact.RunOutcomes;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.log.LogReservation;
import dev.factd.core.memory.MemoryLevel;
import dev.factd.core.repair.input.FailureMessages;
import dev.factd.core.table.MemorySize;
import dev.factd.core.wire.RunOutcome;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenCustomHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Stores the outcome of a task's unsuccessful runs in its fact's record, and reads it back. See
 * journal/logged-outcomes.md.
 */
final class OutcomeLog {
  private final LeaderTerm term;
  private final RunAdmission admission;

  OutcomeLog(LeaderTerm term, RunAdmission admission) {
    this.term = term;
    this.admission = admission;
  }

  /** Returns false if the record lacks the outcome, because the log or a node's memory is full. */
  boolean tryLogOutcome(Task task) {
    if (task.attempt == null && task.reads.isEmpty() && !task.areReadsIncomplete) {
      return true;
    }
    FactRecord record = term.log().getLatest(task.hash);
    if (record == null) {
      return true;
    }
    RunOutcome logged = RunOutcomes.getOutcome(record);
    RunOutcome.Builder next = encodeOutcome(task).addAllHints(logged.getHintsList());
    if (isEquivalent(logged, next.build())
        || (task.attempt == null && record.hasValue() && logged.getRunClosure().isEmpty())) {
      return true;
    }
    LogReservation reservation = term.log().tryReserve();
    if (reservation == null) {
      return false;
    }
    if (task.hints != null && !createKeySet(record.getInputs()).containsAll(task.hints)) {
      next.clearHints().addAllHints(RunOutcomes.encodeInputs(task.hints));
    }
    return tryWriteOutcome(reservation, task, record, logged, next.build(), MemoryLevel.OUTCOME)
        || tryWriteOutcome(
            reservation, task, record, logged, shortenOutcome(next), MemoryLevel.FAILURE);
  }

  private boolean isEquivalent(RunOutcome logged, RunOutcome next) {
    return next.equals(
        RunOutcomes.hasCurrentRun(logged, term.store().getSegments())
            ? logged
            : RunOutcomes.withoutRun(logged));
  }

  private static RunOutcome.Builder encodeOutcome(Task task) {
    RunOutcome.Builder outcome = RunOutcome.newBuilder().setIsIncomplete(task.areReadsIncomplete);
    Attempt attempt = task.attempt;
    if (attempt != null) {
      outcome
          .setRunClosure(attempt.closure.toByteString())
          .addAllRequestedInputs(RunOutcomes.encodeInputs(attempt.requestedInputs))
          .setFirstRevision(attempt.requestedInputs.isEmpty() ? 0 : attempt.firstRevision)
          .setUndefinedFactHash(attempt.undefinedFactHash)
          .setWithholdsInheritedReads(attempt.withholdsInheritedReads);
      if (attempt.failure != null) {
        outcome.setFailure(attempt.failure).setIsCycle(attempt.cycleFailure != null);
      }
    }
    return task.reads.toByteString().equals(outcome.getRunClosure())
        ? outcome
        : outcome.setReads(task.reads.toByteString());
  }

  private static RunOutcome shortenOutcome(RunOutcome.Builder outcome) {
    if (outcome.hasFailure()) {
      outcome.setFailure(FailureMessages.truncateMessage(outcome.getFailure()));
    }
    return outcome.clearHints().build();
  }

  private boolean tryWriteOutcome(
      LogReservation reservation,
      Task task,
      FactRecord record,
      RunOutcome logged,
      RunOutcome next,
      MemoryLevel level) {
    if (next.equals(logged)) {
      return true;
    }
    int addedBytes = next.getSerializedSize() - logged.getSerializedSize();
    if (addedBytes > 0 && admission.admitStep(MemorySize.ofRecord(addedBytes), level) != null) {
      return false;
    }
    reservation.writeAnnotations(
        record, record.getAnnotations().toBuilder().clearRunKeys().setOutcome(next).build());
    task.record = null;
    return true;
  }

  /** Returns the attempt of a current run, without its failure. */
  static Attempt decodeAttempt(RunOutcome outcome, boolean isFailed) {
    Attempt attempt = new Attempt(RunOutcomes.getRunClosure(outcome));
    attempt.setRequestedInputs(RunOutcomes.decodeInputs(outcome.getRequestedInputsList()));
    attempt.isRestored = !attempt.requiredInputs.isEmpty();
    attempt.firstRevision = outcome.getFirstRevision();
    attempt.undefinedFactHash = outcome.getUndefinedFactHash();
    attempt.withholdsInheritedReads = outcome.getWithholdsInheritedReads();
    attempt.hasMergedInputs = true;
    if (isFailed && outcome.getIsCycle()) {
      attempt.cycleFailure = outcome.getFailure();
      attempt.hasCycleFailureReturned = true;
    }
    return attempt;
  }

  /** Returns null if the record's inputs are the best prediction of the next run's reads. */
  static @Nullable List<InputRef> decodeHints(FactRecord record, RunOutcome outcome) {
    if (outcome.getHintsCount() == 0 && outcome.getRequestedInputsCount() == 0) {
      return null;
    }
    return List.copyOf(
        createKeySet(
            Iterables.concat(
                outcome.getHintsCount() == 0
                    ? record.getInputs()
                    : RunOutcomes.decodeInputs(outcome.getHintsList()),
                RunOutcomes.decodeInputs(outcome.getRequestedInputsList()))));
  }

  private static Set<InputRef> createKeySet(Iterable<InputRef> inputs) {
    return new ObjectLinkedOpenCustomHashSet<>(inputs.iterator(), InputRef.KEY_EQUALITY);
  }
}
