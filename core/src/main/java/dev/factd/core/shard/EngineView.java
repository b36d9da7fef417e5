package dev.factd.core.shard;

import dev.factd.core.fact.FactRecord;
import dev.factd.core.inspect.RepairView;
import dev.factd.core.wire.InputStatus;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.RepairState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Adapts the repair engine to {@link RepairView}. Runs on the shard loop. */
final class EngineView implements RepairView {
  private final ShardLeader leader;

  EngineView(ShardLeader leader) {
    this.leader = leader;
  }

  @Override
  public void applyDefinitionChange(long factHash) {
    leader.definitions.absorbRootRow(factHash);
  }

  @Override
  public boolean hasLoggedDefinitionChanges(long revision) {
    return leader.finder.hasPassedRootRows(revision);
  }

  @Override
  public boolean hasProcessedRevision(long revision) {
    return !leader.finder.isScanning() && leader.finder.getProcessedRevision() >= revision;
  }

  @Override
  public LookupResult.Builder describeFact(@Nullable FactRecord record) {
    return leader.lookups.describeFact(record);
  }

  @Override
  public LongArrayList copyRepairHashes() {
    return leader.tasks.copyHashes();
  }

  @Override
  public IntArrayList findDependentTags(long keyHash) {
    IntArrayList tags = new IntArrayList();
    leader.finder.collectDependentTags(keyHash, tags);
    return tags;
  }

  @Override
  public @Nullable Repair findRepair(long factHash) {
    Task task = leader.tasks.get(factHash);
    if (task == null) {
      return null;
    }
    List<String> waitsFor = new ArrayList<>();
    RepairState state = describeState(task, waitsFor);
    return new Repair(
        state, waitsFor, task.attempt == null ? 0 : task.attempt.count, task.getFailure());
  }

  private RepairState describeState(Task task, List<String> waitsFor) {
    if (task.lease != null) {
      waitsFor.add(task.lease.offer.worker.session.hello.getWorkerName());
      return RepairState.REPAIR_STATE_LEASED;
    }
    if (leader.delivery.isOutboxFull()) {
      waitsFor.add(leader.delivery.getBlockingSubscription());
      return RepairState.REPAIR_STATE_OUTBOX_FULL;
    }
    if (task.state == Task.State.WAITING && task.watches != null) {
      RepairState state = RepairState.REPAIR_STATE_WAITING_FOR_INPUT;
      for (Watch watch : task.watches.values()) {
        if (watch.record == null && (task.requires(watch.input.getHash()) || !watch.isStuck())) {
          waitsFor.add(watch.input.getKeyText());
          if (watch.status == InputStatus.INPUT_STATUS_UNDEFINED) {
            state = RepairState.REPAIR_STATE_INPUT_UNDEFINED;
          }
        }
      }
      return state;
    }
    if (task.state == Task.State.BACKOFF) {
      return RepairState.REPAIR_STATE_BACKOFF;
    }
    if (task.function.workerCount == 0) {
      waitsFor.add(task.function.name + " version " + task.function.version);
      return RepairState.REPAIR_STATE_NO_WORKER;
    }
    return RepairState.REPAIR_STATE_QUEUED;
  }
}
