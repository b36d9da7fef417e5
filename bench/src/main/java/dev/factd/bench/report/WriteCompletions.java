package dev.factd.bench.report;

import dev.factd.bench.sample.NoticeSample;
import java.util.Arrays;
import java.util.List;

/**
 * For the writes of one evidence record: when one subscriber held, for every dependent, a notice
 * that reflects that write or a later one. The cost follows the notices, and not the product of
 * writes and dependents. Thread-safe.
 */
final class WriteCompletions {
  private final long[] revisions;

  /** A lower bound for the write at the same index, and so for all later ones. */
  private final long[] boundNanos;

  /** {@code revisions} must be distinct and ascending. */
  WriteCompletions(long[] revisions) {
    this.revisions = revisions;
    boundNanos = new long[revisions.length];
    Arrays.fill(boundNanos, Long.MIN_VALUE);
  }

  /** {@code notices} are all those of one dependent, in the order of their arrival. */
  synchronized void addDependent(List<NoticeSample> notices) {
    int index = 0;
    for (NoticeSample notice : notices) {
      if (index < revisions.length && notice.revision() >= revisions[index]) {
        boundNanos[index] = Math.max(boundNanos[index], notice.receiveNanos());
        // The index of the first later revision, whether or not the search finds this one.
        index = Math.abs(Arrays.binarySearch(revisions, notice.revision()) + 1);
      }
    }
    if (index < revisions.length) {
      boundNanos[index] = Recording.NEVER;
    }
  }

  /** Returns {@link Recording#NEVER} if a notice is missing. */
  synchronized long getCompletionNanos(long revision) {
    return Arrays.stream(boundNanos, 0, Arrays.binarySearch(revisions, revision) + 1)
        .max()
        .orElseThrow();
  }
}
