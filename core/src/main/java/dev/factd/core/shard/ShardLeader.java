package dev.factd.core.shard;

import dev.factd.consensus.StateMachine;
import dev.factd.core.api.CoalescedTask;
import dev.factd.core.api.EventLoop;
import dev.factd.core.fact.Closure;
import dev.factd.core.fact.ClosureBuilder;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.FactStore;
import dev.factd.core.fact.RecordEncoder;
import dev.factd.core.inspect.FactInspector;
import dev.factd.core.inspect.RepairStatistics;
import dev.factd.core.log.LeaderLog;
import dev.factd.core.log.TermLoop;
import dev.factd.core.lookup.LeaderLookups;
import dev.factd.core.notice.NoticeDelivery;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.root.LeaderDirectory;
import dev.factd.core.table.ByteWriter;
import dev.factd.core.wire.PeerMessage;
import dev.factd.core.wire.PublicationSchedule;
import dev.factd.core.wire.RepairReport;
import dev.factd.core.wire.ShardMessage;
import dev.factd.protocol.FunctionStatus;
import dev.factd.protocol.LeaderStatus;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.ReadRequest;
import dev.factd.protocol.Result;
import dev.factd.protocol.ResultBatch;
import dev.factd.protocol.WorkResponse;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * One term of a shard's leadership. It connects the parts that find, schedule, lease, commit and
 * announce repairs. Their state is in memory only, and they all run on the shard loop.
 */
public final class ShardLeader implements LeaderLog.Listener {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final int NEARLY_IDLE_TASK_COUNT = 100;
  private static final int MAX_STATUS_TASK_COUNT = 256;

  final ShardReplica replica;
  final int shard;
  final long term;
  final EventLoop loop;
  final TermLoop termLoop;
  final RepairStatistics statistics;
  final EvidenceTable evidence;
  final FactStore store;
  final SplittableRandom random;
  final ByteWriter writer = new ByteWriter();
  final ClosureBuilder closureBuilder = new ClosureBuilder();
  final RepairQueue queue = new RepairQueue();
  final LeaderLog log;
  final RecordEncoder encoder;
  final TaskTable tasks;
  final StaleFinder finder;
  final HintWaits hintWaits;
  final Definitions definitions;
  final WorkerPool workers;
  final Scheduler scheduler;
  final ShardMail mail;
  final InputResolver inputs;
  final WatchServer watchers;
  final CycleDetector cycles;
  final LeaseTable leases;
  final LeaseReads reads;
  final Committer commits;
  final LeaderLookups lookups;
  final NoticeDelivery delivery;
  final FactInspector inspector;
  final RequestServer requests;
  final ResultQueue results;
  private final Sweeper sweeper;
  private long tickNanos;

  ShardLeader(ShardReplica replica, FactStore store, long term, long randomSeed) {
    this.replica = replica;
    this.shard = replica.shard;
    this.term = term;
    this.loop = replica.loop;
    this.evidence = replica.host.getEvidence();
    this.store = store;
    this.random = new SplittableRandom(randomSeed);
    this.tickNanos = loop.getNanoTime();
    termLoop = new TermLoop(loop);
    statistics = new RepairStatistics(tickNanos);
    log =
        new LeaderLog(
            shard,
            term,
            termLoop,
            store,
            payload -> replica.getGroup().append(term, payload),
            this);
    encoder = new RecordEncoder(store.getDictionary(), word -> log.openEntry().addWord(word));
    tasks = new TaskTable(this);
    hintWaits = new HintWaits(tickNanos);
    finder = new StaleFinder(this);
    definitions = new Definitions(this);
    workers = new WorkerPool(this);
    scheduler = new Scheduler(this);
    mail = new ShardMail(this);
    inputs = new InputResolver(this);
    watchers = new WatchServer(this);
    cycles = new CycleDetector(this);
    leases = new LeaseTable(this);
    reads = new LeaseReads(this);
    commits = new Committer(this);
    lookups = new LeaderLookups(loop, store, new LookupAdapter(this));
    delivery =
        new NoticeDelivery(
            shard,
            termLoop,
            log,
            store.getOutbox(),
            replica.host.getConfig().outboxQuotaBytes(),
            replica.host.getConsumers(),
            this::getFlushIntervalNanos,
            (onConfirmed, onRefused) ->
                replica.runAsConfirmedLeader(_ -> onConfirmed.run(), _ -> onRefused.run()));
    inspector = new FactInspector(shard, termLoop, evidence, store, log, new EngineView(this));
    requests = new RequestServer(this);
    results = new ResultQueue(this);
    sweeper = new Sweeper(this);
  }

