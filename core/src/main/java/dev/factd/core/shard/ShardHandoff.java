package dev.factd.core.shard;

import dev.factd.core.fact.FactStore;
import dev.factd.core.fact.SplitExport;
import dev.factd.core.fact.SplitState;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.wire.SplitCursor;
import dev.factd.core.wire.SplitPart;
import dev.factd.protocol.ShardMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A leader's side of the split of its shard: it freezes the child's facts when the child asks for
 * them, sends them, and deletes them once the layout routes them to the child. Runs on the shard
 * loop. See journal/shard-splits.md.
 */
final class ShardHandoff {
  private static final int DELETION_PAGE_SIZE = 8192;

  private final LeaderTerm term;
  private final FactStore store;
  private final ShardHost host;
  private final Runnable leaderStopper;
  private boolean isDeleting;
  private int checkedShardCount;

  /** After {@code leaderStopper} has run, the leader appends no further entry. */
  ShardHandoff(LeaderTerm term, ShardHost host, Runnable leaderStopper) {
    this.term = term;
    this.store = term.store();
    this.host = host;
    this.leaderStopper = leaderStopper;
    checkedShardCount =
        Math.max(host.getShardMap().foundingCount(), store.getSplitState().map().shardCount());
  }

  /**
   * Returns null until the child's facts are frozen, and again from the start of their deletion,
   * unless the operator has accepted their loss. The child then asks again.
   */
  @Nullable SplitPart exportPart(SplitCursor cursor) {
    if (cursor.getNewShard() < store.getSplitState().getReleasedShardCount()
        && !host.isLossAccepted(cursor.getNewShard())) {
      return null;
    }
    if (store.getSplitState().map().shardCount() > cursor.getNewShard()) {
      long minTerm = Math.max(term.number(), host.getTermFloor(cursor.getNewShard()));
      return SplitExport.createPart(store, minTerm, cursor);
    }
    if (!store.getSplitState().isHandingOff()) {
      term.loop().execute(() -> freezeFacts(cursor.getNewShard()));
    }
    return null;
  }

  boolean hasWork() {
    return term.store().getSplitState().isHandingOff()
        || checkedShardCount < host.getShardMap().shardCount();
  }

  void tick() {
    ShardMap map = host.getShardMap();
    SplitState split = store.getSplitState();
    if (split.isHandingOff()) {
      int child = split.map().shardCount() - 1;
      // After a recovery, the layout may route keys to a child that has lost its copy.
      if (!isDeleting && child < map.shardCount() && host.hasImported(child)) {
        isDeleting = true;
        term.log().openEntry().setSplitState(split.withHandoff(SplitState.Handoff.DELETING));
        deleteFacts(0);
      }
    } else if (checkedShardCount < map.shardCount()) {
      int child = checkedShardCount++;
      // Only an operator's recovery can lose the freeze of a split that the layout has completed.
      if (map.getParent(child) == term.shard() && split.map().shardCount() <= child) {
        term.loop().execute(() -> freezeFacts(child));
      }
    }
  }

  /** The entry is this leader's last. When it applies, one with the next public term starts. */
  private void freezeFacts(int child) {
    // An entry ends with its notices, which must precede the split state.
    term.log().flushEntry();
    term.log()
        .openEntry()
        .setSplitState(
            store
                .getSplitState()
                .freezeChild(
                    term.shard(),
                    host.getShardMap().withShardCount(child + 1),
                    term.log().getNextVersion() - 1));
    term.log().flushEntry();
    leaderStopper.run();
  }

  private void deleteFacts(long cursor) {
    LongArrayList page = new LongArrayList();
    long nextCursor = store.getTable().collectPage(cursor, DELETION_PAGE_SIZE, page);
    for (long hash : page) {
      if (store.get(hash) == null && !term.log().isPending(hash)) {
        term.log().openEntry().deleteFact(hash);
      }
    }
    if (nextCursor == 0) {
      term.log()
          .openEntry()
          .setSplitState(store.getSplitState().withHandoff(SplitState.Handoff.NONE));
      term.log().afterApplied(() -> isDeleting = false, () -> {});
    } else {
      term.log().afterApplied(() -> term.loop().execute(() -> deleteFacts(nextCursor)), () -> {});
    }
  }
}
