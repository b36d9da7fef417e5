package dev.factd.core.repair;

import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.FactStore;
import dev.factd.core.fact.InputRef;
import dev.factd.core.inspect.RepairView;
import dev.factd.core.inspect.RunReads;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.memory.HeapBudgets;
import dev.factd.core.repair.index.DependencyIndex;
import dev.factd.core.repair.index.StaleFinder;
import dev.factd.core.repair.input.InputPublisher;
import dev.factd.core.repair.input.InputResolver;
import dev.factd.core.repair.input.InputSubscriber;
import dev.factd.core.repair.worker.CrashBackoff;
import dev.factd.core.repair.worker.FunctionState;
import dev.factd.core.repair.worker.WorkerPool;
import dev.factd.core.repair.worker.WorkerSession;
import dev.factd.core.table.KeyHash;
import dev.factd.core.wire.PublicationSchedule;
import dev.factd.core.wire.RepairReport;
import dev.factd.core.wire.ShardMessage;
import dev.factd.protocol.LeaderStatus;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.ReadRequest;
import dev.factd.protocol.ResultBatch;
import dev.factd.protocol.RunStart;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The repair engine of one shard in one term of leadership. It finds stale facts, leases them and
 * commits their results. Its state is in memory only, and it runs on the shard loop.
 */
public final class ShardRepairs {
  private static final int TICKS_PER_LEASE_CHECK = 5;
  private static final int NEARLY_IDLE_TASK_COUNT = 100;

  private final LeaderTerm term;
  private final RepairHost host;
  private final TaskQueue queue = new TaskQueue();
  private final DependencyIndex index;
  private final CauseTable causes;
  private final WorkerPool workers;
  private final RunHistory runs;
  private final TaskTable tasks;
  private final LeaseTable leases;
  private final Definitions definitions;
  private final StaleFinder finder;
  private final TaskLimiter taskLimiter;
  private final InputSubscriber subscriber;
  private final InputPublisher publisher;
  private final BlockedBatches blockedBatches;
  private final InputWaits waits;
  private final CycleDetector cycles;
  private final StarvedTasks starvedTasks;
  private final LeaseReads reads;
  private final CommitWriter commits;
  private final ResultValidator results;
  private final TaskStarter starter;
  private final Scheduler scheduler;
  private final Sweeper sweeper;
  private final SegmentCollector segmentCollector;
  private long tickCount;
  private boolean wasOutboxFull;
  private long stalledWorkerCount;
  private volatile int staleCount;
  private volatile int functionCount;

  public ShardRepairs(LeaderTerm term, RepairHost host, CrashBackoff crashBackoff) {
    this.term = term;
    this.host = host;
    Callbacks callbacks = new Callbacks();
    HeapBudgets budgets = host.getMemoryAdmission().getBudgets();
    index = new DependencyIndex(term);
    causes = new CauseTable(term, budgets::getTaskShare);
    workers = new WorkerPool(term, host::getShardCount, callbacks::onWorkersChange);
    runs = new RunHistory(term, index, host.getMemoryAdmission());
    tasks =
        new TaskTable(
            term, causes, queue, workers, index, runs, host.getMemoryAdmission(), callbacks);
    RunAdmission runAdmission = new RunAdmission(host.getMemoryAdmission());
    leases = new LeaseTable(term, tasks, workers, crashBackoff, runAdmission, budgets);
    finder = new StaleFinder(term, index, callbacks);
    InputResolver resolver = new InputResolver(term, host, index, host.getMemoryAdmission());
    subscriber = new InputSubscriber(term, host, resolver, budgets);
    publisher = new InputPublisher(term, host, host, tasks);
    taskLimiter =
        new TaskLimiter(term, tasks, finder, budgets, subscriber, publisher::hasSubscribers);
    definitions = new Definitions(term, host, tasks, taskLimiter, leases, index);
    blockedBatches =
        new BlockedBatches(term, subscriber, resolver, index, runAdmission, taskLimiter);
    waits = new InputWaits(term, tasks, subscriber, blockedBatches, taskLimiter);
    starvedTasks =
        new StarvedTasks(term, tasks, leases, resolver, host::getShardCount, callbacks::isStalled);
    cycles = new CycleDetector(term, host, tasks, waits, publisher::hasSubscribers);
    reads = new LeaseReads(term, tasks, leases, resolver, subscriber, runAdmission);
    commits = new CommitWriter(term, index, host.getMemoryAdmission());
    results = new ResultValidator(term, tasks, leases, workers, commits);
    starter =
        new TaskStarter(
            term, queue, tasks, definitions, resolver, waits, cycles, workers, leases, commits);
    scheduler = new Scheduler(term, host, queue, workers, leases, starter);
    sweeper = new Sweeper(term, host, finder, definitions, tasks, leases);
    segmentCollector = new SegmentCollector(term, index, runs);
  }

