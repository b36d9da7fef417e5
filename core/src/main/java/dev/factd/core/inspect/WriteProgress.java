package dev.factd.core.inspect;

import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.FactStore;
import dev.factd.core.log.LeaderLog;
import dev.factd.core.log.TermLoop;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.table.KeyHash;
import dev.factd.core.wire.ProgressQuery;
import dev.factd.core.wire.ShardProgress;
import dev.factd.protocol.RepairProgress;
import dev.factd.protocol.RepairState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows the repairs of one write's dependents in one shard. It collects candidates once, and each
 * later pass drops those that are repaired, so commits do no work for it. Passes run in bounded
 * steps on the shard loop. It collects them again if they are dropped for another write's. See
 * journal/repair-progress.md.
 */
final class WriteProgress {
  private static final int STEP_SIZE = 1024;

  // A pass reads the records of this many unfinished candidates, so smaller counts are exact.
  private static final int EXACT_COUNT = 1024;

  // For each candidate, the least time between two passes. It is about 20 times a candidate's cost.
  private static final long PASS_INTERVAL_NANOS = 2_000;

  // With more candidates than this, a pass scans the table instead of copying their hashes.
  private static final int MAX_COPIED_COUNT = 1 << 18;
  private static final long NO_CURSOR = -1;
  private static final ShardProgress SCANNING =
      ShardProgress.newBuilder()
          .setProgress(RepairProgress.newBuilder().setIsScanning(true))
          .build();

  /** Decides whether a write may hold a number of candidates. */
  interface Budget {
    boolean tryReserve(WriteProgress requester, long candidateCount);
  }

  private final ProgressQuery query;
  private final Budget budget;
  private final TermLoop loop;
  private final StepQueue steps;
  private final StepBudget stepBudget = new StepBudget();
  private final FactStore store;
  private final LeaderLog log;
  private final RepairView repairs;
  private final long revision;
  private final WrittenKeys keys;
  private final LongArrayList unvisitedKeyHashes = new LongArrayList();
  private final IntOpenHashSet visitedTags = new IntOpenHashSet();
  private IntArrayList unvisitedTags = new IntArrayList();
  // The candidates that do not come from the reverse index. The first pass reads all their records.
  private final LongOpenHashSet unindexedHashes = new LongOpenHashSet();
  private LongArrayList uncheckedHashes = new LongArrayList();
  private Pass pass = new Pass();
  private Pass previousPass = new Pass();
  // The next page of a scan of the whole table, which replaces the other sources of candidates
  // if they are too many. A pass continues it up to EXACT_COUNT stale dependents.
  private long scanCursor = NO_CURSOR;
  private boolean hasScanReservation;
  private boolean isPassUnfinished;
  private boolean hasCandidates;
  // The start of the latest wait.
  private long startNanos;
  // The state of the repairs before the candidates were collected.
  private long lastUnblocking;
  private long readsVersion;
  private Map<Integer, Long> inputVersions = Map.of();
  private boolean isFirstPass;
  // A wait has started since, and further facts may have become dependents before that.
  private boolean mayLackDependents;
  private boolean hasManyDependents;
  // The number of candidates that were last dropped.
  private long droppedCount;
  private long foundTagCount;
  private int undeterminedCount;
  private long passIntervalNanos;
  // Not empty while a step is queued.
  private final List<Consumer<ShardProgress>> callbacks = new ArrayList<>();
  private @Nullable RepairProgress progress;
  // The last call of readProgress, or the last reply after a pass.
  private long lastUseNanos;
  private long passEndNanos;
  private long changedNanos;
  // See ShardProgress.
  private long changedVersion;

  /** The candidates that a pass has kept. */
  private static final class Pass {
    final LongArrayList remainingHashes = new LongArrayList();
    final LongSet failedHashes = new LongOpenHashSet();
    int failedCount;
    // Facts that may be dependents, and are FAILED or blocked. They count once they move on.
    int undeterminedCount;

    /** Every pass reads the record of an undetermined fact, which costs about 20 probes. */
    long estimateCost() {
      return remainingHashes.size() + 20L * undeterminedCount;
    }

    int getStaleCount() {
      return remainingHashes.size() - failedCount - undeterminedCount;
    }
  }

  WriteProgress(
      ProgressQuery query,
      TermLoop loop,
      StepQueue steps,
      EvidenceTable evidence,
      FactStore store,
      LeaderLog log,
      RepairView repairs,
      Budget budget) {
    this.query = query;
    this.budget = budget;
    this.loop = loop;
    this.steps = steps;
    this.store = store;
    this.log = log;
    this.repairs = repairs;
    revision = query.getRevision();
    startNanos = loop.getNanoTime();
    keys = new WrittenKeys(query, evidence, store.getSegments(), repairs, stepBudget);
  }

  boolean isRunning() {
    return !callbacks.isEmpty();
  }

  long getLastUseNanos() {
    return lastUseNanos;
  }

