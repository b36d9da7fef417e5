package dev.factd.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.LookupRequest;
import dev.factd.protocol.LookupResponse;
import dev.factd.protocol.LookupResult;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LookupTest extends ClientTestBase {
  /** Answers in reverse order, with the key as the value and the node id as the version. */
  static void answerLookups(FakeEndpoint.Exchange<LookupRequest, LookupResponse> exchange) {
    LookupResponse.Builder response = LookupResponse.newBuilder();
    for (int index = exchange.request().getKeysCount() - 1; index >= 0; index--) {
      response.addResults(
          LookupResult.newBuilder()
              .setId(exchange.request().getFirstId() + index)
              .setStatus(FactStatus.FACT_STATUS_VALID)
              .setVersion(exchange.nodeId())
              .setValue(exchange.request().getKeysBytes(index)));
    }
    exchange.respond(response.build());
  }

  private static void refuseLookup(
      FakeEndpoint.Exchange<LookupRequest, LookupResponse> exchange, ErrorCode code) {
    LookupResponse.Builder response = LookupResponse.newBuilder();
    for (int index = 0; index < exchange.request().getKeysCount(); index++) {
      response.addResults(
          LookupResult.newBuilder()
              .setId(exchange.request().getFirstId() + index)
              .setErrorCode(code)
              .setMessage("test refusal"));
    }
    exchange.respond(response.build());
  }

  @Test
  void concurrentLookupsAreBatchedAndGetTheirOwnResults() {
    AtomicInteger maxKeyCount = new AtomicInteger();
    cluster.lookups.setHandler(
        exchange -> {
          maxKeyCount.accumulateAndGet(exchange.request().getKeysCount(), Math::max);
          answerLookups(exchange);
        });
    FactdClient client = connectClient();
    List<CompletableFuture<LookupResult>> futures =
        IntStream.range(0, 50_000)
            .parallel()
            .mapToObj(index -> client.async().lookup("key" + index))
            .toList();
    for (int index = 0; index < futures.size(); index++) {
      assertThat(futures.get(index).join().getValue().toStringUtf8()).isEqualTo("key" + index);
    }
    assertThat(maxKeyCount.get()).isGreaterThan(1);
  }

  @Test
  void refusedLookupReachesTheOnlyNodeThatAnswers() {
    FactdClient client = connectClient();
    for (int nodeId : List.of(0, 1, 2)) {
      cluster.lookups.setHandler(
          exchange -> {
            if (exchange.nodeId() == nodeId) {
              answerLookups(exchange);
            } else {
              refuseLookup(exchange, ErrorCode.ERROR_CODE_UNAVAILABLE);
            }
          });
      assertThat(client.lookup("key").getVersion()).isEqualTo(nodeId);
    }
  }

  @Test
  void lookupOnPartitionedNodeIsHedgedWithItsRemainingWait() throws Exception {
    var future =
        connectClient()
            .async()
            .lookup("key", LookupOptions.waitFor(Duration.ofMinutes(1)).withStaleValue());
    int firstId = cluster.lookups.takeExchange().nodeId();
    cluster.partitionedIds.add(firstId);
    var hedge = cluster.lookups.takeExchange(exchange -> exchange.nodeId() != firstId);
    assertThat(hedge.request().getWaitMs()).isBetween(1, 59_999);
    assertThat(hedge.request().getIncludeStaleValue()).isTrue();
    answerLookups(hedge);
    assertThat(future.get().getVersion()).isEqualTo(hedge.nodeId());
  }

  @Test
  void waitingLookupIsSentToEachNodeAtMostOnce() throws Exception {
    List<FakeEndpoint.Exchange<LookupRequest, LookupResponse>> attempts =
        new CopyOnWriteArrayList<>();
    cluster.lookups.setHandler(
        exchange -> {
          if (exchange.request().getWaitMs() > 0) {
            attempts.add(exchange);
          } else if (!cluster.partitionedIds.contains(exchange.nodeId())) {
            answerLookups(exchange);
          }
        });
    FactdClient client = connectClient();
    var future = client.async().lookup("key", LookupOptions.waitFor(Duration.ofMinutes(1)));
    int answeringId = (int) client.lookup("other").getVersion();
    for (int round = 0; round < 6; round++) {
      int partitionedId = answeringId;
      cluster.partitionedIds.add(partitionedId);
      answeringId = (int) client.lookup("other").getVersion();
      cluster.partitionedIds.remove(partitionedId);
    }
    assertThat(attempts)
        .extracting(FakeEndpoint.Exchange::nodeId)
        .hasSizeGreaterThan(1)
        .doesNotHaveDuplicates();
    answerLookups(attempts.get(0));
    assertThat(future.get().getVersion()).isEqualTo(attempts.get(0).nodeId());
  }

  @Test
  void lookupOnKilledNodeFailsOver() throws Exception {
    FactdClient client = connectClient();
    client.getNodeStatuses();
    var future = client.async().lookup("key");
    int firstId = cluster.lookups.takeExchange().nodeId();
    cluster.killNode(firstId);
    answerLookups(cluster.lookups.takeExchange(exchange -> exchange.nodeId() != firstId));
    assertThat(future.get().getVersion()).isNotEqualTo(firstId);
  }

  @Test
  void restartedNodeGetsNoLookupUntilItHasCompletedABarrier() throws Exception {
    Set<Integer> nodeIds = ConcurrentHashMap.newKeySet();
    cluster.lookups.setHandler(
        exchange -> {
          if (exchange.request().getKeys(0).equals("early")) {
            nodeIds.add(exchange.nodeId());
          }
          answerLookups(exchange);
        });
    FactdClient client = connectClient();
    waitUntilAllNodesAnswer(client);
    int nodeId = (int) client.lookup("key").getVersion();

    cluster.killNode(nodeId);
    cluster.partitionedIds.add(nodeId);
    cluster.restartNode(nodeId);
    waitUntilAllNodesAnswer(client);
    IntStream.range(0, 100).forEach(index -> client.lookup("early"));

    assertThat(nodeIds).doesNotContain(nodeId);
  }

  private static void waitUntilAllNodesAnswer(FactdClient client) throws InterruptedException {
    while (client.getNodeStatuses().stream().anyMatch(report -> report.status() == null)) {
      Thread.sleep(10);
    }
  }

  @Test
  void pinnedClientTimesOutOnItsNodeAndNamesTheRefusal() {
    Set<Integer> nodeIds = ConcurrentHashMap.newKeySet();
    cluster.lookups.setHandler(
        exchange -> {
          nodeIds.add(exchange.nodeId());
          refuseLookup(exchange, ErrorCode.ERROR_CODE_UNAVAILABLE);
        });
    FactdClient client = connectPinnedClient();
    client.getTopology();
    assertThatThrownBy(() -> client.withTimeout(Duration.ofSeconds(2)).lookup("key"))
        .isInstanceOf(RetryableException.class)
        .hasMessageContaining("test refusal");
    assertThat(nodeIds).containsExactly(0);
  }

  @Test
  void pinnedClientReconnectsAfterRestart() throws Exception {
    cluster.lookups.setHandler(LookupTest::answerLookups);
    FactdClient client = connectPinnedClient();
    client.lookup("key");
    cluster.killNode(0);
    var future = client.async().lookup("key");
    cluster.restartNode(0);
    assertThat(future.get().getStatus()).isEqualTo(FactStatus.FACT_STATUS_VALID);
  }

  @Test
  void lookupAllTakesMoreKeysThanThePendingLimit() {
    cluster.lookups.setHandler(LookupTest::answerLookups);
    List<String> keys = IntStream.range(0, 5_000).mapToObj(index -> "key" + index).toList();

    assertThat(connectClient(cluster.getOptions(0).withMaxPendingCount(200)).lookupAll(keys))
        .extracting(result -> result.getValue().toStringUtf8())
        .isEqualTo(keys);
  }

  @Test
  void unansweredWaitingLookupsDoNotHoldBackLaterOnes() throws Exception {
    FactdClient client = connectPinnedClient();
    for (int index = 0; index < 20; index++) {
      var unused =
          client.async().lookup("key" + index, LookupOptions.waitFor(Duration.ofMinutes(5)));
      LookupRequest request = cluster.lookups.takeExchange().request();
      assertThat(request.getKeysList()).containsExactly("key" + index);
      assertThat(request.getTimeoutMs()).isBetween(300_000, 320_001);
    }
  }

  @Test
  void lastingOverloadFailsNewLookupsAndStillRetriesEarlierOnes() throws Exception {
    cluster.lookups.setHandler(exchange -> refuseLookup(exchange, ErrorCode.ERROR_CODE_OVERLOADED));
    AsyncFactdClient client = connectClient().withTimeout(Duration.ofHours(1)).async();
    client.getTopology().join();
    var earlier = client.lookupAll(Collections.nCopies(10_000, "earlier"));

    CompletableFuture<Throwable> failure = new CompletableFuture<>();
    while (!failure.isDone()) {
      var unused = client.lookup("later").whenComplete((result, error) -> failure.complete(error));
      Thread.sleep(10);
    }
    cluster.lookups.setHandler(LookupTest::answerLookups);

    assertThat(failure.get())
        .isInstanceOf(RetryableException.class)
        .hasMessageContaining("test refusal");
    assertThat(earlier.get()).hasSize(10_000);
  }

  @Test
  void lookupsLeaveANodeWithASlowBarrier() {
    cluster.lookups.setHandler(LookupTest::answerLookups);
    FactdClient client = connectClient();
    int slowId = (int) client.lookup("key").getVersion();
    cluster.readDelays.put(slowId, Duration.ofMillis(500));

    assertLookupsLeaveNode(client, slowId);
  }

  private static void assertLookupsLeaveNode(FactdClient client, int slowId) {
    int consecutiveCount = 0;
    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(50).toNanos();
    while (consecutiveCount < 300 && System.nanoTime() - deadlineNanos < 0) {
      consecutiveCount = client.lookup("key").getVersion() == slowId ? 0 : consecutiveCount + 1;
    }

    assertThat(consecutiveCount).as("consecutive lookups on other nodes").isEqualTo(300);
  }

  @Test
  void lookupsLeaveANodeThatTheClusterReportsAsSlow() {
    cluster.lookups.setHandler(LookupTest::answerLookups);
    FactdClient client = connectClient();
    int slowId = (int) client.lookup("key").getVersion();
    cluster.slowIds = List.of(slowId);

    assertLookupsLeaveNode(client, slowId);
  }

  @Test
  void permanentRefusalIsReported() {
    cluster.lookups.setHandler(
        exchange -> refuseLookup(exchange, ErrorCode.ERROR_CODE_INVALID_ARGUMENT));
    assertThatThrownBy(() -> connectClient().lookup("key")).isInstanceOf(PermanentException.class);
  }

  @Test
  void invalidKeysAreRejected() {
    FactdClient client = connectClient();
    assertThatThrownBy(() -> client.lookup("")).hasMessageContaining("1 to 1024 bytes, got 0");
    assertThatThrownBy(() -> client.lookupAll(List.of("é".repeat(513))))
        .isInstanceOf(PermanentException.class)
        .hasMessageContaining("got 1026");
    assertThatThrownBy(() -> client.lookup("a" + (char) 0xd800))
        .hasMessageContaining("not valid Unicode");
  }

  @Test
  void fullQueueRefusesAndCloseFailsPendingLookups() throws Exception {
    FactdClient client = connectClient(cluster.getOptions(0).withMaxPendingCount(1));
    var future = client.async().lookup("first");
    cluster.lookups.takeExchange();
    client.getTopology();
    assertThatThrownBy(() -> client.lookup("second"))
        .isInstanceOf(RetryableException.class)
        .hasMessageContaining("maxPendingCount 1");
    client.close();
    assertThatThrownBy(future::join).hasMessageContaining("closed");
    assertThatThrownBy(client::getTopology).hasMessageContaining("closed");
    assertThatThrownBy(() -> client.lookup("third")).hasMessageContaining("closed");
  }

  @Test
  void blockingCallInCallbackThrowsInsteadOfDeadlocking() throws Exception {
    FactdClient client = connectClient();
    var future = client.async().lookup("key").thenApply(result -> client.lookup("other"));
    answerLookups(cluster.lookups.takeExchange());
    assertThatThrownBy(future::join).hasMessageContaining("would deadlock");
  }
}
