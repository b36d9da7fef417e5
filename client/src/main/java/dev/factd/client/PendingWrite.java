package dev.factd.client;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import dev.factd.protocol.ChangeKeys;
import dev.factd.protocol.Condition;
import dev.factd.protocol.KeyKind;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One write. After submission, the I/O thread owns the mutable fields. */
final class PendingWrite extends Call<WriteResponse> {
  /** How a write uses a key. Two writes conflict unless both have one mode other than UPDATE. */
  enum Mode {
    /** It changes the key without a condition on it. The cluster keeps the highest sequence. */
    CHANGE,

    /** It has a condition on the key, and does not change it. */
    TEST,

    /**
     * A blocking compare-and-set of an existing record. Two of them are on different threads, and
     * so have no order. Neither makes the cluster drop the other, whose condition fails instead.
     */
    BLOCKING_COMPARE_AND_SET,

    /** Any other write that tests and changes the key. */
    UPDATE
  }

  final List<String> keys;
  final Map<KeyLocks.Key, Mode> modesByKey;
  final ImmutableSet<KeyLocks.Key> changedKeys;
  final ImmutableSet<String> conditionKeys;
  final int byteCount;

  /**
   * Its end in the {@link WriteBacklog}, and so its position in the send queue. The submission sets
   * it, unless the write takes over that of an unsent one.
   */
  long endOffset;

  /** It has left the send queue at least once. Any thread may read it. */
  volatile boolean wasSent;

  /** Has its WriteId once it is registered. */
  WriteRequest request;

  /** 0 while the write is not registered in {@link WriteOverlaps}. */
  long sequence;

  /** It conflicted with an unfinished write, so it follows all earlier writes of its keys. */
  boolean isBarrier;

  /** Set before the first attempt. */
  @Nullable Batch<PendingWrite> batch;

  /** A node has reported the write's outcome, so the cluster defers no later write for it. */
  boolean hasAnswer;

  /** With {@code isBlocking}, the calling thread waits for the result. */
  PendingWrite(WriteRequest request, boolean isSheddable, boolean isBlocking) {
    super(isSheddable);
    this.request =
        request.toBuilder().clearId().clearPreviousSequences().clearLastAbandonedSequence().build();
    this.byteCount = this.request.getSerializedSize();
    this.keys = request.getChangesList().stream().map(ChangeKeys::getKey).toList();
    this.changedKeys =
        ImmutableSet.copyOf(
            Lists.transform(
                request.getChangesList(),
                change -> new KeyLocks.Key(ChangeKeys.getKind(change), ChangeKeys.getKey(change))));
    this.conditionKeys =
        ImmutableSet.copyOf(Lists.transform(request.getConditionsList(), Condition::getKey));
    this.modesByKey = computeModes(isBlocking);
  }

  boolean hasFailedUnsent() {
    return isCompletedExceptionally() && !wasSent;
  }

  private Map<KeyLocks.Key, Mode> computeModes(boolean isBlocking) {
    Map<KeyLocks.Key, Mode> modes = new HashMap<>();
    changedKeys.forEach(key -> modes.put(key, Mode.CHANGE));
    boolean isSingleUpdate =
        keys.size() == 1
            && request.getConditionsCount() == 1
            && request.getConditions(0).getVersion() != 0;
    Mode updateMode = isBlocking && isSingleUpdate ? Mode.BLOCKING_COMPARE_AND_SET : Mode.UPDATE;
    for (String key : conditionKeys) {
      modes.merge(
          new KeyLocks.Key(KeyKind.KEY_KIND_EVIDENCE, key),
          Mode.TEST,
          (changeMode, testMode) -> updateMode);
    }
    return modes;
  }
}
