package dev.factd.core.fact;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.factd.consensus.RecoveryEpoch;
import dev.factd.consensus.StateMachine;
import dev.factd.core.api.NoticeLog;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.table.MemorySize;
import dev.factd.core.table.RecordTable;
import dev.factd.core.wire.RunOutcome;
import dev.factd.protocol.ShardMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The applied state of one shard replica. The shard loop writes; any thread may read facts. */
public final class FactStore {
  /** Receives each change of the stored facts and segments, after it has been made. */
  public interface Listener {
    /** A null {@code next} is a delete. The records are valid only during the call. */
    void onFactChange(long hash, @Nullable RecordView previous, @Nullable RecordView next);

    /** A commit has replaced one that had the same keys and no stale mark. */
    void onRecommit(long hash, long validatedRevision);

    /** Each stored commit that a change up to {@code revision} has made stale has a stale mark. */
    void onRepairedRevision(long revision);

    /** {@code delta} is 1 for a new segment, and -1 for a dropped one. */
    void onSegmentChange(long segmentId, Closure segment, int delta);
  }

  /** In a snapshot's entry ordinal: the {@link MoveTotals} follow. Since feature level 1. */
  private static final long MOVES_FLAG = 1L << 62;

  private final EvidenceTable evidence;
  private final RecordTable facts;
  private final SegmentStore segments;
  private final Outbox outbox;
  private final FirstCommitSizes firstCommitSizes = new FirstCommitSizes();
  private final MoveTotals moves = new MoveTotals();
  final ReadBatch appliedReads = new ReadBatch(ReadBatch.CAPACITY);
  private final RecordBuffer previousBuffer = new RecordBuffer();
  private final RecordBuffer nextBuffer = new RecordBuffer();
  private volatile Dictionary dictionary = Dictionary.EMPTY;
  private volatile long sweptRevision;
  private @Nullable Listener listener;

  // The last applied entry's term, and its ordinal in that term.
  private long entryTerm;
  private long entryOrdinal;

  public FactStore(EvidenceTable evidence, NoticeLog noticeLog) {
    this(evidence, noticeLog, 0, 0);
  }

  private FactStore(EvidenceTable evidence, NoticeLog noticeLog, int factCount, int segmentCount) {
    this.evidence = evidence;
    this.facts = new RecordTable(factCount);
    this.segments = new SegmentStore(evidence, segmentCount);
    this.outbox = new Outbox(noticeLog);
  }

  public void setListener(Listener listener) {
    this.listener = listener;
    segments.listener = listener;
  }

  public RecordTable getTable() {
    return facts;
  }

  public SegmentStore getSegments() {
    return segments;
  }

  public Outbox getOutbox() {
    return outbox;
  }

  /** Runs on the shard loop. */
  public MoveTotals getMoves() {
    return moves;
  }

  public Dictionary getDictionary() {
    return dictionary;
  }

  public long getEvidenceRevision() {
    return evidence.getRevision();
  }

  public long getRecoveryEpoch() {
    return evidence.getRecoveryEpoch();
  }

  public long getSweptRevision() {
    return sweptRevision;
  }

  public MemorySize getMemorySize() {
    return facts.getMemorySize().plus(segments.table.getMemorySize());
  }

  /** See {@link FirstCommitSizes#estimateGrowth}. */
  public MemorySize estimateFirstCommits() {
    return firstCommitSizes.estimateGrowth();
  }

  /** See {@link FirstCommitSizes#getReservedBytes}. */
  public long getReservedCommitBytes() {
    return firstCommitSizes.getReservedBytes();
  }

  /** See {@link RecordTable#setTight}. */
  public void setTight(boolean isTight) {
    facts.setTight(isTight);
    segments.table.setTight(isTight);
  }

  public boolean needsCompaction() {
    return facts.needsCompaction() || segments.table.needsCompaction();
  }

  /** See {@link RecordTable#compact}. */
  public void compact(int count) {
    facts.compact(count);
    segments.table.compact(count);
  }

  public SplitState getSplitState() {
    return outbox.getSplitState();
  }

  /**
   * Returns null for a fact that the shard is handing off, so that its leader never changes one.
   */
  public @Nullable FactRecord get(long hash) {
    FactRecord record = getCopy(hash);
    SplitState split = getSplitState();
    return record != null && split.isHandingOff() && !split.ownsKey(record.getKey().toByteArray())
        ? null
        : record;
  }

