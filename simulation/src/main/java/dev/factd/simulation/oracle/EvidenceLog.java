package dev.factd.simulation.oracle;

import static dev.factd.simulation.runtime.Invariant.CONDITION_IS_EVALUATED;
import static dev.factd.simulation.runtime.Invariant.P1_ACKNOWLEDGED_WRITE_SURVIVES;
import static dev.factd.simulation.runtime.Invariant.RECORD_EXPIRES_AFTER_TTL;
import static dev.factd.simulation.runtime.Invariant.RULE_10_RETRY_APPLIES_ONCE;

import dev.factd.core.table.FunctionBuckets;
import dev.factd.core.table.KeyHash;
import dev.factd.core.wire.Expiry;
import dev.factd.core.wire.RolloutStep;
import dev.factd.protocol.Change;
import dev.factd.protocol.Condition;
import dev.factd.protocol.Definition;
import dev.factd.protocol.KeyKind;
import dev.factd.protocol.Revisions;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteResponse;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.model.Values;
import dev.factd.simulation.oracle.History.Interval;
import dev.factd.simulation.oracle.History.Write;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The evidence log, rebuilt from write responses. The API does not reveal the order of different
 * clients' writes within one revision, so a record may have several candidate values until a read
 * selects one. Clients never overlap two changes of one fact or function.
 */
final class EvidenceLog {
  /** All changes of one key in one revision. */
  private static final class Entry {
    final List<Write> writes = new ArrayList<>();
    final Set<Long> candidateValues = new LinkedHashSet<>();
    Change change = Change.getDefaultInstance();
    // A put that was not reported as overwritten is the only candidate.
    boolean isDecided;
    // Only a conditional write gives the same value a new version.
    boolean isConditional;
  }

  private final History history;
  private final Map<Key, NavigableMap<Long, Entry>> entries = new HashMap<>();
  private final Map<String, DeploymentLog> deployments = new HashMap<>();
  private final long checkedRevision;
  private final Set<Long> reservedRevisions = new HashSet<>();

  EvidenceLog(History history) {
    this(history, History.NEVER);
  }

  /** Builds the log, and checks the evidence reads and conditions through {@code lastRevision}. */
  EvidenceLog(History history, long lastRevision) {
    this.history = history;
    this.checkedRevision = lastRevision;
    List<Write> newestFirst = new ArrayList<>(history.writes.values());
    newestFirst.removeIf(write -> write.response == null);
    newestFirst.sort(
        (first, second) ->
            Long.compare(
                second.request.getId().getSequence(), first.request.getId().getSequence()));
    newestFirst.forEach(this::addWrite);
    history.rootEntries.headMap(lastRevision, true).forEach(this::addExpiries);
    List.copyOf(entries.keySet()).stream()
        .filter(key -> key.kind() == KeyKind.KEY_KIND_FUNCTION)
        .forEach(key -> getDeployments(key.name()));
    history.evidenceReads.stream()
        .filter(read -> read.revision() <= lastRevision)
        .forEach(this::checkRead);
    newestFirst.removeIf(
        write -> Revisions.getEntryRevision(Objects.requireNonNull(write.response)) > lastRevision);
    newestFirst.forEach(this::checkConditions);
    newestFirst.forEach(this::checkReportedRevision);
    newestFirst.forEach(this::checkReportedVersion);
  }

  private void addWrite(Write write) {
    WriteResponse response = Objects.requireNonNull(write.response);
    if (response.getOutcome() != WriteOutcome.WRITE_OUTCOME_APPLIED) {
      return;
    }
    long revision = Revisions.getEntryRevision(response);
    if (response.getIsRevisionReserved()) {
      reservedRevisions.add(response.getRevision());
    }
    for (Change change : write.request.getChangesList()) {
      Key key = Key.ofChange(change);
      if (key == null || isOvertaken(write, key, revision)) {
        continue;
      }
      P1_ACKNOWLEDGED_WRITE_SURVIVES.check(
          response.getRevision() > write.start.knownRevision(),
          () -> "write " + write.request + " began at " + write.start + " but got " + response);
      Entry entry = getEntries(key).computeIfAbsent(revision, _ -> new Entry());
      entry.writes.add(write);
      entry.change = change;
      entry.isConditional |=
          write.request.getConditionsList().stream()
              .anyMatch(
                  condition ->
                      !write.request.getKeepsUnchangedVersions()
                          || condition.getKey().equals(key.name()));
      long value = change.hasPut() ? Values.decodeValue(change.getPut().getValue()) : Values.ABSENT;
      if (change.hasPut() && !response.getIsOverwritten()) {
        CONDITION_IS_EVALUATED.check(
            !entry.isDecided,
            () -> "two writes own version " + response.getVersion() + " of " + key);
        entry.isDecided = true;
        entry.candidateValues.clear();
        entry.candidateValues.add(value);
      } else if (!entry.isDecided && !(change.hasPut() && write.request.getChangesCount() == 1)) {
        // is_overwritten does not say which change lost, unless the write has only one.
        entry.candidateValues.add(value);
      }
    }
  }

