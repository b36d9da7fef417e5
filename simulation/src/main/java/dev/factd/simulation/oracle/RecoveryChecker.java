package dev.factd.simulation.oracle;

import static dev.factd.simulation.runtime.Invariant.P1_ACKNOWLEDGED_WRITE_SURVIVES;
import static dev.factd.simulation.runtime.Invariant.RECOVERED_STATE_IS_CONSISTENT;
import static dev.factd.simulation.runtime.Invariant.RECOVERY_REUSES_NO_NUMBER;

import com.google.common.collect.Comparators;
import dev.factd.protocol.Change;
import dev.factd.protocol.Definition;
import dev.factd.protocol.EvidenceRecord;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.FencingToken;
import dev.factd.protocol.GetResponse;
import dev.factd.protocol.Notice;
import dev.factd.protocol.WriteResponse;
import dev.factd.simulation.model.Catalog;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.model.Values;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The oracle of a recovery or restore that may lose acknowledged writes. It starts from a converged
 * cluster. From then on, one client sends one write at a time. Each changes only evidence, and puts
 * its own marker key. The surviving writes need not be a prefix: a survivor may have been a deposed
 * leader, with a later write in its log but not an earlier one.
 */
public final class RecoveryChecker {
  private static final Comparator<FencingToken> TOKEN_ORDER =
      Comparator.comparingLong(FencingToken::getTerm).thenComparingLong(FencingToken::getCounter);

  /** A state that a lookup may show if it overlaps {@code [startNanos, endNanos]}. */
  private record Period(FinalState state, long startNanos, long endNanos) {}

  /** What any node had revealed when all nodes stopped. */
  private record Crash(
      long timeNanos,
      long revision,
      int writeCount,
      Map<String, Long> versions,
      Map<String, History.LeaseId> leaseIds) {}

  private final History history;
  private final Catalog catalog;
  private final FinalState initialState;
  private final int firstWriteIndex;
  private Crash crash;
  private List<History.Write> survivingWrites = List.of();
  private List<History.Write> writesBeforeBackup = List.of();
  // Not null from a restore until the next crash.
  private @Nullable Map<String, Long> restoredVersions;
  private long definitionsLostUntilNanos;
  private long lateEpochNanos;
  private final Map<String, Long> resynchronizedVersions = new HashMap<>();

  public RecoveryChecker(History history, Catalog catalog) {
    this.history = history;
    this.catalog = catalog;
    this.initialState = new FinalState(history, catalog);
    this.firstWriteIndex = history.writes.size();
    this.crash = captureCrash();
    history.mayHaveLostWrites = true;
  }

  /** {@code writeIndex} counts the writes since this checker's creation, from 0. */
  public static String getMarkerKey(int writeIndex) {
    return "marker " + writeIndex;
  }

  /** Call it while all nodes are down before the recovery, and no request is in flight. */
  public void recordCrash() {
    Map<String, Long> earlierVersions = crash.versions;
    crash = captureCrash();
    // A restore has cleared the known versions.
    earlierVersions.forEach((key, version) -> crash.versions.merge(key, version, Math::max));
    restoredVersions = null;
    history.revisionBeforeRecovery = crash.revision;
  }

  /** Call it before the first capture of a backup, while no write is in flight. */
  public void recordBackupStart() {
    writesBeforeBackup =
        Stream.concat(survivingWrites.stream(), listWrites().stream().skip(crash.writeCount))
            .toList();
  }

  /** Call it after {@link #recordCrash}, with the version of each fact in the backup. */
  public void recordRestore(Map<String, Long> versions) {
    restoredVersions = versions;
    history.clearKnownVersions();
  }

  /** Until now, the nodes have run without an epoch, so the last versions may have stayed VALID. */
  public void recordLateEpoch() {
    lateEpochNanos = history.scheduler.getTimeNanos();
  }

  /** After a late epoch, shards may have sent notices to a subscription that is deleted now. */
  public void recordResynchronization() {
    if (lateEpochNanos > 0) {
      // A restore has cleared the known versions, but not the notices from before it.
      captureCrash()
          .versions
          .forEach(
              (key, version) ->
                  resynchronizedVersions.put(key, Math.max(version, getVersionAtCrash(key))));
      history.revisionBeforeRecovery = history.getKnownRevision();
    }
  }

  /** From now until {@link #recordDefinitionImport}, any fact may be NOT_FOUND. */
  public void recordAcceptedLoss() {
    definitionsLostUntilNanos = History.NEVER;
  }

  public void recordDefinitionImport() {
    definitionsLostUntilNanos = history.scheduler.getTimeNanos();
  }

  /** Returns the definition of every fact that must exist. */
  public List<Definition> listDefinitions() {
    return catalog.getFactKeys().stream()
        .filter(this::mustExist)
        .map(initialState.recomputation::getDefinition)
        .toList();
  }

