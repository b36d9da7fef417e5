package dev.factd.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.ChangeMembershipRequest;
import dev.factd.protocol.NodeInfo;
import dev.factd.simulation.cluster.ClusterSettings;
import dev.factd.simulation.consensus.Disk;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A second {@code --force-members}, after the first has lost the addition of a listed node. */
class RepeatedRecoveryTest {
  @Test
  void recoveryFinishesWithTheSameList() {
    TestCluster context = recoverWithoutTheAdditionOfNodeThree();

    forceMembers(context, 2, 3);

    assertThat(context.getStatus(2).getIsReady()).isTrue();
  }

  @Test
  void recoveryFinishesWithOnlyTheMembersListed() {
    TestCluster context = recoverWithoutTheAdditionOfNodeThree();

    forceMembers(context, 2);

    assertThat(context.getStatus(2).getIsReady()).isTrue();
  }

  /** Node 3 has stored a layout that names it, but no log entry. Node 2 has an older disk. */
  private static TestCluster recoverWithoutTheAdditionOfNodeThree() {
    TestCluster context = new TestCluster(1);
    context.putEvidence("rate", 1);
    context.runFor(1_000);
    Disk oldDisk = context.cluster.getConsensus().copyDisk(2);
    int addedId = context.cluster.startEmptyNode();
    context.network.dropMessages(TestCluster.matchNode(addedId, TestCluster.ROOT_GROUP));
    ChangeMembershipRequest addition =
        ChangeMembershipRequest.newBuilder()
            .setAdd(ClusterSettings.createNodeInfo(addedId))
            .build();
    context.callWithRetries(api -> api.changeMembership(addition));
    context.runFor(1_000);
    List.of(0, 1, 2, 3).forEach(context.cluster::crashNode);
    context.cluster.getConsensus().replaceDisk(2, oldDisk);
    context.healNetwork();

    forceMembers(context, 2, 3);

    assertThat(context.getStatus(2).getIsReady()).isTrue();
    assertThat(context.getStatus(2).getTopology().getNodesList())
        .extracting(NodeInfo::getId)
        .containsExactly(2);
    return context;
  }

  private static void forceMembers(TestCluster context, Integer... nodeIds) {
    List.of(2, 3).forEach(context.cluster::crashNode);
    context.runFor(500);
    List.of(nodeIds).forEach(id -> context.cluster.startWithRecoveryFlag(id, Set.of(nodeIds)));
    context.runFor(30_000);
  }
}
