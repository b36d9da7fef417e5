package dev.factd.bench.verify;

import com.google.common.base.Throwables;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.factd.bench.report.Measurements;
import dev.factd.bench.run.Run;
import dev.factd.bench.run.RunAction;
import dev.factd.bench.verify.FaultType.Scope;
import dev.factd.launcher.LocalNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;

/**
 * Starts faults in a seeded order, each type once before any repeats. Two node faults may overlap,
 * but only one disk is damaged until its node has caught up. Each fault runs on its own thread.
 */
final class FaultScheduler {
  private static final int MAX_NODE_FAULT_COUNT = 2;

  // On a slow machine, saving the data directories can outlast the window. At most three fault
  // types affect no node, so four draws include a node fault.
  private static final int MIN_DRAW_COUNT = 4;
  private static final long MAX_GAP_MILLIS = 4_000;
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(2);

  private final List<FaultType> types;
  private final Multiset<FaultType> injectedFaults = ConcurrentHashMultiset.create();
  private final List<FaultType> lastingFaults = new CopyOnWriteArrayList<>();
  private final Semaphore nodePermits = new Semaphore(MAX_NODE_FAULT_COUNT);
  private final Semaphore diskPermit = new Semaphore(1);
  private final Semaphore subscriberPermit = new Semaphore(1);
  private final Semaphore membershipPermit = new Semaphore(1);

  // The members that have a saved data directory.
  private final List<LocalNode> targets = new CopyOnWriteArrayList<>();
  private final Set<LocalNode> faultyNodes = ConcurrentHashMap.newKeySet();

  FaultScheduler(List<FaultType> types) {
    this.types = types.stream().filter(type -> type.scope != Scope.RECOVERY).toList();
  }

  List<FaultType> getLastingFaults() {
    return lastingFaults;
  }

  /** The faults that have ended and whose preconditions held. */
  Multiset<FaultType> getInjectedFaults() {
    return injectedFaults;
  }

  /** Returns when the last fault has ended, and every node is ready or has timed out. */
  void injectFaults(Run run) throws Exception {
    updateTargets(run);
    SplittableRandom random = new SplittableRandom(run.getGraph().deriveSeed("faults"));
    List<FaultType> remainingTypes = new ArrayList<>();
    List<Future<?>> threads = new ArrayList<>();
    for (int drawCount = 0; !types.isEmpty(); drawCount++) {
      if (remainingTypes.isEmpty()) {
        remainingTypes.addAll(types);
        Collections.shuffle(remainingTypes, random);
      }
      FaultType type = remainingTypes.removeLast();
      List<Semaphore> permits = listPermits(type.scope);
      for (Semaphore permit : permits) {
        permit.acquire();
      }
      Thread.sleep(random.nextLong(MAX_GAP_MILLIS));
      if (!run.getMeasurements().timeouts.isEmpty()
          || (drawCount >= MIN_DRAW_COUNT && System.nanoTime() >= run.getWindow().endNanos())) {
        break;
      }
      if (type == FaultType.SHARD_IN_MINORITY && FaultInjector.listMinorityShards(run).isEmpty()) {
        permits.forEach(Semaphore::release);
      } else {
        threads.add(startFault(run, type, permits, random.split()));
      }
    }
    for (Future<?> thread : threads) {
      thread.get();
    }
    runAndRecordTimeout(
        run,
        _ -> {
          run.getCluster().waitUntilReady(READY_TIMEOUT);
          lastingFaults.addAll(LastingFaults.injectFaults(run, types));
          requireRejoins(run);
        });
  }

  /** No fault starts after a timeout. An exception would end the run before its check. */
  private void runAndRecordTimeout(Run run, RunAction action) throws Exception {
    try {
      action.runAction(run);
    } catch (TimeoutException | ExecutionException e) {
      if (!(Throwables.getRootCause(e) instanceof TimeoutException timeout)) {
        throw e;
      }
      run.printProgress("timeout: %s", timeout.getMessage());
      run.getMeasurements().timeouts.add(String.valueOf(timeout.getMessage()));
    }
  }

  private void updateTargets(Run run) throws IOException, InterruptedException, TimeoutException {
    targets.removeIf(LocalNode::isRemoved);
    for (LocalNode node : run.getCluster().getMemberNodes()) {
      if (!targets.contains(node)) {
        node.saveDataDirectory();
        run.getCluster().waitUntilReady(List.of(node), READY_TIMEOUT);
        targets.add(node);
      }
    }
  }

  private List<Semaphore> listPermits(Scope scope) {
    return switch (scope) {
      case NODE -> List.of(nodePermits);
      case DISK -> List.of(diskPermit, nodePermits);
      case MEMBERSHIP -> List.of(membershipPermit, nodePermits);
      case CLUSTER, RECOVERY -> Collections.nCopies(MAX_NODE_FAULT_COUNT, nodePermits);
      case SUBSCRIBER -> List.of(subscriberPermit);
    };
  }

  private Future<?> startFault(
      Run run, FaultType type, List<Semaphore> permits, SplittableRandom random) {
    LocalNode node = selectNode(run, random);
    boolean isNodeReserved = type.scope != Scope.SUBSCRIBER && faultyNodes.add(node);
    return run.startThread(
        "verify-" + type,
        _ -> {
          runAndRecordTimeout(run, _ -> injectFault(run, type, node, random));
          if (isNodeReserved) {
            faultyNodes.remove(node);
          }
          permits.forEach(Semaphore::release);
        });
  }

  private void injectFault(Run run, FaultType type, LocalNode node, SplittableRandom random)
      throws Exception {
    if (new FaultInjector(run, type, random).injectFault(node)) {
      injectedFaults.add(type);
    } else {
      run.printProgress("%s does not count: its precondition did not hold", type);
    }
    if (type.scope == Scope.MEMBERSHIP) {
      updateTargets(run);
    }
    requireRejoins(run);
  }

  /** Selects a node without a fault; one time in three the root leader, if that has none. */
  private LocalNode selectNode(Run run, SplittableRandom random) {
    List<LocalNode> nodes = new ArrayList<>(targets);
    Collections.shuffle(nodes, random);
    if (random.nextInt(3) == 0) {
      run.getCluster().findRootLeader().filter(targets::contains).ifPresent(nodes::addFirst);
    }
    nodes.removeAll(faultyNodes);
    return nodes.getFirst();
  }

  private static void requireRejoins(Run run) throws TimeoutException {
    for (Measurements.NodeFault fault : run.getMeasurements().nodeFaults) {
      if (!fault.hasRejoined()) {
        throw new TimeoutException(
            "Nodes %s did not become ready after %s".formatted(fault.nodeIds(), fault.type()));
      }
    }
  }
}