  /** Passes the events of each part on to the parts that are built on it. */
  private final class Callbacks implements TaskTable.Listener, StaleFinder.Listener {
    void onWorkersChange(FunctionState function) {
      if (function.getWorkerCount() > 0) {
        tasks.onWorkerAvailable(function);
        taskLimiter.onWorkerAvailable(function.getName());
      }
      scheduler.requestStep();
    }

    @Override
    public int getReadCount(long factHash) {
      return host.getReadCount(factHash);
    }

    @Override
    public void onTaskQueued() {
      scheduler.requestStep();
    }

    @Override
    public void onStatusChange(long factHash) {
      publisher.onStatusChange(factHash);
    }

    @Override
    public void onLeaseAwaited(Task task) {
      leases.promote(task);
    }

    @Override
    public void onWaitEnd(Task task) {
      waits.onWaitEnd(task);
    }

    @Override
    public void onTaskRequested(Task task) {
      cycles.onTaskRequested(task);
    }

    @Override
    public void onCauseRequested(Task task, long minRevision) {
      waits.confirmCause(task, minRevision);
    }

    @Override
    public boolean isStalled(Task task) {
      return task.state == Task.State.LEASED
          ? leases.getLease(task).offer.getWorker().isStalled()
          : host.isOutboxFull() || task.function.areAllWorkersStalled();
    }

    @Override
    public void onMiss(Task task) {
      starvedTasks.recordMiss(task);
    }

    @Override
    public void onMissesCleared(Task task) {
      starvedTasks.clearMisses(task);
    }

    @Override
    public void onDefinitionChange(long factHash) {
      definitions.applyDefinitionChange(factHash);
    }

    @Override
    public void onFunctionChange() {
      List.copyOf(workers.getFunctions()).forEach(workers::refreshFunction);
    }

    @Override
    public boolean recheckTask(long factHash, long changedHash) {
      Task task = tasks.get(factHash);
      if (task != null) {
        starvedTasks.recordChange(
            task, !CauseTable.isKey(changedHash) || causes.getCause(changedHash).isChurning);
        tasks.dropStaleAttempt(task);
        tasks.recordChange(task, changedHash);
        waits.recordChange(task);
        // Writes to the task's own cause are held instead.
        if (task.state == Task.State.LEASED && changedHash != task.cause.keyHash) {
          leases.preemptIfSuperseded(task);
        }
      }
      return task != null;
    }

    @Override
    public void checkFact(FactRecord record, long suspectHash) {
      // A scan stands for changes that the finder has not searched for, as that of a function.
      Task task = tasks.get(record.getHash());
      if (task != null) {
        waits.recordChange(task);
      }
      taskLimiter.checkFact(record, suspectHash);
    }

    @Override
    public void indexAttempt(long factHash) {
      Task task = tasks.get(factHash);
      if (task != null) {
        tasks.indexAttempt(task);
        blockedBatches.indexTask(task);
      }
    }
  }

  public Definitions getDefinitions() {
    return definitions;
  }

  public StaleFinder getFinder() {
    return finder;
  }

  public DependencyIndex getIndex() {
    return index;
  }

  /** Answers the reads that the end of the term leaves unanswered. */
  public void stop() {
    leases.copyAll().forEach(lease -> lease.refusePendingRead(Outcome.OUTCOME_NOT_LEADER));
    taskLimiter.stop();
  }

  public void tick(long now) {
    finder.tick();
    taskLimiter.tick(now);
    tasks.tick(now);
    if (++tickCount % TICKS_PER_LEASE_CHECK == 0) {
      workers.tick(now);
      leases.checkLeases(now);
      reads.checkTimeouts(now);
      publishStalls();
    }
    reads.resumePausedReads();
    subscriber.tick(now);
    waits.tick(now);
    cycles.tick(now);
    segmentCollector.dropSegments();
    sweeper.tick(now);
    queue.startInterval(leases.getCount());
    scheduler.requestStep();
    causes.dropExpiredCauses(now);
    RepairReport.Builder report = causes.createReport(now);
    starvedTasks.tick(now, report);
    if ((report.getRunningKeyHashesCount() > 0 || report.hasClosureHold())
        && !host.isOutboxFull()) {
      host.sendRepairReport(report.build());
    }
    staleCount = tasks.getAll().size();
    functionCount = workers.getFunctions().size();
  }

