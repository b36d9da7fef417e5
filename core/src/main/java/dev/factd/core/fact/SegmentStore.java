package dev.factd.core.fact;

import dev.factd.core.root.EvidenceTable;
import dev.factd.core.table.MemorySize;
import dev.factd.core.table.RecordTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The wide closures of one shard, each stored once and referenced by an id that is never reused.
 * The shard loop writes, and any thread may check a closure.
 */
public final class SegmentStore {
  private static final long STALE = -1;

  /** Receives segments. */
  public interface Visitor {
    void visitSegment(long segmentId, byte[] encoding);
  }

  final RecordTable table;
  FactStore.@Nullable Listener listener;
  private final EvidenceTable evidence;
  private final Long2IntOpenHashMap referenceCounts = new Long2IntOpenHashMap();

  // The stored segments that have no reference count.
  private final LongLinkedOpenHashSet unreferencedIds = new LongLinkedOpenHashSet();
  // Segments that this replica, as leader, has logged and not yet applied.
  private final Map<Long, byte[]> pending = new ConcurrentHashMap<>();

  // The evidence change count at which a segment and its descendants were current, or STALE.
  private final Map<Long, Long> checks = new ConcurrentHashMap<>();

  // The entries of the stored segments. Other threads read recent values.
  private long heapEntryCount;
  private long offHeapEntryCount;

  SegmentStore(EvidenceTable evidence, int expectedSize) {
    this.evidence = evidence;
    this.table = new RecordTable(expectedSize);
  }

  public RecordTable getTable() {
    return table;
  }

  /** Returns what the stored segments add if each of their entries grows by {@code byteCount}. */
  public MemorySize computeGrowth(int byteCount) {
    return new MemorySize(heapEntryCount * byteCount, offHeapEntryCount * byteCount);
  }

  public boolean contains(long segmentId) {
    return pending.containsKey(segmentId) || table.contains(segmentId);
  }

  public byte @Nullable [] get(long segmentId) {
    byte[] encoding = pending.get(segmentId);
    return encoding != null ? encoding : table.get(segmentId);
  }

  /** Returns the number of stored facts and segments that refer to the segment. */
  public int getReferenceCount(long segmentId) {
    return referenceCounts.get(segmentId);
  }

  public int getUnreferencedCount() {
    return unreferencedIds.size();
  }

  /**
   * Returns the unreferenced segments in rotation, but first those that have lost their last
   * reference since the previous call. There must be one.
   */
  public long selectUnreferencedSegment() {
    long segmentId = unreferencedIds.firstLong();
    unreferencedIds.addAndMoveToLast(segmentId);
    return segmentId;
  }

  public void addPending(long segmentId, byte[] encoding) {
    pending.put(segmentId, encoding);
  }

  public void clearPending() {
    pending.keySet().forEach(checks::remove);
    pending.clear();
  }

  /** Whether no entry of the closure or of its segments has a newer version. */
  public boolean isCurrent(Closure closure) {
    return closure.findChangedEntry(evidence) == 0 && areSegmentsCurrent(closure);
  }

  /**
   * Like {@link #isCurrent(Closure)}, for entries that were current at an evidence change count.
   */
  public boolean isCurrent(ClosureView closure, long checkedCount) {
    return !hasChanged(closure, checkedCount, evidence.getChangeCount())
        && areSegmentsCurrent(closure);
  }

  boolean areSegmentsCurrent(ClosureView closure) {
    for (int index = 0; index < closure.getSegmentCount(); index++) {
      if (!isSegmentCurrent(closure.getSegmentId(index))) {
        return false;
      }
    }
    return true;
  }

  /**
   * Costs O(1) if no evidence has changed since the last call. A missing segment is not current.
   */
  public boolean isSegmentCurrent(long rootId) {
    long changeCount = evidence.getChangeCount();
    long rootCheck = checks.getOrDefault(rootId, STALE - 1);
    if (rootCheck >= changeCount || rootCheck == STALE) {
      return rootCheck != STALE;
    }
    LongArrayList unchecked = LongArrayList.of(rootId);
    // For each element of unchecked, the index of a segment that refers to it.
    IntArrayList parentIndexes = IntArrayList.of(-1);
    LongOpenHashSet visited = LongOpenHashSet.of(rootId);
    for (int next = 0; next < unchecked.size(); next++) {
      long segmentId = unchecked.getLong(next);
      Long check = checks.get(segmentId);
      if (check != null && check >= changeCount) {
        continue;
      }
      byte[] encoding = get(segmentId);
      if (encoding == null) {
        return false;
      }
      Closure segment = new Closure(encoding, 0);
      if (check == null
          ? segment.findChangedEntry(evidence) != 0
          : check == STALE || hasChanged(segment, check, changeCount)) {
        for (int index = next; index >= 0; index = parentIndexes.getInt(index)) {
          recordCheck(unchecked.getLong(index), STALE);
        }
        return false;
      }
      for (int index = 0; index < segment.getSegmentCount(); index++) {
        if (visited.add(segment.getSegmentId(index))) {
          unchecked.add(segment.getSegmentId(index));
          parentIndexes.add(next);
        }
      }
    }
    unchecked.forEach(segmentId -> recordCheck(segmentId, changeCount));
    return true;
  }

