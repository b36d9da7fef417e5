package dev.factd.checker;

import dev.factd.checker.history.Partitioning;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * The facts that one checker is responsible for.
 *
 * @param fetcher returns {@link Checker#getAnnouncedCommits} of a range in another partition; it is
 *     called on many threads
 */
public record Partition(
    Partitioning partitioning, int index, IntFunction<AnnouncedCommits> fetcher) {
  /** Returns the partition of all facts with ids below {@code factCount}. */
  static Partition createWhole(int factCount) {
    return new Partition(
        Partitioning.create(factCount, 1),
        0,
        range -> {
          throw new IllegalStateException("Range " + range + " is not local");
        });
  }

  boolean containsFact(int fact) {
    return fact < partitioning.factCount()
        && partitioning.getRangeOwner(partitioning.getRange(fact)) == index;
  }

  IntStream streamRanges() {
    return IntStream.range(0, partitioning.getRangeCount())
        .filter(range -> partitioning.getRangeOwner(range) == index);
  }
}
