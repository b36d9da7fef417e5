package dev.factd.core.repair.worker;

import static com.google.protobuf.WireFormat.WIRETYPE_FIXED64;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import dev.factd.protocol.Result;
import dev.factd.protocol.ResultBatch;
import dev.factd.protocol.ResultKind;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;

/**
 * The results of one {@link ResultBatch}, as a cursor over an array. A plain commit, which nearly
 * every result is, stays in the bytes of its message. Any other result is a {@link Result}. One
 * thread at a time uses an instance.
 */
public final class ResultList {
  // The fields of one result.
  private static final int COUNTER = 0;
  private static final int FACT_ID = 1;
  private static final int COMPUTE_MICROS = 2;
  private static final int HELD_MICROS = 3;
  private static final int VALUE_OFFSET = 4;
  private static final int VALUE_LENGTH = 5;
  private static final int STRIDE = 6;

  private static final int RESULTS_TAG =
      ResultBatch.RESULTS_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED;
  private static final int SHARD_TAG = ResultBatch.SHARD_FIELD_NUMBER << 3;
  private static final int TERM_TAG = ResultBatch.TERM_FIELD_NUMBER << 3;
  private static final int COUNTER_TAG = Result.COUNTER_FIELD_NUMBER << 3;
  private static final int FACT_ID_TAG = Result.FACT_ID_FIELD_NUMBER << 3 | WIRETYPE_FIXED64;
  private static final int VALUE_TAG = Result.VALUE_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED;
  private static final int COMPUTE_MICROS_TAG = Result.COMPUTE_MICROS_FIELD_NUMBER << 3;
  private static final int HELD_MICROS_TAG = Result.HELD_MICROS_FIELD_NUMBER << 3;

  private static final int TYPICAL_RESULT_BYTES = 64;

  private ByteString encoding;
  private int shard;
  private long term;
  private long[] fields;
  private int count;
  // By index, for the results that are no plain commits.
  private final Int2ObjectMap<Result> messages = new Int2ObjectOpenHashMap<>(0);

  // The present result.
  private int offset;
  private Result message = Result.getDefaultInstance();

  private ResultList(ByteString encoding, int expectedCount) {
    this.encoding = encoding;
    fields = new long[STRIDE * expectedCount];
  }

  public static ResultList of(ResultBatch batch) {
    ResultList list = new ResultList(ByteString.EMPTY, batch.getResultsCount());
    list.shard = batch.getShard();
    list.term = batch.getTerm();
    for (Result result : batch.getResultsList()) {
      list.setMessage(list.addResult(), result);
    }
    return list;
  }

  /** Throws if {@code encoding} is no {@link ResultBatch}. The list refers to it. */
  public static ResultList parse(ByteString encoding) throws IOException {
    ResultList list = new ResultList(encoding, encoding.size() / TYPICAL_RESULT_BYTES + 1);
    CodedInputStream input = encoding.newCodedInput();
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      switch (tag) {
        case SHARD_TAG -> list.shard = input.readUInt32();
        case TERM_TAG -> list.term = input.readUInt64();
        case RESULTS_TAG -> list.parseResult(input);
        default -> input.skipField(tag);
      }
    }
    return list;
  }

  private void parseResult(CodedInputStream input) throws IOException {
    int length = input.readRawVarint32();
    int start = input.getTotalBytesRead();
    int outerLimit = input.pushLimit(length);
    int base = addResult();
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      switch (tag) {
        case COUNTER_TAG -> fields[base + COUNTER] = input.readUInt64();
        case FACT_ID_TAG -> fields[base + FACT_ID] = input.readFixed64();
        case COMPUTE_MICROS_TAG -> fields[base + COMPUTE_MICROS] = input.readUInt64();
        case HELD_MICROS_TAG -> fields[base + HELD_MICROS] = input.readUInt64();
        case VALUE_TAG -> {
          int valueLength = input.readRawVarint32();
          fields[base + VALUE_OFFSET] = input.getTotalBytesRead();
          fields[base + VALUE_LENGTH] = valueLength;
          input.skipRawBytes(valueLength);
        }
        default -> {
          setMessage(base, Result.parseFrom(encoding.substring(start, start + length)));
          input.skipRawBytes(input.getBytesUntilLimit());
        }
      }
    }
    input.popLimit(outerLimit);
  }

  /** Returns the offset of the new result's fields. */
  private int addResult() {
    fields = LongArrays.grow(fields, STRIDE * (count + 1));
    return STRIDE * count++;
  }

  private void setMessage(int base, Result result) {
    messages.put(base / STRIDE, result);
    fields[base + COUNTER] = result.getCounter();
    fields[base + FACT_ID] = result.getFactId();
    fields[base + COMPUTE_MICROS] = result.getComputeMicros();
    fields[base + HELD_MICROS] = result.getHeldMicros();
    fields[base + VALUE_OFFSET] = -1;
    fields[base + VALUE_LENGTH] = result.getValue().size();
  }

  public int getShard() {
    return shard;
  }

  public long getTerm() {
    return term;
  }

  public int getCount() {
    return count;
  }

  /** Releases all but the tokens, the fact ids and the lengths of the values. */
  public void dropValues() {
    encoding = ByteString.EMPTY;
    message = Result.getDefaultInstance();
    messages.replaceAll((_, _) -> message);
  }

  /** Makes the methods below return the fields of the result at {@code index}. */
  public ResultList moveTo(int index) {
    offset = STRIDE * index;
    message = isPlainCommit() ? Result.getDefaultInstance() : messages.get(index);
    return this;
  }

  private boolean isPlainCommit() {
    return fields[offset + VALUE_OFFSET] >= 0;
  }

  public long getCounter() {
    return fields[offset + COUNTER];
  }

  public long getFactId() {
    return fields[offset + FACT_ID];
  }

  public long getComputeMicros() {
    return fields[offset + COMPUTE_MICROS];
  }

  public long getHeldMicros() {
    return fields[offset + HELD_MICROS];
  }

  public int getValueLength() {
    return (int) fields[offset + VALUE_LENGTH];
  }

  public ByteString getValue() {
    int start = (int) fields[offset + VALUE_OFFSET];
    return isPlainCommit()
        ? encoding.substring(start, start + getValueLength())
        : message.getValue();
  }

  public ResultKind getKind() {
    return message.getKind();
  }

  /** Returns the fields that have no method here. For a plain commit, they have their defaults. */
  public Result getOtherFields() {
    return message;
  }
}
