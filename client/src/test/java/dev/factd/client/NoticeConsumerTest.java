package dev.factd.client;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.factd.protocol.ConsumeResponse;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.Notice;
import dev.factd.protocol.NoticeBatch;
import dev.factd.protocol.ScanFactsResponse;
import dev.factd.protocol.ScannedFact;
import dev.factd.protocol.SubscribeResponse;
import dev.factd.protocol.SubscriptionIdentity;
import io.grpc.Status;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;

class NoticeConsumerTest extends ClientTestBase {
  private final BlockingQueue<Long> versions = new LinkedBlockingQueue<>();

  /** A consumer of this client has exactly one stream. */
  private FactdClient connectToSingleNode() {
    cluster.hideNode(1);
    cluster.hideNode(2);
    return connectClient();
  }

  private void recordVersions(NoticeBatch batch) {
    batch.getNoticesList().forEach(notice -> versions.add(notice.getVersion()));
  }

  private static ConsumeResponse createNotices(int firstVersion, int lastVersion) {
    NoticeBatch.Builder batch = NoticeBatch.newBuilder().setLastVersion(lastVersion);
    IntStream.rangeClosed(firstVersion, lastVersion)
        .forEach(version -> batch.addNotices(Notice.newBuilder().setVersion(version)));
    return ConsumeResponse.newBuilder().addBatches(batch).build();
  }

  private static ConsumeResponse createIdentity() {
    return ConsumeResponse.newBuilder()
        .addSubscriptions(SubscriptionIdentity.newBuilder().setId(1))
        .build();
  }

  private long takeAcknowledgedVersion() throws InterruptedException {
    return cluster
        .consumers
        .takeExchange(exchange -> !exchange.request().hasHello())
        .request()
        .getAcknowledgements(0)
        .getVersion();
  }

  @Test
  void failoverKeepsOrderAndSkipsRepeatedNotices() throws Exception {
    try (NoticeConsumer consumer = connectClient().consume("name", this::recordVersions)) {
      var first = cluster.consumers.takeExchange();
      var second = cluster.consumers.takeExchange(exchange -> exchange.nodeId() != first.nodeId());
      assertThat(second.request().getHello()).isEqualTo(first.request().getHello());
      first.respond(createNotices(1, 2));
      assertThat(takeAcknowledgedVersion()).isEqualTo(2);
      cluster.killNode(first.nodeId());
      second.respond(createNotices(1, 4));
      assertThat(takeAcknowledgedVersion()).isEqualTo(4);
      assertThat(versions).containsExactly(1L, 2L, 3L, 4L);
      assertThat(consumer.getTermination()).isNotDone();
    }
  }

  @Test
  void nodeWhoseStreamsEndBeforeAnyBatchIsNotConnected() throws Exception {
    cluster.ignoresConsumerProbes = true;
    try (NoticeConsumer consumer = connectToSingleNode().consume("name", this::recordVersions)) {
      failStreams(3);
      var stream = cluster.consumers.takeExchange();
      stream.respond(createIdentity());
      while (consumer.getSubscriptionIds().isEmpty()) {
        Thread.sleep(1);
      }
      assertThat(consumer.getConnectedNodeIds()).isEmpty();

      stream.respond(createNotices(1, 1));
      assertThat(takeAcknowledgedVersion()).isEqualTo(1);
      assertThat(consumer.getConnectedNodeIds()).containsExactly(stream.nodeId());
    }
  }

  private void failStreams(int streamCount) throws InterruptedException {
    for (int index = 0; index < streamCount; index++) {
      cluster.consumers.takeExchange().failStream(Status.UNAVAILABLE);
    }
  }

  @Test
  void nodeIsConnectedBeforeItsFirstBatchAfterOneReset() throws Exception {
    cluster.ignoresConsumerProbes = true;
    try (NoticeConsumer consumer = connectToSingleNode().consume("name", this::recordVersions)) {
      failStreams(1);
      cluster.consumers.takeExchange().respond(createIdentity());
      while (consumer.getSubscriptionIds().isEmpty()) {
        Thread.sleep(1);
      }
      assertThat(consumer.getConnectedNodeIds()).hasSize(1);
    }
  }

  @Test
  void probeResponseShowsThatAnIdleNodeIsConnectedAgain() throws Exception {
    try (NoticeConsumer consumer = connectToSingleNode().consume("name", this::recordVersions)) {
      failStreams(3);
      var stream = cluster.consumers.takeExchange();
      stream.respond(createIdentity());
      while (consumer.getConnectedNodeIds().isEmpty()) {
        Thread.sleep(1);
      }
      assertThat(consumer.getConnectedNodeIds()).containsExactly(stream.nodeId());
    }
  }

  /** The handler takes batches from the queue while the I/O thread removes those of the stream. */
  @RepeatedTest(3)
  void streamThatEndsWithABacklogLosesNoNotice() throws Exception {
    int batchCount = 100_000;
    ConsumeResponse.Builder backlog = ConsumeResponse.newBuilder();
    IntStream.rangeClosed(1, batchCount)
        .forEach(version -> backlog.mergeFrom(createNotices(version, version)));
    AtomicBoolean isHandlerSlow = new AtomicBoolean(true);
    NoticeConsumer consumer =
        connectToSingleNode()
            .consume(
                "name",
                batch -> {
                  recordVersions(batch);
                  if (isHandlerSlow.get()) {
                    LockSupport.parkNanos(10_000);
                  }
                });
    var stream = cluster.consumers.takeExchange();
    stream.respond(backlog.build());
    stream.failStream(Status.UNAVAILABLE);

    var reopenedStream = cluster.consumers.takeExchange(exchange -> exchange.request().hasHello());
    isHandlerSlow.set(false);
    reopenedStream.respond(backlog.build());
    cluster.consumers.takeExchange(
        exchange -> exchange.request().getAcknowledgements(0).getVersion() == batchCount);
    consumer.close();
    assertThat(versions.stream().distinct().count()).isEqualTo(batchCount);
  }

