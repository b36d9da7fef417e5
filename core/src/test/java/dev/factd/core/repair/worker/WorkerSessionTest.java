package dev.factd.core.repair.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.WorkRequest;
import dev.factd.protocol.WorkerHello;
import org.junit.jupiter.api.Test;

class WorkerSessionTest {
  @Test
  void listingOmitsTheLeaseCountOfAStreamThatHasBeenIdleForTheLeaseDuration() {
    WorkerHello hello = WorkerHello.newBuilder().setLeaseMs(1_000).build();
    WorkerSession session = new WorkerSession(hello, new HomeWorkerTest.UnusedSink(), () -> 0, 0);
    session.recordLimits(WorkRequest.newBuilder().setHeldLeaseCount(11).build());

    assertThat(session.describeWorker(999_000_000).getLeaseCount()).isEqualTo(11);
    assertThat(session.describeWorker(1_000_000_000).getLeaseCount()).isZero();
  }
}
