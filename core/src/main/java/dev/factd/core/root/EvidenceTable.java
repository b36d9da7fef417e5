package dev.factd.core.root;

import dev.factd.core.table.FunctionBuckets;
import dev.factd.core.table.KeyHash;
import dev.factd.core.table.MemorySize;
import dev.factd.core.table.RecordTable;
import dev.factd.core.table.SnapshotBudget;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * The version of every key that can make a fact stale. It holds stable revisions only, so no reader
 * can reveal an unstable one. The node loop writes. Any thread may read, and may see part of the
 * revision after {@link #getRevision}.
 */
public final class EvidenceTable {
  /** How many changes {@link #getRecentChange} retains. */
  public static final int RECENT_CHANGE_COUNT = 4096;

  private static final int GROWTH_SAMPLE_SIZE = 32;

  private final AtomicLongArray recentChanges = new AtomicLongArray(RECENT_CHANGE_COUNT);
  private final AtomicLong changeCount = new AtomicLong();
  private final AtomicLong guardChangeCount = new AtomicLong();
  private final RevisionTimes times = new RevisionTimes();
  private final SnapshotBudget snapshotBudget = new SnapshotBudget();
  private volatile EvidenceRows rows = new EvidenceRows(0, 0, 0);
  private volatile long revision;
  final FactDeletes factDeletes = new FactDeletes();
  private volatile long droppedThrough;
  private volatile long recoveryEpoch;
  private volatile long restoreRevision;
  private volatile long claimRevision;
  private long clockMillis;

  public long getRevision() {
    return revision;
  }

  /** Returns the {@link LogClock} time of {@link #getRevision}. Runs on the node loop. */
  public long getClockMillis() {
    return clockMillis;
  }

  /** Returns the budget that the snapshots of this table share with those of the node's shards. */
  public SnapshotBudget getSnapshotBudget() {
    return snapshotBudget;
  }

  public RevisionTimes getTimes() {
    return times;
  }

  /**
   * Tombstones up to this revision read as absent. A check of anything that predates the sweep at
   * this revision is void, so read this after the check.
   */
  public long getDroppedThrough() {
    return droppedThrough;
  }

  /** If so, the table no longer shows every delete that followed {@code revision}. */
  public boolean hasDroppedTombstonesAfter(long revision) {
    return revision < getDroppedThrough();
  }

  /** If not, the table shows any delete of the fact that followed {@code revision}. */
  public boolean mayHaveDroppedDeleteAfter(long revision, long factHash) {
    return hasDroppedTombstonesAfter(revision) && revision < factDeletes.getMaxRevision(factHash);
  }

  /**
   * Returns the version to record for a key that has no row; call it before reading the key. It is
   * not 0, because a node that lags may still have a dropped row, and would find the reader stale.
   */
  public long getAbsentVersion() {
    return Math.max(droppedThrough, recoveryEpoch);
  }

  /**
   * Returns the revision at which an operator last recovered the cluster, or 0. An earlier result
   * may derive from a lost write, so that revision counts as a change of every function.
   */
  public long getRecoveryEpoch() {
    return recoveryEpoch;
  }

  /**
   * Returns the revision at which a source last claimed a new prefix, or 0. It counts as a delete
   * of every absent evidence key, because an earlier read of one depends on no guard of that
   * prefix.
   */
  public long getClaimRevision() {
    return claimRevision;
  }

  /** Returns the first revision after the last restore, or 0. Earlier writes may be lost. */
  public long getRestoreRevision() {
    return restoreRevision;
  }

  public long getNewestTombstoneRevision() {
    return rows.newestTombstoneRevision;
  }

  /** No fact key or function has a higher {@link #getVersion version} than this. */
  public long getNewestDefinitionRevision() {
    return Math.max(rows.newestDefinitionRevision, recoveryEpoch);
  }

  /** Like {@link #getStoredVersion}, but see {@link #getClaimRevision}. */
  public long getVersion(long hash) {
    long claimed = claimRevision;
    if (claimed == 0 || KeyHash.getKind(hash) != KeyHash.EVIDENCE) {
      return getStoredVersion(hash);
    }
    long stamp = rows.records[KeyHash.EVIDENCE].getStamp(hash);
    return stamp == 0 || (stamp & 1) != 0 ? Math.max(claimed, decodeStamp(stamp)) : stamp >>> 1;
  }

  /** Returns the revision that last changed the key, or 0. See {@link #getRecoveryEpoch}. */
  public long getStoredVersion(long hash) {
    if (KeyHash.getKind(hash) == KeyHash.FUNCTION) {
      Deployment deployment = getDeployment(hash);
      return Math.max(deployment.getRevision(deployment.getEntryBucket(hash)), recoveryEpoch);
    }
    return decodeStamp(rows.records[KeyHash.getKind(hash)].getStamp(hash));
  }

  private long decodeStamp(long stamp) {
    return (stamp & 1) != 0 && stamp >>> 1 <= droppedThrough ? 0 : stamp >>> 1;
  }

  /** {@code entryHash} is the hash of a function or of one of its {@link FunctionBuckets}. */
  public Deployment getDeployment(long entryHash) {
    return rows.deployments.getOrDefault(
        FunctionBuckets.removeBucket(entryHash), Deployment.INITIAL);
  }

  /** Like {@link #getDeployment(long)}, but ignores another function with the same hash. */
  public Deployment getDeployment(long functionHash, String function) {
    Deployment deployment = getDeployment(functionHash);
    return deployment.function.equals(function) ? deployment : Deployment.INITIAL;
  }

  /** Returns the bucket that a function's entry names, or {@link FunctionBuckets#ALL_BUCKETS}. */
  public int getEntryBucket(long entryHash) {
    return getDeployment(entryHash).getEntryBucket(entryHash);
  }

  /** Returns the names of the functions that have a row. */
  public List<String> listFunctions() {
    return rows.deployments.values().stream().map(deployment -> deployment.function).toList();
  }

  /** Returns the functions that have an unfinished rollout. Runs on the node loop. */
  public Set<String> getRolloutFunctions() {
    return rows.rolloutFunctions;
  }

  /** If not, no {@link #getVersion version} of the evidence key exceeds {@code knownRevision}. */
  public boolean mayHaveChangedAfter(long evidenceHash, long knownRevision) {
    return rows.evidenceChanges.getMaxVersion(evidenceHash) > knownRevision
        || claimRevision > knownRevision;
  }

  /** See {@link dev.factd.core.table.LongTable#prefetch}. */
  public void prefetchVersion(long hash) {
    rows.records[KeyHash.getKind(hash)].prefetchSlot(hash);
  }

  /** Starts to load the records of a few evidence keys. */
  public void prefetchRecords(LongList hashes) {
    EvidenceRows current = rows;
    if (!current.lacksValues) {
      current.records[KeyHash.EVIDENCE].prefetchAll(hashes);
    }
  }

  public boolean isTombstone(long hash) {
    return (rows.records[KeyHash.getKind(hash)].getStamp(hash) & 1) != 0;
  }

  /**
   * Returns a function's row for its buckets. Throws UNAVAILABLE for an evidence key after {@link
   * #releaseValues}.
   */
  public @Nullable RootRecord getRecord(long hash) {
    Deployment deployment =
        KeyHash.getKind(hash) == KeyHash.FUNCTION ? getDeployment(hash) : Deployment.INITIAL;
    long rowHash = deployment.function.isEmpty() ? hash : deployment.functionHash;
    byte[] bytes = rows.getRecords(KeyHash.getKind(hash)).get(rowHash);
    if (bytes == null) {
      return null;
    }
    RootRecord record = RootRecord.decode(bytes);
    return record.isTombstone(hash) && record.version() <= droppedThrough ? null : record;
  }

  /** Returns the version that a bucket was last given, from a function's row. */
  public static int getFunctionVersion(@Nullable RootRecord record) {
    return FunctionHistory.getVersionAt(record, Long.MAX_VALUE);
  }

  /** Returns the row of a function, unless it belongs to another name with the same hash. */
  public @Nullable RootRecord findFunctionRecord(String name) {
    RootRecord record = getRecord(KeyHash.of(KeyHash.FUNCTION, name));
    return record != null && record.key().toStringUtf8().equals(name) ? record : null;
  }

  /** Pages through the hashes of one kind; see {@link dev.factd.core.table.LongTable}. */
  public long collectPage(int kind, long cursor, int count, LongList output) {
    return rows.getRecords(kind).collectPage(cursor, count, output);
  }

  /** Like {@link #collectPage}, but adds only the rows with a version above {@code revision}. */
  public long collectChangedKeys(int kind, long cursor, int count, long revision, LongList output) {
    return rows.records[kind].collectStampedPage(cursor, count, (revision + 1) << 1, output);
  }

  /** Runs on the node loop. */
  public MemorySize getMemorySize() {
    return rows.getMemorySize();
  }

  /** See {@link RecordTable#computeGrowth}. {@code hash} is that of an evidence key. */
  public MemorySize computeGrowth(long hash, int byteCount) {
    return rows.getRecords(KeyHash.EVIDENCE).computeGrowth(hash, byteCount);
  }

  /** Estimates what the evidence records add at their first changes. Runs on the node loop. */
  public MemorySize estimateFirstChanges() {
    if (rows.lacksValues) {
      return MemorySize.ZERO;
    }
    // The table is in hash order, so its first page is a random sample.
    RecordTable table = rows.records[KeyHash.EVIDENCE];
    LongList sample = new LongArrayList();
    var _ = table.collectPage(0, GROWTH_SAMPLE_SIZE, sample);
    MemorySize growth = MemorySize.ZERO;
    for (long hash : sample) {
      RootRecord row = getRecord(hash);
      if (row != null && !row.isDeleted() && row.changeTimes() == null) {
        growth = growth.plus(table.computeGrowth(hash, ChangeTimes.ENCODED_BYTES));
      }
    }
    return growth.multipliedBy((double) table.getSize() / Math.max(1, sample.size()));
  }

  /** See {@link RecordTable#setTight}. */
  public void setTight(boolean isTight) {
    for (RecordTable table : rows.records) {
      table.setTight(isTight);
    }
  }

  /** See {@link dev.factd.core.table.RecordTable#compact}. Runs on the node loop. */
  void compact(int count) {
    for (RecordTable table : rows.records) {
      table.compact(count);
    }
  }

  public int getRowCount(int kind) {
    EvidenceRows current = rows;
    return current.lacksValues && kind == KeyHash.EVIDENCE ? 0 : current.records[kind].getSize();
  }

  /** Excludes tombstones. Runs on the node loop. */
  public int getEvidenceCount() {
    return getRowCount(KeyHash.EVIDENCE) - rows.tombstoneCounts[KeyHash.EVIDENCE];
  }

  /** Runs on the node loop. */
  public int getTombstoneCount() {
    return Arrays.stream(rows.tombstoneCounts).sum();
  }

  /** Returns a recent count of the changes that wait for a sweep. A key may count repeatedly. */
  public int getQueuedTombstoneCount() {
    return rows.queuedTombstoneCount;
  }

  public SystemRecordIndex getSystemRecords() {
    return rows.systemRecords;
  }

  /** Increases after a guard may have ended. */
  public long getGuardChangeCount() {
    return guardChangeCount.get();
  }

  /** Counts key changes. Every counted change is visible. */
  public long getChangeCount() {
    return changeCount.get();
  }

  /** Returns the hash of a change, unless {@link #RECENT_CHANGE_COUNT} more have begun since. */
  public long getRecentChange(long changeIndex) {
    return recentChanges.get((int) (changeIndex % RECENT_CHANGE_COUNT));
  }

  /** Replaces a row by one with the same version and value, which is no change. */
  void putUnchanged(long hash, RootRecord record) {
    rows.put(hash, record);
  }

  void put(long hash, RootRecord record) {
    if (record.isDeleted() && KeyHash.getKind(hash) == KeyHash.FACT) {
      factDeletes.recordDelete(hash, record.version());
    }
    rows.put(hash, record);
    recordChange(hash);
  }

  /**
   * Each key must have no row or a {@link PlainRow}, and the new one must be plain too. See {@link
   * RecordTable#putAll}.
   */
  void putPlainRows(long version, LongArrayList hashes, byte[] source, IntArrayList endOffsets) {
    for (int index = 0; index < hashes.size(); index++) {
      rows.evidenceChanges.recordChange(hashes.getLong(index), version);
    }
    rows.records[KeyHash.EVIDENCE].putAll(hashes, source, endOffsets);
    for (int index = 0; index < hashes.size(); index++) {
      recordChange(hashes.getLong(index));
    }
  }

  private void recordChange(long hash) {
    recentChanges.setRelease((int) (changeCount.get() % RECENT_CHANGE_COUNT), hash);
    // A function has many entries, so its change voids the cached checks of closures.
    changeCount.setRelease(
        changeCount.get() + (KeyHash.getKind(hash) == KeyHash.FUNCTION ? RECENT_CHANGE_COUNT : 1));
  }

  void setRevision(long revision) {
    this.revision = revision;
    if (rows.systemRecords.finishRevision()) {
      guardChangeCount.incrementAndGet();
    }
  }

  void setClockMillis(long millis) {
    clockMillis = millis;
  }

  void setRecoveryEpoch(long epoch) {
    recoveryEpoch = epoch;
    // Voids the cached checks of closures.
    changeCount.addAndGet(RECENT_CHANGE_COUNT);
  }

  void setRestoreRevision(long revision) {
    restoreRevision = revision;
  }

  void setClaimRevision(long revision) {
    claimRevision = revision;
    // Voids the cached checks of closures.
    changeCount.addAndGet(RECENT_CHANGE_COUNT);
  }

  void dropTombstones(long revision) {
    droppedThrough = Math.max(droppedThrough, revision);
  }

  void setDroppedThrough(long revision) {
    droppedThrough = revision;
  }

  EvidenceRows getRows() {
    return rows;
  }

  /**
   * Frees the evidence records, and keeps their versions, until {@link #replaceRows}. No entry may
   * be applied meanwhile.
   */
  void releaseValues() {
    rows = rows.copyWithoutValues();
  }

  void replaceRows(EvidenceRows replacement) {
    rows = replacement;
    guardChangeCount.incrementAndGet();
    changeCount.addAndGet(RECENT_CHANGE_COUNT);
  }
}
