package dev.factd.raft;

import static dev.factd.raft.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.consensus.Members;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Rounds of overlapping faults during writes and a membership change. The seed fixes the random
 * choices, but not the interleaving of threads.
 */
final class FaultSchedule {
  private static final List<Integer> NODE_IDS = List.of(0, 1, 2, 3, 4);
  private static final int VALUE_BYTES = 24;

  private enum Fault {
    ISOLATE,
    PAUSE_INBOUND_LINKS,
    PAUSE_OUTBOUND_LINKS,
    HEAL,
    TRANSFER_LEADERSHIP,
    RESTART,
    RESTART_WITH_EMPTY_DISK,
    RESTART_WITH_OLD_DISK
  }

  private final TestCluster cluster;
  private final SplittableRandom random;
  private final DelayingNetwork network = new DelayingNetwork();
  private final List<String> events = new ArrayList<>();

  /** As in the root group, or else as in a shard, whose former voters delete their replicas. */
  private final boolean hasLearners;

  /** The longest sequence that any replica has applied. */
  private List<String> appliedValues = List.of();

  private Members target;
  private boolean mayLoseDisk;
  private int appendCount;

  FaultSchedule(TestCluster cluster, long seed) {
    this.cluster = cluster;
    random = new SplittableRandom(seed);
    hasLearners = random.nextBoolean();
    target = chooseMembers();
  }

  void startCluster() throws IOException {
    cluster.knownMembers = target;
    cluster.maxValueBytes = VALUE_BYTES;
    cluster.frameInterceptor = network;
    for (int nodeId : NODE_IDS) {
      startNode(nodeId);
    }
    waitForIdleConvergence();
  }

  void runRound() throws IOException, InterruptedException {
    Members previous = target;
    if (random.nextBoolean()) {
      target = chooseMembers();
    }
    events.add("round from " + previous + " to " + target);
    // One disk at a time may be old or empty, and it must be a minority.
    mayLoseDisk = previous.voters().size() >= 3 && target.voters().size() >= 3;
    for (int faultCount = random.nextInt(1, 9); faultCount > 0; faultCount--) {
      int randomId = random.nextInt(NODE_IDS.size());
      int nodeId = random.nextInt(3) == 0 ? cluster.findLeader().orElse(randomId) : randomId;
      injectFault(Fault.values()[random.nextInt(Fault.values().length)], nodeId);
      runLoad(random.nextInt(1 << random.nextInt(9)), random.nextInt(4));
    }
    healNetwork();
    waitForIdleConvergence();
    cluster.commitMarker("marker " + appendCount++);
    if (!target.equals(previous)) {
      completeMove();
    }
  }

  /** Lists the faults so far, and the state of each replica. */
  String describeState() {
    StringWriter text = new StringWriter();
    PrintWriter output = new PrintWriter(text);
    events.forEach(output::println);
    for (int nodeId : NODE_IDS) {
      TestCluster.Running running = cluster.getNode(nodeId);
      if (running == null) {
        continue;
      }
      output.printf(
          Locale.ROOT,
          "node %d has %d values; %s; %s%n",
          nodeId,
          running.state().getValues().size(),
          running.group().describeRecovery(),
          cluster.readCore(nodeId, core -> core == null ? null : core.readState()));
    }
    return text.toString();
  }

  private Members chooseMembers() {
    List<Integer> nodeIds = new ArrayList<>(NODE_IDS);
    Collections.shuffle(nodeIds, random);
    int voterCount = random.nextBoolean() ? 3 : random.nextInt(1, 6);
    return new Members(
        nodeIds.subList(0, voterCount),
        hasLearners ? nodeIds.subList(voterCount, nodeIds.size()) : List.of());
  }

  private DelayingNetwork.Link chooseLink() {
    return new DelayingNetwork.Link(
        random.nextInt(NODE_IDS.size()), random.nextInt(NODE_IDS.size()), random.nextBoolean());
  }

  private void injectFault(Fault fault, int nodeId) throws IOException {
    events.add(
        String.format(
            Locale.ROOT,
            "%s: node %d, leader %s, mayLoseDisk %b",
            fault,
            nodeId,
            cluster.findLeader(),
            mayLoseDisk));
    switch (fault) {
      case ISOLATE -> cluster.isolateNode(nodeId);
      case PAUSE_INBOUND_LINKS, PAUSE_OUTBOUND_LINKS -> {
        boolean isBulk = random.nextBoolean();
        for (int peerId : NODE_IDS) {
          if (random.nextInt(4) > 0) {
            network.pauseLink(
                fault == Fault.PAUSE_INBOUND_LINKS
                    ? new DelayingNetwork.Link(peerId, nodeId, isBulk)
                    : new DelayingNetwork.Link(nodeId, peerId, isBulk));
          }
        }
      }
      case HEAL -> healNetwork();
      case TRANSFER_LEADERSHIP ->
          NODE_IDS.forEach(id -> cluster.getNode(id).group().transferLeadership(List.of(nodeId)));
      case RESTART, RESTART_WITH_EMPTY_DISK, RESTART_WITH_OLD_DISK -> restartNode(fault, nodeId);
    }
  }

