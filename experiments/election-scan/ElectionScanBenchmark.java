package dev.factd.core.index;

import static java.util.Objects.requireNonNull;

import dev.factd.core.api.EventLoop;
import dev.factd.core.fact.ClosureBuilder;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.FactStore;
import dev.factd.core.fact.QuoteShard;
import dev.factd.core.root.EvidenceLoader;
import dev.factd.core.table.KeyHash;
import dev.factd.core.table.LongTable;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.stream.IntStream;

/**
 * Times the ways in which a new leader can find its stale facts, and checks that they agree. Prints
 * CPU time. Argument: the number of facts. See journal/election-scan.md.
 */
public final class ElectionScanBenchmark {
  private static final int PAGE_SIZE = 64;
  private static final int LOAD_BATCH_SIZE = 1000;
  private static final int ROUND_COUNT = 4;

  private final int factCount;
  private final QuoteShard shard;
  private final FactStore store;
  private final ChangeQueue changes = new ChangeQueue();
  private final ManualLoop loop = new ManualLoop();
  private final ReplicaIndex index;
  private final PackedClosures packed;
  private final ClosureBuilder builder = new ClosureBuilder();

  /** Runs its tasks and its one timer on request. */
  static final class ManualLoop implements EventLoop {
    final Queue<Runnable> tasks = new ArrayDeque<>();
    Runnable timer = () -> {};

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      timer = task;
    }

    @Override
    public long getNanoTime() {
      return 0;
    }

    @Override
    public long getWallClockMillis() {
      return 0;
    }

