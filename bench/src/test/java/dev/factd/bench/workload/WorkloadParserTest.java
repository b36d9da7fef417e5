package dev.factd.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.factd.bench.run.BenchOptions;
import dev.factd.bench.run.BenchRunner;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadParserTest {
  private static final Path SMOKE = Path.of("../workloads/smoke.json");
  private static final JsonMapper MAPPER = new JsonMapper();

  @Test
  void everyShippedWorkloadParses() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("../workloads"))) {
      assertThat(files.filter(file -> file.toString().endsWith(".json")))
          .isNotEmpty()
          .allSatisfy(
              file ->
                  assertThat(file).hasFileName(WorkloadParser.parseFile(file).name() + ".json"));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          /colour | 1 | colour: unknown field
          /facts/1/inputs/0/weight | 1 | facts[1].inputs[0].weight: unknown field
          /lookups/0/dependents_of | "fx_rate/0" | lookups[0].dependents_of: unknown field
          /events/0/rate_per_s | 1 | events[0].rate_per_s: unknown field
          /workers/slots | | workers.slots: missing field
          /workers/slots | 1.5 | workers.slots: expected an integer
          /cluster/replicas | 5 | cluster.replicas: expected an integer from 1 to 3, got 5
          /facts/0/inputs/0/from | "quote" | facts[0].inputs[0].from: expected one of
          /facts/3/inputs/0/switch_on | "landed_cost" | facts[3].inputs[0].switch_on: expected one of
          /facts/1/name | "fx_rate" | facts[1].name: expected a name that no other family has
          /facts/0/compute_ms/p99 | 1 | facts[0].compute_ms.p99: expected a number of at least 2
          /facts/0/failure_fraction | 1 | facts[0].failure_fraction: expected a number below 1
          /lookups/0/select | "modulo" | lookups[0].select: expected one of [uniform, zipf]
          /lookups/0/theta | 0 | lookups[0].theta: expected a number above 0
          /events/0/indexes | [8] | events[0].indexes[0]: expected an integer from 0 to 7
          /events/0/type | "flood" | events[0].type: unknown event type flood
          /facts/0/tag_count | 0 | facts[0].tag_count: expected an integer from 1
          /lookups/0/clients | 0 | lookups[0].clients: expected an integer from 1
          /workers/connections | "shared" | workers.connections: expected one of [per_process, per_worker]
          /events | [{"at_s": 0, "type": "cut_link", "targets": [1, 1], "duration_s": 1}] | events[0].targets: expected two different nodes
          /events | [{"at_s": 0, "type": "slow_node", "target": 1, "duration_s": 1}] | events[0]: expected at least one of delay_ms
          /events/3/target | "follower" | events[3].target: expected a node index
          """)
  void errorNamesFieldAndCause(String field, String value, String expectedMessage)
      throws IOException {
    JsonNode document = MAPPER.readTree(SMOKE.toFile());
    JsonPointer pointer = JsonPointer.compile(field);
    ObjectNode parent = (ObjectNode) document.at(pointer.head());
    if (value == null) {
      parent.remove(pointer.last().getMatchingProperty());
    } else {
      parent.set(pointer.last().getMatchingProperty(), MAPPER.readTree(value));
    }

    assertThatThrownBy(() -> WorkloadParser.parseJson(MAPPER.writeValueAsBytes(document)))
        .isInstanceOf(WorkloadException.class)
        .hasMessageStartingWith(expectedMessage);
  }

  @Test
  void syntaxErrorNamesLine() {
    assertThatThrownBy(() -> WorkloadParser.parseJson("{\n\"name\" 1}".getBytes(UTF_8)))
        .hasMessageStartingWith("invalid JSON at line 2");
  }

  @Test
  void byteOrderMarkIsIgnored() throws IOException {
    assertThat(WorkloadParser.parseJson(("\uFEFF" + Files.readString(SMOKE)).getBytes(UTF_8)))
        .isEqualTo(WorkloadParser.parseFile(SMOKE));
  }

  @Test
  void removalOfANeededNodeIsRefusedBeforeAnyProcessStarts() {
    Workload workload =
        WorkloadParser.parseFile(SMOKE)
            .withEvents(
                List.of(new Event.RemoveNode(1, new Event.Target(Event.Target.Kind.LEADER, 0))));
    PrintWriter progress = new PrintWriter(new StringWriter());

    assertThatThrownBy(
            () -> BenchRunner.runWorkload(workload, new BenchOptions(), List.of(), progress))
        .hasMessageContaining("remove_node would leave fewer nodes");
  }
}
