package dev.factd.systemtests.scenarios;

import static dev.factd.protocol.FactStatus.FACT_STATUS_STALE;
import static dev.factd.protocol.ResultKind.RESULT_KIND_COMMIT;
import static dev.factd.systemtests.scenarios.Fixtures.TIMEOUT;
import static dev.factd.systemtests.scenarios.Fixtures.copyEvidence;
import static dev.factd.systemtests.scenarios.Fixtures.createDefinitions;
import static dev.factd.systemtests.scenarios.Fixtures.createKeys;
import static dev.factd.systemtests.scenarios.Fixtures.encodeNumber;
import static dev.factd.systemtests.scenarios.Fixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.factd.client.FactdClient;
import dev.factd.client.LookupOptions;
import dev.factd.client.NoticeConsumer;
import dev.factd.client.NoticeHandler;
import dev.factd.launcher.LocalNode;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.Notice;
import dev.factd.protocol.NoticeBatch;
import dev.factd.protocol.ShardStatus;
import dev.factd.worker.Attempt;
import dev.factd.worker.Worker;
import java.io.EOFException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;

/** Slow commits, restarts, compaction and the quota lose no notice (P4). */
class OutboxTest {
  /** Long keys make large notices. */
  private static final String LONG_PREFIX = "quote/" + "x".repeat(1000) + "/";

  @ConcurrentTest
  void cursorSkipsNoSlowCommit(@TempDir Path directory) throws Exception {
    List<String> keys = createKeys("quote/", 10_000);
    NoticeRecorder notices = new NoticeRecorder();
    Queue<Attempt> commits = new ConcurrentLinkedQueue<>();
    List<Worker> workers = new ArrayList<>();
    try (TestCluster cluster = TestCluster.start(directory, 3, "--shards", "2");
        FaultProxy proxy = new FaultProxy(cluster)) {
      FactdClient client = cluster.getClient();
      client.subscribe("quotes", "quote/");
      client.put("rate", encodeNumber(1));
      proxy.delayResults(
          result -> result.getKind() == RESULT_KIND_COMMIT && result.getCounter() % 250 == 0,
          Duration.ofSeconds(5));
      try {
        for (int index = 0; index < 50; index++) {
          workers.add(startWorker(proxy, commits));
        }
        client.defineAll(createDefinitions(keys.subList(0, 5000), "quote"));
        consumeAndDisconnect(cluster, notices, 1000);
        consumeAndDisconnect(cluster, notices, 2500);
        client.defineAll(createDefinitions(keys.subList(5000, 10_000), "quote"));
        cluster.getShardLeader(keys.getFirst()).restart();
        for (int noticeCount : List.of(4000, 6000, 8000)) {
          consumeAndDisconnect(cluster, notices, noticeCount);
        }
        try (NoticeConsumer _ = client.consume("quotes", notices)) {
          notices.waitForVersions(cluster.waitForValues(keys, 1));
        }
      } finally {
        workers.forEach(Worker::close);
      }
      assertThat(proxy.getDelayedCount()).isPositive();
      assertThat(notices.getNoticeCount()).isEqualTo(keys.size());
      assertThat(commits)
          .isNotEmpty()
          .allMatch(commit -> notices.getVersions(commit.key()).contains(commit.version()));
    }
  }

  @ConcurrentTest
  void deliveryPausesAtFourMebibytesUntilTheyAreAcknowledged(@TempDir Path directory)
      throws Exception {
    List<String> keys = createKeys(LONG_PREFIX, 7000);
    NoticeRecorder notices = new NoticeRecorder();
    NoticeRecorder referenceNotices = new NoticeRecorder();
    List<NoticeBatch> batches = new CopyOnWriteArrayList<>();
    NoticeHandler handler =
        batch -> {
          notices.handleBatch(batch);
          batches.add(batch);
        };
    try (TestCluster cluster = TestCluster.start(directory, 1, "--shards=1")) {
      FactdClient client = cluster.getClient();
      client.subscribe("manual", "");
      try (NoticeConsumer consumer = client.consumeWithManualAcknowledgement("manual", handler);
          NoticeConsumer _ = referenceNotices.subscribe(client, "quote/");
          Worker _ = cluster.buildWorker().register("quote", _ -> encodeNumber(1)).start()) {
        // Small steps bound the size of the batch that reaches the limit.
        for (List<String> part : Lists.partition(keys, 500)) {
          client.defineAll(createDefinitions(part, "quote"));
          referenceNotices.waitForVersions(cluster.waitForValues(part, 1));
        }
        waitUntil("4 MiB are delivered", () -> sumBatchBytes(batches) >= 4 << 20);
        List<NoticeBatch> delivered = List.copyOf(batches);
        assertThat(sumBatchBytes(delivered.subList(0, delivered.size() - 1))).isLessThan(4 << 20);
        assertThat(notices.getNoticeCount()).isLessThan(keys.size());

        consumer.acknowledge(0, delivered.getLast().getLastVersion());
        notices.waitForVersions(cluster.waitForValues(keys, 1));
      }
    }
  }

