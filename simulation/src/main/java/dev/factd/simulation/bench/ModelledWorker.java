package dev.factd.simulation.bench;

import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;

import dev.factd.core.api.NodeApi;
import dev.factd.protocol.Lease;
import dev.factd.protocol.LeaseBatch;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.OutcomeBatch;
import dev.factd.protocol.Promotion;
import dev.factd.protocol.ReadRequest;
import dev.factd.protocol.ReadResponse;
import dev.factd.protocol.Result;
import dev.factd.protocol.ResultBatch;
import dev.factd.protocol.WorkRequest;
import dev.factd.protocol.WorkResponse;
import dev.factd.protocol.WorkerHello;
import dev.factd.simulation.client.Job;
import dev.factd.simulation.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.stream.Stream;

/** One SDK worker: its slots, its queue of leases, its result batches and its flow control. */
final class ModelledWorker {
  private static final int URGENT_PRIORITY = 2;
  private static final long TICK_NANOS = 10 * MILLISECOND;
  private static final long HEARTBEAT_NANOS = 75 * MILLISECOND;
  private static final long PREFETCH_NANOS = 20 * MILLISECOND;
  private static final long MAX_QUEUE_NANOS = 100 * MILLISECOND;

  private static final class Task {
    final FunctionRun function;
    final Connection connection;
    int priority;
    long queuedNanos;
    boolean isBlockingSlot;

    Task(FunctionRun function, Connection connection) {
      this.function = function;
      this.connection = connection;
      priority = function.lease.getPriority();
    }
  }

  private final VirtualRun run;
  private final Scheduler scheduler;
  private final int slotCount;
  private final List<Connection> connections = new ArrayList<>();
  private final Map<Job.Id, Task> tasks = new HashMap<>();
  private final PriorityQueue<Task> queue =
      new PriorityQueue<>(
          Comparator.<Task>comparingInt(task -> -task.priority)
              .thenComparingLong(task -> task.queuedNanos));
  private final int[] leaseCountsByShard;
  private final int[] peakCountsByShard;
  private int busySlotCount;
  private int capacityPerShard;
  private double meanComputeNanos = 1;
  private long lastFlushNanos;
  private boolean isFlushScheduled;

  ModelledWorker(VirtualRun run, int workerIndex, int slotCount) {
    this.run = run;
    this.scheduler = run.scheduler;
    this.slotCount = slotCount;
    leaseCountsByShard = new int[run.getTopology().getShardsCount()];
    peakCountsByShard = leaseCountsByShard.clone();
    WorkerHello.Builder hello =
        WorkerHello.newBuilder()
            .setWorkerName("worker-" + workerIndex)
            .setLeaseMs(run.getWorkload().workers().leaseMillis());
    run.getWorkload()
        .facts()
        .forEach(family -> hello.addFunctionsBuilder().setFunction(family.name()).setVersion(1));
    updateCapacity();
    for (int nodeId = 0; nodeId < run.cluster.getNodeCount(); nodeId++) {
      connections.add(new Connection(nodeId, hello.build()));
    }
    scheduler.schedule(scheduler.getRandom().nextLong(TICK_NANOS), this::runTick);
  }

  private void runTick() {
    updateCapacity();
    long nowNanos = scheduler.getTimeNanos();
    for (Task task :
        queue.stream().filter(each -> nowNanos - each.queuedNanos > MAX_QUEUE_NANOS).toList()) {
      queue.remove(task);
      task.connection.addResult(task, task.function.createRelease());
    }
    connections.forEach(Connection::sendHeartbeatIfDue);
    scheduler.schedule(TICK_NANOS, this::runTick);
  }

  /** The shards with work together get one lease for each slot, plus the prefetch. */
  private void updateCapacity() {
    IntSummaryStatistics peaks = Arrays.stream(peakCountsByShard).summaryStatistics();
    Arrays.setAll(peakCountsByShard, shard -> leaseCountsByShard[shard]);
    double targetCount =
        slotCount + Math.min(8192, (double) (slotCount * PREFETCH_NANOS) / meanComputeNanos);
    double evenCount = Math.min(targetCount, 6.0 * slotCount) / leaseCountsByShard.length;
    double busiestCount =
        peaks.getMax() * Math.min(2, targetCount / (double) Math.max(1, peaks.getSum()));
    capacityPerShard = (int) Math.ceil(Math.max(evenCount, busiestCount));
  }

  private void enqueueTask(Task task) {
    task.queuedNanos = scheduler.getTimeNanos();
    queue.add(task);
  }

  private void fillSlots() {
    while (busySlotCount < slotCount && !queue.isEmpty()) {
      busySlotCount++;
      runInSlot(queue.remove());
    }
  }

  private void runInSlot(Task task) {
    ReadRequest read = task.function.readInputs();
    if (read != null) {
      task.connection.unsent.addReads(read);
      task.isBlockingSlot = queue.isEmpty() || task.priority == URGENT_PRIORITY;
      busySlotCount -= task.isBlockingSlot ? 0 : 1;
      task.connection.flushWhenDue(task.isBlockingSlot);
      return;
    }
    long sleepNanos = task.function.startSleep();
    scheduler.schedule(
        sleepNanos,
        () -> {
          meanComputeNanos += ((double) Math.max(1, sleepNanos) - meanComputeNanos) / 256;
          task.connection.addResult(task, task.function.createResult());
          busySlotCount--;
          fillSlots();
        });
  }

