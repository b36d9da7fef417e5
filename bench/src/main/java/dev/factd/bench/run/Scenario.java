package dev.factd.bench.run;

import dev.factd.bench.control.Message;
import dev.factd.bench.control.Role;
import dev.factd.bench.graph.Family;
import dev.factd.bench.graph.Graph;
import dev.factd.bench.graph.IndexSampler;
import dev.factd.bench.report.Measurements;
import dev.factd.bench.timing.Interval;
import dev.factd.bench.timing.OpenLoop;
import dev.factd.bench.timing.Sleeps;
import dev.factd.bench.workload.Event;
import dev.factd.bench.workload.Workload;
import dev.factd.bench.workload.WorkloadException;
import dev.factd.launcher.LocalNode;
import dev.factd.protocol.NodeInfo;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;

/** Runs a workload's traffic and events. Each event has its own thread. */
final class Scenario {
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(1);

  /** Time for the load generators to receive the schedule and connect. */
  private static final Duration START_DELAY = Duration.ofMillis(500);

  private final Run run;
  private final Workload workload;
  private final Graph graph;
  private final RollingRestarts rollingRestarts;
  private final Map<String, Integer> functionVersions = new HashMap<>();

  Scenario(Run run) {
    this.run = run;
    workload = run.getWorkload();
    graph = run.getGraph();
    rollingRestarts = new RollingRestarts(run);
  }

  /** Throws {@link WorkloadException} for an event that cannot run on the workload's cluster. */
  static void validateEvents(Workload workload) {
    for (int index = 0; index < workload.events().size(); index++) {
      Event event = workload.events().get(index);
      long nodeCount =
          workload.cluster().nodeCount() + countEarlierEvents(workload, event, Event.AddNode.class);
      if (event instanceof Event.RemoveNode
          && nodeCount - countEarlierEvents(workload, event, Event.RemoveNode.class)
              <= workload.cluster().replicaCount()) {
        throw new WorkloadException(
            String.format(
                Locale.ROOT,
                "events[%d]: remove_node would leave fewer nodes than cluster.replicas (%d)",
                index,
                workload.cluster().replicaCount()));
      }
      if (event instanceof Event.NodeFault fault
          && fault.kind() == Event.NodeFault.Kind.KILL_ZONE
          && workload.cluster().zoneCount() == 0) {
        throw new WorkloadException("events[" + index + "]: kill_zone needs cluster.zones");
      }
      for (Event.Target target : listTargets(event)) {
        if (target.index() >= nodeCount) {
          throw new WorkloadException(
              String.format(
                  Locale.ROOT,
                  "events[%d]: target %d is not below cluster.nodes plus the added nodes (%d)",
                  index,
                  target.index(),
                  nodeCount));
        }
      }
    }
  }

  private static long countEarlierEvents(Workload workload, Event event, Class<?> type) {
    return workload.events().stream()
        .filter(other -> type.isInstance(other) && other.atSeconds() < event.atSeconds())
        .count();
  }

  /** Returns after the traffic, the events and {@code extraActions} have ended. */
  void runMeasurement(List<RunAction> extraActions) throws Exception {
    saveDataDirectories();
    run.getParticipants().setMeasuring(true);
    Future<?> probes = run.getProbes().start();
    long warmupNanos = System.nanoTime() + START_DELAY.toNanos();
    long startNanos = warmupNanos + Sleeps.toNanos(run.getOptions().warmupSeconds);
    run.setWindow(
        new Interval(startNanos, startNanos + Sleeps.toNanos(workload.durationSeconds())));
    List<Future<?>> threads = new ArrayList<>();
    var openLoop = new Message.RunOpenLoop(warmupNanos, startNanos);
    threads.add(
        run.startThread(
            "bench-lookups", _ -> run.getParticipants().requestAll(Role.LOAD, openLoop)));
    List<OpenLoop.Schedule> writes = listWriteSchedules();
    int senderCount =
        workload.writes().stream().mapToInt(EvidenceWriter::countSenders).max().orElse(0);
    for (int index = 0; index < senderCount; index++) {
      int partition = index;
      threads.add(
          run.startThread(
              "bench-writes", _ -> OpenLoop.runSchedules(writes, partition, senderCount)));
    }
    for (int index = 0; index < workload.events().size(); index++) {
      int eventIndex = index;
      threads.add(startAt(workload.events().get(index).atSeconds(), _ -> runEvent(eventIndex)));
    }
    extraActions.forEach(action -> threads.add(startAt(0, action)));
    Sleeps.sleepUntil(startNanos);
    run.printProgress("measurement starts");
    Future<?> timeline = run.startThread("bench-timeline", _ -> run.getMonitor().recordTimeline());
    Sleeps.sleepUntil(run.getWindow().endNanos());
    timeline.cancel(true);
    waitForAll(threads);
    run.getWriter().waitUntilIdle();
    probes.cancel(true);
    run.getFaults().recordBlockedRecoveries();
  }

