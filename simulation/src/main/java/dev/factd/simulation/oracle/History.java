package dev.factd.simulation.oracle;

import dev.factd.consensus.RecoveryEpoch;
import dev.factd.core.wire.RootEntry;
import dev.factd.protocol.Change;
import dev.factd.protocol.ExplainResponse;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.FencingToken;
import dev.factd.protocol.Input;
import dev.factd.protocol.InputKey;
import dev.factd.protocol.ListFactsRequest;
import dev.factd.protocol.ListedFact;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.Notice;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.RepairProgress;
import dev.factd.protocol.WaitForRepairsRequest;
import dev.factd.protocol.WriteId;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import dev.factd.simulation.runtime.Invariant;
import dev.factd.simulation.runtime.Scheduler;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Everything that crossed the API of any node. An operation starts when it reaches a node and ends
 * when the node emits its answer, which is the strictest interval that a client could observe.
 */
public final class History {
  static final long NEVER = Long.MAX_VALUE;
  static final Instant END = new Instant(NEVER, NEVER);

  /** A point in time, with the highest revision that any node had revealed by then. */
  record Instant(long timeNanos, long knownRevision) {}

  /** All attempts with one WriteId. */
  static final class Write {
    final WriteRequest request;
    final Instant start;
    final BitSet receiverNodeIds = new BitSet();
    long endNanos = NEVER;
    @Nullable WriteResponse response;

    Write(WriteRequest request, Instant start) {
      this.request = request;
      this.start = start;
    }

    /** Stands for a change that the cluster has made by itself, and acknowledges to no client. */
    static Write createLogged(Change change, long revision, Instant commit) {
      Write write = new Write(WriteRequest.newBuilder().addChanges(change).build(), commit);
      write.response = WriteResponse.newBuilder().setRevision(revision).build();
      return write;
    }
  }

  /** A root entry without its writes, and when the first node learned of its commit. */
  record LoggedEntry(RootEntry entry, Instant commit) {}

  /** One attempt to create or delete a fact. It may take effect at any time before its end. */
  static final class Interval {
    final long startNanos;
    long endNanos;

    Interval(long startNanos, long endNanos) {
      this.startNanos = startNanos;
      this.endNanos = endNanos;
    }
  }

  /** An evidence record as a node returned it. {@code revision} is that of the read. */
  record EvidenceRead(String key, long version, long value, long revision) {}

  /** A fact's value as a node returned it or a worker committed it. */
  record FactValue(String key, long version, long value) {}

  /** The newest version of a fact that any node had revealed, and the newest that was not VALID. */
  record KnownVersions(long newest, long newestInvalid) {
    static final KnownVersions NONE = new KnownVersions(0, 0);
  }

  record Lookup(
      int nodeId,
      String key,
      Instant start,
      KnownVersions knownVersions,
      long endNanos,
      LookupResult result) {}

  /** A scan of facts whose one page covered its whole shard. */
  record Scan(Predicate<String> isOmitted, long startNanos, long endNanos) {}

  /** A wait that returned {@code is_done}. */
  record FinishedWait(
      WaitForRepairsRequest request, RepairProgress progress, long startNanos, long endNanos) {}

  /** Consecutive pages, from the first one on. {@code request} has no cursor. */
  record Listing(
      ListFactsRequest request, List<ListedFact> facts, long startNanos, long endNanos) {}

  record LeaseId(int shard, FencingToken token) {}

  /** A lease and the fate of its commit. */
  public static final class Grant {
    final String key;
    final long timeNanos;
    final int functionVersion;
    final List<Input> inputs;
    final List<Input> readInputs = new ArrayList<>();
    // The keys of the last read, and when the node refused that.
    List<InputKey> requestedKeys = List.of();
    long refusalNanos = NEVER;
    final List<Outcome> outcomes = new ArrayList<>();
    @Nullable String endReason;
    @Nullable Instant commitArrival;
    long value;
    long committedVersion;

    Grant(String key, long timeNanos, int functionVersion, List<Input> inputs) {
      this.key = key;
      this.timeNanos = timeNanos;
      this.functionVersion = functionVersion;
      this.inputs = new ArrayList<>(inputs);
    }

    /** Records that the lease is certainly over, unless its commit has already arrived. */
    void markEnded(String reason) {
      if (commitArrival == null && endReason == null) {
        endReason = reason;
      }
    }
  }

