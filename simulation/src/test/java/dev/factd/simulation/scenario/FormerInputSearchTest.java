package dev.factd.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.Change;
import dev.factd.protocol.WriteRequest;
import dev.factd.simulation.client.Writer;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.model.Program;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The reverse index may still return a fact for a key that only an earlier run has read. */
class FormerInputSearchTest {
  @ParameterizedTest
  @CsvSource({"rate, fee", "fee, rate"})
  void writeOfAFormerAndAPresentInputRepairsTheFact(String formerKey, String presentKey) {
    try (TestCluster context = new TestCluster(1)) {
      context.defineFact("quote", Key.ofEvidence(formerKey), Key.ofFact("undefined"));
      context.startWorker();
      context.runFor(200);
      Program program = TestCluster.createProgram(Integer.MAX_VALUE, 1, Key.ofEvidence(presentKey));
      context.writeChange(
          Change.newBuilder()
              .setRedefineFact(context.catalog.createDefinition("quote", program, List.of()))
              .build());
      context.waitUntilValid("quote");
      int noticeCount = context.collectNotices("quote").size();

      WriteRequest.Builder write =
          WriteRequest.newBuilder()
              .addChanges(Writer.createPut("rate", 1))
              .addChanges(Writer.createPut("fee", 1));
      context.waitFor(context.getApi(0).write(context.writer.assignWriteId(write)));

      // A lookup would find the stale fact by itself.
      assertThat(context.collectNotices("quote")).hasSize(noticeCount + 1);
    }
  }
}
