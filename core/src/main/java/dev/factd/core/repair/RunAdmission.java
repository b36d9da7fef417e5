package dev.factd.core.repair;

import dev.factd.core.fact.ClosureBuilder;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.memory.MemoryAdmission;
import dev.factd.core.memory.MemoryLevel;
import dev.factd.core.repair.input.Computation;
import dev.factd.core.table.MemorySize;
import org.jspecify.annotations.Nullable;

/**
 * Admits the memory for the closure of a run that ends without a commit. The leader keeps it to
 * detect changes, and for waits and listings. It has the level of the commit, which takes as much.
 */
final class RunAdmission {
  /** A run may add this many keys without admission. */
  static final int MAX_UNCOUNTED_KEY_COUNT = 16;

  // An entry in the attempt and in the run history, and a posting.
  private static final MemorySize CLOSURE_KEY_SIZE = new MemorySize(24, 8);
  // An element of the required set and of the wait. Tasks share the request.
  private static final MemorySize REQUIRED_INPUT_SIZE = new MemorySize(64, 0);

  private final MemoryAdmission admission;
  private final ClosureBuilder builder = new ClosureBuilder();

  RunAdmission(MemoryAdmission admission) {
    this.admission = admission;
  }

  /** Returns the number of entries and segments in the closure of {@code computation}. */
  int countKeys(Computation computation) {
    computation.addTo(builder);
    int keyCount = builder.getSize();
    builder.clear();
    return keyCount;
  }

  /** Returns null if the run may replace the task's attempt. */
  MemoryAdmission.@Nullable Refusal admitRun(
      Task task, Computation computation, int requiredInputCount) {
    int addedKeyCount = countKeys(computation);
    int addedInputCount = requiredInputCount;
    if (task.attempt != null) {
      addedKeyCount -=
          task.attempt.closure.getEntryCount() + task.attempt.closure.getSegmentCount();
      addedInputCount -= task.attempt.requiredInputs.size();
    }
    return admitGrowth(addedKeyCount, addedInputCount);
  }

  /**
   * Returns whether the task's first failure fits. A withdrawal moves {@code record} to a larger
   * cell, and the old cell stays allocated until a compaction.
   */
  boolean admitFailure(Task task, @Nullable FactRecord record, Computation computation) {
    if (task.attempt != null || record == null) {
      return true;
    }
    long cellBytes =
        record.hasValue() ? MemorySize.ofRecord(record.getBytes().length).offHeapBytes() : 0;
    MemorySize size =
        MemorySize.ofOffHeap(cellBytes + countKeys(computation) * CLOSURE_KEY_SIZE.offHeapBytes());
    MemoryAdmission.Refusal refusal = admitStep(size, MemoryLevel.FAILURE);
    // Other unreported steps have been admitted below a lower level.
    return refusal == null || refusal.isTemporary();
  }

  /** Returns whether a task may keep {@code addedKeyCount} further keys. */
  boolean admitKeys(int addedKeyCount) {
    return admitGrowth(addedKeyCount, 0) == null;
  }

  private MemoryAdmission.@Nullable Refusal admitGrowth(int addedKeyCount, int addedInputCount) {
    if (addedKeyCount + addedInputCount <= MAX_UNCOUNTED_KEY_COUNT) {
      return null;
    }
    MemorySize size =
        CLOSURE_KEY_SIZE
            .multipliedBy(addedKeyCount)
            .plus(REQUIRED_INPUT_SIZE.multipliedBy(addedInputCount))
            .getIncrease();
    return admitStep(size, MemoryLevel.GROWTH);
  }

  MemoryAdmission.@Nullable Refusal admitStep(MemorySize size, MemoryLevel level) {
    MemoryAdmission.Refusal refusal = admission.tryReserve(size, level);
    if (refusal == null) {
      admission.endStep(size);
    }
    return refusal;
  }
}
