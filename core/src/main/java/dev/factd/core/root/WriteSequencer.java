package dev.factd.core.root;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import dev.factd.core.wire.LoggedWrite;
import dev.factd.protocol.WriteId;
import dev.factd.protocol.WriteRequest;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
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
  private record DeferredWrite(LoggedWrite write, int missingIndex) {
    long getMissingIdentity() {
      return WriteHistory.hashWriteId(getPreviousId(write.getRequest(), missingIndex));
    }

    long countBytes() {
      return (long) write.getSerializedSize() + OVERHEAD_BYTES;
    }
  }

  private final Predicate<WriteId> hasResult;
  private final Consumer<LoggedWrite> sink;

  // Writes that are held or in flight. Their origins resend them until they are applied.
  private final LongOpenHashSet queuedIdentities = new LongOpenHashSet();

  private final Long2ObjectLinkedOpenHashMap<DeferredWrite> deferredWrites =
      new Long2ObjectLinkedOpenHashMap<>();
  private final SetMultimap<Long, Long> deferredIdentitiesByMissing = LinkedHashMultimap.create();
  private long deferredBytes;

  WriteSequencer(Predicate<WriteId> hasResult, Consumer<LoggedWrite> sink) {
    this.hasResult = hasResult;
    this.sink = sink;
  }

  static WriteId getPreviousId(WriteRequest request, int index) {
    return request.getId().toBuilder().setSequence(request.getPreviousSequences(index)).build();
  }

  /** {@code write} replaces a deferred attempt, whose previous writes may have failed since. */
  void submitWrite(LoggedWrite write) {
    long identity = WriteHistory.hashWriteId(write.getRequest().getId());
    if (deferredWrites.containsKey(identity)) {
      removeDeferredWrite(identity);
    }
    if (!queuedIdentities.contains(identity) && admitOrDeferWrite(identity, write, 0)) {
      resumeSuccessors(identity);
    }
  }

  /** An earlier leader may have admitted the write. */
  void onWriteApplied(WriteId id) {
    long identity = WriteHistory.hashWriteId(id);
    queuedIdentities.remove(identity);
    resumeSuccessors(identity);
  }

  /** Returns whether the write was admitted. */
  private boolean admitOrDeferWrite(long identity, LoggedWrite write, int firstIndex) {
    WriteRequest request = write.getRequest();
    for (int index = firstIndex; index < request.getPreviousSequencesCount(); index++) {
      WriteId previousId = getPreviousId(request, index);
      if (!queuedIdentities.contains(WriteHistory.hashWriteId(previousId))
          && !hasResult.test(previousId)) {
        deferWrite(identity, new DeferredWrite(write, index));
        return false;
      }
    }
    queuedIdentities.add(identity);
    sink.accept(
        request.getPreviousSequencesCount() == 0
            ? write
            : write.toBuilder().setRequest(request.toBuilder().clearPreviousSequences()).build());
    return true;
  }

  private void resumeSuccessors(long identity) {
    if (deferredWrites.isEmpty()) {
      return;
    }
    Queue<Long> successors = new ArrayDeque<>(deferredIdentitiesByMissing.get(identity));
    while (!successors.isEmpty()) {
      long successor = successors.remove();
      DeferredWrite deferred = removeDeferredWrite(successor);
      if (admitOrDeferWrite(successor, deferred.write(), deferred.missingIndex())) {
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