  private static void waitForAll(List<Future<?>> threads) throws Exception {
    for (Future<?> thread : threads) {
      thread.get();
    }
  }

  private static List<Event.Target> listTargets(Event event) {
    return switch (event) {
      case Event.NodeFault fault -> List.of(fault.target());
      case Event.Partition partition -> partition.targets();
      case Event.CutLink cut -> cut.targets();
      case Event.IsolateWorkers isolation -> List.of(isolation.target());
      case Event.SlowNode slow -> List.of(slow.target());
      case Event.RemoveNode removal -> List.of(removal.target());
      default -> List.of();
    };
  }

  private void saveDataDirectories() throws IOException, InterruptedException, TimeoutException {
    boolean hasRollback =
        workload.events().stream()
            .anyMatch(
                event ->
                    event instanceof Event.NodeFault fault
                        && fault.kind() == Event.NodeFault.Kind.ROLLBACK_NODE);
    if (hasRollback && run.hasLocalCluster()) {
      for (LocalNode node : run.getCluster().getNodes()) {
        node.saveDataDirectory();
        run.getCluster().waitUntilReady(READY_TIMEOUT);
      }
    }
  }

  private long getEventNanos(double atSeconds) {
    return run.getWindow().startNanos() + Sleeps.toNanos(atSeconds);
  }

  /** The window ends with the measurement at the latest. */
  private Interval getEventWindow(double atSeconds, double durationSeconds) {
    double endSeconds = Math.min(workload.durationSeconds(), atSeconds + durationSeconds);
    return new Interval(getEventNanos(atSeconds), getEventNanos(endSeconds));
  }

  private Future<?> startAt(double atSeconds, RunAction action) {
    return run.startThread(
        "bench-event",
        _ -> {
          Sleeps.sleepUntil(getEventNanos(atSeconds));
          action.runAction(run);
        });
  }

  private List<OpenLoop.Schedule> listWriteSchedules() {
    List<OpenLoop.Schedule> schedules = new ArrayList<>();
    for (Workload.Writes writes : workload.writes()) {
      Family family = graph.getFamily(writes.to());
      IndexSampler sampler = graph.createWriteSampler(family, writes.selector(), schedules.size());
      schedules.add(
          new OpenLoop.Schedule(
              run.getWindow().startNanos(),
              run.getWindow().endNanos(),
              writes.ratePerSecond(),
              (number, scheduledNanos) -> {
                int evidence = family.firstId() + sampler.sampleIndex(number);
                var _ = run.getWriter().changeRecords(List.of(evidence), scheduledNanos);
              }));
    }
    return schedules;
  }

