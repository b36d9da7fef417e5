package dev.factd.checker;

import dev.factd.checker.history.Event.FaultKind;
import dev.factd.checker.history.Event.Lookup;
import dev.factd.checker.history.Event.Status;
import dev.factd.checker.history.Times;

/** On the majority side, an announced commit is VALID until a write to its closure is sent. */
final class NeedlessStaleValidator implements Validator {
  @Override
  public void checkFact(FactHistory history) {
    for (Lookup lookup : history.lookups) {
      if (lookup.status() != Status.STALE && lookup.status() != Status.FAILED) {
        continue;
      }
      Commit commit = history.findAnnouncedCommit(history.getAnnouncedVersion(lookup));
      if (commit != null
          && commit.evaluation != null
          && Times.isBefore(lookup.endNanos(), commit.evaluation.nextSendNanos())
          && !history.run.faults.mayOverlap(
              FaultKind.MINORITY, lookup.node(), lookup.startNanos(), lookup.endNanos())) {
        history.report(
            Rule.NEEDLESS_STALE,
            "not VALID although the commit was announced and no later write had been sent",
            lookup,
            commit);
      }
    }
  }
}
