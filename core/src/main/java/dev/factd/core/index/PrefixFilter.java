package dev.factd.core.index;

import dev.factd.core.table.NativeMemory;
import dev.factd.core.table.PostingTable;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A Bloom filter of the prefixes in a {@link ClosureIndex}, apart from those of facts. Every shard
 * gets every changed key, and few have a dependent of it. A test takes a few nanoseconds, and a
 * search about a microsecond.
 *
 * <p>A removal leaves its bits set. So a full filter is built again from the postings, but only
 * while keys change: a bulk load of facts needs none. One thread uses an instance.
 */
final class PrefixFilter {
  private static final long END_POSTING = 1L << 62;
  private static final int INITIAL_CAPACITY = 256;
  private static final int MIN_REBUILT_CAPACITY = 4096;
  // A full filter passes about 1% of the absent prefixes.
  private static final int PREFIXES_PER_WORD = 4;

  /** Each prefix sets three bits of one word. */
  private static final class Bits {
    final long[] words;
    int prefixCount;

    Bits(long capacity) {
      words = new long[(int) (capacity / PREFIXES_PER_WORD)];
    }

    int getCapacity() {
      return words.length * PREFIXES_PER_WORD;
    }

    /**
     * The words are in the order of the postings, which a rebuild thus reads and writes in turn.
     */
    int getIndex(long posting) {
      return (int) (((posting >>> 32) * words.length) >>> 30);
    }

    static long getMask(long posting) {
      long mixed = (posting >>> 32) * 0x9E37_79B9_7F4A_7C15L;
      return 1L << (mixed >>> 58) | 1L << (mixed >>> 52) | 1L << (mixed >>> 46);
    }

    void add(long posting) {
      long word = words[getIndex(posting)];
      words[getIndex(posting)] = word | getMask(posting);
      prefixCount += (~word & getMask(posting)) == 0 ? 0 : 1;
    }
  }

  private final PostingTable[] tables;
  private final LongArrayList page = new LongArrayList();
  // Null if it would pass most prefixes.
  private @Nullable Bits current = new Bits(INITIAL_CAPACITY);
  // It has the postings below rebuildCursor, and all that were added since its creation.
  private @Nullable Bits rebuilt;
  private long rebuildCursor;
  private long testCount;

  PrefixFilter(PostingTable... tables) {
    this.tables = tables;
  }

  void addPosting(long posting) {
    if (posting >= END_POSTING) {
      return;
    }
    if (current != null) {
      current.add(posting);
      if (current.prefixCount > 2 * current.getCapacity()) {
        current = null;
      }
    }
    if (rebuilt != null) {
      rebuilt.add(posting);
    }
  }

  /** A follower tests few of the changed keys, but all recent ones at once if it is elected. */
  void expectTests(long count) {
    testCount += count;
  }

  void prefetch(long prefix) {
    if (current != null) {
      NativeMemory.retainLoad(current.words[current.getIndex(prefix & (END_POSTING - 1))]);
    }
  }

  boolean mayContain(long prefix) {
    testCount++;
    return prefix >= END_POSTING
        || current == null
        || (~current.words[current.getIndex(prefix)] & Bits.getMask(prefix)) == 0;
  }

  /** Takes one step of a rebuild. Returns false if none is due. */
  boolean advanceRebuild() {
    if (rebuilt == null) {
      if (testCount < MIN_REBUILT_CAPACITY
          || (current != null && current.prefixCount <= current.getCapacity())) {
        return false;
      }
      rebuilt = new Bits(MIN_REBUILT_CAPACITY);
      rebuildCursor = 0;
    }
    long end = END_POSTING;
    page.clear();
    for (PostingTable table : tables) {
      long next = table.collectPage(rebuildCursor, end - 1, page);
      end = next == PostingTable.END ? end : next;
    }
    page.forEach(rebuilt::add);
    page.clear();
    page.trim(MIN_REBUILT_CAPACITY);
    rebuildCursor = end;
    // Hashes are uniform, so the part that has been read predicts the rest.
    double readShare = Math.max(1.0 / 64, (double) end / END_POSTING);
    if (rebuilt.prefixCount > readShare * rebuilt.getCapacity() * 0.75) {
      rebuilt = new Bits((long) (2 * rebuilt.prefixCount / readShare));
      rebuildCursor = 0;
    } else if (end == END_POSTING) {
      current = rebuilt;
      rebuilt = null;
      testCount = 0;
    }
    return true;
  }
}
