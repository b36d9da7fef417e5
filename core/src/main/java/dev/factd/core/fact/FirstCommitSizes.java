package dev.factd.core.fact;

import dev.factd.core.table.ByteReader;
import dev.factd.core.table.MemorySize;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Counts a shard's facts that have no commit, and the sizes of the first commits of each function.
 * The shard loop writes, and any thread may read recent figures.
 */
public final class FirstCommitSizes {
  /** A commit takes at least this, with its postings. */
  public static final int MIN_COMMIT_BYTES = 192;

  // Until a function has commits, these stand for the size of one. A fact without hints may read
  // anything, and gets capacity for about 45 inputs.
  private static final int BYTES_PER_HINT = 32;
  private static final int UNHINTED_COMMIT_BYTES = 1024;

  private static final int BYTES_PER_POSTING = 8;

  private static final class FunctionSizes {
    long uncommittedCount;
    long assumedBytes;
    long commitCount;
    MemorySize commitTotal = MemorySize.ZERO;
    MemorySize largestCommit = MemorySize.ZERO;

    /** The mean leaves out the largest commit, so that no single value decides. */
    MemorySize estimateGrowth() {
      long count = commitCount;
      if (count < 2) {
        return MemorySize.ofOffHeap(assumedBytes);
      }
      MemorySize mean = commitTotal.minus(largestCommit).multipliedBy(1.0 / (count - 1));
      return (mean.getTotalBytes() < MIN_COMMIT_BYTES
              ? MemorySize.ofOffHeap(MIN_COMMIT_BYTES)
              : mean)
          .multipliedBy((double) uncommittedCount);
    }
  }

  private final InputCursor cursor = new InputCursor();
  // By the id of the function's word. Functions that have none share the first.
  private volatile @Nullable FunctionSizes[] functions = {};

  /** Returns what the facts that have no commit will add. */
  public MemorySize estimateGrowth() {
    return Arrays.stream(functions)
        .filter(Objects::nonNull)
        .map(FunctionSizes::estimateGrowth)
        .reduce(MemorySize.ZERO, MemorySize::plus);
  }

  /** Returns the off-heap memory that the definitions have reserved, whatever the estimate is. */
  public long getReservedBytes() {
    return MIN_COMMIT_BYTES
        * Arrays.stream(functions)
            .filter(Objects::nonNull)
            .mapToLong(sizes -> sizes.uncommittedCount)
            .sum();
  }

  /** Call for each change of a stored fact, unless one commit replaces another. */
  void recordChange(@Nullable RecordView previous, @Nullable RecordView next) {
    if (previous != null && !previous.isCommitted()) {
      countUncommitted(previous, -1);
    }
    if (next != null && !next.isCommitted()) {
      countUncommitted(next, 1);
    } else if (next != null && (previous == null || !previous.isCommitted())) {
      addCommit(next);
    }
  }

  /** The shard has no facts, and will give the ids of its words to others. */
  void clear() {
    functions = new FunctionSizes[0];
  }

  private void countUncommitted(RecordView record, int delta) {
    FunctionSizes sizes = getSizes(record);
    sizes.uncommittedCount += delta;
    sizes.assumedBytes += delta * getAssumedBytes(record);
  }

  /** Returns what the first commit of {@code record} counts as while its function has none. */
  public static long getAssumedBytes(RecordView record) {
    long hintCount = new ByteReader(record.bytes, record.getInputsOffset()).readVarint();
    return hintCount == 0 ? UNHINTED_COMMIT_BYTES : MIN_COMMIT_BYTES + BYTES_PER_HINT * hintCount;
  }

  private void addCommit(RecordView record) {
    Closure closure = record.getListedClosure();
    long postingCount = closure.getEntryCount() + closure.getSegmentCount() + 1L;
    for (cursor.wrap(record); cursor.advance(); ) {
      // An input in a segment has an entry there, which is as large as a posting.
      postingCount += closure.getSegmentCount() > 0 ? 2 : cursor.isFact() ? 1 : 0;
    }
    MemorySize size =
        MemorySize.ofRecord(record.length)
            .minus(MemorySize.ofOffHeap(record.commitOffset - BYTES_PER_POSTING * postingCount))
            .getIncrease();
    FunctionSizes sizes = getSizes(record);
    sizes.commitTotal = sizes.commitTotal.plus(size);
    if (size.getTotalBytes() > sizes.largestCommit.getTotalBytes()) {
      sizes.largestCommit = size;
    }
    sizes.commitCount++;
  }

  private FunctionSizes getSizes(RecordView record) {
    int wordId = new ByteReader(record.bytes, record.functionOffset).readInt() >>> 1;
    @Nullable FunctionSizes[] all = functions;
    FunctionSizes sizes = wordId < all.length ? all[wordId] : null;
    if (sizes == null) {
      sizes = new FunctionSizes();
      all = Arrays.copyOf(all, Math.max(all.length, wordId + 1));
      all[wordId] = sizes;
      functions = all;
    }
    return sizes;
  }
}
