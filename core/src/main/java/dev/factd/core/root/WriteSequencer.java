package dev.factd.core.root;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import dev.factd.core.wire.LoggedWrite;
import dev.factd.protocol.WriteId;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Admits each write to the root log once, and after the writes in its {@code previous_sequences}.
 * Those share a key with it, so the coalescer keeps that order. Lives for one term of the root
 * leader, on the node loop.
 */
final class WriteSequencer {
  /** Past this size the oldest deferred write is dropped. Its origin sends it again, if needed. */
  static final long MAX_DEFERRED_BYTES = 32 << 20;

  /** Estimates the memory of a deferred write beyond its serialized size. */
  private static final int OVERHEAD_BYTES = 1024;

  /** {@code missingIndex} is the index of the first previous sequence that is not admitted. */
  private record DeferredWrite(FlatWrite write, int missingIndex) {
    long getMissingIdentity() {
      return WriteHistory.hashWriteId(getPreviousId(write, missingIndex));
    }

    long countBytes() {
      return (long) write.getSerializedSize() + OVERHEAD_BYTES;
    }
  }

  private final Predicate<WriteId> hasResult;
  private final Consumer<FlatWrite> sink;

  // Writes that are held or in flight. Their origins resend them until they are applied.
  private final WriteIdMap<Boolean> queuedIds = new WriteIdMap<>();

  private final Long2ObjectLinkedOpenHashMap<DeferredWrite> deferredWrites =
      new Long2ObjectLinkedOpenHashMap<>();
  private final SetMultimap<Long, Long> deferredIdentitiesByMissing = LinkedHashMultimap.create();
  private long deferredBytes;

  WriteSequencer(Predicate<WriteId> hasResult, Consumer<FlatWrite> sink) {
    this.hasResult = hasResult;
    this.sink = sink;
  }

  static WriteId getPreviousId(FlatWrite write, int index) {
    return write.getId().toBuilder().setSequence(write.getPreviousSequences().get(index)).build();
  }

  /** {@code write} replaces a deferred attempt, whose previous writes may have failed since. */
  void submitWrite(FlatWrite write) {
    WriteId id = write.getId();
    if (!deferredWrites.isEmpty() && deferredWrites.containsKey(WriteHistory.hashWriteId(id))) {
      removeDeferredWrite(WriteHistory.hashWriteId(id));
    }
    if (queuedIds.get(id) == null && admitOrDeferWrite(write, 0)) {
      resumeSuccessors(id);
    }
  }

  /** An earlier leader may have admitted the write. */
  void onWriteApplied(WriteId id) {
    queuedIds.remove(id);
    resumeSuccessors(id);
  }

  /** Returns whether the write was admitted. */
  private boolean admitOrDeferWrite(FlatWrite write, int firstIndex) {
    int previousCount = write.getPreviousSequences().size();
    for (int index = firstIndex; index < previousCount; index++) {
      WriteId previousId = getPreviousId(write, index);
      if (queuedIds.get(previousId) == null && !hasResult.test(previousId)) {
        deferWrite(WriteHistory.hashWriteId(write.getId()), new DeferredWrite(write, index));
        return false;
      }
    }
    queuedIds.put(write.getId(), true);
    sink.accept(previousCount == 0 ? write : clearPreviousSequences(write.toMessage()));
    return true;
  }

  private static FlatWrite clearPreviousSequences(LoggedWrite write) {
    return FlatWrite.of(
        write.toBuilder()
            .setRequest(write.getRequest().toBuilder().clearPreviousSequences())
            .build());
  }

  private void resumeSuccessors(WriteId id) {
    if (deferredWrites.isEmpty()) {
      return;
    }
    Queue<Long> successors =
        new ArrayDeque<>(deferredIdentitiesByMissing.get(WriteHistory.hashWriteId(id)));
    while (!successors.isEmpty()) {
      long successor = successors.remove();
      DeferredWrite deferred = removeDeferredWrite(successor);
      if (admitOrDeferWrite(deferred.write(), deferred.missingIndex())) {
        successors.addAll(deferredIdentitiesByMissing.get(successor));
      }
    }
  }

  /** A write that is deferred again adds no bytes, and so drops no other. */
  private void deferWrite(long identity, DeferredWrite write) {
    deferredWrites.put(identity, write);
    deferredIdentitiesByMissing.put(write.getMissingIdentity(), identity);
    deferredBytes += write.countBytes();
    while (deferredBytes > MAX_DEFERRED_BYTES) {
      removeDeferredWrite(deferredWrites.firstLongKey());
    }
  }

  private DeferredWrite removeDeferredWrite(long identity) {
    DeferredWrite write = deferredWrites.remove(identity);
    deferredIdentitiesByMissing.remove(write.getMissingIdentity(), identity);
    deferredBytes -= write.countBytes();
    return write;
  }
}
