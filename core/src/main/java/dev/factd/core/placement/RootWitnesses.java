package dev.factd.core.placement;

import dev.factd.consensus.ConsensusGroup;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.protocol.NodeInfo;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Keeps a zone or machine from acknowledging writes alone while it holds the vote of a silent node,
 * because its loss would lose them. See {@link ConsensusGroup#setWitnesses}. Not thread-safe.
 */
public final class RootWitnesses {
  private long generation;
  private Set<Integer> witnessIds = Set.of();

  /** Returns the nodes of which one must store each root entry, or an empty set. */
  public Set<Integer> getWitnessIds(ClusterLayout layout) {
    if (layout.getGeneration() != generation) {
      generation = layout.getGeneration();
      witnessIds = computeWitnessIds(layout);
    }
    return witnessIds;
  }

  private static Set<Integer> computeWitnessIds(ClusterLayout layout) {
    NodePool pool =
        new NodePool(layout, ClusterObservation.assumeConverged(layout, _ -> NodeHealth.READY));
    Set<NodePool.Domain> domains = pool.findNewCriticalDomains(layout.getVotersList());
    Set<Integer> outsideIds =
        layout.getNodesList().stream()
            .filter(node -> domains.stream().noneMatch(domain -> domain.containsNode(node)))
            .map(NodeInfo::getId)
            .collect(Collectors.toUnmodifiableSet());
    // With one node outside the domain, its majority is permanent.
    return pool.hasThreeRootVoters() && !domains.isEmpty() && outsideIds.size() > 1
        ? outsideIds
        : Set.of();
  }
}
