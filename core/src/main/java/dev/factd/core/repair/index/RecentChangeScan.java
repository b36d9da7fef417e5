package dev.factd.core.repair.index;

import dev.factd.core.fact.Closure;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.root.EvidenceTable;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.function.Consumer;

/**
 * Finds the dependents of recent changes among the facts that the reverse index does not cover yet.
 * It neither indexes nor probes the evidence table, so a pass is several times faster than the full
 * scan. It may miss stale facts, which the full scan then finds.
 */
final class RecentChangeScan {
  private static final int PAGE_SIZE = 256;

  private final LeaderTerm term;
  private final Consumer<FactRecord> onCandidate;
  private final LongOpenHashSet changedHashes = new LongOpenHashSet();
  // 0 between passes.
  private long cursor;
  private long changeCount;
  private int passCount;

  RecentChangeScan(LeaderTerm term, Consumer<FactRecord> onCandidate) {
    this.term = term;
    this.onCandidate = onCandidate;
  }

  boolean isInFirstPass() {
    return cursor != 0 && passCount == 1;
  }

  /** Checks the next page. A pass starts at {@code firstCursor}, if any key has changed. */
  void scanPage(long firstCursor) {
    if (cursor == 0 && !collectChanges()) {
      return;
    }
    LongArrayList page = new LongArrayList();
    cursor = term.store().getTable().collectPage(Math.max(cursor, firstCursor), PAGE_SIZE, page);
    for (FactRecord record : term.log().getAllLatest(page)) {
      if (hasChangedKey(record.getListedClosure())) {
        onCandidate.accept(record);
      }
    }
  }

  private boolean collectChanges() {
    long endCount = term.evidence().getChangeCount();
    changeCount = Math.max(changeCount, endCount - EvidenceTable.RECENT_CHANGE_COUNT);
    changedHashes.clear();
    for (; changeCount < endCount; changeCount++) {
      changedHashes.add(term.evidence().getRecentChange(changeCount));
    }
    passCount += changedHashes.isEmpty() ? 0 : 1;
    return !changedHashes.isEmpty();
  }

  private boolean hasChangedKey(Closure closure) {
    for (int index = 0; index < closure.getEntryCount(); index++) {
      if (changedHashes.contains(closure.getHash(index))) {
        return true;
      }
    }
    return false;
  }
}