  /**
   * Tells the readers of this shard's stale facts when their repairs may have stalled or resumed.
   */
  private void publishStalls() {
    long stalledCount = workers.countStalledWorkers();
    if (wasOutboxFull != host.isOutboxFull() || stalledWorkerCount != stalledCount) {
      wasOutboxFull = host.isOutboxFull();
      stalledWorkerCount = stalledCount;
      publisher.refreshStatuses();
    }
  }

  public void onRevision(long revision, long[] changedHashes) {
    finder.onRevision(revision, changedHashes);
    publisher.onRevision();
  }

  public void onEvidenceReset() {
    finder.startScan();
    publisher.onRevision();
  }

  public void onShardMapChange() {
    subscriber.moveRequests();
  }

  public void onLeaderChange(int otherShard) {
    subscriber.onLeaderChange(otherShard);
  }

  public void onFactApplied(long factHash) {
    tasks.onFactApplied(factHash);
    publisher.onStatusChange(factHash);
  }

  public void receiveMessage(ShardMessage message) {
    switch (message.getKind()) {
      case SHARD_MESSAGE_KIND_REQUESTS -> publisher.receiveRequests(message);
      case SHARD_MESSAGE_KIND_UPDATES -> subscriber.receiveUpdates(message);
      default -> message.getProbesList().forEach(cycles::receiveProbe);
    }
  }

  public void receiveSchedule(PublicationSchedule schedule) {
    causes.applySchedule(schedule);
  }

  public void addWorker(WorkerSession session) {
    if (!workers.hasWorker(session)) {
      workers.addWorker(session);
      admitWorker(session);
    }
  }

  /** A barrier that started before the stream arrived must not grant leases on it. */
  private void admitWorker(WorkerSession session) {
    if (workers.hasWorker(session)) {
      long startNanos = term.loop().getNanoTime();
      host.confirmLeadership(
          () -> {
            workers.admitWorker(session);
            scheduler.recordConfirmation(startNanos);
          },
          () -> term.loop().execute(() -> admitWorker(session)));
    }
  }

  public void removeWorker(WorkerSession session) {
    leases.revokeAll(session);
    workers.removeWorker(session);
  }

  public void onCapacityChange(WorkerSession session) {
    workers.refreshWorker(session, term.loop().getNanoTime());
    scheduler.requestStep();
  }

  /** Call only after a barrier and a leadership check that started after {@code arrivalNanos}. */
  public void receiveResults(WorkerSession session, ResultBatch batch, long arrivalNanos) {
    workers.refreshWorker(session, arrivalNanos);
    results.receiveResults(session, batch, arrivalNanos);
    scheduler.recordConfirmation(arrivalNanos);
  }

  /** Ends the leases of results that were not admitted, and whose values have been removed. */
  public void discardResults(ResultBatch batch, int maxValueBytes) {
    results.discardResults(batch, maxValueBytes);
  }

  public void receiveStart(WorkerSession session, RunStart start) {
    long now = term.loop().getNanoTime();
    ActiveLease lease = leases.findLive(start.getTerm(), start.getCounter(), now);
    if (lease != null && lease.offer.getSession().equals(session)) {
      lease.recordStart(now);
    }
  }

  public void receiveRead(WorkerSession session, ReadRequest request) {
    reads.receiveRead(session, request);
  }

  /** Makes sure that a stale fact that was read has a repair, and returns its failure, if any. */
  public @Nullable String reportStaleRead(FactRecord record) {
    Task task = taskLimiter.checkReadFact(record);
    if (task == null) {
      return null;
    }
    tasks.recordRead(task);
    return task.getFailure();
  }

  /** Adds {@code delta} to the number of waiters of a fact. It has priority while it has any. */
  public void updateWaiterCount(long factHash, int delta) {
    tasks.updateWaiterCount(factHash, delta);
  }

  /** Whether a delay of the fact's write would delay a lookup, or leave a slot idle. */
  public boolean isWriteUrgent(long factHash) {
    return tasks.isAwaited(factHash) || (!hasBacklog() && publisher.hasSubscribers(factHash));
  }

  /** Whether more repairs could start than the workers or this leader can take. */
  public boolean hasBacklog() {
    return scheduler.hasBacklog();
  }

  public boolean isNearlyIdle() {
    return !finder.isScanning()
        && leases.getCount() + term.log().getPendingCount() < NEARLY_IDLE_TASK_COUNT
        && (!hasBacklog() || staleCount < NEARLY_IDLE_TASK_COUNT);
  }

