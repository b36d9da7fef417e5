package dev.factd.cli.common;

import dev.factd.client.ClientOptions;
import dev.factd.client.FactdClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say how to reach a cluster. A picocli mixin. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ConnectionOptions {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);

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
      description = "How long each request is retried. Default: 20s, and 5s to reach a first node.")
  private @Nullable Duration timeout;

  /** Fails early if no node answers, which is the usual sign of wrong endpoints. */
  public FactdClient connect() throws IOException {
    FactdClient client = FactdClient.connect(toClientOptions());
    try {
      client.withTimeout(timeout == null ? CONNECT_TIMEOUT : timeout).getTopology();
      return client;
    } catch (RuntimeException e) {
      client.close();
      throw e;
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
    if (caFile != null) {
      options =
          options.withCaFile(checkNotDirectory("--ca-file or FACTD_CA_FILE", caFile).toRealPath());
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