    /** A change is due at the eleventh tick. */
    void runUntilIdle() {
      for (int tick = 0; tick < 11; tick++) {
        timer.run();
      }
      while (!tasks.isEmpty()) {
        tasks.remove().run();
      }
    }
  }

  private ElectionScanBenchmark(int factCount) {
    this.factCount = factCount;
    shard = new QuoteShard(factCount);
    store = shard.store;
    index = new ReplicaIndex(new StoreIndexer(store), shard.evidence, changes, loop, () -> false);
    packed = new PackedClosures(factCount);
  }

  public static void main(String[] arguments) {
    ElectionScanBenchmark benchmark = new ElectionScanBenchmark(Integer.parseInt(arguments[0]));
    benchmark.loadFacts();
    for (int round = 0; round < ROUND_COUNT; round++) {
      benchmark.measureChange("one rate", QuoteShard.listHashes("fx_rate", round, 1));
      benchmark.measureChange("one cost", QuoteShard.listHashes("supplier_cost", round, 1));
      benchmark.measureChange("100,000 costs", QuoteShard.listHashes("supplier_cost", 0, 100_000));
    }
    benchmark.measureFunctionVersion("unused");
    benchmark.measureFunctionVersion("quote");
  }

  private void loadFacts() {
    index.start();
    loop.runUntilIdle();
    double tableMillis = 0;
    double indexMillis = 0;
    double packedMillis = 0;
    for (int first = 0; first < factCount; first += LOAD_BATCH_SIZE) {
      List<FactRecord> records =
          IntStream.range(first, Math.min(factCount, first + LOAD_BATCH_SIZE))
              .mapToObj(shard::computeQuote)
              .toList();
      tableMillis += measureMillis(() -> records.forEach(this::storeRecord));
      indexMillis +=
          measureMillis(
              () -> records.forEach(record -> index.onFactChange(record.getHash(), null, record)));
      packedMillis +=
          measureMillis(
              () ->
                  records.forEach(
                      record -> packed.addFact(record.getHash(), builder.expandClosure(record))));
    }
    System.out.printf(
        Locale.ROOT,
        "load, ms and bytes a fact: table %.0f, %d; index %.0f, %d; packed %.0f, %d%n",
        tableMillis,
        store.getMemorySize().getTotalBytes() / factCount,
        indexMillis,
        index.getPostingBytes() / factCount,
        packedMillis,
        packed.getMemoryBytes() / factCount);
    ReplicaIndex rebuilt =
        new ReplicaIndex(new StoreIndexer(store), shard.evidence, changes, loop, () -> false);
    Runnable timer = loop.timer;
    rebuilt.start();
    System.out.printf(
        Locale.ROOT, "pass after a restart: %.0f ms%n", measureMillis(loop::runUntilIdle));
    loop.timer = timer;
  }

  /** The follower searches first while all dependents are stale, then after their repairs. */
  private void measureChange(String name, long[] hashes) {
    long revision = EvidenceLoader.changeKeys(shard.evidence, hashes);
    changes.addRevision(revision, hashes);
    LongSet indexResult = new LongOpenHashSet();
    LongSet packedResult = new LongOpenHashSet();
    double indexMillis = measureMillis(() -> collectStaleFacts(listCandidates(), indexResult));
    double packedMillis =
        measureMillis(() -> collectStaleFacts(scanPackedClosures(hashes), packedResult));
    checkEqual(packedResult, indexResult);
    double staleSearchMillis = measureMillis(loop::runUntilIdle);
    checkEqual(new LongOpenHashSet(listCandidates()), indexResult);

    List<FactRecord> records = indexResult.longStream().mapToObj(this::recomputeQuote).toList();
    double tableMillis = measureMillis(() -> records.forEach(this::storeRecord));
    double recommitMillis =
        measureMillis(
            () -> records.forEach(record -> index.onRecommit(record.getHash(), revision)));
    changes.addRevision(revision, hashes);
    double repairedSearchMillis = measureMillis(loop::runUntilIdle);
    checkEqual(new LongOpenHashSet(listCandidates()), LongSet.of());
    System.out.printf(
        Locale.ROOT,
        "%s, %d stale, ms: election with index %.2f, packed %.1f; follower searches stale %.2f,"
            + " repaired %.2f, unlists %.2f, stores %.2f%n",
        name,
        indexResult.size(),
        indexMillis,
        packedMillis,
        staleSearchMillis,
        repairedSearchMillis,
        recommitMillis,
        tableMillis);
  }

  private void measureFunctionVersion(String function) {
    long[] hashes = {KeyHash.of(KeyHash.FUNCTION, function)};
    changes.addRevision(EvidenceLoader.changeKeys(shard.evidence, hashes), hashes);
    double searchMillis = measureMillis(loop::runUntilIdle);
    System.out.printf(
        Locale.ROOT,
        "version of '%s': %d facts in %.2f ms%n",
        function,
        listCandidates().size(),
        searchMillis);
  }

  /** Returns what a new leader checks. */
  private LongList listCandidates() {
    LongList hashes = new LongArrayList();
    for (long cursor = 0; cursor < LongTable.TAG_LIMIT; ) {
      cursor = index.collectStaleFacts(cursor, PAGE_SIZE, hashes);
    }
    LongList keys = new LongArrayList();
    index.collectUnsearchedKeys(keys);
    DependentSearch search = index.createSearch(null);
    LongList batch = new LongArrayList();
    for (long key : keys) {
      search.addKey(key);
      while (!search.isFinished()) {
        search.collectBatch(batch);
        hashes.addAll(batch);
      }
    }
    return hashes;
  }

  private LongList scanPackedClosures(long[] changedHashes) {
    LongList hashes = new LongArrayList();
    packed
        .findDependentTags(changedHashes)
        .forEach(tag -> store.getTable().collectByTag(tag, hashes));
    return hashes;
  }

  private void collectStaleFacts(LongList hashes, LongSet output) {
    for (int first = 0; first < hashes.size(); first += PAGE_SIZE) {
      LongList page = hashes.subList(first, Math.min(hashes.size(), first + PAGE_SIZE));
      store.getTable().prefetchAll(page);
      List<FactRecord> records =
          page.longStream().mapToObj(hash -> requireNonNull(store.getCopy(hash))).toList();
      store.prefetchVersions(records);
      for (FactRecord record : records) {
        if (!store.isCurrent(record)) {
          output.add(record.getHash());
        }
      }
    }
  }

  private FactRecord recomputeQuote(long hash) {
    String key = requireNonNull(store.getCopy(hash)).getKeyText();
    return shard.computeQuote(Integer.parseInt(key.substring(key.indexOf('/') + 1)));
  }

  private void storeRecord(FactRecord record) {
    store.getTable().put(record.getHash(), record.getBytes());
  }

  private static void checkEqual(LongSet actual, LongSet expected) {
    if (!actual.equals(expected)) {
      throw new IllegalStateException(
          "found %s facts, expected %s others".formatted(actual.size(), expected.size()));
    }
  }

  private static double measureMillis(Runnable action) {
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    action.run();
    return (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos) / 1e6;
  }
}
