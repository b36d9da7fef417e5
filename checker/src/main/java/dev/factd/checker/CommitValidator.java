package dev.factd.checker;

import static dev.factd.checker.Rule.P3_COMMIT;

import dev.factd.checker.history.Event;
import dev.factd.checker.history.Event.Attempt;
import dev.factd.checker.history.Event.Lookup;
import dev.factd.checker.history.Times;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** P3, evidence: a commit used current evidence, and is the only one for its version set. */
final class CommitValidator implements Validator {
  @Override
  public void checkFact(FactHistory history) {
    history.checkEach(
        history.acceptedAttempts, attempt -> checkEvidenceIsCurrent(history, attempt));
    checkVersionSetsDiffer(history);
    history.checkEach(history.lookups, lookup -> checkLateAppearance(history, lookup));
  }

  private static long getRequiredRevision(FactHistory history, Attempt attempt) {
    return history.run.getAcknowledgedRevision(attempt.sendNanos(), attempt.knownRevision());
  }

  private static void checkEvidenceIsCurrent(FactHistory history, Attempt attempt) {
    long required = getRequiredRevision(history, attempt);
    Commit commit = history.findAnnouncedCommit(attempt.version());
    long revision = commit == null ? required : Math.max(required, commit.getRevision());
    for (Event.Input input : attempt.inputs()) {
      if (isSuperseded(history, attempt, input, revision)) {
        history.report(
            P3_COMMIT, "an input was superseded at revision " + revision, input, attempt);
        return;
      }
    }
    boolean isCurrent =
        commit == null
            ? history.evaluator.findFrom(
                    history.fact, required, attempt.endNanos(), attempt.digest())
                != null
            : history.isPossible(
                commit,
                evaluation ->
                    evaluation.digest() == attempt.digest()
                        && evaluation.untilRevision() > required);
    if (!isCurrent) {
      history.report(
          history.isKnownDigest(attempt.digest(), attempt.endNanos())
              ? P3_COMMIT
              : Rule.WRONG_VALUE,
          "the committed value does not follow from the evidence at revision " + revision,
          attempt,
          "expected " + history.evaluator.evaluate(history.fact, revision));
    }
  }

  private static boolean isSuperseded(
      FactHistory history, Attempt attempt, Event.Input input, long revision) {
    if (input.version() == Event.UNKNOWN_VERSION) {
      return false;
    }
    if (!input.isFact()) {
      EvidenceTimeline timeline = history.run.getTimeline(input.id());
      return timeline.getVersion(revision).revision()
          > timeline.getReflectedRevision(input.version(), attempt.sendNanos());
    }
    long inputRevision = history.run.findCommitRevision(input.id(), input.version());
    return inputRevision >= 0
        && history.evaluator.findAt(
                input.id(), inputRevision, evaluation -> evaluation.untilRevision() > revision)
            == null;
  }

  private static void checkVersionSetsDiffer(FactHistory history) {
    Commit previous = null;
    // The earliest revision at which the previous commit may have been stale.
    long staleRevision = 0;
    for (Commit commit : history.commits.values()) {
      Evaluation evaluation = commit.evaluation;
      Attempt attempt = commit.attempt;
      boolean isDuplicate;
      if (evaluation != null) {
        isDuplicate = commit.getRevision() < staleRevision;
      } else if (attempt != null) {
        // Without a notice, assume the earliest version set that explains the commit.
        long required = getRequiredRevision(history, attempt);
        evaluation = findCertain(history, attempt, Math.max(required, staleRevision));
        isDuplicate =
            evaluation == null
                && findCertain(history, attempt, required) != null
                && !isUncertainFrom(history, required);
      } else {
        continue;
      }
      if (previous != null && (isDuplicate || isRepeated(previous, commit))) {
        history.report(P3_COMMIT, "two commits for one evidence version set", previous, commit);
      }
      previous = commit;
      if (evaluation != null && !evaluation.isUncertain()) {
        staleRevision = evaluation.untilRevision();
      } else {
        staleRevision = commit.evaluation == null ? 0 : commit.getRevision() + 1;
      }
    }
  }

  /** Decides from the recorded inputs, which also holds when the evaluations are uncertain. */
  private static boolean isRepeated(Commit previous, Commit commit) {
    return previous.attempt != null
        && commit.attempt != null
        && previous.evaluation != null
        && commit.evaluation != null
        && commit.getRevision() < previous.evaluation.untilRevision()
        && previous.attempt.digest() == commit.attempt.digest()
        && previous.attempt.inputs().equals(commit.attempt.inputs())
        && commit.attempt.inputs().stream()
            .noneMatch(input -> input.version() == Event.UNKNOWN_VERSION);
  }

  private static @Nullable Evaluation findCertain(
      FactHistory history, Attempt attempt, long minRevision) {
    return history.evaluator.findAssumedFrom(
        history.fact, minRevision, attempt.endNanos(), each -> each.digest() == attempt.digest());
  }

  private static boolean isUncertainFrom(FactHistory history, long minRevision) {
    return history.evaluator.findAssumedFrom(
            history.fact, minRevision, Times.NEVER, Evaluation::isUncertain)
        != null;
  }

  /** A commit that overlaps a write may be accepted, but not after a later lookup missed it. */
  private static void checkLateAppearance(FactHistory history, Lookup lookup) {
    Map.Entry<Long, Commit> next = history.commits.higherEntry(history.getReflectedVersion(lookup));
    if (next == null || next.getValue().evaluation == null) {
      return;
    }
    Commit commit = next.getValue();
    long revision = history.getRequiredRevision(lookup);
    if (!history.isPossible(commit, evaluation -> evaluation.untilRevision() > revision)) {
      history.report(
          P3_COMMIT,
          "a superseded commit was missing from a lookup that followed revision " + revision,
          lookup,
          commit,
          history.describeSupersession(commit.evaluation));
    }
  }
}
