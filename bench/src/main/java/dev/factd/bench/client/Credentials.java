package dev.factd.bench.client;

import dev.factd.client.ClientOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Access to a secured cluster. A picocli mixin. Each process reads its own files. */
public final class Credentials {
  @Option(names = "--ca-file", paramLabel = "FILE", description = "Use TLS, and trust this CA.")
  private @Nullable Path caFile;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "A file with an access token that has every role.")
  private @Nullable Path tokenFile;

  public ClientOptions createClientOptions(List<String> endpoints) {
    ClientOptions options = Clients.createOptions(endpoints).withCaFile(caFile);
    try {
      return tokenFile == null ? options : options.withToken(Files.readString(tokenFile));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the options that give a child process the same credentials. */
  public List<String> listArguments() {
    List<String> arguments = new ArrayList<>();
    if (caFile != null) {
      arguments.add("--ca-file=" + caFile);
    }
    if (tokenFile != null) {
      arguments.add("--token-file=" + tokenFile);
    }
    return arguments;
  }
}
