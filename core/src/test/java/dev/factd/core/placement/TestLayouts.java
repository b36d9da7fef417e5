package dev.factd.core.placement;

import dev.factd.core.wire.ClusterLayout;
import dev.factd.core.wire.Placement;
import dev.factd.protocol.ChangeMembershipRequest;
import dev.factd.protocol.NodeInfo;

/** Builds layouts with three replicas. */
final class TestLayouts {
  private TestLayouts() {}

  static NodeInfo createNode(int id, String zone, String machine) {
    return NodeInfo.newBuilder()
        .setId(id)
        .setClientAddress("host" + id + ":1")
        .setPeerAddress("host" + id + ":2")
        .setZone(zone)
        .setMachine(machine)
        .build();
  }

  /** Nodes 0 to 2 hold everything, whatever the node count. */
  static ClusterLayout createLayout(int nodeCount, int shardCount) {
    ClusterLayout.Builder layout = ClusterLayout.newBuilder().setGeneration(1).setReplicaCount(3);
    for (int id = 0; id < nodeCount; id++) {
      layout.addNodes(createNode(id, "", ""));
    }
    layout.addVoters(0).addVoters(1).addVoters(2);
    for (int shard = 0; shard < shardCount; shard++) {
      Placement.Builder placement = layout.addShardsBuilder();
      for (int index = 0; index < 3; index++) {
        placement.addReplicas((shard + index) % 3);
      }
    }
    return layout.build();
  }

  static ClusterLayout addNode(ClusterLayout layout, NodeInfo node) {
    return MembershipChanges.applyRequest(
            layout, ChangeMembershipRequest.newBuilder().setAdd(node).build())
        .orElse(layout);
  }

  static ClusterLayout removeNode(ClusterLayout layout, int nodeId) {
    return MembershipChanges.applyRequest(
            layout, ChangeMembershipRequest.newBuilder().setRemove(nodeId).build())
        .orElse(layout);
  }
}
