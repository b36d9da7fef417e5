package dev.factd.core.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.factd.consensus.ConsensusFactory;
import dev.factd.consensus.ConsensusGroup;
import dev.factd.core.api.Environment;
import dev.factd.core.api.EventLoop;
import dev.factd.core.api.NodeConfig;
import dev.factd.core.api.NoticeLog;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.root.TestEvidence;
import dev.factd.core.shard.ShardHost;
import dev.factd.core.wire.ClusterLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 0 runs with the only replicas of two shards. */
class ReplicaManagerTest {
  private static final long EPOCH = 1_000_000;

  private final List<String> calls = new ArrayList<>();
  private final EvidenceTable evidence = new EvidenceTable();
  private final LocalShards shards = new LocalShards();
  private ClusterLayout layout = createLayout(5, 0, 0);
  private ReplicaManager manager;

  @BeforeEach
  void openReplicas() {
    manager = createManager(shards);
    manager.updateReplicas();
    calls.clear();
  }

  private ReplicaManager createManager(LocalShards localShards) {
    EventLoop loop =
        Reflection.newProxy(
            EventLoop.class,
            (proxy, method, arguments) -> {
              if (method.getName().equals("getReplicaLoop")) {
                return proxy;
              }
              ((Runnable) arguments[0]).run();
              return null;
            });
    NodeConfig config =
        new NodeConfig(0, List.of(), 1, 1, true, 5, 1, 1, 1, 1, Set.of(), List.of(), false, false);
    ShardHost host =
        createStub(
            ShardHost.class,
            Map.of(
                "getConfig",
                config,
                "getEvidence",
                evidence,
                "createNoticeLog",
                createStub(NoticeLog.class, Map.of())));
    Environment environment =
        createStub(
            Environment.class,
            Map.of("getShardLoop", loop, "getConsensusFactory", createRecordingFactory()));
    return new ReplicaManager(
        host, environment, localShards, () -> layout, new SplittableRandom(1));
  }

  @Test
  void replicaThatARecoveredLayoutLacksIsQuarantinedAndALaterMoveDeletes() {
    adoptLayout(createLayout(EPOCH, 1, 0));
    adoptLayout(createLayout(EPOCH + 1, 1, 1));

    assertThat(calls).containsExactly("close 1", "quarantineGroup 1", "destroy 2");
  }

  @Test
  void shardThatARecoveredLayoutLacksIsClosedAndKept() {
    adoptLayout(createLayout(EPOCH, 0));

    assertThat(calls).containsExactly("close 2");
    assertThat(shards.getReplica(1)).isNull();
    assertThat(manager.getUnlistedShards()).containsExactly(1);
  }

  @Test
  void restartAfterAnEpochDeletesNoFiles() {
    layout = createLayout(EPOCH + 2, 1, 1).toBuilder().setFoundingShardCount(1).build();

    createManager(new LocalShards()).updateReplicas();

    assertThat(calls).containsExactly("quarantineGroup 1", "quarantineGroup 2");
  }

  @Test
  void restoredEpochDoesNotKeepAReplicaThatMovesAway() {
    TestEvidence.startEpoch(evidence, EPOCH);

    adoptLayout(createLayout(6, 1, 0));

    assertThat(calls).containsExactly("destroy 1");
  }

  @Test
  void shardWhoseLossIsAcceptedStartsAnEpochAlsoAfterARestartWithoutAFlag() {
    layout = createLayout(EPOCH, 0, 0).toBuilder().addAcceptedLossShards(1).build();

    createManager(new LocalShards()).updateReplicas();

    assertThat(calls)
        .containsExactly(
            "openGroup 1", "forceMembersAtOpen 2", "ignoreDamagedCopies 2", "openGroup 2");
  }

  private void adoptLayout(ClusterLayout next) {
    layout = next;
    manager.updateReplicas();
  }

  private ConsensusFactory createRecordingFactory() {
    return Reflection.newProxy(
        ConsensusFactory.class,
        (_, factoryMethod, arguments) -> {
          if (factoryMethod.getName().equals("listStoredGroupIds")) {
            return List.of(0, 1, 2);
          }
          calls.add(factoryMethod.getName() + " " + arguments[0]);
          return Reflection.newProxy(
              ConsensusGroup.class,
              (_, groupMethod, _) -> calls.add(groupMethod.getName() + " " + arguments[0]));
        });
  }

  private static <T> T createStub(Class<T> type, Map<String, Object> resultsByMethod) {
    return Reflection.newProxy(type, (_, method, _) -> resultsByMethod.get(method.getName()));
  }

  private static ClusterLayout createLayout(long generation, int... nodeIdsByShard) {
    ClusterLayout.Builder builder =
        ClusterLayout.newBuilder().setGeneration(generation).setReplicaCount(1);
    for (int nodeId : nodeIdsByShard) {
      builder.addShardsBuilder().addReplicas(nodeId);
    }
    return builder.build();
  }
}