  /** An expiry is a delete, unless its record has been written since the put that it names. */
  private void addExpiries(long revision, History.LoggedEntry logged) {
    for (Expiry expiry : logged.entry().getExpiriesList()) {
      entries.forEach(
          (key, keyEntries) -> {
            if (KeyHash.of(key.kind().getNumber(), key.name()) == expiry.getKeyHash()
                && Objects.equals(keyEntries.lowerKey(revision), expiry.getWrittenRevision())) {
              checkTimeToLive(key, expiry.getWrittenRevision(), logged.entry().getClockMs());
              Entry entry = new Entry();
              entry.change = Change.newBuilder().setDeleteEvidence(key.name()).build();
              entry.candidateValues.add(Values.ABSENT);
              entry.writes.add(Write.createLogged(entry.change, revision, logged.commit()));
              keyEntries.put(revision, entry);
            }
          });
    }
  }

  private void checkTimeToLive(Key key, long putRevision, long expiryMillis) {
    long elapsedMillis =
        expiryMillis
            - Objects.requireNonNull(history.rootEntries.get(putRevision)).entry().getClockMs();
    RECORD_EXPIRES_AFTER_TTL.check(
        Objects.requireNonNull(getEntries(key).get(putRevision)).writes.stream()
            .flatMap(write -> write.request.getChangesList().stream())
            .map(Change::getPut)
            .anyMatch(
                put ->
                    put.getKey().equals(key.name())
                        && put.getTtlMs() > 0
                        && put.getTtlMs() <= elapsedMillis),
        () -> key + " expired " + elapsedMillis + " ms after revision " + putRevision);
  }

  /** Returns whether a later write of the same client changed {@code key} by {@code revision}. */
  private boolean isOvertaken(Write write, Key key, long revision) {
    long clientId = write.request.getId().getClientId();
    return getEntries(key).headMap(revision, true).values().stream()
        .flatMap(entry -> entry.writes.stream())
        .anyMatch(later -> later.request.getId().getClientId() == clientId);
  }

  /** A condition on the revision of an overwritten write must not match another write's value. */
  private void checkReportedRevision(Write write) {
    WriteResponse response = Objects.requireNonNull(write.response);
    for (Change change : write.request.getChangesList()) {
      Entry entry =
          change.hasPut() && response.getIsOverwritten()
              ? getEntries(Key.ofEvidence(change.getPut().getKey())).get(response.getRevision())
              : null;
      CONDITION_IS_EVALUATED.check(
          entry == null || !entry.isDecided,
          () -> write.request + " got another write's version as its revision: " + response);
    }
  }

  private void checkReportedVersion(Write write) {
    WriteResponse response = Objects.requireNonNull(write.response);
    List<Change> puts = write.request.getChangesList().stream().filter(Change::hasPut).toList();
    if (puts.size() == 1 && response.getOutcome() == WriteOutcome.WRITE_OUTCOME_APPLIED) {
      Set<Long> versions =
          getCandidateVersions(
              Key.ofEvidence(puts.getFirst().getPut().getKey()),
              Revisions.getEntryRevision(response));
      CONDITION_IS_EVALUATED.check(
          versions.contains(response.getVersion()) != response.getIsOverwritten(),
          () -> write.request + " got " + response + " at versions " + versions);
    }
  }

  private void checkRead(History.EvidenceRead read) {
    CONDITION_IS_EVALUATED.check(
        !reservedRevisions.contains(read.revision()), () -> read + " has a reserved revision");
    NavigableMap<Long, Entry> keyEntries = getEntries(Key.ofEvidence(read.key()));
    RULE_10_RETRY_APPLIES_ONCE.check(
        read.version() == 0 || keyEntries.containsKey(read.version()),
        () -> "no write should have created " + read + "; versions: " + keyEntries.keySet());
    Map.Entry<Long, Entry> newest = keyEntries.floorEntry(read.revision());
    if (newest != null) {
      Set<Long> candidates = newest.getValue().candidateValues;
      P1_ACKNOWLEDGED_WRITE_SURVIVES.check(
          candidates.contains(read.value()),
          () -> read + " should have one of the values " + candidates);
      candidates.retainAll(Set.of(read.value()));
      Set<Long> versions = getCandidateVersions(Key.ofEvidence(read.key()), read.revision());
      P1_ACKNOWLEDGED_WRITE_SURVIVES.check(
          versions.contains(read.version()),
          () -> read + " should have one of the versions " + versions);
    }
  }

