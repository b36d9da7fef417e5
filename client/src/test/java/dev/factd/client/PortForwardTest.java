package dev.factd.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.DefineResponse;
import dev.factd.protocol.Definition;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The client reaches no advertised address, as behind a port forward or a load balancer. */
class PortForwardTest extends ClientTestBase {
  private final Socket closedPort = new Socket();
  private final ClientOptions options = cluster.getOptions(0).withTimeout(Duration.ofHours(1));

  @BeforeEach
  void advertiseClosedPort() throws IOException {
    closedPort.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      cluster.advertiseAddress(nodeId, "127.0.0.1:" + closedPort.getLocalPort());
    }
  }

  @AfterEach
  void releasePort() throws IOException {
    closedPort.close();
  }

  /** Behind a large response, polls are late and probes time out, as they do here. */
  @Test
  void congestedConnectionIsNotTakenForAnIsolatedNode() throws Exception {
    var future =
        connectClient(options).async().define(Definition.newBuilder().setKey("key").build());
    var attempt = cluster.defines.takeExchange();
    cluster.topologyDelay = Duration.ofSeconds(2);
    cluster.partitionedIds.add(0);

    // This outlasts the isolation timeout of 6 s. Only a client that reconnects can fail here.
    Thread.sleep(8_000);
    completeCall(attempt, DefineResponse.newBuilder().setCreatedCount(1).build());

    assertThat(future).succeedsWithin(Duration.ofSeconds(30));
  }

  @Test
  void nodeThatRefusesProbesIsLeftAlthoughItsPollsAreLate() throws Exception {
    var unused =
        connectClient(options).async().define(Definition.newBuilder().setKey("key").build());
    var attempt = cluster.defines.takeExchange();
    cluster.topologyDelay = Duration.ofSeconds(2);
    cluster.isRefusingReads = true;

    // No other node is reachable, so only the end of the connection causes another attempt.
    assertThat(cluster.defines.takeExchange().request()).isEqualTo(attempt.request());
  }

  /** Nodes 0 to 2 are the root voters, so a fourth node does not make a majority. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void consumerReconnectsWhenItsNodeStopsRelaying(int nodeCount) throws Exception {
    if (nodeCount == 4) {
      cluster.addNode();
      cluster.advertiseAddress(3, "127.0.0.1:" + closedPort.getLocalPort());
    }
    try (NoticeConsumer consumer = connectClient(options).consume("name", batch -> {})) {
      Set<Integer> nodeIds = new HashSet<>();
      cluster.consumers.takeExchange(
          exchange -> nodeIds.add(exchange.nodeId()) && nodeIds.size() == nodeCount);

      cluster.killNode(1);
      cluster.killNode(2);

      assertThat(
              cluster
                  .consumers
                  .takeExchange(exchange -> exchange.nodeId() == 0)
                  .request()
                  .hasHello())
          .isTrue();
      assertThat(consumer.getTermination()).isNotDone();
    }
  }
}
