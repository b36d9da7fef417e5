package dev.factd.simulation.cluster;

import static dev.factd.simulation.runtime.Scheduler.MICROSECOND;
import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;
import static dev.factd.simulation.runtime.Scheduler.SECOND;

import dev.factd.simulation.consensus.Disk;
import dev.factd.simulation.consensus.Replica;
import dev.factd.simulation.consensus.SimulatedConsensus;
import dev.factd.simulation.runtime.Network;
import dev.factd.simulation.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Repeats the failures that lead to a takeover in one shard, which random faults rarely do: one
 * voter is demoted, a second one fails, and the first returns. The survivor may then forget the
 * takeover, beside the voter that has missed it.
 */
final class OverlappingFailures {
  private static final long STEP_TIMEOUT_NANOS = 4 * SECOND;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final FaultInjector injector;
  private int groupId;
  private int partnerId;
  private int failedId;
  private int survivorId;

  OverlappingFailures(SimulatedCluster cluster, FaultInjector injector) {
    this.cluster = cluster;
    this.scheduler = cluster.getScheduler();
    this.injector = injector;
  }

  void startRound() {
    groupId = 1 + scheduler.getRandom().nextInt(cluster.getSettings().shardCount());
    List<Integer> voters = new ArrayList<>(listVoters());
    if (voters.size() != 3) {
      scheduleStep(100 * MILLISECOND, this::startRound);
      return;
    }
    Collections.shuffle(voters, scheduler.getRandom());
    // The root group must keep its majority.
    List<Integer> rootVoters =
        cluster.getConsensus().getCommittedMembers(SimulatedConsensus.ROOT_GROUP_ID).voters();
    voters.sort(Comparator.comparing(rootVoters::contains));
    partnerId = voters.get(0);
    failedId = voters.get(1);
    survivorId = voters.get(2);
    cluster.crashNode(partnerId);
    scheduleStepAfter(() -> listVoters().size() == 2, this::failSecondVoter);
  }

  private void failSecondVoter() {
    Disk oldDisk = cluster.getConsensus().copyDisk(survivorId);
    if (scheduler.drawBoolean(0.5)) {
      cluster.crashNode(failedId);
    } else {
      isolateNode(failedId);
    }
    scheduleStep(
        scheduler.drawLogUniform(MILLISECOND, SECOND), () -> injector.startNode(partnerId));
    scheduleStepAfter(this::hasTakenOver, () -> reviveFailedVoter(oldDisk));
  }

  private void reviveFailedVoter(Disk oldDisk) {
    if (scheduler.drawBoolean(0.7)) {
      injector.restartWithDisk(survivorId, oldDisk);
    }
    injector.startNode(failedId);
    injector.startNode(partnerId);
    isolateNode(scheduler.drawElement(List.of(partnerId, partnerId, survivorId, failedId)));
    scheduleStep(
        scheduler.drawLogUniform(100 * MILLISECOND, 3 * SECOND),
        () -> {
          cluster.getNetwork().dropMessages(Network.Filter.NONE);
          scheduleStep(scheduler.drawLogUniform(100 * MILLISECOND, 2 * SECOND), this::startRound);
        });
  }

  private void isolateNode(int nodeId) {
    scheduler.trace(() -> "partition of [" + nodeId + "]");
    cluster
        .getNetwork()
        .dropMessages((senderId, receiverId, _) -> (senderId == nodeId) != (receiverId == nodeId));
  }

  private boolean hasTakenOver() {
    Replica survivor = cluster.getConsensus().findReplica(survivorId, groupId);
    return survivor != null && survivor.getMembership().members().voters().contains(partnerId);
  }

  private List<Integer> listVoters() {
    return cluster.getConsensus().getCommittedMembers(groupId).voters();
  }

  private void scheduleStepAfter(BooleanSupplier condition, Runnable step) {
    pollCondition(condition, scheduler.getTimeNanos() + STEP_TIMEOUT_NANOS, step);
  }

  private void pollCondition(BooleanSupplier condition, long deadlineNanos, Runnable step) {
    if (condition.getAsBoolean() || scheduler.getTimeNanos() > deadlineNanos) {
      scheduleStep(scheduler.drawLogUniform(100 * MICROSECOND, SECOND), step);
    } else {
      scheduleStep(MILLISECOND, () -> pollCondition(condition, deadlineNanos, step));
    }
  }

  private void scheduleStep(long delayNanos, Runnable step) {
    scheduler.schedule(
        delayNanos,
        () -> {
          if (injector.isActive()) {
            step.run();
          }
        });
  }
}
