package dev.factd.sink;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;

/** Reads the first partitions of a topic up to their present end. */
final class TopicScanner {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  private final KafkaClients clients;
  private final List<TopicPartition> partitions;
  private final HealthCheck health;

  TopicScanner(KafkaClients clients, String topic, int partitionCount, HealthCheck health) {
    this.clients = clients;
    this.partitions =
        IntStream.range(0, partitionCount)
            .mapToObj(index -> new TopicPartition(topic, index))
            .toList();
    this.health = health;
  }

  boolean isTopicEmpty() {
    try (var consumer = clients.createReader(IsolationLevel.READ_UNCOMMITTED)) {
      return consumer.endOffsets(partitions).values().stream().allMatch(offset -> offset == 0);
    }
  }

  /**
   * Visits the committed records before each partition's first open transaction.
   *
   * @return the offsets of those transactions, or of the partitions' ends
   */
  Map<TopicPartition, Long> visitStableRecords(Consumer<ConsumerRecord<byte[], byte[]>> visitor)
      throws InterruptedException {
    return visitRecords(IsolationLevel.READ_COMMITTED, Map.of(), visitor);
  }

  /** Visits the records from {@code startOffsets} on, whatever becomes of their transactions. */
  void visitUnstableRecords(
      Map<TopicPartition, Long> startOffsets, Consumer<ConsumerRecord<byte[], byte[]>> visitor)
      throws InterruptedException {
    visitRecords(IsolationLevel.READ_UNCOMMITTED, startOffsets, visitor);
  }

  private Map<TopicPartition, Long> visitRecords(
      IsolationLevel level,
      Map<TopicPartition, Long> startOffsets,
      Consumer<ConsumerRecord<byte[], byte[]>> visitor)
      throws InterruptedException {
    try (KafkaConsumer<byte[], byte[]> consumer = clients.createReader(level)) {
      consumer.assign(partitions);
      startOffsets.forEach(consumer::seek);
      Map<TopicPartition, Long> endOffsets = consumer.endOffsets(partitions);
      while (endOffsets.entrySet().stream()
          .anyMatch(end -> consumer.position(end.getKey()) < end.getValue())) {
        health.checkIfDue();
        consumer.poll(POLL_TIMEOUT).forEach(visitor);
      }
      return endOffsets;
    }
  }
}
