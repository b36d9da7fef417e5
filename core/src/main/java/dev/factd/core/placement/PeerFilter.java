package dev.factd.core.placement;

import dev.factd.consensus.RecoveryEpoch;
import dev.factd.core.wire.ClusterLayout;
import java.util.Set;

/**
 * Selects the nodes with which this one exchanges no replication traffic: former members, and the
 * nodes that an unfinished {@code --force-members} does not list. Such a node would adopt the term
 * of the recovery, and start a {@link RecoveryEpoch} of its own.
 *
 * @param survivorIds the value of {@code --force-members}, or an empty set
 * @param savedLayout the layout on this node's disk at its start
 */
public record PeerFilter(Set<Integer> survivorIds, ClusterLayout savedLayout) {
  public boolean isIgnored(ClusterLayout currentLayout, int nodeId) {
    return Layouts.isFormerNode(currentLayout, nodeId) || isUnlisted(currentLayout, nodeId);
  }

  public boolean isUnlisted(ClusterLayout currentLayout, int nodeId) {
    return isForcing(currentLayout) && !survivorIds.contains(nodeId);
  }

  /**
   * The recovered layout names the dropped nodes, and may gain new ones. A node without a layout
   * cannot know whether the recovery is over, and must be able to reach those.
   */
  public boolean isForcing(ClusterLayout currentLayout) {
    return !survivorIds.isEmpty()
        && Layouts.isCommitted(savedLayout)
        && !RecoveryEpoch.isBetween(savedLayout.getGeneration(), currentLayout.getGeneration());
  }
}
