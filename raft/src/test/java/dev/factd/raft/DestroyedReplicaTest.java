package dev.factd.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.consensus.CommittedMembers;
import dev.factd.consensus.ConsensusGroup;
import java.lang.management.ManagementFactory;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DestroyedReplicaTest {
  /** A shard's off-heap tables are freed only once its state machine is unreachable. */
  @Test
  void stateMachineOfADestroyedReplicaIsCollected(@TempDir Path directory) throws Exception {
    TestCluster cluster = new TestCluster(directory, 1);
    TestNode node = cluster.createNode(0);
    try {
      WeakReference<?> state = openAndDestroyReplica(cluster, node);
      // Pending timers refer to the replica until they fire.
      node.executor.getQueue().clear();

      for (int count = 0; count < 10 && !state.refersTo(null); count++) {
        Thread.sleep(300);
        ManagementFactory.getMemoryMXBean().gc();
      }

      assertThat(state.get()).isNull();
    } finally {
      node.crash();
    }
  }

  private static WeakReference<?> openAndDestroyReplica(TestCluster cluster, TestNode node) {
    RecordingStateMachine state = new RecordingStateMachine(Integer.MAX_VALUE);
    CommittedMembers members = new CommittedMembers(cluster.knownMembers, cluster.knownPosition);
    ConsensusGroup group = node.consensus.openGroup(cluster.groupId, members, 0, state, node.loop);
    TestCluster.await().until(() -> state.isLeader);
    group.destroy();
    TestCluster.await().until(() -> Files.notExists(cluster.getGroupDirectory(0)));
    return new WeakReference<>(state);
  }
}
