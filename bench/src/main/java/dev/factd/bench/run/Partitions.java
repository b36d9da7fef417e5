package dev.factd.bench.run;

import dev.factd.checker.history.Event;
import dev.factd.launcher.LocalNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The active partitions and cut links, and the minority windows in the history. Thread-safe. */
final class Partitions {
  /** Covers the nodes' polling of their fault files, and the messages that are in flight. */
  private static final Duration ACTIVATION_DELAY = Duration.ofMillis(500);

  record Partition(List<Integer> nodeIds, boolean isOneWay) {
    boolean dropsMessages(int senderId, int receiverId) {
      return nodeIds.contains(senderId) != nodeIds.contains(receiverId)
          && (!isOneWay || nodeIds.contains(senderId));
    }
  }

  private final Run run;
  private final List<Partition> activePartitions = new ArrayList<>();
  private final List<List<Integer>> cutLinks = new ArrayList<>();
  private long lastChangeNanos;
  private int voterChangeCount;

  Partitions(Run run) {
    this.run = run;
  }

  synchronized void addPartition(Partition partition) throws IOException {
    recordMinorityWindows();
    activePartitions.add(partition);
    applyPartitions();
  }

  synchronized void removePartition(Partition partition) throws IOException {
    recordMinorityWindows();
    activePartitions.remove(partition);
    applyPartitions();
  }

  /** A cut link leaves no node in the minority, because a third node reaches both ends. */
  synchronized void cutLink(List<Integer> nodeIds) throws IOException {
    cutLinks.add(nodeIds);
    updateNodes();
  }

  synchronized void restoreLink(List<Integer> nodeIds) throws IOException {
    cutLinks.remove(nodeIds);
    updateNodes();
  }

  /** Extends the active partitions to any new node, before that can become a voter. */
  synchronized void beginVoterChange() throws IOException {
    restartWindows();
    voterChangeCount++;
  }

  synchronized void endVoterChange() throws IOException {
    restartWindows();
    voterChangeCount--;
  }

  private void restartWindows() throws IOException {
    recordMinorityWindows();
    applyPartitions();
  }

  private void applyPartitions() throws IOException {
    updateNodes();
    lastChangeNanos = System.nanoTime();
  }

  private void updateNodes() throws IOException {
    List<LocalNode> nodes = run.getCluster().getNodes();
    for (LocalNode sender : nodes) {
      sender.setUnreachablePeers(
          nodes.stream()
              .map(LocalNode::getId)
              .filter(receiverId -> isDropped(sender.getId(), receiverId))
              .toList());
    }
  }

  private boolean isDropped(int senderId, int receiverId) {
    return cutLinks.contains(List.of(senderId, receiverId))
        || cutLinks.contains(List.of(receiverId, senderId))
        || activePartitions.stream()
            .anyMatch(partition -> partition.dropsMessages(senderId, receiverId));
  }

  /** Records the time since the last change, for each node without a majority of root voters. */
  private void recordMinorityWindows() {
    long startNanos = lastChangeNanos + ACTIVATION_DELAY.toNanos();
    if (System.nanoTime() <= startNanos) {
      return;
    }
    for (LocalNode node : run.getCluster().getMemberNodes()) {
      if (activePartitions.stream().anyMatch(partition -> isMinority(node.getId(), partition))) {
        run.getFaults().recordOutage(Event.FaultKind.MINORITY, node.getId(), startNanos);
      }
    }
  }

  private boolean isMinority(int nodeId, Partition partition) {
    List<Integer> voters = run.getTopology().getRootVotersList();
    boolean isTarget = partition.nodeIds().contains(nodeId);
    if (voterChangeCount > 0) {
      // The voters are unknown, but a change adds a voter before it removes one.
      return isTarget && partition.nodeIds().size() <= voters.size() / 2;
    }
    return voters.stream().filter(voter -> partition.nodeIds().contains(voter) == isTarget).count()
        <= voters.size() / 2;
  }
}
