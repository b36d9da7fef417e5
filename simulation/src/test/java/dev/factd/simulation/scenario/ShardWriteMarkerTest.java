package dev.factd.simulation.scenario;

import static dev.factd.simulation.scenario.TestCluster.ROOT_GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.DefineResponse;
import dev.factd.protocol.GetRequest;
import dev.factd.simulation.model.Key;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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

  private static long readRevision(TestCluster context) {
    return context
        .waitFor(context.getApi(1).getEvidence(GetRequest.getDefaultInstance()))
        .getRevision();
  }
}
