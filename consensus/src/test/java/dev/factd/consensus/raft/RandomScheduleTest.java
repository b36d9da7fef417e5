package dev.factd.consensus.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.factd.consensus.Members;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Interleaves messages, partial writes, crashes, snapshots and changes of members under {@link
 * SafetyChecker}. The properties {@code raft.firstSeed} and {@code raft.seedCount} select the
 * seeds.
 */
class RandomScheduleTest {
  private static final int STEP_COUNT = 6_000;

  @Test
  void groupStaysSafeAndConverges() {
    long firstSeed = Long.getLong("raft.firstSeed", 0);
    IntStream.range(0, Integer.getInteger("raft.seedCount", 500))
        .parallel()
        .forEach(
            offset -> {
              try {
                runSeed(firstSeed + offset);
              } catch (RuntimeException | AssertionError e) {
                throw new AssertionError("seed " + (firstSeed + offset) + " failed: " + e, e);
              }
            });
  }

  private static void runSeed(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int nodeCount = random.nextInt(2, 7);
    TestGroup group = new TestGroup(random.nextLong(), nodeCount, random.nextInt(nodeCount) + 1);
    int faultInterval = 8 << random.nextInt(5);
    double lossProbability = random.nextInt(3) * 0.05;
    double reorderProbability = random.nextInt(3) * 0.2;
    for (int step = 0; step < STEP_COUNT; step++) {
      TestReplica replica = group.getReplica(random.nextInt(nodeCount));
      if (random.nextInt(faultInterval) == 0) {
        injectFault(group, replica);
      } else if (!group.messagesInFlight.isEmpty() && random.nextBoolean()) {
        int index =
            random.nextDouble() < reorderProbability
                ? random.nextInt(group.messagesInFlight.size())
                : 0;
        TestGroup.Envelope envelope = group.messagesInFlight.remove(index);
        replica = group.getReplica(envelope.receiverId());
        if (random.nextDouble() >= lossProbability) {
          group.deliverMessage(envelope);
        }
      } else {
        runOperation(group, replica);
      }
      if (random.nextInt(4) > 0) {
        replica.flush();
      }
    }
    assertRecovery(group);
  }

  private static void runOperation(TestGroup group, TestReplica replica) {
    SplittableRandom random = group.random;
    switch (random.nextInt(12)) {
      case 0 -> group.advanceTime(MILLISECONDS.toNanos(random.nextInt(100)));
      case 1 -> replica.propose(random.nextInt(200));
      case 2, 3 -> {
        if (!replica.pendingReads.isEmpty()) {
          replica.pendingReads.remove().run();
        }
      }
      case 4 -> {
        if (replica.core.isLeader()) {
          replica.core.changeMembers(drawMembers(group, replica.nodeId));
        }
      }
      default -> replica.disk.completeWrites(replica.isDiskPaused ? 0 : random.nextInt(8));
    }
  }

  private static Members drawMembers(TestGroup group, int leaderId) {
    int requiredId =
        group.random.nextInt(10) > 0 ? leaderId : group.random.nextInt(group.replicas.size());
    List<Integer> voters = new ArrayList<>();
    List<Integer> learners = new ArrayList<>();
    for (TestReplica replica : group.replicas) {
      if (replica.nodeId == requiredId || group.random.nextInt(3) > 0) {
        voters.add(replica.nodeId);
      } else if (group.random.nextBoolean()) {
        learners.add(replica.nodeId);
      }
    }
    return new Members(voters, learners);
  }

  private static void injectFault(TestGroup group, TestReplica replica) {
    SplittableRandom random = group.random;
    int otherId =
        (replica.nodeId + random.nextInt(1, group.replicas.size())) % group.replicas.size();
    switch (random.nextInt(16)) {
      case 0 -> replica.restart();
      case 1 -> replica.core.campaign();
      case 2 -> group.isolateNodes(replica.nodeId, random.nextBoolean() ? otherId : replica.nodeId);
      case 3, 4 -> group.healNetwork();
      case 5, 6 -> replica.saveSnapshot(random.nextInt(3));
      case 7, 8 -> replica.isDiskPaused = random.nextInt(6) == 0;
      case 9 -> replica.core.transferLeadership(List.of(otherId));
      case 10 -> replica.core.onPeerDown(otherId);
      case 11 -> group.replicas.forEach(observer -> observer.core.onPeerUp(otherId));
      case 12 -> replica.core.onConnectionReset(otherId);
      default -> {
        if (!group.sentMessages.isEmpty()) {
          int age = random.nextInt(Math.min(group.sentMessages.size(), 200));
          group.deliverMessage(group.sentMessages.reversed().get(age));
        }
      }
    }
  }

  private static void assertRecovery(TestGroup group) {
    group.healNetwork();
    for (TestReplica replica : group.replicas) {
      replica.isDiskPaused = false;
      group.replicas.forEach(peer -> replica.core.onPeerUp(peer.nodeId));
    }
    // The longest election timeout is 48 times the normal one.
    group.runFor(60 * TestGroup.TIMEOUT_MILLIS);
    group.assertConverged();
    group.proposeEntries(group.listLeaderIds().getFirst(), 1, 1);
    group.runFor(TestGroup.TIMEOUT_MILLIS);
    group.assertConverged();
  }
}
