package dev.factd.core.index;

import dev.factd.core.fact.Closure;
import dev.factd.core.fact.RecordView;
import dev.factd.core.table.KeyHash;
import dev.factd.core.table.PostingTable;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A reverse index of closures. A posting has the <em>prefix</em> of a key in its high half, and the
 * tag of a fact or <em>group</em> that contains the key in its low half. A group is a segment or a
 * key set, and has a prefix like a key.
 *
 * <p>Closures share their key sets: those of a fact's functions, and those of a segment's entries.
 * So a fact has one posting for all its functions, and a wide commit that repeats its keys adds
 * none for them. One thread uses an instance.
 */
public final class ClosureIndex {
  /** The size of a typical posting, with its share of a block's buffer. */
  public static final int POSTING_BYTES = 8;

  static final long OWNER_MASK = 0xFFFF_FFFFL;

  private static final int PREFETCH_GROUP_SIZE = 64;

  final PostingTable factPostings = new PostingTable();
  final PostingTable groupPostings = new PostingTable();
  private final PrefixFilter filter = new PrefixFilter(factPostings, groupPostings);

  // The number of closures that have each key set, by the hash of its content.
  private final Long2IntOpenHashMap keySetCounts = new Long2IntOpenHashMap();
  private final LongArrayList prefixes = new LongArrayList();
  private final LongArrayList hashes = new LongArrayList();
  private final LongArrayList postings = new LongArrayList();

  /**
   * Returns the first possible posting of a key: one bit for its kind, then 30 bits of its tag. The
   * keys of facts are thus adjacent, and in the order of their tags.
   */
  static long getPrefix(long hash) {
    return (KeyHash.getKind(hash) == KeyHash.FACT ? 1L << 62 : 0) | hash >>> 34 << 32;
  }

  /** Replaces the closure that the fact was last indexed with. A fact's own key has no posting. */
  public void updateFact(long hash, Closure previous, Closure next) {
    if (previous.hasSameHashes(next)) {
      return;
    }
    long owner = hash >>> 32;
    updatePostings(hash, next, previous, 1);
    updatePostings(hash, previous, next, -1);
    long nextSetId = countKeySet(next, true, 1);
    long previousSetId = countKeySet(previous, true, -1);
    if (nextSetId != previousSetId) {
      updateKeySetPosting(factPostings, nextSetId, owner, 1);
      updateKeySetPosting(factPostings, previousSetId, owner, -1);
    }
  }

  /** Like {@link #updateFact} from the empty closure to that of {@code commit}, but faster. */
  void addCommit(RecordView commit) {
    long owner = commit.getHash() >>> 32;
    hashes.clear();
    commit.collectEntryHashes(hashes);
    postings.clear();
    for (int index = 0; index < hashes.size(); index++) {
      if (hasPosting(hashes.getLong(index), commit.getHash())) {
        postings.add(getPrefix(hashes.getLong(index)) | owner);
      }
    }
    Closure listed = commit.getListedClosure();
    for (int index = 0; index < listed.getSegmentCount(); index++) {
      postings.add(getPrefix(listed.getSegmentId(index)) | owner);
    }
    long setId = countKeySet(hashes::getLong, hashes.size(), true, 1);
    if (setId != 0) {
      postings.add(getPrefix(setId) | owner);
    }
    factPostings.addAll(postings);
    for (int index = 0; index < postings.size(); index++) {
      filter.addPosting(postings.getLong(index));
    }
  }

  /**
   * Adds the {@code changedHashes} to {@code output}, apart from most of those for which a {@link
   * DependentSearch} would find nothing in this index or in {@code other}.
   */
  void collectCandidateKeys(long[] changedHashes, @Nullable ClosureIndex other, LongList output) {
    for (int first = 0; first < changedHashes.length; first += PREFETCH_GROUP_SIZE) {
      int end = Math.min(changedHashes.length, first + PREFETCH_GROUP_SIZE);
      for (int index = first; index < end; index++) {
        filter.prefetch(getPrefix(changedHashes[index]));
      }
      for (int index = first; index < end; index++) {
        long hash = changedHashes[index];
        if (KeyHash.getKind(hash) != KeyHash.EVIDENCE
            || filter.mayContain(getPrefix(hash))
            || (other != null && other.filter.mayContain(getPrefix(hash)))) {
          output.add(hash);
        }
      }
    }
  }

