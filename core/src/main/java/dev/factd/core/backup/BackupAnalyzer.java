package dev.factd.core.backup;

import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.ShardBackup;
import dev.factd.core.fact.SplitState;
import dev.factd.core.placement.Layouts;
import dev.factd.core.wire.RootSnapshotHeader;
import dev.factd.protocol.ShardMap;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;

/** Checks the shards of a backup against its root capture, one at a time. One thread uses it. */
public final class BackupAnalyzer {
  private final RootSnapshotHeader root;
  private final ShardMap shardMap;
  private final InputGraph inputs = new InputGraph();
  private final Set<String> subscriptionNames = new TreeSet<>();
  private long factCount;
  private long highestVersion;

  public BackupAnalyzer(RootSnapshotHeader root) {
    this.root = root;
    this.shardMap = Layouts.getShardMap(root.getLayout());
    this.highestVersion = root.getRevision();
  }

  public int getShardCount() {
    return shardMap.shardCount();
  }

  /** Throws if a split has added a shard since {@code capturedCount} shards were captured. */
  public void checkShardCount(int capturedCount) throws InconsistentBackupException {
    if (capturedCount < getShardCount()) {
      throw new InconsistentBackupException(capturedCount, "was added during the backup");
    }
  }

  public void addShard(int shard, ShardBackup backup) throws InconsistentBackupException {
    SplitState split = backup.getSplitState();
    if (split.isHandingOff() || split.map().shardCount() > getShardCount()) {
      throw new InconsistentBackupException(shard, "is splitting");
    }
    if (backup.getSweptRevision() < root.getDroppedThrough()) {
      throw new InconsistentBackupException(
          shard,
          String.format(
              Locale.ROOT,
              "is swept through revision %d, but the evidence lacks the tombstones through %d",
              backup.getSweptRevision(),
              root.getDroppedThrough()));
    }
    long newestRevision = backup.getSweptRevision();
    LongList hashes = backup.collectHashes();
    for (int index = 0; index < hashes.size(); index++) {
      FactRecord record = backup.getFact(hashes.getLong(index));
      checkFact(shard, backup, record);
      newestRevision = Math.max(newestRevision, record.getDefinitionRevision());
      newestRevision = Math.max(newestRevision, record.getValidatedRevision());
      inputs.addFact(hashes.getLong(index), record);
    }
    if (newestRevision > root.getRevision()) {
      throw new InconsistentBackupException(
          shard,
          String.format(
              Locale.ROOT,
              "reflects revision %d, but the evidence ends at revision %d",
              newestRevision,
              root.getRevision()));
    }
    factCount += hashes.size();
    highestVersion = Math.max(highestVersion, backup.getLastVersion());
    subscriptionNames.addAll(backup.getSubscriptionNames());
  }

  private void checkFact(int shard, ShardBackup backup, FactRecord record)
      throws InconsistentBackupException {
    int expectedShard = shardMap.getShard(record.getKey().toByteArray());
    if (expectedShard != shard) {
      throw new InconsistentBackupException(
          shard,
          String.format(
              Locale.ROOT, "has fact '%s' of shard %d", record.getKeyText(), expectedShard));
    }
    if (backup.hasMissingSegment(record.getListedClosure())) {
      throw new InconsistentBackupException(
          shard, "lacks a closure segment of fact '%s'".formatted(record.getKeyText()));
    }
  }

  public long getFactCount() {
    return factCount;
  }

  /** Returns the highest revision or fact version. */
  public long getHighestVersion() {
    return highestVersion;
  }

  public Set<String> getSubscriptionNames() {
    return subscriptionNames;
  }

  /** Call after the last shard. See {@link InputGraph}. */
  public LongSet findDanglingFacts() {
    return inputs.findDanglingFacts();
  }
}