  final Scheduler scheduler;
  final Map<WriteId, Write> writes = new LinkedHashMap<>();
  final StageParts stageParts = new StageParts();
  final NavigableMap<Long, LoggedEntry> rootEntries = new TreeMap<>();
  final Map<String, List<Interval>> defineAttempts = new HashMap<>();
  final List<EvidenceRead> evidenceReads = new ArrayList<>();
  final List<FactValue> factValues = new ArrayList<>();
  final List<Lookup> lookups = new ArrayList<>();
  final List<Scan> scans = new ArrayList<>();
  final List<FinishedWait> finishedWaits = new ArrayList<>();
  final List<WaitForRepairsRequest> replacedWaits = new ArrayList<>();
  final List<Listing> listings = new ArrayList<>();
  // By the request for their next page, which may reach any node.
  final Map<ListFactsRequest, Listing> unfinishedListings = new HashMap<>();
  final List<ExplainResponse> explanations = new ArrayList<>();
  final Map<LeaseId, Grant> grants = new LinkedHashMap<>();
  final Map<String, LeaseId> newestLeaseIds = new HashMap<>();
  final Map<String, NavigableMap<Long, Notice>> notices = new LinkedHashMap<>();
  private final Map<String, KnownVersions> knownVersions = new HashMap<>();
  private long knownRevision;
  boolean mayHaveLostWrites;
  // The known revision when all nodes last stopped for a recovery, or 0.
  long revisionBeforeRecovery;

  public History(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public long getKnownRevision() {
    return knownRevision;
  }

  /** Returns whether only a {@link RecoveryChecker} can judge the end of this history. */
  public boolean mayHaveLostWrites() {
    return mayHaveLostWrites;
  }

  /**
   * Returns whether a recovery has followed the revision of {@code notice}, and may have lost it.
   */
  public boolean precedesRecovery(Notice notice) {
    return revisionBeforeRecovery > 0
        && !RecoveryEpoch.isBetween(revisionBeforeRecovery, notice.getRevision());
  }

  /** Returns the fact key of every lease so far, in the order of the grants. */
  public List<String> getLeasedKeys() {
    return grants.values().stream().map(grant -> grant.key).toList();
  }

  public int countAppliedStages() {
    return (int)
        writes.values().stream()
            .filter(
                write ->
                    write.request.hasStage()
                        && write.response != null
                        && write.response.getOutcome() == WriteOutcome.WRITE_OUTCOME_APPLIED)
            .count();
  }

  public int countExpiriesThrough(long revision) {
    return rootEntries.headMap(revision, true).values().stream()
        .mapToInt(logged -> logged.entry().getExpiriesCount())
        .sum();
  }

  /** Returns the notices of a fact by version. */
  public NavigableMap<Long, Notice> getNotices(String key) {
    return notices.computeIfAbsent(key, _ -> new TreeMap<>());
  }

  public List<Notice> getAllNotices() {
    return notices.values().stream().flatMap(versions -> versions.values().stream()).toList();
  }

  /**
   * Returns the start of the first write without a response, or the end of time. The responses
   * determine every revision through that instant's, and every write that began before it.
   */
  Instant findFirstUnansweredStart() {
    return writes.values().stream()
        .filter(write -> write.response == null)
        .map(write -> write.start)
        .findFirst()
        .orElse(END);
  }

  Instant getInstant() {
    return new Instant(scheduler.getTimeNanos(), knownRevision);
  }

  KnownVersions getKnownVersions(String key) {
    return knownVersions.getOrDefault(key, KnownVersions.NONE);
  }

  /** After a restore, a fact may return to an older version. */
  void clearKnownVersions() {
    knownVersions.clear();
  }

  void recordRevision(long revision) {
    knownRevision = Math.max(knownRevision, revision);
  }

  void recordVersion(String key, long version, FactStatus status) {
    KnownVersions known = getKnownVersions(key);
    long invalidVersion = status == FactStatus.FACT_STATUS_VALID ? 0 : version;
    knownVersions.put(
        key,
        new KnownVersions(
            Math.max(known.newest, version), Math.max(known.newestInvalid, invalidVersion)));
  }

  /** Reports a violation from the scheduler, because a node's future would swallow a throw. */
  void checkInvariant(Invariant invariant, boolean condition, Supplier<String> detail) {
    if (!condition) {
      Invariant.Violation violation = invariant.createViolation(detail.get());
      scheduler.schedule(
          0,
          () -> {
            throw violation;
          });
    }
  }

  /** Records an attempt that starts now. Set its end once it has certainly taken effect. */
  Interval addDefineAttempt(String factKey) {
    Interval attempt = new Interval(scheduler.getTimeNanos(), NEVER);
    defineAttempts.computeIfAbsent(factKey, _ -> new ArrayList<>()).add(attempt);
    return attempt;
  }
}
