package dev.factd.core.index;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.factd.core.api.CoalescedTask;
import dev.factd.core.api.EventLoop;
import dev.factd.core.fact.Closure;
import dev.factd.core.fact.ClosureBuilder;
import dev.factd.core.fact.FactStore;
import dev.factd.core.fact.RecordBuffer;
import dev.factd.core.fact.RecordView;
import dev.factd.core.fact.RunOutcomes;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.table.KeyHash;
import dev.factd.core.table.LongTable;
import dev.factd.core.table.RecordTable;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongCollection;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The reverse index of a replica, and its stale facts. A new leader starts from these, and reads no
 * other record. Runs on the shard loop. See journal/election-scan.md.
 *
 * <p>Invariant: each stale fact is in {@code staleHashes}, or is ahead of a running <em>pass</em>
 * over the table, or depends on a change that has not been searched. Most changes are never
 * searched, because the leader first logs that it has repaired their dependents.
 */
public final class ReplicaIndex implements FactStore.Listener {
  private static final long TICK_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int SEARCH_DELAY_TICK_COUNT = 10;
  private static final int STEP_SIZE = 256;
  private static final int FILTERED_KEYS_PER_SEARCH = 64;
  private static final int PAGE_SIZE = 64;
  private static final int COMPACTED_BLOCKS_PER_STEP = 8;

  /** Beyond this size of the unsearched changes, their searches start at once. */
  private static final long MAX_DELAYED_BYTES = 4 << 20;

  /** Beyond this size, a pass replaces them. */
  private static final long MAX_UNSEARCHED_BYTES = 16 << 20;

  private static final long MIN_RELEASED_BYTES = 16 << 10;
  private static final int SPARSE_BYTES_PER_HASH = 512;

  private final FactStore store;
  private final EvidenceTable evidence;
  private final ChangeQueue changes;
  private final EventLoop loop;
  private final CoalescedTask step;
  private final ClosureIndex closures = new ClosureIndex();
  private final DependentSearch search;
  private final ClosureBuilder builder = new ClosureBuilder();
  private final RecordBuffer buffer = new RecordBuffer();
  private final LongArrayList page = new LongArrayList();
  private volatile LongTable staleHashes = new LongTable(0);

  // The running search is for the key before nextKeyIndex. Searches continue through dueRevision.
  private ChangeQueue.Node change;
  private int nextKeyIndex;
  private long dueRevision;
  private long repairedRevision;

  // The last revision at each of the recent ticks.
  private final LongArrayFIFOQueue tickRevisions = new LongArrayFIFOQueue();
  // The totalBytes of the last change at the last tick.
  private long tickBytes;

  // The tags below these cursors have been indexed, or checked by the last pass.
  private long indexedSegmentCursor;
  private volatile long indexedFactCursor;
  private long checkedCursor;

  private @Nullable LongConsumer lateListener;
  private boolean isStarted;
  private boolean isStopped;

  public ReplicaIndex(
      FactStore store, EvidenceTable evidence, ChangeQueue changes, EventLoop loop) {
    this.store = store;
    this.evidence = evidence;
    this.changes = changes;
    this.loop = loop;
    step = new CoalescedTask(loop, this::runStep);
    search = createSearch(null);
    // A position in the node's queue would retain all its changes until the start.
    change = new ChangeQueue().getLast();
    store.setListener(this);
  }

  /** Indexes the store's content in a pass. Call once the replica has caught up, or leads. */
  public void start() {
    if (!isStarted) {
      isStarted = true;
      checkAllFacts();
      tick();
    }
  }

  public void stop() {
    isStopped = true;
  }

  /** Whether every record has its postings. Any thread may call it. */
  public boolean isBuilt() {
    return indexedFactCursor == LongTable.TAG_LIMIT;
  }

  /** Any thread may call it, and gets a recent value. */
  public long getPostingBytes() {
    return closures.getMemoryBytes();
  }

  /** Any thread may call it, and gets a recent value. */
  public long getStaleTableBytes() {
    return staleHashes.getMemoryBytes();
  }

  /** See {@link ClosureIndex#mayHaveDependents}. */
  public boolean mayHaveDependents(long hash) {
    return closures.mayHaveDependents(hash);
  }

  /** See {@link ClosureIndex#prefetchKeyGroup}. */
  public void prefetchKeyGroup(long[] hashes, int index) {
    closures.prefetchKeyGroup(hashes, index);
  }

  /** The search also covers the runs in {@code unlogged}, which no record has yet. */
  public DependentSearch createSearch(@Nullable ClosureIndex unlogged) {
    return new DependentSearch(evidence, store.getTable(), closures, unlogged);
  }

  /**
   * {@code listener} receives each commit with new keys, and each segment, that is already stale
   * when it applies. A search since its validation may have missed it.
   */
  public void setLateListener(@Nullable LongConsumer listener) {
    lateListener = listener;
  }

