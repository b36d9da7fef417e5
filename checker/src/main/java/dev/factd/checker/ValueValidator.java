package dev.factd.checker;

import static dev.factd.checker.Rule.WRONG_VALUE;

import dev.factd.checker.EvidenceTimeline.Version;
import dev.factd.checker.history.Event;
import dev.factd.checker.history.Event.Attempt;
import dev.factd.checker.history.Event.Lookup;
import dev.factd.checker.history.Event.Status;
import java.util.List;

/** Every value equals what a client wrote or what the oracle recomputes. */
final class ValueValidator implements Validator {
  @Override
  public void checkFact(FactHistory history) {
    history.checkEach(history.lookups, lookup -> checkLookup(history, lookup));
    history.checkEach(history.notices, notice -> checkNotice(history, notice));
    history.checkEach(history.attempts, attempt -> checkInputs(history, attempt));
    history.checkEach(history.commits.values(), commit -> checkUnchangedFlag(history, commit));
    if (history.finalState != null && history.finalState.status() == Status.VALID) {
      history.checkEach(List.of(history.finalState), state -> checkFinalState(history, state));
    }
  }

  @Override
  public void checkEvidence(EvidenceHistory history) {
    EvidenceTimeline timeline = history.run().getTimeline(history.evidence());
    for (Event event : history.events()) {
      boolean isWritten =
          switch (event) {
            case Event.EvidenceRead read -> isWritten(timeline, read.version(), read.digest());
            case Event.FinalEvidence state -> isWritten(timeline, state.version(), state.digest());
            default -> true;
          };
      if (!isWritten) {
        history.report(WRONG_VALUE, "no write gave this version this value", event);
      }
    }
  }

  private static boolean isWritten(EvidenceTimeline timeline, long version, long digest) {
    Version written = timeline.getVersion(version);
    return written.revision() == version && written.digest() == digest;
  }

  private static void checkLookup(FactHistory history, Lookup lookup) {
    if (lookup.status() != Status.VALID) {
      return;
    }
    Commit commit = history.commits.get(lookup.version());
    if (commit == null || !commit.hasValue()) {
      history.report(WRONG_VALUE, "VALID without the version of a commit", lookup);
    } else if (!isValueOf(history, commit, lookup.digest(), lookup.endNanos())) {
      history.report(WRONG_VALUE, "the value is not that of its version", lookup, commit);
    }
  }

  private static void checkNotice(FactHistory history, Event.Notice notice) {
    if (notice.digest() == Event.NO_DIGEST) {
      return;
    }
    Commit commit = history.findAnnouncedCommit(notice.version());
    if (commit == null || !isValueOf(history, commit, notice.digest(), notice.receiveNanos())) {
      history.report(WRONG_VALUE, "the notice's value is not that of its version", notice);
    }
  }

  private static boolean isValueOf(FactHistory history, Commit commit, long digest, long endNanos) {
    if (commit.attempt != null) {
      // CommitValidator compares the attempt's digest with the oracle's.
      return commit.attempt.digest() == digest;
    }
    return commit.evaluation == null
        ? history.isKnownDigest(digest, endNanos)
        : history.isPossible(commit, evaluation -> evaluation.digest() == digest);
  }

  /** Also covers attempts that were rejected: a worker must never be given a wrong input. */
  private static void checkInputs(FactHistory history, Attempt attempt) {
    for (Event.Input input : attempt.inputs()) {
      if (input.version() != Event.UNKNOWN_VERSION && !isInputCorrect(history, input)) {
        history.report(WRONG_VALUE, "an input's value is not that of its version", input, attempt);
      }
    }
  }

  private static boolean isInputCorrect(FactHistory history, Event.Input input) {
    if (!input.isFact()) {
      return isWritten(history.run.getTimeline(input.id()), input.version(), input.digest());
    }
    long revision = history.run.findCommitRevision(input.id(), input.version());
    return revision < 0
        || history.evaluator.findAt(input.id(), revision, each -> each.digest() == input.digest())
            != null;
  }

  private static void checkUnchangedFlag(FactHistory history, Commit commit) {
    if (commit.notices.isEmpty()
        || commit.notices.getFirst().kind() != Event.NoticeKind.UNCHANGED) {
      return;
    }
    var entry = history.commits.lowerEntry(commit.version);
    if (entry == null || entry.getValue().notices.isEmpty()) {
      return;
    }
    Commit previous = entry.getValue();
    if (!previous.hasValue()
        || !history.isPossible(
            commit,
            now -> history.isPossible(previous, before -> before.digest() == now.digest()))) {
      history.report(WRONG_VALUE, "the notice calls a changed value unchanged", commit, previous);
    }
  }

  private static void checkFinalState(FactHistory history, Event.FinalFact state) {
    long revision = EvidenceTimeline.FINAL_REVISION;
    Commit commit = history.findAnnouncedCommit(state.version());
    if (history.evaluator.findAt(history.fact, revision, each -> each.digest() == state.digest())
        == null) {
      history.report(
          WRONG_VALUE,
          "the final value does not follow from the final evidence",
          state,
          "expected " + history.evaluator.evaluate(history.fact, revision));
    } else if (commit != null
        && !history.isPossible(commit, evaluation -> evaluation.untilRevision() > revision)) {
      history.report(
          Rule.P2_FRESHNESS,
          "the final state is VALID although the closure has changed",
          commit,
          history.describeSupersession(commit.evaluation));
    } else {
      history.findings.convergedFactCount.increment();
    }
  }
}
