package dev.factd.simulation.oracle;

import static dev.factd.simulation.runtime.Invariant.EXPLAIN_MATCHES_COMMIT;
import static dev.factd.simulation.runtime.Invariant.LOOKUP_IS_CONSISTENT;
import static dev.factd.simulation.runtime.Invariant.P2_VALID_IS_CURRENT;
import static dev.factd.simulation.runtime.Invariant.P3_COMMIT_HOLDS_LEASE;
import static dev.factd.simulation.runtime.Invariant.P3_COMMIT_USES_CURRENT_EVIDENCE;
import static dev.factd.simulation.runtime.Invariant.P3_NO_LATE_COMMIT;
import static dev.factd.simulation.runtime.Invariant.P3_ONE_COMMIT_PER_VERSION_SET;
import static dev.factd.simulation.runtime.Invariant.P4_NOTICE_IS_DELIVERED;
import static dev.factd.simulation.runtime.Invariant.P4_REREAD_IS_MONOTONIC;
import static dev.factd.simulation.runtime.Invariant.RULE_10_RETRY_APPLIES_ONCE;
import static dev.factd.simulation.runtime.Invariant.STALE_AGE_IS_UPPER_BOUND;
import static dev.factd.simulation.runtime.Invariant.STATUS_IS_JUSTIFIED;

import dev.factd.protocol.ExplainResponse;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.Input;
import dev.factd.protocol.Notice;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.VersionedKey;
import dev.factd.simulation.model.Catalog;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.oracle.History.Grant;
import dev.factd.simulation.oracle.History.Lookup;
import dev.factd.simulation.oracle.Recomputation.Evaluation;
import dev.factd.simulation.oracle.Recomputation.State;
import dev.factd.simulation.runtime.Invariant;
import dev.factd.simulation.runtime.Scheduler;
import dev.factd.simulation.runtime.SimulatedProcess;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks a history against full recomputation. */
public final class HistoryChecker {
  /** How much of a history the oracle checked. */
  public record Coverage(
      long commitCount,
      long ambiguousCommitCount,
      long lookupCount,
      long waitCount,
      long listingCount,
      long rolloutCount,
      long blockedReaderCount) {}

  private static final Set<Outcome> INDEFINITE_OUTCOMES =
      Set.of(Outcome.OUTCOME_ACCEPTED, Outcome.OUTCOME_UNKNOWN, Outcome.OUTCOME_NOT_LEADER);

  private final History history;
  private final Catalog catalog;
  private final boolean isComplete;
  private final History.Instant cutoff;
  private final EvidenceLog log;
  private final Map<Long, Recomputation> recomputations = new HashMap<>();
  private final Map<String, NavigableMap<Long, Commit>> commits = new LinkedHashMap<>();

  private HistoryChecker(History history, Catalog catalog, boolean isComplete) {
    this.history = history;
    this.catalog = catalog;
    this.isComplete = isComplete;
    this.cutoff = isComplete ? History.END : history.findFirstUnansweredStart();
    this.log = new EvidenceLog(history, cutoff.knownRevision());
  }

  /** Every write must have an outcome, and one subscription must have received every notice. */
  public static Coverage checkHistory(History history, Catalog catalog) {
    return new HistoryChecker(history, catalog, true).checkOperations();
  }

  /**
   * Checks the history of a cluster that has stalled. It skips the operations that a write without
   * an outcome may have affected, and those that returned a version whose notice has not arrived.
   */
  public static Coverage checkIncompleteHistory(History history, Catalog catalog) {
    return new HistoryChecker(history, catalog, false).checkOperations();
  }

