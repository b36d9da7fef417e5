package dev.factd.core.fact;

import com.google.protobuf.UnsafeByteOperations;
import dev.factd.consensus.RecoveryEpoch;
import dev.factd.core.table.Pages;
import dev.factd.core.table.RecordTable;
import dev.factd.core.wire.SplitCursor;
import dev.factd.core.wire.SplitPart;
import dev.factd.protocol.ShardMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Objects;
import java.util.function.LongToIntFunction;

/**
 * Encodes one part of what a parent shard hands off, as log operations for its child. That state is
 * frozen, so the parts may come from different leaders of the parent, and the child may start again
 * from its last notice. Runs on the shard loop.
 */
public final class SplitExport {
  private static final int PAGE_SIZE = 8192;
  private static final int MAX_NOTICE_BYTES = 2 << 20;
  private static final long END_OF_PHASE = 0;

  private final FactStore store;
  private final int child;
  private final ShardMap map;
  private final ShardEntry operations = new ShardEntry();

  private SplitExport(FactStore store, int child) {
    this.store = store;
    this.child = child;
    this.map = store.getSplitState().map().withShardCount(child + 1);
  }

  /**
   * Returns the cursor with which {@code child}, whose state is {@code store}, starts or resumes.
   *
   * @param raftTerm the child's term, which is at least its last recovery epoch
   */
  public static SplitCursor createFirstCursor(int child, FactStore store, long raftTerm) {
    return SplitCursor.newBuilder()
        .setNewShard(child)
        .setMinVersion(raftTerm)
        .setPosition(store.getOutbox().getLastVersion())
        .setWordCount(Dictionary.EMPTY.getSize())
        .build();
  }

  /** The child's public term exceeds {@code term}, which is at least the parent's. */
  public static SplitPart createPart(FactStore store, long term, SplitCursor cursor) {
    return new SplitExport(store, cursor.getNewShard()).buildPart(term, cursor);
  }

  private SplitPart buildPart(long term, SplitCursor cursor) {
    long frozenVersion = store.getSplitState().lastVersion();
    if (cursor.getPhase() == SplitCursor.Phase.PHASE_SUBSCRIPTIONS) {
      // An earlier attempt may have copied words and facts that a recovery has since lost.
      operations.clearFacts();
    } else if (cursor.getFrozenVersion() != frozenVersion) {
      return SplitPart.newBuilder().setIsCursorObsolete(true).build();
    }
    Dictionary dictionary = store.getDictionary();
    for (int id = cursor.getWordCount(); id < dictionary.getSize(); id++) {
      operations.addWord(dictionary.getWord(id));
    }
    SplitCursor.Builder next =
        cursor.toBuilder().setWordCount(dictionary.getSize()).setFrozenVersion(frozenVersion);
    SplitPart.Builder part = SplitPart.newBuilder();
    long position = cursor.getPosition();
    switch (cursor.getPhase()) {
      case PHASE_SUBSCRIPTIONS -> {
        operations.replaceSubscriptions(store.getOutbox());
        part.setNext(next.setPhase(SplitCursor.Phase.PHASE_NOTICES));
      }
      case PHASE_NOTICES -> part.setNext(advanceCursor(next, addNotices(position)));
      case PHASE_SEGMENTS ->
          part.setNext(
              advanceCursor(next, addPage(store.getSegments().table, position, this::addSegment)));
      case PHASE_FACTS ->
          part.setNext(advanceCursor(next, addPage(store.getTable(), position, this::addFact)));
      default -> addCompletion(term, cursor.getMinVersion());
    }
    return part.setOperations(UnsafeByteOperations.unsafeWrap(operations.takeBytes())).build();
  }

  private static SplitCursor.Builder advanceCursor(SplitCursor.Builder cursor, long position) {
    return cursor
        .setPosition(position)
        .setPhaseValue(cursor.getPhaseValue() + (position == END_OF_PHASE ? 1 : 0));
  }

  private long addNotices(long afterVersion) {
    long version = afterVersion;
    for (int byteCount = 0; byteCount < MAX_NOTICE_BYTES; ) {
      NoticeChunk batch = store.getOutbox().readStoredBatchAfter(version);
      if (batch == null || batch.getLastVersion() > store.getSplitState().lastVersion()) {
        return END_OF_PHASE;
      }
      operations.addNotices(Outbox.selectNotices(batch.decode(), map, child));
      byteCount += batch.getBytes().length;
      version = batch.getLastVersion();
    }
    return version;
  }

  private static long addPage(RecordTable table, long cursor, LongToIntFunction adder) {
    LongArrayList page = new LongArrayList();
    return Pages.visitPage(page, table.collectPage(cursor, PAGE_SIZE, page), adder);
  }

  /** The child gets every segment. It drops those that it does not refer to once they are stale. */
  private int addSegment(long segmentId) {
    byte[] encoding = Objects.requireNonNull(store.getSegments().get(segmentId));
    operations.addSegment(segmentId, encoding);
    return encoding.length;
  }

  private int addFact(long hash) {
    FactRecord record = Objects.requireNonNull(store.getCopy(hash));
    if (map.getShard(record.getKey().toByteArray()) != child) {
      return 0;
    }
    operations.putFact(hash, record);
    return record.getBytes().length;
  }

  private void addCompletion(long term, long childRaftTerm) {
    long lastVersion = Math.max(childRaftTerm, store.getOutbox().getLastVersion());
    Outbox subscriptions = store.getOutbox().copyWithLog(new DiscardingNoticeLog());
    // A child with an epoch that this shard lacks may have lost an earlier import, and with it
    // facts that subscribers hold.
    if (RecoveryEpoch.isBetween(store.getOutbox().getLastVersion(), childRaftTerm)) {
      subscriptions.interruptAllSubscriptions();
    }
    operations.replaceSubscriptions(subscriptions);
    operations.recordSweep(store.getSweptRevision());
    operations.setSplitState(
        store.getSplitState().createChildState(map, term, childRaftTerm, lastVersion));
  }
}
