package dev.factd.systemtests.scenarios;

import static dev.factd.systemtests.scenarios.Fixtures.TIMEOUT;
import static dev.factd.systemtests.scenarios.Fixtures.createDefinitions;
import static dev.factd.systemtests.scenarios.Fixtures.createKeys;
import static dev.factd.systemtests.scenarios.Fixtures.encodeNumber;
import static dev.factd.systemtests.scenarios.Fixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.factd.client.ClientOptions;
import dev.factd.client.FactdClient;
import dev.factd.client.LookupOptions;
import dev.factd.launcher.LocalCluster;
import dev.factd.launcher.LocalNode;
import dev.factd.protocol.WriteRequest;
import dev.factd.worker.Worker;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.io.TempDir;

/** A node keeps running on a host with little memory, an unusual locale and no usable /tmp. */
class HostLimitsTest {
  @ConcurrentTest
  void fullDirectMemoryRefusesOnlyGrowth(@TempDir Path directory) throws Exception {
    checkFullNode(directory, 8_000, "MaxDirectMemorySize", "-XX:MaxDirectMemorySize=160m");
  }

  /** Values above 8 KiB are stored on the heap. */
  @ConcurrentTest
  void fullHeapRefusesOnlyGrowth(@TempDir Path directory) throws Exception {
    checkFullNode(directory, 50_000, "maximum heap", "-Xmx400m");
  }

  private static void checkFullNode(
      Path directory, int valueBytes, String limitName, String limitOption) throws Exception {
    try (LocalCluster cluster =
            LocalCluster.builder(directory)
                .setNodeCount(1)
                .addServerArguments("--shards=1")
                .addJvmOptions(
                    limitOption,
                    "-XX:ActiveProcessorCount=2",
                    "-Duser.language=ar",
                    "-Duser.country=EG",
                    "-Djava.io.tmpdir=" + directory.resolve("missing"))
                .startAndWait(TIMEOUT);
        FactdClient client = FactdClient.connect(createOptions(cluster));
        Worker _ =
            Worker.builder(createOptions(cluster))
                .register("copy", Fixtures.copyEvidence("rate"))
                .start()) {
      client.put("rate", encodeNumber(1));
      client.defineAll(createDefinitions(List.of("quote"), "copy"));
      assertRepair(client, 2);
      ByteString value = ByteString.copyFrom(new byte[valueBytes]);
      List<String> keys = new ArrayList<>();
      FactdClient shortTimeoutClient = client.withTimeout(Duration.ofSeconds(1));

      // A shortage may end with the next garbage collection.
      Fixtures.waitUntilAsserted(
          () -> {
            assertThatThrownBy(() -> putUntilRefused(shortTimeoutClient, value, keys))
                .hasMessageContaining(limitName);
            assertThat(client.getNodeStatus().getMemoryShortage()).contains(limitName);
            assertThatThrownBy(
                    () -> shortTimeoutClient.defineAll(createDefinitions(List.of("new"), "copy")))
                .hasMessageContaining(limitName);
          });
      assertRepair(client, 30);

      LocalNode node = cluster.getNode(0);
      waitUntil(
          "a snapshot",
          () ->
              TestCluster.listGroupFiles(node, 0, "snapshot").stream()
                  .anyMatch(name -> name.endsWith(".snapshot")));
      node.restart();
      cluster.waitUntilReady(TIMEOUT);
      assertRepair(client, 400);
      assertThat(client.get(keys.getFirst()).getValue()).isEqualTo(value);

      keys.stream().map(client.async()::delete).toList().forEach(CompletableFuture::join);
      client.put("new", value);
    }
  }

  private static ClientOptions createOptions(LocalCluster cluster) {
    return ClientOptions.of(cluster.getEndpoints()).withTimeout(TIMEOUT);
  }

  private static void assertRepair(FactdClient client, long rate) {
    client.put("rate", encodeNumber(rate));
    assertThat(client.lookup("quote", LookupOptions.waitFor(TIMEOUT)).getValue())
        .isEqualTo(encodeNumber(rate));
  }

  /** Puts 1 MB at a time until that throws, and adds each key to {@code keys}. */
  private static void putUntilRefused(FactdClient client, ByteString value, List<String> keys) {
    while (true) {
      WriteRequest.Builder request = WriteRequest.newBuilder();
      for (String key : createKeys(keys.size() + "/", 1_000_000 / value.size())) {
        keys.add(key);
        request.addChangesBuilder().getPutBuilder().setKey(key).setValue(value);
      }
      client.write(request.build());
    }
  }
}