  private void runEvent(int eventIndex) throws Exception {
    Event event = workload.events().get(eventIndex);
    if (!canControlTarget(event)) {
      run.printProgress("skipped events[%d]: this run does not control its target", eventIndex);
      run.getMeasurements().skippedEvents.add(event);
      return;
    }
    var random = new SplittableRandom(graph.deriveSeed("event " + eventIndex));
    Faults faults = run.getFaults();
    switch (event) {
      case Event.Storm storm -> runStorm(eventIndex, storm);
      case Event.Churn churn -> runChurn(eventIndex, churn);
      case Event.LookupBurst _ -> {} // The load generators have it in their schedule.
      case Event.CreateAndDelete creation ->
          new TransientFacts(run, eventIndex, creation)
              .runEvent(getEventWindow(creation.atSeconds(), creation.durationSeconds()));
      case Event.WorkerFault fault -> injectWorkerFault(fault, random);
      case Event.NodeFault fault ->
          faults.injectNodeFault(
              fault.kind(),
              resolveTargets(List.of(fault.target()), random).getFirst(),
              toDuration(fault.durationSeconds()));
      case Event.Partition partition ->
          faults.partitionNodes(
              resolveTargets(partition.targets(), random),
              partition.isOneWay(),
              toDuration(partition.durationSeconds()));
      case Event.CutLink cut ->
          faults
              .getGrayFaults()
              .cutLink(resolveLink(cut.targets(), random), toDuration(cut.durationSeconds()));
      case Event.IsolateWorkers isolation ->
          faults
              .getGrayFaults()
              .isolateWorkers(
                  resolveNode(isolation.target(), random), toDuration(isolation.durationSeconds()));
      case Event.SlowNode slow ->
          faults
              .getGrayFaults()
              .slowNode(
                  resolveNode(slow.target(), random),
                  slow.slowdown(),
                  toDuration(slow.durationSeconds()));
      case Event.UpgradeFunction upgrade -> upgradeFunction(graph.getFamily(upgrade.facts()));
      case Event.RolloutFunction rollout -> rollOutFunction(rollout);
      case Event.StopSubscriber stop ->
          faults.stopSubscriber(stop.index(), toDuration(stop.durationSeconds()));
      case Event.RestartNodes restart -> rollingRestarts.restartNodes(restart);
      case Event.AddNode _ -> faults.getMembership().addNode(run.getCluster().startNewNode());
      case Event.RemoveNode removal ->
          faults.getMembership().removeNode(resolveNode(removal.target(), random));
    }
  }

  private boolean canControlTarget(Event event) {
    return switch (event) {
      case Event.NodeFault fault ->
          switch (fault.kind()) {
            case WIPE_NODE, ROLLBACK_NODE -> run.hasLocalCluster();
            case KILL_NODE, KILL_ZONE, PAUSE_NODE -> run.getNodes().isControllable();
          };
      case Event.Partition _,
          Event.CutLink _,
          Event.SlowNode _,
          Event.RestartNodes _,
          Event.AddNode _,
          Event.RemoveNode _ ->
          run.hasLocalCluster();
      case Event.IsolateWorkers _ -> run.hasLocalCluster() && run.getParticipants().isLocal();
      default -> true;
    };
  }

  private static FaultDuration toDuration(double seconds) {
    return FaultDuration.of(Duration.ofNanos(Sleeps.toNanos(seconds)));
  }

  private List<Integer> listRecords(String familyName, List<Integer> indexes) {
    int firstId = graph.getFamily(familyName).firstId();
    return indexes.stream().map(index -> firstId + index).toList();
  }

  private void runStorm(int eventIndex, Event.Storm storm) throws Exception {
    var write =
        run.getWriter()
            .changeRecords(
                listRecords(storm.evidence(), storm.indexes()), getEventNanos(storm.atSeconds()));
    run.printProgress("storm on %s %s", storm.evidence(), storm.indexes());
    run.getMeasurements().writesByEvent.put(eventIndex, List.of(write.get()));
  }

  private void runChurn(int eventIndex, Event.Churn churn) throws InterruptedException {
    List<Integer> records = listRecords(churn.evidence(), churn.indexes());
    List<CompletableFuture<Measurements.Write>> writes = new ArrayList<>();
    run.printProgress("churn on %s %s", churn.evidence(), churn.indexes());
    Interval window = getEventWindow(churn.atSeconds(), churn.durationSeconds());
    var schedule =
        new OpenLoop.Schedule(
            window.startNanos(),
            window.endNanos(),
            churn.ratePerSecond(),
            (_, scheduledNanos) -> {
              for (int evidence : records) {
                writes.add(run.getWriter().changeRecords(List.of(evidence), scheduledNanos));
              }
            });
    OpenLoop.runSchedules(List.of(schedule), 0, 1);
    run.getMeasurements()
        .writesByEvent
        .put(eventIndex, writes.stream().map(CompletableFuture::join).toList());
  }

