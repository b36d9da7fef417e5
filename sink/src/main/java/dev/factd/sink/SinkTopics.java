package dev.factd.sink;

import static org.apache.kafka.common.config.TopicConfig.CLEANUP_POLICY_COMPACT;
import static org.apache.kafka.common.config.TopicConfig.CLEANUP_POLICY_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.MAX_MESSAGE_BYTES_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.SEGMENT_BYTES_CONFIG;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicCollection;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicIdException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates, configures and identifies the topic with the facts and the topic with the state. */
final class SinkTopics implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SinkTopics.class);
  private static final Duration CREATION_DELAY = Duration.ofMillis(100);

  private static final Map<String, String> FACT_SETTINGS =
      Map.of(
          CLEANUP_POLICY_CONFIG,
          CLEANUP_POLICY_COMPACT,
          MAX_MESSAGE_BYTES_CONFIG,
          KafkaClients.MAX_RECORD_BYTES);

  /** Small segments let compaction keep the state short, and with it a failover. */
  private static final Map<String, String> STATE_SETTINGS =
      Map.of(CLEANUP_POLICY_CONFIG, CLEANUP_POLICY_COMPACT, SEGMENT_BYTES_CONFIG, "8388608");

  record Descriptions(TopicDescription factTopic, TopicDescription stateTopic) {}

  private final SinkOptions options;
  private final Admin admin;

  SinkTopics(KafkaClients clients, SinkOptions options) {
    this.options = options;
    this.admin = clients.createAdmin();
  }

  /** Creates the two topics unless they exist. */
  Descriptions ensureTopics() throws InterruptedException {
    TopicDescription stateTopic = ensureTopic(options.getStateTopic(), 1, STATE_SETTINGS);
    return new Descriptions(
        ensureTopic(options.topic(), options.partitionCount(), FACT_SETTINGS), stateTopic);
  }

  /** A producer gets no error for a topic that was deleted and has been created again. */
  void checkTopicsExist(Descriptions topics) throws InterruptedException {
    for (TopicDescription topic : List.of(topics.factTopic(), topics.stateTopic())) {
      try {
        getResult(
            admin
                .describeTopics(TopicCollection.ofTopicIds(List.of(topic.topicId())))
                .allTopicIds());
      } catch (UnknownTopicIdException _) {
        throw new RestartException("topic " + topic.name() + " was deleted");
      }
    }
  }

  void configureFactTopic() throws InterruptedException {
    configureTopic(options.topic(), FACT_SETTINGS);
  }

  void configureStateTopic() throws InterruptedException {
    configureTopic(options.getStateTopic(), STATE_SETTINGS);
  }

  /**
   * Any client, also the sink's producer, makes a default broker create a missing topic, whose
   * retention then deletes each value that does not change. A topic's own settings are kept.
   */
  private void configureTopic(String name, Map<String, String> settings)
      throws InterruptedException {
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, name);
    Config config;
    try {
      config = getResult(admin.describeConfigs(List.of(resource)).all()).values().iterator().next();
    } catch (TopicAuthorizationException _) {
      LOGGER.warn("The sink may not read the settings of topic {}, which needs compaction", name);
      return;
    }
    ConfigEntry policy = config.get(CLEANUP_POLICY_CONFIG);
    if (isSetOnTopic(policy) || CLEANUP_POLICY_COMPACT.equals(policy.value())) {
      return;
    }
    LOGGER.info("Enabling compaction for topic {}", name);
    List<AlterConfigOp> changes =
        settings.entrySet().stream()
            .filter(setting -> !isSetOnTopic(config.get(setting.getKey())))
            .map(setting -> new ConfigEntry(setting.getKey(), setting.getValue()))
            .map(entry -> new AlterConfigOp(entry, AlterConfigOp.OpType.SET))
            .toList();
    try {
      getResult(admin.incrementalAlterConfigs(Map.of(resource, changes)).all());
    } catch (TopicAuthorizationException _) {
      throw new TopicAuthorizationException(
          "topic %s has no cleanup.policy, and the sink may not set it to compact".formatted(name));
    }
  }

  private static boolean isSetOnTopic(ConfigEntry entry) {
    return entry.source() == ConfigEntry.ConfigSource.DYNAMIC_TOPIC_CONFIG;
  }

  /** It describes the topic first, so that only a missing topic needs the right to create it. */
  private TopicDescription ensureTopic(
      String name, int partitionCount, Map<String, String> settings) throws InterruptedException {
    boolean isCreated = false;
    while (true) {
      try {
        return getResult(admin.describeTopics(List.of(name)).allTopicNames())
            .values()
            .iterator()
            .next();
      } catch (UnknownTopicOrPartitionException _) {
        if (isCreated) {
          Thread.sleep(CREATION_DELAY); // The broker has not heard of the topic yet.
          continue;
        }
      }
      NewTopic topic =
          new NewTopic(name, Optional.of(partitionCount), Optional.empty()).configs(settings);
      getResult(admin.createTopics(List.of(topic)).all());
      isCreated = true;
    }
  }

  private static <T> T getResult(KafkaFuture<T> future) throws InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof KafkaException cause ? cause : new KafkaException(e.getCause());
    }
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }
}
