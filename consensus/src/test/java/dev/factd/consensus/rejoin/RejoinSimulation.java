package dev.factd.consensus.rejoin;

import dev.factd.consensus.Members;
import dev.factd.consensus.rejoin.SimulatedReplica.AppendResponse;
import dev.factd.consensus.rejoin.SimulatedReplica.DiskImage;
import dev.factd.consensus.rejoin.SimulatedReplica.Entry;
import dev.factd.consensus.rejoin.SimulatedReplica.VoteResponse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * A group on a network that delays, reorders, duplicates and loses messages. Any replica may
 * restart at any time; fewer than a majority are without their data at once.
 */
final class RejoinSimulation {
  /** A violated invariant. */
  static final class Violation extends RuntimeException {
    private static final long serialVersionUID = 1;

    Violation(String invariant) {
      super(invariant);
    }
  }

  record Envelope(int senderId, int receiverId, Object message) {}

  private static final int MAX_DELAYED_MESSAGE_COUNT = 300;

  final SplittableRandom random;
  final Defect defect;
  final Members members;
  final List<Entry> committedEntries = new ArrayList<>();
  final List<SimulatedReplica> replicas = new ArrayList<>();

  private final List<Envelope> network = new ArrayList<>();
  private final List<List<DiskImage>> backups = new ArrayList<>();
  private final Set<Integer> nodesWithLostData = new HashSet<>();
  private final Set<Long> termsWithLeader = new HashSet<>();
  private final List<Long> commitTerms = new ArrayList<>();
  private int lastResponderId;

  RejoinSimulation(long seed, int voterCount, int learnerCount, Defect defect) {
    random = new SplittableRandom(seed);
    this.defect = defect;
    members =
        new Members(
            IntStream.range(0, voterCount).boxed().toList(),
            IntStream.range(voterCount, voterCount + learnerCount).boxed().toList());
    for (int nodeId = 0; nodeId < voterCount + learnerCount; nodeId++) {
      replicas.add(new SimulatedReplica(nodeId, DiskImage.EMPTY, this));
      backups.add(new ArrayList<>(List.of(DiskImage.EMPTY)));
    }
  }

  int getNodeCount() {
    return members.voters().size() + members.learners().size();
  }

  int getMajority() {
    return members.voters().size() / 2 + 1;
  }

  /** Runs phases in each of which the messages on a random set of links are delayed. */
  void runWithFaults(int phaseCount) {
    runUntilRecovered();
    for (int phase = 0; phase < phaseCount; phase++) {
      Predicate<Envelope> isDeliverable = chooseOpenLinks();
      performRandomAction(isDeliverable);
      deliverMessages(isDeliverable, random.nextInt(8) == 0 ? random.nextInt(8) : 200);
    }
  }

  /** Returns the links among a random set of nodes. */
  private Predicate<Envelope> chooseOpenLinks() {
    List<Integer> nodeIds = new ArrayList<>(IntStream.range(0, getNodeCount()).boxed().toList());
    Collections.shuffle(nodeIds, random);
    List<Integer> connected = nodeIds.subList(0, random.nextInt(2, getNodeCount() + 1));
    return envelope ->
        connected.contains(envelope.senderId) && connected.contains(envelope.receiverId);
  }

  private void performRandomAction(Predicate<Envelope> isDeliverable) {
    int nodeId = random.nextInt(getNodeCount());
    switch (random.nextInt(10)) {
      case 0, 1 -> replicas.get(nodeId).startElection();
      case 2, 3, 4 -> replicas.forEach(SimulatedReplica::appendEntry);
      case 5, 6 -> {
        // The replica that has just made a promise is the most dangerous one to lose.
        restartWithRandomDisk(random.nextInt(3) == 0 ? nodeId : lastResponderId);
        runTicks(isDeliverable, random.nextInt(8) == 0 ? 1 : Rejoin.ROUND_TIMEOUT_TICKS + 1);
      }
      case 7 -> runTicks(isDeliverable, random.nextInt(2 * Rejoin.ROUND_TIMEOUT_TICKS));
      case 8 -> backups.get(nodeId).add(replicas.get(nodeId).readDisk());
      default -> {
        if (!network.isEmpty()) {
          network.add(network.get(random.nextInt(network.size())));
          network.remove(random.nextInt(network.size()));
        }
      }
    }
  }

