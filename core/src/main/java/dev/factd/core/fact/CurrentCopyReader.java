package dev.factd.core.fact;

import dev.factd.core.root.EvidenceTable;
import dev.factd.core.table.KeyHash;
import dev.factd.protocol.ShardMap;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Does {@link FactStore#findCurrent} for a list of keys. Each stage runs for a chunk of keys, so
 * that the cache misses of slots, records and evidence versions overlap. One thread uses an
 * instance.
 */
public final class CurrentCopyReader {
  /** Receives the keys in order. */
  public interface Visitor {
    /** {@code record} is null if this node has no current copy. */
    void visitKey(int index, int shard, long hash, @Nullable FactRecord record);
  }

  private final EvidenceTable evidence;
  private final ShardMap shardMap;
  private final IntFunction<@Nullable FactStore> storeFinder;
  private final List<String> keys;
  private final ReadBatch batch;

  // By index in the chunk.
  private final byte[][] encodedKeys;
  private final long[] hashes;
  private final int[] shards;
  private final @Nullable FactStore[] stores;
  private final long[] sweptRevisions;
  private final @Nullable FactRecord[] records;

  /** {@code storeFinder} returns the local store of a shard, or null. */
  public CurrentCopyReader(
      EvidenceTable evidence,
      ShardMap shardMap,
      IntFunction<@Nullable FactStore> storeFinder,
      List<String> keys) {
    this.evidence = evidence;
    this.shardMap = shardMap;
    this.storeFinder = storeFinder;
    this.keys = keys;
    int chunkSize = Math.min(keys.size(), ReadBatch.CAPACITY);
    batch = new ReadBatch(chunkSize);
    encodedKeys = new byte[chunkSize][];
    hashes = new long[chunkSize];
    shards = new int[chunkSize];
    stores = new FactStore[chunkSize];
    sweptRevisions = new long[chunkSize];
    records = new FactRecord[chunkSize];
  }

  public void readCopies(Visitor visitor) {
    for (int start = 0; start < keys.size(); start += hashes.length) {
      int count = Math.min(hashes.length, keys.size() - start);
      prefetchRecords(start, count);
      readRecords(count);
      prefetchVersions(count);
      visitRecords(start, count, visitor);
    }
  }

  private void prefetchRecords(int start, int count) {
    for (int index = 0; index < count; index++) {
      byte[] key = keys.get(start + index).getBytes(StandardCharsets.UTF_8);
      encodedKeys[index] = key;
      hashes[index] = KeyHash.of(KeyHash.FACT, key);
      shards[index] = shardMap.getShard(key);
      stores[index] = storeFinder.apply(shards[index]);
      batch.add(stores[index], hashes[index]);
    }
    batch.prefetch();
  }

  private void readRecords(int count) {
    for (int index = 0; index < count; index++) {
      FactStore store = stores[index];
      records[index] = null;
      if (store != null) {
        sweptRevisions[index] = store.getSweptRevision();
        records[index] = store.findCopy(hashes[index], encodedKeys[index]);
      }
    }
  }

  private void prefetchVersions(int count) {
    for (int index = 0; index < count; index++) {
      FactRecord record = records[index];
      if (record != null) {
        record.prefetchVersions(evidence);
      }
    }
  }

  private void visitRecords(int start, int count, Visitor visitor) {
    for (int index = 0; index < count; index++) {
      FactStore store = stores[index];
      FactRecord record = records[index];
      boolean isCurrent =
          store != null && record != null && store.isCurrentCopy(record, sweptRevisions[index]);
      visitor.visitKey(start + index, shards[index], hashes[index], isCurrent ? record : null);
    }
  }
}
