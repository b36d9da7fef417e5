package dev.factd.connectortests;

import static dev.factd.connectortests.Waits.TIMEOUT;

import dev.factd.cli.common.ExitStatus;
import dev.factd.client.ClientOptions;
import dev.factd.launcher.LocalCluster;
import dev.factd.launcher.LocalNode;
import dev.factd.launcher.PortReservation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A cluster of one node that requires TLS and tokens. */
final class SecuredNode implements AutoCloseable {
  private final PortReservation ports = PortReservation.reserveAny(1);
  private final Path credentials;
  private final LocalCluster cluster;

  /** Adds the token {@code tokenName}, with {@code tokenLimits} as options of add-token. */
  SecuredNode(Path directory, String memoryOptions, String tokenName, Stream<String> tokenLimits)
      throws Exception {
    credentials = directory.resolve("credentials");
    String nodes = LocalCluster.formatNodeAddresses(ports.getBasePort(), 1);
    runCredentialsCommand("generate", Stream.of("--nodes=" + nodes));
    runCredentialsCommand("add-token", Stream.concat(Stream.of(tokenName), tokenLimits));
    cluster =
        LocalCluster.builder(directory)
            .setNodeCount(1)
            .setBasePort(ports.getBasePort())
            .setCredentialsDirectory(credentials)
            .addServerArguments("--shards=2")
            .addJvmOptions(memoryOptions.split(" ", -1))
            .startAndWait(TIMEOUT);
  }

  LocalNode getNode() {
    return cluster.getNode(0);
  }

  /** The certificate is valid for 127.0.0.1, so the other servers of a test can use it too. */
  TlsFiles getTlsFiles() {
    return new TlsFiles(credentials.resolve("ca.pem"), credentials.resolve("node-0/node.pem"));
  }

  ClientOptions createClientOptions(String tokenName) throws IOException {
    return ClientOptions.of(getNode().getEndpoint())
        .withCaFile(getTlsFiles().caFile())
        .withToken(Files.readString(getTokenFile(tokenName)));
  }

  /** Returns {@code arguments} of a command, followed by its connection options. */
  List<String> addConnectionOptions(String tokenName, List<String> arguments) {
    return Stream.concat(
            arguments.stream(),
            Stream.of(
                "--endpoints=" + getNode().getEndpoint(),
                "--ca-file=" + getTlsFiles().caFile(),
                "--token-file=" + getTokenFile(tokenName)))
        .toList();
  }

  private Path getTokenFile(String tokenName) {
    return credentials.resolve(tokenName + ".token");
  }

  private void runCredentialsCommand(String name, Stream<String> arguments)
      throws InterruptedException {
    new Connector(
            Stream.concat(Stream.of("credentials", name, "--directory=" + credentials), arguments)
                .toList())
        .waitForExit(ExitStatus.OK);
  }

  @Override
  public void close() throws IOException {
    try (ports) {
      cluster.close();
    }
  }
}
