package dev.factd.raft.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EntryCacheTest {
  private static final int ENTRY_COUNT = 20;

  @Test
  void openCachesShareTheBudgetEqually() {
    EntryCache.Budget budget = new EntryCache.Budget(12 * createEntry(1).estimatedSize());
    List<EntryCache> caches = Stream.generate(() -> new EntryCache(budget)).limit(4).toList();

    assertThat(caches).map(EntryCacheTest::fillCache).containsOnly(3L);

    caches.subList(1, 4).forEach(EntryCache::close);
    assertThat(fillCache(caches.getFirst())).isEqualTo(12);
  }

  @Test
  void lastEntryStaysAboveTheBudget() {
    EntryCache cache = new EntryCache(new EntryCache.Budget(1));

    assertThat(fillCache(cache)).isOne();
    assertThat(cache.getEntry(ENTRY_COUNT)).isNotNull();
  }

  /** Returns the number of entries that the cache has kept. */
  private static long fillCache(EntryCache cache) {
    LongStream.rangeClosed(1, ENTRY_COUNT).forEach(index -> cache.addEntry(createEntry(index)));
    return LongStream.rangeClosed(1, ENTRY_COUNT)
        .filter(index -> cache.getEntry(index) != null)
        .count();
  }

  private static LogEntry createEntry(long index) {
    LogEntry entry = new LogEntry();
    entry.setId(new LogId(index, 1));
    entry.setData(ByteBuffer.allocate(1_000));
    return entry;
  }
}