  /** See {@link PrefixFilter#expectTests}. */
  void expectTests(long count) {
    filter.expectTests(count);
  }

  private static boolean hasPosting(long keyHash, long factHash) {
    return keyHash != factHash && KeyHash.getKind(keyHash) != KeyHash.FUNCTION;
  }

  /** {@code delta} is 1 to add the segment, and -1 to remove it. */
  void updateSegment(long segmentId, Closure segment, int delta) {
    long owner = segmentId >>> 32;
    updateKeySetPosting(groupPostings, countKeySet(segment, false, delta), owner, delta);
    for (int index = 0; index < segment.getSegmentCount(); index++) {
      updatePosting(groupPostings, getPrefix(segment.getSegmentId(index)) | owner, delta);
    }
  }

  /** Exact on the writer thread, otherwise recent. */
  public long getMemoryBytes() {
    return factPostings.getMemoryBytes() + groupPostings.getMemoryBytes();
  }

  /** Takes a step of {@link PostingTable#compact}, or rebuilds a part of the filter. */
  public boolean compact() {
    return factPostings.compact() || groupPostings.compact() || filter.advanceRebuild();
  }

  /** Adds or removes the postings of the segments, and of the keys that {@code other} lacks. */
  private void updatePostings(long factHash, Closure closure, Closure other, int delta) {
    long owner = factHash >>> 32;
    for (int index = 0; index < closure.getEntryCount(); index++) {
      long hash = closure.getHash(index);
      if (hasPosting(hash, factHash) && other.findEntry(hash) < 0) {
        updatePosting(factPostings, getPrefix(hash) | owner, delta);
      }
    }
    for (int index = 0; index < closure.getSegmentCount(); index++) {
      updatePosting(factPostings, getPrefix(closure.getSegmentId(index)) | owner, delta);
    }
  }

  /**
   * Adds {@code delta} to the users of the set of the closure's functions, or of all its entries.
   * Returns the id of that set, or 0 if it is empty.
   */
  private long countKeySet(Closure closure, boolean isOfFunctions, int delta) {
    return countKeySet(closure::getHash, closure.getEntryCount(), isOfFunctions, delta);
  }

  private long countKeySet(
      IntToLongFunction entries, int entryCount, boolean isOfFunctions, int delta) {
    prefixes.clear();
    long contentHash = 0;
    for (int index = 0; index < entryCount; index++) {
      long hash = entries.applyAsLong(index);
      if ((!isOfFunctions || KeyHash.getKind(hash) == KeyHash.FUNCTION)
          && (prefixes.isEmpty() || prefixes.topLong() != getPrefix(hash))) {
        prefixes.add(getPrefix(hash));
        contentHash = HashCommon.murmurHash3(contentHash + prefixes.topLong() + 1);
      }
    }
    if (prefixes.isEmpty()) {
      return 0;
    }
    long setId = contentHash | KeyHash.SEGMENT;
    int previousCount = keySetCounts.addTo(setId, delta);
    if (previousCount + delta == 0) {
      keySetCounts.remove(setId);
    }
    if (previousCount == 0 || previousCount + delta == 0) {
      prefixes.forEach(prefix -> updatePosting(groupPostings, prefix | setId >>> 32, delta));
    }
    return setId;
  }

  private void updateKeySetPosting(PostingTable table, long setId, long owner, int delta) {
    if (setId != 0) {
      updatePosting(table, getPrefix(setId) | owner, delta);
    }
  }

  private void updatePosting(PostingTable table, long posting, int delta) {
    if (delta > 0) {
      table.add(posting);
      filter.addPosting(posting);
    } else {
      table.remove(posting);
    }
  }
}
