package dev.factd.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** A deposed broker has the offsets below 2, and the leader has the probe at offset 4. */
class TopicScannerTest {
  private static final TopicPartition PARTITION = new TopicPartition("topic", 0);
  private static final int DEPOSED_END_OFFSET = 2;
  private static final int LEADER_END_OFFSET = 5;

  private final List<Long> visitedOffsets = new ArrayList<>();

  @Test
  void committedRecordsComeFromABrokerThatHasTheProbe() throws InterruptedException {
    Iterator<Integer> endOffsets = List.of(DEPOSED_END_OFFSET, LEADER_END_OFFSET).iterator();

    createScanner(endOffsets::next).visitCommittedRecords(this::recordOffset);

    assertThat(visitedOffsets).containsExactly(0L, 1L, 2L, 3L, 4L);
  }

  @Test
  void recordsThatADeposedBrokerLacksAreVisitedAsUnstable() throws InterruptedException {
    Iterator<Integer> endOffsets =
        List.of(DEPOSED_END_OFFSET, DEPOSED_END_OFFSET, LEADER_END_OFFSET).iterator();

    createScanner(endOffsets::next).visitAllRecords(_ -> {}, this::recordOffset);

    assertThat(visitedOffsets).containsExactly(2L, 3L, 4L);
  }

  @Test
  void scanFailsIfOnlyADeposedBrokerAnswers() {
    TopicScanner scanner = createScanner(() -> DEPOSED_END_OFFSET);

    assertThatThrownBy(() -> scanner.visitCommittedRecords(this::recordOffset))
        .isInstanceOf(RestartException.class);
    assertThat(visitedOffsets).isEmpty();
  }

  private void recordOffset(ConsumerRecord<byte[], byte[]> record) {
    visitedOffsets.add(record.offset());
  }

  private static TopicScanner createScanner(IntSupplier endOffsets) {
    return new TopicScanner(
        _ -> createReader(endOffsets.getAsInt()),
        _ -> Map.of(PARTITION, LEADER_END_OFFSET - 1L),
        PARTITION.topic(),
        1,
        () -> {});
  }

  private static Consumer<byte[], byte[]> createReader(long endOffset) {
    MockConsumer<byte[], byte[]> reader = new MockConsumer<>("earliest");
    reader.updateBeginningOffsets(Map.of(PARTITION, 0L));
    reader.updateEndOffsets(Map.of(PARTITION, endOffset));
    reader.schedulePollTask(
        () -> {
          for (long offset = 0; offset < endOffset; offset++) {
            reader.addRecord(
                new ConsumerRecord<>(PARTITION.topic(), 0, offset, new byte[0], new byte[0]));
          }
        });
    return reader;
  }
}