  /**
   * Also returns a fact that the shard is handing off. Like any copy, it is the newest if it is
   * current.
   */
  public @Nullable FactRecord getCopy(long hash) {
    byte[] bytes = facts.get(hash);
    return bytes == null ? null : new FactRecord(hash, bytes, dictionary);
  }

  /** Like {@link #get}, into {@code buffer}. Returns false in place of null. */
  public boolean read(long hash, RecordBuffer buffer) {
    SplitState split = getSplitState();
    return readCopy(hash, buffer)
        && (!split.isHandingOff() || split.ownsKey(buffer.getKey().toByteArray()));
  }

  /** Like {@link #getCopy}, into {@code buffer}. Returns false in place of null. */
  public boolean readCopy(long hash, RecordBuffer buffer) {
    return buffer.readRecord(this, hash);
  }

  /** Like {@link #findCurrent}, for {@code key[0, keyLength)}. Returns false in place of null. */
  public boolean readCurrent(long hash, byte[] key, int keyLength, RecordBuffer buffer) {
    long swept = sweptRevision;
    return readCopy(hash, buffer) && buffer.hasKey(key, keyLength) && isCurrentCopy(buffer, swept);
  }

  /** Like {@link #get}, but returns null for another key with the same hash. */
  public @Nullable FactRecord find(long hash, byte[] key) {
    FactRecord record = get(hash);
    return record != null && record.hasKey(key) ? record : null;
  }

  /**
   * Returns the fact if this copy is current. A fact is recommitted only after it went stale, so
   * after a barrier a current copy is the newest, however far this replica lags.
   */
  public @Nullable FactRecord findCurrent(long hash, byte[] key) {
    long swept = sweptRevision;
    FactRecord record = findCopy(hash, key);
    return record != null && isCurrentCopy(record, swept) ? record : null;
  }

  @Nullable FactRecord findCopy(long hash, byte[] key) {
    FactRecord record = getCopy(hash);
    return record != null && record.hasKey(key) ? record : null;
  }

  /** {@code swept} is the swept revision from before {@code record} was read. */
  boolean isCurrentCopy(RecordView record, long swept) {
    return isCurrent(record) && !evidence.hasDroppedTombstonesAfter(swept);
  }

  /**
   * Whether tombstones are dropped whose sweep this replica lacks, which voids earlier results of
   * {@link #isCurrent}. A leader lacks a sweep only if it is deposed. Runs on the shard loop.
   */
  public boolean lacksSweep() {
    return evidence.hasDroppedTombstonesAfter(sweptRevision);
  }

  /** Starts to load what {@link #isCurrent} reads for these records into the cache. */
  public void prefetchVersions(List<FactRecord> records) {
    records.forEach(record -> record.prefetchVersions(evidence));
  }

  /** Only for a record that reflects every sweep whose tombstones are dropped. */
  public boolean isCurrent(RecordView record) {
    return record.isCommitted()
        && !record.hasStaleMark()
        && record.findChangedEntry(evidence) == 0
        && segments.areSegmentsCurrent(record.getListedClosure());
  }

  /**
   * Like {@link #isCurrent(RecordView)}, and faster if the key {@code changedKeyHint} has changed.
   */
  public boolean isCurrent(RecordView record, long changedKeyHint) {
    return !record.getListedClosure().hasChangedEntry(changedKeyHint, evidence)
        && isCurrent(record);
  }

  /** Returns the number of applied entries of the present Raft term. */
  public long getLastOrdinal(long term) {
    return term == entryTerm ? entryOrdinal : 0;
  }

  void advanceOrdinal(long term, long ordinal) {
    long expected = getLastOrdinal(term) + 1;
    checkState(
        ordinal == expected, "expected entry %s of term %s, got entry %s", expected, term, ordinal);
    entryTerm = term;
    entryOrdinal = ordinal;
  }

  void putFact(long hash, byte[] source, int offset, int length) {
    replaceFact(hash, nextBuffer.copyFrom(hash, source, offset, length, dictionary));
    nextBuffer.release();
  }

