package dev.factd.core.root;

import dev.factd.core.wire.ClusterLayout;
import dev.factd.protocol.NodeInfo;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Arranges the nodes that are not root voters in a tree, so that no node serves the barriers and
 * entries of more than {@code fanout} others. Nodes need not agree on the tree: any node serves any
 * other, and a relay precedes its children in the layout, so there is no cycle.
 */
final class RelayTree {
  static final int NO_RELAY = -1;

  private RelayTree() {}

  /** Returns the relay of {@code nodeId}, or {@link #NO_RELAY} if it asks the voters itself. */
  static int findRelayId(ClusterLayout layout, int nodeId, int fanout, IntPredicate isHealthy) {
    if (layout.getVotersList().contains(nodeId)) {
      return NO_RELAY;
    }
    List<Integer> earlierIds =
        layout.getNodesList().stream()
            .map(NodeInfo::getId)
            .takeWhile(id -> id != nodeId)
            .filter(id -> !layout.getVotersList().contains(id) && isHealthy.test(id))
            .toList();
    int levelStart = 0;
    int relayId = NO_RELAY;
    for (int levelSize = fanout; levelStart + levelSize <= earlierIds.size(); levelSize *= fanout) {
      relayId = earlierIds.get(levelStart + (earlierIds.size() - levelStart) % levelSize);
      levelStart += levelSize;
    }
    return relayId;
  }
}
