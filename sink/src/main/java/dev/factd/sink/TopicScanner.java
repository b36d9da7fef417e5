package dev.factd.sink;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;

/**
 * Reads the first partitions of a topic up to their present end.
 *
 * <p>A broker that is cut off from the others goes on serving its old copy of a partition. So a
 * scan first writes a probe, and accepts only an end offset beyond it.
 */
final class TopicScanner {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final Duration RETRY_DELAY = Duration.ofMillis(20);
  private static final int MAX_READER_COUNT = 100;

  /** Receives the records of each partition in order. */
  interface Visitor {
    void visitRecord(ConsumerRecord<byte[], byte[]> record);
  }

  /** Runs between the polls, and ends the scan by throwing. */
  interface PeriodicCheck {
    void checkIfDue() throws InterruptedException;
  }

  /** Appends an aborted record to each partition, and returns the offsets. */
  interface ProbeWriter {
    Map<TopicPartition, Long> writeProbes(List<TopicPartition> partitions)
        throws InterruptedException;
  }

  private final Function<IsolationLevel, Consumer<byte[], byte[]>> readerFactory;
  private final ProbeWriter probeWriter;
  private final List<TopicPartition> partitions;
  private final PeriodicCheck check;

  TopicScanner(
      Function<IsolationLevel, Consumer<byte[], byte[]>> readerFactory,
      ProbeWriter probeWriter,
      String topic,
      int partitionCount,
      PeriodicCheck check) {
    this.readerFactory = readerFactory;
    this.probeWriter = probeWriter;
    this.partitions =
        IntStream.range(0, partitionCount)
            .mapToObj(index -> new TopicPartition(topic, index))
            .toList();
    this.check = check;
  }

  boolean isTopicEmpty() {
    try (var reader = readerFactory.apply(IsolationLevel.READ_UNCOMMITTED)) {
      return reader.endOffsets(partitions).values().stream().allMatch(offset -> offset == 0);
    }
  }

  /** Visits the committed records of a topic in which no other producer has a transaction. */
  void visitCommittedRecords(Visitor visitor) throws InterruptedException {
    visitRecords(
        IsolationLevel.READ_COMMITTED, Map.of(), probeWriter.writeProbes(partitions), visitor);
  }

  /**
   * Passes committed records to {@code stableVisitor}, at most up to each partition's first open
   * transaction. {@code unstableVisitor} gets the rest, whatever becomes of their transactions.
   */
  void visitAllRecords(Visitor stableVisitor, Visitor unstableVisitor) throws InterruptedException {
    Map<TopicPartition, Long> probeOffsets = probeWriter.writeProbes(partitions);
    Map<TopicPartition, Long> stableOffsets =
        visitRecords(IsolationLevel.READ_COMMITTED, Map.of(), Map.of(), stableVisitor);
    visitRecords(IsolationLevel.READ_UNCOMMITTED, stableOffsets, probeOffsets, unstableVisitor);
  }

  /** Returns the end offsets. Each reader selects its first broker anew. */
  private Map<TopicPartition, Long> visitRecords(
      IsolationLevel level,
      Map<TopicPartition, Long> startOffsets,
      Map<TopicPartition, Long> probeOffsets,
      Visitor visitor)
      throws InterruptedException {
    for (int readerCount = 0; readerCount < MAX_READER_COUNT; readerCount++) {
      try (var reader = readerFactory.apply(level)) {
        Map<TopicPartition, Long> endOffsets = reader.endOffsets(partitions);
        if (endOffsets.entrySet().stream()
            .allMatch(end -> end.getValue() > probeOffsets.getOrDefault(end.getKey(), -1L))) {
          reader.assign(partitions);
          startOffsets.forEach(reader::seek);
          while (endOffsets.entrySet().stream()
              .anyMatch(end -> reader.position(end.getKey()) < end.getValue())) {
            check.checkIfDue();
            reader.poll(POLL_TIMEOUT).forEach(visitor::visitRecord);
          }
          return endOffsets;
        }
      }
      check.checkIfDue();
      Thread.sleep(RETRY_DELAY);
    }
    throw new RestartException("no broker serves the records at " + probeOffsets);
  }
}