  void start() {
    replica.host.getWorkerSessions().forEach(workers::addWorker);
    delivery.start();
    finder.startScan();
    schedule(TICK_NANOS, this::tick);
    awaitFirstBarrier();
  }

  private void awaitFirstBarrier() {
    replica.runAsConfirmedLeader(
        _ -> definitions.onBarrier(),
        _ -> execute(() -> schedule(TICK_NANOS, this::awaitFirstBarrier)));
  }

  void stop() {
    termLoop.stop();
    log.stop();
    results.stop();
    lookups.stop();
    inspector.stop();
    leases.copyAll().forEach(lease -> reads.abortRead(lease, Outcome.OUTCOME_NOT_LEADER));
    store.getSegments().clearPending();
  }

  /** Runs {@code action} later on the shard loop, unless the term has ended by then. */
  void execute(Runnable action) {
    termLoop.execute(action);
  }

  void schedule(long delayNanos, Runnable action) {
    termLoop.schedule(delayNanos, action);
  }

  /** Returns a task on the shard loop that does nothing once the term has ended. */
  CoalescedTask createCoalescedTask(Runnable action) {
    return new CoalescedTask(termLoop, action);
  }

  /** Returns the record's whole closure. {@code closureBuilder} must be empty. */
  Closure expandClosure(FactRecord record) {
    record.addClosureTo(closureBuilder);
    return closureBuilder.takeClosure();
  }

  /** Returns the time of the last tick, for uses that need no better. */
  long getTickNanos() {
    return tickNanos;
  }

  /** Returns how long a message may wait for others, which is 0 on a fast network. */
  long getFlushIntervalNanos() {
    return replica.host.getBarrier().getPacing().getFlushIntervalNanos();
  }

  private void tick() {
    long now = loop.getNanoTime();
    tickNanos = now;
    finder.tick();
    tasks.tick(now);
    workers.removeUnusedFunctions();
    leases.tick(now);
    inputs.tick(now);
    watchers.tick(now);
    lookups.tick(now);
    sweeper.tick(now);
    scheduler.tick();
    RepairReport report = queue.createReport();
    if (report.getCausesCount() > 0) {
      replica.host.sendToLeader(
          LeaderDirectory.ROOT_GROUP, PeerMessage.newBuilder().setRepairReport(report).build());
    }
    schedule(TICK_NANOS, this::tick);
  }

  @Override
  public boolean isAwaited(long hash) {
    return lookups.hasWaiters(hash) || watchers.isAwaited(hash);
  }

  @Override
  public boolean hasBacklog() {
    return scheduler.hasBacklog();
  }

  @Override
  public void onFactApplied(long hash) {
    watchers.onStatusChange(hash);
    lookups.onFactChange(hash);
  }

  @Override
  public void onEntryApplied() {
    delivery.onEntryApplied();
  }

  public void onRevision(long revision, long[] changedHashes) {
    finder.onRevision(revision, changedHashes);
    watchers.onRevision();
  }

  public LeaderLookups getLookups() {
    return lookups;
  }

  public void onEvidenceReset() {
    workers.getFunctions().forEach(workers::refreshFunction);
    finder.startScan();
    watchers.onRevision();
  }

  /** Another shard has a new leader, which lacks this leader's watches. */
  public void onLeaderChange(int otherShard) {
    inputs.onLeaderChange(otherShard);
  }

