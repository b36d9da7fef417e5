package dev.factd.core.fact;

import dev.factd.core.root.EvidenceTable;
import dev.factd.core.table.KeyHash;
import dev.factd.protocol.ShardMap;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Does {@link FactStore#readCurrent} for lists of keys. Each stage runs for a chunk of keys, so
 * that the cache misses of slots, records and evidence versions overlap. One thread uses an
 * instance.
 */
public final class CurrentCopyReader {
  /** Receives the keys in order. It must not use the same reader. */
  public interface Visitor {
    /** {@code record} is null if this node has no current copy, and valid only during the call. */
    void visitKey(int index, int shard, long hash, @Nullable RecordView record);
  }

  /** One key of the present chunk. */
  private static final class Read {
    final RecordBuffer record = new RecordBuffer();
    byte[] key = {};
    long hash;
    int shard;
    // Null once the store is known to lack the fact.
    @Nullable FactStore store;
    long sweptRevision;
  }

  private final EvidenceTable evidence;
  private final IntFunction<@Nullable FactStore> storeFinder;
  private final ReadBatch batch = new ReadBatch(ReadBatch.CAPACITY);
  private final List<Read> reads = new ArrayList<>();

  /** {@code storeFinder} returns the local store of a shard, or null. */
  public CurrentCopyReader(EvidenceTable evidence, IntFunction<@Nullable FactStore> storeFinder) {
    this.evidence = evidence;
    this.storeFinder = storeFinder;
  }

  public void readCopies(List<String> keys, ShardMap shardMap, Visitor visitor) {
    while (reads.size() < Math.min(keys.size(), ReadBatch.CAPACITY)) {
      reads.add(new Read());
    }
    for (int start = 0; start < keys.size(); start += ReadBatch.CAPACITY) {
      int count = Math.min(ReadBatch.CAPACITY, keys.size() - start);
      for (int index = 0; index < count; index++) {
        locateKey(keys.get(start + index), shardMap, reads.get(index));
      }
      batch.prefetch();
      for (int index = 0; index < count; index++) {
        readRecord(reads.get(index));
      }
      for (int index = 0; index < count; index++) {
        prefetchVersions(reads.get(index));
      }
      for (int index = 0; index < count; index++) {
        visitRecord(start + index, reads.get(index), visitor);
      }
    }
  }

  private void locateKey(String key, ShardMap shardMap, Read read) {
    read.key = key.getBytes(StandardCharsets.UTF_8);
    read.hash = KeyHash.of(KeyHash.FACT, read.key);
    read.shard = shardMap.getShard(read.key);
    read.store = storeFinder.apply(read.shard);
    batch.add(read.store, read.hash);
  }

  private static void readRecord(Read read) {
    FactStore store = read.store;
    if (store != null) {
      read.sweptRevision = store.getSweptRevision();
      if (!store.readCopy(read.hash, read.record) || !read.record.hasKey(read.key)) {
        read.store = null;
      }
    }
  }

  private void prefetchVersions(Read read) {
    if (read.store != null) {
      read.record.prefetchVersions(evidence);
    }
  }

  private static void visitRecord(int index, Read read, Visitor visitor) {
    boolean isCurrent =
        read.store != null && read.store.isCurrentCopy(read.record, read.sweptRevision);
    visitor.visitKey(index, read.shard, read.hash, isCurrent ? read.record : null);
    // Neither a replaced store nor a large record must stay reachable.
    read.store = null;
    read.record.release();
  }
}
