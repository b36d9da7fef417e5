package dev.factd.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.factd.protocol.ConsumeResponse;
import dev.factd.protocol.Definition;
import dev.factd.protocol.Limits;
import dev.factd.protocol.Notice;
import dev.factd.protocol.NoticeBatch;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Every call ends by its timeout, whatever the user's code does. */
class DeadlineTest extends ClientTestBase {
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(100);

  private final Semaphore blockedThreads = new Semaphore(0);
  private final CompletableFuture<Void> release = new CompletableFuture<>();

  private void blockThread() {
    blockedThreads.release();
    release.join();
  }

  private void blockIoThread(FactdClient client) throws InterruptedException {
    var unused = client.async().lookup("key").thenRun(this::blockThread);
    LookupTest.answerLookups(cluster.lookups.takeExchange());
    blockedThreads.acquire();
  }

  @AfterEach
  void releaseThreads() {
    release.complete(null);
  }

  @Test
  void everyKindOfCallTimesOutWhileACallbackBlocksTheIoThread() throws Exception {
    FactdClient client = connectPinnedClient();
    blockIoThread(client);
    FactdClient view = client.withTimeout(SHORT_TIMEOUT);
    Publisher publisher = view.createPublisher();
    var unused = publisher.publish("key", ByteString.EMPTY);

    for (Runnable call :
        List.<Runnable>of(
            () -> view.lookup("key"),
            () -> view.delete("key"),
            () -> view.get("key"),
            () -> view.define(Definition.newBuilder().setKey("key").build()),
            view::getNodeStatuses,
            publisher::flush)) {
      assertThatThrownBy(call::run)
          .isInstanceOf(RetryableException.class)
          .hasMessageContaining("timed out");
    }
  }

  @Test
  void writeThatTimedOutUnsentIsNeverSent() throws Exception {
    FactdClient client = connectPinnedClient();
    blockIoThread(client);
    assertThatThrownBy(() -> client.withTimeout(SHORT_TIMEOUT).delete("expired"))
        .isInstanceOf(RetryableException.class);

    var unused = client.async().delete("later");
    release.complete(null);

    assertThat(cluster.writes.takeExchange().request().getRequestsList())
        .extracting(request -> request.getChanges(0).getDeleteEvidence())
        .containsExactly("later");
  }

  @Test
  void blockingCallbackOfATimeoutDoesNotStopOtherTimeouts() throws Exception {
    AsyncFactdClient client = connectPinnedClient().withTimeout(SHORT_TIMEOUT).async();
    Thread testThread = Thread.currentThread();
    int lookupCount = 5;

    for (int index = 0; index < lookupCount; index++) {
      var unused =
          client
              .lookup("key")
              .whenComplete(
                  (result, error) -> {
                    blockedThreads.release();
                    if (!Thread.currentThread().equals(testThread)) {
                      release.join();
                    }
                  });
    }

    assertThat(blockedThreads.tryAcquire(lookupCount, 30, TimeUnit.SECONDS)).isTrue();
  }

  @Test
  void closingAConsumerDoesNotWaitForABlockedHandler() throws Exception {
    NoticeConsumer consumer =
        connectPinnedClient().withTimeout(SHORT_TIMEOUT).consume("name", batch -> blockThread());
    NoticeBatch.Builder batch =
        NoticeBatch.newBuilder().setLastVersion(1).addNotices(Notice.newBuilder().setVersion(1));
    cluster
        .consumers
        .takeExchange()
        .respond(ConsumeResponse.newBuilder().addBatches(batch).build());
    blockedThreads.acquire();

    consumer.close();

    assertThat(consumer.getTermination()).isNotDone();
  }

  @Test
  void oversizedRequestsAreRejectedUnsent() {
    FactdClient client = connectPinnedClient();
    String name = "n".repeat(Limits.MAX_MESSAGE_BYTES);
    ByteString parameters = ByteString.copyFrom(new byte[Limits.MAX_REQUEST_BYTES]);

    for (Runnable call :
        List.<Runnable>of(
            () -> client.subscribe(name, ""),
            () -> client.consume(name, batch -> {}),
            () -> client.scanEvidence(name).next(),
            () ->
                client.define(
                    Definition.newBuilder().setKey("key").setParameters(parameters).build()))) {
      assertThatThrownBy(call::run)
          .isInstanceOf(PermanentException.class)
          .hasMessageContaining("the limit is");
    }
  }
}
