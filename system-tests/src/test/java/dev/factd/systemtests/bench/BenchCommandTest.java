package dev.factd.systemtests.bench;

import static dev.factd.testsupport.HostStalls.repeatAfterStall;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ObjectArrays;
import com.google.common.io.Resources;
import dev.factd.bench.report.Report;
import dev.factd.bench.run.BenchOptions;
import dev.factd.bench.run.BenchRunner;
import dev.factd.bench.run.RunAction;
import dev.factd.bench.workload.WorkloadParser;
import dev.factd.checker.history.Event;
import dev.factd.checker.history.History;
import dev.factd.cli.Main;
import dev.factd.launcher.JavaProcess;
import dev.factd.launcher.LocalCluster;
import dev.factd.launcher.LocalNode;
import dev.factd.launcher.PortReservation;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@code factd bench} on real processes. Asserts correctness, and never speed. */
@Timeout(600)
class BenchCommandTest {
  private static final Path SMOKE = Path.of("../workloads/smoke.json");

  @TempDir private Path directory;
  private final StringWriter output = new StringWriter();

  @Test
  void smokeWorkloadConvergesWithoutViolation() throws Exception {
    JsonNode report = runSuccessfully(SMOKE);

    assertThat(report.at("/load/fact_count").asInt()).isEqualTo(25_000);
    assertThat(report.at("/lookups/count").asInt()).isEqualTo(1800 * 15);
    assertThat(report.at("/waiting_lookups/count").asInt()).isEqualTo(200 * 15);
    assertThat(report.get("storms"))
        .hasSize(2)
        .allSatisfy(
            storm -> {
              assertThat(storm.get("stale_count").asInt()).isEqualTo(3000);
              assertThat(storm.get("recovery_ms").asDouble()).isPositive();
            });
    assertThat(report.at("/churns/0/write_count").asInt()).isEqualTo(150);
    assertThat(report.at("/faults/0/rejoin_ms").asDouble()).isPositive();
    assertThat(report.get("election_count").asInt()).as("the root leader was killed").isPositive();
    assertThat(report.get("timeline")).hasSize(15);
    assertThat(directory.resolve("report.html")).content().contains("\"name\":\"smoke\"");
  }

  @Test
  void everyEventTypeRuns() throws Exception {
    JsonNode report = runSuccessfully(findAllEventsWorkload());

    assertThat(report.get("faults").findValuesAsText("type"))
        .containsExactlyInAnyOrder(
            "partition", "pause_node", "partition", "rollback_node", "wipe_node");
    assertThat(report.get("skipped_event_count").asInt()).isZero();
    assertThat(report.get("no_quorum_lookup_count").asInt()).isPositive();
  }

  @Test
  void repeatedEventsAndTransientFactsRun() throws Exception {
    ObjectNode workload = (ObjectNode) new JsonMapper().readTree(findAllEventsWorkload().toFile());
    String events =
        """
        [{"at_s": 0, "every_s": 1, "type": "storm", "evidence": "rule", "indexes": [0]},
         {"at_s": 0, "type": "create_and_delete", "from": "base", "rate_per_s": 20,
          "lifetime_s": 1, "duration_s": 2}]
        """;
    workload.put("duration_s", 3).set("events", new JsonMapper().readTree(events));

    JsonNode report =
        runSuccessfully(Files.writeString(directory.resolve("workload.json"), workload.toString()));

    assertThat(report.get("storms")).hasSize(3);
    assertThat(report.get("transient_fact_count").asInt()).isEqualTo(40);
  }

