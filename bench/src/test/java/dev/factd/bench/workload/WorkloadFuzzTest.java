package dev.factd.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class WorkloadFuzzTest {
  private static final JsonMapper MAPPER = new JsonMapper();
  private static final String VALUES =
      """
      [null, true, -1, 0, 0.5, 1, 2147483647, 1e30, 99999999999999999999, "", "quote", "a/b",
       [], [null], [-1], [{}], {}]
      """;

  @Test
  void workloadWithARandomFieldIsParsedOrRejectedWithAPath() throws IOException {
    JsonNode original = MAPPER.readTree(Path.of("../workloads/dynamic-routing.json").toFile());
    JsonNode values = MAPPER.readTree(VALUES);
    SplittableRandom random = new SplittableRandom(1);
    for (int attempt = 0; attempt < 10_000; attempt++) {
      JsonNode document = original.deepCopy();
      List<Map.Entry<String, JsonNode>> fields = new ArrayList<>();
      collectFields(document, fields);
      Map.Entry<String, JsonNode> field = fields.get(random.nextInt(fields.size()));
      field.setValue(values.get(random.nextInt(values.size())));
      try {
        assertThat(WorkloadParser.parseJson(MAPPER.writeValueAsBytes(document)).facts())
            .as("%s", field)
            .isNotEmpty();
      } catch (WorkloadException e) {
        assertThat(e).as("%s", field).hasMessageMatching("[a-z_.\\[\\]0-9]+: .+");
      }
    }
  }

  private static void collectFields(JsonNode node, List<Map.Entry<String, JsonNode>> fields) {
    fields.addAll(node.properties());
    node.forEach(child -> collectFields(child, fields));
  }
}
