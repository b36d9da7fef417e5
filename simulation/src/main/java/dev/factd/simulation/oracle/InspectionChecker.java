package dev.factd.simulation.oracle;

import static dev.factd.protocol.FactStatus.FACT_STATUS_FAILED;
import static dev.factd.protocol.FactStatus.FACT_STATUS_STALE;
import static dev.factd.protocol.FactStatus.FACT_STATUS_VALID;
import static dev.factd.simulation.runtime.Invariant.LISTING_MATCHES_FACTS;
import static dev.factd.simulation.runtime.Invariant.WAIT_COVERS_DEPENDENTS;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.KeyKind;
import dev.factd.protocol.ListFactsRequest;
import dev.factd.protocol.ListedFact;
import dev.factd.protocol.Revisions;
import dev.factd.protocol.WaitForRepairsRequest;
import dev.factd.protocol.WriteOutcome;
import dev.factd.simulation.model.Catalog;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.oracle.History.FinishedWait;
import dev.factd.simulation.oracle.History.Grant;
import dev.factd.simulation.oracle.History.LeaseId;
import dev.factd.simulation.oracle.History.Listing;
import dev.factd.simulation.oracle.History.Lookup;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks waits and listings against the recomputed closures. The lookups around a call tell which
 * version a fact had during it. A fact that has no commit depends on the keys of a refused read.
 */
final class InspectionChecker {
  /**
   * From {@code startNanos} to {@code endNanos}, the last run of a fact had requested these keys.
   */
  private record BlockedReader(
      String key, List<Key> requestedKeys, long startNanos, long endNanos) {}

  private final List<BlockedReader> blockedReaders = new ArrayList<>();
  private long blockedReaderCount;
  private final History history;
  private final Catalog catalog;
  private final EvidenceLog log;
  private final ListMultimap<String, Lookup> lookupsByKey;
  private final BiFunction<String, Long, @Nullable Commit> commitFinder;

  /**
   * @param lookups in the order of their ends
   * @param commitFinder returns the last commit of a fact that has a version, if it is known and
   *     has a recomputed closure
   */
  InspectionChecker(
      History history,
      Catalog catalog,
      EvidenceLog log,
      List<Lookup> lookups,
      BiFunction<String, Long, @Nullable Commit> commitFinder) {
    this.history = history;
    this.catalog = catalog;
    this.log = log;
    this.lookupsByKey = Multimaps.index(lookups, Lookup::key);
    this.commitFinder = commitFinder;
    Multimaps.index(history.grants.entrySet(), grant -> grant.getValue().key)
        .asMap()
        .forEach((key, grants) -> addBlockedReaders(key, List.copyOf(grants)));
  }

  /** Returns how often a wait or a listing had to cover a fact because of a refused read. */
  long getBlockedReaderCount() {
    return blockedReaderCount;
  }

  /** Only a later lease of the same term shows that the leader which refused the read remained. */
  private void addBlockedReaders(String key, List<Map.Entry<LeaseId, Grant>> grants) {
    if (log.findWrites(List.of(Key.ofFact(key)), 0, History.NEVER).findAny().isPresent()) {
      return;
    }
    for (int index = 0;
        index + 1 < grants.size() && grants.get(index).getValue().commitArrival == null;
        index++) {
      Grant grant = grants.get(index).getValue();
      LeaseId id = grants.get(index).getKey();
      LeaseId nextId = grants.get(index + 1).getKey();
      if (id.shard() == nextId.shard() && id.token().getTerm() == nextId.token().getTerm()) {
        blockedReaders.add(
            new BlockedReader(
                key,
                grant.requestedKeys.stream().map(Key::of).toList(),
                grant.refusalNanos,
                grants.get(index + 1).getValue().timeNanos));
      }
    }
  }

  /** Returns the facts whose last run had requested one of {@code keys} throughout a call. */
  private List<String> findBlockedReaders(List<Key> keys, long startNanos, long endNanos) {
    List<String> readers =
        blockedReaders.stream()
            .filter(reader -> reader.startNanos < startNanos && endNanos < reader.endNanos)
            .filter(reader -> !Collections.disjoint(reader.requestedKeys, keys))
            .map(BlockedReader::key)
            .toList();
    blockedReaderCount += readers.size();
    return readers;
  }