  /** Adds the keys whose dependents may be stale and not listed. Returns the last revision. */
  public long collectUnsearchedKeys(LongCollection output) {
    ChangeQueue.Node node = change;
    int first = search.isFinished() ? nextKeyIndex : nextKeyIndex - 1;
    while (true) {
      output.addAll(LongList.of(node.hashes).subList(first, node.hashes.length));
      ChangeQueue.Node next = node.next;
      if (next == null) {
        return node.revision;
      }
      node = next;
      first = 0;
    }
  }

  /**
   * Adds about {@code count} stale facts from the tag {@code cursor} on to {@code output}. Returns
   * the next cursor, which never overtakes a pass, and is {@link LongTable#TAG_LIMIT} at the end.
   */
  public long collectStaleFacts(long cursor, int count, LongList output) {
    long end = cursor + LongTable.TAG_LIMIT * count / Math.max(1, staleHashes.getSize()) + 1;
    end = Math.max(cursor, Math.min(end, checkedCursor));
    staleHashes.collectRange(cursor, end, output);
    return end;
  }

  /** Returns the tag that a running pass checks next, or else {@link LongTable#TAG_LIMIT}. */
  public long getCheckedCursor() {
    return checkedCursor;
  }

  /** Starts a pass, because any key may have changed. */
  public void checkAllFacts() {
    if (!isStarted) {
      return;
    }
    change = changes.getLast();
    nextKeyIndex = change.hashes.length;
    dueRevision = change.revision;
    repairedRevision = 0;
    tickRevisions.clear();
    search.clear();
    checkedCursor = 0;
    step.queueRun();
  }

  @Override
  public void onFactChange(long hash, @Nullable RecordView previous, @Nullable RecordView next) {
    if (hash >>> 32 < indexedFactCursor) {
      updatePostings(hash, previous, next);
    }
    if (next == null) {
      setStale(hash, false);
    } else if (!next.isCommitted() || next.hasStaleMark()) {
      setStale(hash, true);
    } else {
      long knownRevision = lateListener == null ? dueRevision : evidence.getRevision();
      boolean isStale = next.getValidatedRevision() < knownRevision && !store.isCurrent(next);
      setStale(hash, isStale);
      if (isStale && lateListener != null) {
        lateListener.accept(hash);
      }
    }
  }

  @Override
  public void onRecommit(long hash, long validatedRevision) {
    setStale(hash, validatedRevision < dueRevision && !store.isCurrent(readRecord(hash)));
  }

  @Override
  public void onRepairedRevision(long revision) {
    repairedRevision = revision;
    skipRepairedChanges();
  }

  private void skipRepairedChanges() {
    if (change.revision > repairedRevision) {
      return;
    }
    for (ChangeQueue.Node next = change.next;
        next != null && next.revision <= repairedRevision;
        next = next.next) {
      change = next;
    }
    nextKeyIndex = change.hashes.length;
    dueRevision = Math.max(dueRevision, change.revision);
    search.clear();
  }

  private RecordView readRecord(long hash) {
    checkState(store.readCopy(hash, buffer), "the fact with hash %s has no record", hash);
    return buffer;
  }

  @Override
  public void onSegmentChange(long segmentId, Closure segment, int delta) {
    if (segmentId >>> 32 < indexedSegmentCursor) {
      closures.updateSegment(segmentId, segment, delta);
    }
    if (delta > 0 && lateListener != null && !store.getSegments().isSegmentCurrent(segmentId)) {
      lateListener.accept(segmentId);
    }
  }

  private void updatePostings(long hash, @Nullable RecordView previous, @Nullable RecordView next) {
    if (hasKeys(previous) || next == null || next.hasStaleMark()) {
      closures.updateFact(hash, collectKeys(previous), collectKeys(next));
    } else if (next.isCommitted()) {
      closures.addCommit(next);
    }
  }

  private static boolean hasKeys(@Nullable RecordView record) {
    return record != null && (record.isCommitted() || record.hasStaleMark());
  }

  /** Returns the closure of the last commit, merged with what later runs have read. */
  private Closure collectKeys(@Nullable RecordView record) {
    if (record == null || !hasKeys(record)) {
      return Closure.EMPTY;
    }
    if (record.hasStaleMark()) {
      builder.addClosure(RunOutcomes.getReads(RunOutcomes.getOutcome(record)));
    }
    record.addClosureTo(builder);
    return builder.takeClosure();
  }

  private void setStale(long hash, boolean isStale) {
    if (isStale) {
      staleHashes.put(hash, 1);
    } else if (staleHashes.getSize() > 0) {
      staleHashes.remove(hash);
    }
  }

