package dev.factd.experiments.factstore;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.CompressionType;
import org.rocksdb.DataBlockIndexType;
import org.rocksdb.FlushOptions;
import org.rocksdb.HyperClockCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** RocksDB with a block cache that holds every record. The Raft log replaces its own log. */
final class RocksStore implements Store {
  private static final long CACHE_BYTES_PER_RECORD = 220;
  private static final int BLOCK_BYTES = 4096;

  private final Cache cache;
  private final Options options;
  private final WriteOptions writeOptions;
  private final RocksDB database;

  RocksStore(Path directory, int recordCount) throws RocksDBException {
    RocksDB.loadLibrary();
    cache = new HyperClockCache(recordCount * CACHE_BYTES_PER_RECORD, BLOCK_BYTES, -1, false);
    options =
        new Options()
            .setCreateIfMissing(true)
            .setMaxBackgroundJobs(4)
            .setMaxWriteBufferNumber(4)
            .setMemtablePrefixBloomSizeRatio(0.02)
            .setMemtableWholeKeyFiltering(true)
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setTableFormatConfig(
                new BlockBasedTableConfig()
                    .setBlockCache(cache)
                    .setBlockSize(BLOCK_BYTES)
                    .setFilterPolicy(new BloomFilter(10))
                    .setDataBlockIndexType(DataBlockIndexType.kDataBlockBinaryAndHash));
    writeOptions = new WriteOptions().setDisableWAL(true);
    database = RocksDB.open(options, directory.toString());
  }

  @Override
  public byte[][] readBatch(long[] hashes) throws RocksDBException {
    return database
        .multiGetAsList(Arrays.stream(hashes).mapToObj(RocksStore::encodeKey).toList())
        .toArray(byte[][]::new);
  }

  @Override
  public void writeBatch(long[] hashes, byte[][] records) throws RocksDBException {
    try (WriteBatch batch = new WriteBatch()) {
      for (int index = 0; index < hashes.length; index++) {
        batch.put(encodeKey(hashes[index]), records[index]);
      }
      database.write(writeOptions, batch);
    }
  }

  /** Reads every block into the cache. */
  @Override
  public void warmUp() throws RocksDBException {
    try (RocksIterator iterator = database.newIterator()) {
      for (iterator.seekToFirst(); iterator.isValid(); ) {
        iterator.next();
      }
      iterator.status();
    }
  }

  @Override
  public void waitForBackgroundWork() throws RocksDBException, InterruptedException {
    try (FlushOptions flushOptions = new FlushOptions()) {
      database.flush(flushOptions.setWaitForFlush(true));
    }
    while (database.getLongProperty("rocksdb.compaction-pending") > 0
        || database.getLongProperty("rocksdb.num-running-compactions") > 0) {
      Thread.sleep(10);
    }
  }

  /** Without a write-ahead log, RocksDB flushes its memtables when it closes. */
  @Override
  public void saveAndClose() throws RocksDBException {
    database.closeE();
    writeOptions.close();
    options.close();
    cache.close();
  }

  private static byte[] encodeKey(long hash) {
    return ByteBuffer.allocate(Long.BYTES).putLong(hash).array();
  }
}