  /** A wait may fail only if a function that it covers may have a later version. */
  void checkReplacedWait(WaitForRepairsRequest request) {
    Stream<Key> keys =
        request.getKeysCount() > 0
            ? request.getKeysList().stream().map(Key::of)
            : history.writes.values().stream()
                .filter(write -> mayHaveRevision(write, request.getRevision()))
                .flatMap(write -> write.request.getChangesList().stream())
                .map(Key::ofChange)
                .filter(Objects::nonNull);
    List<Key> functions = keys.filter(key -> key.kind() == KeyKind.KEY_KIND_FUNCTION).toList();
    WAIT_COVERS_DEPENDENTS.check(
        functions.stream().anyMatch(function -> mayBeReplaced(function, request.getRevision())),
        () -> request + " failed, although no later write set a version of " + functions);
  }

  /** Also counts a write without a response. */
  private boolean mayBeReplaced(Key function, long revision) {
    return !log.findVersionChanges(function.name(), revision).isEmpty()
        || history.writes.values().stream()
            .filter(write -> write.response == null)
            .flatMap(write -> write.request.getChangesList().stream())
            .anyMatch(change -> function.equals(Key.ofChange(change)));
  }

  /** A deployment shares its revision with no other write. */
  private static boolean mayHaveRevision(History.Write write, long revision) {
    return write.response == null || write.response.getRevision() == revision;
  }

  /** Fails if another version of {@code function} was acknowledged before the wait began. */
  private void checkNotReplaced(FinishedWait wait, String function, long revision) {
    log.findVersionChanges(function, revision)
        .forEach(
            write ->
                WAIT_COVERS_DEPENDENTS.check(
                    write.endNanos >= wait.startNanos(),
                    () -> wait + " succeeded after " + write.request));
  }

  /** Each dependent whose last commit still predates the write must be counted as FAILED. */
  void checkWait(FinishedWait wait) {
    List<Key> keys = new ArrayList<>();
    long revision = wait.request().getRevision();
    for (History.Write write : history.writes.values()) {
      if (write.response != null
          && write.response.getOutcome() == WriteOutcome.WRITE_OUTCOME_APPLIED
          && write.response.getRevision() == wait.request().getRevision()) {
        revision = Revisions.getEntryRevision(write.response);
        write.request.getChangesList().stream()
            .map(Key::ofChange)
            .filter(Objects::nonNull)
            .forEach(keys::add);
      }
    }
    if (wait.request().getKeysCount() > 0) {
      keys.clear();
      wait.request().getKeysList().forEach(key -> keys.add(Key.of(key)));
    }
    for (Key key : keys) {
      if (key.kind() == KeyKind.KEY_KIND_FUNCTION) {
        checkNotReplaced(wait, key.name(), revision);
      }
    }
    List<Lookup> unrepaired = new ArrayList<>();
    for (String factKey : catalog.getFactKeys()) {
      Lookup lookup = findLookupAfter(factKey, wait.endNanos()).orElse(null);
      Commit commit =
          lookup == null ? null : commitFinder.apply(factKey, lookup.result().getVersion());
      if (commit != null
          && log.findFirstChange(
                  commit.evaluation().closure.stream()
                      .filter(key -> keys.contains(key.withoutBucket()))
                      .toList(),
                  commit.notice().getRevision())
              <= revision) {
        unrepaired.add(lookup);
      }
    }
    List<String> readers = findBlockedReaders(keys, wait.startNanos(), wait.endNanos());
    WAIT_COVERS_DEPENDENTS.check(
        unrepaired.size() + readers.size() <= wait.progress().getFailedCount()
            && wait.progress().getStaleCount() == 0,
        () -> wait + " ended before the repairs of " + unrepaired + " and " + readers);
  }

