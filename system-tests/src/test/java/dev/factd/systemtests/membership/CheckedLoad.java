package dev.factd.systemtests.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.factd.client.ClientOptions;
import dev.factd.client.FactdClient;
import dev.factd.client.LookupOptions;
import dev.factd.client.NoticeConsumer;
import dev.factd.protocol.Definition;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.LookupResult;
import dev.factd.worker.Worker;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * Changes a rate in a loop, on its own thread, and reads facts in every shard after each change. A
 * failed request, a VALID fact with another rate or a commit without a notice fails the test.
 */
final class CheckedLoad implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  private static final List<String> KEYS =
      IntStream.range(0, 200).mapToObj(index -> "quote/" + index).toList();

  private final FactdClient client;
  private final Worker worker;
  private final NoticeConsumer consumer;
  private final Set<String> expectedNotices = ConcurrentHashMap.newKeySet();
  private final Set<String> receivedNotices = ConcurrentHashMap.newKeySet();
  private final AtomicInteger roundCount = new AtomicInteger();
  private final CompletableFuture<Void> loop;
  private volatile boolean isClosing;

  CheckedLoad(List<String> endpoints) {
    ClientOptions options = ClientOptions.of(String.join(",", endpoints)).withTimeout(TIMEOUT);
    client = FactdClient.connect(options);
    client.subscribe("audit", "");
    consumer =
        client.consume(
            "audit",
            batch ->
                batch
                    .getNoticesList()
                    .forEach(
                        notice ->
                            receivedNotices.add(notice.getKey() + "@" + notice.getVersion())));
    client.put("rate", ByteString.copyFromUtf8("initial"));
    client.defineAll(
        KEYS.stream()
            .map(key -> Definition.newBuilder().setKey(key).setFunction("copy").build())
            .toList());
    worker =
        Worker.builder(options)
            .register("copy", context -> context.readEvidence("rate").orElseThrow())
            .start();
    loop = CompletableFuture.runAsync(this::runRounds, Thread.ofPlatform().daemon()::start);
    waitForNextRound();
  }

  FactdClient getClient() {
    return client;
  }

  /** Waits for a round that starts after this call. */
  void waitForNextRound() {
    int expectedCount = roundCount.get() + 2;
    await().atMost(TIMEOUT).until(() -> loop.isDone() || roundCount.get() >= expectedCount);
    loop.getNow(null);
  }

  private void runRounds() {
    while (!isClosing) {
      ByteString rate = ByteString.copyFromUtf8(Integer.toString(roundCount.get()));
      client.put("rate", rate);
      boolean isAllValid = false;
      while (!isAllValid && !isClosing) {
        isAllValid = checkFacts(rate);
      }
      roundCount.incrementAndGet();
    }
  }

  /** Returns whether all facts are VALID. */
  private boolean checkFacts(ByteString expectedRate) {
    List<LookupResult> results =
        client.lookupAll(KEYS, LookupOptions.waitFor(Duration.ofSeconds(1)));
    for (int index = 0; index < KEYS.size(); index++) {
      LookupResult result = results.get(index);
      if (result.getStatus() != FactStatus.FACT_STATUS_VALID) {
        assertThat(result.getStatus()).isEqualTo(FactStatus.FACT_STATUS_STALE);
        return false;
      }
      assertThat(result.getValue()).isEqualTo(expectedRate);
      expectedNotices.add(KEYS.get(index) + "@" + result.getVersion());
    }
    return true;
  }

  @Override
  public void close() {
    try (client;
        worker;
        consumer) {
      waitForNextRound();
      isClosing = true;
      loop.join();
      await().atMost(TIMEOUT).until(() -> receivedNotices.containsAll(expectedNotices));
    } finally {
      isClosing = true;
    }
  }
}
