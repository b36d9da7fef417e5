package dev.factd.core.repair;

import dev.factd.core.api.CoalescedTask;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.repair.worker.Offer;
import dev.factd.core.repair.worker.WorkerPool;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Starts queued tasks while their workers have capacity. A step is bounded and queues the next one
 * behind the loop's other work, so a leader never grants leases faster than it validates results.
 */
final class Scheduler {
  private static final int STEP_SIZE = 96;

  /**
   * While a storm is being found, the loop is saturated, and most started tasks only request their
   * inputs. Short steps then keep the repairs of waiting lookups from queuing behind those
   * requests. See journal/waiting-lookups.md.
   */
  private static final int STORM_STEP_SIZE = 8;

  /**
   * Leases follow a barrier and a leadership check by at most this time. No promise depends on the
   * clock: the commit has a check of its own.
   */
  private static final long MAX_CONFIRMATION_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A confirmation that took longer may have passed before a pause of this node. */
  private static final long MAX_CONFIRMATION_DURATION_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final LeaderTerm term;
  private final RepairHost host;
  private final TaskQueue queue;
  private final TaskLoader loader;
  private final WorkerPool workers;
  private final LeaseTable leases;
  private final TaskStarter starter;
  private final CoalescedTask step;
  private long confirmedNanos;
  private boolean isConfirming;
  // Since slowSinceNanos, every confirmation has taken longer than the limit.
  private boolean areConfirmationsSlow;
  private long slowSinceNanos;
  private boolean hasBacklog;

  Scheduler(
      LeaderTerm term,
      RepairHost host,
      TaskQueue queue,
      TaskLoader loader,
      WorkerPool workers,
      LeaseTable leases,
      TaskStarter starter,
      CoalescedTask step) {
    this.term = term;
    this.host = host;
    this.queue = queue;
    this.loader = loader;
    this.workers = workers;
    this.leases = leases;
    this.starter = starter;
    this.step = step;
    this.confirmedNanos = term.loop().getNanoTime() - MAX_CONFIRMATION_AGE_NANOS;
  }

  /** Whether more tasks could start than the workers or this leader can take. */
  boolean hasBacklog() {
    return hasBacklog;
  }

  void requestStep() {
    step.queueRun();
  }

  /**
   * A barrier and a leadership check that began at {@code startNanos} have passed. A slow one
   * counts only if it began after another slow one had ended, which shows that the network is slow.
   */
  void recordConfirmation(long startNanos) {
    long now = term.loop().getNanoTime();
    boolean isSlow = now - startNanos > MAX_CONFIRMATION_DURATION_NANOS;
    if (isSlow && !areConfirmationsSlow) {
      slowSinceNanos = now;
    }
    areConfirmationsSlow = isSlow;
    if (!isSlow || startNanos - slowSinceNanos >= 0) {
      confirmedNanos = now;
    }
    requestStep();
  }

  /** Only {@code step} calls it. */
  void runStep(boolean isFindingStorm) {
    int stepSize = isFindingStorm ? STORM_STEP_SIZE : STEP_SIZE;
    long now = term.loop().getNanoTime();
    long maxLeaseBytes = host.getMemoryAdmission().getBudgets().getMaxLeaseBytes();
    int count = 0;
    for (Task task; count < stepSize && (task = selectTask()) != null; count++) {
      boolean hasWorker = task.function.getWorkerCount() > 0;
      Offer offer = hasWorker ? findOffer(task, now) : null;
      if (hasWorker && offer == null) {
        if (!starter.updateFunction(task)) {
          queue.skipGroup();
        }
      } else if (now - confirmedNanos >= MAX_CONFIRMATION_AGE_NANOS) {
        requestConfirmation();
        break;
      } else if (!task.cause.canFinish(task.function.getMeanComputeNanos(), now)) {
        queue.getPolicy().pauseFlow();
      } else if (leases.hasCapacity(task.function, maxLeaseBytes)) {
        starter.startTask(task, offer, now);
      } else {
        pauseFunction(task);
      }
    }
    hasBacklog = queue.restoreGroups() || count == stepSize;
    workers.sendLeases(now);
    if (count == stepSize) {
      requestStep();
    }
  }

  /** Pauses the selected task's flow, or first moves the task out of one that functions share. */
  private void pauseFunction(Task task) {
    task.requireOwnFlow();
    if (queue.getPolicy().getSelectedFlowId() == task.getFlowId()) {
      queue.getPolicy().pauseFlow();
    } else {
      queue.recordStart(0);
      queue.addTask(task);
    }
  }

  private @Nullable Offer findOffer(Task task, long now) {
    Offer untried = task.attempt == null ? null : task.attempt.untriedOffer;
    if (untried != null
        && task.function.findOfferIndex(untried) >= 0
        && workers.hasExtraCapacity(untried)) {
      return untried;
    }
    Offer offer = workers.findOffer(task.function, now);
    Offer failed = task.attempt == null ? null : task.attempt.failedOffer;
    // A lookup should not wait for capacity, and a worker that fails at once is often the only one
    // that has any.
    if (offer == null ? task.isAwaited : failed != null) {
      Offer extra = workers.findExtraOffer(task.function, failed, now);
      return extra != null ? extra : offer;
    }
    return offer;
  }

  private @Nullable Task selectTask() {
    return term.log().isFull() || host.isOutboxFull() ? null : loader.selectTask();
  }

  private void requestConfirmation() {
    if (!isConfirming) {
      isConfirming = true;
      long startNanos = term.loop().getNanoTime();
      host.confirmLeadership(
          () -> {
            isConfirming = false;
            recordConfirmation(startNanos);
          },
          () -> term.loop().execute(() -> isConfirming = false));
    }
  }
}
