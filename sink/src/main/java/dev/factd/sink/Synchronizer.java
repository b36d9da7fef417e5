package dev.factd.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.factd.client.FactdClient;
import dev.factd.client.RetryableException;
import dev.factd.protocol.ScanFactsRequest;
import dev.factd.protocol.ScanFactsResponse;
import dev.factd.protocol.ScannedFact;
import dev.factd.protocol.ShardMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes a topic equal to the facts as of the subscription's cursor. Use it once. */
final class Synchronizer {
  private static final Logger LOGGER = LoggerFactory.getLogger(Synchronizer.class);
  private static final int MAX_PAGE_CALL_COUNT = 8;
  private static final long PAGE_POLL_MILLIS = 100;
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private record PageCall(
      ScanFactsRequest request, CompletableFuture<ScanFactsResponse> response) {}

  private final SinkOptions options;
  private final TopicWriter writer;
  private final FactRecords records;
  private final HealthCheck health;
  // The keys that have a value or will get a notice.
  private final LongOpenHashSet liveKeyHashes = new LongOpenHashSet();

  Synchronizer(SinkOptions options, TopicWriter writer, FactRecords records, HealthCheck health) {
    this.health = health;
    this.options = options;
    this.writer = writer;
    this.records = records;
  }

  /** Acknowledge nothing meanwhile: a fact whose notice is pending is left to that notice. */
  void publishFacts(FactdClient client) throws InterruptedException {
    Queue<ScanFactsRequest> waitingRequests = new ArrayDeque<>();
    int foundingCount = ShardMap.of(client.getTopology()).foundingCount();
    for (int shard = 0; shard < foundingCount; shard++) {
      waitingRequests.add(
          ScanFactsRequest.newBuilder()
              .setShard(shard)
              .setPrefix(options.prefix())
              .setSubscription(options.subscription())
              .build());
    }
    Queue<PageCall> calls = new ArrayDeque<>();
    while (!waitingRequests.isEmpty() || !calls.isEmpty()) {
      while (!waitingRequests.isEmpty() && calls.size() < MAX_PAGE_CALL_COUNT) {
        ScanFactsRequest request = waitingRequests.remove();
        calls.add(new PageCall(request, client.async().scanFacts(request)));
      }
      health.checkIfDue();
      PageCall call = calls.remove();
      ScanFactsResponse page = awaitPage(call);
      if (page == null) {
        waitingRequests.add(call.request());
        continue;
      }
      if (page.getNextCursor() != 0) {
        waitingRequests.add(call.request().toBuilder().setCursor(page.getNextCursor()).build());
      }
      for (ScannedFact fact : page.getFactsList()) {
        publishFact(fact);
      }
    }
    writer.commitTransaction();
  }

  /** Sends a tombstone for each other key with the prefix whose last record may have a value. */
  void deleteOtherKeys(TopicScanner scanner) throws InterruptedException {
    Set<String> otherKeys = new HashSet<>();
    TopicScanner.Visitor visitor =
        record -> {
          if (record.key() == null || liveKeyHashes.contains(hashKey(record.key()))) {
            return;
          }
          String key = new String(record.key(), UTF_8);
          if (record.value() == null) {
            otherKeys.remove(key);
          } else if (key.startsWith(options.prefix())) {
            otherKeys.add(key);
          }
        };
    // Another producer's open transaction hides the committed records after it. There, a tombstone
    // may have been aborted, whereas an aborted value only causes a needless tombstone.
    scanner.visitAllRecords(
        visitor,
        record -> {
          if (record.value() != null) {
            visitor.visitRecord(record);
          }
        });
    for (String key : otherKeys) {
      writer.addTombstone(records, key.getBytes(UTF_8));
      commitIfFull();
    }
    LOGGER.info(
        "Topic {} has the current state: {} facts, {} tombstones",
        options.topic(),
        liveKeyHashes.size(),
        otherKeys.size());
  }

  /** Returns null during an outage, so that after a short one a long scan repeats only a page. */
  private @Nullable ScanFactsResponse awaitPage(PageCall call) throws InterruptedException {
    try {
      while (true) {
        try {
          return call.response().get(PAGE_POLL_MILLIS, TimeUnit.MILLISECONDS);
        } catch (TimeoutException _) {
          health.checkIfDue();
        }
      }
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RetryableException cause) {
        LOGGER.warn("The scan waits for factd: {}", cause.getMessage());
        Thread.sleep(RETRY_DELAY);
        return null;
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    }
  }

  private void publishFact(ScannedFact fact) throws InterruptedException {
    byte[] key = fact.getDefinition().getKeyBytes().toByteArray();
    if (fact.hasCommit() || fact.getHasPendingNotice()) {
      liveKeyHashes.add(hashKey(key));
    }
    if (fact.hasCommit()) {
      writer.addNotice(records, key, FactRecords.markChanged(FactRecords.parseCommit(fact)));
      commitIfFull();
    }
  }

  private void commitIfFull() throws InterruptedException {
    if (writer.isTransactionFull()) {
      writer.commitTransaction();
    }
  }

  private static long hashKey(byte[] key) {
    return Hashing.farmHashFingerprint64().hashBytes(key).asLong();
  }
}
