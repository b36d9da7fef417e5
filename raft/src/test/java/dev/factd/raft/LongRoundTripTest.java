package dev.factd.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Links that delay every message, and lose none. */
class LongRoundTripTest {
  @TempDir Path directory;

  /** Both survivors are candidates before either gets a request from the other. */
  @Test
  void survivorsThatSplitTheirVotesElectALeader() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.startVoters();
      cluster.commitValues(1, 10);
      cluster.waitForConvergence();
      cluster.moveLeadership(0);
      cluster.commitValues(1, 10);
      cluster.waitForConvergence();
      setRoundTrip(cluster, 300, 1, 2);

      cluster.crashNodes(0);

      cluster.commitValues(1, 10);
      assertThat(cluster.committedValues).hasSize(3);
    }
  }

  /** A replica keeps the preferred leader that the layout had when the replica was opened. */
  @Test
  void survivorsWithDifferentPreferredLeadersElectALeader() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      for (int nodeId : cluster.knownMembers.voters()) {
        cluster.preferredLeader = nodeId;
        cluster.startNodes(nodeId);
      }
      cluster.commitValues(1, 10);
      cluster.waitForConvergence();
      cluster.moveLeadership(0);
      cluster.commitValues(1, 10);
      cluster.waitForConvergence();
      setRoundTrip(cluster, 300, 1, 2);

      cluster.crashNodes(0);

      cluster.commitValues(1, 10);
      assertThat(cluster.committedValues).hasSize(3);
    }
  }

  /** No heartbeat and no pre-vote is answered within the minimum election timeout. */
  @Test
  void groupElectsALeaderAndKeepsIt() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.startVoters();
      setRoundTrip(cluster, 1_100, 0, 1, 2);

      TestCluster.await()
          .during(Duration.ofSeconds(8))
          .until(() -> cluster.findLeader().isPresent());

      cluster.commitValues(1, 10);
      assertThat(cluster.committedValues).hasSize(1);
    }
  }

  /** The query rounds that fence the dead voter take longer than their minimum timeout. */
  @Test
  void replicaRejoinsBesideADeadVoter() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 5)) {
      cluster.startVoters();
      cluster.commitValues(1, 10);
      cluster.waitForConvergence();
      cluster.crashNodes(3, 4);
      cluster.commitValues(1, 10);
      setRoundTrip(cluster, 700, 0, 1, 2);

      cluster.startNodes(3);
      setRoundTrip(cluster, 700, 3);

      cluster.waitForConvergence();
      assertThat(cluster.getState(3).getValues()).hasSize(2);
    }
  }

  private static void setRoundTrip(TestCluster cluster, int roundTripMillis, int... nodeIds) {
    for (int nodeId : nodeIds) {
      cluster
          .getNode(nodeId)
          .node()
          .transport
          .injectFaults(Set.of(), TimeUnit.MILLISECONDS.toNanos(roundTripMillis / 2));
    }
  }
}