  private static int sumBatchBytes(List<NoticeBatch> batches) {
    return batches.stream().mapToInt(NoticeBatch::getSerializedSize).sum();
  }

  @ConcurrentTest
  void compactionDropsNoNoticeOfStalledSubscriber(@TempDir Path directory) throws Exception {
    List<String> keys = createKeys(LONG_PREFIX, 2000);
    NoticeRecorder stalledNotices = new NoticeRecorder();
    NoticeRecorder notices = new NoticeRecorder();
    try (TestCluster cluster =
        TestCluster.start(directory, 3, "--shards", "1", "--snapshot-log-bytes", "1048576")) {
      FactdClient client = cluster.getClient();
      client.subscribe("stalled", "");
      client.put("rate", encodeNumber(0));
      try (StalledSubscriber stalled = new StalledSubscriber(cluster, "stalled", stalledNotices);
          NoticeConsumer _ = notices.subscribe(client, "quote/");
          Worker _ = cluster.buildWorker().register("quote", copyEvidence("rate")).start()) {
        client.defineAll(createDefinitions(keys, "quote"));
        List<Map<String, Long>> rounds = new ArrayList<>(List.of(cluster.waitForValues(keys, 0)));
        long initialMemoryBytes = getMaximum(cluster, ShardStatus::getMemoryBytes);
        List<LocalNode> nodes = cluster.getProcesses().getNodes();
        String firstSegment = TestCluster.listGroupFiles(nodes.getFirst(), 1, "log").getFirst();
        waitUntil(
            "every node has deleted " + firstSegment,
            () -> {
              client.put("rate", encodeNumber(rounds.size()));
              rounds.add(cluster.waitForValues(keys, rounds.size()));
              return nodes.stream()
                  .noneMatch(
                      node -> TestCluster.listGroupFiles(node, 1, "log").contains(firstSegment));
            });
        rounds.forEach(notices::waitForVersions);
        assertThat(stalledNotices.getNoticeCount()).isZero();
        assertThat(getMaximum(cluster, ShardStatus::getMemoryBytes) - initialMemoryBytes)
            .as("memory growth, against the backlog")
            .isLessThan(getMaximum(cluster, ShardStatus::getOutboxBytes) / 2);

        stalled.resumeReading();
        rounds.forEach(stalledNotices::waitForVersions);
        waitUntil(
            "the outbox is empty", () -> getMaximum(cluster, ShardStatus::getOutboxBytes) == 0);
      }
    }
  }

