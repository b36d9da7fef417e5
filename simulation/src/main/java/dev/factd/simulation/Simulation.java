package dev.factd.simulation;

import static dev.factd.simulation.runtime.Scheduler.MICROSECOND;
import static dev.factd.simulation.runtime.Scheduler.SECOND;

import dev.factd.core.memory.HeapBudgets;
import dev.factd.core.wire.MemoryLimit;
import dev.factd.simulation.client.ClientTransport;
import dev.factd.simulation.client.Operator;
import dev.factd.simulation.client.Workload;
import dev.factd.simulation.cluster.ClusterSettings;
import dev.factd.simulation.cluster.FaultInjector;
import dev.factd.simulation.cluster.SimulatedCluster;
import dev.factd.simulation.model.Catalog;
import dev.factd.simulation.model.RandomGraph;
import dev.factd.simulation.oracle.HistoryChecker;
import dev.factd.simulation.runtime.Invariant;
import dev.factd.simulation.runtime.Network;
import dev.factd.simulation.runtime.Scheduler;
import dev.factd.simulation.runtime.Scheduler.TraceLevel;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;

/**
 * Runs one seed: a random cluster under random load and faults, its convergence, a storm under a
 * lasting fault, and the oracle. Of five seeds, one ends with a {@link RecoveryPhase}, and one with
 * a {@link RestorePhase}.
 */
public final class Simulation {
  /** What a seed did. Two runs of one seed have equal summaries. */
  public record Summary(
      long eventCount,
      long simulatedNanos,
      int faultCount,
      int lostWriteCount,
      int stagedWriteCount,
      int forwardedRequestCount,
      HistoryChecker.Coverage coverage) {}

  /** A large graph takes as long as dozens of small ones. */
  private static final int LARGE_GRAPH_SEED_INTERVAL = 50;

  /** The fixed seeds of tests and mutations are lower, and have no memory limit. */
  static final long FIRST_SMALL_HEAP_SEED = 23_000;

  static final int SMALL_HEAP_SEED_INTERVAL = 23;
  static final long FIRST_STAGED_WRITE_SEED = 24_000;
  static final long FIRST_FORWARDING_SEED = 25_000;
  static final long FIRST_GUARD_SEED = 27_000;
  static final long FIRST_URGENT_REPLICA_SEED = 28_000;
  private static final int MAX_SHARD_COUNT_AFTER_SPLITS = 9;

  /**
   * For this long after the faults stop, a delayed heartbeat of a node's previous, stopping process
   * may have that node demoted.
   */
  private static final long LATE_DEMOTION_NANOS = Network.MAX_LONG_DELAY_NANOS + SECOND;

  private static final List<RandomGraph.Shape> SMALL_SHAPES =
      List.copyOf(
          EnumSet.complementOf(EnumSet.of(RandomGraph.Shape.MEDIUM, RandomGraph.Shape.LARGE)));

  private Simulation() {}

  /**
   * Throws an {@link AssertionError} that names the replay command if the seed fails. Some seeds
   * have a second run with a small heap, and return its summary.
   */
  public static Summary runSeed(long seed, TraceLevel traceLevel) {
    Summary summary = runSeed(seed, /* hasSmallHeap= */ false, traceLevel);
    return hasSmallHeapRun(seed) ? runSeed(seed, /* hasSmallHeap= */ true, traceLevel) : summary;
  }

  private static Summary runSeed(long seed, boolean hasSmallHeap, TraceLevel traceLevel) {
    Scheduler scheduler = new Scheduler(seed, traceLevel);
    try {
      return runCluster(scheduler, seed, hasSmallHeap);
    } catch (RuntimeException | AssertionError | StackOverflowError error) {
      throw new AssertionError(
          String.format(
              Locale.ROOT,
              "seed %d%s failed after %d simulated ms: %s%nreplay: simulation/run --first-seed %d --trace API",
              seed,
              hasSmallHeap ? " with a small heap" : "",
              scheduler.getTimeNanos() / Scheduler.MILLISECOND,
              error instanceof Invariant.Violation ? error.getMessage() : error,
              seed),
          error);
    }
  }

