package dev.factd.core.index;

import static dev.factd.core.index.ClosureIndex.OWNER_MASK;

import dev.factd.core.fact.RecordView;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.table.FunctionBuckets;
import dev.factd.core.table.KeyHash;
import dev.factd.core.table.PostingTable;
import dev.factd.core.table.RecordTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.jspecify.annotations.Nullable;

/**
 * Lists the stored facts that may depend on a key, in batches. It misses no fact whose closure has
 * the key from the start of the search to its end. The caller checks each fact.
 */
public final class DependentSearch {
  /** The cache misses of a batch overlap. */
  public static final int BATCH_SIZE = 64;

  private static final int PREFETCH_GROUP_SIZE = 32;
  private static final int MIN_PREFETCHED_KEY_COUNT = 4;
  private static final int MAX_PREFETCHED_FACTS_PER_KEY = 8;
  private static final int MIN_LARGE_COUNT = 512;
  private static final int MAX_READ_AHEAD_PAGE_COUNT = 4;

  private final EvidenceTable evidence;
  private final RecordTable facts;
  private final ClosureIndex stored;
  private final @Nullable ClosureIndex unlogged;

  // The first and the last posting of each range that is still to be read.
  private final LongArrayList ranges = new LongArrayList();
  private final LongArrayList postings = new LongArrayList();
  private LongSet visitedPrefixes = LongSet.of();
  private LongSet unloggedOwners = LongSet.of();

  DependentSearch(
      EvidenceTable evidence,
      RecordTable facts,
      ClosureIndex stored,
      @Nullable ClosureIndex unlogged) {
    this.evidence = evidence;
    this.facts = facts;
    this.stored = stored;
    this.unlogged = unlogged;
  }

  public boolean isFinished() {
    return ranges.isEmpty() && postings.isEmpty();
  }

  /** Reads enough postings to decide {@link #isLarge}, unless they are in many groups. */
  public void readAhead() {
    for (int count = 0;
        count < MAX_READ_AHEAD_PAGE_COUNT && !ranges.isEmpty() && postings.size() < MIN_LARGE_COUNT;
        count++) {
      readPage();
    }
  }

  /** Whether many facts or groups remain. Call {@link #readAhead} first. */
  public boolean isLarge() {
    return postings.size() + ranges.size() / 2 >= MIN_LARGE_COUNT;
  }

  /**
   * Moves the remaining facts to a new search. Further keys of this one still skip their groups.
   */
  public DependentSearch takeRemainder() {
    DependentSearch remainder = new DependentSearch(evidence, facts, stored, unlogged);
    remainder.ranges.addAll(ranges);
    remainder.postings.addAll(postings);
    remainder.unloggedOwners = unloggedOwners;
    ranges.clear();
    postings.clear();
    return remainder;
  }

  void clear() {
    ranges.clear();
    postings.clear();
    forgetVisits();
  }

  /** Until this call, further keys skip the groups and unlogged runs that earlier keys reached. */
  public void forgetVisits() {
    visitedPrefixes = LongSet.of();
    unloggedOwners = LongSet.of();
  }

  /**
   * Call before {@link #addKey} of each of {@code hashes} in turn. It loads the versions, postings
   * and first records of a group of keys, whose cache misses then overlap.
   */
  public void prefetchKeyGroup(LongList hashes, int index) {
    int keyCount = Math.min(PREFETCH_GROUP_SIZE, hashes.size() - index);
    if (index % PREFETCH_GROUP_SIZE != 0 || keyCount < MIN_PREFETCHED_KEY_COUNT) {
      return;
    }
    long[] prefixes = new long[keyCount];
    for (int position = 0; position < keyCount; position++) {
      evidence.prefetchVersion(hashes.getLong(index + position));
      prefixes[position] = ClosureIndex.getPrefix(hashes.getLong(index + position));
    }
    stored.factPostings.prefetchPages(prefixes);
    LongArrayList found = new LongArrayList();
    for (long prefix : prefixes) {
      int maxSize = found.size() + MAX_PREFETCHED_FACTS_PER_KEY;
      var _ = stored.factPostings.collectPage(prefix, prefix | OWNER_MASK, found);
      found.size(Math.min(found.size(), maxSize));
    }
    LongArrayList factHashes = new LongArrayList();
    popFacts(found, found.size(), factHashes);
    facts.prefetchAll(factHashes);
  }

  /**
   * Whether {@code record} is a commit that no change of {@code keyHash} has made stale. Keys with
   * the same prefix share their postings, and this test reads the version of no other key.
   */
  public static boolean isUnaffected(RecordView record, long keyHash, EvidenceTable evidence) {
    return KeyHash.getKind(keyHash) == KeyHash.EVIDENCE
        && record.isCommitted()
        && !record.hasStaleMark()
        && record.getListedClosure().getSegmentCount() == 0
        && !record.getListedClosure().hasChangedEntry(keyHash, evidence);
  }

  /**
   * Whether further keys of this search skip the fact. It must then be checked for all its keys,
   * and not with {@link #isUnaffected}.
   */
  public boolean isVisited(long factHash) {
    return unloggedOwners.contains(factHash >>> 32);
  }

