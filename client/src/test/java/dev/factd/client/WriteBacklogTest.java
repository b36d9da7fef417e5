package dev.factd.client;

import static dev.factd.client.WriteTest.createOutcome;
import static dev.factd.client.WriteTest.respond;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteRequests;
import dev.factd.protocol.WriteResponse;
import dev.factd.protocol.WriteResponses;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Writes that are made faster than the link or the cluster takes them. */
class WriteBacklogTest extends ClientTestBase {
  private static final int VALUE_BYTES = 100_000;
  private static final int VALUE_COUNT = 30;

  private final CompletableFuture<Void> release = new CompletableFuture<>();
  private final Map<Long, Integer> indexesBySequence = new ConcurrentSkipListMap<>();

  private static ByteString createValue(int index, int byteCount) {
    return ByteString.copyFromUtf8(index + " ".repeat(byteCount));
  }

  private static int parseIndex(WriteRequest request) {
    return Integer.parseInt(request.getChanges(0).getPut().getValue().toStringUtf8().strip());
  }

  /** The pauses exceed the send interval, so only a backlog makes one value replace another. */
  private static void publishFeed(Publisher publisher, int byteCount) throws InterruptedException {
    for (int index = 0; index < VALUE_COUNT; index++) {
      var unused = publisher.publish("rate", createValue(index, byteCount));
      Thread.sleep(15);
    }
  }

  private FactdClient connectWithoutTimeout(int maxPendingCount) {
    return connectClient(
            cluster.getOptions(0).withPinned(true).withMaxPendingCount(maxPendingCount))
        .withTimeout(Duration.ofHours(1));
  }

  private void applyWrites(FakeEndpoint.Exchange<WriteRequests, WriteResponses> exchange) {
    for (WriteRequest request : exchange.request().getRequestsList()) {
      indexesBySequence.put(request.getId().getSequence(), parseIndex(request));
    }
    respond(exchange, createOutcome(WriteOutcome.WRITE_OUTCOME_APPLIED));
  }

  /** Until the release, the node reads nothing after the first write, and so answers no probe. */
  private void stallLink() {
    cluster.writes.setHandler(
        exchange -> {
          release.join();
          applyWrites(exchange);
        });
  }

  /** Until the release, the node reads the writes and answers only probes. */
  private void holdWrites() {
    cluster.writes.setHandler(
        exchange -> {
          var unused = release.thenRun(() -> applyWrites(exchange));
        });
  }

  private List<Integer> listIndexes() {
    return List.copyOf(indexesBySequence.values());
  }

  @AfterEach
  void releaseNode() {
    release.complete(null);
  }

  @Test
  void valuesAreReplacedWhileTheLinkIsBehind() throws Exception {
    stallLink();
    FactdClient client = connectWithoutTimeout(1000);
    Publisher publisher = client.createPublisher();

    publishFeed(publisher, VALUE_BYTES);
    release.complete(null);
    publisher.flush();

    // Three values fill the backlog.
    assertThat(listIndexes()).isSorted().endsWith(VALUE_COUNT - 1).hasSizeLessThanOrEqualTo(4);
  }

  @Test
  void waitingValuePrecedesALaterWriteOfItsKey() throws Exception {
    stallLink();
    FactdClient client = connectWithoutTimeout(1000);
    Publisher publisher = client.createPublisher();
    publishFeed(publisher, VALUE_BYTES);

    var put = client.async().put("rate", createValue(100, 0));
    var unused = publisher.publish("rate", createValue(101, 0));
    release.complete(null);
    publisher.flush();
    put.get();

    assertThat(listIndexes()).isSorted().endsWith(VALUE_COUNT - 1, 100, 101);
  }

  @Test
  void replacementOfAWaitingValueDoesNotExtendAFlush() throws Exception {
    holdWrites();
    FactdClient client = connectWithoutTimeout(2);
    // This value fills the backlog, and has no timeout, so the next values of its key wait.
    var unused = client.createPublisher().publish("rate", createValue(0, 0));
    Publisher publisher = client.withTimeout(Duration.ofMillis(500)).createPublisher();
    unused = publisher.publish("rate", createValue(1, 0));

    CompletableFuture<Void> flush =
        CompletableFuture.runAsync(publisher::flush).orTimeout(30, TimeUnit.SECONDS);
    while (!flush.isDone()) {
      unused = publisher.publish("rate", createValue(2, 0));
      Thread.sleep(1);
    }

    assertThatThrownBy(flush::join).hasCauseInstanceOf(FactdException.class);
  }

