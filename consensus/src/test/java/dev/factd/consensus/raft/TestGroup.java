package dev.factd.consensus.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.consensus.Members;
import dev.factd.consensus.raft.RaftMessage.AppendRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Replicas whose messages, writes and time a test controls. Node 0 is the preferred leader. */
final class TestGroup {
  static final int TIMEOUT_MILLIS = 1_000;
  static final int WINDOW_BYTES = 1_000;

  record Envelope(int senderId, int receiverId, RaftMessage message) {
    boolean hasEntries() {
      return message instanceof AppendRequest request && !request.entries().isEmpty();
    }
  }

  final Members initialMembers;
  final SplittableRandom random;
  final List<TestReplica> replicas = new ArrayList<>();
  final SafetyChecker checker = new SafetyChecker(replicas);
  final List<Envelope> messagesInFlight = new ArrayList<>();
  final List<Envelope> sentMessages = new ArrayList<>();
  Predicate<Envelope> dropFilter = _ -> false;
  long nowNanos = Long.MAX_VALUE - MILLISECONDS.toNanos(500);

  TestGroup(long seed, int nodeCount, int voterCount) {
    random = new SplittableRandom(seed);
    initialMembers =
        new Members(
            IntStream.range(0, voterCount).boxed().toList(),
            IntStream.range(voterCount, nodeCount).boxed().toList());
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      replicas.add(new TestReplica(this, nodeId));
    }
  }

  /** Returns a group that node 0 leads. The nodes from {@code voterCount} on are learners. */
  static TestGroup startGroup(int nodeCount, int voterCount) {
    TestGroup group = new TestGroup(1, nodeCount, voterCount);
    group.runUntilIdle();
    assertThat(group.listLeaderIds()).containsExactly(0);
    return group;
  }

  TestReplica getReplica(int nodeId) {
    return replicas.get(nodeId);
  }

  RaftCore getCore(int nodeId) {
    return getReplica(nodeId).core;
  }

  List<Integer> listLeaderIds() {
    return replicas.stream()
        .filter(replica -> replica.core.isLeader())
        .map(replica -> replica.nodeId)
        .toList();
  }

  /** Replaces the filter with a partition between {@code nodeIds} and the other nodes. */
  void isolateNodes(Integer... nodeIds) {
    List<Integer> side = List.of(nodeIds);
    dropFilter = envelope -> side.contains(envelope.senderId) != side.contains(envelope.receiverId);
  }

  void healNetwork() {
    dropFilter = _ -> false;
  }

  void sendMessage(Envelope envelope) {
    sentMessages.add(envelope);
    messagesInFlight.add(envelope);
  }

  void deliverMessage(Envelope envelope) {
    if (!dropFilter.test(envelope)) {
      getCore(envelope.receiverId).receiveMessage(envelope.senderId, envelope.message);
    }
  }

  void proposeEntries(int nodeId, int entryCount, int byteCount) {
    for (int index = 0; index < entryCount; index++) {
      assertThat(getReplica(nodeId).propose(byteCount)).isTrue();
    }
    runUntilIdle();
  }

  void runElection(int nodeId) {
    getCore(nodeId).campaign();
    runUntilIdle();
  }

  /** Completes messages and disk operations in order, while no time passes. */
  void runUntilIdle() {
    for (int stepCount = 0; runStep(); stepCount++) {
      assertThat(stepCount).as("steps without any delay").isLessThan(10_000);
    }
  }

  /** Runs one iteration on each replica, and returns whether anything has happened. */
  boolean runStep() {
    boolean isBusy = false;
    for (TestReplica replica : replicas) {
      isBusy |= replica.flush();
      if (!replica.isDiskPaused) {
        isBusy |= !replica.disk.pendingWrites.isEmpty() || !replica.pendingReads.isEmpty();
        replica.disk.completeWrites(Integer.MAX_VALUE);
        while (!replica.pendingReads.isEmpty()) {
          replica.pendingReads.remove().run();
        }
      }
    }
    isBusy |= !messagesInFlight.isEmpty();
    messagesInFlight.forEach(this::deliverMessage);
    messagesInFlight.clear();
    return isBusy;
  }

  /** Advances from one requested flush to the next. */
  void runFor(long durationMillis) {
    runUntilIdle();
    for (long remainingNanos = MILLISECONDS.toNanos(durationMillis); remainingNanos > 0; ) {
      long delayNanos = remainingNanos;
      for (TestReplica replica : replicas) {
        delayNanos = Math.min(delayNanos, replica.flushDeadlineNanos - nowNanos);
      }
      advanceTime(delayNanos);
      remainingNanos -= delayNanos;
      runUntilIdle();
    }
  }

  void advanceTime(long durationNanos) {
    nowNanos += durationNanos;
    replicas.forEach(replica -> replica.core.advanceTime(nowNanos));
  }

  /** Asserts that one node leads, and that every member has applied its whole log. */
  void assertConverged() {
    assertThat(listLeaderIds()).as(replicas::toString).hasSize(1);
    RaftCore leader = getCore(listLeaderIds().getFirst());
    Set<Integer> memberIds = leader.getMembership().listAllVoters();
    memberIds.addAll(leader.getMembership().members().learners());
    for (int memberId : memberIds) {
      assertThat(getReplica(memberId).applied)
          .as(replicas::toString)
          .isEqualTo(leader.getLastPosition());
    }
  }
}
