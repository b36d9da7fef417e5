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
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.stream.Stream;

/** One SDK worker: its slots, its queue of leases, and its result batches. */
final class ModelledWorker {
  private static final int URGENT_PRIORITY = 2;
  private static final long TICK_NANOS = 20 * MILLISECOND;
  private static final long MAX_FLUSH_INTERVAL_NANOS = 50 * MILLISECOND;
  private static final long HEARTBEAT_NANOS = 75 * MILLISECOND;
  private static final long MIN_FLUSH_INTERVAL_NANOS = 2 * MILLISECOND;
  private static final long MAX_QUEUE_NANOS = 100 * MILLISECOND;

  private static final class Task {
    final FunctionRun function;
    final Connection connection;
    int priority;
    long receivedNanos;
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
              .thenComparingLong(task -> task.receivedNanos));
  private int busySlotCount;
  private int heldLeaseCount;
  private int unflushedCount;
  private long slotFreedNanos;
  private boolean isSaturated;
  private long lastFlushNanos;
  private boolean isFlushScheduled;

  ModelledWorker(VirtualRun run, int workerIndex, int slotCount) {
    this.run = run;
    this.scheduler = run.scheduler;
    this.slotCount = slotCount;

    WorkerHello.Builder hello =
        WorkerHello.newBuilder()
            .setWorkerName("worker-" + workerIndex)
            .setHasIndependentHeartbeats(true)
            .setLeaseMs(run.getWorkload().workers().leaseMillis());
    run.getWorkload()
        .facts()
        .forEach(family -> hello.addFunctionsBuilder().setFunction(family.name()).setVersion(1));
    for (int nodeId = 0; nodeId < run.cluster.getNodeCount(); nodeId++) {
      connections.add(new Connection(nodeId, hello.build()));
    }
    scheduler.schedule(scheduler.getRandom().nextLong(TICK_NANOS), this::runTick);
  }

  private void runTick() {
    long cutoffNanos = scheduler.getTimeNanos() - MAX_QUEUE_NANOS;
    if (slotFreedNanos < cutoffNanos) {
      for (Task task : queue.stream().filter(each -> each.receivedNanos < cutoffNanos).toList()) {
        setSaturated(true);
        queue.remove(task);
        task.connection.addResult(task, task.function.createRelease());
      }
    }
    if (isSaturated
        || scheduler.getTimeNanos() - lastFlushNanos >= MAX_FLUSH_INTERVAL_NANOS - TICK_NANOS / 2) {
      flushConnections();
    }
    connections.forEach(Connection::sendHeartbeatIfDue);
    scheduler.schedule(TICK_NANOS, this::runTick);
  }

  private void setSaturated(boolean isNowSaturated) {
    if (isSaturated != isNowSaturated) {
      isSaturated = isNowSaturated;
      for (Connection connection : connections) {
        connection.unsent.setSlotCount(isSaturated ? 0 : slotCount);
        connection.sendRequest();
      }
    }
  }

  private void enqueueTask(Task task) {
    task.receivedNanos = scheduler.getTimeNanos();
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
          slotFreedNanos = scheduler.getTimeNanos();
          task.connection.addResult(task, task.function.createResult());
          busySlotCount--;
          fillSlots();
          setSaturated(isSaturated && heldLeaseCount >= slotCount);
        });
  }

  private void flushConnections() {
    isFlushScheduled = false;
    unflushedCount = 0;
    lastFlushNanos = scheduler.getTimeNanos();
    connections.stream().filter(Connection::hasUnsentItems).forEach(Connection::sendRequest);
  }

  private final class Connection {
    private final ModelledCluster.Stream<WorkRequest, WorkResponse> stream;
    private final WorkRequest.Builder unsent = WorkRequest.newBuilder();
    private final Map<Task, Result> unsentResults = new LinkedHashMap<>();
    private int leaseCount;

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
      unsent.setHello(hello).setSlotCount(slotCount);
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
          } else if (hasUnsentItems()) {
            sendRequest();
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
      leaseCount += batch.getLeasesCount();
      heldLeaseCount += batch.getLeasesCount();
    }

    private void handleRead(ReadResponse read) {
      Job.Id id = new Job.Id(read.getShard(), read.getTerm(), read.getCounter());
      Task task = Objects.requireNonNull(tasks.get(id));
      task.function.addInputs(read.getInputsList());
      if (read.getOutcome() != Outcome.OUTCOME_ACCEPTED) {
        busySlotCount -= task.isBlockingSlot ? 1 : 0;
        heldLeaseCount--;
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
    }

    private void addResult(Task task, Result result) {
      heldLeaseCount--;
      unsentResults.put(task, result);
      flushWhenDue(task.priority == URGENT_PRIORITY);
    }

    /** Results wait until they outnumber the queued leases, or for the next tick. */
    private void flushWhenDue(boolean isUrgent) {
      if (isUrgent) {
        sendRequest();
      } else if (++unflushedCount >= queue.size() && !isFlushScheduled) {
        isFlushScheduled = true;
        scheduler.schedule(
            lastFlushNanos + MIN_FLUSH_INTERVAL_NANOS - scheduler.getTimeNanos(),
            ModelledWorker.this::flushConnections);
      }
    }

    private void sendHeartbeatIfDue() {
      if (leaseCount > 0 && scheduler.getTimeNanos() - sentNanos >= HEARTBEAT_NANOS) {
        sendRequest();
      }
    }

    private boolean hasUnsentItems() {
      return !unsentResults.isEmpty() || unsent.getReadsCount() > 0;
    }

    private void sendRequest() {
      Map<Integer, ResultBatch.Builder> batches = new TreeMap<>();
      unsentResults.forEach(
          (task, result) -> {
            Job.Id id = task.function.id;
            long heldMicros = (scheduler.getTimeNanos() - task.receivedNanos) / 1000;
            batches
                .computeIfAbsent(
                    id.shard(),
                    shard -> ResultBatch.newBuilder().setShard(shard).setTerm(id.term()))
                .addResults(result.toBuilder().setHeldMicros(heldMicros));
          });
      batches.values().forEach(unsent::addResults);
      stream.sendRequest(unsent.setHeldLeaseCount(heldLeaseCount).build());
      unsentResults.clear();
      unsent.clear();
      sentNanos = scheduler.getTimeNanos();
    }
  }
}
