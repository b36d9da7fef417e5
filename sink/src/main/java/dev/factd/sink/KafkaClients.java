package dev.factd.sink;

import static com.google.common.base.Preconditions.checkArgument;
import static org.apache.kafka.clients.CommonClientConfigs.BOOTSTRAP_RESOLVE_TIMEOUT_MS_CONFIG;
import static org.apache.kafka.clients.consumer.ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG;
import static org.apache.kafka.clients.consumer.ConsumerConfig.AUTO_OFFSET_RESET_CONFIG;
import static org.apache.kafka.clients.consumer.ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG;
import static org.apache.kafka.clients.consumer.ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG;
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

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.CooperativeStickyAssignor;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Creates the Kafka clients of a sink. Thread-safe. */
final class KafkaClients {
  /** Fits a value of 1 MiB with 16,384 input keys of 1 KiB. */
  static final String MAX_RECORD_BYTES = Integer.toString(20 << 20);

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
        IsolationLevel.READ_COMMITTED,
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

  KafkaConsumer<byte[], byte[]> createReader(IsolationLevel level) {
    // The consumer waits for its last fetch when it closes.
    return createConsumer(level, Map.of(FETCH_MAX_WAIT_MS_CONFIG, 50));
  }

  /**
   * Whether a client's constructor logs in to a server, whose outage looks like a wrong setting.
   */
  boolean needsLoginServer() {
    Map<String, String> properties = options.kafkaProperties();
    return properties
            .getOrDefault("security.protocol", "")
            .toUpperCase(Locale.ROOT)
            .startsWith("SASL")
        && Set.of("GSSAPI", "OAUTHBEARER")
            .contains(properties.getOrDefault("sasl.mechanism", "GSSAPI").strip());
  }

  Admin createAdmin() {
    return Admin.create(addDefaults(Map.of()));
  }

  private KafkaConsumer<byte[], byte[]> createConsumer(
      IsolationLevel level, Map<String, Object> defaults) {
    Map<String, Object> properties = addDefaults(defaults);
    properties.put(ISOLATION_LEVEL_CONFIG, level.toString());
    properties.put(ENABLE_AUTO_COMMIT_CONFIG, false);
    properties.put(AUTO_OFFSET_RESET_CONFIG, "earliest");
    properties.put(ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
    return new KafkaConsumer<>(
        properties, new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }

  private Map<String, Object> addDefaults(Map<String, Object> defaults) {
    Map<String, Object> properties = new HashMap<>(defaults);
    // By default, a broker's name that does not resolve is reported as an invalid setting.
    properties.put(BOOTSTRAP_RESOLVE_TIMEOUT_MS_CONFIG, 10_000);
    properties.putAll(options.kafkaProperties());
    return properties;
  }
}
