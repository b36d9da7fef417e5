package dev.factd.cli.cluster;

import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.factd.launcher.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Option;

/** The files that describe a local cluster between commands. A picocli mixin. */
@SuppressWarnings("NullAway.Init") // picocli sets the field.
final class ClusterDirectory {
  @Option(
      names = "--directory",
      paramLabel = "DIRECTORY",
      defaultValue = ".factd",
      description = "Holds the data and logs of all nodes. Default: ${DEFAULT-VALUE}.")
  private Path directory;

  Path getPath() {
    return directory;
  }

  Path getCredentialsDirectory() {
    return directory.resolve("credentials").toAbsolutePath().normalize();
  }

  Path getEnvironmentFile() {
    return directory.resolve("env");
  }

  /** The environment file is written once the nodes are ready. */
  boolean hasCompletedStart() {
    return Files.exists(getEnvironmentFile());
  }

  Optional<ClusterSettings> readSettings() throws IOException {
    return Files.exists(getSettingsFile())
        ? Optional.of(new JsonMapper().readValue(getSettingsFile().toFile(), ClusterSettings.class))
        : Optional.empty();
  }

  void writeSettings(ClusterSettings settings) throws IOException {
    new JsonMapper().writeValue(getSettingsFile().toFile(), settings);
  }

  /** Writes a shell script that exports each variable, or unsets it if its value is empty. */
  void writeEnvironment(Map<String, String> variables) throws IOException {
    List<String> lines = new ArrayList<>();
    variables.forEach(
        (name, value) ->
            lines.add(
                value.isEmpty()
                    ? "unset " + name
                    : "export " + name + "='" + value.replace("'", "'\\''") + "'"));
    Files.write(getEnvironmentFile(), lines);
  }

  void writePidFile(LocalNode node) throws IOException {
    Files.writeString(getPidFile(node.getId()), node.getProcess().getPid() + "\n");
  }

  List<ProcessHandle> findRunningNodes(ClusterSettings settings) throws IOException {
    List<ProcessHandle> processes = new ArrayList<>();
    Path realDirectory = directory.toRealPath();
    for (int nodeId = 0; nodeId < settings.nodeCount(); nodeId++) {
      if (Files.exists(getPidFile(nodeId))) {
        ProcessHandle.of(Long.parseLong(Files.readString(getPidFile(nodeId)).strip()))
            .filter(process -> isNodeOf(process, realDirectory))
            .ifPresent(processes::add);
      }
    }
    return processes;
  }

  /** A pid may have been reused, so the process must also name a data directory of this cluster. */
  private static boolean isNodeOf(ProcessHandle process, Path realDirectory) {
    String prefix = realDirectory.resolve("node-").toString();
    return process.info().arguments().stream()
        .flatMap(Arrays::stream)
        .anyMatch(argument -> argument.startsWith(prefix));
  }

  private Path getSettingsFile() {
    return directory.resolve("cluster.json");
  }

  private Path getPidFile(int nodeId) {
    return directory.resolve("node-" + nodeId + ".pid");
  }
}
