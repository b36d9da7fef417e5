package dev.factd.sink;

import static com.google.common.base.Preconditions.checkArgument;

import dev.factd.client.FactdClient;
import dev.factd.protocol.Notice;
import dev.factd.protocol.NoticeBatch;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.admin.TopicDescription;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Publishes from the fencing of earlier instances until this one loses its leadership or fails. */
final class SinkTerm implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SinkTerm.class);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(50);

  private final FactdClient client;
  private final SinkOptions options;
  private final KafkaClients clients;
  private final SinkTopics topics;
  private final SinkState state = new SinkState();
  private final TopicWriter writer;

  SinkTerm(
      FactdClient client,
      SinkOptions options,
      KafkaClients clients,
      SinkTopics topics,
      TransactionLimit limit) {
    this.topics = topics;
    this.client = client;
    this.options = options;
    this.clients = clients;
    this.writer = new TopicWriter(clients.createProducer(), options.getStateTopic(), state, limit);
  }

  void publishNotices(LeaderElection election) throws InterruptedException {
    // The state and the cursor are read after the fence, so no other instance publishes past them.
    writer.fenceEarlierInstances();
    SinkTopics.Descriptions descriptions = topics.ensureTopics();
    HealthCheck health = new HealthCheck(topics, descriptions);
    readState(health);
    long clusterUid = client.getTopology().getClusterUid();
    if (clusterUid == 0) {
      throw new RestartException("factd does not know its cluster's uid yet");
    }
    if (state.adoptClusterUid(clusterUid)) {
      writer.commitTransaction();
    }
    SinkState.Identity identity = selectIdentity(descriptions.factTopic(), clusterUid);
    TopicScanner scanner = createScanner(options.topic(), identity.partitionCount(), health);
    if (!identity.equals(state.getIdentity())) {
      prepareNewIdentity(identity, scanner);
    }
    FactRecords records = new FactRecords(options.topic(), identity.partitionCount());
    try (NoticeFeed feed = new NoticeFeed(client, options)) {
      if (!waitForSubscriptionIds(feed, election, health)) {
        return;
      }
      if (identity.equals(state.getIdentity())
          && state.isSynchronizedWith(feed.getSubscriptionIds())) {
        LOGGER.info(
            "Publishing subscription {} to topic {}", options.subscription(), options.topic());
        while (election.isLeader() && state.isSynchronizedWith(feed.getSubscriptionIds())) {
          health.checkIfDue();
          publishTransaction(feed, records);
        }
        return;
      }
      if (!options.isFromCurrentState() && !state.hasRecords()) {
        state.startSynchronization(identity);
        state.finishSynchronization(feed.getSubscriptionIds(), 0);
        writer.commitTransaction();
        return;
      }
    }
    // The durable cursor may be behind what was published or acknowledged. The topic would then get
    // older versions again, or lack the facts that the scan leaves to their notices. New ids also
    // tell any other topic that has used the subscription that it misses notices.
    client.unsubscribe(options.subscription());
    // If the subscription is deleted during the scan, this feed's notices are older than the
    // scanned commits. So the next term publishes them, if its feed has the same ids.
    try (NoticeFeed feed = new NoticeFeed(client, options)) {
      if (waitForSubscriptionIds(feed, election, health)) {
        synchronizeTopic(
            identity,
            feed.getSubscriptionIds(),
            new Synchronizer(options, writer, records, health),
            scanner);
      }
    }
  }

  /** Returns false if this instance has lost the election meanwhile. */
  private static boolean waitForSubscriptionIds(
      NoticeFeed feed, LeaderElection election, HealthCheck health) throws InterruptedException {
    health.setFeed(feed);
    while (!feed.hasAllSubscriptionIds()) {
      if (!election.isLeader()) {
        return false;
      }
      health.checkIfDue();
      Thread.sleep(POLL_TIMEOUT);
    }
    return true;
  }

  private TopicScanner createScanner(String topic, int partitionCount, HealthCheck health) {
    return new TopicScanner(
        clients::createReader, writer::writeProbes, topic, partitionCount, health::checkIfDue);
  }

  private void readState(HealthCheck health) throws InterruptedException {
    createScanner(options.getStateTopic(), 1, health)
        .visitCommittedRecords(
            record -> {
              try {
                state.applyRecord(
                    Objects.requireNonNullElse(record.value(), new byte[0]), record.headers());
              } catch (IOException e) {
                throw new IllegalArgumentException(
                    "record %s of topic %s is not the state of this sink: %s"
                        .formatted(record.offset(), record.topic(), e.getMessage()),
                    e);
              }
            });
  }

  private SinkState.Identity selectIdentity(TopicDescription topic, long clusterUid) {
    String topicId = topic.topicId().toString();
    SinkState.Identity stored = state.getIdentity();
    if (stored == null || !stored.topicId().equals(topicId)) {
      return new SinkState.Identity(
          topicId, topic.partitions().size(), options.subscription(), options.prefix(), clusterUid);
    }
    checkArgument(
        stored.subscription().equals(options.subscription())
            && stored.prefix().equals(options.prefix()),
        "topic %s belongs to subscription '%s' with prefix '%s'. Use another topic, or stop that"
            + " sink and delete topic %s",
        options.topic(),
        stored.subscription(),
        stored.prefix(),
        options.getStateTopic());
    if (stored.partitionCount() != topic.partitions().size()) {
      LOGGER.warn(
          "Topic {} has grown to {} partitions. Only the first {} are used, so that no key moves",
          options.topic(),
          topic.partitions().size(),
          stored.partitionCount());
    }
    return stored.withClusterUid(clusterUid);
  }

  /** Runs before the first record with {@code identity}, so that a crash repeats it. */
  private void prepareNewIdentity(SinkState.Identity identity, TopicScanner scanner)
      throws InterruptedException {
    SinkState.Identity stored = state.getIdentity();
    topics.configureStateTopic();
    // A topic that had records before the first start has other users, and keeps its settings.
    if ((stored == null || !stored.topicId().equals(identity.topicId()))
        && (state.hasRecords() || scanner.isTopicEmpty())) {
      topics.configureFactTopic();
    }
  }

  private void synchronizeTopic(
      SinkState.Identity identity,
      Collection<Long> subscriptionIds,
      Synchronizer synchronizer,
      TopicScanner scanner)
      throws InterruptedException {
    state.startSynchronization(identity);
    LOGGER.info("Copying the current state to topic {}", options.topic());
    synchronizer.publishFacts(client);
    long baselineRevision = client.getAll(List.of()).getRevision();
    synchronizer.deleteOtherKeys(scanner);
    state.finishSynchronization(subscriptionIds, baselineRevision);
    writer.commitTransaction();
  }

  /** A transaction takes what has arrived during the previous one, so it needs no timer. */
  private void publishTransaction(NoticeFeed feed, FactRecords records)
      throws InterruptedException {
    Map<Integer, NoticeBatch> lastBatchesByShard = new HashMap<>();
    for (NoticeBatch batch = feed.pollBatch(POLL_TIMEOUT);
        batch != null;
        batch = writer.isTransactionFull() ? null : feed.pollBatch(Duration.ZERO)) {
      for (Notice notice : batch.getNoticesList()) {
        byte[] key = notice.getKeyBytes().toByteArray();
        if (state.advanceVersion(key, notice.getVersion())) {
          boolean isAfterBaseline = notice.getRevision() > state.getBaselineRevision();
          writer.addNotice(
              records, key, isAfterBaseline ? notice : FactRecords.markChanged(notice));
        }
      }
      lastBatchesByShard.put(batch.getShard(), batch);
    }
    if (writer.hasRecords()) {
      writer.commitTransaction();
    }
    lastBatchesByShard.values().forEach(feed::acknowledgeBatch);
  }

  @Override
  public void close() {
    writer.close();
  }
}
