package dev.factd.systemtests.cli;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.factd.launcher.PortReservation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;

/** Runs bash scripts as a user would, but with free ports and a private Maven repository. */
final class Shell implements AutoCloseable {
  static final Path CHECKOUT = Path.of("..").toAbsolutePath().normalize();

  private static final int MAX_NODE_COUNT = 10;
  private static final Duration TIMEOUT = Duration.ofMinutes(8);

  /** Background jobs and detached clusters end with the script, also when it fails. */
  private static final String PRELUDE =
      """
      set -euo pipefail
      clean_up() {
        kill $(jobs -pr) 2>/dev/null || true
        # A node still writes to its data directory while it hands over its leaderships.
        wait
        find "$TEST_DIRECTORY" -name cluster.json | while read -r settings; do
          "$TEST_FACTD" cluster stop --directory "$(dirname "$settings")" >&2
        done
      }
      trap clean_up EXIT
      """;

  private final Path directory;
  private final Path mavenRepository;
  private final PortReservation ports = PortReservation.reserveAny(MAX_NODE_COUNT);

  Shell(Path directory) throws IOException {
    this.directory = directory;
    mavenRepository = Files.createDirectories(directory.resolve("maven-repository"));
    // Third-party artifacts are shared with this build. Those of factd and of the example are not.
    Path sharedRepository = Path.of(System.getProperty("localRepository"));
    linkChildren(sharedRepository, mavenRepository, "dev");
    linkChildren(sharedRepository.resolve("dev"), mavenRepository.resolve("dev"), "factd");
  }

  Path getMavenRepository() {
    return mavenRepository;
  }

  /** The block stays reserved while a script stops and restarts its nodes. */
  int getBasePort() {
    return ports.getBasePort();
  }

  CommandResult runScript(Path workingDirectory, String script)
      throws IOException, InterruptedException {
    Path scriptFile = Files.writeString(directory.resolve("script.sh"), PRELUDE + script);
    Path outputFile = directory.resolve("output.txt");
    Path errorFile = directory.resolve("error.txt");
    ProcessBuilder builder =
        new ProcessBuilder("bash", scriptFile.toString())
            .directory(workingDirectory.toFile())
            .redirectOutput(outputFile.toFile())
            .redirectError(errorFile.toFile());
    Map<String, String> environment = builder.environment();
    environment.keySet().removeIf(name -> name.startsWith("FACTD_"));
    environment.put("FACTD_BASE_PORT", Integer.toString(getBasePort()));
    environment.put("JAVA_HOME", System.getProperty("java.home"));
    environment.merge("MAVEN_OPTS", " -Dmaven.repo.local=" + mavenRepository, String::concat);
    environment.put("TEST_DIRECTORY", directory.toString());
    environment.put("TEST_FACTD", CHECKOUT.resolve("bin/factd").toString());
    Process process = builder.start();
    process.getOutputStream().close();
    if (!process.waitFor(TIMEOUT)) {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroy();
    }
    return new CommandResult(process.waitFor(), readOutput(outputFile), readOutput(errorFile));
  }

  /** Deletes the symbolic links, but not their targets. JUnit would print a warning for each. */
  @Override
  public void close() throws IOException {
    ports.close();
    MoreFiles.deleteRecursively(mavenRepository, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  /** Maven prints color resets even when it is quiet. */
  private static String readOutput(Path file) throws IOException {
    return Files.readString(file).replace("\u001b[0m", "");
  }

  private static void linkChildren(Path source, Path target, String excludedName)
      throws IOException {
    Files.createDirectories(target);
    if (!Files.isDirectory(source)) {
      return;
    }
    try (Stream<Path> children = Files.list(source)) {
      for (Path child : children.filter(path -> !path.endsWith(excludedName)).toList()) {
        Files.createSymbolicLink(target.resolve(child.getFileName()), child);
      }
    }
  }
}
