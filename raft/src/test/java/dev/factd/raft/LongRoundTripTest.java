package dev.factd.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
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