  boolean isIdleFor(Duration duration) {
    return !isRunning() && loop.getNanoTime() - lastUseNanos >= duration.toNanos();
  }

  /** A running scan counts as the whole budget, so that a shard runs one at a time. */
  long countCandidates() {
    return (hasScanReservation ? FollowedWrites.MAX_TOTAL_CANDIDATE_COUNT : 0L)
        + unvisitedTags.size()
        + visitedTags.size()
        + unindexedHashes.size()
        + uncheckedHashes.size()
        + pass.remainingHashes.size();
  }

  /** Frees the candidates, and abandons any pass. The last pass's counts remain. */
  void dropCandidates() {
    droppedCount = countCandidates();
    hasCandidates = false;
    scanCursor = NO_CURSOR;
    pass = new Pass();
    clearPassState();
  }

  private void clearPassState() {
    isPassUnfinished = false;
    hasScanReservation = false;
    previousPass = new Pass();
    uncheckedHashes = new LongArrayList();
    unvisitedTags = new IntArrayList();
    unvisitedKeyHashes.clear();
    foundTagCount = 0;
    visitedTags.clear();
    visitedTags.trim();
    unindexedHashes.clear();
    unindexedHashes.trim();
  }

  /** Waits share the candidates, but a new one covers all that has happened before it. */
  void startWait() {
    startNanos = loop.getNanoTime();
    changedVersion = log.getNextVersion() - 1;
    mayLackDependents |=
        hasCandidates
            && (readsVersion != repairs.getReadsVersion() || !repairs.copyRunHashes().isEmpty());
  }

  /** If so, they are collected again before the wait ends. */
  private boolean areCandidatesOutdated() {
    return mayLackDependents || lastUnblocking != repairs.findLastUnblocking(startNanos);
  }

  /** {@code callback} does not run if the term ends first. */
  void readProgress(Consumer<ShardProgress> callback) {
    lastUseNanos = loop.getNanoTime();
    if (!callbacks.isEmpty()) {
      callbacks.add(callback);
    } else if (!repairs.hasProcessedRevision(revision)) {
      callback.accept(SCANNING);
    } else if (progress != null
        && loop.getNanoTime() - passEndNanos < passIntervalNanos
        && (progress.getStaleCount() > 0 || !areCandidatesOutdated())) {
      callback.accept(createReply(progress));
    } else if (!hasCandidates && !budget.tryReserve(this, droppedCount)) {
      callback.accept(createDeferredReply());
    } else {
      callbacks.add(callback);
      steps.execute(this::runPass);
    }
  }

  private void runPass() {
    if (!isPassUnfinished) {
      startPass();
    }
    if (scanCursor == 0) {
      // A pending definition may reach the table behind the cursor.
      log.addCallback(() -> steps.execute(this::runStep), () -> {});
    } else {
      runStep();
    }
  }

  private void startPass() {
    isPassUnfinished = true;
    previousPass = pass;
    pass = new Pass();
    isFirstPass = !hasCandidates;
    if (hasCandidates) {
      uncheckedHashes = previousPass.remainingHashes;
      return;
    }
    hasCandidates = true;
    lastUnblocking = repairs.findLastUnblocking(startNanos);
    readsVersion = repairs.getReadsVersion();
    inputVersions = repairs.pollInputVersions();
    mayLackDependents = false;
    // An unblocked fact may have committed already, which its own readers must learn.
    changedVersion = log.getNextVersion() - 1;
    boolean usesIndex = keys.areIndexed() && !repairs.hasUnloggedRuns() && !hasManyDependents;
    if (!usesIndex && repairs.getRepairCount() > MAX_COPIED_COUNT) {
      scanCursor = 0;
      return;
    }
    if (usesIndex) {
      unvisitedKeyHashes.addAll(query.getKeyHashesList());
    }
    unindexedHashes.addAll(usesIndex ? repairs.copyRunHashes() : repairs.copyRepairHashes());
    unvisitedKeyHashes
        .longStream()
        .filter(hash -> KeyHash.getKind(hash) == KeyHash.FACT)
        .forEach(unindexedHashes::add);
    uncheckedHashes = new LongArrayList(unindexedHashes);
  }