  private void injectWorkerFault(Event.WorkerFault fault, SplittableRandom random)
      throws Exception {
    int processCount = workload.workers().processCount();
    int targetCount =
        fault.fraction() == 0 ? 0 : (int) Math.max(1, Math.round(fault.fraction() * processCount));
    FaultDuration duration = toDuration(fault.durationSeconds());
    List<Future<?>> threads = new ArrayList<>();
    for (int index : shuffleIndexes(processCount, random).subList(0, targetCount)) {
      RunAction action =
          switch (fault.kind()) {
            case KILL_WORKERS -> _ -> run.getFaults().killWorker(index, duration);
            case PAUSE_WORKERS -> _ -> run.getFaults().pauseWorker(index, duration);
            case BREAK_WORKERS -> _ -> run.getFaults().getGrayFaults().breakWorker(index, duration);
          };
      threads.add(run.startThread("bench-event", action));
    }
    waitForAll(threads);
  }

  private static List<Integer> shuffleIndexes(int count, SplittableRandom random) {
    List<Integer> indexes = new ArrayList<>(IntStream.range(0, count).boxed().toList());
    Collections.shuffle(indexes, random);
    return indexes;
  }

  private LocalNode resolveNode(Event.Target target, SplittableRandom random)
      throws InterruptedException, TimeoutException {
    return run.getCluster().getNode(resolveTargets(List.of(target), random).getFirst());
  }

  /** If the leader is also the other target, the link leads to a random node. */
  private List<Integer> resolveLink(List<Event.Target> targets, SplittableRandom random)
      throws InterruptedException, TimeoutException {
    List<Event.Target> candidates = new ArrayList<>(targets);
    candidates.add(new Event.Target(Event.Target.Kind.RANDOM, 0));
    return resolveTargets(candidates, random).stream().limit(2).toList();
  }

  /** Random targets differ from each other and from the other targets. */
  private List<Integer> resolveTargets(List<Event.Target> targets, SplittableRandom random)
      throws InterruptedException, TimeoutException {
    List<Integer> nodeIds = new ArrayList<>();
    int randomCount = 0;
    for (Event.Target target : targets) {
      switch (target.kind()) {
        case INDEX -> nodeIds.add(target.index());
        case LEADER -> nodeIds.add(run.getMonitor().waitForRootLeader());
        case RANDOM -> randomCount++;
      }
    }
    List<Integer> memberIds = run.getNodes().listMembers().stream().map(NodeInfo::getId).toList();
    List<Integer> candidates = shuffleIndexes(Collections.max(memberIds) + 1, random);
    candidates.removeAll(nodeIds);
    candidates.retainAll(memberIds);
    nodeIds.addAll(candidates.subList(0, Math.min(randomCount, candidates.size())));
    return nodeIds.stream().distinct().toList();
  }

  /** Retries a failed write, because upgraded workers get no lease until it is applied. */
  private synchronized void upgradeFunction(Family family) throws Exception {
    int version = takeNextVersion(family);
    run.printProgress("upgrade function %s to version %d", family.name(), version);
    EvidenceWriter writer = run.getWriter();
    Measurements.Write write = writer.setFunctionVersion(family, version).get();
    while (!write.isApplied() && System.nanoTime() < run.getWindow().endNanos()) {
      Thread.sleep(START_DELAY);
      write = writer.setFunctionVersion(family, version).get();
    }
    writer.requireApplied(write);
    run.getParticipants().setFunctionVersion(family.name(), version);
  }

  private synchronized void rollOutFunction(Event.RolloutFunction event)
      throws InterruptedException {
    Family family = graph.getFamily(event.facts());
    int version = takeNextVersion(family);
    run.printProgress("roll out version %d of function %s", version, family.name());
    run.getMeasurements().rollouts.add(new RolloutRecorder(run, family, version).runRollout(event));
  }

  private int takeNextVersion(Family family) {
    return functionVersions.merge(family.name(), 2, (version, _) -> version + 1);
  }
}
