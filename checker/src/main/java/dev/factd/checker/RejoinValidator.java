package dev.factd.checker;

import dev.factd.checker.history.Event;
import dev.factd.checker.history.Event.Fault;
import dev.factd.checker.history.Event.FaultKind;
import dev.factd.checker.history.Event.Lookup;
import dev.factd.checker.history.Times;

/** P6: after a disk loss, a node answers nothing that was already obsolete when it returned. */
final class RejoinValidator implements Validator {
  private static final String PROBLEM = "the node answered before it had caught up";

  @Override
  public void checkFact(FactHistory history) {
    for (Fault loss : history.run.faults.getFaults(FaultKind.DISK_LOSS)) {
      history.checkEach(history.lookups, lookup -> checkLookup(history, lookup, loss));
    }
  }

  @Override
  public void checkEvidence(EvidenceHistory history) {
    for (Fault loss : history.run().faults.getFaults(FaultKind.DISK_LOSS)) {
      for (Event event : history.events()) {
        if (event instanceof Event.EvidenceRead read
            && isAfterLoss(loss, read.node(), read.startNanos())) {
          EvidenceTimeline timeline = history.run().getTimeline(history.evidence());
          long revision = history.run().getAcknowledgedRevision(loss.endNanos(), 0);
          if (timeline.getReflectedRevision(read.version(), read.endNanos())
              < timeline.getVersion(revision).revision()) {
            history.report(Rule.P6_REJOIN, PROBLEM, read, loss);
          }
        }
      }
    }
  }

  private static void checkLookup(FactHistory history, Lookup lookup, Fault loss) {
    if (lookup.status() != Event.Status.VALID
        || !isAfterLoss(loss, lookup.node(), lookup.startNanos())) {
      return;
    }
    long revision = history.run.getAcknowledgedRevision(loss.endNanos(), 0);
    Commit commit = history.findAnnouncedCommit(lookup.version());
    if (commit != null
        && !history.isPossible(commit, evaluation -> evaluation.untilRevision() > revision)) {
      history.report(Rule.P6_REJOIN, PROBLEM, lookup, loss);
    }
  }

  private static boolean isAfterLoss(Fault loss, int node, long startNanos) {
    return node == loss.target() && Times.isBefore(loss.endNanos(), startNanos);
  }
}
