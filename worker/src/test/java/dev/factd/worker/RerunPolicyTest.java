package dev.factd.worker;

import static dev.factd.worker.TaskQueueTest.createTask;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RerunPolicyTest {
  private static final long THRESHOLD_NANOS = TimeUnit.HOURS.toNanos(1);

  private final TaskQueue queue = new TaskQueue();
  private final RerunPolicy policy = new RerunPolicy(queue, THRESHOLD_NANOS);
  private final Task task = createTask(1, 0);

  @BeforeEach
  void startDeferrableTask() {
    task.computeStartNanos = System.nanoTime();
    queue.addTasks(List.of(createTask(2, 0)));
    assertThat(policy.shouldDeferRead(task)).isTrue();
  }

  @Test
  void readBlocksIfNoOtherLeaseIsQueued() throws Exception {
    queue.takeTask();
    assertThat(policy.shouldDeferRead(task)).isFalse();
  }

  @Test
  void readBlocksIfALookupWaits() {
    task.isPromoted = true;
    assertThat(policy.shouldDeferRead(task)).isFalse();
  }

  @Test
  void readBlocksAfterTheThreshold() {
    task.computeStartNanos -= THRESHOLD_NANOS;
    assertThat(policy.shouldDeferRead(task)).isFalse();
  }

  @Test
  void readBlocksAfterTheLastRerun() {
    task.rerunCount = RerunPolicy.MAX_RERUN_COUNT;
    assertThat(policy.shouldDeferRead(task)).isFalse();
  }
}
