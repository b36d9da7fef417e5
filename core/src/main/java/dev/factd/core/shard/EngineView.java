package dev.factd.core.shard;

import dev.factd.core.fact.FactRecord;
import dev.factd.core.index.DependentSearch;
import dev.factd.core.inspect.RepairView;
import dev.factd.core.inspect.RunReads;
import dev.factd.core.log.LogReservation;
import dev.factd.core.lookup.RepairEngine;
import dev.factd.core.repair.index.StaleFinder;
import dev.factd.protocol.LookupResult;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Presents a leader's repairs to its lookups and its inspector. Runs on the shard loop. */
final class EngineView implements RepairEngine, RepairView {
  private final ShardLeader leader;

  EngineView(ShardLeader leader) {
    this.leader = leader;
  }

  @Override
  public boolean tryApplyDefinitionChange(long factHash) {
    return leader.repairs.getDefinitions().tryApplyDefinitionChange(factHash);
  }

  @Override
  public void applyDefinitionChange(long factHash, LogReservation reservation) {
    leader.repairs.getDefinitions().applyDefinitionChange(factHash, reservation);
  }

  @Override
  public void applyStatusChange(long factHash) {
    leader.repairs.getDefinitions().applyStatusChange(factHash);
  }

  @Override
  public boolean isWritePending(long factHash) {
    leader.log.expedite(factHash);
    return leader.log.isPending(factHash);
  }

  @Override
  public @Nullable String reportStaleRead(FactRecord record) {
    return leader.repairs.reportStaleRead(record);
  }

  @Override
  public void addWaiter(long factHash) {
    leader.repairs.updateWaiterCount(factHash, 1);
  }

  @Override
  public void removeWaiter(long factHash) {
    leader.repairs.updateWaiterCount(factHash, -1);
  }

  @Override
  public String getBlockingSubscription() {
    return leader.delivery.isOutboxFull() ? leader.delivery.getBlockingSubscription() : "";
  }

  @Override
  public boolean hasLoggedDefinitionChanges(long revision) {
    return leader.repairs.getFinder().hasPassedRootRows(revision);
  }

  @Override
  public boolean hasProcessedRevision(long revision) {
    StaleFinder finder = leader.repairs.getFinder();
    return !finder.isScanning() && finder.getProcessedRevision() >= revision;
  }

  @Override
  public boolean hasUnloggedRuns() {
    return leader.repairs.getDescriber().hasUnloggedRuns();
  }

  @Override
  public LookupResult.Builder describeFact(@Nullable FactRecord record) {
    return leader.lookups.describeFact(record);
  }

  @Override
  public int getRepairCount() {
    return leader.repairs.getRepairCount();
  }

  @Override
  public Map<Integer, Long> pollInputVersions() {
    return leader.repairs.getDescriber().pollInputVersions();
  }

  @Override
  public long getReadsVersion() {
    return leader.repairs.getIndex().getReadsVersion();
  }

  @Override
  public long findLastUnblocking(long nanos) {
    return leader.repairs.getDescriber().findLastUnblocking(nanos);
  }

  @Override
  public LongArrayList copyRepairHashes() {
    return leader.repairs.copyRepairHashes();
  }

  @Override
  public RunReads getRunReads(FactRecord record) {
    return leader.repairs.getDescriber().getRunReads(record);
  }

  @Override
  public LongArrayList copyRunHashes() {
    return leader.repairs.getDescriber().copyRunHashes();
  }

  @Override
  public IntArrayList findDependentTags(long keyHash, int maxCount) {
    DependentSearch search = leader.repairs.getIndex().createSearch();
    search.addKey(keyHash);
    return search.collectTags(maxCount);
  }

  @Override
  public RepairView.@Nullable Repair findRepair(long factHash) {
    return leader.repairs.getDescriber().findRepair(factHash, getBlockingSubscription());
  }
}
