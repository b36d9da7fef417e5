package dev.factd.systemtests.scenarios;

import static dev.factd.systemtests.scenarios.Fixtures.copyEvidence;
import static dev.factd.systemtests.scenarios.Fixtures.createDefinitions;
import static dev.factd.systemtests.scenarios.Fixtures.createKeys;
import static dev.factd.systemtests.scenarios.Fixtures.encodeNumber;
import static dev.factd.systemtests.scenarios.Fixtures.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.factd.client.ClientOptions;
import dev.factd.client.FactdClient;
import dev.factd.client.NoticeConsumer;
import dev.factd.protocol.FactdGrpc;
import dev.factd.protocol.GetTopologyRequest;
import dev.factd.protocol.Headers;
import dev.factd.worker.Worker;
import io.grpc.Channel;
import io.grpc.Metadata;
import io.grpc.stub.MetadataUtils;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.io.TempDir;

/** One reachable node suffices, because it relays calls to the others. */
class RelayTest {
  @ConcurrentTest
  void oneNodeRelaysStreamsAndUnaryCalls(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = TestCluster.start(directory, 3, "--shards", "3");
        Channels channels = new Channels(cluster)) {
      assertPinnedWorkerAndConsumerCoverEveryShard(cluster);

      Channel channel = channels.getAll().getFirst();
      assertThat(readNodeId(channel, "2")).isEqualTo(2);
      assertThatThrownBy(() -> readNodeId(channel, "7"))
          .hasMessageContainingAll("UNAVAILABLE", "not a member");
      assertThatThrownBy(() -> readNodeId(channel, "two"))
          .hasMessageContainingAll("INVALID_ARGUMENT", "'two'");
      cluster.getProcesses().getNode(2).kill();
      assertThatThrownBy(() -> readNodeId(channel, "2"))
          .hasMessageContaining("UNAVAILABLE: relayed to node 2");
    }
  }

  private static void assertPinnedWorkerAndConsumerCoverEveryShard(TestCluster cluster) {
    FactdClient client = cluster.getPinnedClients().getFirst();
    ClientOptions options =
        ClientOptions.of(cluster.getProcesses().getNode(0).getEndpoint()).withPinned(true);
    List<String> keys = createKeys("quote/", 3_000);
    Set<String> notifiedKeys = ConcurrentHashMap.newKeySet();
    client.put("rate", encodeNumber(1));
    client.subscribe("cache", "");
    try (Worker _ = Worker.builder(options).register("quote", copyEvidence("rate")).start();
        NoticeConsumer _ =
            client.consume(
                "cache",
                batch ->
                    batch.getNoticesList().forEach(notice -> notifiedKeys.add(notice.getKey())))) {
      client.defineAll(createDefinitions(keys, "quote"));
      cluster.waitForValues(keys, 1);
      waitUntilAsserted(() -> assertThat(notifiedKeys).hasSameSizeAs(keys));
    }
  }

  private static int readNodeId(Channel channel, String header) {
    Metadata headers = new Metadata();
    headers.put(Headers.NODE_ID, header);
    return FactdGrpc.newBlockingStub(channel)
        .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers))
        .getTopology(GetTopologyRequest.getDefaultInstance())
        .getNodeId();
  }
}
