package dev.factd.checker;

import dev.factd.checker.history.Event;
import dev.factd.checker.history.Event.Attempt;
import dev.factd.checker.history.Event.Deletion;
import dev.factd.checker.history.Event.Lookup;
import dev.factd.checker.history.Event.Notice;
import dev.factd.checker.history.Event.Status;
import dev.factd.checker.history.Times;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The events of one fact, with the queries that its validators share. Owned by one thread. */
final class FactHistory {
  final int fact;
  final Run run;
  final Evaluator evaluator;
  final Findings findings;
  final List<Notice> notices;
  final List<Attempt> attempts = new ArrayList<>();
  final List<Attempt> acceptedAttempts = new ArrayList<>();

  /** Ascending by revision. */
  final List<Deletion> deletions = new ArrayList<>();

  /** The lookups that were not refused. */
  final List<Lookup> lookups = new ArrayList<>();

  final List<Lookup> refusedLookups = new ArrayList<>();

  /** Every version that any event mentions. */
  final NavigableMap<Long, Commit> commits = new TreeMap<>();

  Event.@Nullable FinalFact finalState;

  private @Nullable LowerBounds announcedVersions;

  FactHistory(int fact, Run run, Evaluator evaluator, Findings findings) {
    this.fact = fact;
    this.run = run;
    this.evaluator = evaluator;
    this.findings = findings;
    notices = run.index.readNotices(fact);
    List<Event> events = run.index.readFactEvents(fact);
    notices.forEach(notice -> addCommit(notice.version()).notices.add(notice));
    events.forEach(this::addEvent);
    deletions.sort(Comparator.comparingLong(Deletion::revision));
    findings.operationCount.add(notices.size() + events.size() - (finalState == null ? 0L : 1L));
    for (Commit commit : commits.values()) {
      if (!commit.notices.isEmpty() && commit.hasValue()) {
        commit.evaluation = evaluator.evaluate(fact, commit.getRevision());
      }
    }
  }

  /** Runs {@code check} on each item, and counts those that it cannot decide. */
  <T> void checkEach(Iterable<T> items, Consumer<T> check) {
    for (T item : items) {
      try {
        check.accept(item);
      } catch (Evaluator.UndecidedException _) {
        findings.undecidedCount.increment();
      }
    }
  }

  /** Returns the revision that the answer to {@code lookup} must reflect. */
  long getRequiredRevision(Lookup lookup) {
    return run.getAcknowledgedRevision(lookup.startNanos(), lookup.knownRevision());
  }

  /** Returns the newest version that was announced before {@code lookup} began, or 0. */
  long getAnnouncedVersion(Lookup lookup) {
    if (announcedVersions == null) {
      announcedVersions = new LowerBounds(notices, Notice::receiveNanos, Notice::version);
    }
    return Math.max(announcedVersions.getBound(lookup.startNanos()), lookup.knownVersion());
  }

  /** Returns the last deletion that may have been sent before {@code lookup} ended. */
  @Nullable Deletion findLastDeletion(Lookup lookup) {
    for (int i = deletions.size() - 1; i >= 0; i--) {
      if (!Times.isBefore(lookup.endNanos(), deletions.get(i).sendNanos())) {
        return deletions.get(i);
      }
    }
    return null;
  }

  /**
   * Returns the newest version that the answer to {@code lookup} may reflect. After a delete the
   * fact has version 0, which reflects every version before its next commit.
   */
  long getReflectedVersion(Lookup lookup) {
    Deletion deletion = lookup.version() == 0 ? findLastDeletion(lookup) : null;
    if (deletion == null) {
      return lookup.version();
    }
    return commits.values().stream()
        .takeWhile(each -> each.evaluation == null || each.getRevision() < deletion.revision())
        .mapToLong(each -> each.version)
        .max()
        .orElse(0);
  }

  /** Returns the commit of {@code version} if a notice gave its revision. */
  @Nullable Commit findAnnouncedCommit(long version) {
    Commit commit = commits.get(version);
    return commit == null || commit.evaluation == null ? null : commit;
  }

  /** Returns whether an evaluation at the revision of an announced commit meets the condition. */
  boolean isPossible(Commit commit, Predicate<Evaluation> condition) {
    return (commit.evaluation != null && condition.test(commit.evaluation))
        || evaluator.findAt(fact, commit.getRevision(), condition) != null;
  }

  /** Returns whether the fact had this digest at any revision. */
  boolean isKnownDigest(long digest, long endNanos) {
    return evaluator.findFrom(fact, 0, endNanos, digest) != null;
  }

  /** Describes the write that ended {@code evaluation}. */
  String describeSupersession(@Nullable Evaluation evaluation) {
    if (evaluation == null || evaluation.supersededBy() < 0) {
      return "no superseding write";
    }
    int evidence = evaluation.supersededBy();
    return "superseded by %s: %s"
        .formatted(
            run.oracle.getEvidenceKey(evidence),
            run.getTimeline(evidence).getVersion(evaluation.untilRevision()));
  }

  void report(Rule rule, String problem, Object... context) {
    findings.addViolation(rule, run.oracle.getFactKey(fact), problem, context);
  }

  private void addEvent(Event event) {
    if (event instanceof Event.FactEvent factEvent && factEvent.version() > 0) {
      addCommit(factEvent.version());
    }
    if (event instanceof Lookup lookup) {
      (lookup.status() == Status.REFUSED ? refusedLookups : lookups).add(lookup);
    } else if (event instanceof Event.FinalFact state) {
      finalState = state;

    } else if (event instanceof Deletion deletion) {
      deletions.add(deletion);
    } else if (event instanceof Attempt attempt) {
      attempts.add(attempt);
      if (attempt.outcome() == Event.AttemptOutcome.ACCEPTED) {
        acceptedAttempts.add(attempt);
        addCommit(attempt.version()).attempt = attempt;
      }
    }
  }

  private Commit addCommit(long version) {
    return commits.computeIfAbsent(version, Commit::new);
  }
}
