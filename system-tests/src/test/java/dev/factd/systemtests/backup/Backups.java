package dev.factd.systemtests.backup;

import static dev.factd.systemtests.cli.CommandResult.runFactd;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ObjectArrays;
import com.google.protobuf.ByteString;
import dev.factd.client.ClientOptions;
import dev.factd.client.FactdClient;
import dev.factd.client.LookupOptions;
import dev.factd.launcher.LocalCluster;
import dev.factd.protocol.Definition;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.LookupResult;
import dev.factd.systemtests.cli.CommandResult;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;

/** The steps that the tests of this package share. */
public final class Backups {
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  private Backups() {}

  static ClientOptions createOptions(LocalCluster cluster) {
    return ClientOptions.of(cluster.getEndpoints()).withTimeout(TIMEOUT);
  }

  static LocalCluster startCluster(LocalCluster.Builder builder) throws Exception {
    return builder.startAndWait(TIMEOUT);
  }

  public static JsonNode createBackup(LocalCluster cluster, Path backup) throws IOException {
    String endpoints = String.join(",", cluster.getEndpoints());
    return runFactd(
            "backup",
            "create",
            backup.toString(),
            "--endpoints",
            endpoints,
            "--timeout=2m",
            "--json")
        .assertStatus(0)
        .parseJson();
  }

  static CommandResult runRestore(
      Path backup, Path outputDirectory, String nodes, String... flags) {
    String[] arguments = {
      "backup",
      "restore",
      backup.toString(),
      "--output-directory=" + outputDirectory,
      "--nodes=" + nodes,
      "--json"
    };
    return runFactd(ObjectArrays.concat(arguments, flags, String.class));
  }

  /** Restores {@code backup} and starts its cluster. */
  public static LocalCluster restoreCluster(
      Path backup, Path outputDirectory, int basePort, int nodeCount, String... flags)
      throws Exception {
    String nodes = LocalCluster.formatNodeAddresses(basePort, nodeCount);
    JsonNode result = runRestore(backup, outputDirectory, nodes, flags).assertStatus(0).parseJson();
    return startCluster(
        LocalCluster.builder(outputDirectory)
            .setNodeCount(nodeCount)
            .setBasePort(basePort)
            .addServerArguments("--cluster-id", result.get("cluster_id").asText()));
  }

  /** Writes about {@code byteCount} bytes of values that do not compress. */
  public static void putRandomEvidence(FactdClient client, int byteCount) {
    Random random = new Random(1);
    byte[] value = new byte[512 << 10];
    for (int index = 0; index < byteCount / value.length; index++) {
      random.nextBytes(value);
      client.put("random/" + index, ByteString.copyFrom(value));
    }
  }

  static void defineFacts(FactdClient client, List<String> keys, String function) {
    client.defineAll(
        keys.stream()
            .map(key -> Definition.newBuilder().setKey(key).setFunction(function).build())
            .toList());
  }

  static List<LookupResult> waitUntilValid(FactdClient client, List<String> keys) {
    return await()
        .atMost(TIMEOUT)
        .until(
            () -> client.lookupAll(keys, LookupOptions.waitFor(Duration.ofSeconds(1))),
            results -> results.stream().allMatch(Backups::isValid));
  }

  static boolean isValid(LookupResult result) {
    return result.getStatus() == FactStatus.FACT_STATUS_VALID;
  }

  static ByteString toBytes(Object value) {
    return ByteString.copyFromUtf8(value.toString());
  }
}
