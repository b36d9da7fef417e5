package dev.factd.core.root;

import com.google.common.collect.Lists;
import dev.factd.consensus.ConsensusGroup;
import dev.factd.core.api.CoalescedTask;
import dev.factd.core.api.EventLoop;
import dev.factd.core.memory.HeapBudgets;
import dev.factd.core.table.KeyHash;
import dev.factd.core.wire.Expiry;
import dev.factd.core.wire.RootEntry;
import dev.factd.protocol.Limits;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Batches writes and expiries into root entries. Lives for one term, on the node loop. */
final class RootLeader {
  private static final long MAX_QUEUED_BYTES = 128 << 20;
  private static final int MAX_ENTRIES_IN_FLIGHT = 4;
  // The next entry records a smaller step.
  private static final long MIN_LOGGED_STEP_MILLIS = 500;
  private static final byte[] RESERVATION_PAYLOAD =
      RootEntry.newBuilder().setIsReservedIndex(true).build().toByteArray();

  // An expiry is encoded in 16 bytes, but takes as long to apply as a put of this size.
  private static final int EXPIRY_BYTES = 64;
  private static final int MAX_EXPIRIES_PER_GROUP = 4096;

  // Single writes share a group up to this size.
  private static final int MAX_SHARED_GROUP_BYTES = 4096;

  /** Either writes that share a revision, or expiries. */
  private static final class Group {
    final List<FlatWrite> writes = new ArrayList<>();
    final List<Expiry> expiries;
    final boolean isDeployment;
    long byteCount;
    long heapBytes;

    Group(List<Expiry> expiries, boolean isDeployment) {
      this.expiries = expiries;
      this.isDeployment = isDeployment;
      byteCount = (long) expiries.size() * EXPIRY_BYTES;
    }
  }

  final long term;
  final WriteCoalescer coalescer;
  final RecordExpirer expirer;
  private final WriteSequencer sequencer;
  private final WriteBacklog backlog;
  private final LogClock clock;
  private final ConsensusGroup group;
  private final EventLoop loop;
  private final EvidenceTable table;
  private final Pacing pacing;
  private final HeapBudgets budgets;
  private final CoalescedTask flush;
  private final CoalescedTask flushTimer;

  // An expiry never overtakes an earlier write, which may renew its record.
  private final ArrayDeque<Group> unsentGroups = new ArrayDeque<>();
  private long unsentBytes;
  private long unsentHeapBytes;
  private long bytesInFlight;
  private int entriesInFlight;
  private long flushedNanos;
  // When the current task started to pass writes to the coalescer.
  private long batchNanos;
  // The difference of the last entry's two stamps.
  private long loggedOffsetMillis;
  // A follower that gets writes must know that the first entry has committed, or it could not tell
  // how late they are. See ReceivedClock.
  private boolean isFirstEntryInFlight;
  private boolean isFlushing;
  private boolean isStopped;

  RootLeader(
      long term,
      ConsensusGroup group,
      EventLoop loop,
      RootState state,
      Pacing pacing,
      HeapBudgets budgets,
      LogClock clock) {
    this.budgets = budgets;
    this.clock = clock;
    this.pacing = pacing;
    this.flushedNanos = loop.getNanoTime();
    this.term = term;
    this.group = group;
    this.loop = loop;
    this.table = state.table;
    this.flush = new CoalescedTask(loop, this::flushEntry);
    this.flushTimer = new CoalescedTask(loop, this::queueFlush);
    this.coalescer = new WriteCoalescer(loop, state, budgets, this::addWrites);
    this.sequencer = new WriteSequencer(state::hasResult, this::queueWrite);
    this.backlog =
        new WriteBacklog(write -> coalescer.submitWrite(write, batchNanos), this::queueExpiries);
    this.expirer = new RecordExpirer(this, table);
  }

  /** Whether a log entry only reserves its index, and so is no revision. */
  static boolean isReservedIndex(byte[] payload) {
    return Arrays.equals(payload, RESERVATION_PAYLOAD);
  }

  /** Drops a write under overload: its origin sends it again while a caller waits. */
  void submitWrites(List<FlatWrite> writes) {
    batchNanos = loop.getNanoTime();
    for (FlatWrite write : writes) {
      if (unsentBytes + backlog.getByteCount() < MAX_QUEUED_BYTES && hasHeapFor(write)) {
        sequencer.submitWrite(write);
      }
    }
  }

