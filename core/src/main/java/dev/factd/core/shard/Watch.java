package dev.factd.core.shard;

import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.InputRef;
import dev.factd.core.wire.InputStatus;
import dev.factd.core.wire.SegmentCursor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A leader's interest in an input fact of any shard, shared by the tasks that need it. */
final class Watch {
  final InputRef input;
  final int shard;

  /** May hold tasks that have lost interest; see {@link #isUsedBy}. */
  final List<Task> tasks = new ArrayList<>(2);

  /** Null until the input's leader has answered. */
  @Nullable InputStatus status;

  @Nullable FactRecord record;

  /** The revision at which the input's leader found {@code record} current. */
  long checkedRevision;

  /** The first of the input's closure segments that has not arrived, after a part of them has. */
  @Nullable SegmentCursor nextPart;

  String failure = "";
  int priority;
  long sentNanos;

  Watch(InputRef input, int shard) {
    this.input = input;
    this.shard = shard;
  }

  boolean isUsedBy(Task task) {
    return task.watches != null && task.watches.get(input.getHash()) == this;
  }

  /** Whether the input will not become VALID by waiting for a repair. */
  boolean isStuck() {
    return status == InputStatus.INPUT_STATUS_FAILED
        || status == InputStatus.INPUT_STATUS_UNDEFINED;
  }
}
