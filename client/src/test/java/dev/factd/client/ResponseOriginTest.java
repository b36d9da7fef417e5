package dev.factd.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.factd.protocol.ConsumeResponse;
import dev.factd.protocol.Definition;
import dev.factd.protocol.Notice;
import dev.factd.protocol.NoticeBatch;
import dev.factd.protocol.ScanFactsRequest;
import io.grpc.Status;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;

/** Responses of another cluster, of an older recovery epoch, or of no node at all. */
class ResponseOriginTest extends ClientTestBase {
  private static ConsumeResponse createNotice(long version) {
    return ConsumeResponse.newBuilder()
        .addBatches(
            NoticeBatch.newBuilder()
                .setLastVersion(version)
                .addNotices(Notice.newBuilder().setVersion(version)))
        .build();
  }

  @Test
  void topologyAndStatusOfAnotherClusterAreRefused() {
    cluster.foreignIds.add(2);
    FactdClient client = connectClient();

    assertThat(client.getNodeStatuses().get(2).error()).contains("another cluster");
    cluster.foreignIds.add(0);
    assertThat(client.getTopology().getNodeId()).isEqualTo(1);
  }

  /** The node answers no topology with the epoch, so only the read can teach it. */
  @Test
  void answerOfAnOlderEpochIsDiscarded() {
    FactdClient client = connectPinnedClient();
    client.getTopology();
    cluster.readEpoch = 7;
    client.get("key");
    cluster.readEpoch = 0;

    var read = client.async().get("key");

    assertThatThrownBy(() -> client.withTimeout(Duration.ofSeconds(1)).get("key"))
        .isInstanceOf(RetryableException.class);
    assertThat(read).isNotDone();
    cluster.readEpoch = 7;
    read.join();
  }

  @Test
  void streamThatWasOpenBeforeTheEpochDeliversNothingAfterIt() throws Exception {
    cluster.hideNode(1);
    cluster.hideNode(2);
    BlockingQueue<Long> versions = new LinkedBlockingQueue<>();
    FactdClient client = connectClient();
    try (NoticeConsumer unused =
        client.consume("name", batch -> versions.add(batch.getLastVersion()))) {
      var oldStream = cluster.consumers.takeExchange();
      oldStream.respond(createNotice(1));
      assertThat(versions.take()).isEqualTo(1);
      cluster.epoch = 7;
      client.getTopology();

      oldStream.respond(createNotice(2));

      cluster
          .consumers
          .takeExchange(exchange -> exchange.request().hasHello())
          .respond(createNotice(8));
      assertThat(versions.take()).isEqualTo(8);
    }
  }

  @Test
  void rejectionOfAnOlderEpochIsNotPermanent() throws Exception {
    cluster.epoch = 7;
    FactdClient client = connectPinnedClient();
    client.getTopology();
    var scan = client.async().scanFacts(ScanFactsRequest.getDefaultInstance());
    var first = cluster.scans.takeExchange();
    cluster.epoch = 0;

    first.failStream(Status.NOT_FOUND);

    cluster.scans.takeExchange();
    assertThat(scan).isNotDone();
  }

  @Test
  void resourceExhaustedWithoutAnEpochIsNoRefusal() throws Exception {
    var define =
        connectPinnedClient().async().define(Definition.newBuilder().setKey("key").build());
    var first = cluster.defines.takeExchange();
    cluster.omitsTrailers = true;

    first.failStream(Status.RESOURCE_EXHAUSTED);
    cluster.defines.takeExchange().failStream(Status.INVALID_ARGUMENT);

    assertThatThrownBy(define::join).hasCauseInstanceOf(UnknownOutcomeException.class);
  }

  @Test
  void proxyWithoutABackendDoesNotStopAConsumer() throws Exception {
    cluster.hideNode(1);
    cluster.hideNode(2);
    cluster.omitsTrailers = true;
    try (NoticeConsumer consumer = connectClient().consume("name", batch -> {})) {
      cluster.consumers.takeExchange().failStream(Status.UNIMPLEMENTED);

      cluster.consumers.takeExchange();
      assertThat(consumer.getTermination()).isNotDone();
    }
  }
}
