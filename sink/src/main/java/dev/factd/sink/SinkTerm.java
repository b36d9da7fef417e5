package dev.factd.sink;

import static com.google.common.base.Preconditions.checkArgument;

import dev.factd.client.FactdClient;
import dev.factd.protocol.Notice;
import dev.factd.protocol.NoticeBatch;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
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
  private final SinkState state = new SinkState();
  private final TopicWriter writer;

  SinkTerm(FactdClient client, SinkOptions options, KafkaClients clients) {
    this.client = client;
    this.options = options;
    this.clients = clients;
    this.writer = new TopicWriter(clients, options.getStateTopic(), state);
  }

  void publishNotices(LeaderElection election) throws InterruptedException {
    // The state and the cursor are read after the fence, so no other instance publishes past them.
    writer.fenceEarlierInstances();
    TopicDescription topic = clients.ensureTopics();
    readState();
    SinkState.Identity identity = selectIdentity(topic);
    FactRecords records = new FactRecords(options.topic(), identity.partitionCount());
    try (NoticeFeed feed = new NoticeFeed(client, options)) {
      while (!feed.hasAllSubscriptionIds()) {
        if (!election.isLeader()) {
          return;
        }
        Thread.sleep(POLL_TIMEOUT);
      }
      Collection<Long> subscriptionIds = feed.getSubscriptionIds();
      if (!identity.equals(state.getIdentity()) || !state.isSynchronizedWith(subscriptionIds)) {
        synchronizeTopic(identity, subscriptionIds, records);
      }
      LOGGER.info(
          "Publishing subscription {} to topic {}", options.subscription(), options.topic());
      while (election.isLeader() && state.isSynchronizedWith(feed.getSubscriptionIds())) {
        publishTransaction(feed, records);
      }
    }
  }

  private void readState() {
    clients.readTopic(
        options.getStateTopic(),
        1,
        record -> {
          try {
            state.applyRecord(Objects.requireNonNullElse(record.value(), new byte[0]));
          } catch (IOException e) {
            throw new IllegalArgumentException(
                "record %s of topic %s is not the state of this sink: %s"
                    .formatted(record.offset(), record.topic(), e.getMessage()),
                e);
          }
        });
  }

  private SinkState.Identity selectIdentity(TopicDescription topic) {
    String topicId = topic.topicId().toString();
    SinkState.Identity stored = state.getIdentity();
    if (stored == null || !stored.topicId().equals(topicId)) {
      return new SinkState.Identity(
          topicId, topic.partitions().size(), options.subscription(), options.prefix());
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
    return stored;
  }

  /** The feed fails if the subscription is replaced meanwhile, and the next term has other ids. */
  private void synchronizeTopic(
      SinkState.Identity identity, Collection<Long> subscriptionIds, FactRecords records)
      throws InterruptedException {
    boolean needsCurrentState = options.isFromCurrentState() || state.getIdentity() != null;
    state.startSynchronization(identity);
    if (needsCurrentState) {
      LOGGER.info("Copying the current state to topic {}", options.topic());
      Synchronizer synchronizer = new Synchronizer(options, writer, records);
      synchronizer.publishFacts(client);
      synchronizer.deleteOtherKeys(clients, identity.partitionCount());
    }
    state.finishSynchronization(subscriptionIds);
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
          writer.addNotice(records, key, notice);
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