  private boolean mustExist(String key) {
    return initialState.getExpectedStatus(key) != FactStatus.FACT_STATUS_NOT_FOUND;
  }

  private Crash captureCrash() {
    Map<String, Long> versions = new HashMap<>();
    catalog.getFactKeys().forEach(key -> versions.put(key, history.getKnownVersions(key).newest()));
    return new Crash(
        history.scheduler.getTimeNanos(),
        history.getKnownRevision(),
        listWrites().size(),
        versions,
        Map.copyOf(history.newestLeaseIds));
  }

  /**
   * Checks the evidence after the recovery and before the next write, and returns the number of
   * acknowledged writes that it lacks. {@code response} must start with all marker keys, in order.
   */
  public int checkRecoveredEvidence(GetResponse response) {
    List<History.Write> writes = listWrites();
    survivingWrites =
        IntStream.range(0, writes.size())
            .filter(index -> response.getRecords(index).getVersion() > 0)
            .mapToObj(writes::get)
            .toList();
    P1_ACKNOWLEDGED_WRITE_SURVIVES.check(
        restoredVersions == null || survivingWrites.containsAll(writesBeforeBackup),
        () -> "the backup lacks a write that was acknowledged before it started: " + response);
    Recomputation expected = getExpectedState().recomputation;
    for (EvidenceRecord record : response.getRecordsList()) {
      RECOVERED_STATE_IS_CONSISTENT.check(
          expected
              .getCandidateValues(Key.ofEvidence(record.getKey()))
              .contains(decodeValue(record)),
          () -> record + " does not follow from the writes whose markers are in " + response);
      writes.forEach(write -> checkVersionHasOneValue(record, write));
    }
    return (int)
        writes.stream()
            .filter(write -> write.response != null && !survivingWrites.contains(write))
            .count();
  }

  private static void checkVersionHasOneValue(EvidenceRecord record, History.Write write) {
    WriteResponse response = write.response;
    if (response != null && response.getVersion() == record.getVersion()) {
      Map<String, Long> values = new HashMap<>();
      applyWrite(write, values);
      RECOVERY_REUSES_NO_NUMBER.check(
          values.getOrDefault(record.getKey(), decodeValue(record)) == decodeValue(record),
          () -> record + " has the version of " + write.request);
    }
  }

  /** Returns the state after the surviving writes and all writes since the recovery. */
  public FinalState getExpectedState() {
    return listPeriods().getLast().state;
  }

  /** Returns the facts that must become VALID, and have had no commit since the recovery. */
  public List<String> listKeysWithoutCommit() {
    FinalState expected = getExpectedState();
    Set<String> committedKeys =
        history.grants.values().stream()
            .filter(grant -> grant.timeNanos > crash.timeNanos && grant.commitArrival != null)
            .map(grant -> grant.key)
            .collect(Collectors.toSet());
    return catalog.getFactKeys().stream()
        .filter(key -> expected.getExpectedStatus(key) == FactStatus.FACT_STATUS_VALID)
        .filter(key -> !committedKeys.contains(key))
        .toList();
  }

  /**
   * Returns the facts whose last notice does not match their status, although they have had a
   * commit since the subscription at {@code subscribedNanos}.
   */
  public List<String> listKeysWithoutNotice(long subscribedNanos) {
    FinalState expected = getExpectedState();
    Set<String> leasedKeys =
        history.grants.values().stream()
            .filter(grant -> grant.timeNanos > subscribedNanos)
            .map(grant -> grant.key)
            .filter(key -> expected.getExpectedStatus(key) == FactStatus.FACT_STATUS_VALID)
            .collect(Collectors.toSet());
    return Stream.concat(
            expected.getKeysWithoutFinalNotice().stream()
                .filter(
                    key ->
                        leasedKeys.contains(key)
                            || history
                                    .getNotices(key)
                                    .higherKey(
                                        resynchronizedVersions.getOrDefault(
                                            key, getVersionAtCrash(key)))
                                != null),
            listKeysWithoutWithdrawal(expected, subscribedNanos))
        .toList();
  }

  /** A version that was VALID during the subscription must not fail without a notice. */
  private Stream<String> listKeysWithoutWithdrawal(FinalState expected, long subscribedNanos) {
    return history.lookups.stream()
        .filter(lookup -> lookup.start().timeNanos() > subscribedNanos)
        .filter(lookup -> lookup.result().getStatus() == FactStatus.FACT_STATUS_VALID)
        .filter(
            lookup ->
                history.getNotices(lookup.key()).higherKey(lookup.result().getVersion()) == null)
        .map(History.Lookup::key)
        .distinct()
        .filter(key -> expected.getExpectedStatus(key) == FactStatus.FACT_STATUS_FAILED);
  }

