package dev.factd.connectortests;

import static dev.factd.connectortests.Waits.waitUntilAsserted;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Follows a topic as a downstream system does, and checks that each key's versions ascend. */
final class TopicReader implements AutoCloseable {
  private final KafkaConsumer<String, String> consumer;
  private final String topic;
  private final Map<String, ConsumerRecord<String, String>> lastRecords = new HashMap<>();
  private final Map<String, String> values = new HashMap<>();
  private final List<String> orderViolations = new ArrayList<>();
  private Consumer<ConsumerRecord<String, String>> listener = _ -> {};
  private boolean allowsRepetition;

  TopicReader(KafkaBroker broker, String topic) {
    this.topic = topic;
    consumer =
        new KafkaConsumer<>(
            Map.of(
                "bootstrap.servers", broker.getAddress(),
                "isolation.level", "read_committed",
                "auto.offset.reset", "earliest",
                "fetch.max.wait.ms", "50",
                "max.poll.records", "100000",
                "default.api.timeout.ms", Long.toString(Waits.TIMEOUT.toMillis())),
            new StringDeserializer(),
            new StringDeserializer());
  }

  void setListener(Consumer<ConsumerRecord<String, String>> value) {
    listener = value;
  }

  /** Returns the number of records and transaction markers, without reading them. */
  long countOffsets() {
    return consumer.endOffsets(listPartitions()).values().stream().mapToLong(Long::longValue).sum();
  }

  /** Skips all records so far. */
  void seekToEnd() {
    consumer.assign(listPartitions());
    consumer.endOffsets(consumer.assignment()).forEach(consumer::seek);
  }

  /** A resynchronization publishes the last version of a key again. */
  void allowRepetition() {
    allowsRepetition = true;
  }

  /** Waits until the keys whose last record is no tombstone have {@code expectedValues}. */
  void waitForValues(Map<String, String> expectedValues) {
    waitUntilAsserted(
        () -> {
          readAvailableRecords();
          assertThat(values).isEqualTo(expectedValues);
        });
    assertThat(orderViolations).isEmpty();
  }

  void readAvailableRecords() {
    while (!pollRecords(Duration.ofMillis(20)).isEmpty()) {}
  }

  ConsumerRecords<String, String> pollRecords(Duration timeout) {
    if (consumer.assignment().isEmpty()) {
      consumer.assign(listPartitions());
    }
    ConsumerRecords<String, String> records =
        consumer.assignment().isEmpty() ? ConsumerRecords.empty() : consumer.poll(timeout);
    records.forEach(this::addRecord);
    return records;
  }

  Map<String, String> getValues() {
    return values;
  }

  ConsumerRecord<String, String> getLastRecord(String key) {
    return lastRecords.get(key);
  }

  /** Returns null if the record has no such header. */
  static String getHeader(ConsumerRecord<String, String> record, String name) {
    Header header = record.headers().lastHeader(name);
    return header == null ? null : new String(header.value(), UTF_8);
  }

  private List<TopicPartition> listPartitions() {
    return consumer.partitionsFor(topic).stream()
        .map(partition -> new TopicPartition(topic, partition.partition()))
        .toList();
  }

  private void addRecord(ConsumerRecord<String, String> record) {
    listener.accept(record);
    ConsumerRecord<String, String> previous = lastRecords.put(record.key(), record);
    values.compute(record.key(), (_, _) -> record.value());
    String version = getHeader(record, "factd.version");
    String previousVersion = previous == null ? null : getHeader(previous, "factd.version");
    if (version != null
        && previousVersion != null
        && Long.parseLong(version) < Long.parseLong(previousVersion) + (allowsRepetition ? 0 : 1)) {
      orderViolations.add(
          "%s: version %s after %s".formatted(record.key(), version, previousVersion));
    }
  }

  @Override
  public void close() {
    consumer.close(CloseOptions.timeout(Duration.ZERO));
  }
}
