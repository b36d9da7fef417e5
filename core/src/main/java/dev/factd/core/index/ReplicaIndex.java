package dev.factd.core.index;

import static com.google.common.base.Preconditions.checkState;

import dev.factd.core.api.CoalescedTask;
import dev.factd.core.api.EventLoop;
import dev.factd.core.fact.Closure;
import dev.factd.core.fact.FactStore;
import dev.factd.core.fact.RecordBuffer;
import dev.factd.core.fact.RecordView;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.table.KeyHash;
import dev.factd.core.table.LongTable;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongCollection;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The reverse index of a replica, and its stale facts. A new leader starts from these, and reads no
 * other record. Runs on the shard loop. See journal/election-scan.md.
 *
 * <p>Invariant: each stale fact is in {@code staleHashes}, or is ahead of a running <em>pass</em>
 * over the table, or depends on a change that has not been searched. Most changes are never
 * searched, because the leader first logs that it has repaired their dependents. A {@link
 * ChangedKeyScan} supplies the changes that precede the replica's start.
 */
public final class ReplicaIndex implements FactStore.Listener {
  private static final long TICK_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int SEARCH_DELAY_TICK_COUNT = 10;
  private static final int STEP_SIZE = 256;
  private static final int FILTERED_KEYS_PER_SEARCH = 64;
  // A busy loop runs few steps a second, so those of a large table read several pages.
  private static final int FACTS_PER_STEP_PAGE = 32_768;
  private static final int MAX_PAGES_PER_STEP = 16;
  // About three times as long as the build of a page.
  private static final long YIELD_NANOS_PER_PAGE = 400_000;
  private static final int COMPACTED_BLOCKS_PER_STEP = 8;

  /** The newest changes up to this size wait for the delay. A new leader searches them in 0.2 s. */
  private static final long MAX_DELAYED_BYTES = 8 << 20;

  /** Beyond this size, a {@link ChangedKeyScan} replaces them. */
  private static final long MAX_UNSEARCHED_BYTES = 16 << 20;

  private static final long MIN_RELEASED_BYTES = 16 << 10;
  private static final int SPARSE_BYTES_PER_HASH = 512;

  private final FactStore store;
  private final EvidenceTable evidence;
  private final ChangeQueue changes;
  private final EventLoop loop;
  private final BooleanSupplier shouldYield;
  private final CoalescedTask step;
  private final StoreIndexer indexer;
  private final ClosureIndex closures;
  private final DependentSearch search;
  private final RecordBuffer buffer = new RecordBuffer();
  private final LongArrayList page = new LongArrayList();
  private volatile LongTable staleHashes = new LongTable(0);

  // The running search is for the key before nextKeyIndex. Searches continue through dueRevision.
  private ChangeQueue.Node change;
  // The candidates of the change, or of a page of keyScan, which stands for all changes up to it.
  private final LongArrayList keys = new LongArrayList();
  private @Nullable ChangedKeyScan keyScan;
  private int nextKeyIndex;
  private long dueRevision;
  private long repairedRevision;

  // The last revision at each of the recent ticks.
  private final LongArrayFIFOQueue tickRevisions = new LongArrayFIFOQueue();
  // The totalBytes of the last change at the last tick.
  private long tickBytes;

  // The tags below it have been checked by the last pass.
  private long checkedCursor;

  // Until isTracking: the unmarked commits that the log has confirmed or applied were current then.
  private long confirmedRevision = Long.MAX_VALUE;

  private @Nullable LongConsumer lateListener;
  private boolean isStarted;
  // Whether the invariant holds. A follower first builds its postings.
  private boolean isTracking;
  private boolean isStopped;

  /**
   * The store of {@code indexer} must not have changed since the latter's creation. While {@code
   * shouldYield}, a build or pass leaves most of its thread to other work.
   */
  public ReplicaIndex(
      StoreIndexer indexer,
      EvidenceTable evidence,
      ChangeQueue changes,
      EventLoop loop,
      BooleanSupplier shouldYield) {
    this.shouldYield = shouldYield;
    this.indexer = indexer;
    this.closures = indexer.closures;
    this.store = indexer.store;
    this.evidence = evidence;
    this.changes = changes;
    this.loop = loop;
    step = new CoalescedTask(loop, this::runStep);
    search = createSearch(null);
    // A position in the node's queue would retain all its changes until the start.
    change = new ChangeQueue().getLast();
    store.setListener(this);
    indexer.drainMarkedHashes(hash -> setStale(hash, true));
  }

  /**
   * Completes the index, and lists the stale facts. Call once the replica has caught up, or leads.
   */
  public void start() {
    if (!isStarted) {
      isStarted = true;
      tick();
    }
  }

  public void stop() {
    isStopped = true;
  }

  /** Whether every record has its postings. Any thread may call it. */
  public boolean isBuilt() {
    return indexer.isBuilt();
  }

  /** Any thread may call it, and gets a recent value. */
  public long getPostingBytes() {
    return closures.getMemoryBytes();
  }

