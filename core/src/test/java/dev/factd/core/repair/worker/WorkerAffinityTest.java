package dev.factd.core.repair.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.factd.core.api.Session;
import dev.factd.protocol.WorkRequest;
import dev.factd.protocol.WorkResponse;
import dev.factd.protocol.WorkerHello;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Shard 1 of 4 has the home workers 4 to 7. */
class WorkerAffinityTest {
  private static final int SHARD = 1;
  private static final int SHARD_COUNT = 4;

  private final List<WorkerLink> links =
      IntStream.range(0, 16).mapToObj(WorkerAffinityTest::createLink).toList();
  private final List<WorkerLink> reclaimedLinks = new ArrayList<>();
  private final WorkerAffinity affinity =
      new WorkerAffinity(SHARD, links.reversed(), reclaimedLinks::add);

  @Test
  void backlogKeepsOnlyTheHomeWorkers() {
    reportOtherLeases(1);

    assertThat(listUsedIndexes()).containsExactly(4, 5, 6, 7);
  }

  @Test
  void workerWithASlotForEachShardIsNeverYielded() {
    reportOtherLeases(SHARD_COUNT);

    assertThat(listUsedIndexes()).hasSameSizeAs(links);
  }

  @Test
  void freeProbeReclaimsItsWholeRange() {
    reportOtherLeases(1);
    affinity.tick(SHARD_COUNT);
    assertThat(reclaimedLinks).hasSize(2);

    for (WorkerLink probed : List.copyOf(reclaimedLinks)) {
      sendMessage(probed, 1, probed.homeShard == 2 ? 0 : 9);
    }

    assertThat(listUsedIndexes()).containsExactly(4, 5, 6, 7, 8, 9, 10, 11);
  }

  @Test
  void shardWithoutAUsableHomeWorkerReclaimsAll() {
    reportOtherLeases(1);
    links.subList(4, 8).forEach(link -> sendMessage(link, 0, 9));

    affinity.tick(SHARD_COUNT);

    assertThat(listUsedIndexes()).hasSameSizeAs(links);
  }

  @Test
  void endOfTheBacklogReclaimsAll() {
    reportOtherLeases(1);

    IntStream.range(0, 4).forEach(_ -> affinity.tick(SHARD_COUNT));

    assertThat(listUsedIndexes()).hasSameSizeAs(links);
  }

  private void reportOtherLeases(int slotCount) {
    links.forEach(link -> sendMessage(link, slotCount, 0));
    affinity.tick(SHARD_COUNT);
    affinity.recordBacklog();
    links.forEach(link -> sendMessage(link, slotCount, 9));
  }

  private void sendMessage(WorkerLink link, int slotCount, int heldLeaseCount) {
    link.session.recordLimits(
        WorkRequest.newBuilder().setSlotCount(slotCount).setHeldLeaseCount(heldLeaseCount).build());
    affinity.recordMessage(link);
  }

  private List<Integer> listUsedIndexes() {
    return links.stream().filter(link -> !link.isYielded).map(links::indexOf).toList();
  }

  @SuppressWarnings("unchecked") // The sink is never called.
  private static WorkerLink createLink(int workerId) {
    Session.Sink<WorkResponse> sink = Reflection.newProxy(Session.Sink.class, (_, _, _) -> null);
    WorkerHello hello = WorkerHello.newBuilder().setWorkerId(workerId).build();
    WorkerLink link = new WorkerLink(new WorkerSession(hello, sink, () -> 0, 0), SHARD);
    link.isAdmitted = true;
    return link;
  }
}
