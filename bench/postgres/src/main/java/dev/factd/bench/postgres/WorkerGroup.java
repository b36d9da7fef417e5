package dev.factd.bench.postgres;

import dev.factd.bench.timing.Sleeps;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.PriorityBlockingQueue;

/**
 * The equivalent of one worker process: a claim thread, a thread per slot and a commit thread.
 * Claims are prefetched and commits are asynchronous, so a slot never waits for a statement.
 */
final class WorkerGroup {
  private static final int BATCH_SIZE_PER_SLOT = 6;
  private static final int ZERO_COMPUTE_BATCH_SIZE = 1000;
  private static final int MAX_COMMIT_SIZE = 2000;
  private static final int LINGER_MILLIS = 10;

  private final PostgresCluster cluster;
  private final StaticGraph graph;
  private final boolean sleeps;
  private final int batchSize;

  // The claim thread bounds both queues. Inputs have lower ids than their dependents.
  private final BlockingQueue<Repair> readyRepairs =
      new PriorityBlockingQueue<>(MAX_COMMIT_SIZE, Comparator.comparingInt(repair -> repair.fact));
  private final BlockingQueue<Repair> computedRepairs = new LinkedBlockingQueue<>();

  WorkerGroup(PostgresCluster cluster, StaticGraph graph, boolean sleeps) {
    this.cluster = cluster;
    this.graph = graph;
    this.sleeps = sleeps;
    int slotCount = graph.workload.workers().computeSlotsPerProcess();
    batchSize = sleeps ? BATCH_SIZE_PER_SLOT * slotCount : ZERO_COMPUTE_BATCH_SIZE;
  }

  void startThreads(Tasks tasks, int partition) {
    tasks.startTask("claim", () -> runClaims(partition));
    tasks.startTask("commit", this::runCommits);
    for (int slot = 0; sleeps && slot < graph.workload.workers().computeSlotsPerProcess(); slot++) {
      tasks.startTask("slot", this::runSlot);
    }
  }

  private void runClaims(int partition) throws SQLException, InterruptedException {
    try (Session session = cluster.openSession()) {
      var scheduler =
          new ClaimScheduler(new RepairClient(session, graph), graph, partition, batchSize);
      while (true) {
        boolean isFull = readyRepairs.size() > batchSize || computedRepairs.size() > 4 * batchSize;
        List<Repair> repairs = isFull ? List.of() : scheduler.fetchRepairs(readyRepairs.size());
        repairs.forEach(sleeps ? readyRepairs::add : this::computeValue);
        Thread.sleep(repairs.isEmpty() ? 1 : 0);
      }
    }
  }

  private void runSlot() throws InterruptedException {
    while (true) {
      Repair repair = readyRepairs.take();
      long sleepNanos = graph.model.getFunction(repair.fact).computeSleepNanos(repair.fact);
      Sleeps.sleepUntil(System.nanoTime() + sleepNanos);
      computeValue(repair);
    }
  }

  private void computeValue(Repair repair) {
    repair.computeValue(graph);
    computedRepairs.add(repair);
  }

  private void runCommits() throws SQLException, InterruptedException {
    try (Session session = cluster.openSession()) {
      RepairClient client = new RepairClient(session, graph);
      while (true) {
        Thread.sleep(computedRepairs.size() < batchSize ? LINGER_MILLIS : 0);
        List<Repair> repairs = new ArrayList<>();
        if (computedRepairs.drainTo(repairs, MAX_COMMIT_SIZE) > 0) {
          client.commitRepairs(repairs);
        }
      }
    }
  }
}
