package dev.factd.sink;

import com.google.common.base.Stopwatch;
import com.google.common.collect.MoreCollectors;
import dev.factd.protocol.Notice;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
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
  /** Kafka's default transaction.timeout.ms. */
  private static final Duration SEND_TIMEOUT = Duration.ofSeconds(60);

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
  void commitTransaction() throws InterruptedException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    try {
      waitForSends(sendRecords());
      endTransaction(producer::commitTransaction);
    } finally {
      limit.recordCommit(transactionBytes, stopwatch.elapsed());
    }
    recordsByPartition.clear();
    transactionBytes = 0;
  }

  /** Returns the last send of each partition. The commit throws the error of any other. */
  private List<Future<RecordMetadata>> sendRecords() {
    producer.beginTransaction();
    SinkState.Encoded encoded = state.takeRecord();
    List<Future<RecordMetadata>> lastSends = new ArrayList<>();
    lastSends.add(
        producer.send(
            new ProducerRecord<>(
                stateTopic, 0, encoded.key(), encoded.value(), encoded.headers())));
    lastSends.addAll(
        StreamSupport.stream(
                List.copyOf(recordsByPartition.values()).spliterator(),
                transactionBytes >= MIN_PARALLEL_BYTES)
            .map(
                records ->
                    records.stream().map(record -> producer.send(record.get())).toList().getLast())
            .toList());
    return lastSends;
  }

  /** Unlike the producer's flush, it ends when Kafka would abort the transaction. */
  private static List<RecordMetadata> waitForSends(List<Future<RecordMetadata>> sends)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + SEND_TIMEOUT.toNanos();
    List<RecordMetadata> results = new ArrayList<>();
    try {
      for (Future<RecordMetadata> send : sends) {
        results.add(send.get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS));
      }
    } catch (ExecutionException e) {
      throw new KafkaException(e.getCause());
    } catch (TimeoutException _) {
      throw new RestartException(
          "Kafka has not stored the records within " + SEND_TIMEOUT.toSeconds() + " s");
    }
    return results;
  }

  /** Appends an aborted record, whose empty key no fact has, to each of {@code partitions}. */
  Map<TopicPartition, Long> writeProbes(List<TopicPartition> partitions)
      throws InterruptedException {
    producer.beginTransaction();
    List<RecordMetadata> results =
        waitForSends(
            partitions.stream()
                .map(
                    partition ->
                        producer.send(
                            new ProducerRecord<byte[], byte[]>(
                                partition.topic(), partition.partition(), new byte[0], null)))
                .toList());
    endTransaction(producer::abortTransaction);
    Map<TopicPartition, Long> offsets = new HashMap<>();
    for (int index = 0; index < partitions.size(); index++) {
      offsets.put(partitions.get(index), results.get(index).offset());
    }
    return offsets;
  }

  /**
   * Below Kafka's transaction.version 2, a request that is delayed on a closed connection can end a
   * later transaction halfway. Only the new epoch of the next term excludes that. Wait for the
   * sends first, so that few other closures count.
   */
  private void endTransaction(Runnable commitOrAbort) {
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

  /** The next instance aborts an open transaction. */
  @Override
  public void close() {
    producer.close(Duration.ZERO);
  }
}
