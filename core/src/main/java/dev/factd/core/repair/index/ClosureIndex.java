package dev.factd.core.repair.index;

import dev.factd.core.fact.Closure;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import org.jspecify.annotations.Nullable;

/** Finds the facts that may depend on a key, directly or through closure segments. */
final class ClosureIndex {
  private static final long TYPICAL_POSTINGS_PER_FACT = 8;

  private final ReverseIndex factIndex;
  private final ReverseIndex segmentIndex = new ReverseIndex(0);

  ClosureIndex(int expectedFactCount) {
    factIndex = new ReverseIndex(TYPICAL_POSTINGS_PER_FACT * expectedFactCount);
  }

  void indexFact(long hash, @Nullable Closure previous, @Nullable Closure next) {
    factIndex.update(hash, previous, next);
  }

  void indexSegment(long segmentId, @Nullable Closure previous, @Nullable Closure next) {
    segmentIndex.update(segmentId, previous, next);
  }

  long getMemoryBytes() {
    return factIndex.getMemoryBytes() + segmentIndex.getMemoryBytes();
  }

  /** Adds the tags of the dependents of {@code keyHash}, and some others, to {@code output}. */
  void collectDependentTags(long keyHash, IntArrayList output) {
    factIndex.collectOwnerTags(keyHash, output);
    IntArrayList segmentTags = new IntArrayList();
    segmentIndex.collectOwnerTags(keyHash, segmentTags);
    IntOpenHashSet seenTags = new IntOpenHashSet(segmentTags.size());
    while (!segmentTags.isEmpty()) {
      int tag = segmentTags.popInt();
      if (seenTags.add(tag)) {
        // Postings use only the tag, so pending segments need no table entry.
        long segmentId = (long) tag << 32;
        factIndex.collectOwnerTags(segmentId, output);
        segmentIndex.collectOwnerTags(segmentId, segmentTags);
      }
    }
  }

  boolean isMostlyObsolete() {
    return factIndex.isMostlyObsolete() || segmentIndex.isMostlyObsolete();
  }
}