  private static Summary runCluster(Scheduler scheduler, long seed, boolean hasSmallHeap) {
    if (hasUrgentReplicaTasks(seed)) {
      scheduler.enableUrgentReplicaTasks();
    }
    ClusterSettings settings = drawSettings(scheduler, seed);
    RandomGraph.Shape shape = hasSmallHeap ? RandomGraph.Shape.MEDIUM : drawShape(scheduler, seed);
    scheduler.trace(() -> settings + " " + shape);
    Catalog catalog = new Catalog();
    RandomGraph graph = new RandomGraph(scheduler, catalog, shape);
    SimulatedCluster cluster =
        new SimulatedCluster(
            scheduler,
            settings,
            hasSmallHeap ? List.of(drawSmallHeap(scheduler, settings, seed)) : List.of());
    if (hasForwarding(seed)) {
      // Each level of relays adds about 4 ms to a lookup. A fanout of 1 would give up to 11 levels.
      cluster.setRelayFanout(2);
    }
    try {
      return runPhases(cluster, catalog, graph, seed);
    } catch (Invariant.Stall stall) {
      checkStalledHistory(cluster, catalog, stall);
      throw stall;
    }
  }

  private static ClusterSettings drawSettings(Scheduler scheduler, long seed) {
    ClusterSettings drawn =
        ClusterSettings.drawSettings(scheduler, /* hasSpareNodes= */ seed % 3 == 0);
    if (hasOverlappingFailures(seed)) {
      return drawn.resizeForOverlappingFailures();
    }
    return hasForwarding(seed) ? drawn.resizeForForwarding(scheduler) : drawn;
  }

  static boolean hasForwarding(long seed) {
    return seed >= FIRST_FORWARDING_SEED && seed % 29 == 7 && !hasOverlappingFailures(seed);
  }

  /** Such a seed also has expiries, rollouts and define on read. */
  static boolean hasGuards(long seed) {
    return seed >= FIRST_GUARD_SEED && seed % 31 < 8;
  }

  /** The other seeds keep one order for all tasks, in which a replica's tasks wait longer. */
  static boolean hasUrgentReplicaTasks(long seed) {
    return seed >= FIRST_URGENT_REPLICA_SEED && seed % 11 < 9;
  }

  private static boolean hasSplits(long seed) {
    return seed % 4 == 0;
  }

  static boolean hasStagedWrites(long seed) {
    return seed >= FIRST_STAGED_WRITE_SEED && seed % 19 < 6;
  }

  private static boolean hasOverlappingFailures(long seed) {
    return seed % 17 == 5;
  }

  private static boolean hasSmallHeapRun(long seed) {
    return seed >= FIRST_SMALL_HEAP_SEED && seed % SMALL_HEAP_SEED_INTERVAL == 0;
  }

  private static RandomGraph.Shape drawShape(Scheduler scheduler, long seed) {
    return seed % LARGE_GRAPH_SEED_INTERVAL == 0
        ? RandomGraph.Shape.LARGE
        : scheduler.drawElement(SMALL_SHAPES);
  }

  /** Returns a heap that shrinks every budget. Its negative use keeps admission from refusing. */
  private static MemoryLimit drawSmallHeap(
      Scheduler scheduler, ClusterSettings settings, long seed) {
    // A shard's reserve is a sixteenth of its share, and must hold a task with an attempt.
    int shardCount = hasSplits(seed) ? MAX_SHARD_COUNT_AFTER_SPLITS : settings.shardCount();
    long windowSize = shardCount * scheduler.drawElement(List.of(96L, 128L));
    scheduler.trace(() -> "windowSize=" + windowSize);
    return MemoryLimit.newBuilder()
        .setKind(MemoryLimit.Kind.KIND_HEAP)
        .setLimitBytes(windowSize * HeapBudgets.HEAP_BYTES_PER_TASK)
        .setUsedBytes(-(1L << 40))
        .build();
  }

