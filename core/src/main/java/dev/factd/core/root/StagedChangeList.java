package dev.factd.core.root;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import dev.factd.core.api.MessageDecoder;
import dev.factd.core.api.Requests;
import dev.factd.protocol.Change;
import dev.factd.protocol.Limits;
import dev.factd.protocol.StagedChanges;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.util.AbstractList;
import java.util.RandomAccess;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * The changes of a stage. Each is decoded from the parts when it is read, so the list takes 20
 * bytes of heap for a change of any size.
 */
public final class StagedChangeList extends AbstractList<Change> implements RandomAccess {
  static final StagedChangeList EMPTY = new StagedChangeList(ByteString.EMPTY);
  static final int NO_INDEX = -1;

  /** Far above the encoding of the largest valid put. It bounds the heap of a decoded change. */
  private static final int MAX_CHANGE_BYTES = Limits.MAX_VALUE_BYTES + (64 << 10);

  private static final int CHANGE_TAG =
      StagedChanges.CHANGES_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
  private static final MessageDecoder<StagedChanges> DECODER =
      new MessageDecoder<>(StagedChanges.parser());

  private final IntArrayList startOffsets = new IntArrayList();
  private final IntArrayList endOffsets = new IntArrayList();
  private final LongArrayList hashes = new LongArrayList();
  // The indexes of the changes, by hash and then by index.
  private int[] sortedIndexes = {};
  // The parts, without their first releasedByteCount bytes.
  private ByteString bytes;
  private int releasedByteCount;

  private StagedChangeList(ByteString bytes) {
    this.bytes = bytes;
  }

  /**
   * Indexes an encoded {@link StagedChanges}, and passes each change to {@code check}. Throws
   * INVALID_ARGUMENT at the first change past a limit.
   */
  static StagedChangeList indexChanges(ByteString bytes, Consumer<Change> check)
      throws IOException {
    StagedChangeList list = new StagedChangeList(bytes);
    CodedInputStream input = CodedInputStream.newInstance(bytes.newInput());
    input.setRecursionLimit(MessageDecoder.STORED_RECURSION_LIMIT);
    for (int start = 0; !input.isAtEnd(); start = input.getTotalBytesRead()) {
      int tag = input.readTag();
      if (!input.skipField(tag)) {
        throw new InvalidProtocolBufferException("an end-group tag has no start-group tag");
      }
      if (tag == CHANGE_TAG) {
        list.addChange(start, input.getTotalBytesRead(), check);
      }
    }
    list.sortedIndexes = IntStream.range(0, list.size()).toArray();
    LongArrays.radixSortIndirect(list.sortedIndexes, list.hashes.elements(), 0, list.size(), true);
    return list;
  }

  private void addChange(int startOffset, int endOffset, Consumer<Change> check)
      throws InvalidProtocolBufferException {
    Requests.checkLimit("the number of changes", size() + 1L, Limits.MAX_STAGED_CHANGE_COUNT);
    Requests.checkLimit("the size of a change in bytes", endOffset - startOffset, MAX_CHANGE_BYTES);
    Change change = decodeChange(startOffset, endOffset);
    check.accept(change);
    startOffsets.add(startOffset);
    endOffsets.add(endOffset);
    hashes.add(FlatChange.of(change).hash());
  }

  private Change decodeChange(int startOffset, int endOffset)
      throws InvalidProtocolBufferException {
    CodedInputStream input =
        bytes
            .substring(startOffset - releasedByteCount, endOffset - releasedByteCount)
            .newCodedInput();
    input.enableAliasing(true);
    return DECODER.decodeStored(input).getChanges(0);
  }

  @Override
  public int size() {
    return hashes.size();
  }

  @Override
  public Change get(int index) {
    try {
      return decodeChange(startOffsets.getInt(index), endOffsets.getInt(index));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("the staged change " + index + " no longer decodes", e);
    }
  }

  /** Returns the key hash of each change. The caller must not modify the result. */
  public LongList getHashes() {
    return hashes;
  }

  /** Returns the index of the first change with {@code hash}, or {@link #NO_INDEX}. */
  int findFirstIndex(long hash) {
    int position = findPosition(hash);
    return hasHashAt(position, hash) ? sortedIndexes[position] : NO_INDEX;
  }

  /** Passes the index of each change with {@code hash} to {@code action}, in ascending order. */
  void forEachIndex(long hash, IntConsumer action) {
    for (int position = findPosition(hash); hasHashAt(position, hash); position++) {
      action.accept(sortedIndexes[position]);
    }
  }

  private boolean hasHashAt(int position, long hash) {
    return position < sortedIndexes.length && hashes.getLong(sortedIndexes[position]) == hash;
  }

  /** Returns the first position in {@link #sortedIndexes} whose hash is at least {@code hash}. */
  private int findPosition(long hash) {
    int low = 0;
    int high = sortedIndexes.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (hashes.getLong(sortedIndexes[middle]) < hash) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Drops the references to the parts before the change {@code index}. Their hashes remain. */
  void releaseChangesBefore(int index) {
    int offset = index < size() ? startOffsets.getInt(index) : releasedByteCount + bytes.size();
    bytes = bytes.substring(offset - releasedByteCount);
    releasedByteCount = offset;
  }
}