  public void receiveMessage(ShardMessage message) {
    queue.receivePosition(message, tickNanos);
    inputs.receiveUpdates(message);
    message.getProbesList().forEach(cycles::receiveProbe);
    if (message.getWatchesCount() > 0) {
      watchers.receiveWatches(message);
    }
  }

  public void receiveSchedule(PublicationSchedule schedule) {
    queue.applySchedule(schedule, loop.getNanoTime());
  }

  public void addWorker(WorkerSession session) {
    workers.addWorker(session);
  }

  public void removeWorker(WorkerSession session) {
    workers.removeWorker(session);
  }

  public void onCapacityChange(WorkerSession session) {
    workers.onCapacityChange(session);
  }

  /**
   * Call through {@link ShardReplica#runAsConfirmedLeader}. {@code onDone} gets the results that
   * the end of the term left unjudged.
   */
  public void receiveResults(
      WorkerSession session, ResultBatch batch, Consumer<ResultBatch> onDone) {
    results.addBatch(session, batch, onDone);
  }

  /** Ends the leases of results that no barrier admitted, since their worker is done with them. */
  public void discardResults(ResultBatch batch) {
    for (Result result : batch.getResultsList()) {
      ActiveLease lease = leases.findLive(batch.getTerm(), result.getCounter(), loop.getNanoTime());
      if (lease != null && lease.task.hash == result.getFactId()) {
        leases.release(lease, Outcome.OUTCOME_TOKEN_SUPERSEDED);
      }
    }
  }

  public void receiveRead(WorkerSession session, ReadRequest request) {
    reads.receiveRead(session, request);
  }

  public static WorkResponse createReadRefusal(ReadRequest request) {
    return LeaseReads.createRefusal(request, Outcome.OUTCOME_NOT_LEADER);
  }

  /** Call through {@link ShardReplica#runAsConfirmedLeader}. */
  public StateMachine.Snapshot captureBackup() {
    return store.captureBackup();
  }

  public NoticeDelivery getDelivery() {
    return delivery;
  }

  boolean isNearlyIdle() {
    return !finder.isScanning()
        && leases.getCount() + log.getPendingCount() < NEARLY_IDLE_TASK_COUNT
        && (queue.isEmpty() || tasks.getAll().size() < NEARLY_IDLE_TASK_COUNT);
  }

  LeaderStatus getStatus() {
    LeaderStatus.Builder status =
        LeaderStatus.newBuilder()
            .setStaleCount(
                tasks.getAll().size() + log.countPending(hash -> tasks.get(hash) == null))
            .setIsScanning(finder.isScanning())
            .setScannedRevision(finder.getProcessedRevision())
            .setLeaseCount(leases.getCount())
            .setWaitingLookupCount(lookups.countWaiters())
            .setUndefinedInputCount(inputs.countTasksWithUndefinedInput());
    commits.fillStatus(status);
    statistics.fillStatus(status, tickNanos);
    delivery.fillStatus(status);
    // Tasks are in creation order. A function with none among the first gets an upper bound.
    Map<FunctionState, Long> oldestNanos = new HashMap<>();
    long boundNanos = tickNanos;
    for (Task task : tasks.getAll().stream().limit(MAX_STATUS_TASK_COUNT).toList()) {
      oldestNanos.putIfAbsent(task.function, task.createdNanos);
      boundNanos = task.createdNanos;
    }
    for (FunctionState function : workers.getFunctions()) {
      long ageNanos = tickNanos - oldestNanos.getOrDefault(function, boundNanos);
      status.addFunctions(
          FunctionStatus.newBuilder()
              .setFunction(function.name)
              .setVersion(function.version)
              .setStaleCount(function.staleCount)
              .setFailedCount(function.failedCount)
              .setOldestStaleMs(
                  function.staleCount == 0 ? 0 : TimeUnit.NANOSECONDS.toMillis(ageNanos))
              .setWorkerCount(function.workerCount));
    }
    return status.build();
  }
}
