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
  final List<String> keys;
  final ImmutableSet<KeyLocks.Key> changedKeys;
  final ImmutableSet<String> conditionKeys;
  final int byteCount;
  private final boolean isBlocking;

  /** Has its WriteId once it is registered. */
  WriteRequest request;

  /** 0 while the write is not registered in {@link WriteOverlaps}. */
  long sequence;

  /** Set before the first attempt. */
  @Nullable Batch<PendingWrite> batch;

  /** A node has reported the write's outcome, so the cluster defers no later write for it. */
  boolean hasAnswer;

  /** With {@code isBlocking}, the calling thread waits for the result. */
  PendingWrite(WriteRequest request, boolean isSheddable, boolean isBlocking) {
    super(isSheddable);
    this.isBlocking = isBlocking;
    this.request = request.toBuilder().clearId().clearPreviousSequences().build();
    this.byteCount = this.request.getSerializedSize();
    this.keys = request.getChangesList().stream().map(ChangeKeys::getKey).toList();
    this.changedKeys =
        ImmutableSet.copyOf(
            Lists.transform(
                request.getChangesList(),
                change -> new KeyLocks.Key(ChangeKeys.getKind(change), ChangeKeys.getKey(change))));
    this.conditionKeys =
        ImmutableSet.copyOf(Lists.transform(request.getConditionsList(), Condition::getKey));
  }

  Map<KeyLocks.Key, KeyLocks.Mode> getLockModes() {
    Map<KeyLocks.Key, KeyLocks.Mode> modes = new HashMap<>();
    changedKeys.forEach(key -> modes.put(key, KeyLocks.Mode.WRITE));
    boolean isSingleUpdate =
        keys.size() == 1
            && request.getConditionsCount() == 1
            && request.getConditions(0).getVersion() != 0;
    KeyLocks.Mode updateMode =
        isBlocking && isSingleUpdate
            ? KeyLocks.Mode.BLOCKING_COMPARE_AND_SET
            : KeyLocks.Mode.EXCLUSIVE;
    for (String key : conditionKeys) {
      modes.merge(
          new KeyLocks.Key(KeyKind.KEY_KIND_EVIDENCE, key),
          KeyLocks.Mode.TEST,
          (changeMode, testMode) -> updateMode);
    }
    return modes;
  }
}
