package dev.factd.core.fact;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import dev.factd.core.table.ByteReader;
import dev.factd.core.table.ByteWriter;
import dev.factd.protocol.NoticeBatch;

/**
 * Encodes and applies the entries of a shard's log: the leader's term and the entry's ordinal in
 * that term, then operations. The leader has made every decision, so replicas only copy bytes.
 */
public final class ShardEntry {
  // These numbers are stored.
  private static final int PUT_FACT = 1;
  private static final int DELETE_FACT = 2;
  private static final int ADD_SEGMENT = 3;
  private static final int DROP_SEGMENT = 4;
  private static final int NOTICES = 5;
  private static final int SUBSCRIBE = 6;
  private static final int UNSUBSCRIBE = 7;
  private static final int ADVANCE_CURSOR = 8;
  private static final int SWEEP = 9;
  private static final int ADD_WORD = 10;
  private static final int SUBSCRIBE_WITH_VALUES = 20;

  // Since format 3, these replace the two other kinds of subscribe, which store no id.
  private static final int SUBSCRIBE_WITH_ID = 21;
  private static final int SUBSCRIBE_WITH_ID_AND_VALUES = 22;

  private static final int SET_SPLIT_STATE = 30;
  private static final int REPLACE_SUBSCRIPTIONS = 31;
  private static final int CLEAR_FACTS = 32;

  // Since format 3.
  private static final int MARK_UNCONFIRMED = 40;

  // Since format 4.
  private static final int PUT_FACT_KEEPING_VALUE = 41;
  private static final int PUT_RECOMMIT = 42;
  private static final int REPAIRED_REVISION = 50;

  // Since feature level 1.
  private static final int ADD_MOVES = 60;

  private final ByteWriter writer = new ByteWriter();

  public void begin(long term, long ordinal) {
    writer.writeVarint(term).writeVarint(ordinal);
  }

  /** Returns 0 before {@link #begin}. */
  public int getLength() {
    return writer.getLength();
  }

  public byte[] takeBytes() {
    return writer.takeBytes();
  }

  /** Returns what was written, in an array that the next operation may replace. */
  public byte[] getArray() {
    return writer.getArray();
  }

  /** Returns the offset in the entry of the record's length, which its encoding follows. */
  public int putFact(long hash, RecordView record) {
    writer.writeVarint(PUT_FACT).writeLong(hash);
    return writeRecord(record);
  }

  /** Like {@link #putFact}, but omits the value, which must be that of the fact's last write. */
  public int putFactKeepingValue(RecordView record) {
    int offset = writer.writeVarint(PUT_FACT_KEEPING_VALUE).writeLong(record.getHash()).getLength();
    int start = writer.beginBytes();
    record.writeWithValueOf(null, writer);
    writer.endBytes(start);
    return offset;
  }

  /** Like {@link #putFact}. See {@link FactStore.Listener#onRecommit}. */
  public int putRecommit(RecordView record) {
    writer.writeVarint(PUT_RECOMMIT).writeLong(record.getHash());
    writer.writeVarint(record.getValidatedRevision());
    return writeRecord(record);
  }

  private int writeRecord(RecordView record) {
    int offset = writer.getLength();
    writer.writeVarint(record.length).writeRaw(record.bytes, 0, record.length);
    return offset;
  }

  public void deleteFact(long hash) {
    writer.writeVarint(DELETE_FACT).writeLong(hash);
  }

  /** Appends a word to the shard's {@link Dictionary}. */
  public void addWord(byte[] word) {
    writer.writeVarint(ADD_WORD).writeBytes(word);
  }

  public void addSegment(long segmentId, byte[] encoding) {
    writer.writeVarint(ADD_SEGMENT).writeLong(segmentId).writeBytes(encoding);
  }

  /** Has no effect if the segment is referenced when the entry applies. */
  public void dropSegment(long segmentId) {
    writer.writeVarint(DROP_SEGMENT).writeLong(segmentId);
  }

  public void addNotices(NoticeBatch batch) {
    addNotices(batch.getLastVersion(), batch.toByteArray(), 0, batch.getSerializedSize());
  }

  /** Adds the {@link NoticeBatch} that is encoded in {@code source}. */
  public void addNotices(long lastVersion, byte[] source, int offset, int length) {
    writer.writeVarint(NOTICES).writeVarint(lastVersion).writeVarint(length);
    writer.writeRaw(source, offset, length);
  }

  /** Records that the leader has not applied the last {@code versionCount} versions yet. */
  public void markUnconfirmed(long versionCount) {
    if (versionCount > 0) {
      writer.writeVarint(MARK_UNCONFIRMED).writeVarint(versionCount);
    }
  }

  public void subscribe(String name, String prefix, long requestId, boolean includesValues) {
    writeName(includesValues ? SUBSCRIBE_WITH_ID_AND_VALUES : SUBSCRIBE_WITH_ID, name)
        .writeBytes(ByteString.copyFromUtf8(prefix))
        .writeVarint(requestId);
  }

  public void unsubscribe(String name, long requestId) {
    writeName(UNSUBSCRIBE, name).writeVarint(requestId);
  }

  public void advanceCursor(String name, long version) {
    writeName(ADVANCE_CURSOR, name).writeVarint(version);
  }

  /** Every fact that a tombstone up to {@code revision} makes stale now has a stale mark. */
  public void recordSweep(long revision) {
    writer.writeVarint(SWEEP).writeVarint(revision);
  }

