package dev.factd.core.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.factd.core.api.EventLoop;
import dev.factd.core.api.NodeConfig;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.core.wire.Heartbeat;
import dev.factd.protocol.NodeInfo;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Node 0 has restarted as the only root voter. */
class SoleVoterCheckTest {
  private static final long GENERATION = 5;

  private long nowNanos;

  @Test
  void singleNodeStartsWithoutAReply() {
    assertThat(createCheck(0).describeWait(createLayout(0))).isNull();
  }

  @Test
  void everyNodeInTheOptionsMustReportALayoutThatIsNotNewer() {
    SoleVoterCheck check = createCheck(0, 1, 2);
    assertThat(check.describeWait(createLayout(0))).contains("nodes [1, 2]");

    check.recordHeartbeat(createHeartbeat(1, GENERATION));
    check.recordHeartbeat(createHeartbeat(2, GENERATION + 1));

    assertThat(check.describeWait(createLayout(0))).contains("nodes [2]");
    assertThat(
            check.describeWait(createLayout(0).toBuilder().setGeneration(GENERATION + 1).build()))
        .isNull();
  }

  @Test
  void removedFounderIsNotAwaited() {
    assertThat(
            createCheck(0, 1).describeWait(createLayout(0).toBuilder().addRemovedNodes(1).build()))
        .isNull();
  }

  @Test
  void addressOptionContradictsALayoutThatNeverHadAnotherNode() {
    SoleVoterCheck check = createCheck();

    assertThat(check.describeWait(createLayout(0))).contains("runs with --address");
    assertThat(check.describeWait(createLayout(0).toBuilder().setRestoreRevision(9).build()))
        .isNull();
    assertThat(check.describeWait(createLayout(0).toBuilder().addRemovedNodes(1).build())).isNull();
  }

  /** Returns a check whose contact timeout has passed. */
  private SoleVoterCheck createCheck(int... foundingNodeIds) {
    NodeConfig config =
        new NodeConfig(
            0,
            createNodes(foundingNodeIds),
            1,
            1,
            true,
            5,
            1,
            1,
            1,
            1,
            Set.of(),
            List.of(),
            false,
            false);
    SoleVoterCheck check =
        new SoleVoterCheck(config, Reflection.newProxy(EventLoop.class, (_, _, _) -> nowNanos));
    nowNanos += LayoutExchange.CONTACT_TIMEOUT_NANOS;
    return check;
  }

  private static ClusterLayout createLayout(int... nodeIds) {
    return ClusterLayout.newBuilder()
        .setGeneration(GENERATION)
        .setReplicaCount(1)
        .addVoters(0)
        .addAllNodes(createNodes(nodeIds))
        .build();
  }

  private static List<NodeInfo> createNodes(int... nodeIds) {
    return Arrays.stream(nodeIds).mapToObj(id -> NodeInfo.newBuilder().setId(id).build()).toList();
  }

  private static Heartbeat createHeartbeat(int nodeId, long layoutGeneration) {
    return Heartbeat.newBuilder().setNodeId(nodeId).setLayoutGeneration(layoutGeneration).build();
  }
}
