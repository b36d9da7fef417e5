package dev.factd.core.fact;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.Arrays;

/**
 * A reusable view, for reads that allocate nothing. What it returns is valid until it gets the next
 * record. One thread uses an instance.
 */
public final class RecordBuffer extends RecordView {
  private static final int MAX_CAPACITY = 8192;
  private static final byte[] EMPTY_CLOSURE = {0, 0};

  private final Closure listedClosure = new Closure(EMPTY_CLOSURE, 0);
  private final InputCursor cursor = new InputCursor();
  private byte[] buffer;
  // Whether the bytes are an array of the table, which never changes.
  private boolean isShared;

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
    boolean exceedsBuffer = recordLength > buffer.length;
    if (exceedsBuffer) {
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
    isShared = exceedsBuffer;
    return true;
  }

  /**
   * Shows a record of {@code source}, which it copies unless that has nothing else. The caller must
   * then not modify it.
   */
  public RecordBuffer copyFrom(
      long hash, byte[] source, int offset, int recordLength, Dictionary words) {
    if (recordLength == source.length) {
      wrap(hash, source, recordLength, words);
      isShared = true;
      return this;
    } else if (recordLength > MAX_CAPACITY) {
      byte[] encoding = Arrays.copyOfRange(source, offset, offset + recordLength);
      return wrap(hash, encoding, recordLength, words);
    }
    buffer = ByteArrays.grow(buffer, recordLength, 0);
    System.arraycopy(source, offset, buffer, 0, recordLength);
    return wrap(hash, buffer, recordLength, words);
  }

  /** Shows {@code encoding[0, recordLength)}, without copying it. */
  RecordBuffer wrap(long hash, byte[] encoding, int recordLength, Dictionary words) {
    bytes = encoding;
    dictionary = words;
    isShared = false;
    parseFields(hash, recordLength);
    listedClosure.wrap(encoding, closureOffset);
    return this;
  }

  /** Lets go of a large record, so that it stays on no heap. Nothing may be read until the next. */
  public void release() {
    if (bytes.length > buffer.length) {
      bytes = buffer;
      listedClosure.wrap(EMPTY_CLOSURE, 0);
      cursor.release();
    }
  }

  @Override
  public ByteString getValue() {
    return isShared
        ? UnsafeByteOperations.unsafeWrap(bytes, valueOffset, valueLength)
        : ByteString.copyFrom(bytes, valueOffset, valueLength);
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
    boolean isImmutable = isShared && length == bytes.length;
    return new FactRecord(
        getHash(), isImmutable ? bytes : Arrays.copyOf(bytes, length), dictionary);
  }
}
