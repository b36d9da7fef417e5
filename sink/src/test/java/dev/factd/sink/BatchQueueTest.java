package dev.factd.sink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.NoticeBatch;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class BatchQueueTest {
  private static final NoticeBatch FIRST = NoticeBatch.newBuilder().setLastVersion(1).build();
  private static final NoticeBatch SECOND = NoticeBatch.newBuilder().setLastVersion(2).build();

  private final BatchQueue queue = new BatchQueue();
  private final FutureTask<Void> secondAddition =
      new FutureTask<>(
          () -> {
            queue.addBatch(SECOND);
            return null;
          });

  /** The first batch alone exceeds the limit, and so blocks the second. */
  @BeforeEach
  void fillQueue() throws InterruptedException {
    queue.setMaxBytes(1);
    queue.addBatch(FIRST);
    Thread producer = Thread.ofPlatform().daemon().start(secondAddition);
    while (producer.isAlive() && producer.getState() != Thread.State.WAITING) {
      Thread.sleep(1);
    }
    assertThat(secondAddition).isNotDone();
  }

  @Test
  void pollUnblocksTheProducer() throws Exception {
    assertThat(queue.pollBatch(Duration.ZERO)).isEqualTo(FIRST);
    assertThat(queue.pollBatch(Duration.ofMinutes(1))).isEqualTo(SECOND);
    assertThat(queue.pollBatch(Duration.ofMillis(1))).isNull();
  }

  @Test
  void closeUnblocksTheProducerAndDropsItsBatch() throws Exception {
    queue.close();
    secondAddition.get();

    assertThat(queue.pollBatch(Duration.ZERO)).isEqualTo(FIRST);
    assertThat(queue.pollBatch(Duration.ZERO)).isNull();
  }
}
