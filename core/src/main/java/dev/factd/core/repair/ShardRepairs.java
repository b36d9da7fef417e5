package dev.factd.core.repair;

import dev.factd.core.api.CoalescedTask;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.memory.HeapBudgets;
import dev.factd.core.repair.index.DependencyIndex;
import dev.factd.core.repair.index.StaleFinder;
import dev.factd.core.repair.input.InputPublisher;
import dev.factd.core.repair.input.InputResolver;
import dev.factd.core.repair.input.InputSubscriber;
import dev.factd.core.repair.worker.CrashBackoff;
import dev.factd.core.repair.worker.FunctionState;
import dev.factd.core.repair.worker.ResultList;
import dev.factd.core.repair.worker.WorkerPool;
import dev.factd.core.repair.worker.WorkerSession;
import dev.factd.core.wire.PublicationSchedule;
import dev.factd.core.wire.RepairReport;
import dev.factd.core.wire.RolloutProgress;
import dev.factd.core.wire.RolloutQuery;
import dev.factd.core.wire.ShardMessage;
import dev.factd.protocol.FunctionStatus;
import dev.factd.protocol.LeaderStatus;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.ReadRequest;
import dev.factd.protocol.RunStart;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The repair engine of one shard in one term of leadership. It finds stale facts, leases them and
 * commits their results. It runs on the shard loop. A repair passes these stages:
 *
 * <ol>
 *   <li>Find: {@link StaleFinder} turns a change into candidates, {@link CandidateChecker} reads
 *       them, and {@link StaleFacts} gives each stale one a row in the {@link Backlog}.
 *   <li>Order: the {@link Scheduler} takes the next rows from the {@link TaskQueue}, and {@link
 *       TaskLoader} turns them into tasks.
 *   <li>Resolve inputs: {@link TaskStarter} reads them. A task that lacks one goes through {@link
 *       InputWaits} back to the queue.
 *   <li>Lease: {@link LeaseTable} sends the task to a worker, and {@link LeaseReads} serves its
 *       reads.
 *   <li>Validate and append: {@link ResultValidator}, {@link CommitRule} and {@link CommitWriter}.
 *   <li>Announce: once the commit has applied, {@link InputPublisher} sends it to waiting readers.
 * </ol>
 */
public final class ShardRepairs {
  private static final int TICKS_PER_LEASE_CHECK = 5;
  private static final int NEARLY_IDLE_TASK_COUNT = 100;

  private final LeaderTerm term;
  private final RepairHost host;
  private final TaskQueue queue;
  private final DependencyIndex index;
  private final CauseTable causes;
  private final WorkerPool workers;
  private final ReadTracker tracker;
  private final TaskTable tasks;
  private final LeaseTable leases;
  private final Definitions definitions;
  private final StaleFinder finder;
  private final CandidateChecker checker;
  private final RepairWatermark watermark;
  private final Backlog backlog;
  private final TaskWindow window;
  private final ParkedFacts parkedFacts;
  private final StaleFacts staleFacts;
  private final RepairDescriber describer;
  private final InputSubscriber subscriber;
  private final InputPublisher publisher;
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
  private long seenGuardChangeCount;
  private boolean wasOutboxFull;
  private long stalledWorkerCount;
  private volatile int staleCount;
  private volatile int backlogCount;
  private volatile int functionCount;
  private volatile long memoryBytes;