  /** See {@link FactStore.Listener#onRepairedRevision}. */
  public void recordRepairedRevision(long revision) {
    writer.writeVarint(REPAIRED_REVISION).writeVarint(revision);
  }

  public void addMoves(MoveTotals moves) {
    writer.writeVarint(ADD_MOVES).writeBytes(moves.encode());
  }

  public void setSplitState(SplitState state) {
    writer.writeVarint(SET_SPLIT_STATE).writeBytes(state.encode());
  }

  /**
   * Copies the subscriptions of {@code source}, with their cursors and their history of changes.
   */
  void replaceSubscriptions(Outbox source) {
    writer.writeVarint(REPLACE_SUBSCRIPTIONS).writeBytes(source.encodeSubscriptions());
  }

  /** Deletes all facts and words. Segments have no words, and their ids are never reused. */
  void clearFacts() {
    writer.writeVarint(CLEAR_FACTS);
  }

  /** Appends what {@link #takeBytes} returned for another instance that had no {@link #begin}. */
  public void addOperations(byte[] operations) {
    writer.writeRaw(operations, 0, operations.length);
  }

  private ByteWriter writeName(int operation, String name) {
    return writer.writeVarint(operation).writeBytes(ByteString.copyFromUtf8(name));
  }

  /**
   * Applies an entry that the log stored in {@code logTerm}. Throws, which stops the node, if its
   * leader wrote it in another term or an earlier entry of that leader is missing.
   */
  public static void apply(byte[] payload, long logTerm, FactStore store) {
    ByteReader reader = new ByteReader(payload, 0);
    long term = reader.readVarint();
    long ordinal = reader.readVarint();
    checkState(term == logTerm, "the log stored an entry of term %s in term %s", term, logTerm);
    store.advanceOrdinal(term, ordinal);
    Outbox outbox = store.getOutbox();
    outbox.setUnconfirmedCount(0);
    int prefetchedEnd = 0;
    while (reader.hasRemaining()) {
      if (reader.getPosition() >= prefetchedEnd) {
        prefetchedEnd = prefetchFacts(payload, reader.getPosition(), store);
      }
      int operation = reader.readInt();
      switch (operation) {
        case PUT_FACT -> {
          long hash = reader.readLong();
          int length = reader.readInt();
          store.putFact(hash, payload, reader.skip(length), length);
        }
        case PUT_RECOMMIT -> {
          long hash = reader.readLong();
          long validatedRevision = reader.readVarint();
          int length = reader.readInt();
          store.putRecommit(hash, validatedRevision, payload, reader.skip(length), length);
        }
        case PUT_FACT_KEEPING_VALUE -> store.putKeepingValue(reader.readLong(), reader.readBytes());
        case DELETE_FACT -> store.deleteFact(reader.readLong());
        case ADD_WORD -> store.addWord(reader.readBytes());
        case ADD_SEGMENT -> store.addSegment(reader.readLong(), reader.readBytes());
        case DROP_SEGMENT -> store.getSegments().dropIfUnreferenced(reader.readLong());
        case NOTICES -> outbox.appendNotices(reader.readVarint(), reader.readBytes());
        case SUBSCRIBE, SUBSCRIBE_WITH_VALUES, SUBSCRIBE_WITH_ID, SUBSCRIBE_WITH_ID_AND_VALUES ->
            outbox.subscribe(
                readText(reader),
                readText(reader),
                reader.readVarint(),
                operation == SUBSCRIBE_WITH_VALUES || operation == SUBSCRIBE_WITH_ID_AND_VALUES,
                operation == SUBSCRIBE_WITH_ID || operation == SUBSCRIBE_WITH_ID_AND_VALUES);
        case UNSUBSCRIBE -> outbox.unsubscribe(readText(reader), reader.readVarint());
        case ADVANCE_CURSOR -> outbox.advanceCursor(readText(reader), reader.readVarint());
        case REPAIRED_REVISION -> store.recordRepairedRevision(reader.readVarint());
        case ADD_MOVES -> store.getMoves().addEncoding(reader.readBytes());
        case SWEEP -> store.recordSweep(reader.readVarint());
        case SET_SPLIT_STATE -> outbox.setSplitState(SplitState.decode(reader.readBytes()));
        case REPLACE_SUBSCRIPTIONS -> outbox.replaceSubscriptions(reader.readBytes());
        case CLEAR_FACTS -> store.clearFacts();
        case MARK_UNCONFIRMED -> outbox.setUnconfirmedCount(reader.readVarint());
        default -> throw new IllegalStateException("unknown shard log operation " + operation);
      }
    }
  }

  /**
   * Overlaps the cache misses of the next puts, from the operation at {@code offset} on. Returns
   * the offset after them.
   */
  private static int prefetchFacts(byte[] payload, int offset, FactStore store) {
    ByteReader reader = new ByteReader(payload, offset);
    ReadBatch batch = store.appliedReads;
    int end = offset;
    while (reader.hasRemaining() && !batch.isFull()) {
      int operation = reader.readInt();
      if (operation != PUT_FACT && operation != PUT_RECOMMIT) {
        break;
      }
      batch.add(store, reader.readLong());
      if (operation == PUT_RECOMMIT) {
        reader.readVarint();
      }
      reader.skip(reader.readInt());
      end = reader.getPosition();
    }
    batch.prefetch();
    return end;
  }

  private static String readText(ByteReader reader) {
    return reader.readSlice().toStringUtf8();
  }
}
