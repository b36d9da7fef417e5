package dev.factd.simulation.scenario;

import static dev.factd.simulation.scenario.TestCluster.ROOT_GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.DefineResponse;
import dev.factd.protocol.GetRequest;
import dev.factd.protocol.HistoryPosition;
import dev.factd.simulation.consensus.Disk;
import dev.factd.simulation.model.Key;
import dev.factd.testsupport.OpenBugException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A revision follows each write to a shard, so that a client's position reveals its rollback. */
class ShardWriteMarkerTest {
  @Test
  void concurrentDefinesShareTheRevisionsThatFollowThem() {
    try (TestCluster context = new TestCluster(1)) {
      long startRevision = readRevision(context);

      List<CompletableFuture<DefineResponse>> responses =
          IntStream.range(0, 100)
              .mapToObj(index -> context.createDefineRequest(List.of("fact/" + index)))
              .map(context.getApi(1)::define)
              .toList();
      responses.forEach(context::waitFor);

      assertThat(readRevision(context) - startRevision).isBetween(1L, 5L);
    }
  }

  @Test
  void defineIsNotAcknowledgedWithoutALaterRevision() {
    try (TestCluster context = new TestCluster(1)) {
      context.network.dropMessages((_, _, channel) -> channel == ROOT_GROUP);

      var response = context.getApi(1).define(context.createDefineRequest(List.of("quote")));
      context.waitUntil(response::isDone);

      assertThat(response.exceptionNow()).hasMessageContaining("no root leader confirmed");
    }
  }

  @Test
  void oneRevisionFollowsACommitOnAnIdleCluster() {
    try (TestCluster context = new TestCluster(1)) {
      context.defineQuote();
      context.runFor(2_000);
      long startRevision = readRevision(context);

      context.startWorker();
      context.waitUntilValid("quote");

      context.runFor(1_100);
      assertThat(readRevision(context)).isEqualTo(startRevision + 1);
      context.runFor(10_000);
      assertThat(readRevision(context)).isEqualTo(startRevision + 1);
    }
  }

  @Test
  void commitsUnderAFeedAddNoRevision() {
    try (TestCluster context = new TestCluster(1)) {
      context.defineFact("quote", Key.ofEvidence("rate"));
      context.startWorker();
      long startRevision = context.putEvidence("rate", 0).getRevision();

      for (int value = 1; value <= 50; value++) {
        context.runFor(200);
        assertThat(context.putEvidence("rate", value).getRevision())
            .isEqualTo(startRevision + value);
      }
    }
  }

  @Test
  void positionRevealsARollbackOfACommitAfterOneSecond() {
    assertThat(isRollbackOfACommitRevealed(1_100)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "a client's position has no revision that follows the commit yet",
      withExceptions = OpenBugException.class)
  void positionRevealsARollbackOfTheLastCommit() {
    boolean isRevealed = isRollbackOfACommitRevealed(0);

    OpenBugException.assertBugIsFixed(() -> assertThat(isRevealed).isTrue());
  }

  /** The client's last response comes {@code delayMillis} after the one with the commit. */
  private static boolean isRollbackOfACommitRevealed(long delayMillis) {
    TestCluster context = new TestCluster(1);
    List<Integer> nodeIds = List.of(0, 1, 2);
    context.defineQuote();
    context.runFor(2_000);
    List<Disk> copies = nodeIds.stream().map(context.cluster.getConsensus()::copyDisk).toList();
    context.startWorker();
    context.waitUntilValid("quote");
    context.runFor(delayMillis);
    HistoryPosition position = context.cluster.getNode(0).getApi().getTermHistory().getPosition();
    nodeIds.forEach(context.cluster::crashNode);

    var _ = context.cluster.getConsensus().beginLossOfEntries();
    nodeIds.forEach(nodeId -> context.restartWithDisk(nodeId, copies.get(nodeId)));
    nodeIds.forEach(context::waitUntilReady);

    return !context.cluster.getNode(0).getApi().getTermHistory().continuesFrom(position);
  }

  private static long readRevision(TestCluster context) {
    return context
        .waitFor(context.getApi(1).getEvidence(GetRequest.getDefaultInstance()))
        .getRevision();
  }
}