  public ShardRepairs(LeaderTerm term, RepairHost host, CrashBackoff crashBackoff) {
    this.term = term;
    this.host = host;
    CoalescedTask schedulerStep = new CoalescedTask(term.loop(), this::runScheduler);
    CoalescedTask publication = new CoalescedTask(term.loop(), this::runPublisher);
    HeapBudgets budgets = host.getMemoryAdmission().getBudgets();
    LongSupplier windowSize = budgets::getWindowSize;
    queue = new TaskQueue(schedulerStep);
    index = new DependencyIndex(term);
    causes = new CauseTable(term, windowSize);
    watermark = new RepairWatermark(term.log());
    workers = new WorkerPool(term, host::getShardCount, this::onWorkersChange);
    RunAdmission runAdmission = new RunAdmission(host.getMemoryAdmission());
    tracker = new ReadTracker(term, index, runAdmission);
    OutcomeLog outcomes = new OutcomeLog(term, runAdmission);
    tasks = new TaskTable(term, causes, watermark, queue, tracker, outcomes, host, publication);
    InputResolver resolver = new InputResolver(term, host, index, host.getMemoryAdmission());
    starvedTasks = new StarvedTasks(term, tasks, causes, resolver, host::getShardCount);
    leases =
        new LeaseTable(term, tasks, starvedTasks, workers, crashBackoff, runAdmission, budgets);
    finder = new StaleFinder(term, index);
    subscriber = new InputSubscriber(term, host, resolver, budgets);
    backlog = new Backlog(causes, watermark, queue, subscriber.getWatches(), windowSize);
    InputReadAhead readAhead = new InputReadAhead(term, host, backlog, resolver);
    TaskLoader loader =
        new TaskLoader(term, backlog, tasks, queue, resolver, readAhead, windowSize);
    window = new TaskWindow(term, tasks, causes, backlog, outcomes, subscriber, windowSize);
    waits =
        new InputWaits(
            term, tasks, subscriber, new InputMerger(term, resolver, tracker), outcomes, window);
    parkedFacts = new ParkedFacts(term, backlog, loader, tasks, waits);
    staleFacts =
        new StaleFacts(
            term, causes, workers.getFunctions(), tasks, backlog, loader, window, parkedFacts);
    definitions = new Definitions(term, host, tasks, staleFacts, leases);
    checker =
        new CandidateChecker(
            term,
            finder,
            definitions,
            staleFacts,
            tasks,
            causes,
            waits,
            leases,
            starvedTasks,
            host.getMemoryAdmission());
    cycles = new CycleDetector(term, host, tasks, waits, parkedFacts, this::hasReaders);
    publisher =
        new InputPublisher(
            term,
            host,
            host,
            new InputDescriber(term, staleFacts, tasks, backlog, waits, cycles),
            publication);
    describer = new RepairDescriber(term, tasks, backlog, parkedFacts, subscriber);
    reads = new LeaseReads(term, tasks, leases, resolver, subscriber, runAdmission);
    commits = new CommitWriter(term, index, host.getMemoryAdmission());
    results = new ResultValidator(term, tasks, leases, starvedTasks, workers, commits);
    starter =
        new TaskStarter(
            term,
            queue,
            tasks,
            window,
            definitions,
            resolver,
            waits,
            cycles,
            starvedTasks,
            workers,
            leases,
            commits);
    scheduler = new Scheduler(term, host, queue, loader, workers, leases, starter, schedulerStep);
    sweeper = new Sweeper(term, host, finder, definitions, tasks, staleFacts, leases);
    segmentCollector = new SegmentCollector(term, index, tracker);
  }

  private void runScheduler() {
    scheduler.runStep(checker.isFindingStorm());
  }

  private void runPublisher() {
    publisher.publishChanges();
  }

  private boolean hasReaders(long factHash) {
    return publisher.hasReaders(factHash);
  }

  private void onWorkersChange(FunctionState function) {
    if (function.getWorkerCount() == 1) {
      tasks.onWorkerAvailable(function);
      backlog.onWorkerAvailable(function);
    }
    scheduler.requestStep();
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
  }

  public void tick(long now) {
    checker.queueStep();
    index.compact();
    backlog.queueDueLists(now);
    staleFacts.updateReplacedRows();
    long guardChangeCount = term.evidence().getGuardChangeCount();
    if (guardChangeCount != seenGuardChangeCount) {
      seenGuardChangeCount = guardChangeCount;
      tasks.queueGuardedTasks();
      backlog.queueGuardedLists();
    }
    tasks.tick(now);
    if (++tickCount % TICKS_PER_LEASE_CHECK == 0) {
      workers.tick(now);
      leases.checkLeases(now);
      reads.checkTimeouts(now);
      publishStalls();
    }
    reads.resumePausedReads();
    subscriber.tick(now);
    parkedFacts.queueReadersOfChangedInputs();
    parkedFacts.queueReadersOfDefinableInputs();
    waits.tick(now);
    cycles.tick(now);
    window.releaseTasks(now);
    segmentCollector.dropSegments();
    sweeper.tick(now);
    // No leader counts the facts that a split has frozen.
    if (!finder.isScanning() && !term.store().getSplitState().isHandingOff()) {
      watermark.advance(finder.getProcessedRevision(), now);
    }
    queue.startInterval(leases.getCount());
    scheduler.requestStep();
    causes.dropExpiredCauses(now);
    RepairReport.Builder report = causes.createReport(now);
    starvedTasks.tick(now, report);
    starvedTasks.drainNewlyHeldTasks(leases::preemptIfSuperseded);
    if ((report.getRunningKeyHashesCount() > 0 || report.hasClosureHold())
        && !host.isOutboxFull()) {
      host.sendRepairReport(report.build());
    }
    staleCount = staleFacts.getCount();
    backlogCount = staleCount - backlog.getRows().countRowsWithFlag(StatusRows.NEEDS_DEFINITION);
    functionCount = workers.getFunctions().getAll().size();
    memoryBytes = backlog.getMemoryBytes() + index.getMemoryBytes();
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
    if (finder.addRevision(revision, changedHashes)) {
      checker.runStep();
    }
    publisher.onRevision();
  }

  public void startScan() {
    finder.startScan();
    checker.queueStep();
  }

