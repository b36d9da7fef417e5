package dev.factd.core.repair;

import dev.factd.core.repair.worker.FunctionState;

/** Decides whether a full outbox or silent workers keep an active repair from committing. */
record StallDetector(RepairHost host, LeaseTable leases) {
  boolean isStalled(Task task) {
    return task.state == Task.State.LEASED
        ? leases.getLease(task).offer.getWorker().isStalled()
        : isStalled(task.function);
  }

  boolean isStalled(FunctionState function) {
    return host.isOutboxFull() || function.areAllWorkersStalled();
  }
}
