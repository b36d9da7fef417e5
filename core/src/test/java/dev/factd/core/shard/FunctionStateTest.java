package dev.factd.core.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.WorkerHello;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class FunctionStateTest {
  private static final long NOW_NANOS = MILLISECONDS.toNanos(100);

  private final FunctionState function = TestTasks.createFunction();

  @Test
  void awaitedLeasesAvoidAWorkerThatIsSilentWithALease() {
    addWorker(0, 0);
    WorkerLink heardWorker = addWorker(0, 95);
    WorkerLink previouslyIdleWorker = addWorker(95, 1);

    assertThat(collectAwaitedWorkers())
        .containsExactlyInAnyOrder(heardWorker, previouslyIdleWorker);
  }

  @Test
  void awaitedLeaseGoesToTheWorkerHeardLastIfAllAreLate() {
    addWorker(0, 0);
    WorkerLink lastHeardWorker = addWorker(0, 10);

    assertThat(collectAwaitedWorkers()).containsExactly(lastHeardWorker);
  }

  private Set<WorkerLink> collectAwaitedWorkers() {
    Set<WorkerLink> workers = new HashSet<>();
    for (int turn = 0; turn < function.offers.size(); turn++) {
      workers.add(function.findOffer(Task.AWAITED).worker);
      function.rotateOffers();
    }
    return workers;
  }

  /** Adds a worker with one lease and free capacity. */
  private WorkerLink addWorker(int grantedMillis, int heardMillis) {
    WorkerSession session =
        new WorkerSession(
            WorkerHello.getDefaultInstance(), null, MILLISECONDS.toNanos(heardMillis));
    session.setCapacity(10);
    WorkerLink worker = new WorkerLink(session);
    worker.isAdmitted = true;
    var offer = new FunctionState.Offer(worker, function, 0, function.version, Long.MAX_VALUE);
    Task task = TestTasks.createTask(function, new Lane(Lane.UNKNOWN_CAUSE));
    worker.leases.put(
        1, new ActiveLease(1, task, offer, MILLISECONDS.toNanos(grantedMillis), null));
    worker.checkLateness(NOW_NANOS);
    function.offers.add(offer);
    function.relistOffers();
    return worker;
  }
}
