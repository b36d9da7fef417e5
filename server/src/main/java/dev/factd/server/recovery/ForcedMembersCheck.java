package dev.factd.server.recovery;

import dev.factd.core.placement.Layouts;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.protocol.NodeInfo;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks {@code --force-members} before any replica raises its term. */
public final class ForcedMembersCheck {
  private static final Logger LOG = LoggerFactory.getLogger(ForcedMembersCheck.class);

  private ForcedMembersCheck() {}

  /**
   * Returns the layout whose nodes are probed. A node with replicas and no known member would force
   * its groups without any probe, so it is refused.
   *
   * @param configuredNodes the value of {@code --nodes}
   */
  public static ClusterLayout selectLayout(
      ClusterLayout savedLayout, List<NodeInfo> configuredNodes, boolean hasReplicas)
      throws RecoveryRefusedException {
    if (Layouts.isCommitted(savedLayout)) {
      return savedLayout;
    }
    if (hasReplicas && configuredNodes.isEmpty()) {
      throw new RecoveryRefusedException(
          "--force-members cannot check whether the cluster is still serving, because this node has no intact layout file. Copy the file layout from another member, or list all members in --nodes");
    }
    return ClusterLayout.newBuilder().addAllNodes(configuredNodes).build();
  }

  /**
   * Blocks while it probes the nodes of {@code layout}.
   *
   * @param survivorIds the value of the flag, which includes {@code ownId}
   */
  public static void checkSurvivors(int ownId, Set<Integer> survivorIds, ClusterLayout layout)
      throws RecoveryRefusedException {
    checkAreMembers(survivorIds, layout);
    List<Integer> droppedIds = listUnlistedIds(layout.getNodesList(), survivorIds);
    MemberProbe.Result result =
        MemberProbe.probeNodes(
            layout.getNodesList().stream().filter(node -> node.getId() != ownId).toList(),
            layout.getClusterUid());
    if (result.isClusterAlive(listRivalVoterIds(survivorIds, layout))) {
      throw new RecoveryRefusedException(
          "--force-members would %s, but the cluster is still serving, or most of its root voters are running: %s. Start this node without the flag, or stop those nodes first. A paused process counts as running, so kill it or block its client port"
              .formatted(
                  droppedIds.isEmpty() ? "recompute every fact" : "drop the nodes " + droppedIds,
                  result.describeRunningNodes()));
    }
    List<Integer> runningIds = listUnlistedIds(result.runningNodes(), survivorIds);
    if (!runningIds.isEmpty()) {
      LOG.warn(
          "--force-members drops the nodes {}, which run without a majority. They will exit, and keep their files",
          runningIds);
    }
  }

  /** A recovery waits for each listed node, and a node ignores the replies of former members. */
  private static void checkAreMembers(Set<Integer> survivorIds, ClusterLayout layout)
      throws RecoveryRefusedException {
    List<Integer> formerIds =
        survivorIds.stream().filter(id -> Layouts.isFormerNode(layout, id)).sorted().toList();
    if (!formerIds.isEmpty()) {
      throw new RecoveryRefusedException(
          "--force-members lists the nodes %s, which were removed or dropped and cannot return. List only nodes from %s; a shard's files on a former node can be copied to one of them for --accept-loss"
              .formatted(formerIds, Layouts.listNodeIds(layout)));
    }
  }

  /**
   * Returns the root voters if a running majority of them would include a dropped node. Listed
   * nodes that run and are not ready may have started with the flag, and wait for this node.
   */
  private static List<Integer> listRivalVoterIds(Set<Integer> survivorIds, ClusterLayout layout) {
    long survivingVoterCount =
        layout.getVotersList().stream().filter(survivorIds::contains).count();
    return 2 * survivingVoterCount > layout.getVotersCount() ? List.of() : layout.getVotersList();
  }

  private static List<Integer> listUnlistedIds(List<NodeInfo> nodes, Set<Integer> survivorIds) {
    return nodes.stream().map(NodeInfo::getId).filter(id -> !survivorIds.contains(id)).toList();
  }
}