  private void restartNode(Fault fault, int nodeId) throws IOException {
    RecordingStateMachine state = cluster.getState(nodeId);
    cluster.crashNodes(nodeId);
    checkAppliedValues(state);
    if (fault == Fault.RESTART || !mayLoseDisk) {
      Files.createDirectories(cluster.getDataDirectory(nodeId));
      cluster.saveDisk(nodeId);
    } else {
      mayLoseDisk = false;
      if (fault == Fault.RESTART_WITH_OLD_DISK && Files.exists(cluster.getSavedDirectory(nodeId))) {
        cluster.restoreDisk(nodeId);
      } else {
        cluster.wipeDisk(nodeId);
      }
    }
    startNode(nodeId);
  }

  /** Different settings make a follower compact its log earlier or later than its leader. */
  private void startNode(int nodeId) throws IOException {
    cluster.settings =
        cluster
            .settings
            .withMinimumSnapshotLogBytes(8_000L << random.nextInt(8))
            .withSnapshotBytesPerSecond(8_000L << random.nextInt(8))
            .withCompactionIntervalMillis(random.nextBoolean() ? 10 : 1_000);
    cluster.startNodes(nodeId);
  }

  private void healNetwork() {
    cluster.healNetwork();
    network.resumeLinks();
  }

  /** Appends on every node that takes itself for the leader. */
  private void runLoad(int stepCount, int appendsPerStep) throws InterruptedException {
    int flappingLinkCount = random.nextBoolean() ? 0 : random.nextInt(30);
    List<DelayingNetwork.Link> flappingLinks =
        Stream.generate(this::chooseLink).limit(flappingLinkCount).toList();
    for (int step = 0; step < stepCount; step++) {
      for (DelayingNetwork.Link link : flappingLinks) {
        switch (random.nextInt(12)) {
          case 0 -> network.pauseLink(link);
          case 1 -> network.resumeLink(link, random.nextInt(8) == 0);
          default -> {}
        }
      }
      for (int nodeId : NODE_IDS) {
        cluster.getNode(nodeId).group().changeMembers(target);
        for (int index = 0; index < appendsPerStep && cluster.getState(nodeId).isLeader; index++) {
          cluster.appendValue(
              nodeId,
              cluster.getLeaderTerm(nodeId),
              String.format(Locale.ROOT, "%-4000d", appendCount++));
        }
      }
      Thread.sleep(10);
    }
  }

  /** Appends nothing, because a new entry or snapshot could end a stall and so hide it. */
  private void waitForIdleConvergence() {
    cluster.changeMembers(target);
    List<Integer> memberIds = hasLearners ? NODE_IDS : target.voters();
    await()
        .failFast(() -> assertThat(cluster.fatalErrors).isEmpty())
        .until(
            () -> {
              NODE_IDS.forEach(nodeId -> checkAppliedValues(cluster.getState(nodeId)));
              return memberIds.stream().map(cluster::getState).allMatch(this::hasConverged);
            });
  }

  private boolean hasConverged(RecordingStateMachine state) {
    return state.isCaughtUp
        && state.lastMembers.members().equals(target)
        && state.getValues().size() == appliedValues.size();
  }

  private void checkAppliedValues(RecordingStateMachine state) {
    List<String> values = state.getValues();
    int commonCount = Math.min(values.size(), appliedValues.size());
    assertThat(values.subList(0, commonCount).equals(appliedValues.subList(0, commonCount)))
        .as("all replicas apply the same values in the same order")
        .isTrue();
    if (values.size() > commonCount) {
      appliedValues = values;
    }
  }

  /** Does what a node does when the layout records the new members. */
  private void completeMove() {
    cluster.knownMembers = target;
    if (hasLearners) {
      return;
    }
    cluster.knownPosition = cluster.getState(target.voters().getFirst()).lastMembers.position();
    for (int nodeId : NODE_IDS) {
      if (!target.voters().contains(nodeId)) {
        cluster.getNode(nodeId).group().destroy();
        cluster.openGroup(nodeId, cluster.getNode(nodeId).node());
      }
    }
  }
}
