package dev.factd.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.consensus.raft.RaftMessage.AppendRequest;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnopenedGroupTest {
  /** A recovered layout lacks the replica of node 2, which the group's log still has as a voter. */
  @Test
  void restartedVotersDoNotWaitForAQuarantinedReplica(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.startVoters();
      cluster.commitValues(3, 10);
      cluster.waitForConvergence();
      cluster.crashNodes(0, 1);
      cluster.getNode(2).node().consensus.quarantineGroup(cluster.groupId);

      cluster.startNodes(0, 1);

      TestCluster.await()
          .until(() -> cluster.getState(0).isCaughtUp && cluster.getState(1).isCaughtUp);
      assertThat(cluster.getState(0).getValues()).isEqualTo(cluster.committedValues);
    }
  }

  /** A restarted node connects before it opens its groups, and drops their messages until then. */
  @Test
  void replicaCatchesUpAfterItsNodeHasDroppedProbes(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.startVoters();
      cluster.moveLeadership(0);
      cluster.waitForConvergence();
      cluster.getNode(2).group().close();
      FrameHolder frames = new FrameHolder();
      cluster.frameInterceptor = frames;
      cluster.commitValues(1, 10);
      TestCluster.await()
          .until(
              () ->
                  frames
                          .listFrames(
                              frame ->
                                  frame.getReceiverId() == 2
                                      && frame.message() instanceof AppendRequest)
                          .size()
                      >= 3);

      cluster.openGroup(2, cluster.getNode(2).node());

      cluster.waitForConvergence();
      assertThat(cluster.getState(2).valueCountAtCatchUp).isOne();
    }
  }
}
