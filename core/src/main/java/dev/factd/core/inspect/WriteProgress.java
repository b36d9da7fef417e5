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
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Follows the repairs of one write's dependents in one shard. It collects candidates once, and each
 * later pass drops those that are repaired, so commits do no work for it. Passes run in bounded
 * steps on the shard loop. See journal/repair-progress.md.
 */
final class WriteProgress {
  private static final int STEP_SIZE = 1024;

  // A pass reads the records of this many unfinished candidates, so smaller counts are exact.
  private static final int EXACT_COUNT = 1024;

  // For each candidate, the least time between two passes. It is about 20 times a candidate's cost.
  private static final long PASS_INTERVAL_NANOS = 2_000;

  private final TermLoop loop;
  private final FactStore store;
  private final LeaderLog log;
  private final RepairView repairs;
  private final long revision;
  private final LongPredicate isKeyHash;
  private final ClosureMatcher matcher;

  // Functions are not in the reverse index. Without it, every fact with a repair is a candidate.
  private final boolean usesIndex;
  private final LongArrayList unvisitedKeyHashes = new LongArrayList();
  private final IntOpenHashSet visitedTags = new IntOpenHashSet();
  private IntArrayList unvisitedTags = new IntArrayList();
  private LongArrayList uncheckedHashes = new LongArrayList();
  private LongArrayList remainingHashes = new LongArrayList();
  private LongSet failedHashes = new LongOpenHashSet();
  private LongSet previousFailedHashes = new LongOpenHashSet();

  // Not empty while a pass runs.
  private final List<Consumer<ShardProgress>> callbacks = new ArrayList<>();
  private @Nullable RepairProgress progress;
  private long passEndNanos;
  private long changedNanos;

  WriteProgress(
      ProgressQuery query,
      TermLoop loop,
      EvidenceTable evidence,
      FactStore store,
      LeaderLog log,
      RepairView repairs) {
    this.loop = loop;
    this.store = store;
    this.log = log;
    this.repairs = repairs;
    revision = query.getRevision();
    LongSet keyHashes = new LongOpenHashSet(query.getKeyHashesList());
    isKeyHash =
        query.getAreKeysUnknown()
            ? hash -> evidence.getVersion(hash) >= revision
            : keyHashes::contains;
    matcher = new ClosureMatcher(store.getSegments(), isKeyHash);
    usesIndex =
        !query.getAreKeysUnknown()
            && keyHashes.longStream().noneMatch(hash -> KeyHash.getKind(hash) == KeyHash.FUNCTION);
    if (usesIndex) {
      unvisitedKeyHashes.addAll(keyHashes);
    }
  }

  /** {@code callback} does not run if the term ends first. */
  void readProgress(Consumer<ShardProgress> callback) {
    if (!callbacks.isEmpty()) {
      callbacks.add(callback);
    } else if (!repairs.hasProcessedRevision(revision)) {
      callback.accept(
          ShardProgress.newBuilder()
              .setProgress(RepairProgress.newBuilder().setIsScanning(true))
              .build());
    } else if (progress != null
        && loop.getNanoTime() - passEndNanos < PASS_INTERVAL_NANOS * remainingHashes.size()) {
      callback.accept(createReply(progress));
    } else {
      callbacks.add(callback);
      uncheckedHashes =
          progress == null && !usesIndex ? repairs.copyRepairHashes() : remainingHashes;
      remainingHashes = new LongArrayList();
      previousFailedHashes = failedHashes;
      failedHashes = new LongOpenHashSet();
      runStep();
    }
  }

  private void runStep() {
    for (int count = 0; count < STEP_SIZE; count++) {
      if (!uncheckedHashes.isEmpty()) {
        checkCandidate(uncheckedHashes.popLong());
      } else if (!unvisitedTags.isEmpty()) {
        int tag = unvisitedTags.popInt();
        if (visitedTags.add(tag)) {
          store.getTable().collectByTag(tag, uncheckedHashes);
        }
      } else if (!unvisitedKeyHashes.isEmpty()) {
        visitKey(unvisitedKeyHashes.popLong());
      } else {
        finishPass();
        return;
      }
    }
    loop.execute(this::runStep);
  }

  private void visitKey(long keyHash) {
    unvisitedTags = repairs.findDependentTags(keyHash);
    if (KeyHash.getKind(keyHash) == KeyHash.FACT && visitedTags.add(KeyHash.getTag(keyHash))) {
      uncheckedHashes.add(keyHash);
    }
  }

  private void checkCandidate(long hash) {
    RepairView.Repair repair = repairs.findRepair(hash);
    if (repair == null) {
      return;
    }
    boolean isFailed = repair.failure() != null;
    boolean mustReadRecord =
        (progress == null && !usesIndex)
            || (isFailed ? !previousFailedHashes.contains(hash) : getStaleCount() < EXACT_COUNT);
    if (!mustReadRecord || isAffected(log.getLatest(hash))) {
      remainingHashes.add(hash);
      if (isFailed) {
        failedHashes.add(hash);
      }
    }
  }

  private int getStaleCount() {
    return remainingHashes.size() - failedHashes.size();
  }

  /** A commit that reflects the write counts as its repair, even if a later write made it stale. */
  private boolean isAffected(@Nullable FactRecord record) {
    return record != null
        && record.getValidatedRevision() < revision
        && ((usesIndex ? matcher.matchesCandidate(record) : matcher.matchesCommit(record))
            || isKeyHash.test(record.getHash())
            || isKeyHash.test(KeyHash.of(KeyHash.FUNCTION, record.getFunction())));
  }

  private void finishPass() {
    visitedTags.clear();
    visitedTags.trim();
    unvisitedTags.trim();
    RepairProgress next =
        RepairProgress.newBuilder()
            .setStaleCount(getStaleCount())
            .setFailedCount(failedHashes.size())
            .build();
    passEndNanos = loop.getNanoTime();
    if (!Objects.equals(next, progress)) {
      changedNanos = passEndNanos;
    }
    progress = next;
    List<Consumer<ShardProgress>> waiting = List.copyOf(callbacks);
    callbacks.clear();
    waiting.forEach(callback -> callback.accept(createReply(next)));
  }

  private ShardProgress createReply(RepairProgress counts) {
    return ShardProgress.newBuilder()
        .setProgress(counts)
        .setUnchangedNanos(passEndNanos - changedNanos)
        .build();
  }
}
