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
    if (history.getAnnouncedVersion(lookup) > 0
        || history.evaluator.evaluate(history.fact, revision).hasOverwrite()) {
      history.findings.constrainedLookupCount.increment();
    }
    if (lookup.status() != Status.VALID) {
      return;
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
}