  private void recordCheck(long segmentId, long result) {
    checks.merge(segmentId, result, (old, now) -> old == STALE ? old : now);
    // The shard loop may have dropped the segment since another thread read it.
    if (!contains(segmentId)) {
      checks.remove(segmentId);
    }
  }

  /**
   * Looks only at the changes since the last check, unless they far outnumber the entries. A search
   * of the closure costs less than a probe of the evidence table, which misses the cache.
   */
  private boolean hasChanged(ClosureView segment, long checkedCount, long changeCount) {
    long maxChangeCount = Math.min(4L * segment.getEntryCount(), EvidenceTable.RECENT_CHANGE_COUNT);
    if (changeCount - checkedCount < maxChangeCount) {
      long index = checkedCount;
      while (index < changeCount && segment.findEntry(evidence.getRecentChange(index)) < 0) {
        index++;
      }
      if (index == changeCount
          && evidence.getChangeCount() - checkedCount < EvidenceTable.RECENT_CHANGE_COUNT) {
        return false;
      }
    }
    return segment.findChangedEntry(evidence) != 0;
  }

  /**
   * Visits the segments that {@code closure} refers to, directly or not. It neither visits nor
   * descends into one that {@code shouldVisit} rejects, which must reject those already visited.
   * Returns false if a segment is missing.
   */
  public boolean visitSegments(Closure closure, LongPredicate shouldVisit, Visitor visitor) {
    return visitSegments(closure, this::get, shouldVisit, visitor);
  }

  /** Whether the closure or one of its segments has an entry for {@code hash}. */
  public boolean containsEntry(Closure closure, long hash) {
    boolean[] isFound = {closure.findEntry(hash) >= 0};
    LongOpenHashSet visitedIds = new LongOpenHashSet();
    visitSegments(
        closure,
        segmentId -> !isFound[0] && visitedIds.add(segmentId),
        (_, encoding) -> isFound[0] = new Closure(encoding, 0).findEntry(hash) >= 0);
    return isFound[0];
  }

  /** Finds the encoding of a segment. */
  public interface Source {
    byte @Nullable [] findSegment(long segmentId);
  }

  /** Like the instance method, for segments from any source. */
  public static boolean visitSegments(
      Closure closure, Source source, LongPredicate shouldVisit, Visitor visitor) {
    LongArrayList stack = new LongArrayList();
    pushSegments(closure, stack);
    boolean isComplete = true;
    while (!stack.isEmpty()) {
      long segmentId = stack.popLong();
      if (shouldVisit.test(segmentId)) {
        byte[] encoding = source.findSegment(segmentId);
        if (encoding == null) {
          isComplete = false;
        } else {
          visitor.visitSegment(segmentId, encoding);
          pushSegments(new Closure(encoding, 0), stack);
        }
      }
    }
    return isComplete;
  }

  static void pushSegments(Closure closure, LongArrayList stack) {
    for (int index = 0; index < closure.getSegmentCount(); index++) {
      stack.push(closure.getSegmentId(index));
    }
  }

  void add(long segmentId, byte[] encoding) {
    if (!table.contains(segmentId)) {
      table.put(segmentId, encoding);
      if (!referenceCounts.containsKey(segmentId)) {
        unreferencedIds.add(segmentId);
      }
      recordChange(segmentId, encoding, 1);
    }
    pending.remove(segmentId);
  }

  void dropIfUnreferenced(long segmentId) {
    if (unreferencedIds.remove(segmentId)) {
      recordChange(segmentId, Objects.requireNonNull(table.get(segmentId)), -1);
      table.remove(segmentId);
      checks.remove(segmentId);
    }
  }

  private void recordChange(long segmentId, byte[] encoding, int delta) {
    Closure segment = new Closure(encoding, 0);
    addReferences(segment, delta);
    long addedCount = (long) delta * segment.getEntryCount();
    if (MemorySize.ofRecord(encoding.length).heapBytes() > 0) {
      heapEntryCount += addedCount;
    } else {
      offHeapEntryCount += addedCount;
    }
    if (listener != null) {
      listener.onSegmentChange(segmentId, segment, delta);
    }
  }

  void addReferences(Closure closure, int delta) {
    for (int index = 0; index < closure.getSegmentCount(); index++) {
      long segmentId = closure.getSegmentId(index);
      int previousCount = referenceCounts.addTo(segmentId, delta);
      if (previousCount == 0) {
        unreferencedIds.remove(segmentId);
      } else if (previousCount + delta == 0) {
        referenceCounts.remove(segmentId);
        if (table.contains(segmentId)) {
          unreferencedIds.addAndMoveToFirst(segmentId);
        }
      }
    }
  }

  boolean hasReferences() {
    return !referenceCounts.isEmpty();
  }

  public StaleAges createStaleAges() {
    return new StaleAges(evidence, this);
  }
}
