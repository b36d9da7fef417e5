package dev.factd.bench.postgres;

import dev.factd.bench.graph.Family;
import dev.factd.bench.workload.Workload;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Chooses what one worker group claims, and holds the leases that wait for STALE inputs. Owned by
 * the group's claim thread.
 *
 * <p>With a long queue, a group claims from its own partition, which avoids row lock waits, and
 * from the earliest family first, so that background writes do not block a storm's last facts. With
 * a short queue, it claims from all partitions in one statement.
 */
final class ClaimScheduler {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final class FamilyState {
    final Family family;
    final List<Repair> blockedRepairs = new ArrayList<>();

    /** A keyset cursor, so that a claim does not rescan dead rows. */
    int nextId;

    long nextPollNanos = System.nanoTime();

    FamilyState(Family family) {
      this.family = family;
      nextId = family.firstId();
    }
  }

  private final RepairClient client;
  private final Workload.Workers workers;
  private final int partition;
  private final int batchSize;
  private final List<FamilyState> families;
  private boolean isQueueLong;
  private long nextPollNanos = System.nanoTime();
  private long nextRetryNanos = System.nanoTime();

  ClaimScheduler(RepairClient client, StaticGraph graph, int partition, int batchSize) {
    this.client = client;
    this.partition = partition;
    this.batchSize = batchSize;
    workers = graph.workload.workers();
    families =
        graph.model.getFunctions().stream()
            .map(function -> new FamilyState(function.getFamily()))
            .toList();
  }

  /**
   * Returns repairs that have all their inputs. {@code backlogCount} earlier ones wait for a slot.
   */
  List<Repair> fetchRepairs(int backlogCount) throws SQLException {
    List<Repair> repairs = new ArrayList<>(claimRepairs(backlogCount));
    if (System.nanoTime() >= nextRetryNanos) {
      nextRetryNanos = System.nanoTime() + POLL_INTERVAL_NANOS / 2;
      for (FamilyState state : families) {
        repairs.addAll(state.blockedRepairs);
        state.blockedRepairs.clear();
      }
    }
    if (repairs.isEmpty()) {
      return repairs;
    }
    client.readInputs(repairs);
    List<Repair> readyRepairs = new ArrayList<>();
    for (Repair repair : repairs) {
      (repair.hasAllInputs() ? readyRepairs : findFamily(repair.fact).blockedRepairs).add(repair);
    }
    return readyRepairs;
  }

  private List<Repair> claimRepairs(int backlogCount) throws SQLException {
    List<Repair> repairs = new ArrayList<>();
    int endId = 0;
    for (FamilyState state : families) {
      // Families before a blocked one stay claimable, so the inputs of its repairs make progress.
      if (state.blockedRepairs.size() >= 2 * batchSize) {
        break;
      }
      endId = state.family.getEndId();
      // A partial batch continues with the next family, so background writes cannot starve it.
      if (isQueueLong && repairs.size() < batchSize) {
        repairs.addAll(claimFromPartition(state));
      }
    }
    boolean hasIdleSlots = repairs.isEmpty() && backlogCount < workers.computeSlotsPerProcess();
    return hasIdleSlots && System.nanoTime() >= nextPollNanos
        ? claimFromAllPartitions(endId)
        : repairs;
  }

  private List<Repair> claimFromAllPartitions(int endId) throws SQLException {
    int maxCount = 2 * workers.computeSlotsPerProcess();
    List<Repair> repairs =
        client.claimRepairs(
            new RepairClient.Range(0, endId, 1, 0), maxCount, workers.leaseMillis());
    isQueueLong = repairs.size() == maxCount;
    nextPollNanos = System.nanoTime() + (isQueueLong ? 0 : POLL_INTERVAL_NANOS);
    return repairs;
  }

  private List<Repair> claimFromPartition(FamilyState state) throws SQLException {
    if (System.nanoTime() < state.nextPollNanos) {
      return List.of();
    }
    var range =
        new RepairClient.Range(
            state.nextId, state.family.getEndId(), workers.processCount(), partition);
    List<Repair> repairs = client.claimRepairs(range, batchSize, workers.leaseMillis());
    if (repairs.size() == batchSize) {
      state.nextId = repairs.stream().mapToInt(repair -> repair.fact).max().orElseThrow() + 1;
    } else {
      state.nextId = state.family.firstId();
      state.nextPollNanos = System.nanoTime() + 5 * POLL_INTERVAL_NANOS;
    }
    return repairs;
  }

  private FamilyState findFamily(int fact) {
    return families.stream()
        .filter(state -> fact < state.family.getEndId())
        .findFirst()
        .orElseThrow();
  }
}
