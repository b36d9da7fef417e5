package dev.factd.checker;

import dev.factd.checker.history.Event.Lookup;
import dev.factd.checker.history.Event.Status;

/** P2: a VALID answer reflects every write that was acknowledged before the lookup began. */
final class FreshnessValidator implements Validator {
  @Override
  public void checkFact(FactHistory history) {
    history.checkEach(history.lookups, lookup -> checkLookup(history, lookup));
  }

  private static void checkLookup(FactHistory history, Lookup lookup) {
    long revision = history.getRequiredRevision(lookup);
    if (hasObsoleteVersion(history, lookup, revision)) {
      history.findings.constrainedLookupCount.increment();
    }
    if (lookup.status() != Status.VALID) {
      return;
    }
    if (lookup.snapshotRevision() > 0) {
      checkSnapshot(history, lookup, revision);
    }
    String problem = "VALID although the closure had changed by the acknowledged revision ";
    Commit commit = history.findAnnouncedCommit(lookup.version());
    if (commit != null) {
      if (!history.isPossible(commit, evaluation -> evaluation.untilRevision() > revision)) {
        history.report(
            Rule.P2_FRESHNESS,
            problem + revision,
            lookup,
            commit,
            history.describeSupersession(commit.evaluation));
      }
    } else if (history.evaluator.findFrom(
                history.fact, revision, lookup.endNanos(), lookup.digest())
            == null
        && history.isKnownDigest(lookup.digest(), lookup.endNanos())) {
      history.report(
          Rule.P2_FRESHNESS,
          problem + revision,
          lookup,
          "expected " + history.evaluator.evaluate(history.fact, revision));
    }
  }

  private static void checkSnapshot(FactHistory history, Lookup lookup, long requiredRevision) {
    long revision = lookup.snapshotRevision();
    Commit commit = history.findAnnouncedCommit(lookup.version());
    if (revision < requiredRevision) {
      history.report(
          Rule.P2_FRESHNESS,
          "a consistent lookup missed the acknowledged revision " + requiredRevision,
          lookup);
    } else if (commit != null
        && !history.isPossible(
            commit, each -> each.fromRevision() <= revision && revision < each.untilRevision())) {
      history.report(
          Rule.P2_FRESHNESS,
          "the version was not current at the revision of a consistent lookup",
          lookup,
          commit);
    }
  }

  /** Returns whether the fact had an older version that {@code lookup} must not return as VALID. */
  private static boolean hasObsoleteVersion(FactHistory history, Lookup lookup, long revision) {
    if (history.commits.isEmpty()) {
      return false;
    }
    Commit first = history.commits.firstEntry().getValue();
    return history.getAnnouncedVersion(lookup) > first.version
        || (first.evaluation == null
            ? history.evaluator.evaluate(history.fact, revision).hasOverwrite()
            : first.evaluation.untilRevision() <= revision);
  }
}