  private void checkConditions(Write write) {
    WriteResponse response = Objects.requireNonNull(write.response);
    long revision = Revisions.getEntryRevision(response);
    boolean areSatisfied =
        response.getOutcome() == WriteOutcome.WRITE_OUTCOME_APPLIED
            || response.getOutcome() == WriteOutcome.WRITE_OUTCOME_INVALID_STAGE;
    for (int index = 0; index < write.request.getConditionsCount(); index++) {
      Condition condition = write.request.getConditions(index);
      Key key = Key.ofEvidence(condition.getKey());
      Set<Long> versions = getCandidateVersions(key, revision - 1);
      Entry sameRevision = getEntries(key).get(revision);
      if (sameRevision != null && !sameRevision.writes.equals(List.of(write))) {
        versions.addAll(List.of(0L, revision));
      }
      boolean isConsistent =
          areSatisfied
              ? versions.contains(condition.getVersion())
              : index != response.getFailedIndex()
                  || !versions.equals(Set.of(condition.getVersion()));
      CONDITION_IS_EVALUATED.check(
          isConsistent, () -> write.request + " got " + response + " at versions " + versions);
    }
  }

  /** Returns the values that an evidence record may have at {@code revision}. */
  Set<Long> getCandidateValues(Key key, long revision) {
    Map.Entry<Long, Entry> newest = getEntries(key).floorEntry(revision);
    return newest == null ? Set.of(Values.ABSENT) : newest.getValue().candidateValues;
  }

  /** Returns the versions that an evidence record may have at {@code revision}; 0 is absent. */
  Set<Long> getCandidateVersions(Key key, long revision) {
    Set<Long> versions = new LinkedHashSet<>();
    for (long value : getCandidateValues(key, revision)) {
      if (value == Values.ABSENT) {
        versions.add(0L);
        continue;
      }
      for (Map.Entry<Long, Entry> entry :
          getEntries(key).headMap(revision, true).reversed().entrySet()) {
        Set<Long> previousValues =
            entry.getValue().isConditional ? Set.of() : getCandidateValues(key, entry.getKey() - 1);
        if (!previousValues.equals(Set.of(value))) {
          versions.add(entry.getKey());
        }
        if (!previousValues.contains(value)) {
          break;
        }
      }
    }
    return versions;
  }

  /** Returns whether the changes of {@code key} in {@code revision} may have kept its version. */
  private boolean mayKeepVersion(Key key, long revision) {
    return key.isEvidence()
        && !Collections.disjoint(
            getCandidateVersions(key, revision), getCandidateVersions(key, revision - 1));
  }

  private boolean mustKeepVersion(Key key, long revision) {
    Set<Long> values = getCandidateValues(key, revision);
    return values.size() == 1
        && !values.contains(Values.ABSENT)
        && values.equals(getCandidateValues(key, revision - 1))
        && mayKeepVersion(key, revision);
  }

  /** Returns the redefinition that applies at {@code revision}, if no delete followed it. */
  @Nullable Definition findRedefinition(String factKey, long revision) {
    for (Entry entry :
        getEntries(Key.ofFact(factKey)).headMap(revision, true).descendingMap().values()) {
      if (!entry.change.hasInvalidateFact()) {
        return entry.change.hasRedefineFact() ? entry.change.getRedefineFact() : null;
      }
    }
    return null;
  }

  /** {@code bucket} is a result of {@link Key#ofBucket}. */
  int getFunctionVersion(Key bucket, long revision) {
    return getDeployments(bucket.name()).getVersion(bucket.bucket(), revision);
  }

  /** Returns the writes and steps after {@code revision} that gave any bucket another version. */
  Collection<Write> findVersionChanges(String function, long revision) {
    return getDeployments(function)
        .findChanges(FunctionBuckets.ALL_BUCKETS)
        .tailMap(revision, false)
        .values();
  }

  /** Returns the steps at which a rollout of any function has reached its target. */
  Stream<DeploymentLog.Completion> findRolloutCompletions() {
    return history.rootEntries.values().stream()
        .filter(logged -> logged.entry().hasRolloutStep())
        .map(logged -> logged.entry().getRolloutStep().getFunction())
        .distinct()
        .flatMap(function -> getDeployments(function).getCompletions().stream());
  }

  private DeploymentLog getDeployments(String function) {
    return deployments.computeIfAbsent(function, this::replayDeployments);
  }

  private DeploymentLog replayDeployments(String function) {
    DeploymentLog log = new DeploymentLog(checkedRevision);
    NavigableMap<Long, Runnable> events = new TreeMap<>();
    getEntries(Key.ofFunction(function))
        .forEach(
            (revision, entry) ->
                events.put(
                    revision, () -> log.addChange(revision, entry.change, entry.writes.getLast())));
    history.rootEntries.forEach(
        (revision, logged) -> {
          RolloutStep step = logged.entry().getRolloutStep();
          if (step.getFunction().equals(function)) {
            events.put(revision, () -> log.addStep(revision, step, logged.commit()));
          }
        });
    events.values().forEach(Runnable::run);
    return log;
  }

