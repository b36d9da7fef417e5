package dev.factd.core.shard;

import dev.factd.core.fact.FactRecord;
import dev.factd.core.lookup.RepairEngine;
import org.jspecify.annotations.Nullable;

/** Presents a leader's repairs to its lookups. Runs on the shard loop. */
final class LookupAdapter implements RepairEngine {
  private final ShardLeader leader;

  LookupAdapter(ShardLeader leader) {
    this.leader = leader;
  }

  @Override
  public void applyDefinitionChange(long factHash) {
    leader.definitions.absorbRootRow(factHash);
  }

  @Override
  public boolean isWritePending(long factHash) {
    leader.log.expedite(factHash);
    return leader.log.isPending(factHash);
  }

  @Override
  public @Nullable String reportStaleRead(FactRecord record) {
    Task task = leader.tasks.checkFact(record, Lane.UNKNOWN_CAUSE);
    if (task == null) {
      return null;
    }
    if (leader.lookups.getReadCount(task.hash) > 0) {
      leader.tasks.promote(task, Task.RECENTLY_READ);
    }
    return task.getFailure();
  }

  @Override
  public void addWaiter(long factHash) {
    Task task = leader.tasks.get(factHash);
    if (task != null) {
      leader.tasks.promote(task, Task.AWAITED);
    }
  }

  @Override
  public void removeWaiter(long factHash) {}

  @Override
  public String getBlockingSubscription() {
    return leader.delivery.isOutboxFull() ? leader.delivery.getBlockingSubscription() : "";
  }
}