  private void tick() {
    if (isStopped) {
      return;
    }
    skipRepairedChanges();
    ChangeQueue.Node last = changes.getLast();
    closures.expectTests((last.totalBytes - tickBytes) / Long.BYTES);
    tickBytes = last.totalBytes;
    tickRevisions.enqueue(last.revision);
    if (tickRevisions.size() > SEARCH_DELAY_TICK_COUNT) {
      dueRevision = Math.max(dueRevision, tickRevisions.dequeueLong());
    }
    if (last.totalBytes - change.totalBytes > MAX_UNSEARCHED_BYTES) {
      checkAllFacts();
    } else if (last.totalBytes - change.totalBytes > MAX_DELAYED_BYTES) {
      dueRevision = Math.max(dueRevision, last.revision);
    }
    releaseSparseTable();
    runStep();
    loop.schedule(TICK_NANOS, this::tick);
  }

  private void releaseSparseTable() {
    LongTable previous = staleHashes;
    if (previous.getMemoryBytes()
        > MIN_RELEASED_BYTES + (long) SPARSE_BYTES_PER_HASH * previous.getSize()) {
      LongList hashes = new LongArrayList();
      previous.collectRange(0, previous.getSize() > 0 ? LongTable.TAG_LIMIT : 0, hashes);
      staleHashes = new LongTable(hashes.size());
      hashes.forEach((long hash) -> setStale(hash, true));
    }
  }

  private void runStep() {
    if (isStopped) {
      return;
    }
    boolean hasWork = searchChanges();
    if (indexedSegmentCursor < LongTable.TAG_LIMIT) {
      indexSegments();
    }
    if (indexedSegmentCursor == LongTable.TAG_LIMIT && checkedCursor < LongTable.TAG_LIMIT) {
      checkFacts();
    }
    buffer.release();
    hasWork |= checkedCursor < LongTable.TAG_LIMIT;
    for (int count = 0; count < COMPACTED_BLOCKS_PER_STEP && closures.compact(); count++) {
      hasWork = true;
    }
    if (hasWork) {
      step.queueRun();
    }
  }

  /** Returns whether due changes remain. */
  private boolean searchChanges() {
    for (int budget = STEP_SIZE; budget > 0; budget--) {
      if (!search.isFinished()) {
        search.collectBatch(page);
        budget -= page.size();
        checkDependents();
      } else if (nextKeyIndex < change.hashes.length) {
        closures.prefetchKeyGroup(change.hashes, nextKeyIndex);
        long hash = change.hashes[nextKeyIndex++];
        if (!closures.mayHaveDependents(hash)) {
          budget += nextKeyIndex % FILTERED_KEYS_PER_SEARCH == 0 ? 0 : 1;
          continue;
        }
        // The search of a later change in the queue replaces this one.
        long version = evidence.getVersion(hash);
        if (version <= change.revision
            || version > changes.getLast().revision
            || KeyHash.getKind(hash) == KeyHash.FUNCTION) {
          search.addKey(hash);
        }
      } else {
        ChangeQueue.Node next = change.next;
        if (next == null || next.revision > dueRevision) {
          return false;
        }
        change = next;
        nextKeyIndex = 0;
        search.forgetVisits();
      }
    }
    return true;
  }

  private void checkDependents() {
    if (staleHashes.getSize() > 0) {
      page.forEach(staleHashes::prefetch);
      page.removeIf((long hash) -> staleHashes.get(hash) != 0);
    }
    store.getTable().prefetchAll(page);
    for (int index = 0; index < page.size(); index++) {
      RecordView record = readRecord(page.getLong(index));
      if (record.getValidatedRevision() < change.revision
          && !store.isCurrent(record, change.hashes[nextKeyIndex - 1])) {
        setStale(record.getHash(), true);
      }
    }
  }

  private void indexSegments() {
    RecordTable segments = store.getSegments().getTable();
    indexedSegmentCursor = readPage(segments, indexedSegmentCursor, PAGE_SIZE / 8);
    for (long segmentId : page) {
      closures.updateSegment(segmentId, new Closure(requireNonNull(segments.get(segmentId)), 0), 1);
    }
  }

  private void checkFacts() {
    long firstUnindexedTag = indexedFactCursor;
    checkedCursor = readPage(store.getTable(), checkedCursor, PAGE_SIZE);
    indexedFactCursor = Math.max(firstUnindexedTag, checkedCursor);
    page.forEach(staleHashes::prefetch);
    for (int index = 0; index < page.size(); index++) {
      long hash = page.getLong(index);
      RecordView record = readRecord(hash);
      record.prefetchVersions(evidence);
      if (hash >>> 32 >= firstUnindexedTag) {
        updatePostings(hash, null, record);
      }
      setStale(hash, !store.isCurrent(record));
    }
  }

  private long readPage(RecordTable table, long cursor, int count) {
    page.clear();
    long nextCursor = table.collectPage(cursor, count, page);
    table.prefetchAll(page);
    return nextCursor == 0 ? LongTable.TAG_LIMIT : nextCursor;
  }
}
