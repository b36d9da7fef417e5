package dev.factd.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.MetricName;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A closed connection may still deliver its request to end a transaction, during a later one. */
class TopicWriterTest {
  private static final MetricName CLOSE_COUNT =
      new MetricName("connection-close-total", "producer-metrics", "", Map.of());

  private final ReconnectingProducer producer = new ReconnectingProducer();
  private TopicWriter writer;

  private static final class ReconnectingProducer extends MockProducer<byte[], byte[]>
      implements Metric {
    private double closeCount;
    private int closesPerEnd;

    ReconnectingProducer() {
      super(true, null, new ByteArraySerializer(), new ByteArraySerializer());
    }

    @Override
    public void commitTransaction() {
      super.commitTransaction();
      closeCount += closesPerEnd;
    }

    @Override
    public void abortTransaction() {
      super.abortTransaction();
      closeCount += closesPerEnd;
    }

    @Override
    public MetricName metricName() {
      return CLOSE_COUNT;
    }

    @Override
    public Object metricValue() {
      return closeCount;
    }
  }

  @BeforeEach
  void createWriter() {
    producer.setMockMetrics(CLOSE_COUNT, producer);
    SinkState state = new SinkState();
    state.startSynchronization(new SinkState.Identity("id", 1, "subscription", "", 1));
    writer = new TopicWriter(producer, "state", state, new TransactionLimit());
    writer.fenceEarlierInstances();
  }

  @Test
  void connectionThatClosesDuringACommitEndsTheTerm() {
    producer.closesPerEnd = 1;

    assertThatThrownBy(writer::commitTransaction).isInstanceOf(RestartException.class);
  }

  @Test
  void connectionThatClosesDuringAnAbortEndsTheTerm() {
    producer.closesPerEnd = 1;

    assertThatThrownBy(() -> writer.writeProbes(List.of(new TopicPartition("state", 0))))
        .isInstanceOf(RestartException.class);
  }

  @Test
  void connectionThatClosesBetweenTransactionsIsHarmless() throws InterruptedException {
    writer.commitTransaction();
    producer.closeCount++;
    writer.commitTransaction();

    assertThat(producer.commitCount()).isEqualTo(2);
  }
}