  private void runStep() {
    stepBudget.startStep();
    for (int count = 0; count < STEP_SIZE && !stepBudget.isExhausted(); count++) {
      if (!uncheckedHashes.isEmpty()) {
        checkCandidate(uncheckedHashes.popLong());
      } else if (!unvisitedTags.isEmpty()) {
        int tag = unvisitedTags.popInt();
        if (visitedTags.add(tag)) {
          store.getTable().collectByTag(tag, uncheckedHashes);
          uncheckedHashes.removeIf((long hash) -> unindexedHashes.contains(hash));
        }
      } else if (scanCursor != NO_CURSOR && pass.getStaleCount() < EXACT_COUNT) {
        collectPage();
      } else if (unvisitedKeyHashes.isEmpty()) {
        finishPass();
        return;
      } else if (repairs.hasProcessedRevision(0)) {
        unvisitedTags =
            repairs.findDependentTags(unvisitedKeyHashes.popLong(), MAX_COPIED_COUNT + 1);
        foundTagCount += unvisitedTags.size();
        if (foundTagCount > MAX_COPIED_COUNT) {
          hasManyDependents = true;
          dropCandidates();
          runCallbacks(SCANNING);
          return;
        }
      } else {
        // A scan has cleared the index since the last step. A later call continues the pass.
        runCallbacks(SCANNING);
        return;
      }
    }
    boolean isScanRunning = scanCursor != NO_CURSOR;
    if (budget.tryReserve(
        this, isScanRunning ? FollowedWrites.MAX_TOTAL_CANDIDATE_COUNT : countCandidates())) {
      hasScanReservation = isScanRunning;
      steps.execute(this::runStep);
    } else {
      dropCandidates();
      runCallbacks(createDeferredReply());
    }
  }

  private void collectPage() {
    long nextCursor = store.getTable().collectPage(scanCursor, STEP_SIZE, uncheckedHashes);
    scanCursor = nextCursor == 0 ? NO_CURSOR : nextCursor;
    unindexedHashes.clear();
    unindexedHashes.addAll(uncheckedHashes);
  }

  private void checkCandidate(long hash) {
    RepairView.Repair repair = repairs.findRepair(hash);
    Dependence dependence = repair == null ? Dependence.INDEPENDENT : matchCandidate(hash, repair);
    if (repair == null || dependence == Dependence.INDEPENDENT) {
      return;
    }
    if (dependence == Dependence.UNFINISHED) {
      uncheckedHashes.push(hash);
      return;
    }
    pass.remainingHashes.add(hash);
    if (dependence == Dependence.DEPENDENT && repair.failure() != null) {
      pass.failedCount++;
      if (pass.failedCount < MAX_COPIED_COUNT) {
        pass.failedHashes.add(hash);
      }
    } else if (dependence == Dependence.UNKNOWN && repair.isFailedOrBlocked()) {
      pass.undeterminedCount++;
    }
  }

  private Dependence matchCandidate(long hash, RepairView.Repair repair) {
    if (repair.failure() != null
        ? previousPass.failedHashes.contains(hash)
        : pass.getStaleCount() >= EXACT_COUNT && !unindexedHashes.contains(hash)) {
      return Dependence.DEPENDENT;
    }
    FactRecord record = log.getLatest(hash);
    if (record == null) {
      return Dependence.INDEPENDENT;
    }
    Dependence dependence = keys.matchUnrepairedFact(record);
    if (dependence != Dependence.UNLOGGED) {
      return dependence;
    }
    // Only another run can show what the unlogged ones have read.
    return repair.state() == RepairState.REPAIR_STATE_NO_WORKER
        ? Dependence.INDEPENDENT
        : Dependence.UNKNOWN;
  }

  private void finishPass() {
    // An unblocking during each collection must not keep the shard from replying.
    if (pass.getStaleCount() == 0 && (isFirstPass ? mayLackDependents : areCandidatesOutdated())) {
      dropCandidates();
      steps.execute(this::runPass);
      return;
    }
    clearPassState();
    RepairProgress next =
        RepairProgress.newBuilder()
            .setStaleCount(pass.getStaleCount())
            .setFailedCount(pass.failedCount)
            .setIsScanning(scanCursor != NO_CURSOR)
            .build();
    passEndNanos = loop.getNanoTime();
    passIntervalNanos = PASS_INTERVAL_NANOS * pass.estimateCost();
    if (!Objects.equals(next, progress)) {
      changedNanos = passEndNanos;
    }
    if (!Objects.equals(next, progress) || undeterminedCount != pass.undeterminedCount) {
      changedVersion = log.getNextVersion() - 1;
    }
    progress = next;
    undeterminedCount = pass.undeterminedCount;
    runCallbacks(createReply(next));
  }

  private void runCallbacks(ShardProgress reply) {
    List<Consumer<ShardProgress>> waiting = List.copyOf(callbacks);
    callbacks.clear();
    lastUseNanos = loop.getNanoTime();
    waiting.forEach(callback -> callback.accept(reply));
  }

  /** A FAILED fact may have become STALE since the last pass, so only its stale count is reused. */
  private ShardProgress createDeferredReply() {
    return progress == null || progress.getStaleCount() == 0 ? SCANNING : createReply(progress);
  }

  private ShardProgress createReply(RepairProgress counts) {
    if (counts.getStaleCount() == 0 && !areCandidatesOutdated()) {
      inputVersions = repairs.pollInputVersions();
    }
    return ShardProgress.newBuilder()
        .setProgress(counts)
        .setHasUndeterminedFacts(undeterminedCount > 0)
        .setChangedVersion(changedVersion)
        .putAllInputVersions(inputVersions)
        .setUnchangedNanos(passEndNanos - changedNanos)
        .build();
  }
}