  private Coverage checkOperations() {
    checkEach(
        history.getAllNotices().stream()
            .filter(notice -> notice.getRevision() <= cutoff.knownRevision()),
        this::addCommit);
    List<Lookup> lookups =
        history.lookups.stream().filter(lookup -> lookup.endNanos() < cutoff.timeNanos()).toList();
    long lookupCount = checkEach(lookups.stream(), this::checkLookup);
    checkEach(
        history.scans.stream().filter(scan -> scan.endNanos() < cutoff.timeNanos()),
        this::checkScan);
    checkEach(history.factValues.stream(), this::checkValue);
    checkEach(history.grants.values().stream(), this::checkWorkerCommit);
    checkEach(history.explanations.stream(), this::checkExplanation);
    InspectionChecker inspections =
        new InspectionChecker(history, catalog, log, lookups, this::findComputedCommit);
    history.replacedWaits.forEach(inspections::checkReplacedWait);
    long waitCount =
        checkEach(
            history.finishedWaits.stream().filter(wait -> wait.endNanos() < cutoff.timeNanos()),
            inspections::checkWait);
    long listingCount =
        checkEach(
            history.listings.stream().filter(listing -> listing.endNanos() < cutoff.timeNanos()),
            inspections::checkListing);
    // In an incomplete history, the notice of a repair may be missing.
    long rolloutCount =
        checkEach(
            log.findRolloutCompletions().filter(_ -> isComplete),
            new RolloutChecker(log, commits.values())::checkCompletion);
    List<Commit> all =
        commits.values().stream().flatMap(versions -> versions.values().stream()).toList();
    long ambiguousCount =
        all.stream().filter(commit -> commit.evaluation().state == State.AMBIGUOUS).count();
    return new Coverage(
        all.size(),
        ambiguousCount,
        lookupCount,
        waitCount,
        listingCount,
        rolloutCount,
        inspections.getBlockedReaderCount());
  }

  /** Returns the number of {@code operations} that it could check. */
  private <T> long checkEach(Stream<T> operations, Consumer<T> check) {
    long checkedCount = 0;
    for (T operation : operations.toList()) {
      try {
        check.accept(operation);
        checkedCount++;
      } catch (Invariant.Stall missingNotice) {
        if (isComplete) {
          throw missingNotice;
        }
      }
    }
    return checkedCount;
  }

  private void addCommit(Notice notice) {
    Evaluation evaluation =
        recomputations
            .computeIfAbsent(
                notice.getRevision(),
                revision -> new Recomputation(log, catalog, revision, key -> true))
            .evaluateFact(notice.getKey());
    Commit commit =
        new Commit(
            notice,
            evaluation,
            notice.getIsDeleted() || notice.getIsWithdrawn()
                ? History.NEVER
                : log.findFirstChange(evaluation.closure, notice.getRevision()));
    NavigableMap<Long, Commit> versions = getCommits(notice.getKey());
    Map.Entry<Long, Commit> previousEntry = versions.lastEntry();
    versions.put(notice.getVersion(), commit);
    // In an incomplete history, a notice between these two may be missing.
    if (isComplete && notice.getIsWithdrawn()) {
      checkWithdrawal(notice, previousEntry == null ? null : previousEntry.getValue());
    }
    if (isComplete && previousEntry != null) {
      checkDeleteIsAnnounced(previousEntry.getValue().notice(), notice);
    }
    if (!commit.hasValue()) {
      return;
    }
    boolean mustEqualPrevious = isComplete && notice.getIsUnchanged();
    P4_NOTICE_IS_DELIVERED.check(
        !mustEqualPrevious || (previousEntry != null && previousEntry.getValue().hasValue()),
        () -> "is_unchanged is set although the previous version has no value: " + notice);
    P3_COMMIT_USES_CURRENT_EVIDENCE.check(
        evaluation.state != State.FAILED, () -> "recomputation fails for the commit " + notice);
    if (previousEntry == null || !previousEntry.getValue().isComputed()) {
      return;
    }
    Commit previous = previousEntry.getValue();
    P3_ONE_COMMIT_PER_VERSION_SET.check(
        log.findWrites(
                previous.evaluation().closure,
                previous.notice().getRevision(),
                notice.getRevision())
            .findAny()
            .isPresent(),
        () -> "no input changed between the commits " + previous.notice() + " and " + notice);
    P4_NOTICE_IS_DELIVERED.check(
        !mustEqualPrevious
            || !commit.isComputed()
            || previous.evaluation().value == evaluation.value,
        () -> "is_unchanged is set although the value changed: " + notice);
  }

  private void checkDeleteIsAnnounced(Notice previous, Notice notice) {
    P4_NOTICE_IS_DELIVERED.check(
        previous.getIsDeleted()
            || notice.getIsDeleted()
            || !log.hasDelete(notice.getKey(), previous.getRevision(), notice.getRevision()),
        () -> "no notice announces the delete between " + previous + " and " + notice);
  }

  /** A commit is withdrawn at most once, and only after it went stale. */
  private void checkWithdrawal(Notice withdrawal, @Nullable Commit previous) {
    STATUS_IS_JUSTIFIED.check(
        previous != null
            && previous.hasValue()
            && (!previous.isComputed()
                || log.findWrites(
                        previous.evaluation().closure,
                        previous.notice().getRevision(),
                        withdrawal.getRevision())
                    .findAny()
                    .isPresent()),
        () -> "the withdrawal " + withdrawal + " follows no stale commit, but " + previous);
  }

