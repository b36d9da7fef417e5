package dev.factd.core.repair.index;

import dev.factd.core.fact.Closure;
import dev.factd.core.table.KeyHash;
import dev.factd.core.table.PostingTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Finds the closures that may contain a key. A posting is 8 bytes: the tags of the key and of the
 * closure's owner. Postings are never removed, so the caller checks each candidate, and builds a
 * new index when too many are obsolete. Only the leader has one.
 */
final class ReverseIndex {
  private final PostingTable postings;
  private long obsoleteCount;

  ReverseIndex(long expectedPostingCount) {
    postings = new PostingTable(expectedPostingCount);
  }

  long getMemoryBytes() {
    return postings.getMemoryBytes();
  }

  boolean isMostlyObsolete() {
    return obsoleteCount > 100_000 && obsoleteCount > postings.getSize() / 2;
  }

  /**
   * Records that an owner's closure changed. Functions and the owner's own key get no postings: a
   * function change causes a scan, and the owner is found by its key.
   */
  void update(long ownerHash, @Nullable Closure previous, @Nullable Closure next) {
    int previousCount = previous == null ? 0 : previous.getEntryCount();
    int keptCount = 0;
    if (next != null) {
      int previousIndex = 0;
      for (int index = 0; index < next.getEntryCount(); index++) {
        long hash = next.getHash(index);
        while (previous != null
            && previousIndex < previousCount
            && previous.getHash(previousIndex) < hash) {
          previousIndex++;
        }
        if (previous != null
            && previousIndex < previousCount
            && previous.getHash(previousIndex) == hash) {
          keptCount++;
        } else if (hash != ownerHash && KeyHash.getKind(hash) != KeyHash.FUNCTION) {
          addPosting(hash, ownerHash);
        }
      }
      for (int index = 0; index < next.getSegmentCount(); index++) {
        addPosting(next.getSegmentId(index), ownerHash);
      }
    }
    obsoleteCount += previous == null ? 0 : previousCount - keptCount + previous.getSegmentCount();
  }

  /** Adds the tags of the owners whose closures may contain {@code keyHash} to {@code output}. */
  void collectOwnerTags(long keyHash, IntArrayList output) {
    postings.collectValues(KeyHash.getTag(keyHash), output);
  }

  private void addPosting(long keyHash, long ownerHash) {
    postings.add(KeyHash.getTag(keyHash), KeyHash.getTag(ownerHash));
  }
}
