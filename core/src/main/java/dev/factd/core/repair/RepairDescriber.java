package dev.factd.core.repair;

import com.google.common.collect.Iterables;
import dev.factd.core.inspect.RepairView;
import dev.factd.core.repair.input.RequestedInput;
import dev.factd.core.repair.worker.FunctionState;
import dev.factd.core.repair.worker.WorkerPool;
import dev.factd.protocol.FunctionStatus;
import dev.factd.protocol.LeaderStatus;
import dev.factd.protocol.RepairState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Describes a leader's repairs for {@code explain} and {@code status}. */
final class RepairDescriber {
  private static final int MAX_SAMPLED_TASK_COUNT = 256;

  private RepairDescriber() {}

  /** {@code blockingSubscription} is empty unless the outbox is full. */
  static RepairView.Repair describeTask(Task task, LeaseTable leases, String blockingSubscription) {
    List<String> waitsFor = new ArrayList<>();
    RepairState state = RepairState.REPAIR_STATE_QUEUED;
    if (task.state == Task.State.LEASED) {
      state = RepairState.REPAIR_STATE_LEASED;
      waitsFor.add(leases.getWorker(task).hello.getWorkerName());
    } else if (!blockingSubscription.isEmpty()) {
      state = RepairState.REPAIR_STATE_OUTBOX_FULL;
      waitsFor.add(blockingSubscription);
    } else if (task.inputWait != null) {
      state =
          task.hasUndefinedInput()
              ? RepairState.REPAIR_STATE_INPUT_UNDEFINED
              : RepairState.REPAIR_STATE_WAITING_FOR_INPUT;
      for (RequestedInput input : task.inputWait.getInputs()) {
        if (!input.isDelivered() && InputWaits.isNeeded(task, input)) {
          waitsFor.add(input.getRef().getKeyText());
        }
      }
    } else if (task.state == Task.State.BACKOFF) {
      state = RepairState.REPAIR_STATE_BACKOFF;
    } else if (task.function.getWorkerCount() == 0) {
      state = RepairState.REPAIR_STATE_NO_WORKER;
      waitsFor.add(describeFunction(task.function));
    }
    if (task.isTooSlow() && task.isActive && blockingSubscription.isEmpty()) {
      state = RepairState.REPAIR_STATE_TOO_SLOW;
    }
    int attemptCount = task.attempt == null ? 0 : task.attempt.count;
    boolean isSettled =
        task.getFailure() != null
            || (task.inputWait != null && task.inputWait.getBlocker().isBlocked());
    return new RepairView.Repair(state, waitsFor, attemptCount, task.getFailure(), isSettled);
  }

  /** Describes a stale fact of {@code function} that has no task. */
  static RepairView.Repair describeSkippedFact(FunctionState function) {
    return function.getWorkerCount() == 0
        ? new RepairView.Repair(
            RepairState.REPAIR_STATE_NO_WORKER, List.of(describeFunction(function)), 0, null, false)
        : new RepairView.Repair(RepairState.REPAIR_STATE_QUEUED, List.of(), 0, null, false);
  }

  private static String describeFunction(FunctionState function) {
    return function.getName() + " version " + function.getVersion();
  }

  static void addFunctions(
      LeaderStatus.Builder status, TaskTable tasks, WorkerPool workers, long now) {
    // Tasks are in creation order. A function with none among the first gets an upper bound.
    Map<FunctionState, Long> oldestNanos = new HashMap<>();
    long boundNanos = now;
    for (Task task : Iterables.limit(tasks.getAll(), MAX_SAMPLED_TASK_COUNT)) {
      oldestNanos.putIfAbsent(task.function, task.createdNanos);
      boundNanos = task.createdNanos;
    }
    for (FunctionState function : workers.getFunctions()) {
      FunctionStatus.Builder description = function.describeStatus();
      if (description.getStaleCount() > 0) {
        long ageNanos = now - oldestNanos.getOrDefault(function, boundNanos);
        description.setOldestStaleMs(TimeUnit.NANOSECONDS.toMillis(ageNanos));
      }
      status.addFunctions(description);
    }
  }
}
