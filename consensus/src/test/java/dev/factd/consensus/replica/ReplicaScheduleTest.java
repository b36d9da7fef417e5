package dev.factd.consensus.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.factd.consensus.Members;
import dev.factd.consensus.raft.TestDisk;
import dev.factd.consensus.rejoin.RecoveryOverride;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;

/**
 * Runs whole replicas, with the rejoin rule, under overlapping crashes, lost and old disks, changes
 * of members and recoveries. {@link History} has the invariants. The properties {@code
 * raft.firstSeed} and {@code raft.seedCount} select the seeds. See journal/raft-review.md.
 */
class ReplicaScheduleTest {
  @Test
  void groupStaysSafeAndConverges() {
    long firstSeed = Long.getLong("raft.firstSeed", 0);
    List<String> failures =
        LongStream.range(firstSeed, firstSeed + Integer.getInteger("raft.seedCount", 60))
            .parallel()
            .mapToObj(seed -> new Run(seed).findFailure())
            .filter(failure -> !failure.isEmpty())
            .toList();
    Assertions.assertThat(failures).isEmpty();
  }

  private static final class Run {
    private record DiskCopy(TestDisk disk, List<Integer> layoutVoters) {}

    private final long seed;
    private final ScheduledGroup group;
    private final SplittableRandom random;
    private final Map<Integer, DiskCopy> diskCopies = new HashMap<>();

    /** The nodes that have not caught up since they got an old or empty disk. */
    private final Set<Integer> damagedIds = new HashSet<>();

    private List<Integer> layoutVoters;
    private Members target;
    private String phase = "founding";

    Run(long seed) {
      this.seed = seed;
      group = new ScheduledGroup(seed);
      random = group.random;
      target = group.history.getMembers();
      layoutVoters = target.voters();
    }

    String findFailure() {
      try {
        applyLoad();
        waitForConvergence();
        phase = "faults";
        if (group.replicaCount == 3 && seed % 2 == 0) {
          new TakeoverArbiter(group, () -> layoutVoters).exchangeRecords();
        }
        injectFaults(200, true);
        waitForConvergence();
        if (random.nextBoolean()) {
          phase = "--trust-disk";
          trustDisks();
        } else {
          phase = "--force-members";
          forceMembers();
        }
        injectFaults(random.nextInt(30), false);
        waitForConvergence();
        return "";
      } catch (RuntimeException | AssertionError e) {
        return "\nseed "
            + seed
            + ", "
            + phase
            + ": "
            + e
            + " at "
            + e.getStackTrace()[0]
            + group.processes;
      }
    }

    private void applyLoad() {
      for (NodeProcess process : group.listRunningProcesses()) {
        if (process.stateMachine.leaderTerm != 0 && !process.isPaused) {
          for (int count = random.nextInt(4); count > 0; count--) {
            process.stateMachine.appendEntry();
          }
          process.replica.changeMembers(target);
        }
      }
      group.scheduler.scheduleTask(group.scheduler.drawNanos(600), this::applyLoad);
    }

    private void injectFaults(int faultCount, boolean changesDisksAndMembers) {
      group.faultProbability = random.nextInt(3) * 0.03;
      int maxIntervalMillis = 1_000 << random.nextInt(3);
      for (int index = 0; index < faultCount; index++) {
        damagedIds.removeIf(id -> group.getProcess(id).stateMachine.isCaughtUp);
        NodeProcess process = group.getProcess(drawNodeId());
        if (changesDisksAndMembers && random.nextInt(3) == 0) {
          changeDiskOrMembers(process);
        } else {
          injectFault(process);
        }
        group.scheduler.runFor(group.scheduler.drawNanos(maxIntervalMillis));
      }
    }

    private int drawNodeId() {
      return group.nodeIds.get(random.nextInt(group.nodeIds.size()));
    }

    private void injectFault(NodeProcess process) {
      int otherId = drawNodeId();
      int side = random.nextInt();
      long links = random.longs(2).reduce(-1, (first, second) -> first & second);
      switch (random.nextInt(14)) {
        case 0 -> process.isCrashed = true;
        case 1 -> process.isPaused = true;
        case 2 -> group.isLinkBroken = (from, to) -> (side >> from & 1) != (side >> to & 1);
        case 3 -> group.isLinkBroken = (from, to) -> (links >> (8 * from + to) & 1) == 1;
        case 4 -> process.maxDiskMillis = random.nextBoolean() ? 300 : 15_000;
        case 5 -> process.execute(process.replica::startElection);
        case 6 -> group.processes.forEach(any -> any.replica.transferLeadership(List.of(otherId)));
        case 7 ->
            group.processes.forEach(any -> any.execute(() -> any.replica.onPeerDown(otherId)));
        case 8 -> process.execute(process.replica::replaceSnapshot);
        case 9, 10 -> group.isLinkBroken = (_, _) -> false;
        case 11 -> healNode(process);
        default -> group.nodeIds.forEach(id -> healNode(group.getProcess(id)));
      }
    }

