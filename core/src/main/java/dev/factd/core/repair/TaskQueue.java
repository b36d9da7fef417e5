package dev.factd.core.repair;

import dev.factd.core.api.CoalescedTask;
import dev.factd.core.repair.policy.FairQueue;
import dev.factd.core.repair.policy.Repair;
import dev.factd.core.repair.policy.RepairPolicy;
import dev.factd.core.repair.worker.FunctionState;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The QUEUED tasks and the READY lists of rows. Functions that run on the same workers share one
 * {@link RepairPolicy}, so a group of workers that is busy or absent delays no other.
 */
final class TaskQueue {
  private static final int MIN_WAITS_PER_INTERVAL = 64;
  private static final int MIN_DUPLICATE_COUNT = 1 << 16;

  private static final class Group extends FairQueue.Member {
    final long id;
    final RepairPolicy<Repair> policy = new RepairPolicy<>(MIN_WAITS_PER_INTERVAL);

    Group(long id) {
      this.id = id;
    }
  }

  private final Long2ObjectMap<Group> groupsById = new Long2ObjectLinkedOpenHashMap<>();
  private final FairQueue<Group> groups = new FairQueue<>();
  private final List<Group> skippedGroups = new ArrayList<>();
  private final CoalescedTask schedulerStep;
  private long duplicateCount;

  TaskQueue(CoalescedTask schedulerStep) {
    this.schedulerStep = schedulerStep;
  }

  /** A task may be added again while it is queued. It is returned once. */
  void addTask(Task task) {
    selectPolicy(task).addRepair(task);
    schedulerStep.queueRun();
  }

  /** See {@link RepairPolicy#addRetry}. */
  void addRetry(Task task) {
    selectPolicy(task).addRetry(task);
    schedulerStep.queueRun();
  }

  /** Adds a task at the position of the list that it came from. */
  void addTask(Task task, RowList.QueueEntry entry) {
    selectPolicy(task).addRepair(task, task.isAwaited ? task : entry);
  }

  /** Replaces any earlier entry of the list. */
  void addList(RowList list) {
    list.queueEntry = list.new QueueEntry();
    selectPolicy(list.key.function()).addRepair(list.queueEntry);
    schedulerStep.queueRun();
  }

  private RepairPolicy<Repair> selectPolicy(Task task) {
    task.queuedGroupId = task.function.getWorkerGroupId();
    return selectPolicy(task.function);
  }

  private RepairPolicy<Repair> selectPolicy(FunctionState function) {
    Group group = groupsById.computeIfAbsent(function.getWorkerGroupId(), Group::new);
    groups.addMember(group);
    return group.policy;
  }

  /**
   * Call after a queued task was added again. Its entries are otherwise freed only as tasks start,
   * and so never while all slots are blocked.
   */
  void recordDuplicate(int taskCount) {
    if (++duplicateCount > Math.max(MIN_DUPLICATE_COUNT, 4L * taskCount)) {
      duplicateCount = 0;
      groupsById.values().forEach(group -> group.policy.removeDuplicates());
    }
  }

  /** Selects the task or the list that should start next. See {@link RepairPolicy}. */
  @Nullable Repair peekRepair() {
    for (Group group; (group = groups.peekFirst()) != null; ) {
      Repair repair = group.policy.peekRepair();
      if (repair instanceof RowList.QueueEntry) {
        return repair;
      } else if (!(repair instanceof Task task)) {
        groups.removeFirst();
      } else if (task.function.getWorkerGroupId() == group.id) {
        return task;
      } else {
        group.policy.recordStart(0);
        // A task may have several entries, and each addition may create two.
        if (task.queuedGroupId != task.function.getWorkerGroupId()) {
          addTask(task);
        }
      }
    }
    return null;
  }

  /** Returns the policy that selected the last result of {@link #peekRepair}. */
  RepairPolicy<Repair> getPolicy() {
    return Objects.requireNonNull(groups.peekFirst()).policy;
  }

  /** See {@link RepairPolicy#recordStart}. */
  void recordStart(long slotNanos) {
    getPolicy().recordStart(slotNanos);
    groups.chargeFirst(slotNanos);
  }

  /** Selects no task for the workers of the selected one until {@link #restoreGroups}. */
  void skipGroup() {
    skippedGroups.add(Objects.requireNonNull(groups.peekFirst()));
    groups.removeFirst();
  }

  /** Returns whether a group was skipped. */
  boolean restoreGroups() {
    boolean hasSkipped = !skippedGroups.isEmpty();
    skippedGroups.forEach(groups::addMember);
    skippedGroups.clear();
    return hasSkipped;
  }

  /** Lets each flow request the inputs of as many tasks as the workers hold leases. */
  void startInterval(int leaseCount) {
    for (Iterator<Group> iterator = groupsById.values().iterator(); iterator.hasNext(); ) {
      Group group = iterator.next();
      group.policy.startInterval(Math.max(MIN_WAITS_PER_INTERVAL, leaseCount));
      if (group.policy.peekRepair() == null) {
        iterator.remove();
      } else {
        groups.addMember(group);
      }
    }
  }
}
