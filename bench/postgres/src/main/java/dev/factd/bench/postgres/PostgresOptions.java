package dev.factd.bench.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where PostgreSQL is installed and how to run it. A picocli mixin. */
public final class PostgresOptions {
  private static final int MIN_MAJOR_VERSION = 18;
  private static final Pattern VERSION = Pattern.compile("\\(PostgreSQL\\) (\\d+)");
  private static final String INSTALL_HINT =
      """

      Install PostgreSQL 18, then pass its bin directory as --postgres-bin or POSTGRES_BIN:
        micromamba create -y -p /opt/postgresql-18 -c conda-forge postgresql=18
        export POSTGRES_BIN=/opt/postgresql-18/bin\
      """;

  @Option(
      names = "--postgres-bin",
      paramLabel = "DIR",
      defaultValue = "${env:POSTGRES_BIN}",
      description = "The directory with initdb of PostgreSQL 18 or newer. Default: POSTGRES_BIN.")
  @Nullable Path binDirectory;

  @Option(
      names = "--postgres-user",
      paramLabel = "NAME",
      description = "The account that runs PostgreSQL if you are root. Default: nobody.")
  String userName = "nobody";

  /** Returns the output of {@code postgres --version}, or throws if that version is unusable. */
  public String checkVersion() throws IOException, InterruptedException {
    String version;
    try {
      version = runProgram(Path.of("/"), "", List.of("postgres", "--version")).strip();
    } catch (IOException e) {
      throw new IllegalArgumentException(e.getMessage() + INSTALL_HINT, e);
    }
    Matcher matcher = VERSION.matcher(version);
    if (!matcher.find() || Integer.parseInt(matcher.group(1)) < MIN_MAJOR_VERSION) {
      throw new IllegalArgumentException("--postgres-bin contains " + version + "." + INSTALL_HINT);
    }
    return version;
  }

  /** Returns the command line arguments that reproduce these options. */
  public List<String> toArguments() {
    return List.of("--postgres-bin=" + getBinDirectory(), "--postgres-user=" + userName);
  }

  /** Runs a PostgreSQL program, never as root, and returns its output. */
  String runProgram(Path workingDirectory, String password, List<String> command)
      throws IOException, InterruptedException {
    List<String> arguments =
        new ArrayList<>(isRoot() ? List.of("runuser", "-u", userName, "--") : List.of());
    arguments.add(getBinDirectory().resolve(command.getFirst()).toString());
    arguments.addAll(command.subList(1, command.size()));
    ProcessBuilder builder =
        new ProcessBuilder(arguments)
            .directory(workingDirectory.toFile())
            .redirectErrorStream(true);
    // Variables such as PGHOSTADDR would redirect pg_basebackup to another server.
    builder.environment().keySet().removeIf(name -> name.startsWith("PG"));
    builder.environment().put("PGPASSWORD", password);
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException(
          "'%s' failed: %s".formatted(String.join(" ", arguments), output.strip()));
    }
    return output;
  }

  /** Makes the account that runs PostgreSQL the owner of {@code path}. */
  void transferOwnership(Path path) throws IOException {
    if (isRoot()) {
      Files.setOwner(
          path,
          path.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName(userName));
    }
  }

  private Path getBinDirectory() {
    if (binDirectory == null) {
      throw new IllegalArgumentException(
          "Neither --postgres-bin nor POSTGRES_BIN is set." + INSTALL_HINT);
    }
    return binDirectory.toAbsolutePath();
  }

  private static boolean isRoot() {
    return System.getProperty("user.name").equals("root");
  }
}
