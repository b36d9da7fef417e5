package dev.factd.sink;

import java.time.Duration;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * Writes records in transactions. After any exception the caller must close it: only the state
 * topic shows whether the transaction was committed.
 */
final class TopicWriter implements AutoCloseable {
  /** A transaction should end long before Kafka's timeout, and before factd's window is full. */
  private static final int MAX_TRANSACTION_BYTES = 8 << 20;

  private static final int RECORD_OVERHEAD_BYTES = 200;

  private final KafkaProducer<byte[], byte[]> producer;
  private final String stateTopic;
  private final SinkState state;
  private boolean isInTransaction;
  private long transactionBytes;

  TopicWriter(KafkaClients clients, String stateTopic, SinkState state) {
    this.producer = clients.createProducer();
    this.stateTopic = stateTopic;
    this.state = state;
  }

  /** Ends the open transaction of every earlier instance, none of which can commit again. */
  void fenceEarlierInstances() {
    producer.initTransactions();
  }

  void sendRecord(ProducerRecord<byte[], byte[]> record) {
    if (!isInTransaction) {
      producer.beginTransaction();
      isInTransaction = true;
    }
    byte[] value = record.value();
    transactionBytes += RECORD_OVERHEAD_BYTES + (value == null ? 0 : value.length);
    // The commit throws the error of a failed send.
    var _ = producer.send(record);
  }

  boolean isTransactionFull() {
    return transactionBytes >= MAX_TRANSACTION_BYTES;
  }

  boolean isInTransaction() {
    return isInTransaction;
  }

  /** Commits the records and the state atomically. */
  void commitTransaction() {
    SinkState.Encoded encoded = state.takeRecord();
    sendRecord(new ProducerRecord<>(stateTopic, 0, encoded.key(), encoded.value()));
    producer.commitTransaction();
    isInTransaction = false;
    transactionBytes = 0;
  }

  /** The next instance aborts an open transaction. */
  @Override
  public void close() {
    producer.close(Duration.ZERO);
  }
}