  /** On one node nothing can route around a fault, so each sets a lower bound on a latency. */
  @Test
  void grayFaultsTakeEffect() throws Exception {
    ObjectNode workload = (ObjectNode) new JsonMapper().readTree(findAllEventsWorkload().toFile());
    String events =
        """
        [{"at_s": 0, "type": "isolate_workers", "target": 0, "duration_s": 4},
         {"at_s": 2, "type": "storm", "evidence": "rule", "indexes": [0]},
         {"at_s": 4, "type": "slow_node", "target": 0, "delay_ms": 200, "sync_delay_ms": 100, "duration_s": 4},
         {"at_s": 6, "type": "storm", "evidence": "rule", "indexes": [1]},
         {"at_s": 8, "type": "break_workers", "fraction": 1, "duration_s": 4},
         {"at_s": 10, "type": "storm", "evidence": "rule", "indexes": [2]},
         {"at_s": 11, "type": "slow_node", "target": 0, "cpu_fraction": 0.2, "duration_s": 1}]
        """;
    workload.putObject("cluster").put("nodes", 1).put("replicas", 1);
    workload.put("duration_s", 12).set("events", new JsonMapper().readTree(events));
    workload.withObject("/workers").put("connections", "per_worker");
    workload.withObject("/lookups/0").put("clients", 3);
    workload.withObject("/facts/1").put("tag_count", 7);

    Path file = Files.writeString(directory.resolve("workload.json"), workload.toString());

    // A storm is due 2 s after the start of its fault, so a stall as long can reorder the two.
    repeatAfterStall(
        Duration.ofSeconds(2),
        () -> runSuccessfully(file),
        BenchCommandTest::assertGrayFaultsDelayedStorms);
  }

  private static void assertGrayFaultsDelayedStorms(JsonNode report) {
    // Each fault ends at least 2 s after its storm is due. ack_ms counts from that time, and
    // recovery_ms from the actual send, which a busy host delays.
    for (JsonNode storm : List.of(report.at("/storms/0"), report.at("/storms/2"))) {
      assertThat(storm.get("ack_ms").asDouble() + storm.get("recovery_ms").asDouble())
          .isGreaterThan(1500);
    }
    assertThat(report.at("/storms/1/ack_ms").asDouble()).isGreaterThan(300);
    assertThat(report.get("faults").findValuesAsText("type"))
        .containsExactly("isolate_workers", "slow_node", "slow_node");
  }

  @Test
  void finalStateIsReadAfterEveryFounderIsRemoved() throws Exception {
    ObjectNode workload = (ObjectNode) new JsonMapper().readTree(findAllEventsWorkload().toFile());
    workload.putObject("cluster").put("nodes", 1).put("replicas", 1);
    workload.put("duration_s", 1).putArray("events");
    BenchOptions options = new BenchOptions();
    options.workDirectory = directory;
    options.warmupSeconds = 0;
    RunAction replaceFounder =
        run -> {
          run.getFaults().getMembership().addNode(run.getCluster().startNewNode());
          LocalNode founder = run.getCluster().getNode(0);
          run.getFaults().getMembership().removeNode(founder);
          assertThat(founder.getProcess().waitForExit(Duration.ofMinutes(3))).isTrue();
        };

    Report report =
        BenchRunner.runWorkload(
            WorkloadParser.parseJson(new JsonMapper().writeValueAsBytes(workload)),
            options,
            List.of(replaceFounder),
            new PrintWriter(output));

    assertThat(report.isSuccessful()).as("success; output:%n%s", output).isTrue();
    assertThat(report.json().get("faults").findValuesAsText("type"))
        .containsExactly("add_node", "remove_node");
  }