  public void onEvidenceReset() {
    startScan();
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
      case SHARD_MESSAGE_KIND_UPDATES -> {
        subscriber.receiveUpdates(message);
        parkedFacts.queueReadersOfChangedInputs();
      }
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

  public void removeWorker(WorkerSession session, boolean mayHaveCrashed) {
    leases.revokeLeases(session, mayHaveCrashed);
    workers.removeWorker(session);
  }

  public void onCapacityChange(WorkerSession session) {
    workers.refreshWorker(session, term.loop().getNanoTime());
    scheduler.requestStep();
  }

  /** Call only after a barrier and a leadership check that started after {@code arrivalNanos}. */
  public void receiveResults(WorkerSession session, ResultList batch, long arrivalNanos) {
    workers.refreshWorker(session, arrivalNanos);
    long nextVersion = term.log().getNextVersion();
    results.receiveResults(session, batch, arrivalNanos);
    if (term.log().getNextVersion() > nextVersion) {
      watermark.logRevision();
    }
    scheduler.recordConfirmation(arrivalNanos);
  }

  /** Ends the leases of results that were not admitted, and whose values have been removed. */
  public void discardResults(WorkerSession session, ResultList batch) {
    results.discardResults(session, batch);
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

  /** Returns whether the read's lease is held. Otherwise it answers the read. */
  public boolean admitDefinitions(WorkerSession session, ReadRequest request) {
    ActiveLease lease = reads.findLeaseOrAnswer(session, request);
    if (lease == null) {
      return false;
    }
    LeaseHistory history = lease.task.getOrCreateHistory();
    history.retriedInputHash = 0;
    history.undefinedInputHash = 0;
    // A delete of the fact ends its lease.
    definitions.applyStatusChange(lease.task.hash);
    return reads.findLeaseOrAnswer(session, request) != null;
  }

  /** Ends the read's lease. The fact is FAILED, or without {@code failure} runs again later. */
  public void refuseDefinitions(
      WorkerSession session, ReadRequest request, long baseRevision, @Nullable String failure) {
    reads.refuseDefinitions(session, request, baseRevision, failure);
  }

  /** Makes sure that a stale fact that was read has a repair, and returns its failure, if any. */
  public @Nullable String reportStaleRead(FactRecord applied) {
    FactRecord record =
        term.log().isPending(applied.getHash()) ? term.log().getLatest(applied.getHash()) : applied;
    if (record == null) {
      return null;
    }
    staleFacts.checkFact(record, StaleFinder.UNKNOWN_KEY);
    staleFacts.raisePriority(record.getHash(), tasks.getReadLevel(record.getHash()), false);
    return staleFacts.findFailure(record);
  }

  /** Adds {@code delta} to the number of waiters of a fact. It has priority while it has any. */
  public void updateWaiterCount(long factHash, int delta) {
    staleFacts.updateWaiterCount(factHash, delta);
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

  /** Returns whether a lease has been open for over {@code durationNanos}. It visits them all. */
  public boolean hasLeaseOlderThan(long durationNanos) {
    long nowNanos = term.loop().getNanoTime();
    return leases.copyAll().stream()
        .anyMatch(lease -> nowNanos - lease.grantedNanos > durationNanos);
  }

  public boolean hasCapacityForFunctions(List<String> names) {
    return workers.getFunctions().hasCapacityForFunctions(names);
  }

  /** Returns the number of stale facts at the last tick. Any thread may call it. */
  public int getStaleCount() {
    return staleCount;
  }

  /** Like {@link #getStaleCount}, without the facts that only a define can unblock. */
  public int getBacklogCount() {
    return backlogCount;
  }

  /** Returns the number of known functions at the last tick. Any thread may call it. */
  public int getFunctionCount() {
    return functionCount;
  }

  /** Returns the off-heap memory at the last tick. Any thread may call it. */
  public long getMemoryBytes() {
    return memoryBytes;
  }

  public int getRepairCount() {
    return staleFacts.getCount();
  }

  public LongArrayList copyRepairHashes() {
    return staleFacts.copyHashes();
  }

  public RepairDescriber getDescriber() {
    return describer;
  }

  public RolloutProgress describeRollout(RolloutQuery query) {
    return new RolloutReporter(term, workers.getFunctions(), finder, causes, leases, starvedTasks)
        .describeRollout(query);
  }

  public List<FunctionStatus> listFunctionsWithStaleFacts() {
    return workers.getFunctions().getAll().stream()
        .map(versions -> describer.describeVersions(versions).build())
        .filter(function -> function.getStaleCount() > 0)
        .toList();
  }

  public void fillStatus(LeaderStatus.Builder status) {
    status
        .setStaleCount(
            staleFacts.getCount() + term.log().countPending(hash -> !staleFacts.containsFact(hash)))
        .setTaskCount(tasks.getAll().size())
        // No leader counts the facts that a split has frozen.
        .setIsScanning(finder.isScanning() || term.store().getSplitState().isHandingOff())
        .setScannedRevision(finder.getProcessedRevision())
        .setLeaseCount(leases.getCount())
        .setCutoffCount(starter.getCutoffCount())
        .setUndefinedInputCount(
            tasks.getIdleTasks().stream().filter(Task::hasUndefinedInput).count()
                + backlog.getRows().countRowsWithFlag(StatusRows.INPUT_UNDEFINED));
    commits.fillStatus(status);
    causes.fillStatus(status);
    starvedTasks.fillStatus(status);
    results.fillStatus(status);
    describer.addFunctions(status, workers.getFunctions(), term.loop().getNanoTime());
  }
}
