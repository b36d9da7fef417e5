package dev.factd.core.root;

import dev.factd.core.wire.ClusterLayout;
import dev.factd.protocol.NodeInfo;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;

/**
 * Arranges the nodes that are not root voters in a tree, so that no node serves the barriers and
 * entries of more than {@code fanout} others, apart from those of slow relays. Nodes need not agree
 * on the tree: any node serves any other, and a relay precedes its children in the layout, so there
 * is no cycle.
 */
final class RelayTree {
  static final int NO_RELAY = -1;

  /** A relay is slow if it loses this much more of its CPU time than the median of its level. */
  private static final int LOSS_MARGIN_PERCENT = 8;

  private RelayTree() {}

  /** Returns the relay of {@code nodeId}, or {@link #NO_RELAY} if it asks the voters itself. */
  static int findRelayId(
      ClusterLayout layout,
      int nodeId,
      int fanout,
      IntPredicate isHealthy,
      IntUnaryOperator lostPercents) {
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
      relayId =
          selectRelayId(
              earlierIds.subList(levelStart, levelStart + levelSize),
              earlierIds.size() - levelStart,
              lostPercents);
      levelStart += levelSize;
    }
    return relayId;
  }

  /** The repairs of a node wait for its barriers, so a slow relay would slow its children too. */
  private static int selectRelayId(
      List<Integer> levelIds, int childIndex, IntUnaryOperator lostPercents) {
    int[] sortedPercents = levelIds.stream().mapToInt(lostPercents::applyAsInt).sorted().toArray();
    int maxPercent = sortedPercents[(sortedPercents.length - 1) / 2] + LOSS_MARGIN_PERCENT;
    List<Integer> fastIds =
        levelIds.stream().filter(id -> lostPercents.applyAsInt(id) <= maxPercent).toList();
    int usualId = levelIds.get(childIndex % levelIds.size());
    return fastIds.contains(usualId) ? usualId : fastIds.get(childIndex % fastIds.size());
  }
}