  /**
   * The origins' limits do not bound this queue, since an origin forgets a write at its deadline. A
   * small write of a client without a backlog may exceed the budget by a quarter.
   */
  private boolean hasHeapFor(FlatWrite write) {
    long heapBytes = unsentHeapBytes + backlog.getHeapBytes();
    long maxBytes = budgets.getMaxQueuedWriteBytes();
    return heapBytes < maxBytes
        || (heapBytes < maxBytes + maxBytes / 4
            && write.estimateHeapBytes() <= MAX_SHARED_GROUP_BYTES
            && !backlog.hasWrite(write.getId().getClientId()));
  }

  /** Half of the next entry is filled in arrival order, and the rest in equal shares. */
  private void queueWrite(FlatWrite write) {
    if (backlog.isEmpty() && unsentBytes < getMaxEntryBytes() / 2) {
      coalescer.submitWrite(write, batchNanos);
    } else {
      backlog.addWrite(write);
    }
  }

  private long getMaxEntryBytes() {
    return pacing.getRootWindowBytes() / 2;
  }

  /** {@code next} must have no writes. */
  void appendEntry(RootEntry next) {
    isFirstEntryInFlight |= next.getTermId() != 0;
    appendEntry(next, List.of());
  }

  private void appendEntry(RootEntry next, List<FlatWrite> writes) {
    long clockMillis = getClockMillis();
    long wallClockMillis = loop.getWallClockMillis();
    loggedOffsetMillis = wallClockMillis - clockMillis;
    appendPayload(
        RootEntries.encodeEntry(
            next.toBuilder().setClockMs(clockMillis).setWallClockMs(wallClockMillis).build(),
            writes));
  }

  /** A node that starts later learns of a step only from the log; see {@link RevisionTimes}. */
  void logClockStep() {
    long clockMillis = getClockMillis();
    if (Math.abs(loop.getWallClockMillis() - clockMillis - loggedOffsetMillis)
        >= MIN_LOGGED_STEP_MILLIS) {
      appendEntry(RootEntry.newBuilder().setFormatVersion(RootState.FORMAT_VERSION).build());
    }
  }

  long getClockMillis() {
    return clock.getMillisAt(loop.getNanoTime());
  }

  private void appendPayload(byte[] payload) {
    entriesInFlight++;
    bytesInFlight += payload.length;
    group.append(term, payload);
  }

  /** Cancels a delayed flush, because the replica may be destroyed before it is due. */
  void stop() {
    isStopped = true;
  }

  void onEntryCommitted(int payloadBytes) {
    isFirstEntryInFlight = false;
    entriesInFlight--;
    bytesInFlight -= payloadBytes;
    queueFlush();
  }

  void onWritesApplied(List<FlatWrite> writes) {
    batchNanos = loop.getNanoTime();
    writes.forEach(write -> sequencer.onWriteApplied(write.getId()));
  }

  /**
   * A deployment gets a revision of its own. A wait names only a revision, and fails if that is a
   * deployment which was replaced.
   */
  private void addWrites(List<FlatWrite> writes) {
    for (int index = 0; index < writes.size(); index++) {
      FlatWrite write = writes.get(index);
      boolean isDeployment = isDeployment(write);
      Group last = unsentGroups.peekLast();
      if (last == null
          || isDeployment
          || last.isDeployment
          || !last.expiries.isEmpty()
          || (index == 0 && last.byteCount >= MAX_SHARED_GROUP_BYTES)) {
        last = new Group(List.of(), isDeployment);
        unsentGroups.add(last);
      }
      last.writes.add(write);
      last.byteCount += write.getSerializedSize();
      unsentBytes += write.getSerializedSize();
      long heapBytes = write.estimateHeapBytes();
      last.heapBytes += heapBytes;
      unsentHeapBytes += heapBytes;
      expirer.onChangesQueued(
          write.hasStage() ? Limits.MAX_STAGED_CHANGE_COUNT : write.getKeyHashCount());
    }
    // A pending timer serves a small batch, which then needs no read of the clock.
    if (!flushTimer.isPending()
        || entriesInFlight == 0
        || unsentBytes >= ConsensusGroup.LEARNER_BATCH_BYTES) {
      queueFlush();
    }
  }

