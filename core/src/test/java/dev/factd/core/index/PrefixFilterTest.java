package dev.factd.core.index;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.table.PostingTable;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PrefixFilterTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final PostingTable[] tables = {new PostingTable(), new PostingTable()};
  private final PrefixFilter filter = new PrefixFilter(tables);
  private final LongArrayList postings = new LongArrayList();

  @ParameterizedTest
  @ValueSource(ints = {100, 5_000, 200_000})
  void passesEveryStoredPrefixAndFewOthersThroughGrowthAndRemovals(int postingCount) {
    for (int step = 0; step < 600_000; step++) {
      addPosting();
      if (postings.size() > postingCount) {
        long removed = postings.set(random.nextInt(postingCount), postings.popLong());
        tables[(int) (removed & 1)].remove(removed);
      }
      assertThat(filter.mayContain(postings.getLong(random.nextInt(postings.size())))).isTrue();
      if (step % 50 == 0) {
        filter.advanceRebuild();
      }
    }
    assertThat(postings.longStream().allMatch(filter::mayContain)).isTrue();
    countPassedAbsentPrefixes();
    while (filter.advanceRebuild()) {}

    assertThat(postings.longStream().allMatch(filter::mayContain)).isTrue();
    assertThat(countPassedAbsentPrefixes()).isLessThan(200);
  }

  private void addPosting() {
    long posting = random.nextLong() >>> 2;
    postings.add(posting);
    tables[(int) (posting & 1)].add(posting);
    filter.addPosting(posting);
  }

  private long countPassedAbsentPrefixes() {
    return LongStream.range(0, 10_000)
        .filter(_ -> filter.mayContain(random.nextLong() >>> 2))
        .count();
  }
}
