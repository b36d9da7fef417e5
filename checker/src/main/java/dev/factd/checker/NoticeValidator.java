package dev.factd.checker;

import static dev.factd.checker.Rule.P4_NOTICE;

import dev.factd.checker.history.Event.Lookup;
import dev.factd.checker.history.Event.Notice;
import dev.factd.checker.history.Event.Subscription;
import dev.factd.checker.history.Times;

/** P4: every subscriber gets every commit's notice, and a re-read is at least as new. */
final class NoticeValidator implements Validator {
  @Override
  public void checkFact(FactHistory history) {
    history.findings.deliveredNoticeCount.add(history.notices.size());
    // Bit i: subscription i existed when an earlier version was committed.
    long subscribedMask = 0;
    for (Commit commit : history.commits.values()) {
      long deliveredMask = checkCopies(history, commit);
      subscribedMask |= deliveredMask;
      for (Subscription subscription : history.run.subscriptions) {
        long bit = 1L << subscription.subscriber();
        if (isAfterCreation(history, commit, subscription)) {
          subscribedMask |= bit;
        }
        if ((subscribedMask & ~deliveredMask & bit) != 0) {
          history.findings.missingNoticeCount.increment();
          history.report(P4_NOTICE, "a subscriber got no notice", subscription, commit);
        }
      }
    }
    history.run.subscriptions.forEach(subscription -> checkOrder(history, subscription));
    for (Lookup lookup : history.lookups) {
      long announcedVersion = history.getAnnouncedVersion(lookup);
      if (history.getReflectedVersion(lookup) < announcedVersion) {
        history.report(
            P4_NOTICE,
            "version " + announcedVersion + " was announced before the lookup began",
            lookup,
            String.valueOf(history.commits.get(announcedVersion)));
      }
    }
  }

  /** Notices may repeat, but the first copies of a fact's notices arrive in version order. */
  private static void checkOrder(FactHistory history, Subscription subscription) {
    Notice previous = null;
    for (Commit commit : history.commits.values()) {
      Notice first = null;
      for (Notice notice : commit.notices) {
        if (notice.subscriber() == subscription.subscriber()
            && (first == null || Times.isBefore(notice.receiveNanos(), first.receiveNanos()))) {
          first = notice;
        }
      }
      if (first != null) {
        if (previous != null && Times.isBefore(first.receiveNanos(), previous.receiveNanos())) {
          history.report(P4_NOTICE, "a notice overtook that of an older version", first, previous);
        }
        previous = first;
      }
    }
  }

  /** Returns a bit for each subscriber that got the commit's notice. */
  private static long checkCopies(FactHistory history, Commit commit) {
    long deliveredMask = 0;
    for (Notice notice : commit.notices) {
      Notice first = commit.notices.getFirst();
      if (notice.revision() != first.revision() || notice.kind() != first.kind()) {
        history.report(P4_NOTICE, "two notices of one version differ", first, notice);
      }
      deliveredMask |= 1L << notice.subscriber();
    }
    int duplicateCount = commit.notices.size() - Long.bitCount(deliveredMask);
    if (duplicateCount > 0) {
      history.findings.duplicateNoticeCount.add(duplicateCount);
    }
    return deliveredMask;
  }

  private static boolean isAfterCreation(
      FactHistory history, Commit commit, Subscription subscription) {
    long createdNanos = subscription.createdNanos();
    return Times.isBefore(createdNanos, history.run.getFirstSendNanos())
        || (commit.attempt != null && Times.isBefore(createdNanos, commit.attempt.sendNanos()))
        || (commit.evaluation != null
            && Times.isBefore(createdNanos, commit.evaluation.sendNanos()));
  }
}