  void addExpiries(List<Expiry> expiries) {
    backlog.addExpiries(expiries, loop.getNanoTime());
  }

  void queueTimedOutExpiries() {
    backlog.passTimedOutExpiries(loop.getNanoTime());
  }

  /** The held writes of a record go first. If one of them renews it, the expiry has no effect. */
  private void queueExpiries(List<Expiry> expiries) {
    coalescer.publishStagedWrites();
    expiries.forEach(expiry -> coalescer.publishHeldWrites(expiry.getKeyHash()));
    for (List<Expiry> part : Lists.partition(expiries, MAX_EXPIRIES_PER_GROUP)) {
      unsentGroups.add(new Group(part, false));
    }
    unsentBytes += (long) expiries.size() * EXPIRY_BYTES;
    queueFlush();
  }

  private static boolean isDeployment(FlatWrite write) {
    for (int index = 0; index < write.getKeyHashCount(); index++) {
      if (KeyHash.getKind(write.getKeyHash(index)) == KeyHash.FUNCTION) {
        return true;
      }
    }
    return false;
  }

  /** Small writes share the next entry while one is in flight. */
  private void queueFlush() {
    if (!flush.isPending()
        && !isFlushing
        && !isFirstEntryInFlight
        && !(unsentGroups.isEmpty() && backlog.isEmpty())
        && entriesInFlight < MAX_ENTRIES_IN_FLIGHT
        && bytesInFlight < pacing.getRootWindowBytes()) {
      long delayNanos = flushedNanos + Pacing.MAX_BATCH_DELAY_NANOS - loop.getNanoTime();
      if (delayNanos > 0
          && entriesInFlight > 0
          && backlog.isEmpty()
          && unsentBytes < ConsensusGroup.LEARNER_BATCH_BYTES) {
        flushTimer.scheduleRun(delayNanos);
      } else {
        flush.queueRun();
      }
    }
  }

  private void flushEntry() {
    if (isStopped) {
      return;
    }
    batchNanos = loop.getNanoTime();
    isFlushing = true;
    while (!backlog.isEmpty() && unsentBytes < getMaxEntryBytes()) {
      backlog.releaseWrite();
    }
    isFlushing = false;
    RootEntry.Builder entry =
        RootEntry.newBuilder()
            .setFormatVersion(RootState.FORMAT_VERSION)
            .setStableRevision(table.getRevision());
    RootEntry.Builder expiryEntry =
        RootEntry.newBuilder().setFormatVersion(RootState.FORMAT_VERSION);
    List<FlatWrite> writes = new ArrayList<>();
    long entryBytes = 0;
    while (!unsentGroups.isEmpty() && entryBytes < getMaxEntryBytes()) {
      Group next = unsentGroups.element();
      if (next.isDeployment && !writes.isEmpty()) {
        break;
      }
      unsentGroups.remove();
      writes.addAll(next.writes);
      if (!next.expiries.isEmpty()) {
        expiryEntry.addAllExpiries(next.expiries);
      }
      entryBytes += next.byteCount;
      unsentHeapBytes -= next.heapBytes;
      if (next.isDeployment) {
        break;
      }
    }
    unsentBytes -= entryBytes;
    flushedNanos = loop.getNanoTime();
    if (mayOverwriteVersion(writes)) {
      // The entry's revision becomes the version of the last write's value. An overwritten write
      // that reported it could replace that value unread, by compare-and-set.
      appendPayload(RESERVATION_PAYLOAD);
      entry.setFollowsReservedIndex(true);
    }
    if (!writes.isEmpty()) {
      appendEntry(entry.build(), writes);
    }
    if (expiryEntry.getExpiriesCount() > 0) {
      appendEntry(expiryEntry.build());
    }
    queueFlush();
  }

  private static boolean mayOverwriteVersion(List<FlatWrite> writes) {
    if (writes.size() == 1) {
      return false;
    }
    LongOpenHashSet hashes =
        new LongOpenHashSet(writes.stream().mapToInt(FlatWrite::getKeyHashCount).sum());
    for (FlatWrite write : writes) {
      if (write.hasStage()) {
        return true;
      }
      for (int index = 0; index < write.getKeyHashCount(); index++) {
        long hash = write.getKeyHash(index);
        if (KeyHash.getKind(hash) == KeyHash.EVIDENCE && !hashes.add(hash)) {
          return true;
        }
      }
    }
    return false;
  }
}
