package dev.factd.raft;

import static dev.factd.raft.TestCluster.await;

import dev.factd.transport.PeerTransport;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplacedProcessTest {
  @Test
  void peerThatHasRestartedFormsNoMajorityWithAReplacedProcess(@TempDir Path directory)
      throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.startVoters();
      cluster.moveLeadership(0);
      cluster.commitValues(10, 100);
      cluster.waitForConvergence();
      String oldAddress = cluster.getAddress(1);
      TestCluster.Running replaced = cluster.moveToNewHost(1);
      try {
        PeerTransport oldTransport = replaced.node().transport;
        oldTransport.setPeerAddresses(Map.of());
        await().until(() -> !oldTransport.isConnected(0) && !oldTransport.isConnected(2));
        cluster.startNodes(1);
        cluster.waitForConvergence();
        cluster.crashNodes(2);
        cluster.startNodes(2);
        cluster.waitForConvergence();
        cluster.moveLeadership(0);

        cluster.isolateNode(2);
        PeerTransport transport = cluster.getNode(2).node().transport;
        transport.setPeerAddresses(Map.of(1, oldAddress));
        transport.injectFaults(Set.of(0), 0);

        await()
            .during(Duration.ofSeconds(5))
            .atMost(Duration.ofSeconds(10))
            .until(() -> !cluster.getState(2).isLeader && !replaced.state().isLeader);
      } finally {
        replaced.node().crash();
      }
    }
  }
}
