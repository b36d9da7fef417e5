package dev.factd.systemtests.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.factd.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VerifyTest {
  private final StringWriter output = new StringWriter();

  @Execution(ExecutionMode.CONCURRENT)
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void keepsEveryPromiseUnderRandomFaults(
      int seed, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
    Path reportFile = directory.resolve("report.json");

    int exitStatus =
        runCommand(
            "verify",
            "--seed=" + seed,
            "--duration=70",
            "--report=" + reportFile,
            "--work-directory=" + directory);

    assertThat(exitStatus).as("exit status; output:%n%s", output).isZero();
    JsonNode report = new ObjectMapper().readTree(reportFile.toFile());
    assertThat(report.get("violation_count").asLong()).isZero();
    assertThat(report.get("converged").asBoolean()).isTrue();
    assertThat(report.get("checked_operation_count")).isEqualTo(report.get("operation_count"));
    assertThat(report.get("constrained_lookup_count").asLong()).isPositive();
    assertThat(report.get("faults")).isNotEmpty();
    assertThat(report.get("rejected_probe_commit_count").asInt()).isPositive();
    assertThat(report.get("lasting_faults")).hasSize(3);
    assertThat(report.at("/fault_counts/force_members").asInt()).isOne();
    assertThat(report.at("/fault_counts/trust_disk").asInt()).isOne();
  }

  @Test
  void injectsNodeFaultsAfterAWindowThatIsTooShort(@TempDir Path directory) throws IOException {
    Path reportFile = directory.resolve("report.json");

    int exitStatus =
        runCommand(
            "verify",
            "--seed=1",
            "--duration=1",
            "--faults=pause_node",
            "--report=" + reportFile,
            "--work-directory=" + directory);

    assertThat(exitStatus).as("exit status; output:%n%s", output).isZero();
    assertThat(new ObjectMapper().readTree(reportFile.toFile()).get("faults")).hasSize(4);
  }

  @Test
  void checksHistoryAndFailsAfterRejoinTimeout(@TempDir Path directory) throws IOException {
    Path reportFile = directory.resolve("report.json");

    int exitStatus =
        runCommand(
            "verify",
            "--seed=1",
            "--duration=1",
            "--faults=kill_node",
            "--rejoin-timeout=0.000001",
            "--report=" + reportFile,
            "--work-directory=" + directory);

    assertThat(exitStatus).as("exit status; output:%n%s", output).isOne();
    JsonNode report = new ObjectMapper().readTree(reportFile.toFile());
    assertThat(report.at("/timeouts/0").asText()).contains("did not become ready after kill_node");
    assertThat(report.get("converged").asBoolean()).isFalse();
    assertThat(directory).isDirectoryRecursivelyContaining("glob:**/node-0.log");
    assertThat(report.get("checked_operation_count").asLong()).isPositive();
    assertThat(report.get("violation_count").asLong()).isZero();
  }

  @Test
  void rejectsMoreReplicasThanNodes() {
    assertThat(runCommand("verify", "--seed=1", "--nodes=3", "--replicas=5")).isEqualTo(2);
    assertThat(output.toString()).contains("--replicas must be 3 or the node count (3), but is 5");
  }

  private int runCommand(String... arguments) {
    PrintWriter writer = new PrintWriter(output, true);
    return Main.runCommand(writer, writer, arguments);
  }
}
