package dev.factd.simulation.scenario;

import static dev.factd.testsupport.OpenBugException.assertBugIsFixed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.Notice;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import dev.factd.testsupport.OpenBugException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A fact is deleted, and then defined again by a redefinition. */
class OverwrittenDeleteTest {
  @Test
  void deleteInAnEarlierRevisionHasANotice() {
    assertThat(collectNotices(false)).anyMatch(Notice::getIsDeleted);
  }

  @Test
  @ExpectedToFail(
      value = "the shard sees only the last change of a key in each revision",
      withExceptions = OpenBugException.class)
  void deleteInTheRevisionOfARedefinitionHasANotice() {
    List<Notice> notices = collectNotices(true);

    assertBugIsFixed(() -> assertThat(notices).anyMatch(Notice::getIsDeleted));
  }

  /** Runs no oracle, which would report the missing notice first. */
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
