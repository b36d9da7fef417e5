package dev.factd.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.factd.simulation.client.Writer;
import dev.factd.simulation.model.Catalog;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.oracle.History;
import dev.factd.simulation.oracle.HistoryChecker;
import dev.factd.simulation.runtime.Invariant;
import java.util.List;

/** The oracle checks the history of a cluster that has stalled. */
class IncompleteHistoryTest {
  @SeededTest
  void findsAWrongValueBeforeAWriteWithoutAnOutcome(long seed) {
    TestCluster context = new TestCluster(seed);
    context.defineQuote();
    context.startWorker();
    context.waitUntilValid("quote");
    // The write is applied, but the node that would answer it gets no message.
    context.network.dropMessages((_, receiverId, _) -> receiverId == 1);
    var write = context.getApi(1).write(context.createWrite(Writer.createPut("rate", 2)));
    History history = context.cluster.getHistory();
    context.waitUntil(() -> history.getNotices("quote").size() == 2);
    context.waitUntilValid("quote");
    assertThat(write).isNotDone();
    Catalog otherCatalog = new Catalog();
    otherCatalog.addInitialDefinition(
        otherCatalog.createDefinition(
            "quote",
            TestCluster.createProgram(Integer.MAX_VALUE, 1, Key.ofEvidence("tax")),
            List.of()));

    assertThatThrownBy(() -> HistoryChecker.checkHistory(history, context.catalog))
        .isInstanceOf(Invariant.Violation.class);
    assertThat(HistoryChecker.checkIncompleteHistory(history, context.catalog).lookupCount())
        .isPositive();
    assertThatThrownBy(() -> HistoryChecker.checkIncompleteHistory(history, otherCatalog))
        .hasMessageStartingWith("P3_COMMIT_USES_CURRENT_EVIDENCE");
  }
}
