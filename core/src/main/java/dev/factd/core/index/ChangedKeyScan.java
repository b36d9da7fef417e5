package dev.factd.core.index;

import dev.factd.core.root.EvidenceTable;
import dev.factd.core.table.KeyHash;
import dev.factd.core.table.LongTable;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Lists the evidence and fact keys that have changed after a revision, from their versions in the
 * evidence table. It reads only the table's slots, in order, which takes about a hundredth of the
 * time for a check of as many facts. Work is counted in such checks.
 */
final class ChangedKeyScan {
  private static final int PAGE_SIZE = 32_768;
  private static final int KEYS_PER_CHECK = 128;
  private static final int MIN_WORK_LIMIT = 256;

  private final EvidenceTable evidence;
  private final long revision;
  private final int factCount;
  private final boolean isUsable;
  private long work;
  private int kind = KeyHash.EVIDENCE;
  private long cursor;

  ChangedKeyScan(EvidenceTable evidence, long revision, int factCount) {
    this.evidence = evidence;
    this.revision = revision;
    this.factCount = factCount;
    // A function's row does not show which of its buckets have changed.
    LongArrayList functions = new LongArrayList();
    evidence.collectChangedKeys(KeyHash.FUNCTION, 0, 1 << 30, revision, functions);
    isUsable =
        functions.isEmpty()
            && evidence.getRecoveryEpoch() <= revision
            && evidence.getClaimRevision() <= revision
            && evidence.getRowCount(KeyHash.EVIDENCE) / KEYS_PER_CHECK <= factCount;
  }

  /** Whether a check of every fact must replace this scan, or would be faster. */
  boolean needsPass() {
    // Hashes are uniform, so the part that has been read predicts the rest, apart from storms.
    double readShare = kind == KeyHash.EVIDENCE ? (double) cursor / LongTable.TAG_LIMIT : 1;
    return !isUsable || work > MIN_WORK_LIMIT + factCount * (0.125 + readShare / 2);
  }

  /** Counts the searches and checks for the listed keys. */
  void recordWork(int checkCount) {
    work += checkCount;
  }

  boolean isFinished() {
    return cursor == LongTable.TAG_LIMIT;
  }

  /** Returns the work of the next {@link #readPage}. */
  int getPageWork() {
    return Math.min(PAGE_SIZE, evidence.getRowCount(kind)) / KEYS_PER_CHECK;
  }

  long[] readPage() {
    LongArrayList keys = new LongArrayList();
    cursor = evidence.collectChangedKeys(kind, cursor, PAGE_SIZE, revision, keys);
    if (cursor == 0 && kind == KeyHash.EVIDENCE) {
      kind = KeyHash.FACT;
    } else if (cursor == 0) {
      cursor = LongTable.TAG_LIMIT;
    }
    return keys.toLongArray();
  }
}