  @Test
  void supersededValuesLeaveRoomForTheLast() throws Exception {
    holdWrites();
    Publisher publisher = connectWithoutTimeout(8).createPublisher();

    publishFeed(publisher, 0);
    release.complete(null);
    publisher.flush();

    assertThat(listIndexes()).isSorted().endsWith(VALUE_COUNT - 1).hasSizeLessThanOrEqualTo(5);
  }

  @Test
  void keyWhoseValueWasRefusedDelaysNoOtherKey() throws Exception {
    FactdClient client = connectWithoutTimeout(10);
    Publisher publisher = client.createPublisher();
    for (int index = 0; index < 5; index++) {
      var unused = client.async().put("held/" + index, createValue(0, 0));
    }
    // Another timeout gives this value its own message.
    var unused =
        client
            .withTimeout(Duration.ofMinutes(1))
            .createPublisher()
            .publish("rate", createValue(4, 0));
    var refused = cluster.writes.takeExchange(exchange -> hasIndex(exchange, 4));
    unused = publisher.publish("rate", createValue(1, 0));
    respond(refused, WriteTest.createError(ErrorCode.ERROR_CODE_INVALID_ARGUMENT));
    cluster.writes.takeExchange(exchange -> hasIndex(exchange, 1));

    unused = publisher.publish("fee", createValue(2, 0));
    unused = client.async().put("marker", createValue(3, 0));

    var next =
        cluster.writes.takeExchange(exchange -> hasIndex(exchange, 2) || hasIndex(exchange, 3));
    assertThat(hasIndex(next, 2)).isTrue();
  }

  @Test
  void keyKeepsItsQueuePositionWhenItsValueTimesOutUnsent() {
    List<Integer> receivedIndexes = new CopyOnWriteArrayList<>();
    cluster.writes.setHandler(
        exchange -> {
          release.join();
          exchange
              .request()
              .getRequestsList()
              .forEach(write -> receivedIndexes.add(parseIndex(write)));
          applyWrites(exchange);
        });
    FactdClient client = connectWithoutTimeout(1000);
    Publisher publisher = client.createPublisher();
    for (int index = 0; index < VALUE_COUNT; index++) {
      var unused = publisher.publish("key" + index, createValue(index, 1_000_000));
    }
    Publisher expiringPublisher = client.withTimeout(Duration.ofMillis(200)).createPublisher();
    var expired = expiringPublisher.publish("rate", createValue(100, 0));
    var unused = publisher.publish("fee", createValue(101, 0));
    unused = publisher.publish("rate", createValue(102, 0));
    assertThatThrownBy(expired::join).hasCauseInstanceOf(FactdException.class);
    // This write submits the key's value at once, and the round trip follows both on the I/O
    // thread.
    unused = client.async().put("rate", createValue(103, 0));
    client.getTopology();

    release.complete(null);
    publisher.flush();

    assertThat(receivedIndexes).containsSubsequence(102, 101);
  }

  private static boolean hasIndex(
      FakeEndpoint.Exchange<WriteRequests, WriteResponses> exchange, int index) {
    return exchange.request().getRequestsList().stream()
        .anyMatch(request -> parseIndex(request) == index);
  }

  @Test
  void heldValuesDoNotDelayTheNext() throws Exception {
    Publisher publisher = connectWithoutTimeout(1000).createPublisher();
    for (int index = 0; index < VALUE_COUNT; index++) {
      int expectedIndex = index;
      assertThat(publisher.publish("rate", createValue(index, VALUE_BYTES))).isNotDone();
      cluster.writes.takeExchange(
          exchange ->
              exchange.request().getRequestsList().stream()
                  .anyMatch(request -> parseIndex(request) == expectedIndex));
    }
  }

  @Test
  void writesThatTimeOutBehindAFullConnectionAreNeverSent() throws Exception {
    stallLink();
    FactdClient client = connectWithoutTimeout(1000);
    client.getTopology();
    List<CompletableFuture<WriteResponse>> writes = new ArrayList<>();
    for (int index = 0; index < VALUE_COUNT; index++) {
      // Different timeouts give each write its own attempt.
      AsyncFactdClient view = client.withTimeout(Duration.ofMillis(1000 + index)).async();
      writes.add(view.put("key" + index, createValue(index, 1_000_000)));
    }
    List<Throwable> errors =
        writes.stream().map(write -> write.handle((response, error) -> error).join()).toList();

    release.complete(null);
    client.put("last", createValue(VALUE_COUNT, 0));

    // Flow control passes at most 8 MiB to the node.
    assertThat(errors.get(VALUE_COUNT - 1)).isInstanceOf(RetryableException.class);
    assertThat(listIndexes()).doesNotContain(VALUE_COUNT - 1).endsWith(VALUE_COUNT);
  }
}