  @Test
  void pauseThatAnotherSendersSigcontEndsIsNotRecorded() throws Exception {
    ObjectNode workload = (ObjectNode) new JsonMapper().readTree(findAllEventsWorkload().toFile());
    workload.putObject("cluster").put("nodes", 1).put("replicas", 1);
    workload.put("duration_s", 1).putArray("events");
    BenchOptions options = new BenchOptions();
    options.workDirectory = directory;
    options.warmupSeconds = 0;
    options.keepsData = true;
    AtomicReference<Path> historyDirectory = new AtomicReference<>();
    RunAction pauseWorkers =
        run -> {
          historyDirectory.set(run.getHistoryDirectory());
          run.getFaults().pauseWorker(0, this::sendSigcontToRun);
          run.getFaults().pauseWorker(1, () -> {});
        };

    BenchRunner.runWorkload(
        WorkloadParser.parseJson(new JsonMapper().writeValueAsBytes(workload)),
        options,
        List.of(pauseWorkers),
        new PrintWriter(output));

    List<Integer> pausedWorkers = new ArrayList<>();
    try (History history = new History(historyDirectory.get())) {
      history.visitEvents(
          (event, _) -> {
            if (event instanceof Event.Fault fault
                && fault.kind() == Event.FaultKind.WORKER_PAUSE) {
              pausedWorkers.add(fault.target());
            }
          });
    }
    assertThat(pausedWorkers).containsExactly(1);
  }

