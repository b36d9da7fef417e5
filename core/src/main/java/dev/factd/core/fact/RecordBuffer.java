package dev.factd.core.fact;

import java.util.Arrays;

/**
 * A reusable view, for reads that allocate nothing. What it returns is valid until it gets the next
 * record. One thread uses an instance.
 */
public final class RecordBuffer extends RecordView {
  private static final int MAX_CAPACITY = 8192;

  private final Closure listedClosure = new Closure(new byte[] {0, 0}, 0);
  private final InputCursor cursor = new InputCursor();
  private byte[] buffer;

  public RecordBuffer() {
    super(new byte[256], Dictionary.EMPTY);
    buffer = bytes;
  }

  /**
   * Copies a record from {@code store}, and returns false if there is none. The dictionary is read
   * last, so that it has the record's words.
   */
  boolean readRecord(FactStore store, long hash) {
    int recordLength = store.getTable().read(hash, buffer);
    byte[] encoding = buffer;
    if (recordLength > buffer.length) {
      if (recordLength <= MAX_CAPACITY) {
        buffer = new byte[2 * Integer.highestOneBit(recordLength)];
      }
      encoding = store.getTable().get(hash);
      recordLength = encoding == null ? 0 : encoding.length;
    }
    if (encoding == null || recordLength == 0) {
      return false;
    }
    wrap(hash, encoding, recordLength, store.getDictionary());
    return true;
  }

  /** Shows {@code encoding[0, recordLength)}, without copying it. */
  RecordBuffer wrap(long hash, byte[] encoding, int recordLength, Dictionary words) {
    bytes = encoding;
    dictionary = words;
    parseFields(hash, recordLength);
    listedClosure.wrap(encoding, closureOffset);
    return this;
  }

  @Override
  public Closure getListedClosure() {
    return listedClosure;
  }

  @Override
  InputCursor readInputs() {
    return cursor.wrap(this);
  }

  @Override
  public FactRecord toRecord() {
    return new FactRecord(getHash(), Arrays.copyOf(bytes, length), dictionary);
  }
}
