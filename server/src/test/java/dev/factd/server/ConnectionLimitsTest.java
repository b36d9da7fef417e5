package dev.factd.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import com.google.protobuf.ByteString;
import dev.factd.client.FactdClient;
import dev.factd.client.LookupOptions;
import dev.factd.launcher.JavaProcess;
import dev.factd.protocol.Definition;
import dev.factd.protocol.SubscribeRequest;
import dev.factd.worker.Worker;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Clients that leak or abandon connections do not use up a node's resources. */
final class ConnectionLimitsTest {
  private static final int DESCRIPTOR_LIMIT = 640;

  /** Each replica keeps a file open. */
  @ParameterizedTest
  @CsvSource({"1, 160", "300, 1"})
  void idleConnectionsLeaveDescriptorsForTheLog(
      int shardCount, int minAcceptedCount, @TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1);
        Closer sockets = Closer.create()) {
      JavaProcess node = cluster.startNode(0, "node-0", shardCount);
      cluster.waitUntilReady(0);
      limitDescriptors(node);
      try (FactdClient client = FactdClient.connect(cluster.createClientOptions())) {
        client.put("rate", ByteString.EMPTY);

        // The server speaks first in HTTP/2, so a read shows whether it keeps the connection.
        int acceptedCount = 0;
        while (sockets.register(openSocket(cluster.getClientPort(0))).getInputStream().read()
            >= 0) {
          assertThat(++acceptedCount).isLessThanOrEqualTo((DESCRIPTOR_LIMIT - shardCount) / 2);
        }

        assertThat(acceptedCount).isGreaterThan(minAcceptedCount);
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

  /** The peer port sends nothing before a hello, so only the log shows a refusal. */
  @Test
  void idleConnectionsToThePeerPortLeaveDescriptorsForTheLog(@TempDir Path directory)
      throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1);
        Closer sockets = Closer.create()) {
      JavaProcess node = cluster.startNode(0, "node-0", 1);
      cluster.waitUntilReady(0);
      limitDescriptors(node);

      // The node closes idle connections after 4 s, so a slow host may need several attempts.
      TestCluster.createWait()
          .until(
              () -> {
                sockets.close();
                for (int count = 0; count < DESCRIPTOR_LIMIT; count++) {
                  sockets.register(openSocket(cluster.getPeerPort(0)));
                }
                return cluster.readLog(0).contains(":" + cluster.getPeerPort(0) + ": it has");
              });

      try (FactdClient client = FactdClient.connect(cluster.createClientOptions())) {
        client.put("rate", ByteString.EMPTY);
      }
      assertThat(cluster.readLog(0)).doesNotContain("Too many open files");
    }
  }

  /** The streams' backlogs add up to twice the heap. */
  @Test
  void unreadNoticeStreamsLeaveTheBacklogInTheOutbox(@TempDir Path directory) throws Exception {
    int streamCount = 32;
    List<String> keys = IntStream.range(0, 800).mapToObj(index -> "quote/" + index).toList();
    try (TestCluster cluster = new TestCluster(directory, 1);
        Closer sockets = Closer.create()) {
      JavaProcess node = cluster.startNode(0, "node-0", 24, "-Xmx384m");
      cluster.waitUntilReady(0);
      try (FactdClient client = FactdClient.connect(cluster.createClientOptions());
          Worker _ =
              Worker.builder(cluster.createClientOptions())
                  .register("large", _ -> ByteString.copyFromUtf8("x".repeat(30_000)))
                  .start()) {
        for (int index = 0; index < streamCount; index++) {
          client.subscribe(
              SubscribeRequest.newBuilder().setName("s" + index).setIncludeValues(true).build());
        }
        client.defineAll(
            keys.stream()
                .map(key -> Definition.newBuilder().setKey(key).setFunction("large").build())
                .toList());
        client.lookupAll(keys, LookupOptions.waitFor(Duration.ofMinutes(1)));

        for (int index = 0; index < streamCount; index++) {
          Socket socket = sockets.register(openSocket(cluster.getHttpPort(0)));
          String request = "GET /v1/notices/s" + index + " HTTP/1.1\r\nHost: localhost\r\n\r\n";
          socket.getOutputStream().write(request.getBytes(UTF_8));
          assertThat(socket.getInputStream().readNBytes(2 << 20)).hasSize(2 << 20);
        }

        client.put("rate", ByteString.EMPTY);
        assertThat(cluster.readLog(0)).doesNotContain("OutOf");
        assertThat(node.isAlive()).isTrue();
      }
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

  private static void limitDescriptors(JavaProcess node) throws IOException, InterruptedException {
    String[] command = {"prlimit", "--pid=" + node.getPid(), "--nofile=" + DESCRIPTOR_LIMIT};
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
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
