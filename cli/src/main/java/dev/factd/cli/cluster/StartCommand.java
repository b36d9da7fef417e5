package dev.factd.cli.cluster;

import com.google.common.collect.ImmutableMap;
import dev.factd.cli.common.CommandException;
import dev.factd.cli.common.ExitStatus;
import dev.factd.cli.common.OutputCommand;
import dev.factd.launcher.LocalCluster;
import dev.factd.launcher.LocalNode;
import dev.factd.server.security.GenerateCredentialsCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.BindException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "start",
    description = "Start local nodes in the background, with the data of their last run.")
final class StartCommand extends OutputCommand {
  private static final int DEFAULT_NODE_COUNT = 3;
  private static final int DEFAULT_BASE_PORT = 7400;
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(5);

  @Mixin private final ClusterDirectory directory = new ClusterDirectory();

  @Option(names = "--nodes", paramLabel = "N", description = "The node count. Default: 3.")
  private @Nullable Integer nodeCount;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      defaultValue = "${env:FACTD_BASE_PORT}",
      description =
          "Node i has gRPC on PORT+i, peers on PORT+100+i and HTTP on PORT+200+i; 0 picks free"
              + " ports. Default: FACTD_BASE_PORT, or 7400.")
  private @Nullable Integer basePort;

  @Option(names = "--secure", description = "Generate certificates and tokens, and require them.")
  private boolean isSecure;

  @Parameters(
      paramLabel = "SERVER_FLAG",
      description = "After --, flags for 'factd server', for this start only.")
  private List<String> serverArguments = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException, TimeoutException {
    Optional<ClusterSettings> stored = directory.readSettings();
    ClusterSettings settings = stored.isPresent() ? checkRestart(stored.get()) : createSettings();
    LocalCluster cluster = startCluster(settings);

    try {
      directory.writeSettings(settings);
      for (LocalNode node : cluster.getNodes()) {
        directory.writePidFile(node);
      }
      if (stored.isPresent()) {
        // Running workers may postpone leadership transfers indefinitely.
        cluster.waitUntilReadyOrRemoved(READY_TIMEOUT);
      } else {
        // During a transfer, a following 'factd status' would report a shard without a leader.
        cluster.waitUntilBalanced(READY_TIMEOUT);
      }
    } catch (IOException | InterruptedException | TimeoutException e) {
      cluster.close();
      throw e;
    }
    cluster.releasePorts();
    // Only now are the removed nodes known.
    Map<String, String> environment = createEnvironment(cluster, settings);
    directory.writeEnvironment(environment);
    List<String> endpoints = listEndpoints(cluster);
    printResult(
        """
        Started %s nodes, with data and logs in %s.
          gRPC  %s
          HTTP  %s
          %s
        To point factd commands and workers at them: source %s"""
            .formatted(
                endpoints.size(),
                directory.getPath(),
                String.join(",", endpoints),
                environment.get("FACTD_HTTP_URL"),
                settings.isSecure()
                    ? "TLS and tokens are required."
                    : "No TLS or tokens: every local user has access. --secure requires them.",
                directory.getEnvironmentFile()),
        () -> ImmutableMap.of("endpoints", endpoints, "environment", environment));
    return ExitStatus.OK;
  }

  private ClusterSettings createSettings() throws IOException {
    int count = nodeCount == null ? DEFAULT_NODE_COUNT : nodeCount;
    int port = basePort == null ? DEFAULT_BASE_PORT : basePort;
    return new ClusterSettings(
        count,
        port == 0 ? LocalCluster.findFreeBasePort(count) : port,
        isSecure || Files.isDirectory(directory.getCredentialsDirectory()));
  }

  private ClusterSettings checkRestart(ClusterSettings stored) throws IOException {
    int runningCount = directory.findRunningNodes(stored).size();
    if (runningCount > 0) {
      throw new CommandException(
          ExitStatus.CONFLICT,
          "%s of the %s nodes in %s are running. 'factd cluster stop' stops them."
              .formatted(runningCount, stored.nodeCount(), directory.getPath()));
    }
    if ((nodeCount != null && nodeCount != stored.nodeCount())
        || (basePort != null && basePort != 0 && basePort != stored.basePort())) {
      throw new CommandException(
          ExitStatus.CONFLICT,
          "%s holds a cluster with --nodes %s --base-port %s. Give another --directory."
              .formatted(directory.getPath(), stored.nodeCount(), stored.basePort()));
    }
    if (directory.hasCompletedStart()
        && !LocalCluster.hasDataDirectory(directory.getPath(), stored.nodeCount())) {
      throw new CommandException(
          ExitStatus.CONFLICT,
          "The data directories of all nodes in %1$s are missing. Put them back, or delete %1$s to start a new, empty cluster."
              .formatted(directory.getPath()));
    }
    return new ClusterSettings(
        stored.nodeCount(), stored.basePort(), isSecure || stored.isSecure());
  }

  private LocalCluster startCluster(ClusterSettings settings) throws IOException {
    LocalCluster.Builder builder =
        LocalCluster.builder(Files.createDirectories(directory.getPath()).toRealPath())
            .setNodeCount(settings.nodeCount())
            .setBasePort(settings.basePort())
            .setHttpEnabled(true)
            .setDetached(true)
            .setAutoInit(!directory.hasCompletedStart())
            .addServerArguments(serverArguments.toArray(String[]::new));
    if (settings.isSecure()) {
      generateCredentials(settings);
      builder.setCredentialsDirectory(directory.getCredentialsDirectory());
    }
    try {
      return builder.start();
    } catch (BindException e) {
      throw new CommandException(
          ExitStatus.FAILURE, e.getMessage() + ". --base-port 0 gives a new cluster free ports.");
    }
  }

  /** Keeps the certificate authority and the tokens of an earlier start. */
  private void generateCredentials(ClusterSettings settings) {
    int exitStatus =
        new CommandLine(new GenerateCredentialsCommand())
            .setOut(new PrintWriter(Writer.nullWriter()))
            .execute(
                "--directory=" + directory.getCredentialsDirectory(),
                "--nodes="
                    + LocalCluster.formatNodeAddresses(settings.basePort(), settings.nodeCount()));
    if (exitStatus != ExitStatus.OK) {
      throw new CommandException(exitStatus, "No node was started");
    }
  }

  private Map<String, String> createEnvironment(LocalCluster cluster, ClusterSettings settings) {
    Map<String, String> environment = new LinkedHashMap<>();
    environment.put("FACTD_ENDPOINTS", String.join(",", listEndpoints(cluster)));
    environment.put(
        "FACTD_HTTP_URL",
        (settings.isSecure() ? "https://" : "http://")
            + cluster.getMemberNodes().getFirst().getHttpEndpoint());
    environment.put("FACTD_CA_FILE", getCredentialPath(settings, "ca.pem"));
    environment.put("FACTD_TOKEN_FILE", getCredentialPath(settings, "admin.token"));
    return environment;
  }

  private static List<String> listEndpoints(LocalCluster cluster) {
    return cluster.getMemberNodes().stream().map(LocalNode::getEndpoint).toList();
  }

  private String getCredentialPath(ClusterSettings settings, String fileName) {
    return settings.isSecure()
        ? directory.getCredentialsDirectory().resolve(fileName).toString()
        : "";
  }
}
