package dev.factd.cli.common;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Longs;
import dev.factd.client.ClientOptions;
import dev.factd.client.FactdClient;
import dev.factd.client.RetryableException;
import java.io.IOException;
import java.nio.file.AccessMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options that say how to reach a cluster. A picocli mixin. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ConnectionOptions {
  private static final Duration CONNECT_WARNING_DELAY = Duration.ofSeconds(5);

  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Option(
      names = "--endpoints",
      paramLabel = "HOST:PORT,...",
      defaultValue = "${env:FACTD_ENDPOINTS:-127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402}",
      description = "Nodes to call. Default: FACTD_ENDPOINTS, or those of 'cluster start'.")
  private String endpoints;

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      defaultValue = "${env:FACTD_CA_FILE}",
      description = "Use TLS, and trust this CA certificate. Default: FACTD_CA_FILE.")
  private @Nullable Path caFile;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      defaultValue = "${env:FACTD_TOKEN_FILE}",
      description = "A file with the access token. Default: FACTD_TOKEN_FILE.")
  private @Nullable Path tokenFile;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "How long each request is retried. Default: 20s.")
  @Nullable Duration timeout;

  @Option(
      names = "--min-epoch",
      paramLabel = "EPOCH",
      defaultValue = "${env:FACTD_MIN_EPOCH}",
      description =
          "Use no node from before the recovery or restore that printed this epoch. Default: FACTD_MIN_EPOCH.")
  private @Nullable String minEpoch;

  /** Returns a client that has reached a node. */
  public FactdClient connect() throws IOException {
    ClientOptions options = toClientOptions();
    FactdClient client = FactdClient.connect(options);
    try {
      waitForFirstNode(client, options.timeout());
      return client;
    } catch (RuntimeException e) {
      client.close();
      throw e;
    }
  }

  /**
   * Silence is the usual sign of wrong endpoints, so it is reported early. It is no failure yet: on
   * a busy machine, a new JVM may need that long for its first TLS handshake.
   */
  private void waitForFirstNode(FactdClient client, Duration totalTimeout) {
    try {
      client.withTimeout(Comparators.min(totalTimeout, CONNECT_WARNING_DELAY)).getNodeStatus();
    } catch (RetryableException e) {
      Duration remaining = totalTimeout.minus(CONNECT_WARNING_DELAY);
      if (remaining.toMillis() <= 0) {
        throw e;
      }
      command.commandLine().getErr().println("Still connecting: " + e.getMessage());
      client.withTimeout(remaining).getNodeStatus();
    }
  }

  public ClientOptions toClientOptions() throws IOException {
    ClientOptions options = ClientOptions.of(endpoints);
    if (timeout != null) {
      if (timeout.isZero() || timeout.compareTo(ClientOptions.MAX_TIMEOUT) > 0) {
        throw CommandException.createInvalidInput(
            "--timeout must be from 1ms to " + ClientOptions.MAX_TIMEOUT.toHours() + "h");
      }
      options = options.withTimeout(timeout);
    }
    if (minEpoch != null && !minEpoch.isBlank()) {
      Long epoch = Longs.tryParse(minEpoch.strip());
      if (epoch == null || epoch < 0) {
        throw CommandException.createInvalidInput(
            "--min-epoch or FACTD_MIN_EPOCH must be a non-negative integer, got '%s'"
                .formatted(minEpoch));
      }
      options = options.withMinEpoch(epoch);
    }
    if (caFile != null) {
      // The path keeps its symbolic links, because a rotation may change their targets.
      caFile.getFileSystem().provider().checkAccess(caFile, AccessMode.READ);
      options = options.withCaFile(checkNotDirectory("--ca-file or FACTD_CA_FILE", caFile));
    }
    if (tokenFile != null) {
      String token =
          Files.readString(checkNotDirectory("--token-file or FACTD_TOKEN_FILE", tokenFile));
      if (caFile == null) {
        throw CommandException.createInvalidInput(
            "A token needs --ca-file or FACTD_CA_FILE: without TLS, it would be sent unencrypted");
      }
      options = options.withToken(token);
    }
    return options;
  }

  /** An empty variable is the path of the working directory. */
  private static Path checkNotDirectory(String optionName, Path path) {
    if (Files.isDirectory(path)) {
      throw CommandException.createInvalidInput(
          "%s must name a file, got '%s'".formatted(optionName, path));
    }
    return path;
  }
}