  @ConcurrentTest
  void quotaStopsRepairsUntilTheSubscriberAcknowledgesOrUnsubscribes(@TempDir Path directory)
      throws Exception {
    // Leases granted before the quota was reached still commit, so any number of fillers may be
    // VALID. The quotes become stale only afterwards, so none of them may be repaired.
    List<String> fillerKeys = createKeys(LONG_PREFIX, 5000);
    List<String> keys = createKeys("quote/", 100);
    try (TestCluster cluster =
            TestCluster.start(directory, 3, "--shards", "1", "--outbox-quota-bytes", "1048576");
        Worker _ =
            cluster
                .buildWorker()
                .register("filler", copyEvidence("filler_rate"))
                .register("quote", copyEvidence("rate"))
                .start()) {
      FactdClient client = cluster.getClient();
      List<String> allKeys = Stream.concat(fillerKeys.stream(), keys.stream()).toList();
      client.subscribe("absent", "");
      client.putAll(Map.of("filler_rate", encodeNumber(1), "rate", encodeNumber(1)));
      client.defineAll(createDefinitions(fillerKeys, "filler"));
      waitUntilBlockedBy(cluster, "absent");
      client.defineAll(createDefinitions(keys, "quote"));
      assertRepairsAreBlocked(cluster, keys, "absent");
      NoticeRecorder notices = new NoticeRecorder();
      try (NoticeConsumer _ = client.consume("absent", notices)) {
        waitUntil("every fact has a notice", () -> notices.getNoticeCount() == allKeys.size());
        notices.waitForVersions(cluster.waitForValues(allKeys, 1));
        waitUntil(
            "the outbox is empty", () -> getMaximum(cluster, ShardStatus::getOutboxBytes) == 0);
      }

      client.put("filler_rate", encodeNumber(2));
      waitUntilBlockedBy(cluster, "absent");
      client.put("rate", encodeNumber(2));
      assertRepairsAreBlocked(cluster, keys, "absent");
      client.unsubscribe("absent");
      cluster.waitForValues(allKeys, 2);
    }
  }

  private static Worker startWorker(FaultProxy proxy, Queue<Attempt> commits) {
    return Worker.builder(proxy.getOptions())
        .slots(1)
        .register("quote", copyEvidence("rate"))
        .listener(
            attempt -> {
              if (attempt.isAccepted()) {
                commits.add(attempt);
              }
            })
        .start();
  }

  /**
   * Consumes until {@code notices} has {@code noticeCount} notices, and disconnects within that
   * batch. Each batch is read again on every node.
   */
  private static void consumeAndDisconnect(
      TestCluster cluster, NoticeRecorder notices, int noticeCount) {
    NoticeHandler handler =
        batch -> {
          assertVersionsAreReadable(cluster, batch.getNoticesList());
          for (Notice notice : batch.getNoticesList()) {
            if (notices.getNoticeCount() == noticeCount) {
              throw new EOFException("planned disconnection");
            }
            notices.recordNotice(notice);
          }
        };
    try (NoticeConsumer consumer = cluster.getClient().consume("quotes", handler)) {
      assertThat(consumer.getTermination())
          .failsWithin(TIMEOUT)
          .withThrowableThat()
          .withCauseInstanceOf(EOFException.class);
    }
  }

  private static void assertVersionsAreReadable(TestCluster cluster, List<Notice> notices) {
    List<String> keys = notices.stream().map(Notice::getKey).toList();
    var lookups =
        cluster.getPinnedClients().stream().map(node -> node.async().lookupAll(keys)).toList();
    for (var lookup : lookups) {
      List<LookupResult> results = lookup.join();
      for (int index = 0; index < notices.size(); index++) {
        assertThat(results.get(index).getVersion())
            .isGreaterThanOrEqualTo(notices.get(index).getVersion());
      }
    }
  }

  private static void waitUntilBlockedBy(TestCluster cluster, String subscription) {
    waitUntil(
        "the shard names the subscription",
        () ->
            cluster.getShardStatuses().stream()
                .anyMatch(
                    shard -> shard.getLeader().getBlockingSubscription().equals(subscription)));
  }

  /** Asserts that no fact is repaired within 1 s, and that waiting lookups return at once. */
  private static void assertRepairsAreBlocked(
      TestCluster cluster, List<String> keys, String subscription) throws InterruptedException {
    // A longer delay makes the test stricter, and cannot make it fail.
    Thread.sleep(Duration.ofSeconds(1));
    var lookup = cluster.getClient().async().lookupAll(keys, LookupOptions.waitFor(TIMEOUT));
    assertThat(lookup).succeedsWithin(TIMEOUT.dividedBy(2));
    assertThat(lookup.join())
        .hasSameSizeAs(keys)
        .allMatch(result -> result.getStatus() == FACT_STATUS_STALE)
        .allMatch(result -> result.getMessage().contains(subscription));
  }

  private static long getMaximum(TestCluster cluster, ToLongFunction<ShardStatus> field) {
    return cluster.getShardStatuses().stream().mapToLong(field).max().orElseThrow();
  }
}
