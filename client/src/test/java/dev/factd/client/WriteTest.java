package dev.factd.client;

import static dev.factd.testsupport.HostStalls.repeatAfterStall;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.ErrorDetail;
import dev.factd.protocol.WriteId;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteRequests;
import dev.factd.protocol.WriteResponse;
import dev.factd.protocol.WriteResponses;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WriteTest extends ClientTestBase {
  private static final long FIRST_SEQUENCE = 1;
  private static final ByteString VALUE = ByteString.copyFromUtf8("value");

  private static WriteId getId(FakeEndpoint.Exchange<WriteRequests, WriteResponses> exchange) {
    return exchange.request().getRequests(0).getId();
  }

  static void respond(
      FakeEndpoint.Exchange<WriteRequests, WriteResponses> exchange,
      WriteResponse.Builder response) {
    WriteResponses.Builder responses = WriteResponses.newBuilder();
    exchange
        .request()
        .getRequestsList()
        .forEach(
            request -> responses.addResponses(response.setSequence(request.getId().getSequence())));
    exchange.respond(responses.build());
  }

  static WriteResponse.Builder createOutcome(WriteOutcome outcome) {
    return WriteResponse.newBuilder().setOutcome(outcome).setRevision(500);
  }

  static WriteResponse.Builder createError(ErrorCode code) {
    return WriteResponse.newBuilder()
        .setError(ErrorDetail.newBuilder().setCode(code).setMessage("test error"));
  }

  @Test
  void writeOnKilledNodeIsRetriedWithTheSameId() throws Exception {
    var future = connectClient().async().put("key", VALUE);
    var first = cluster.writes.takeExchange();
    assertThat(getId(first).getBaseRevision()).isEqualTo(100);
    cluster.revision = 200;
    cluster.killNode(first.nodeId());
    var retry = cluster.writes.takeExchange(exchange -> exchange.nodeId() != first.nodeId());
    assertThat(retry.request().getRequestsList()).isEqualTo(first.request().getRequestsList());
    respond(retry, createOutcome(WriteOutcome.WRITE_OUTCOME_APPLIED));
    assertThat(future.get().getRevision()).isEqualTo(500);
  }

  @Test
  void writeOnPartitionedLeaderMovesToTheNewLeader() throws Exception {
    var future = connectClient().async().put("key", VALUE);
    var first = cluster.writes.takeExchange();
    cluster.partitionedIds.add(first.nodeId());
    cluster.leaderId = (first.nodeId() + 1) % 3;
    var retry = cluster.writes.takeExchange(exchange -> exchange.nodeId() == cluster.leaderId);
    assertThat(getId(retry)).isEqualTo(getId(first));
    respond(retry, createOutcome(WriteOutcome.WRITE_OUTCOME_CONDITION_FAILED));
    assertThat(future.get().getOutcome()).isEqualTo(WriteOutcome.WRITE_OUTCOME_CONDITION_FAILED);
  }

  @Test
  void lastingOverloadDoesNotShedAWriteThatMayBeApplied() throws Exception {
    Set<String> attemptedKeys = ConcurrentHashMap.newKeySet();
    cluster.writes.setHandler(
        exchange -> {
          WriteResponses.Builder responses = WriteResponses.newBuilder();
          for (WriteRequest request : exchange.request().getRequestsList()) {
            long sequence = request.getId().getSequence();
            String key = request.getChanges(0).getPut().getKey();
            boolean isUnknown = key.startsWith("unknown") && attemptedKeys.add(key);
            responses.addResponses(
                createError(
                        isUnknown
                            ? ErrorCode.ERROR_CODE_OUTCOME_UNKNOWN
                            : ErrorCode.ERROR_CODE_OVERLOADED)
                    .setSequence(sequence));
          }
          exchange.respond(responses.build());
        });
    AsyncFactdClient client = connectPinnedClient().withTimeout(Duration.ofHours(1)).async();
    List<CompletableFuture<WriteResponse>> unknownWrites = new ArrayList<>();
    CountDownLatch shedWrites = new CountDownLatch(30);

    while (!shedWrites.await(10, TimeUnit.MILLISECONDS)) {
      unknownWrites.add(client.put("unknown" + unknownWrites.size(), VALUE));
      var unused =
          client.put("refused", VALUE).whenComplete((response, error) -> shedWrites.countDown());
    }
    cluster.writes.setHandler(
        exchange -> respond(exchange, createOutcome(WriteOutcome.WRITE_OUTCOME_APPLIED)));

    assertThat(attemptedKeys).isNotEmpty();
    for (int index = 0; index < unknownWrites.size(); index++) {
      Throwable failure = unknownWrites.get(index).handle((response, error) -> error).get();
      if (failure != null) {
        // A write may be shed only before its first attempt.
        assertThat(failure).isInstanceOf(RetryableException.class);
        assertThat(attemptedKeys).doesNotContain("unknown" + index);
      }
    }
  }

  @Test
  void expiredFirstAttemptIsReissuedWithNewId() throws Exception {
    var future = connectPinnedClient().async().put("key", VALUE);
    var first = cluster.writes.takeExchange();
    respond(first, createOutcome(WriteOutcome.WRITE_OUTCOME_HISTORY_EXPIRED));
    var second = cluster.writes.takeExchange();
    assertThat(getId(second).getSequence()).isGreaterThan(getId(first).getSequence());
    assertThat(getId(second).getBaseRevision()).isEqualTo(500);
    respond(second, createOutcome(WriteOutcome.WRITE_OUTCOME_APPLIED));
    assertThat(future.get().getOutcome()).isEqualTo(WriteOutcome.WRITE_OUTCOME_APPLIED);
  }

  @Test
  void expiredWriteIsNotReissuedOverALaterWrite() throws Exception {
    AsyncFactdClient client = connectPinnedClient().async();
    var future = client.put("key", VALUE);
    var first = cluster.writes.takeExchange();
    var laterFuture = client.put("key", ByteString.EMPTY);
    respond(cluster.writes.takeExchange(), createOutcome(WriteOutcome.WRITE_OUTCOME_APPLIED));
    laterFuture.get();
    respond(first, createOutcome(WriteOutcome.WRITE_OUTCOME_HISTORY_EXPIRED));
    assertThatThrownBy(future::join).hasCauseInstanceOf(RetryableException.class);
  }

  @Test
  void noDefiniteFailureFollowsAnUnknownAttempt() throws Exception {
    AsyncFactdClient client = connectPinnedClient().async();
    for (WriteResponse.Builder failure :
        List.of(
            createOutcome(WriteOutcome.WRITE_OUTCOME_HISTORY_EXPIRED),
            createOutcome(WriteOutcome.WRITE_OUTCOME_HASH_COLLISION),
            createError(ErrorCode.ERROR_CODE_INVALID_ARGUMENT))) {
      var future = client.put("key", VALUE);
      respond(cluster.writes.takeExchange(), createError(ErrorCode.ERROR_CODE_OUTCOME_UNKNOWN));
      respond(cluster.writes.takeExchange(), failure);
      assertThatThrownBy(future::join).hasCauseInstanceOf(UnknownOutcomeException.class);
    }
  }

  @Test
  void definiteFailureFollowsARefusedAttempt() throws Exception {
    var future = connectPinnedClient().async().put("key", VALUE);
    respond(cluster.writes.takeExchange(), createError(ErrorCode.ERROR_CODE_UNAVAILABLE));
    respond(cluster.writes.takeExchange(), createError(ErrorCode.ERROR_CODE_INVALID_ARGUMENT));
    assertThatThrownBy(future::join).hasCauseInstanceOf(PermanentException.class);
  }

  @Test
  void slowRefusalIsNotRetriedIntoAnUnknownOutcome() throws Exception {
    FactdClient client = connectPinnedClient();
    client.getTopology();
    // The client reads the refusal 10 s before its timeout, unless the host stalls.
    repeatAfterStall(
        Duration.ofSeconds(5),
        () -> {
          var future = client.withTimeout(Duration.ofSeconds(15)).async().put("key", VALUE);
          var attempt = cluster.writes.takeExchange();
          // A refusal after a third of the timeout is the earliest that makes a retry futile.
          Thread.sleep(5000);
          respond(attempt, createError(ErrorCode.ERROR_CODE_UNAVAILABLE));
          return catchThrowable(future::join);
        },
        error -> assertThat(error).hasCauseInstanceOf(RetryableException.class));
  }

  @Test
  void unsentWriteIsRetryable() throws Exception {
    cluster.killNode(0);
    assertThatThrownBy(() -> connectClient().withTimeout(Duration.ofMillis(200)).put("key", VALUE))
        .isInstanceOf(RetryableException.class)
        .hasMessageContaining("127.0.0.1");
  }

  @Test
  void overlapIsSetOnlyAfterAnUnacknowledgedWriteToTheKey() throws Exception {
    FactdClient client = connectPinnedClient();
    var acknowledged = client.async().put("key", VALUE);
    respond(cluster.writes.takeExchange(), createOutcome(WriteOutcome.WRITE_OUTCOME_APPLIED));
    acknowledged.get();
    var abandoned = client.withTimeout(Duration.ofMillis(300)).async().put("key", VALUE);
    assertThat(getId(cluster.writes.takeExchange()).getOverlapsEarlierWrite()).isFalse();
    assertThatThrownBy(abandoned::join).hasCauseInstanceOf(UnknownOutcomeException.class);
    var unused = client.async().delete("key");
    assertThat(getId(cluster.writes.takeExchange()).getOverlapsEarlierWrite()).isTrue();
    unused = client.async().put("other", VALUE);
    assertThat(getId(cluster.writes.takeExchange()).getOverlapsEarlierWrite()).isFalse();
    unused = client.async().put("other", VALUE);
    assertThat(getId(cluster.writes.takeExchange()).getOverlapsEarlierWrite()).isTrue();
  }

  /** Otherwise its condition would miss the put, and the server would drop the put as older. */
  @Test
  void compareAndSetDoesNotOvertakeARetriedPutOfItsKey() throws Exception {
    AsyncFactdClient client = connectPinnedClient().async();
    var unused = client.put("key", VALUE);
    var put = cluster.writes.takeExchange();
    unused = client.compareAndSet("key", 0, VALUE);
    WriteRequest compareAndSet = cluster.writes.takeExchange().request().getRequests(0);
    respond(put, createError(ErrorCode.ERROR_CODE_UNAVAILABLE));

    var retry = cluster.writes.takeExchange();
    assertThat(retry.request().getRequestsList()).isEqualTo(put.request().getRequestsList());
    assertThat(compareAndSet.getPreviousSequencesList())
        .containsExactly(getId(retry).getSequence());
  }

  @Test
  void oversizedWriteIsRejected() {
    assertThatThrownBy(() -> connectClient().put("key", ByteString.copyFrom(new byte[9 << 20])))
        .isInstanceOf(PermanentException.class)
        .hasMessageContaining("the limit is 8388608");
  }

  @Test
  void publisherSendsTheLatestValueWhileEarlierOnesAreHeld() throws Exception {
    Publisher publisher = connectPinnedClient().createPublisher();
    List<CompletableFuture<WriteResponse>> futures =
        IntStream.rangeClosed(1, 10_000)
            .mapToObj(number -> publisher.publish("rate", ByteString.copyFromUtf8("" + number)))
            .toList();
    List<FakeEndpoint.Exchange<WriteRequests, WriteResponses>> held = new ArrayList<>();
    // Writes that waited for the first topology may be sent after later ones. The server orders a
    // client's overlapping writes by sequence.
    TreeMap<Long, Integer> valuesBySequence = new TreeMap<>();
    while (!valuesBySequence.containsValue(10_000)
        || valuesBySequence.size() < valuesBySequence.lastKey() - FIRST_SEQUENCE + 1) {
      var exchange = cluster.writes.takeExchange();
      held.add(exchange);
      for (WriteRequest request : exchange.request().getRequestsList()) {
        long sequence = request.getId().getSequence();
        assertThat(request.getId().getOverlapsEarlierWrite()).isEqualTo(sequence > FIRST_SEQUENCE);
        String value = request.getChanges(0).getPut().getValue().toStringUtf8();
        valuesBySequence.put(sequence, Integer.valueOf(value));
      }
    }
    assertThat(List.copyOf(valuesBySequence.values())).isSorted().hasSizeLessThan(10_000);
    held.forEach(exchange -> respond(exchange, createOutcome(WriteOutcome.WRITE_OUTCOME_APPLIED)));
    publisher.flush();
    assertThat(futures)
        .allSatisfy(future -> assertThat(future.join().getRevision()).isEqualTo(500));
  }

  @Test
  void publisherFlushReportsAValueThatThePendingLimitRefused() throws Exception {
    Publisher publisher =
        connectClient(cluster.getOptions(0).withPinned(true).withMaxPendingCount(1))
            .createPublisher();
    var unused = publisher.publish("rate", VALUE);
    assertThat(publisher.publish("fee", VALUE)).isCompletedExceptionally();
    respond(cluster.writes.takeExchange(), createOutcome(WriteOutcome.WRITE_OUTCOME_APPLIED));
    assertThatThrownBy(publisher::flush).hasMessageContaining("maxPendingCount");
  }

  @Test
  void publisherFlushReportsAnUnknownOutcomeInsteadOfAnEarlierRefusal() throws Exception {
    FactdClient client = connectPinnedClient();
    Publisher publisher = client.createPublisher();
    assertThat(publisher.publish("k".repeat(2000), VALUE)).isCompletedExceptionally();
    var unused = publisher.publish("rate", VALUE);
    cluster.writes.takeExchange();

    client.closeWithoutFlush();

    assertThatThrownBy(publisher::flush).isInstanceOf(UnknownOutcomeException.class);
  }

  @Test
  void everyConcurrentFlushReportsTheFailure() throws Exception {
    Publisher publisher = connectPinnedClient().createPublisher();
    var unused = publisher.publish("rate", VALUE);
    var exchange = cluster.writes.takeExchange();
    List<FutureTask<?>> flushes =
        List.of(new FutureTask<>(publisher::flush, true), new FutureTask<>(publisher::flush, true));
    for (FutureTask<?> flush : flushes) {
      Thread thread = new Thread(flush);
      thread.start();
      while (thread.isAlive() && thread.getState() != Thread.State.WAITING) {
        Thread.sleep(1);
      }
    }

    respond(exchange, createError(ErrorCode.ERROR_CODE_INVALID_ARGUMENT));

    for (FutureTask<?> flush : flushes) {
      assertThatThrownBy(flush::get).hasCauseInstanceOf(PermanentException.class);
    }
    // This thread has published the value.
    assertThatThrownBy(publisher::flush).isInstanceOf(PermanentException.class);
    publisher.flush();
  }

  @Test
  void closeReportsAFailureThatAnotherThreadsFlushHasThrown() throws Exception {
    FactdClient client = connectPinnedClient();
    Publisher publisher = client.createPublisher();
    var unused = publisher.publish("rate", VALUE);
    respond(cluster.writes.takeExchange(), createError(ErrorCode.ERROR_CODE_INVALID_ARGUMENT));
    FutureTask<?> flush = new FutureTask<>(publisher::flush, true);
    new Thread(flush).start();
    assertThatThrownBy(flush::get).hasCauseInstanceOf(PermanentException.class);

    assertThatThrownBy(client::close).isInstanceOf(PermanentException.class);
  }

  @Test
  void publishedValuesAndOtherWritesOfAKeyKeepTheOrderOfTheCalls() {
    Map<Long, Integer> valuesBySequence = new ConcurrentSkipListMap<>();
    cluster.writes.setHandler(
        exchange -> {
          for (WriteRequest request : exchange.request().getRequestsList()) {
            String value = request.getChanges(0).getPut().getValue().toStringUtf8();
            valuesBySequence.put(request.getId().getSequence(), Integer.valueOf(value));
          }
          respond(exchange, createOutcome(WriteOutcome.WRITE_OUTCOME_APPLIED));
        });
    FactdClient client = connectPinnedClient();
    List<BiFunction<String, ByteString, CompletableFuture<WriteResponse>>> writers =
        List.of(
            client.createPublisher()::publish,
            client.withTimeout(Duration.ofSeconds(30)).createPublisher()::publish,
            client.async()::put);
    Random random = new Random(1);

    IntStream.range(0, 3000)
        .mapToObj(
            number ->
                writers
                    .get(random.nextInt(writers.size()))
                    .apply("rate", ByteString.copyFromUtf8("" + number)))
        .toList()
        .forEach(CompletableFuture::join);

    assertThat(List.copyOf(valuesBySequence.values())).isSorted().endsWith(2999);
  }

  @Test
  void publisherFlushReportsAnEarlierFailure() {
    cluster.writes.setHandler(
        exchange -> respond(exchange, createError(ErrorCode.ERROR_CODE_INVALID_ARGUMENT)));
    Publisher publisher = connectPinnedClient().createPublisher();
    assertThatThrownBy(publisher.publish("rate", VALUE)::join).hasMessageContaining("test error");
    assertThatThrownBy(publisher::flush).isInstanceOf(PermanentException.class);
  }
}
