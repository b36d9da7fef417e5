package dev.factd.sink;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import com.google.common.collect.MoreCollectors;
import dev.factd.protocol.Notice;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.StreamSupport;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.TopicPartition;

/**
 * Collects records, and writes them in transactions. After any exception the caller must close it:
 * only the state topic shows whether the transaction was committed.
 */
final class TopicWriter implements AutoCloseable {
  // Estimates of a record without its value and inputs, and of one input.
  private static final int RECORD_OVERHEAD_BYTES = 100;
  private static final int INPUT_BYTES = 50;

  /** Below this size, a hand-off to other threads costs more than it saves. */
  private static final int MIN_PARALLEL_BYTES = 256 << 10;

  private final Producer<byte[], byte[]> producer;
  private final Metric closedConnectionCount;
  private final String stateTopic;
  private final SinkState state;
  private final TransactionLimit limit;
  // Encoding and compression take most of the time, so each partition has a thread for them.
  private final Map<Integer, List<Supplier<ProducerRecord<byte[], byte[]>>>> recordsByPartition =
      new HashMap<>();
  private long transactionBytes;

  TopicWriter(
      Producer<byte[], byte[]> producer,
      String stateTopic,
      SinkState state,
      TransactionLimit limit) {
    this.limit = limit;
    this.producer = producer;
    this.closedConnectionCount =
        producer.metrics().values().stream()
            .filter(metric -> metric.metricName().name().equals("connection-close-total"))
            .collect(MoreCollectors.onlyElement());
    this.stateTopic = stateTopic;
    this.state = state;
  }

  /** Ends the open transaction of every earlier instance, none of which can commit again. */
  void fenceEarlierInstances() {
    producer.initTransactions();
  }

  /** {@code key} is the notice's key in UTF-8. */
  void addNotice(FactRecords records, byte[] key, Notice notice) {
    addRecord(records.getPartition(key), () -> records.createRecord(key, notice));
    transactionBytes += notice.getValue().size() + (long) INPUT_BYTES * notice.getInputsCount();
  }

  void addTombstone(FactRecords records, byte[] key) {
    addRecord(records.getPartition(key), () -> records.createTombstone(key));
  }

  boolean isTransactionFull() {
    return limit.isReached(transactionBytes);
  }

  boolean hasRecords() {
    return transactionBytes > 0;
  }

  /** Commits the records and the state atomically. */
  void commitTransaction() {
    Stopwatch stopwatch = Stopwatch.createStarted();
    try {
      sendRecords();
      endTransaction(producer::commitTransaction);
    } finally {
      limit.recordCommit(transactionBytes, stopwatch.elapsed());
    }
    recordsByPartition.clear();
    transactionBytes = 0;
  }

  private void sendRecords() {
    producer.beginTransaction();
    SinkState.Encoded encoded = state.takeRecord();
    sendRecord(
        new ProducerRecord<>(stateTopic, 0, encoded.key(), encoded.value(), encoded.headers()));
    StreamSupport.stream(
            List.copyOf(recordsByPartition.values()).spliterator(),
            transactionBytes >= MIN_PARALLEL_BYTES)
        .forEach(records -> records.forEach(record -> sendRecord(record.get())));
  }

  /** Appends an aborted record, whose empty key no fact has, to each of {@code partitions}. */
  Map<TopicPartition, Long> writeProbes(List<TopicPartition> partitions)
      throws InterruptedException {
    producer.beginTransaction();
    Map<TopicPartition, Future<RecordMetadata>> results =
        Maps.toMap(
            partitions,
            partition ->
                producer.send(
                    new ProducerRecord<>(
                        partition.topic(), partition.partition(), new byte[0], null)));
    producer.flush();
    Map<TopicPartition, Long> offsets = new HashMap<>();
    try {
      for (var result : results.entrySet()) {
        offsets.put(result.getKey(), result.getValue().get().offset());
      }
    } catch (ExecutionException e) {
      throw new KafkaException(e.getCause());
    }
    endTransaction(producer::abortTransaction);
    return offsets;
  }

  /**
   * Below Kafka's transaction.version 2, a request that is delayed on a closed connection can end a
   * later transaction halfway. Only the new epoch of the next term excludes that.
   */
  private void endTransaction(Runnable commitOrAbort) {
    producer.flush();
    Object previousCount = closedConnectionCount.metricValue();
    commitOrAbort.run();
    if (!closedConnectionCount.metricValue().equals(previousCount)) {
      throw new RestartException("a connection to Kafka closed at the end of a transaction");
    }
  }

  private void addRecord(int partition, Supplier<ProducerRecord<byte[], byte[]>> record) {
    recordsByPartition.computeIfAbsent(partition, _ -> new ArrayList<>()).add(record);
    transactionBytes += RECORD_OVERHEAD_BYTES;
  }

  private void sendRecord(ProducerRecord<byte[], byte[]> record) {
    // The commit throws the error of a failed send.
    var _ = producer.send(record);
  }

  /** The next instance aborts an open transaction. */
  @Override
  public void close() {
    producer.close(Duration.ZERO);
  }
}