    private void changeDiskOrMembers(NodeProcess process) {
      int nodeId = process.nodeId;
      switch (random.nextInt(5)) {
        case 0 -> diskCopies.put(nodeId, new DiskCopy(process.disk.createCopy(), layoutVoters));
        case 1 -> {
          if (damagedIds.contains(nodeId) || damagedIds.size() < group.replicaCount / 2) {
            damagedIds.add(nodeId);
            DiskCopy copy = diskCopies.remove(nodeId);
            copy = copy == null ? new DiskCopy(new TestDisk(), layoutVoters) : copy;
            group.restartNode(nodeId, copy.disk, copy.layoutVoters, RecoveryOverride.NONE);
          }
        }
        case 2 -> changeLayout();
        default -> {
          // Demotes one voter, which keeps the size of a quorum, or promotes it again.
          List<Integer> voters = new ArrayList<>(layoutVoters);
          Collections.shuffle(voters, random);
          int demotedCount = random.nextInt(2);
          target = group.createMembers(voters.subList(demotedCount, voters.size()));
        }
      }
    }

    private void changeLayout() {
      int newId = drawNodeId();
      if (!layoutVoters.contains(newId)
          && group.history.getMembers().voters().equals(layoutVoters)) {
        List<Integer> voters = new ArrayList<>(layoutVoters);
        voters.set(random.nextInt(voters.size()), newId);
        target = group.createMembers(voters);
        layoutVoters = target.voters();
      }
    }

    private void healNode(NodeProcess process) {
      process.isPaused = false;
      process.maxDiskMillis = 5;
      group.nodeIds.forEach(id -> process.execute(() -> process.replica.onPeerUp(id)));
      if (process.isCrashed) {
        // The operator keeps a recovery flag until the node has caught up.
        RecoveryOverride override =
            process.stateMachine.isCaughtUp
                ? RecoveryOverride.NONE
                : createOverride(process.override.isDiskTrusted(), process.override.survivors());
        group.restartNode(process.nodeId, process.disk, layoutVoters, override);
      }
    }

    private RecoveryOverride createOverride(boolean isDiskTrusted, Set<Integer> survivorIds) {
      long clockMicros = SECONDS.toMicros(1_800_000_000) + group.scheduler.getNanos() / 1_000;
      return new RecoveryOverride(isDiskTrusted, survivorIds, clockMicros);
    }

    /** Restarts some nodes with --trust-disk, on their disks or on copies that lack commits. */
    private void trustDisks() {
      List<TestDisk> copies = group.processes.stream().map(any -> any.disk.createCopy()).toList();
      injectFaults(random.nextInt(10), false);
      group.history.startRecovery();
      int firstId = layoutVoters.get(random.nextInt(layoutVoters.size()));
      for (int nodeId : group.nodeIds) {
        if (nodeId == firstId || random.nextInt(3) == 0) {
          TestDisk disk = random.nextBoolean() ? copies.get(nodeId) : group.getProcess(nodeId).disk;
          group.restartNode(nodeId, disk, layoutVoters, createOverride(true, Set.of()));
        }
      }
    }

    /** Stops some nodes for good, and restarts the others with --force-members. */
    private void forceMembers() {
      injectFaults(random.nextInt(10), false);
      group.history.startRecovery();
      group.processes.forEach(process -> process.isCrashed = true);
      List<Integer> survivorIds = new ArrayList<>(group.nodeIds);
      Collections.shuffle(survivorIds, random);
      survivorIds = survivorIds.subList(0, random.nextInt(1, survivorIds.size()));
      for (int nodeId : survivorIds) {
        group.restartNode(
            nodeId,
            group.getProcess(nodeId).disk,
            layoutVoters,
            createOverride(false, Set.copyOf(survivorIds)));
      }
      group.nodeIds.retainAll(survivorIds);
      group.replicaCount = (survivorIds.size() - 1) | 1;
      target = group.createMembers(survivorIds.subList(0, group.replicaCount));
      layoutVoters = target.voters();
    }

    /** A forced group may have one voter. If that restarts before a promotion, it needs a flag. */
    private void trustOnlyVoter() {
      for (NodeProcess process : group.listRunningProcesses()) {
        if (group.processes.size() > group.nodeIds.size()
            && !process.override.isActive()
            && process.replica.describeRecovery().contains("the only voter")) {
          group.restartNode(
              process.nodeId, process.disk, layoutVoters, createOverride(true, Set.of()));
        }
      }
    }

    private void waitForConvergence() {
      group.isLinkBroken = (_, _) -> false;
      group.faultProbability = 0;
      target = group.createMembers(layoutVoters);
      group.nodeIds.forEach(id -> healNode(group.getProcess(id)));
      long startIndex = group.history.getLastIndex();
      for (int index = 0; index < 600; index++) {
        group.scheduler.runFor(MILLISECONDS.toNanos(200));
        trustOnlyVoter();
        if (group.history.getLastIndex() > startIndex
            && group.history.getMembers().equals(target)
            && group.listRunningProcesses().stream()
                .allMatch(
                    process ->
                        process.stateMachine.isCaughtUp
                            && process.replica.getAppliedIndex() > startIndex)) {
          return;
        }
      }
      throw new AssertionError("the group has not reached " + target + " after 120 s");
    }
  }
}