  private void checkLookup(Lookup lookup) {
    String key = lookup.key();
    long version = lookup.result().getVersion();
    long startNanos = lookup.start().timeNanos();
    long knownRevision = lookup.start().knownRevision();
    if (lookup.result().getStatus() == FactStatus.FACT_STATUS_VALID) {
      Commit commit = getCommit(key, version);
      P2_VALID_IS_CURRENT.check(
          commit.mayBeValidAt(knownRevision), () -> lookup + " returned " + commit);
      LOOKUP_IS_CONSISTENT.check(
          !lookup.result().hasValidFromRevision()
              || (lookup.result().getValidFromRevision() >= commit.notice().getRevision()
                  && lookup.result().getValidThroughRevision() >= knownRevision
                  && commit.mayBeCurrentAt(lookup.result().getValidThroughRevision())),
          () -> lookup + " has the wrong revisions for " + commit);
      STATUS_IS_JUSTIFIED.check(
          version > lookup.knownVersions().newestInvalid(),
          () -> "a version is VALID again: " + lookup);
    } else if (version != 0) {
      Commit commit = getCommit(key, version);
      STATUS_IS_JUSTIFIED.check(
          !commit.isComputed()
              || log.findWrites(
                      commit.evaluation().closure, commit.notice().getRevision(), History.NEVER)
                  .anyMatch(write -> write.start.timeNanos() <= lookup.endNanos()),
          () -> "no write made " + commit + " stale before " + lookup);
      P4_NOTICE_IS_DELIVERED.check(
          lookup.result().getStatus() != FactStatus.FACT_STATUS_FAILED || !commit.hasValue(),
          () -> "no withdrawal of " + commit + " preceded " + lookup);
      checkStaleAge(lookup, commit);
    }
    STATUS_IS_JUSTIFIED.check(
        lookup.result().getStatus() == FactStatus.FACT_STATUS_NOT_FOUND
            ? !log.mustExist(key, startNanos, lookup.endNanos())
            : !log.mustBeAbsent(key, startNanos, lookup.endNanos()),
        () -> "the status contradicts the fact's definitions and deletes: " + lookup);
    for (Commit newer : getCommits(key).tailMap(version, false).values()) {
      boolean isHiddenByDelete =
          version == 0
              && (newer.notice().getIsDeleted()
                  || log.mayBeDeleted(key, newer.notice().getRevision(), lookup.endNanos()));
      if (!isHiddenByDelete) {
        P4_REREAD_IS_MONOTONIC.check(
            newer.notice().getVersion() > lookup.knownVersions().newest(),
            () -> lookup + " missed " + newer);
        P3_NO_LATE_COMMIT.check(
            newer.mayBeCurrentAt(knownRevision), () -> newer + " appeared after " + lookup);
      }
    }
  }

  private void checkStaleAge(Lookup lookup, Commit commit) {
    if (!lookup.result().hasStaleAgeMs()) {
      return;
    }
    STALE_AGE_IS_UPPER_BOUND.check(commit.hasValue(), () -> lookup + " gave an age to " + commit);
    History.LoggedEntry change = history.rootEntries.get(commit.staleRevision());
    if (change != null) {
      long outdatedMillis =
          Math.max(change.entry().getWallClockMs(), commit.notice().getCommitTimeMs());
      long startMillis =
          SimulatedProcess.START_WALL_CLOCK_MILLIS
              + lookup.start().timeNanos() / Scheduler.MILLISECOND;
      STALE_AGE_IS_UPPER_BOUND.check(
          lookup.result().getStaleAgeMs() >= startMillis - outdatedMillis,
          () ->
              lookup
                  + " follows the change of "
                  + commit
                  + " by "
                  + (startMillis - outdatedMillis)
                  + " ms");
    }
  }

  private void checkScan(History.Scan scan) {
    for (String key : catalog.getFactKeys()) {
      STATUS_IS_JUSTIFIED.check(
          !scan.isOmitted().test(key) || !log.mustExist(key, scan.startNanos(), scan.endNanos()),
          () -> "the scan that began at " + scan.startNanos() + " ns omitted " + key);
    }
  }

  private void checkValue(History.FactValue value) {
    // A stale value comes with the version of its withdrawal, if there is one.
    Commit logged = getCommit(value.key(), value.version());
    if (!isComplete && logged.notice().getIsWithdrawn()) {
      return;
    }
    Commit commit =
        logged.notice().getIsWithdrawn()
            ? getCommits(value.key()).lowerEntry(value.version()).getValue()
            : logged;
    P3_COMMIT_USES_CURRENT_EVIDENCE.check(
        commit.evaluation().state == State.AMBIGUOUS || commit.evaluation().value == value.value(),
        () -> value + " differs from the recomputation " + commit);
  }