  void checkListing(Listing listing) {
    ListFactsRequest request = listing.request();
    for (ListedFact fact : listing.facts()) {
      LISTING_MATCHES_FACTS.check(
          fact.getKey().startsWith(request.getPrefix())
              && (request.getFunction().isEmpty()
                  || request.getFunction().equals(fact.getFunction()))
              && includesStatuses(request, List.of(fact.getStatus()))
              && mayBeDependent(request, fact),
          () -> request + " does not match the listed " + fact);
    }
    List<String> readers =
        request.hasDependsOn() && request.getStatusesCount() == 0 && request.getFunction().isEmpty()
            ? findBlockedReaders(
                List.of(Key.of(request.getDependsOn())), listing.startNanos(), listing.endNanos())
            : List.of();
    for (String key : catalog.getFactKeys()) {
      boolean isReader =
          readers.contains(key)
              && key.startsWith(request.getPrefix())
              && !Key.ofFact(key).equals(Key.of(request.getDependsOn()));
      LISTING_MATCHES_FACTS.check(
          listing.facts().stream().anyMatch(fact -> fact.getKey().equals(key))
              || !(isReader || mustMatch(listing, key)),
          () -> listing + " omitted " + key);
    }
  }

  private boolean mayBeDependent(ListFactsRequest request, ListedFact fact) {
    Commit commit = commitFinder.apply(fact.getKey(), fact.getVersion());
    return !request.hasDependsOn()
        || commit == null
        // A withdrawn fact also depends on what its failed runs read.
        || commit.notice().getVersion() != fact.getVersion()
        || isDependent(commit, request);
  }

  /** Returns whether the fact certainly matched from the listing's first page to its last. */
  private boolean mustMatch(Listing listing, String key) {
    ListFactsRequest request = listing.request();
    if (!key.startsWith(request.getPrefix())
        || !log.mustExist(key, listing.startNanos(), listing.endNanos())) {
      return false;
    }
    if (request.getStatusesCount() == 0
        && request.getFunction().isEmpty()
        && !request.hasDependsOn()) {
      return true;
    }
    Lookup before = findLookupBefore(key, listing.startNanos()).orElse(null);
    Lookup after = findLookupAfter(key, listing.endNanos()).orElse(null);
    if (before == null
        || after == null
        || before.result().getVersion() != after.result().getVersion()) {
      return false;
    }
    Commit commit = commitFinder.apply(key, after.result().getVersion());
    // A version that was not VALID is never VALID again.
    boolean isAlwaysValid = after.result().getStatus() == FACT_STATUS_VALID;
    boolean isNeverValid = before.result().getStatus() != FACT_STATUS_VALID;
    return commit != null
        && (request.getStatusesCount() == 0
            || (isAlwaysValid && includesStatuses(request, List.of(FACT_STATUS_VALID)))
            || (isNeverValid
                && includesStatuses(request, List.of(FACT_STATUS_STALE, FACT_STATUS_FAILED))))
        // A fact that is not VALID may have been redefined with another function.
        && (request.getFunction().isEmpty()
            || (isAlwaysValid && commit.evaluation().function.equals(request.getFunction())))
        && (!request.hasDependsOn() || isDependent(commit, request));
  }

  private static boolean includesStatuses(ListFactsRequest request, List<FactStatus> statuses) {
    return request.getStatusesCount() == 0 || request.getStatusesList().containsAll(statuses);
  }

  private static boolean isDependent(Commit commit, ListFactsRequest request) {
    Key key = Key.of(request.getDependsOn());
    return commit.evaluation().closure.contains(key)
        && !key.equals(Key.ofFact(commit.notice().getKey()));
  }

  private Optional<Lookup> findLookupBefore(String key, long timeNanos) {
    return lookupsByKey.get(key).reversed().stream()
        .filter(lookup -> lookup.endNanos() < timeNanos)
        .findFirst();
  }

  private Optional<Lookup> findLookupAfter(String key, long timeNanos) {
    return lookupsByKey.get(key).stream()
        .filter(lookup -> lookup.start().timeNanos() > timeNanos)
        .findFirst();
  }
}