  /** Any thread may call it, and gets a recent value. */
  public long getStaleTableBytes() {
    return staleHashes.getMemoryBytes();
  }

  /** See {@link ClosureIndex#collectCandidateKeys}. */
  public void collectCandidateKeys(long[] hashes, ClosureIndex unlogged, LongList output) {
    closures.collectCandidateKeys(hashes, unlogged, output);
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
    // A leader finds its stale facts while it builds the postings.
    if (listener != null && !isTracking) {
      startPass();
    }
  }

  /** Adds the keys whose dependents may be stale and not listed. Returns the last revision. */
  public long collectUnsearchedKeys(LongCollection output) {
    int first = search.isFinished() ? nextKeyIndex : nextKeyIndex - 1;
    output.addAll(keys.subList(first, keys.size()));
    ChangeQueue.Node node = change;
    for (ChangeQueue.Node next = node.next; next != null; next = next.next) {
      output.addAll(LongList.of(next.hashes));
      node = next;
    }
    return node.revision;
  }

  /**
   * Adds about {@code count} stale facts from the tag {@code cursor} on to {@code output}. Returns
   * the next cursor, which never overtakes a pass, and is {@link LongTable#TAG_LIMIT} at the end.
   */
  public long collectStaleFacts(long cursor, int count, LongList output) {
    long end = cursor + LongTable.TAG_LIMIT * count / Math.max(1, staleHashes.getSize()) + 1;
    end = Math.max(cursor, Math.min(end, getCheckedCursor()));
    staleHashes.collectRange(cursor, end, output);
    return end;
  }

  /** Returns the tag below which the stale facts are listed, apart from unsearched changes. */
  public long getCheckedCursor() {
    return keyScan == null ? checkedCursor : 0;
  }

  /** Starts a pass, because any key may have changed. */
  public void checkAllFacts() {
    if (isTracking) {
      startPass();
    }
  }

  private void startPass() {
    skipAllChanges();
    checkedCursor = 0;
  }

  /** Requires that every fact that was stale at {@code revision} is listed. */
  private void startKeyScan(long revision) {
    skipAllChanges();
    checkedCursor = LongTable.TAG_LIMIT;
    if (revision < change.revision) {
      keyScan = new ChangedKeyScan(evidence, revision, store.getTable().getSize());
    }
  }

  private void skipAllChanges() {
    isTracking = true;
    skipChanges(changes.getLast());
    dueRevision = change.revision;
    repairedRevision = 0;
    tickRevisions.clear();
    step.queueRun();
  }

  private void skipChanges(ChangeQueue.Node last) {
    change = last;
    selectKeys(LongArrays.EMPTY_ARRAY);
    keyScan = null;
    search.clear();
  }

