package dev.factd.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterators;
import dev.factd.client.FactdClient;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class HttpNoticeFailoverTest {
  /** Twice the heartbeats after which a node without a majority ends a stream. */
  private static final int HEARTBEAT_COUNT = 12;

  @Test
  void streamOutlastsAnElectionAndEndsWhenItsNodeReachesNoMajority(@TempDir Path directory)
      throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.startAllNodes();
      int leaderId;
      try (FactdClient client = FactdClient.connect(cluster.createClientOptions())) {
        client.subscribe("audit", "");
        leaderId = client.getTopology().getRootLeader();
      }
      HttpRequest.Builder request =
          cluster.createRequest((leaderId + 1) % 3, "GET", "/v1/notices/audit", "");
      try (Stream<String> stream = cluster.openStream(request)) {
        Iterator<String> lines = stream.filter(line -> line.matches(":|data: .*")).iterator();

        cluster.getProcess(leaderId).kill();
        assertThat(readLines(lines)).hasSize(HEARTBEAT_COUNT).containsOnly(":");

        cluster.getProcess((leaderId + 2) % 3).pause();
        assertThat(readLines(lines).getLast()).contains("UNAVAILABLE", "no majority");
        assertThat(lines).isExhausted();
      }
    }
  }

  @Test
  void streamEndsWhenNoRouteReachesTheClientPortOfAShardLeader(@TempDir Path directory)
      throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.startAllNodes();
      try (FactdClient client = FactdClient.connect(cluster.createClientOptions())) {
        client.subscribe("audit", "");
      }
      try (Stream<String> stream =
          cluster.openStream(cluster.createRequest(0, "GET", "/v1/notices/audit", ""))) {
        Files.writeString(directory.resolve("faults-2.properties"), "client_delay_ms=1000000");

        assertThat(stream.limit(5 * HEARTBEAT_COUNT).filter(line -> line.startsWith("data: ")))
            .singleElement()
            .asString()
            .contains("UNAVAILABLE", "client port", "[2]");
      }
    }
  }

  private static List<String> readLines(Iterator<String> lines) {
    return ImmutableList.copyOf(Iterators.limit(lines, HEARTBEAT_COUNT));
  }
}
