package dev.factd.core.repair.index;

import dev.factd.core.fact.Closure;
import dev.factd.core.fact.ClosureBuilder;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.FactStore;
import dev.factd.core.table.KeyHash;
import dev.factd.core.table.LongTable;
import dev.factd.core.table.RecordTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The reverse index of any replica, with the <em>candidates</em>: a superset of its facts that are
 * not current. A new leader can start from these instead of scanning the shard. No replica has one
 * yet; journal/election-scan.md has the remaining steps. Runs on the shard loop.
 *
 * <p>Invariant: while {@link #isComplete}, every fact that is not current at the last reported
 * revision is a candidate. Its mark is at least the revision of the last reported change that its
 * closure lacks. So a commit that was validated at or after the mark ends the candidacy, with no
 * read of the evidence table.
 */
public final class ReplicaIndex {
  private static final int MARK_STEP_SIZE = 256;
  private static final int RECORD_STEP_SIZE = 64;

  /** The tables that a pass reads, in order. */
  private enum PassPhase {
    SEGMENTS,
    FACTS,
    DONE
  }

  private final FactStore store;
  private final ClosureBuilder closureBuilder = new ClosureBuilder();
  private final LongArrayList page = new LongArrayList();
  private final LongTable marksByFact = new LongTable(0);

  // The changes whose dependents are not marked yet, and the rest of the one that has begun.
  private final Long2LongLinkedOpenHashMap revisionsByChangedKey = new Long2LongLinkedOpenHashMap();
  private final IntArrayList unmarkedTags = new IntArrayList();
  private long unmarkedRevision;

  private ClosureIndex closures;

  /** The replacement of a mostly obsolete index, which goes on serving until the pass ends. */
  private @Nullable ClosureIndex nextClosures;

  private PassPhase passPhase = PassPhase.DONE;
  private long passCursor;
  private boolean isPassChecking;
  private long pruningCursor;

  /** {@code store} must be empty, and every later change of it must be reported. */
  public ReplicaIndex(FactStore store, int expectedFactCount) {
    this.store = store;
    closures = new ClosureIndex(expectedFactCount);
  }

  /** Reports a stored record. A null {@code next} is a delete. */
  public void onFactChange(long hash, @Nullable FactRecord previous, @Nullable FactRecord next) {
    Closure previousClosure = previous == null ? null : closureBuilder.expandClosure(previous);
    Closure nextClosure = next == null ? null : closureBuilder.expandClosure(next);
    closures.indexFact(hash, previousClosure, nextClosure);
    if (nextClosures != null) {
      nextClosures.indexFact(hash, previousClosure, nextClosure);
    }
    updateMark(hash, next);
  }

  /**
   * Like {@link #onFactChange}, for a new commit whose closure has the keys of the previous one.
   */
  public void onRecommit(long hash, long validatedRevision) {
    long mark = marksByFact.get(hash);
    if (mark != 0 && mark <= validatedRevision) {
      marksByFact.remove(hash);
    }
  }

  public void onSegmentChange(long segmentId, @Nullable Closure previous, @Nullable Closure next) {
    closures.indexSegment(segmentId, previous, next);
    if (nextClosures != null) {
      nextClosures.indexSegment(segmentId, previous, next);
    }
  }

  /** Reports a revision that the evidence table has applied. */
  public void onRevision(long revision, long[] changedHashes) {
    for (long hash : changedHashes) {
      if (KeyHash.getKind(hash) == KeyHash.FUNCTION) {
        checkAllFacts();
      } else {
        revisionsByChangedKey.put(hash, revision);
      }
    }
  }

  /** Starts a pass, for a change that has no postings: a function version or an evidence reset. */
  public void checkAllFacts() {
    isPassChecking = true;
    // A restarted rebuild would repeat its postings. The next step after this pass starts another.
    nextClosures = null;
    passPhase = PassPhase.FACTS;
    passCursor = 0;
  }

  /** Whether the candidates cover every reported revision. */
  public boolean isComplete() {
    return revisionsByChangedKey.isEmpty() && unmarkedTags.isEmpty() && !isPassChecking;
  }

  /** Does a bounded amount of work, and returns whether more remains. */
  public boolean runStep() {
    markDependents();
    switch (passPhase) {
      case SEGMENTS -> visitSegments();
      case FACTS -> visitFacts();
      case DONE -> startRebuildIfDue();
    }
    return !isComplete() || passPhase != PassPhase.DONE;
  }

  /**
   * Drops the current facts among a few candidates. They arise where a commit applies before the
   * mark of the change that caused it.
   */
  public void pruneCandidates() {
    page.clear();
    pruningCursor = marksByFact.collectPage(pruningCursor, RECORD_STEP_SIZE, page);
    store.getTable().prefetchAll(page);
    page.forEach(hash -> updateMark(hash, store.getCopy(hash)));
  }

  /** See {@link LongTable#collectPage}. */
  public long collectCandidates(long cursor, int count, LongList output) {
    return marksByFact.collectPage(cursor, count, output);
  }

  public long getMemoryBytes() {
    return closures.getMemoryBytes()
        + (nextClosures == null ? 0 : nextClosures.getMemoryBytes())
        + marksByFact.getMemoryBytes();
  }

  private void updateMark(long hash, @Nullable FactRecord record) {
    if (record == null || store.isCurrent(record)) {
      marksByFact.remove(hash);
    } else {
      raiseMark(hash, Math.max(1, store.getEvidenceRevision()));
    }
  }

  private void raiseMark(long hash, long revision) {
    if (marksByFact.get(hash) < revision) {
      marksByFact.put(hash, revision);
    }
  }

  private void markDependents() {
    for (int budget = MARK_STEP_SIZE; budget > 0; budget--) {
      if (!unmarkedTags.isEmpty()) {
        budget -= markBatch();
      } else if (revisionsByChangedKey.isEmpty()) {
        return;
      } else {
        long keyHash = revisionsByChangedKey.firstLongKey();
        unmarkedRevision = revisionsByChangedKey.removeFirstLong();
        closures.collectDependentTags(keyHash, unmarkedTags);
        if (KeyHash.getKind(keyHash) == KeyHash.FACT) {
          // A fact has no posting for its own key.
          unmarkedTags.add(KeyHash.getTag(keyHash));
        }
      }
    }
  }

  /** Returns the number of tags that it took. */
  private int markBatch() {
    RecordTable facts = store.getTable();
    int count = Math.min(RECORD_STEP_SIZE, unmarkedTags.size());
    for (int index = 0; index < count; index++) {
      long tagHash = (long) unmarkedTags.peekInt(index) << 32;
      facts.prefetchSlot(tagHash);
      marksByFact.prefetch(tagHash);
    }
    page.clear();
    for (int index = 0; index < count; index++) {
      facts.collectByTag(unmarkedTags.popInt(), page);
    }
    page.forEach(hash -> raiseMark(hash, unmarkedRevision));
    return count;
  }

  private void startRebuildIfDue() {
    if (closures.isMostlyObsolete()) {
      startRebuild();
    }
  }

  void startRebuild() {
    nextClosures = new ClosureIndex(store.getTable().getSize());
    passPhase = PassPhase.SEGMENTS;
    passCursor = 0;
  }

  private void visitSegments() {
    RecordTable segments = store.getSegments().getTable();
    readPage(segments);
    for (long segmentId : page) {
      Closure segment = new Closure(Objects.requireNonNull(segments.get(segmentId)), 0);
      Objects.requireNonNull(nextClosures).indexSegment(segmentId, null, segment);
    }
    if (passCursor == 0) {
      passPhase = PassPhase.FACTS;
    }
  }

  private void visitFacts() {
    readPage(store.getTable());
    for (long hash : page) {
      FactRecord record = Objects.requireNonNull(store.getCopy(hash));
      if (nextClosures != null) {
        nextClosures.indexFact(hash, null, closureBuilder.expandClosure(record));
      }
      if (isPassChecking) {
        updateMark(hash, record);
      }
    }
    if (passCursor == 0) {
      closures = Objects.requireNonNullElse(nextClosures, closures);
      nextClosures = null;
      isPassChecking = false;
      passPhase = PassPhase.DONE;
    }
  }

  private void readPage(RecordTable table) {
    page.clear();
    passCursor = table.collectPage(passCursor, RECORD_STEP_SIZE, page);
    table.prefetchAll(page);
  }
}
