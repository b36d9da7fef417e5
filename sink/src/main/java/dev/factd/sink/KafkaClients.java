package dev.factd.sink;

import static com.google.common.base.Preconditions.checkArgument;
import static org.apache.kafka.clients.consumer.ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG;
import static org.apache.kafka.clients.consumer.ConsumerConfig.AUTO_OFFSET_RESET_CONFIG;
import static org.apache.kafka.clients.consumer.ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG;
import static org.apache.kafka.clients.consumer.ConsumerConfig.GROUP_ID_CONFIG;
import static org.apache.kafka.clients.consumer.ConsumerConfig.GROUP_PROTOCOL_CONFIG;
import static org.apache.kafka.clients.consumer.ConsumerConfig.HEARTBEAT_INTERVAL_MS_CONFIG;
import static org.apache.kafka.clients.consumer.ConsumerConfig.ISOLATION_LEVEL_CONFIG;
import static org.apache.kafka.clients.consumer.ConsumerConfig.PARTITION_ASSIGNMENT_STRATEGY_CONFIG;
import static org.apache.kafka.clients.consumer.ConsumerConfig.SESSION_TIMEOUT_MS_CONFIG;
import static org.apache.kafka.clients.producer.ProducerConfig.ACKS_CONFIG;
import static org.apache.kafka.clients.producer.ProducerConfig.BATCH_SIZE_CONFIG;
import static org.apache.kafka.clients.producer.ProducerConfig.COMPRESSION_TYPE_CONFIG;
import static org.apache.kafka.clients.producer.ProducerConfig.ENABLE_IDEMPOTENCE_CONFIG;
import static org.apache.kafka.clients.producer.ProducerConfig.MAX_REQUEST_SIZE_CONFIG;
import static org.apache.kafka.clients.producer.ProducerConfig.RETRY_BACKOFF_MS_CONFIG;
import static org.apache.kafka.clients.producer.ProducerConfig.TRANSACTIONAL_ID_CONFIG;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.CooperativeStickyAssignor;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Creates the Kafka clients and topics of a sink. Thread-safe. */
final class KafkaClients {
  /** Fits a value of 1 MiB with 16,384 input keys of 1 KiB. */
  private static final String MAX_RECORD_BYTES = Integer.toString(20 << 20);

  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final Duration CREATION_DELAY = Duration.ofMillis(100);

  /** The order of the records depends on these. */
  private static final Set<String> RESERVED_PROPERTIES =
      Set.of(
          TRANSACTIONAL_ID_CONFIG,
          ENABLE_IDEMPOTENCE_CONFIG,
          ACKS_CONFIG,
          GROUP_ID_CONFIG,
          ISOLATION_LEVEL_CONFIG,
          ENABLE_AUTO_COMMIT_CONFIG,
          AUTO_OFFSET_RESET_CONFIG);

  private final SinkOptions options;

  KafkaClients(SinkOptions options) {
    for (String name : options.kafkaProperties().keySet()) {
      checkArgument(
          !RESERVED_PROPERTIES.contains(name),
          "the sink sets the Kafka property %s itself; remove it from --kafka-config",
          name);
    }
    this.options = options;
  }

  KafkaProducer<byte[], byte[]> createProducer() {
    Map<String, Object> properties =
        addDefaults(
            Map.of(
                TRANSACTIONAL_ID_CONFIG,
                options.getSinkId(),
                BATCH_SIZE_CONFIG,
                256 << 10,
                COMPRESSION_TYPE_CONFIG,
                "lz4",
                // A transaction that directly follows another is refused until that has its
                // markers.
                RETRY_BACKOFF_MS_CONFIG,
                10,
                MAX_REQUEST_SIZE_CONFIG,
                MAX_RECORD_BYTES));
    return new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer());
  }

  /** The sticky assignor leaves the leader its partition when a standby joins. */
  KafkaConsumer<byte[], byte[]> createGroupMember() {
    return createConsumer(
        Map.of(
            GROUP_ID_CONFIG,
            options.getSinkId(),
            GROUP_PROTOCOL_CONFIG,
            "classic",
            PARTITION_ASSIGNMENT_STRATEGY_CONFIG,
            CooperativeStickyAssignor.class.getName(),
            SESSION_TIMEOUT_MS_CONFIG,
            6000,
            HEARTBEAT_INTERVAL_MS_CONFIG,
            500));
  }

  /** Passes the committed records of the first partitions of a topic to {@code visitor}. */
  void readTopic(
      String topic, int partitionCount, Consumer<ConsumerRecord<byte[], byte[]>> visitor) {
    List<TopicPartition> partitions =
        IntStream.range(0, partitionCount)
            .mapToObj(index -> new TopicPartition(topic, index))
            .toList();
    try (KafkaConsumer<byte[], byte[]> consumer = createConsumer(Map.of())) {
      consumer.assign(partitions);
      Map<TopicPartition, Long> endOffsets = consumer.endOffsets(partitions);
      while (endOffsets.entrySet().stream()
          .anyMatch(end -> consumer.position(end.getKey()) < end.getValue())) {
        consumer.poll(POLL_TIMEOUT).forEach(visitor);
      }
    }
  }

  /** Creates the two topics unless they exist, and describes the one with the facts. */
  TopicDescription ensureTopics() throws InterruptedException {
    Admin admin = Admin.create(addDefaults(Map.of()));
    try {
      // Small segments let compaction keep the state short, and with it a failover.
      ensureTopic(admin, options.getStateTopic(), 1, TopicConfig.SEGMENT_BYTES_CONFIG, "8388608");
      return ensureTopic(
          admin,
          options.topic(),
          options.partitionCount(),
          TopicConfig.MAX_MESSAGE_BYTES_CONFIG,
          MAX_RECORD_BYTES);
    } finally {
      admin.close(Duration.ZERO);
    }
  }

  /** It describes the topic first, so that only a missing topic needs the right to create it. */
  private static TopicDescription ensureTopic(
      Admin admin, String name, int partitionCount, String setting, String settingValue)
      throws InterruptedException {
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
          new NewTopic(name, Optional.of(partitionCount), Optional.empty())
              .configs(
                  Map.of(
                      TopicConfig.CLEANUP_POLICY_CONFIG,
                      TopicConfig.CLEANUP_POLICY_COMPACT,
                      setting,
                      settingValue));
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

  private KafkaConsumer<byte[], byte[]> createConsumer(Map<String, Object> defaults) {
    Map<String, Object> properties = addDefaults(defaults);
    properties.put(ISOLATION_LEVEL_CONFIG, "read_committed");
    properties.put(ENABLE_AUTO_COMMIT_CONFIG, false);
    properties.put(AUTO_OFFSET_RESET_CONFIG, "earliest");
    properties.put(ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
    return new KafkaConsumer<>(
        properties, new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }

  private Map<String, Object> addDefaults(Map<String, Object> defaults) {
    Map<String, Object> properties = new HashMap<>(defaults);
    properties.putAll(options.kafkaProperties());
    return properties;
  }
}
