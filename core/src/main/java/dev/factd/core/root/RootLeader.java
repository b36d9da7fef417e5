package dev.factd.core.root;

import dev.factd.consensus.ConsensusGroup;
import dev.factd.core.api.EventLoop;
import dev.factd.core.wire.LoggedWrite;
import dev.factd.core.wire.RootEntry;
import dev.factd.protocol.WriteRequest;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayDeque;
import java.util.List;

/** Batches writes into root entries. Lives for one term, on the node loop. */
final class RootLeader {
  private static final long MAX_QUEUED_BYTES = 128 << 20;
  private static final int MAX_ENTRIES_IN_FLIGHT = 4;

  final long term;
  final WriteCoalescer coalescer;
  private final ConsensusGroup group;
  private final EventLoop loop;
  private final Pacing pacing;

  // Writes that are held or in flight. Their origins resend them until they are applied.
  private final LongOpenHashSet queuedIdentities = new LongOpenHashSet();

  // The writes of one element must share a revision.
  private final ArrayDeque<List<LoggedWrite>> unsentGroups = new ArrayDeque<>();
  private long unsentBytes;
  private long bytesInFlight;
  private int entriesInFlight;
  private long flushedNanos;
  private boolean isFlushQueued;
  private boolean isStopped;

  RootLeader(long term, ConsensusGroup group, EventLoop loop, RootState state, Pacing pacing) {
    this.pacing = pacing;
    this.flushedNanos = loop.getNanoTime();
    this.term = term;
    this.group = group;
    this.loop = loop;
    this.coalescer = new WriteCoalescer(loop, state.holdPolicies, this::addWrites);
  }

  /** Drops the write under overload: its origin bounds its own queue, and sends it again. */
  void submitWrite(WriteRequest request) {
    if (unsentBytes < MAX_QUEUED_BYTES
        && queuedIdentities.add(WriteHistory.identify(request.getId()))) {
      coalescer.submitWrite(request);
    }
  }

  void appendEntry(RootEntry next) {
    byte[] payload = next.toByteArray();
    entriesInFlight++;
    bytesInFlight += payload.length;
    group.append(term, payload);
  }

  /** Cancels a delayed flush, because the replica may be destroyed before it is due. */
  void stop() {
    isStopped = true;
  }

  /** Whether a further entry will soon tell the replicas that the earlier ones are committed. */
  boolean hasBacklog() {
    return entriesInFlight > 0 || !unsentGroups.isEmpty();
  }

  void onEntryCommitted(int payloadBytes) {
    entriesInFlight--;
    bytesInFlight -= payloadBytes;
    queueFlush();
  }

  void onWriteApplied(WriteRequest request) {
    queuedIdentities.remove(WriteHistory.identify(request.getId()));
  }

  private void addWrites(List<LoggedWrite> writes) {
    unsentGroups.add(writes);
    unsentBytes += countBytes(writes);
    queueFlush();
  }

  private static long countBytes(List<LoggedWrite> writes) {
    long byteCount = 0;
    for (LoggedWrite write : writes) {
      byteCount += write.getSerializedSize();
    }
    return byteCount;
  }

  private void queueFlush() {
    if (!isFlushQueued
        && !unsentGroups.isEmpty()
        && entriesInFlight < MAX_ENTRIES_IN_FLIGHT
        && bytesInFlight < pacing.getRootWindowBytes()) {
      isFlushQueued = true;
      Runnable flush =
          () -> {
            isFlushQueued = false;
            flushEntry();
          };
      long delayNanos = flushedNanos + pacing.getRootEntryIntervalNanos() - loop.getNanoTime();
      if (delayNanos > 0) {
        loop.schedule(delayNanos, flush);
      } else {
        loop.execute(flush);
      }
    }
  }

  private void flushEntry() {
    if (isStopped) {
      return;
    }
    RootEntry.Builder entry = RootEntry.newBuilder();
    long entryBytes = 0;
    while (!unsentGroups.isEmpty() && entryBytes < pacing.getRootWindowBytes() / 2) {
      List<LoggedWrite> writes = unsentGroups.remove();
      entry.addAllWrites(writes);
      entryBytes += countBytes(writes);
    }
    unsentBytes -= entryBytes;
    flushedNanos = loop.getNanoTime();
    appendEntry(entry.build());
    queueFlush();
  }
}
