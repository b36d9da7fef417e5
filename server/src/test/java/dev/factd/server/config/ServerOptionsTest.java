package dev.factd.server.config;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.factd.core.api.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Only parses and validates: no test here opens a socket. */
final class ServerOptionsTest {
  private static final String REQUIRED = "--node-id 0 --data-directory data ";

  @TempDir Path directory;

  @Test
  void aFlagOverridesAVariableWhichOverridesTheFile() throws IOException {
    Path file =
        writeFile(
            "\uFEFF# Node 1\r\nnode-id = 1 \r\ndata-directory=data\r\nshards=2\r\nhttp-port=80\r\n"
                + "nodes=0=127.0.0.1:1:2, \\\r\n  1=127.0.0.1:3:4/eu/m1\r\ncluster-id=file\r\ninsecure=true");
    ServerOptions options =
        parseOptions(
            "--config " + file + " --cluster-id flag",
            Map.of("FACTD_CLUSTER_ID", "variable", "FACTD_SHARDS", "5"));
    assertThat(options.clusterId).isEqualTo("flag");
    assertThat(options.createNodeConfig().shardCount()).isEqualTo(5);
    assertThat(options.httpPort).isEqualTo(80);
    assertThat(options.isInsecure).isTrue();
    assertThat(options.getOwnNode().getPeerAddress()).isEqualTo("127.0.0.1:4");
    assertThat(options.getOwnNode().getZone()).isEqualTo("eu");
    assertThat(parseOptions("", Map.of("FACTD_CONFIG", file.toString())).clusterId)
        .isEqualTo("file");
    assertThat(parseOptions("--nodes 1=127.0.0.1:5:6 --config " + file, Map.of()).foundingNodes)
        .hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({
    "node_id=1, Unknown key 'node_id'",
    "'shards=2\nshards=3', Key 'shards' has two values",
    "trust-disk=true, only as a flag",
    "force-members=0, only as a flag"
  })
  void refusesAnInvalidKey(String line, String expectedMessage) throws IOException {
    Path file = writeFile(line);
    assertThatThrownBy(
            () -> parseOptions(REQUIRED + formatNodes(1) + " --config " + file, Map.of()))
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource({
    "'', ''",
    "--trust-disk, --trust-disk",
    "'--force-members=16,0', '--force-members 0,16'"
  })
  void formatsTheRecoveryFlag(String flags, String expected) {
    assertThat(parseOptions(REQUIRED + formatNodes(1) + " " + flags, Map.of()).formatRecoveryFlag())
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\"/data\"", "'/data'", "~/data", "$HOME/data", "/data # the SSD"})
  void refusesShellSyntaxInAPath(String path) throws IOException {
    String flags = "--node-id 0 " + formatNodes(1);
    Path file = writeFile("data-directory=" + path);
    assertThatThrownBy(() -> parseOptions(flags + " --config " + file, Map.of()))
        .hasMessageContaining("data-directory is '" + path + "'");
    assertThatThrownBy(() -> parseOptions(flags, Map.of("FACTD_DATA_DIRECTORY", path)))
        .hasMessageContaining("data-directory is '" + path + "'");
  }

  @Test
  void namesASnapshotOptionThatIsTooSmall() {
    for (String option : List.of("--snapshot-log-bytes", "--snapshot-bytes-per-second")) {
      assertThatThrownBy(
              () ->
                  parseOptions(REQUIRED + formatNodes(1) + " " + option + " 5", Map.of())
                      .validate())
          .hasMessageContaining(option + " must be at least 1024, but is 5");
    }
  }

  @Test
  void namesAMissingFile() {
    assertThatThrownBy(() -> parseOptions("--config " + directory.resolve("absent"), Map.of()))
        .hasMessageContaining("Cannot read the configuration file");
  }

  @ParameterizedTest
  @CsvSource({"1, '', 3, 1", "3, '', 9, 3", "5, '', 15, 3", "5, --replicas 5, 15, 5"})
  void derivesTheLayoutFromTheNodeCount(
      int nodeCount, String flags, int shardCount, int replicaCount) {
    ServerOptions options = parseOptions(REQUIRED + formatNodes(nodeCount) + " " + flags, Map.of());
    NodeConfig config = options.createNodeConfig();
    assertThat(config.shardCount()).isEqualTo(shardCount);
    assertThat(config.replicaCount()).isEqualTo(replicaCount);
    assertThat(options.resolveBindAddress().isLoopbackAddress()).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          --nodes 0=127.0.0.1:1:2 --bind 0.0.0.0   | refusing to listen on 0.0.0.0
          --nodes 0=192.0.2.1:1:2 --insecure       | pass --bind
          --nodes 0=127.0.0.1:1                    | is not of the form
          --nodes 0=127.0.0.1:1:70000              | port from 1 to 65535
          --nodes 0=127.0.0.1:1:2,0=127.0.0.1:3:4  | id or address 0 twice
          --nodes 0=127.0.0.1:1:2,1=127.0.0.1:2:4  | id or address 127.0.0.1:2 twice
          --nodes 1=127.0.0.1:1:2                  | needs --address
          --nodes 0=127.0.0.1:1:2 --replicas 3     | at most the node count 1
          --nodes 0=127.0.0.1:1:2 --shards 0       | --shards must be from 1
          --nodes 0=127.0.0.1:1:2 --shards 1025    | --shards must be from 1 to 1024
          --nodes 0=127.0.0.1:1:2 --cluster-id a/b | --cluster-id must be
          --nodes 0=127.0.0.1:1:2 --force-members 1 | must include this node
          --nodes 0=127.0.0.1:1:2 --force-members 0 --trust-disk | --trust-disk and --force-members exclude
          """)
  void namesTheInvalidOption(String flags, String expectedMessage) {
    assertThatThrownBy(() -> parseOptions(REQUIRED + flags, Map.of()))
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource({"--insecure", "--security-directory credentials"})
  void permitsAnyAddressWithCredentialsOrOnRequest(String flags) {
    ServerOptions options =
        parseOptions(REQUIRED + formatNodes(1) + " --bind 0.0.0.0 " + flags, Map.of());
    assertThat(options.resolveBindAddress().isAnyLocalAddress()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"true", "false"})
  void aBooleanFlagIsTrueWhateverItsDefault(String defaultValue) {
    ServerOptions options =
        parseOptions(
            REQUIRED + formatNodes(1) + " --insecure --enable-fault-injection",
            Map.of("FACTD_INSECURE", defaultValue, "FACTD_ENABLE_FAULT_INJECTION", defaultValue));
    assertThat(options.isInsecure).isTrue();
    assertThat(options.isFaultInjectionEnabled).isTrue();
  }

  @Test
  void ignoresTheVariableOfAKubernetesService() throws IOException {
    ServerOptions options =
        parseOptions(
            REQUIRED + formatNodes(1) + " --config " + writeFile("http-port=80"),
            Map.of("FACTD_HTTP_PORT", "tcp://10.0.0.1:8080"));
    assertThat(options.httpPort).isEqualTo(80);
  }

  @Test
  void aJoiningNodeIsNotAFounder() {
    ServerOptions options = parseOptions(REQUIRED + "--address [::1]:3:4", Map.of());
    assertThat(options.getOwnNode().getClientAddress()).isEqualTo("[::1]:3");
    assertThat(options.createNodeConfig().initialNodes()).isEmpty();
  }

  private Path writeFile(String text) throws IOException {
    return Files.writeString(directory.resolve("factd.properties"), text);
  }

  private static String formatNodes(int nodeCount) {
    return IntStream.range(0, nodeCount)
        .mapToObj(id -> String.format(Locale.ROOT, "%d=127.0.0.1:%d:%d", id, 7000 + id, 7100 + id))
        .collect(joining(",", "--nodes ", ""));
  }

  private static ServerOptions parseOptions(String flags, Map<String, String> environment) {
    ServerOptions options = new ServerOptions();
    new CommandLine(options)
        .setDefaultValueProvider(new ConfigurationDefaults(environment))
        .parseArgs(flags.isEmpty() ? new String[0] : flags.split(" "));
    options.validate();
    return options;
  }
}