  public boolean hasRoomForFunctions(List<String> names) {
    return workers.hasRoomForFunctions(names);
  }

  /** Returns the number of stale facts at the last tick. Any thread may call it. */
  public int getStaleCount() {
    return staleCount;
  }

  /** Returns the number of known functions at the last tick. Any thread may call it. */
  public int getFunctionCount() {
    return functionCount;
  }

  public boolean hasTasks() {
    return !tasks.getAll().isEmpty();
  }

  private boolean mayLackTasks() {
    return finder.isScanning() || finder.hasSkippedFacts();
  }

  /** See {@link RepairView#getRunReads}. */
  public RunReads getRunReads(FactRecord record) {
    Task task = tasks.get(record.getHash());
    if (task == null) {
      return mayLackTasks() ? runs.readFromRecord(record) : RunReads.NONE;
    }
    return task.state == Task.State.LEASED
        ? runs.getReads(leases.getLease(task))
        : runs.getReads(task.hash);
  }

  /** See {@link RepairView#findValidatedRevision}. A hash does not determine the shard. */
  public OptionalLong findValidatedRevision(long factHash) {
    return IntStream.range(0, host.getShardCount())
        .mapToObj(shard -> findLocalCopy(shard, factHash))
        .filter(Objects::nonNull)
        .mapToLong(FactRecord::getValidatedRevision)
        .max();
  }

  /** Omits a copy that a split has left in the parent shard, since it gets no further commit. */
  private @Nullable FactRecord findLocalCopy(int shard, long factHash) {
    FactStore store = host.getLocalStore(shard);
    FactRecord copy = store == null ? null : store.getCopy(factHash);
    return copy != null
            && host.getShard(InputRef.of(KeyHash.FACT, copy.getKey().toByteArray())) == shard
        ? copy
        : null;
  }

  /** See {@link RepairView#hasAllReplicas}. */
  public boolean hasAllReplicas() {
    return IntStream.range(0, host.getShardCount())
        .allMatch(shard -> host.getLocalStore(shard) != null);
  }

  /** See {@link RepairView#getReplicaVersions}. */
  public Map<Integer, Long> getReplicaVersions() {
    Map<Integer, Long> versions = new HashMap<>();
    for (int shard = 0; shard < host.getShardCount(); shard++) {
      FactStore store = host.getLocalStore(shard);
      if (store != null) {
        versions.put(shard, store.getOutbox().getLastVersion());
      }
    }
    return versions;
  }

  /** See {@link RepairView#pollInputVersions}. */
  public Map<Integer, Long> pollInputVersions(long factHash) {
    Task task = tasks.get(factHash);
    if (task == null || task.inputWait == null) {
      return Map.of();
    }
    int shard = task.inputWait.getBlocker().getShard();
    return Map.of(shard, subscriber.pollPublishedVersion(shard));
  }

  /** See {@link RepairView#copyRunHashes}. */
  public LongArrayList copyRunHashes() {
    LongArrayList hashes = runs.copyHashes();
    for (ActiveLease lease : leases.copyAll()) {
      if (lease.task.record == null || !lease.task.record.hasValue()) {
        hashes.add(lease.task.hash);
      }
    }
    return hashes;
  }

  public LongArrayList copyRepairHashes() {
    return tasks.copyHashes();
  }

  /** {@code blockingSubscription} is empty unless the outbox is full. */
  public RepairView.@Nullable Repair findRepair(long factHash, String blockingSubscription) {
    Task task = tasks.get(factHash);
    if (task != null) {
      return RepairDescriber.describeTask(task, leases, blockingSubscription);
    }
    FactRecord record = finder.hasSkippedFacts() ? term.log().getLatest(factHash) : null;
    return record == null || term.store().isCurrent(record)
        ? null
        : RepairDescriber.describeSkippedFact(workers.getFunction(record.getFunction()));
  }

  public void fillStatus(LeaderStatus.Builder status) {
    status
        .setStaleCount(
            tasks.getAll().size() + term.log().countPending(hash -> tasks.get(hash) == null))
        // No leader counts the facts that a split has frozen.
        .setIsScanning(mayLackTasks() || term.store().getSplitState().isHandingOff())
        .setScannedRevision(finder.getProcessedRevision())
        .setLeaseCount(leases.getCount())
        .setCutoffCount(starter.getCutoffCount())
        .setUndefinedInputCount(waits.countTasksWithUndefinedInput());
    commits.fillStatus(status);
    starvedTasks.fillStatus(status);
    results.fillStatus(status);
    RepairDescriber.addFunctions(status, tasks, workers, term.loop().getNanoTime());
  }
}