  /** See {@link Listener#onRecommit}. It reads neither record. */
  void putRecommit(long hash, long validatedRevision, byte[] source, int offset, int length) {
    facts.put(hash, source, offset, length);
    if (listener != null) {
      listener.onRecommit(hash, validatedRevision);
    }
  }

  /** Replaces a fact by {@code encoding}, which has an empty value in place of the stored one. */
  void putKeepingValue(long hash, byte[] encoding) {
    FactRecord stored = requireNonNull(getCopy(hash), "the log keeps the value of an absent fact");
    replaceFact(hash, new FactRecord(hash, encoding, dictionary).withValueOf(stored));
  }

  void deleteFact(long hash) {
    replaceFact(hash, null);
  }

  private void replaceFact(long hash, @Nullable RecordView next) {
    RecordView previous = readCopy(hash, previousBuffer) ? previousBuffer : null;
    if (previous != null && segments.hasReferences()) {
      addSegmentReferences(previous, -1);
    }
    if (next == null) {
      facts.remove(hash);
    } else {
      if (segments.table.getSize() > 0) {
        addSegmentReferences(next, 1);
      }
      facts.put(hash, next.bytes, 0, next.length);
    }
    firstCommitSizes.recordChange(previous, next);
    if (listener != null) {
      listener.onFactChange(hash, previous, next);
    }
    previousBuffer.release();
  }

  void clearFacts() {
    facts.collectAll().forEach(this::deleteFact);
    dictionary = Dictionary.EMPTY;
    firstCommitSizes.clear();
  }

