package dev.factd.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.fact.Dictionary;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.RecordEncoder;
import dev.factd.core.table.KeyHash;
import dev.factd.protocol.Definition;
import org.junit.jupiter.api.Test;

class TaskTest {
  private final FactRecord record =
      new RecordEncoder(Dictionary.EMPTY, null)
          .create(
              KeyHash.of(KeyHash.FACT, "quote"),
              Definition.newBuilder().setKey("quote").setFunction("price").build(),
              1);

  @Test
  void keepsItsRecordWhileLeased() {
    Task task = createQueuedTask();

    task.enterState(Task.State.LEASED);

    assertThat(task.record).isSameAs(record);
    assertThat(task.lane.runningCount).isEqualTo(1);
  }

  @Test
  void releasesItsRecordWhenItStopsRunning() {
    for (Task.State state :
        new Task.State[] {
          Task.State.WAITING, Task.State.BACKOFF, Task.State.NO_WORKER, Task.State.DONE
        }) {
      Task task = createQueuedTask();

      task.enterState(state);

      assertThat(task.record).as("the record in state %s", state).isNull();
      assertThat(task.lane.runningCount).isZero();
    }
  }

  private Task createQueuedTask() {
    FunctionState function = new FunctionState(0, "price", KeyHash.of(KeyHash.FUNCTION, "price"));
    Task task = new Task(record, function, new Lane(Lane.UNKNOWN_CAUSE), 0);
    task.enterState(Task.State.QUEUED);
    task.record = record;
    return task;
  }
}