  /** Throws a violation of safety, if there is one, with {@code stall} as its cause. */
  private static void checkStalledHistory(
      SimulatedCluster cluster, Catalog catalog, Invariant.Stall stall) {
    if (cluster.getHistory().mayHaveLostWrites()) {
      return;
    }
    try {
      HistoryChecker.checkIncompleteHistory(cluster.getHistory(), catalog);
    } catch (Invariant.Violation violation) {
      violation.initCause(stall);
      throw violation;
    }
  }

  private static Summary runPhases(
      SimulatedCluster cluster, Catalog catalog, RandomGraph graph, long seed) {
    Scheduler scheduler = cluster.getScheduler();
    ClientTransport transport = new ClientTransport(cluster);
    Workload workload = new Workload(cluster, transport, catalog, graph);
    CompletableFuture<Boolean> started = new CompletableFuture<>();
    workload.start(() -> started.complete(true));
    Invariant.CLUSTER_CONVERGES.checkProgress(
        scheduler.runUntil(started::isDone, 30 * SECOND), () -> "the cluster does not start");

    ClusterChanges clusterChanges =
        new ClusterChanges(seed, graph.getShape(), cluster, transport, workload);
    clusterChanges.start();
    if (hasStagedWrites(seed)) {
      workload.startStagedWrites();
    }
    FaultInjector faults = new FaultInjector(cluster);
    faults.start(/* hasDuplicateProcesses= */ seed % 7 == 0);
    Operator operator = new Operator(cluster, transport);
    operator.start();
    if (hasSplits(seed)) {
      operator.startSplits();
    }
    if (hasOverlappingFailures(seed)) {
      faults.startOverlappingFailures();
    }
    long endNanos =
        scheduler.getTimeNanos()
            + scheduler.drawLogUniform(SECOND, 6 * SECOND)
            + (hasOverlappingFailures(seed) ? 6 * SECOND : 0);
    TolerableFaults tolerableFaults = new TolerableFaults(cluster, workload);
    tolerableFaults.injectWhile(() -> scheduler.getTimeNanos() < endNanos);
    scheduler.runFor(endNanos - scheduler.getTimeNanos());
    tolerableFaults.healFault();
    operator.stop();
    faults.stop();
    workload.stop();

    Convergence convergence = new Convergence(cluster, transport, workload, catalog);
    clusterChanges.waitUntilDone(convergence, graph.getEvidenceKeys());
    convergence.waitForConvergence(graph.getEvidenceKeys());
    graph.getEvidenceKeys().stream().limit(3).forEach(convergence::waitForDependents);

    TolerableFaults.Kind lastingFault =
        scheduler.drawElement(List.of(TolerableFaults.Kind.values()));
    if (lastingFault.stopsReplicas() && scheduler.getTimeNanos() < endNanos + LATE_DEMOTION_NANOS) {
      // Beside a demoted voter, such a fault is the second failure, which stops the group.
      convergence.waitForDemotedVoters();
    }
    tolerableFaults.injectFault(lastingFault);
    // The storm starts before or after the cluster has detected the fault.
    scheduler.runFor(scheduler.drawLogUniform(MICROSECOND, 3 * SECOND));
    long stormRevision =
        convergence.waitForStormRecovery(graph.getEvidenceKeys(), lastingFault.name());
    tolerableFaults.healFault();
    convergence.waitForConvergence(graph.getEvidenceKeys());
    convergence.waitForRepairs(stormRevision);
    HistoryChecker.Coverage coverage = HistoryChecker.checkHistory(cluster.getHistory(), catalog);
    RecoveryLoad load = new RecoveryLoad(cluster, transport, convergence, catalog, graph);
    if (seed % 5 == 2) {
      new RecoveryPhase(cluster, transport, convergence, workload, load).run();
    } else if (seed % 5 == 4) {
      new RestorePhase(cluster, transport, convergence, workload, load).run();
    }
    return new Summary(
        scheduler.getEventCount(),
        scheduler.getTimeNanos(),
        faults.getFaultCount() + tolerableFaults.getFaultCount(),
        load.getLostWriteCount(),
        cluster.getHistory().countAppliedStages(),
        cluster.getConsensus().getForwardedRequestCount(),
        coverage);
  }
}