  private void restartWithRandomDisk(int nodeId) {
    nodesWithLostData.removeIf(node -> replicas.get(node).rejoin.isRestored());
    List<DiskImage> images = backups.get(nodeId);
    if (random.nextInt(4) > 0 && nodesWithLostData.size() < getMajority() - 1) {
      nodesWithLostData.add(nodeId);
      restartReplica(nodeId, images.get(random.nextInt(images.size())));
    } else {
      restartReplica(nodeId, replicas.get(nodeId).readDisk());
    }
  }

  void restartReplica(int nodeId, DiskImage disk) {
    replicas.set(nodeId, new SimulatedReplica(nodeId, disk, this));
  }

  /** Heals the network, and requires that every replica catches up and a new entry commits. */
  void runUntilRecovered() {
    int commitCount = committedEntries.size();
    for (int round = 0; round < 200; round++) {
      runTicks(envelope -> true, 1);
      if (replicas.stream().noneMatch(SimulatedReplica::isLeader)) {
        replicas.get(round % getNodeCount()).startElection();
      }
      replicas.forEach(SimulatedReplica::appendEntry);
      deliverMessages(envelope -> true, Integer.MAX_VALUE);
      if (committedEntries.size() > commitCount
          && replicas.stream().allMatch(SimulatedReplica::isCaughtUp)) {
        return;
      }
    }
    throw new AssertionError("the group does not recover after the faults have ended");
  }

  void runTicks(Predicate<Envelope> isDeliverable, int tickCount) {
    for (int tick = 0; tick < tickCount; tick++) {
      replicas.forEach(replica -> replica.rejoin.onTick());
      deliverMessages(isDeliverable, Integer.MAX_VALUE);
    }
  }

  /** Delivers up to {@code maxCount} messages in random order. The others stay in the network. */
  void deliverMessages(Predicate<Envelope> isDeliverable, int maxCount) {
    List<Envelope> readyEnvelopes = new ArrayList<>();
    int scannedCount = 0;
    for (int count = 0; count < maxCount; count++) {
      List<Envelope> unscanned = network.subList(scannedCount, network.size());
      unscanned.removeIf(envelope -> isDeliverable.test(envelope) && readyEnvelopes.add(envelope));
      scannedCount = network.size();
      if (readyEnvelopes.isEmpty()) {
        break;
      }
      Envelope envelope = readyEnvelopes.remove(random.nextInt(readyEnvelopes.size()));
      replicas.get(envelope.receiverId).handleMessage(envelope.senderId, envelope.message);
    }
    network.addAll(readyEnvelopes);
    while (network.size() > MAX_DELAYED_MESSAGE_COUNT) {
      network.remove(random.nextInt(network.size()));
    }
  }

  void sendMessage(int senderId, int receiverId, Object message) {
    if (message instanceof VoteResponse || message instanceof AppendResponse) {
      lastResponderId = senderId;
    }
    if (senderId != receiverId) {
      network.add(new Envelope(senderId, receiverId, message));
    }
  }

  void recordElection(long term, List<Entry> log) {
    checkInvariant(termsWithLeader.add(term), "a term has one leader");
    for (int index = 0; index < committedEntries.size(); index++) {
      checkInvariant(
          commitTerms.get(index) > term
              || (index < log.size() && log.get(index).equals(committedEntries.get(index))),
          "a leader has every entry that was committed in an earlier term");
    }
  }

  void recordCommit(long term, List<Entry> entries) {
    for (int index = 0; index < entries.size(); index++) {
      if (index == committedEntries.size()) {
        committedEntries.add(entries.get(index));
        commitTerms.add(term);
      }
      checkInvariant(
          committedEntries.get(index).equals(entries.get(index)),
          "a committed entry never changes");
    }
  }

  static void checkInvariant(boolean condition, String invariant) {
    if (!condition) {
      throw new Violation(invariant);
    }
  }
}