  @Override
  public void onFactChange(long hash, @Nullable RecordView previous, @Nullable RecordView next) {
    indexer.updateFact(hash, previous, next);
    if (next == null) {
      setStale(hash, false);
    } else if (!next.isCommitted() || next.hasStaleMark()) {
      setStale(hash, true);
    } else {
      confirmedRevision = Math.min(confirmedRevision, next.getUniqueRevision());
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
    confirmedRevision = Math.min(confirmedRevision, validatedRevision);
    setStale(hash, validatedRevision < dueRevision && !store.isCurrent(readRecord(hash)));
  }

  @Override
  public void onRepairedRevision(long revision) {
    repairedRevision = revision;
    confirmedRevision = revision;
    skipRepairedChanges();
  }

  private void skipRepairedChanges() {
    if (!isTracking || change.revision > repairedRevision) {
      return;
    }
    ChangeQueue.Node last = change;
    for (ChangeQueue.Node next = last.next;
        next != null && next.revision <= repairedRevision;
        next = next.next) {
      last = next;
    }
    skipChanges(last);
    dueRevision = Math.max(dueRevision, change.revision);
  }

  private RecordView readRecord(long hash) {
    checkState(store.readCopy(hash, buffer), "the fact with hash %s has no record", hash);
    return buffer;
  }

  @Override
  public void onSegmentChange(long segmentId, Closure segment, int delta) {
    indexer.updateSegment(segmentId, segment, delta);
    if (delta > 0 && lateListener != null && !store.getSegments().isSegmentCurrent(segmentId)) {
      lateListener.accept(segmentId);
    }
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
    if (isTracking) {
      updateDueRevision();
    }
    releaseSparseTable();
    runStep();
    loop.schedule(TICK_NANOS, this::tick);
  }

  private void updateDueRevision() {
    skipRepairedChanges();
    ChangeQueue.Node last = changes.getLast();
    if (indexer.isBuilt()) {
      closures.expectTests((last.totalBytes - tickBytes) / Long.BYTES);
      tickBytes = last.totalBytes;
    }
    tickRevisions.enqueue(last.revision);
    if (tickRevisions.size() > SEARCH_DELAY_TICK_COUNT) {
      dueRevision = Math.max(dueRevision, tickRevisions.dequeueLong());
    }
    if (last.totalBytes - change.totalBytes > MAX_UNSEARCHED_BYTES) {
      if (getCheckedCursor() == LongTable.TAG_LIMIT) {
        startKeyScan(change.revision - 1);
      } else {
        startPass();
      }
    }
    for (ChangeQueue.Node node = change;
        node != null && last.totalBytes - node.totalBytes > MAX_DELAYED_BYTES;
        node = node.next) {
      dueRevision = Math.max(dueRevision, node.revision);
    }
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
    int pageCount =
        Math.clamp(store.getTable().getSize() / FACTS_PER_STEP_PAGE, 1, MAX_PAGES_PER_STEP);
    for (int count = 0; count < pageCount && checkedCursor < LongTable.TAG_LIMIT; count++) {
      advancePass();
    }
    boolean hasSearch = isTracking && searchChanges(keyScan == null ? STEP_SIZE : 4 * STEP_SIZE);
    buffer.release();
    boolean hasWork = hasSearch || checkedCursor < LongTable.TAG_LIMIT;
    for (int count = 0; count < COMPACTED_BLOCKS_PER_STEP && closures.compact(); count++) {
      hasWork = true;
    }
    if (checkedCursor < LongTable.TAG_LIMIT && !hasSearch && shouldYield.getAsBoolean()) {
      step.scheduleRun(pageCount * YIELD_NANOS_PER_PAGE);
    } else if (hasWork) {
      step.queueRun();
    }
  }

  /** The checks follow the postings, so that a search finds each fact that goes stale later. */
  private void advancePass() {
    if (!indexer.isBuilt() && (!isTracking || checkedCursor == indexer.getFactCursor())) {
      indexer.indexPage();
      indexer.drainMarkedHashes(hash -> setStale(hash, true));
    }
    if (isTracking && checkedCursor < indexer.getFactCursor()) {
      checkFacts();
    } else if (!isTracking && indexer.isBuilt()) {
      startKeyScan(
          repairedRevision > 0
              ? confirmedRevision
              : Math.min(confirmedRevision, indexer.getOldestValidatedRevision()));
    }
  }

  /** Returns whether due changes remain. */
  private boolean searchChanges(int stepSize) {
    for (int budget = stepSize; budget > 0; budget--) {
      if (keyScan != null && keyScan.needsPass()) {
        startPass();
      } else if (!search.isFinished()) {
        search.collectBatch(page);
        budget -= page.size();
        if (keyScan != null) {
          keyScan.recordWork(1 + page.size());
        }
        checkDependents();
      } else if (nextKeyIndex < keys.size()) {
        search.prefetchKeyGroup(keys, nextKeyIndex);
        long hash = keys.getLong(nextKeyIndex++);
        // The search of a later change in the queue replaces this one.
        long version = evidence.getVersion(hash);
        if (version <= change.revision
            || version > changes.getLast().revision
            || KeyHash.getKind(hash) == KeyHash.FUNCTION) {
          search.addKey(hash);
        }
      } else if (keyScan != null && keyScan.isFinished()) {
        keyScan = null;
      } else if (keyScan != null) {
        budget -= keyScan.getPageWork();
        budget -= selectKeys(keyScan.readPage());
      } else {
        ChangeQueue.Node next = change.next;
        if (next == null || next.revision > dueRevision) {
          return false;
        }
        change = next;
        budget -= selectKeys(next.hashes);
        search.forgetVisits();
      }
    }
    return true;
  }

  /** Replaces the {@code keys}. Returns the work, in searches. */
  private int selectKeys(long[] changedHashes) {
    keys.clear();
    keys.trim(STEP_SIZE);
    closures.collectCandidateKeys(changedHashes, null, keys);
    nextKeyIndex = 0;
    return changedHashes.length / FILTERED_KEYS_PER_SEARCH;
  }

  private void checkDependents() {
    long keyHash = keys.getLong(nextKeyIndex - 1);
    if (staleHashes.getSize() > 0) {
      page.forEach(staleHashes::prefetch);
      page.removeIf((long hash) -> staleHashes.get(hash) != 0);
    }
    store.getTable().prefetchAll(page);
    for (int index = 0; index < page.size(); index++) {
      RecordView record = readRecord(page.getLong(index));
      if (record.getUniqueRevision() < change.revision
          && !DependentSearch.isUnaffected(record, keyHash, evidence)
          && !store.isCurrent(record, keyHash)) {
        setStale(record.getHash(), true);
      }
    }
  }

  private void checkFacts() {
    long nextCursor =
        StoreIndexer.readPage(store.getTable(), checkedCursor, StoreIndexer.PAGE_SIZE, page);
    checkedCursor = Math.min(nextCursor, indexer.getFactCursor());
    for (int index = 0; index < page.size(); index++) {
      RecordView record = readRecord(page.getLong(index));
      record.prefetchVersions(evidence);
      if (!store.isCurrent(record)) {
        setStale(record.getHash(), true);
      }
    }
  }
}