  private void checkWorkerCommit(Grant grant) {
    if (grant.committedVersion == 0 || grant.commitArrival == null) {
      return;
    }
    Commit commit = getCommit(grant.key, grant.committedVersion);
    History.Instant arrival = grant.commitArrival;
    P3_COMMIT_USES_CURRENT_EVIDENCE.check(
        commit.mayBeCurrentAt(arrival.knownRevision()),
        () -> commit + " was accepted although it arrived at " + arrival);
    P3_COMMIT_USES_CURRENT_EVIDENCE.check(
        grant.functionVersion == commit.evaluation().functionVersion,
        () -> commit + " came from function version " + grant.functionVersion);
    for (Input input : grant.readInputs) {
      P3_COMMIT_USES_CURRENT_EVIDENCE.check(
          isCurrent(new Key(input.getKind(), input.getKey()), input.getVersion(), commit),
          () -> commit + " read the superseded input " + input);
    }
    RULE_10_RETRY_APPLIES_ONCE.check(
        INDEFINITE_OUTCOMES.containsAll(grant.outcomes),
        () -> "the attempts of " + commit + " got " + grant.outcomes);
  }

  private void checkExplanation(ExplainResponse explanation) {
    if (explanation.getVersion() == 0) {
      return;
    }
    Commit commit = getCommit(explanation.getDefinition().getKey(), explanation.getCommitVersion());
    Grant grant =
        history.grants.get(new History.LeaseId(explanation.getShard(), explanation.getToken()));
    P3_COMMIT_HOLDS_LEASE.check(
        grant == null
            || (grant.commitArrival != null
                && grant.endReason == null
                && INDEFINITE_OUTCOMES.containsAll(grant.outcomes)),
        () -> "a lease that ended or was rejected has committed: " + explanation);
    if (!commit.isComputed()) {
      return;
    }
    Set<Key> directInputs =
        explanation.getDirectInputsList().stream()
            .map(input -> new Key(input.getKind(), input.getKey()))
            .collect(Collectors.toSet());
    EXPLAIN_MATCHES_COMMIT.check(
        directInputs.equals(commit.evaluation().directInputs)
            && explanation.getValidatedRevision() == commit.notice().getRevision()
            && explanation.getTransitiveEvidenceCount()
                == commit.evaluation().closure.stream().filter(Key::isEvidence).count(),
        () -> explanation + " should have the closure " + commit.evaluation().closure);
    for (List<VersionedKey> inputs :
        List.of(explanation.getDirectInputsList(), explanation.getTransitiveEvidenceList())) {
      for (VersionedKey input : inputs) {
        Key key = new Key(input.getKind(), input.getKey());
        EXPLAIN_MATCHES_COMMIT.check(
            input.getKey().startsWith("#")
                || (commit.evaluation().closure.contains(key)
                    && isCurrent(key, input.getVersion(), commit)),
            () -> commit + " did not depend on " + input);
      }
    }
  }

  /** Returns whether an input's version may be current at the revision of {@code reader}. */
  private boolean isCurrent(Key input, long version, Commit reader) {
    long revision = reader.notice().getRevision();
    return input.isEvidence()
        ? log.getCandidateVersions(input, revision).contains(version)
        : getCommit(input.name(), version).mayBeValidAt(revision);
  }

  /** Returns the commit that {@code version} is or withdraws, if it has a recomputed closure. */
  private @Nullable Commit findComputedCommit(String key, long version) {
    Commit commit = getCommits(key).get(version);
    if (isComplete && commit != null && commit.notice().getIsWithdrawn()) {
      commit = getCommits(key).lowerEntry(version).getValue();
    }
    return commit != null && commit.isComputed() ? commit : null;
  }

  private Commit getCommit(String key, long version) {
    Commit commit = getCommits(key).get(version);
    if (commit == null) {
      throw P4_NOTICE_IS_DELIVERED.createStall(
          "version " + version + " of " + key + " was returned, but has no notice");
    }
    P4_NOTICE_IS_DELIVERED.check(
        !commit.notice().getIsDeleted(),
        () -> "the version of a delete was returned: " + commit.notice());
    return commit;
  }

  private NavigableMap<Long, Commit> getCommits(String key) {
    return commits.computeIfAbsent(key, _ -> new TreeMap<>());
  }
}
