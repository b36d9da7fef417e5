package dev.factd.core.inspect;

import com.google.common.base.Ticker;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import dev.factd.core.api.CoalescedTask;
import dev.factd.core.fact.FactStore;
import dev.factd.core.log.LeaderLog;
import dev.factd.core.log.TermLoop;
import dev.factd.core.memory.HeapBudgets;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.wire.ProgressQuery;
import dev.factd.core.wire.ShardProgress;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Keeps the {@link WriteProgress} of each awaited write, and bounds their memory. */
final class FollowedWrites {
  private static final int MAX_WRITE_COUNT = 1024;
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

  // A write with at most this many candidates is not counted.
  private static final int EXEMPT_CANDIDATE_COUNT = 1024;
  // A single write may have more.
  static final int MAX_TOTAL_CANDIDATE_COUNT = 1 << 17;

  // A write with at most this many keys causes no check of their total.
  private static final int EXEMPT_KEY_COUNT = 16;
  // The query, the set and the lists of one key.
  static final int BYTES_PER_KEY = 48;
  // A wait polls about 20 times as often.
  private static final Duration MIN_IDLE_TIMEOUT = Duration.ofSeconds(1);

  private final HeapBudgets budgets;
  private final LoadingCache<ProgressQuery, WriteProgress> writes;
  private final CoalescedTask expiry;

  FollowedWrites(
      TermLoop loop,
      EvidenceTable evidence,
      FactStore store,
      LeaderLog log,
      RepairView repairs,
      HeapBudgets budgets) {
    this.budgets = budgets;
    StepQueue steps = new StepQueue(loop);
    writes =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(MAX_WRITE_COUNT)
            .expireAfterAccess(IDLE_TIMEOUT)
            .ticker(
                new Ticker() {
                  @Override
                  public long read() {
                    return loop.getNanoTime();
                  }
                })
            .build(
                CacheLoader.from(
                    query ->
                        new WriteProgress(
                            query, loop, steps, evidence, store, log, repairs, this::tryReserve)));
    expiry = new CoalescedTask(loop, this::expireWrites);
  }

  /** See {@link WriteProgress#readProgress}. */
  void readProgress(ProgressQuery query, boolean startsWait, Consumer<ShardProgress> callback) {
    boolean addsKeys = isLarge(query) && !writes.asMap().containsKey(query);
    WriteProgress write = writes.getUnchecked(query);
    if (startsWait) {
      write.startWait();
    }
    write.readProgress(callback);
    if (addsKeys) {
      dropIdleWritesIfFull();
    }
    expireWrites();
  }

  static boolean isLarge(ProgressQuery query) {
    return query.getKeyHashesCount() > EXEMPT_KEY_COUNT;
  }

  private long countKeyBytes() {
    return BYTES_PER_KEY
        * writes.asMap().keySet().stream().mapToLong(ProgressQuery::getKeyHashesCount).sum();
  }

  private void dropIdleWritesIfFull() {
    if (countKeyBytes() > budgets.getMaxCacheBytes()) {
      writes.asMap().values().removeIf(write -> write.isIdleFor(MIN_IDLE_TIMEOUT));
    }
    // Short calls can add any number of writes within MIN_IDLE_TIMEOUT. The most recently used ones
    // stay: twice the share of the running waits, and one write for each node.
    long excessBytes = countKeyBytes() - 2 * budgets.getMaxWaitBytes();
    if (excessBytes <= 0) {
      return;
    }
    List<Map.Entry<ProgressQuery, WriteProgress>> entries =
        writes.asMap().entrySet().stream()
            .filter(entry -> isLarge(entry.getKey()) && !entry.getValue().isRunning())
            .sorted(Comparator.comparingLong(entry -> entry.getValue().getLastUseNanos()))
            .toList();
    int evictableCount = entries.size() - budgets.getNodeCount();
    for (int index = 0; index < evictableCount && excessBytes > 0; index++) {
      ProgressQuery query = entries.get(index).getKey();
      writes.invalidate(query);
      excessBytes -= (long) BYTES_PER_KEY * query.getKeyHashesCount();
    }
  }

  /** Idle writes lose their candidates first. Only running passes can refuse {@code requester}. */
  private boolean tryReserve(WriteProgress requester, long candidateCount) {
    if (candidateCount <= EXEMPT_CANDIDATE_COUNT) {
      return true;
    }
    List<WriteProgress> others =
        writes.asMap().values().stream()
            .filter(write -> write != requester && write.countCandidates() > EXEMPT_CANDIDATE_COUNT)
            .toList();
    long otherCount = others.stream().mapToLong(WriteProgress::countCandidates).sum();
    for (WriteProgress write : others) {
      if (otherCount + candidateCount > MAX_TOTAL_CANDIDATE_COUNT && !write.isRunning()) {
        otherCount -= write.countCandidates();
        write.dropCandidates();
      }
    }
    return otherCount == 0 || otherCount + candidateCount <= MAX_TOTAL_CANDIDATE_COUNT;
  }

  private void expireWrites() {
    writes.cleanUp();
    if (writes.size() > 0) {
      expiry.scheduleRun(IDLE_TIMEOUT.toNanos());
    }
  }
}