  /** Adds the dependents of a key or a segment. A fact depends on its own key. */
  public void addKey(long hash) {
    if (KeyHash.getKind(hash) == KeyHash.FUNCTION) {
      // An evidence key with the same prefix may have visited its sets, and found them unaffected.
      visitedPrefixes = LongSet.of();
    }
    if (KeyHash.getKind(hash) == KeyHash.FUNCTION
        && evidence.getEntryBucket(hash) != FunctionBuckets.ALL_BUCKETS) {
      addBucket(evidence.getEntryBucket(hash));
      return;
    }
    if (KeyHash.getKind(hash) == KeyHash.FACT) {
      addFact(hash);
    }
    long prefix = ClosureIndex.getPrefix(hash);
    addRange(prefix, prefix | OWNER_MASK);
  }

  /**
   * Adds the facts of a bucket, whatever their functions, and their dependents. Both are adjacent
   * in their tables, so a bucket needs no postings of its own.
   */
  private void addBucket(int bucket) {
    long firstTag = FunctionBuckets.getFirstTag(bucket);
    long lastTag = FunctionBuckets.getFirstTag(bucket + 1) - 1;
    LongArrayList page = new LongArrayList();
    long cursor = firstTag;
    do {
      cursor = facts.collectPage(cursor, BATCH_SIZE, page);
    } while (cursor != 0 && cursor <= lastTag);
    page.longStream().filter(hash -> hash >>> 32 <= lastTag).forEach(this::addFact);
    addRange(
        ClosureIndex.getPrefix(firstTag << 32 | KeyHash.FACT),
        ClosureIndex.getPrefix(lastTag << 32 | KeyHash.FACT) | OWNER_MASK);
  }

  /** Adds one fact, without its dependents. */
  public void addFact(long hash) {
    postings.add(hash >>> 32);
  }

  /** Groups and unlogged runs are few and short-lived, so they are read at once. */
  private void addRange(long first, long last) {
    LongArrayList owners = new LongArrayList();
    int index = ranges.size();
    pushRange(first, last);
    for (; index < ranges.size(); index += 2) {
      owners.clear();
      collectRange(stored.groupPostings, index, owners);
      if (unlogged != null) {
        collectRange(unlogged.groupPostings, index, owners);
        addUnloggedOwners(unlogged, index);
      }
      for (int position = 0; position < owners.size(); position++) {
        long prefix = ClosureIndex.getPrefix(owners.getLong(position) << 32);
        visitedPrefixes = visitedPrefixes.isEmpty() ? new LongOpenHashSet() : visitedPrefixes;
        if (visitedPrefixes.add(prefix)) {
          pushRange(prefix, prefix | OWNER_MASK);
        }
      }
    }
  }

  private void addUnloggedOwners(ClosureIndex index, int rangeIndex) {
    LongArrayList found = new LongArrayList();
    collectRange(index.factPostings, rangeIndex, found);
    for (int position = 0; position < found.size(); position++) {
      unloggedOwners = unloggedOwners.isEmpty() ? new LongOpenHashSet() : unloggedOwners;
      if (unloggedOwners.add(found.getLong(position) & OWNER_MASK)) {
        postings.add(found.getLong(position));
      }
    }
  }

  private void pushRange(long first, long last) {
    ranges.add(first);
    ranges.add(last);
  }

  private void collectRange(PostingTable table, int rangeIndex, LongList output) {
    for (long cursor = ranges.getLong(rangeIndex); cursor != PostingTable.END; ) {
      cursor = table.collectPage(cursor, ranges.getLong(rangeIndex + 1), output);
    }
  }

  private void readPage() {
    int firstIndex = postings.size();
    long last = ranges.popLong();
    long cursor = stored.factPostings.collectPage(ranges.popLong(), last, postings);
    if (!unloggedOwners.isEmpty()) {
      int keptCount = firstIndex;
      for (int index = firstIndex; index < postings.size(); index++) {
        if (!unloggedOwners.contains(postings.getLong(index) & OWNER_MASK)) {
          postings.set(keptCount++, postings.getLong(index));
        }
      }
      postings.size(keptCount);
    }
    if (cursor != PostingTable.END) {
      pushRange(cursor, last);
    }
  }

  /**
   * Continues the search to its end, or for {@code maxCount} tags. The result may have duplicates.
   */
  public IntArrayList collectTags(int maxCount) {
    IntArrayList tags = new IntArrayList();
    while (!isFinished() && tags.size() < maxCount) {
      if (postings.isEmpty()) {
        readPage();
      } else {
        tags.add((int) postings.popLong());
      }
    }
    return tags;
  }

  /** Replaces the content of {@code output} by the hashes of the next facts, which may be none. */
  public void collectBatch(LongList output) {
    if (postings.isEmpty() && !ranges.isEmpty()) {
      readPage();
    }
    output.clear();
    popFacts(postings, Math.min(BATCH_SIZE, postings.size()), output);
  }

  /** Removes the last {@code count} postings of {@code source}, and adds their facts. */
  private void popFacts(LongArrayList source, int count, LongList output) {
    for (int index = 0; index < count; index++) {
      facts.prefetchSlot(source.peekLong(index) << 32);
    }
    for (int index = 0; index < count; index++) {
      facts.collectByTag((int) source.popLong(), output);
    }
  }
}
