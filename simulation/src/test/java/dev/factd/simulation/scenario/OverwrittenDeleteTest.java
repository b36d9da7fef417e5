package dev.factd.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.Notice;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A fact is deleted, and then defined again by a redefinition. */
class OverwrittenDeleteTest {
  @Test
  void deleteInAnEarlierRevisionHasANotice() {
    assertThat(collectNotices(false)).anyMatch(Notice::getIsDeleted);
  }

  @Test
  void deleteInTheRevisionOfARedefinitionHasANotice() {
    assertThat(collectNotices(true)).map(Notice::getIsDeleted).containsExactly(false, true, false);
  }

  /** Runs no oracle, which models only one change of a fact in each revision. */
  private static List<Notice> collectNotices(boolean isAtomic) {
    TestCluster context = new TestCluster(1);
    context.defineQuote();
    context.startWorker();
    context.waitUntilValid("quote");
    WriteRequest.Builder request = WriteRequest.newBuilder().setMaxHoldMs(0);
    if (isAtomic) {
      request.addChangesBuilder().setDeleteFact("quote");
    } else {
      context.deleteFact("quote");
      context.runFor(500);
    }
    request.addChangesBuilder().setRedefineFact(context.catalog.getInitialDefinition("quote"));
    WriteResponse response =
        context.waitFor(context.getApi(0).write(context.writer.assignWriteId(request)));
    assertThat(response.getOutcome()).isEqualTo(WriteOutcome.WRITE_OUTCOME_APPLIED);
    context.waitUntilValid("quote");
    return context.collectNotices("quote");
  }
}
