package dev.factd.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import com.google.protobuf.ByteString;
import dev.factd.client.FactdClient;
import dev.factd.launcher.JavaProcess;
import dev.factd.protocol.Definition;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Clients that leak or abandon connections do not use up a node's resources. */
final class ConnectionLimitsTest {
  private static final int DESCRIPTOR_LIMIT = 640;

  @Test
  void idleConnectionsLeaveDescriptorsForTheLog(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1);
        Closer sockets = Closer.create()) {
      JavaProcess node = cluster.startNode(0, "node-0");
      cluster.waitUntilReady(0);
      String[] command = {"prlimit", "--pid=" + node.getPid(), "--nofile=" + DESCRIPTOR_LIMIT};
      assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
      try (FactdClient client = FactdClient.connect(cluster.createClientOptions())) {
        client.put("rate", ByteString.EMPTY);

        // The server speaks first in HTTP/2, so a read shows whether it keeps the connection.
        int acceptedCount = 0;
        while (sockets.register(openSocket(cluster.getClientPort(0))).getInputStream().read()
            >= 0) {
          assertThat(++acceptedCount).isLessThanOrEqualTo(DESCRIPTOR_LIMIT / 2);
        }

        assertThat(acceptedCount).isGreaterThan(DESCRIPTOR_LIMIT / 4);
        client.put("rate", ByteString.copyFromUtf8("1"));
        cluster.waitUntilReady(0);
      }
      sockets.close();
      TestCluster.createWait()
          .until(
              () -> {
                try (Socket socket = openSocket(cluster.getClientPort(0))) {
                  return socket.getInputStream().read() >= 0;
                }
              });
    }
  }

  @Test
  void abandonedHttpLookupStopsWaiting(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      cluster.startAllNodes();
      try (FactdClient client = FactdClient.connect(cluster.createClientOptions())) {
        client.defineAll(
            List.of(Definition.newBuilder().setKey("quote").setFunction("price").build()));

        try (Socket socket = openSocket(cluster.getHttpPort(0))) {
          String request = "GET /v1/facts/quote?wait_ms=300000 HTTP/1.1\r\nHost: localhost\r\n\r\n";
          socket.getOutputStream().write(request.getBytes(UTF_8));
          TestCluster.createWait().until(() -> countWaitingLookups(client) == 1);

          socket.shutdownOutput();

          // The node ends the exchange too.
          socket.getInputStream().readAllBytes();
        }
        TestCluster.createWait().until(() -> countWaitingLookups(client) == 0);
      }
    }
  }

  private static long countWaitingLookups(FactdClient client) {
    return client.getNodeStatus().getShardsList().stream()
        .mapToLong(shard -> shard.getLeader().getWaitingLookupCount())
        .sum();
  }

  private static Socket openSocket(int port) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout(60_000);
    return socket;
  }
}
