package dev.factd.consensus.replica;

import dev.factd.consensus.CommittedMembers;
import dev.factd.consensus.LogPosition;
import dev.factd.consensus.Members;
import dev.factd.consensus.Takeover;
import dev.factd.consensus.raft.TestDisk;
import dev.factd.consensus.rejoin.RecoveryOverride;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The nodes and the network of a group in which, as in the root group, every node is a member. */
final class ScheduledGroup {
  final Scheduler scheduler;
  final SplittableRandom random;
  final History history;
  final List<Integer> nodeIds;
  final List<NodeProcess> processes = new ArrayList<>();

  BiPredicate<Integer, Integer> isLinkBroken = (_, _) -> false;

  /** The share of the messages that is lost, and of those that arrive again much later. */
  double faultProbability;

  Takeover takeover = Takeover.NONE;
  int replicaCount;
  int maxSnapshotMillis;

  private final long[][] lastArrivalNanos;

  ScheduledGroup(long seed) {
    scheduler = new Scheduler(seed);
    random = scheduler.random;
    replicaCount = random.nextInt(3) == 0 ? 5 : 3;
    nodeIds =
        new ArrayList<>(IntStream.range(0, replicaCount + random.nextInt(3)).boxed().toList());
    lastArrivalNanos = new long[nodeIds.size()][nodeIds.size()];
    maxSnapshotMillis = random.nextBoolean() ? 50 : 5_000;
    Members members = createMembers(nodeIds.subList(0, replicaCount));
    history = new History(members);
    for (int nodeId : nodeIds) {
      processes.add(
          new NodeProcess(
              this,
              nodeId,
              new TestDisk(),
              CommittedMembers.createFounding(members),
              RecoveryOverride.NONE));
    }
  }

  Members createMembers(List<Integer> voters) {
    return new Members(voters, nodeIds.stream().filter(id -> !voters.contains(id)).toList());
  }

  NodeProcess getProcess(int nodeId) {
    return processes.get(nodeId);
  }

  List<NodeProcess> listRunningProcesses() {
    List<NodeProcess> running = new ArrayList<>(processes);
    running.removeIf(process -> process.isCrashed);
    return running;
  }

  /** Crashes the node if it runs, and starts it with the {@code layoutVoters} of {@code disk}. */
  void restartNode(
      int nodeId, TestDisk disk, List<Integer> layoutVoters, RecoveryOverride override) {
    getProcess(nodeId).isCrashed = true;
    CommittedMembers knownMembers =
        new CommittedMembers(
            createMembers(layoutVoters),
            new LogPosition(1, 1),
            List.of(),
            List.of(),
            replicaCount,
            true,
            List.of(),
            false,
            takeover);
    processes.set(nodeId, new NodeProcess(this, nodeId, disk, knownMembers, override));
  }

  /** A message goes to the process that runs at its arrival. Only faults change the order. */
  void sendMessage(int senderId, int receiverId, Consumer<Replica> delivery) {
    Runnable arrival =
        () -> {
          NodeProcess receiver = getProcess(receiverId);
          if (!receiver.isCrashed) {
            receiver.execute(() -> delivery.accept(receiver.replica));
          }
        };
    if (random.nextDouble() < faultProbability) {
      scheduler.scheduleTask(scheduler.drawNanos(20_000), arrival);
    }
    if (!isLinkBroken.test(senderId, receiverId) && random.nextDouble() >= faultProbability) {
      long nowNanos = scheduler.getNanos();
      long[] arrivalNanos = lastArrivalNanos[senderId];
      arrivalNanos[receiverId] =
          Math.max(arrivalNanos[receiverId], nowNanos + scheduler.drawNanos(20));
      scheduler.scheduleTask(arrivalNanos[receiverId] - nowNanos, arrival);
    }
  }
}