  private void flushConnections() {
    isFlushScheduled = false;
    lastFlushNanos = scheduler.getTimeNanos();
    connections.stream().filter(Connection::hasUnsentItems).forEach(Connection::sendRequest);
  }

  private final class Connection {
    private final ModelledCluster.Stream<WorkRequest, WorkResponse> stream;
    private final WorkRequest.Builder unsent = WorkRequest.newBuilder();
    private final Map<Integer, ResultBatch.Builder> unsentResults = new TreeMap<>();
    private int leaseCount;
    private int sentCapacity;
    private long sentNanos;

    Connection(int nodeId, WorkerHello hello) {
      stream =
          run.cluster
          .new Stream<>(
              nodeId,
              NodeApi::openWorkSession,
              this::handleResponse,
              byteCount -> {
                run.counters.workerMessages.add(1);
                run.counters.workerBytes.add(byteCount);
              });
      unsent.setHello(hello);
      sendRequest();
    }

    private void handleResponse(WorkResponse response) {
      for (OutcomeBatch batch : response.getOutcomesList()) {
        for (int index = 0; index < batch.getCountersCount(); index++) {
          finishTask(
              new Job.Id(batch.getShard(), batch.getTerm(), batch.getCounters(index)),
              batch.getOutcomes(index),
              batch.getVersions(index));
        }
      }
      response.getReadsList().forEach(this::handleRead);
      response.getLeasesList().forEach(this::acceptLeases);
      for (Promotion promotion : response.getPromotionsList()) {
        Task task =
            tasks.get(
                new Job.Id(promotion.getShard(), promotion.getTerm(), promotion.getCounter()));
        if (task != null) {
          boolean isQueued = queue.remove(task);
          task.priority = URGENT_PRIORITY;
          if (isQueued) {
            queue.add(task);
          }
        }
      }
      fillSlots();
    }

    private void acceptLeases(LeaseBatch batch) {
      for (Lease lease : batch.getLeasesList()) {
        Task task = new Task(new FunctionRun(run, batch, lease), this);
        tasks.put(task.function.id, task);
        enqueueTask(task);
      }
      int shard = batch.getShard();
      leaseCount += batch.getLeasesCount();
      leaseCountsByShard[shard] += batch.getLeasesCount();
      peakCountsByShard[shard] = Math.max(peakCountsByShard[shard], leaseCountsByShard[shard]);
    }

    private void handleRead(ReadResponse read) {
      Job.Id id = new Job.Id(read.getShard(), read.getTerm(), read.getCounter());
      Task task = Objects.requireNonNull(tasks.get(id));
      task.function.addInputs(read.getInputsList());
      if (read.getOutcome() != Outcome.OUTCOME_ACCEPTED) {
        busySlotCount -= task.isBlockingSlot ? 1 : 0;
        finishTask(id, read.getOutcome(), 0);
      } else if (task.isBlockingSlot) {
        runInSlot(task);
      } else {
        queue.add(task);
      }
    }

    private void finishTask(Job.Id id, Outcome outcome, long version) {
      Objects.requireNonNull(tasks.remove(id)).function.recordOutcome(outcome, version);
      leaseCount--;
      leaseCountsByShard[id.shard()]--;
    }

    private void addResult(Task task, Result result) {
      Job.Id id = task.function.id;
      unsentResults
          .computeIfAbsent(
              id.shard(), shard -> ResultBatch.newBuilder().setShard(shard).setTerm(id.term()))
          .addResults(result);
      flushWhenDue(task.priority == URGENT_PRIORITY);
    }

    /** Results may wait while the slots have queued leases. */
    private void flushWhenDue(boolean isUrgent) {
      if (isUrgent) {
        sendRequest();
      } else if (!isFlushScheduled) {
        isFlushScheduled = true;
        long queuedNanos = (long) (queue.size() * meanComputeNanos / slotCount);
        long intervalNanos = Math.clamp(queuedNanos / 2, 2 * MILLISECOND, 5 * MILLISECOND);
        scheduler.schedule(
            lastFlushNanos + intervalNanos - scheduler.getTimeNanos(),
            ModelledWorker.this::flushConnections);
      }
    }

    private void sendHeartbeatIfDue() {
      boolean isCapacityTooLow =
          capacityPerShard > sentCapacity
              && leaseCount >= sentCapacity
              && busySlotCount < slotCount;
      boolean isCapacityTooHigh = capacityPerShard < sentCapacity / 2 && leaseCount == 0;
      if (isCapacityTooLow
          || isCapacityTooHigh
          || (leaseCount > 0 && scheduler.getTimeNanos() - sentNanos >= HEARTBEAT_NANOS)) {
        sendRequest();
      }
    }

    private boolean hasUnsentItems() {
      return !unsentResults.isEmpty() || unsent.getReadsCount() > 0;
    }

    private void sendRequest() {
      unsentResults.values().forEach(unsent::addResults);
      stream.sendRequest(unsent.setCapacityPerShard(capacityPerShard).build());
      unsentResults.clear();
      unsent.clear();
      sentCapacity = capacityPerShard;
      sentNanos = scheduler.getTimeNanos();
    }
  }
}
