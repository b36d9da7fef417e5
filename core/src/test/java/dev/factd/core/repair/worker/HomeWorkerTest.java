package dev.factd.core.repair.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.api.ManualLoop;
import dev.factd.core.api.RequestException;
import dev.factd.core.api.Session;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.log.TermLoop;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.table.ByteWriter;
import dev.factd.protocol.FunctionOffer;
import dev.factd.protocol.WorkRequest;
import dev.factd.protocol.WorkResponse;
import dev.factd.protocol.WorkerHello;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Shard 1 of 20 has the home workers 2 and 3 of 40, which have 10 slots each. */
class HomeWorkerTest {
  static final class UnusedSink implements Session.Sink<WorkResponse> {
    @Override
    public void sendResponse(WorkResponse response) {}

    @Override
    public void fail(RequestException error) {}
  }

  // The pool uses no store and no log.
  @SuppressWarnings("NullAway")
  private final WorkerPool pool =
      new WorkerPool(
          new LeaderTerm(
              1,
              1,
              new TermLoop(new ManualLoop()),
              new EvidenceTable(),
              null,
              null,
              null,
              null,
              new SplittableRandom(1)),
          () -> 20,
          _ -> {});

  private final FunctionState function = pool.getFunctions().getFunction("quote", 1);

  @BeforeEach
  void addWorkers() {
    for (int workerId = 0; workerId < 40; workerId++) {
      WorkerHello hello =
          WorkerHello.newBuilder()
              .setWorkerId(workerId)
              .addFunctions(FunctionOffer.newBuilder().setFunction("quote").setVersion(1))
              .build();
      WorkerSession session = new WorkerSession(hello, new UnusedSink(), () -> 0, 0);
      session.recordLimits(WorkRequest.newBuilder().setSlotCount(10).build());
      pool.addWorker(session);
      pool.admitWorker(session);
    }
    setComputeMillis(4);
    pool.tick(0);
    pool.tick(0);
  }

  @Test
  void idleLeaderFillsTheSlotsOfItsHomeWorkersAndThenUsesOthers() {
    assertThat(grantLeases(18)).containsOnly(2L, 3L);
    assertThat(grantLeases(30).stream().distinct()).hasSizeGreaterThan(5);
  }

  @Test
  void congestedLeaderQueuesLeasesAtOneHomeWorker() {
    IntStream.range(0, 200)
        .forEach(_ -> pool.recordValidationDelay(TimeUnit.MILLISECONDS.toNanos(10)));

    assertThat(grantLeases(55).stream().distinct()).singleElement().isIn(2L, 3L);
  }

  @Test
  void failingHomeWorkerHasNoPreference() {
    IntStream.range(0, 3).forEach(_ -> function.offers.get(2).recordFailure());

    assertThat(grantLeases(9)).containsOnly(3L);
  }

  @Test
  void longLeasesAreSpreadOverTheWorkers() {
    setComputeMillis(2_000);

    assertThat(grantLeases(20)).doesNotHaveDuplicates();
  }

  private void setComputeMillis(long millis) {
    IntStream.range(0, 200)
        .forEach(_ -> function.recordComputeTime(TimeUnit.MILLISECONDS.toNanos(millis)));
  }

  /** Returns the ids of the leases' workers. */
  private List<Long> grantLeases(int count) {
    return IntStream.range(0, count).mapToObj(_ -> grantLease()).toList();
  }

  private long grantLease() {
    Offer offer = Objects.requireNonNull(pool.findOffer(function, 0));
    var _ = pool.addLease(offer, new ByteWriter(), false, 0);
    return offer.getSession().hello.getWorkerId();
  }
}