  private void addSegmentReferences(RecordView record, int delta) {
    segments.addReferences(record.getListedClosure(), delta);
    if (record.hasStaleMark()) {
      RunOutcome outcome = record.toRecord().getAnnotations().getOutcome();
      segments.addReferences(RunOutcomes.getReads(outcome), delta);
      segments.addReferences(RunOutcomes.getRunClosure(outcome), delta);
    }
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the shard loop writes.
  void addWord(byte[] word) {
    dictionary = dictionary.withWord(word);
  }

  void addSegment(long segmentId, byte[] encoding) {
    segments.add(segmentId, encoding);
  }

  void recordRepairedRevision(long revision) {
    if (listener != null) {
      listener.onRepairedRevision(revision);
    }
  }

  void recordSweep(long revision) {
    sweptRevision = Math.max(sweptRevision, revision);
  }

  /**
   * Continues with versions and terms after {@code epoch}. The shard may also have lost a sweep
   * whose tombstones are gone. The root group's epoch makes every fact stale, but may reach a
   * replica's node later than this state, so every fact then gets a stale mark.
   */
  public void startEpoch(long epoch) {
    shiftVersions(epoch);
    resetTermOffset(epoch);
    long droppedThrough = evidence.getDroppedThrough();
    if (sweptRevision < droppedThrough) {
      facts.collectAll().forEach(this::markStale);
      recordSweep(droppedThrough);
    }
  }

  private void shiftVersions(long epoch) {
    long confirmedVersion = outbox.getConfirmedVersion();
    LongList hashes =
        confirmedVersion < outbox.getLastVersion() ? facts.collectAll() : new LongArrayList();
    hashes.removeIf(hash -> requireNonNull(getCopy(hash)).getVersion() <= confirmedVersion);
    if (hashes
        .longStream()
        .anyMatch(hash -> followsRootEpoch(requireNonNull(getCopy(hash)), epoch))) {
      // No later epoch makes the commit stale, so a lagging replica may return it as VALID.
      outbox.setUnconfirmedCount(0);
    }
    VersionShift shift = outbox.startEpoch(epoch);
    for (long hash : hashes) {
      byte[] shifted = shift.shiftRecord(requireNonNull(getCopy(hash))).getBytes();
      putFact(hash, shifted, 0, shifted.length);
    }
  }

  /**
   * A node with a recovery flag gives all its groups the same term, so the root group's epoch is
   * about {@code epoch}, or later. An older commit only looks current while this node lacks that.
   */
  private boolean followsRootEpoch(FactRecord record, long epoch) {
    return isCurrent(record) && !RecoveryEpoch.isBetween(record.getValidatedRevision(), epoch);
  }

  /**
   * Freezes the facts of the first child in {@code map} that this shard has not frozen. After a
   * recovery, that child may already be complete, and would lack every later change of its facts.
   */
  public void freezeNextChild(int shard, ShardMap map) {
    SplitState split = getSplitState();
    if (split.isHandingOff()) {
      return;
    }
    IntStream.range(Math.max(map.foundingCount(), split.map().shardCount()), map.shardCount())
        .filter(child -> map.getParent(child) == shard)
        .findFirst()
        .ifPresent(
            child ->
                outbox.setSplitState(
                    split.freezeChild(
                        shard, map.withShardCount(child + 1), outbox.getLastVersion())));
  }

  /** Call when the Raft term jumps to {@code clockTerm}. */
  void resetTermOffset(long clockTerm) {
    outbox.setSplitState(getSplitState().startEpoch(entryTerm, clockTerm));
  }

  void markStale(long hash) {
    FactRecord record = getCopy(hash);
    if (record != null && record.isCommitted()) {
      byte[] marked = record.withStaleMark().getBytes();
      putFact(hash, marked, 0, marked.length);
    }
  }

  /** Frees the storage that garbage collection does not. */
  public void destroy() {
    outbox.destroy();
  }

  public StateMachine.Snapshot captureSnapshot() {
    return captureSnapshot(outbox.copyForSnapshot(), moves.encode());
  }

  /**
   * Captures a snapshot without notices, for {@link ShardBackup}. It also omits the {@link
   * MoveTotals}, because the backup commands of 0.6.0 read the same format version.
   */
  public StateMachine.Snapshot captureBackup() {
    return captureSnapshot(outbox.copyWithLog(new DiscardingNoticeLog()), new byte[0]);
  }

  private StateMachine.Snapshot captureSnapshot(Outbox outboxSnapshot, byte[] encodedMoves) {
    long[] positions = {
      sweptRevision, entryTerm, entryOrdinal | (encodedMoves.length == 0 ? 0 : MOVES_FLAG)
    };
    Dictionary dictionarySnapshot = dictionary;
    RecordTable.Snapshot factSnapshot = facts.captureSnapshot(evidence.getSnapshotBudget());
    RecordTable.Snapshot segmentSnapshot =
        segments.table.captureSnapshot(evidence.getSnapshotBudget());
    return new StateMachine.Snapshot() {
      @Override
      public void writeTo(OutputStream stream) throws IOException {
        DataOutputStream output = new DataOutputStream(stream);
        output.writeInt(factSnapshot.getRecordCount());
        output.writeInt(segmentSnapshot.getRecordCount());
        for (long position : positions) {
          output.writeLong(position);
        }
        if (encodedMoves.length > 0) {
          output.writeInt(encodedMoves.length);
          output.write(encodedMoves);
        }
        dictionarySnapshot.writeTo(output);
        segmentSnapshot.writeTo(output);
        factSnapshot.writeTo(output);
        outboxSnapshot.writeTo(output);
      }

      @Override
      public long getRetainedBytes() {
        return getRetainedSize().heapBytes();
      }

      @Override
      public long getRetainedOffHeapBytes() {
        return getRetainedSize().offHeapBytes();
      }

      private MemorySize getRetainedSize() {
        return factSnapshot.getRetainedSize().plus(segmentSnapshot.getRetainedSize());
      }

      @Override
      public void close() {
        factSnapshot.close();
        segmentSnapshot.close();
      }
    };
  }

  public static FactStore readSnapshot(
      InputStream stream, EvidenceTable evidence, NoticeLog noticeLog) throws IOException {
    DataInputStream input = new DataInputStream(stream);
    FactStore store = new FactStore(evidence, noticeLog, input.readInt(), input.readInt());
    store.sweptRevision = input.readLong();
    store.entryTerm = input.readLong();
    long flaggedOrdinal = input.readLong();
    store.entryOrdinal = flaggedOrdinal & ~MOVES_FLAG;
    if ((flaggedOrdinal & MOVES_FLAG) != 0) {
      store.moves.addEncoding(input.readNBytes(input.readInt()));
    }
    store.dictionary = Dictionary.readFrom(input);
    RecordTable.readRecords(input, store::addSegment);
    RecordTable.readRecords(
        input, (hash, buffer, length) -> store.putFact(hash, buffer, 0, length));
    store.outbox.readFrom(input);
    return store;
  }
}
