package dev.factd.core.root;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.factd.consensus.ConsensusFactory;
import dev.factd.core.api.Environment;
import dev.factd.core.placement.MembershipChanges;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.core.wire.RootEntry;
import dev.factd.protocol.NodeInfo;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ForcedMembersTest {
  private static final Set<Integer> SURVIVOR_IDS = Set.of(0, 1);

  private final StoppedLoop loop = new StoppedLoop();
  private final RootReplica root =
      new RootReplica(
          0,
          1,
          loop,
          new LeaderDirectory(loop),
          (_, _) -> {},
          _ -> 0,
          createStub(RootListener.class, null));

  /** Otherwise a paused survivor would drop the nodes that were added since, once it leads. */
  @Test
  void overrideEndsWithTheLayoutThatDropsTheLostNodesEvenWithoutATick() {
    // Node 9 was lost in an earlier recovery.
    ClusterLayout.Builder builder = ClusterLayout.newBuilder().setGeneration(1).addLostNodes(9);
    for (int nodeId = 0; nodeId < 5; nodeId++) {
      builder.addNodes(NodeInfo.newBuilder().setId(nodeId)).addVoters(nodeId);
    }
    ClusterLayout layout = builder.build();
    root.open(
        createStub(Environment.class, createStub(ConsensusFactory.class, null)),
        layout,
        SURVIVOR_IDS);
    applyLayout(layout);
    assertThat(root.getSurvivorIds()).isEqualTo(SURVIVOR_IDS);

    applyLayout(MembershipChanges.dropLostNodes(layout, SURVIVOR_IDS, List.of(0, 1)));

    assertThat(root.getSurvivorIds()).isEmpty();
  }

  private void applyLayout(ClusterLayout layout) {
    long revision = layout.getGeneration();
    root.applyEntry(revision, 1, RootEntry.newBuilder().setLayout(layout).build().toByteArray());
    root.learnStableRevision(revision);
    assertThat(root.getLayout()).isEqualTo(layout);
  }

  private static <T> T createStub(Class<T> type, Object result) {
    return Reflection.newProxy(type, (_, _, _) -> result);
  }
}
