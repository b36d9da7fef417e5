package dev.factd.checker;

import static dev.factd.checker.Rule.P3_COMMIT;

import dev.factd.checker.history.Event;
import dev.factd.checker.history.Event.Attempt;
import dev.factd.checker.history.Event.Fault;
import dev.factd.checker.history.Event.FaultKind;
import dev.factd.checker.history.Event.Lease;
import dev.factd.checker.history.Times;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** P3, leases: a commit is accepted only under the fact's newest lease, before that expires. */
final class FenceValidator implements Validator {
  /** How long after a worker's pause the server may still process its last heartbeat. */
  private static final long HEARTBEAT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final Comparator<Attempt> TOKEN_ORDER =
      Comparator.comparing(
          Attempt::lease, Comparator.comparingLong(Lease::term).thenComparingLong(Lease::counter));

  @Override
  public void checkFact(FactHistory history) {
    history.acceptedAttempts.forEach(attempt -> checkExpiry(history, attempt));
    if (history.attempts.size() > 1) {
      checkTokens(history);
    }
  }

  private static void checkTokens(FactHistory history) {
    List<Attempt> attempts = new ArrayList<>(history.attempts);
    attempts.sort(TOKEN_ORDER.reversed());
    Attempt earliestNewer = null;
    Attempt nextAccepted = null;
    for (Attempt attempt : attempts) {
      if (attempt.outcome() == Event.AttemptOutcome.ACCEPTED) {
        if (earliestNewer != null
            && Times.isBefore(earliestNewer.lease().receiveNanos(), attempt.sendNanos())) {
          history.report(
              P3_COMMIT, "accepted after a newer lease was granted", attempt, earliestNewer);
        } else if (nextAccepted != null
            && (nextAccepted.version() <= attempt.version()
                || TOKEN_ORDER.compare(attempt, nextAccepted) == 0)) {
          history.report(
              P3_COMMIT, "versions and tokens do not increase together", attempt, nextAccepted);
        }
        nextAccepted = attempt;
      }
      if (earliestNewer == null
          || !Times.isBefore(
              earliestNewer.lease().receiveNanos(), attempt.lease().receiveNanos())) {
        earliestNewer = attempt;
      }
    }
  }

  private static void checkExpiry(FactHistory history, Attempt attempt) {
    Lease lease = attempt.lease();
    for (Fault pause : history.run.faults.getFaults(FaultKind.WORKER_PAUSE)) {
      if (pause.target() == lease.worker()
          && Times.isBefore(lease.receiveNanos(), pause.endNanos())
          && Times.isBefore(pause.endNanos(), attempt.sendNanos())) {
        // A paused worker takes no timestamps, so it held the lease before the pause.
        long lastRenewalNanos = getLastRenewal(history.run.faults, lease, pause);
        if (pause.endNanos() - lastRenewalNanos
            > TimeUnit.MILLISECONDS.toNanos(lease.timeoutMs())) {
          history.report(P3_COMMIT, "accepted under an expired lease", attempt, pause);
        }
      }
    }
  }

  /** A paused or slow node may process a heartbeat as late as the end of its fault. */
  private static long getLastRenewal(Faults faults, Lease lease, Fault workerPause) {
    long renewalNanos = workerPause.startNanos() + HEARTBEAT_DELAY_NANOS;
    long latestNanos = renewalNanos;
    List<Fault> nodePauses = new ArrayList<>(faults.getFaults(FaultKind.NODE_PAUSE));
    nodePauses.addAll(faults.getFaults(FaultKind.NODE_SLOW));
    for (Fault nodePause : nodePauses) {
      if ((lease.node() == Event.ANY_NODE
              || nodePause.target() == Event.ANY_NODE
              || lease.node() == nodePause.target())
          && Times.isBefore(nodePause.startNanos(), renewalNanos)) {
        latestNanos = Math.max(latestNanos, nodePause.endNanos() + HEARTBEAT_DELAY_NANOS);
      }
    }
    return latestNanos;
  }
}
