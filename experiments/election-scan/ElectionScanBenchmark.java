package dev.factd.core.repair.index;

import static java.util.Objects.requireNonNull;

import dev.factd.core.fact.ClosureBuilder;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.FactStore;
import dev.factd.core.fact.QuoteShard;
import dev.factd.core.root.EvidenceLoader;
import dev.factd.core.table.KeyHash;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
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
  private final ReplicaIndex index;
  private final PackedClosures packed;
  private final ClosureBuilder builder = new ClosureBuilder();

  private ElectionScanBenchmark(int factCount) {
    this.factCount = factCount;
    shard = new QuoteShard(factCount);
    store = shard.store;
    index = new ReplicaIndex(store, 0);
    packed = new PackedClosures(factCount);
  }

  public static void main(String[] arguments) {
    ElectionScanBenchmark benchmark = new ElectionScanBenchmark(Integer.parseInt(arguments[0]));
    benchmark.loadFacts();
    for (int round = 0; round < ROUND_COUNT; round++) {
      benchmark.measureChange("one rate", QuoteShard.listHashes("fx_rate", round, 1), true);
      benchmark.measureChange("one cost", QuoteShard.listHashes("supplier_cost", round, 1), false);
      benchmark.measureChange(
          "100,000 costs", QuoteShard.listHashes("supplier_cost", round, 100_000), false);
    }
    benchmark.measureFunctionVersion();
  }

  private void loadFacts() {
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
        index.getMemoryBytes() / factCount,
        packedMillis,
        packed.getMemoryBytes() / factCount);
  }

  private void measureChange(String name, long[] hashes, boolean includesRecordScans) {
    long revision = EvidenceLoader.changeKeys(shard.evidence, hashes);
    LongSet indexResult = new LongOpenHashSet();
    LongSet packedResult = new LongOpenHashSet();
    double markMillis = measureMillis(() -> markDependents(revision, hashes));
    double indexMillis =
        measureMillis(() -> collectStaleFacts(listCandidates(), indexResult, _ -> {}));
    double packedMillis =
        measureMillis(() -> collectStaleFacts(scanPackedClosures(hashes), packedResult, _ -> {}));
    checkEqual(packedResult, indexResult);
    if (includesRecordScans) {
      measureRecordScans(indexResult);
    }

    List<FactRecord> records = indexResult.longStream().mapToObj(this::recomputeQuote).toList();
    double tableMillis = measureMillis(() -> records.forEach(this::storeRecord));
    double unmarkMillis =
        measureMillis(
            () -> records.forEach(record -> index.onRecommit(record.getHash(), revision)));
    checkEqual(new LongOpenHashSet(listCandidates()), LongSet.of());
    System.out.printf(
        Locale.ROOT,
        "%s, %d stale, ms: election with index %.2f, packed %.1f; follower marks %.2f, unmarks %.2f, stores %.2f%n",
        name,
        indexResult.size(),
        indexMillis,
        packedMillis,
        markMillis,
        unmarkMillis,
        tableMillis);
  }

  /** The steps of StaleFinder's scan, with and without the rebuild of the index. */
  private void measureRecordScans(LongSet expected) {
    ClosureIndex rebuilt = new ClosureIndex(factCount);
    LongSet result = new LongOpenHashSet();
    Consumer<FactRecord> indexer =
        record -> rebuilt.indexFact(record.getHash(), null, builder.expandClosure(record));
    double rebuildMillis =
        measureMillis(() -> collectStaleFacts(store.getTable().collectAll(), result, indexer));
    double checkMillis =
        measureMillis(() -> collectStaleFacts(store.getTable().collectAll(), result, _ -> {}));
    checkEqual(result, expected);
    System.out.printf(
        Locale.ROOT,
        "record scan, ms: with rebuild %.0f, without %.0f%n",
        rebuildMillis,
        checkMillis);
  }

  private void measureFunctionVersion() {
    long hash = KeyHash.of(KeyHash.FUNCTION, "quote");
    long revision = EvidenceLoader.changeKeys(shard.evidence, hash);
    double markMillis = measureMillis(() -> markDependents(revision, hash));
    System.out.printf(
        Locale.ROOT,
        "function version: follower marks %d facts in %.0f ms, index %d bytes a fact%n",
        listCandidates().size(),
        markMillis,
        index.getMemoryBytes() / factCount);
  }

  private void markDependents(long revision, long... hashes) {
    index.onRevision(revision, hashes);
    while (index.runStep()) {}
  }

  private LongList listCandidates() {
    LongList hashes = new LongArrayList();
    long cursor = 0;
    do {
      cursor = index.collectCandidates(cursor, PAGE_SIZE, hashes);
    } while (cursor != 0);
    return hashes;
  }

  private LongList scanPackedClosures(long[] changedHashes) {
    LongList hashes = new LongArrayList();
    packed
        .findDependentTags(changedHashes)
        .forEach(tag -> store.getTable().collectByTag(tag, hashes));
    return hashes;
  }

  private void collectStaleFacts(LongList hashes, LongSet output, Consumer<FactRecord> visitor) {
    for (int first = 0; first < hashes.size(); first += PAGE_SIZE) {
      LongList page = hashes.subList(first, Math.min(hashes.size(), first + PAGE_SIZE));
      store.getTable().prefetchAll(page);
      List<FactRecord> records =
          page.longStream().mapToObj(hash -> requireNonNull(store.getCopy(hash))).toList();
      store.prefetchVersions(records);
      for (FactRecord record : records) {
        visitor.accept(record);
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
