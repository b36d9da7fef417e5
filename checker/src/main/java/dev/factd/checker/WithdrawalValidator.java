package dev.factd.checker;

import dev.factd.checker.history.Times;
import org.jspecify.annotations.Nullable;

/** P4: a withdrawal is a version of its own, and follows a commit that had become stale. */
final class WithdrawalValidator implements Validator {
  @Override
  public void checkFact(FactHistory history) {
    Commit previous = null;
    for (Commit commit : history.commits.values()) {
      if (commit.isWithdrawal() && commit.attempt != null) {
        history.report(Rule.P4_NOTICE, "a commit was announced as a withdrawal", commit);
      } else if (commit.isWithdrawal() && !mayWithdraw(history, previous, commit)) {
        history.report(
            Rule.P4_NOTICE,
            "a withdrawal follows no stale commit",
            commit,
            String.valueOf(previous));
      }
      previous = commit;
    }
  }

  private static boolean mayWithdraw(
      FactHistory history, @Nullable Commit previous, Commit withdrawal) {
    if (previous == null) {
      // A subscription that is older than every commit would have received the withdrawn one.
      return history.run.subscriptions.stream()
          .noneMatch(each -> Times.isBefore(each.createdNanos(), history.run.getFirstSendNanos()));
    }
    Evaluation evaluation = previous.evaluation;
    return previous.hasValue()
        && (evaluation == null
            || evaluation.isUncertain()
            || evaluation.untilRevision() <= withdrawal.getRevision());
  }
}
