package dev.factd.checker;

import dev.factd.checker.history.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** All that a history reveals about one version of a fact. Owned by one thread. */
final class Commit {
  final long version;
  final List<Event.Notice> notices = new ArrayList<>(2);

  /** Absent if the server committed without a worker, or the worker did not record the outcome. */
  Event.@Nullable Attempt attempt;

  /**
   * The fact at the revision in its notice; absent for a delete or withdrawal, or if no notice
   * arrived.
   */
  @Nullable Evaluation evaluation;

  Commit(long version) {
    this.version = version;
  }

  /** Returns whether a notice announced this version as a delete. */
  boolean isDelete() {
    return !notices.isEmpty() && notices.getFirst().kind() == Event.NoticeKind.DELETED;
  }

  boolean isWithdrawal() {
    return !notices.isEmpty() && notices.getFirst().kind() == Event.NoticeKind.WITHDRAWN;
  }

  boolean hasValue() {
    return !isDelete() && !isWithdrawal();
  }

  /** Requires a notice. */
  long getRevision() {
    return notices.getFirst().revision();
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "Commit[version=%d, notice=%s, attempt=%s, evaluation=%s]",
        version,
        notices.isEmpty() ? null : notices.getFirst(),
        attempt,
        evaluation);
  }
}