  /** Checks every lookup, lease, notice and write since the recovery. */
  public void checkHistory() {
    List<Period> periods = listPeriods();
    for (History.Lookup lookup : history.lookups) {
      if (lookup.start().timeNanos() > crash.timeNanos) {
        checkLookup(lookup, periods);
      }
    }
    history.notices.values().forEach(notices -> checkCommitOrder(notices.values()));
    history.grants.forEach(
        (id, grant) -> {
          History.LeaseId earlierId = crash.leaseIds.get(grant.key);
          RECOVERY_REUSES_NO_NUMBER.check(
              grant.timeNanos <= crash.timeNanos
                  || earlierId == null
                  || TOKEN_ORDER.compare(id.token(), earlierId.token()) > 0,
              () -> grant.key + " got the lease " + id + " after " + earlierId);
        });
    for (History.Write write : listWrites().stream().skip(crash.writeCount).toList()) {
      WriteResponse response = write.response;
      RECOVERY_REUSES_NO_NUMBER.check(
          response == null || response.getRevision() > crash.revision,
          () -> "a write got " + response + " after revision " + crash.revision);
    }
  }

  /** A subscriber keeps the value with the highest version, so that must be the newest value. */
  private static void checkCommitOrder(Collection<Notice> noticesByVersion) {
    List<Notice> commits =
        noticesByVersion.stream()
            .filter(notice -> !notice.getIsWithdrawn() && !notice.getIsDeleted())
            .toList();
    RECOVERED_STATE_IS_CONSISTENT.check(
        Comparators.isInOrder(commits, Comparator.comparingLong(Notice::getRevision)),
        () -> "a superseded commit has a higher version than its successor: " + commits);
  }

  private void checkLookup(History.Lookup lookup, List<Period> periods) {
    FactStatus status = lookup.result().getStatus();
    P1_ACKNOWLEDGED_WRITE_SURVIVES.check(
        status != FactStatus.FACT_STATUS_NOT_FOUND
            || !mustExist(lookup.key())
            || lookup.start().timeNanos() <= definitionsLostUntilNanos,
        () -> lookup + " lacks a definition whose loss the operator has not accepted");
    if (status == FactStatus.FACT_STATUS_VALID) {
      checkValidResult(lookup, periods);
    }
  }

  private void checkValidResult(History.Lookup lookup, List<Period> periods) {
    long version = lookup.result().getVersion();
    boolean isRestored =
        restoredVersions != null && restoredVersions.getOrDefault(lookup.key(), 0L) == version;
    boolean precedesEpoch = lookup.start().timeNanos() <= lateEpochNanos;
    RECOVERY_REUSES_NO_NUMBER.check(
        (isRestored || precedesEpoch || version > getVersionAtCrash(lookup.key()))
            && version >= lookup.knownVersions().newest(),
        () ->
            lookup
                + " follows version "
                + getVersionAtCrash(lookup.key())
                + " before the recovery");
    if (lookup.result().getValue().isEmpty()) {
      // An explanation has no value.
      return;
    }
    long value = Values.decodeValue(lookup.result().getValue());
    List<Recomputation.Evaluation> candidates =
        periods.stream()
            .filter(
                period ->
                    period.startNanos <= lookup.endNanos()
                        && lookup.start().timeNanos() <= period.endNanos)
            .map(period -> period.state.recomputation.evaluateFact(lookup.key()))
            .toList();
    RECOVERED_STATE_IS_CONSISTENT.check(
        candidates.stream()
            .anyMatch(each -> each.state == Recomputation.State.COMPUTED && each.value == value),
        () -> lookup + " is none of " + candidates);
  }

  private List<Period> listPeriods() {
    List<History.Write> writes = listWrites();
    Map<String, Long> values = new HashMap<>();
    survivingWrites.forEach(write -> applyWrite(write, values));
    List<Period> periods = new ArrayList<>();
    long startNanos = crash.timeNanos;
    for (History.Write write : writes.subList(crash.writeCount, writes.size())) {
      periods.add(
          new Period(initialState.withEvidence(Map.copyOf(values)), startNanos, write.endNanos));
      applyWrite(write, values);
      startNanos = write.start.timeNanos();
    }
    periods.add(new Period(initialState.withEvidence(values), startNanos, History.NEVER));
    return periods;
  }

  private List<History.Write> listWrites() {
    return history.writes.values().stream().skip(firstWriteIndex).toList();
  }

  private long getVersionAtCrash(String key) {
    return Objects.requireNonNull(crash.versions.get(key), key);
  }

  private static void applyWrite(History.Write write, Map<String, Long> values) {
    for (Change change : write.request.getChangesList()) {
      values.put(
          Objects.requireNonNull(Key.ofChange(change)).name(),
          change.hasPut() ? Values.decodeValue(change.getPut().getValue()) : Values.ABSENT);
    }
  }

  private static long decodeValue(EvidenceRecord record) {
    return Values.decodeRecord(record.getVersion(), record.getValue());
  }
}