  @Test
  void handlerExceptionStopsTheConsumerWithoutAcknowledgingItsBatch() throws Exception {
    NoticeConsumer consumer =
        connectToSingleNode()
            .consume("name", batch -> checkState(batch.getLastVersion() < 2, "test failure"));
    var stream = cluster.consumers.takeExchange();
    cluster.consumers.setHandler(
        exchange -> versions.add(exchange.request().getAcknowledgements(0).getVersion()));
    stream.respond(createNotices(1, 1));
    stream.respond(createNotices(2, 2));
    assertThatThrownBy(consumer.getTermination()::join).hasMessageContaining("test failure");
    assertThat(versions.take()).isEqualTo(1);
    assertThat(versions).isEmpty();
  }

  @Test
  void manualAcknowledgementCoversOnlyWhatTheCallerNames() throws Exception {
    try (NoticeConsumer consumer =
        connectToSingleNode().consumeWithManualAcknowledgement("name", this::recordVersions)) {
      var stream = cluster.consumers.takeExchange();
      stream.respond(createNotices(1, 2));
      // The filter skipped versions 3 to 9.
      stream.respond(createNotices(10, 9));
      assertThat(versions.take()).isEqualTo(1);
      consumer.acknowledge(0, 1);
      assertThat(takeAcknowledgedVersion()).isEqualTo(1);
      consumer.acknowledge(0, 2);
      assertThat(
              cluster
                  .consumers
                  .takeExchange(
                      exchange -> exchange.request().getAcknowledgements(0).getVersion() > 2)
                  .request()
                  .getAcknowledgements(0)
                  .getVersion())
          .isEqualTo(9);
    }
  }

  @Test
  void streamIsReopenedUntilAPermanentError() throws Exception {
    NoticeConsumer consumer = connectToSingleNode().consume("name", this::recordVersions);
    cluster.consumers.takeExchange().failStream(Status.UNAVAILABLE);
    cluster.consumers.takeExchange().failStream(Status.NOT_FOUND);
    assertThatThrownBy(consumer.getTermination()::join)
        .hasCauseInstanceOf(PermanentException.class);
  }

  @Test
  void streamToAnUnreachableNodeIsRelayed() throws Exception {
    cluster.unreachableIds.add(1);
    try (NoticeConsumer unused = connectClient().consume("name", this::recordVersions)) {
      cluster
          .consumers
          .takeExchange(exchange -> exchange.nodeId() == 1)
          .respond(createNotices(1, 1));
      assertThat(versions.take()).isEqualTo(1);
    }
  }

  @Test
  void streamMovesToARelayWhenItsConnectionFallsSilent() throws Exception {
    try (NoticeConsumer unused = connectClient().consume("name", this::recordVersions)) {
      cluster.consumers.takeExchange(exchange -> exchange.nodeId() == 0);
      cluster.unreachableIds.add(0);
      cluster
          .consumers
          .takeExchange(exchange -> exchange.nodeId() == 0)
          .respond(createNotices(1, 1));
      assertThat(versions.take()).isEqualTo(1);
    }
  }

  @Test
  void closingTheClientStopsTheConsumer() throws Exception {
    FactdClient client = connectClient();
    NoticeConsumer consumer = client.consume("name", this::recordVersions);
    cluster.consumers.takeExchange();
    client.close();
    assertThatThrownBy(consumer.getTermination()::join).hasMessageContaining("closed");
  }

  @Test
  void currentStateIsScannedAfterSubscribingAndBeforeNotices() throws Exception {
    cluster.subscribes.setHandler(
        exchange -> {
          versions.add(0L);
          completeCall(exchange, SubscribeResponse.getDefaultInstance());
        });
    cluster.scans.setHandler(
        exchange -> {
          long cursor = exchange.request().getCursor();
          ScanFactsResponse.Builder page =
              ScanFactsResponse.newBuilder().setNextCursor((cursor + 1) % 3);
          if (cursor != 1) {
            page.addFacts(
                ScannedFact.newBuilder()
                    .setResult(LookupResult.newBuilder().setVersion(cursor + 1)));
          }
          completeCall(exchange, page.build());
        });
    NoticeConsumer consumer =
        connectToSingleNode()
            .consumeFromCurrentState(
                "name",
                "",
                fact -> versions.add(fact.getResult().getVersion()),
                this::recordVersions);
    cluster.consumers.takeExchange().respond(createNotices(4, 4));
    assertThat(takeAcknowledgedVersion()).isEqualTo(4);
    consumer.close();
    assertThat(versions).containsExactly(0L, 1L, 3L, 4L);
  }

  @Test
  void scanContinuesAfterItsPageHasTimedOut() throws Exception {
    cluster.subscribes.setHandler(
        exchange -> completeCall(exchange, SubscribeResponse.getDefaultInstance()));
    FactdClient client = connectToSingleNode();
    // Longer than any call that a fake node answers at once.
    Duration timeout = Duration.ofSeconds(5);
    client.subscribe("name", "");
    try (NoticeConsumer consumer =
        client
            .withTimeout(timeout)
            .consumeFromCurrentState("name", "", fact -> versions.add(7L), this::recordVersions)) {
      cluster.scans.takeExchange();

      completeCall(
          cluster.scans.takeExchange(),
          ScanFactsResponse.newBuilder().addFacts(ScannedFact.getDefaultInstance()).build());

      assertThat(versions.take()).isEqualTo(7);
      assertThat(consumer.getTermination()).isNotDone();
    }
  }
}