  /**
   * Returns the first revision after {@code revision} that certainly changed one of {@code keys},
   * or {@link History#NEVER}. A delete of an absent record, and a put that keeps the version, are
   * no changes.
   */
  long findFirstChange(Collection<Key> keys, long revision) {
    long first = History.NEVER;
    for (Key key : keys) {
      for (long changeRevision : getEntries(key).tailMap(revision, false).keySet()) {
        if (!mayKeepVersion(key, changeRevision)) {
          first = Math.min(first, changeRevision);
          break;
        }
      }
    }
    return first;
  }

  /**
   * Returns the writes that may have changed any of {@code keys} in {@code (afterRevision,
   * lastRevision]}.
   */
  Stream<Write> findWrites(Collection<Key> keys, long afterRevision, long lastRevision) {
    return keys.stream()
        .flatMap(
            key ->
                getEntries(key).tailMap(afterRevision, false).entrySet().stream()
                    .filter(
                        entry ->
                            entry.getKey() <= lastRevision
                                && !mustKeepVersion(key, entry.getKey())))
        .flatMap(entry -> entry.getValue().writes.stream());
  }

  /** Returns whether a delete of the fact after {@code revision} had begun by {@code timeNanos}. */
  boolean mayBeDeleted(String factKey, long revision, long timeNanos) {
    return findIntervals(factKey, revision, Change.ChangeCase.DELETE_FACT).stream()
        .anyMatch(delete -> delete.startNanos <= timeNanos);
  }

  /** Returns whether the fact was deleted in {@code (afterRevision, lastRevision]}. */
  boolean hasDelete(String factKey, long afterRevision, long lastRevision) {
    return getEntries(Key.ofFact(factKey)).tailMap(afterRevision, false).entrySet().stream()
        .anyMatch(
            entry -> entry.getKey() <= lastRevision && entry.getValue().change.hasDeleteFact());
  }

  /** Returns whether the fact has a definition throughout an interval, in every linearization. */
  boolean mustExist(String factKey, long startNanos, long endNanos) {
    List<Interval> deletes = findIntervals(factKey, 0, Change.ChangeCase.DELETE_FACT);
    deletes.removeIf(delete -> delete.startNanos > endNanos);
    return findCreations(factKey).stream()
        .filter(creation -> creation.endNanos <= startNanos)
        .anyMatch(
            creation -> deletes.stream().allMatch(delete -> delete.endNanos < creation.startNanos));
  }

  /** Returns whether the fact has no definition throughout an interval, in every linearization. */
  boolean mustBeAbsent(String factKey, long startNanos, long endNanos) {
    List<Interval> deletes = findIntervals(factKey, 0, Change.ChangeCase.DELETE_FACT);
    deletes.removeIf(delete -> delete.endNanos > startNanos);
    return findCreations(factKey).stream()
        .filter(creation -> creation.startNanos <= endNanos)
        .allMatch(
            creation -> deletes.stream().anyMatch(delete -> creation.endNanos < delete.startNanos));
  }

  private List<Interval> findCreations(String factKey) {
    List<Interval> creations = findIntervals(factKey, 0, Change.ChangeCase.REDEFINE_FACT);
    creations.addAll(history.defineAttempts.getOrDefault(factKey, List.of()));
    return creations;
  }

  private List<Interval> findIntervals(String factKey, long afterRevision, Change.ChangeCase kind) {
    List<Interval> intervals = new ArrayList<>();
    for (Entry entry : getEntries(Key.ofFact(factKey)).tailMap(afterRevision, false).values()) {
      if (entry.change.getChangeCase() == kind) {
        Write write = entry.writes.getFirst();
        intervals.add(new Interval(write.start.timeNanos(), write.endNanos));
      }
    }
    return intervals;
  }

  private NavigableMap<Long, Entry> getEntries(Key key) {
    NavigableMap<Long, Entry> keyEntries = entries.get(key);
    if (keyEntries == null) {
      keyEntries = key.equals(key.withoutBucket()) ? new TreeMap<>() : collectBucketEntries(key);
      entries.put(key, keyEntries);
    }
    return keyEntries;
  }

  private NavigableMap<Long, Entry> collectBucketEntries(Key bucket) {
    NavigableMap<Long, Entry> bucketEntries = new TreeMap<>();
    getDeployments(bucket.name())
        .findChanges(bucket.bucket())
        .forEach(
            (revision, write) ->
                bucketEntries.computeIfAbsent(revision, _ -> new Entry()).writes.add(write));
    return bucketEntries;
  }
}
