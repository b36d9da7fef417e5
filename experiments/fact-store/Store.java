package dev.factd.experiments.factstore;

/** A map from key hashes to records, with one writer thread and concurrent readers. */
interface Store {
  /** Returns the record of each hash, which must exist. */
  byte[][] readBatch(long[] hashes) throws Exception;

  void writeBatch(long[] hashes, byte[][] records) throws Exception;

  /** Brings a store that was just loaded or opened into its best state for reads. */
  void warmUp() throws Exception;

  /** Waits for the background work that earlier writes have caused. */
  void waitForBackgroundWork() throws Exception;

  /** Makes all records durable, and releases the store. */
  void saveAndClose() throws Exception;
}