  /** Signals the child processes whose arguments name {@link #directory}. */
  private void sendSigcontToRun() throws InterruptedException {
    for (ProcessHandle child : ProcessHandle.current().children().toList()) {
      if (child.info().commandLine().orElse("").contains(directory.toString())) {
        try {
          new ProcessBuilder("sh", "-c", "kill -CONT " + child.pid()).start().waitFor();
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    }
  }

  @Test
  void peakPhasesReportEveryRate() throws Exception {
    JsonNode report =
        runSuccessfully(findAllEventsWorkload(), "--peak", "--peak-phase=3", "--load-generators=1");

    assertThat(report.get("peak"))
        .filteredOn(JsonNode::isNumber)
        .hasSize(7)
        .allSatisfy(rate -> assertThat(rate.asDouble()).isPositive());
    assertThat(report.at("/peak/commit_phase/commit_count").asLong()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void separateCommandsHaveTheirHistoriesChecked(boolean checksOnWorkers) throws Exception {
    List<JavaProcess> participants = new ArrayList<>();
    try (PortReservation ports = PortReservation.reserveAny(1);
        LocalCluster cluster =
            LocalCluster.builder(directory.resolve("cluster"))
                .startAndWait(Duration.ofMinutes(3))) {
      String address = "127.0.0.1:" + ports.getBasePort();
      for (String role : List.of("worker", "worker", "subscriber", "subscriber", "load")) {
        participants.add(
            JavaProcess.builder(Main.class.getName(), directory.resolve(role + ".log"))
                .addArguments("bench", "join", role, "--coordinator", address)
                .start());
      }
      String endpoints = "--endpoints=" + String.join(",", cluster.getEndpoints());

      JsonNode report =
          runSuccessfully(
              findAllEventsWorkload(),
              endpoints,
              "--listen",
              address,
              "--duration=4",
              "--check-on-workers=" + checksOnWorkers);

      assertThat(report.get("constrained_lookup_count").asLong()).isPositive();
      assertThat(report.at("/storms/0/recovery_ms").asDouble()).isPositive();
      assertThat(report.get("skipped_event_count").asInt()).as("the node faults").isEqualTo(2);
      for (JavaProcess participant : participants) {
        assertThat(participant.waitForExit(Duration.ofMinutes(1))).isTrue();
        assertThat(participant.getExitCode()).as(participant.readLogTail()).isZero();
      }
      assertThat(runBench(SMOKE, endpoints)).isNotZero();
      assertThat(output.toString()).contains("The cluster must be empty");
    } finally {
      participants.forEach(JavaProcess::close);
    }
  }

  @Test
  void agentsKillAZoneAndWorkersWhilePerItemEvidenceChanges() throws Exception {
    List<JavaProcess> agents = new ArrayList<>();
    try (PortReservation ports = PortReservation.reserveAny(7)) {
      String address = "127.0.0.1:" + (ports.getBasePort() + 6);
      List<String> endpoints = new ArrayList<>();
      List<String> nodes = new ArrayList<>();
      for (int id = 0; id < 3; id++) {
        endpoints.add("127.0.0.1:" + (ports.getBasePort() + id));
        nodes.add(
            String.format(
                Locale.ROOT,
                "%d=%s:%d/z%d",
                id,
                endpoints.get(id),
                ports.getBasePort() + 3 + id,
                id));
      }
      for (int id = 0; id < 3; id++) {
        agents.add(
            JavaProcess.builder(Main.class.getName(), directory.resolve("agents.log"))
                .addArguments("bench", "node", "--coordinator", address, "--node-id=" + id)
                .addArguments("--data-directory=" + directory.resolve("node-" + id))
                .addArguments("--log-file=" + directory.resolve("node-" + id + ".log"))
                .addArguments("--", "--auto-init", "--nodes=" + String.join(",", nodes))
                .start());
      }
      for (String role : List.of("worker", "subscriber", "load")) {
        agents.add(
            JavaProcess.builder(Main.class.getName(), directory.resolve("agents.log"))
                .addArguments("bench", "join", role, "--coordinator", address, "--count=2")
                .addArguments("--work-directory=" + directory)
                .start());
      }

      JsonNode report =
          runSuccessfully(
              Path.of(Resources.getResource(BenchCommandTest.class, "zone-loss.json").toURI()),
              "--endpoints=" + String.join(",", endpoints),
              "--listen=" + address,
              "--check-on-workers");

      assertThat(report.get("skipped_event_count").asInt()).isZero();
      assertThat(report.at("/faults/0/type").asText()).isEqualTo("kill_zone");
      assertThat(report.at("/faults/0/nodes")).hasSize(1);
      assertThat(report.at("/faults/0/rejoin_ms").asDouble()).isPositive();
      assertThat(report.at("/writes/by_family/stock/notice_p99_ms").asDouble()).isPositive();
      assertThat(report.at("/servers/disk_bytes").asLong()).isPositive();
      for (JavaProcess agent : agents) {
        assertThat(agent.waitForExit(Duration.ofMinutes(1))).isTrue();
        assertThat(agent.getExitCode()).as(agent.readLogTail()).isZero();
      }
    } finally {
      agents.forEach(JavaProcess::close);
    }
  }

  @Test
  void listenAddressBeyondLoopbackIsRefused() throws Exception {
    assertThat(runBench(SMOKE, "--listen=0.0.0.0:0")).isNotZero();
    assertThat(output.toString()).contains("--insecure");
  }

  @Test
  void unknownFieldIsRefusedByName() throws Exception {
    Path workload = directory.resolve("workload.json");
    Files.writeString(workload, Files.readString(SMOKE).replace("lease_ms", "lease_millis"));

    assertThat(runBench(workload)).isEqualTo(2);
    assertThat(output.toString()).contains("workers.lease_millis: unknown field");
  }

  private JsonNode runSuccessfully(Path workload, String... options) throws IOException {
    int exitStatus = runBench(workload, options);
    assertThat(exitStatus).as(output.toString()).isZero();
    JsonNode report = new JsonMapper().readTree(directory.resolve("report.json").toFile());
    assertThat(report.get("violation_count").asLong()).isZero();
    assertThat(report.get("converged").asBoolean()).isTrue();
    assertThat(report.get("checked_operation_count").asLong())
        .isPositive()
        .isEqualTo(report.get("operation_count").asLong());
    return report;
  }

  private int runBench(Path workload, String... options) {
    String[] arguments = {
      "bench",
      "--workload=" + workload,
      "--report=" + directory.resolve("report.json"),
      "--work-directory=" + directory,
      "--warmup=1"
    };
    PrintWriter writer = new PrintWriter(output, true);
    return Main.runCommand(writer, writer, ObjectArrays.concat(arguments, options, String.class));
  }

  private static Path findAllEventsWorkload() throws Exception {
    return Path.of(Resources.getResource(BenchCommandTest.class, "all-events.json").toURI());
  }
}
