package dev.factd.core.repair;

import dev.factd.core.fact.Closure;
import dev.factd.core.fact.ClosureBuilder;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.RunOutcomes;
import dev.factd.core.fact.SegmentStore;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.log.LogReservation;
import dev.factd.core.memory.MemoryAdmission;
import dev.factd.core.repair.index.StaleFinder;
import dev.factd.core.wire.FactAnnotations;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.concurrent.TimeUnit;

/**
 * Lets every node forget old tombstones. A sweep at revision R durably marks the facts that a
 * tombstone makes stale, and voids leases and attempts with superseded reads, before it logs R.
 */
final class Sweeper {
  private static final int STEP_SIZE = 1024;
  // With more stale facts than this, a sweep reads the table instead of copying their hashes.
  private static final int MAX_COPIED_COUNT = 1 << 17;
  private static final long SHORTAGE_INTERVAL_MILLIS = 1000;

  private final LeaderTerm term;
  private final StaleFinder finder;
  private final Definitions definitions;
  private final TaskTable tasks;
  private final StaleFacts staleFacts;
  private final LeaseTable leases;
  private final ClosureBuilder closureBuilder = new ClosureBuilder();
  private final RepairHost host;
  private long sweptNanos;
  private boolean isRunning;

  Sweeper(
      LeaderTerm term,
      RepairHost host,
      StaleFinder finder,
      Definitions definitions,
      TaskTable tasks,
      StaleFacts staleFacts,
      LeaseTable leases) {
    this.term = term;
    this.finder = finder;
    this.definitions = definitions;
    this.tasks = tasks;
    this.staleFacts = staleFacts;
    this.leases = leases;
    this.host = host;
    this.sweptNanos = term.loop().getNanoTime();
  }

  void tick(long now) {
    // A sweep would not mark the frozen facts of a split, which replicas still serve.
    if (isRunning
        || term.store().getSplitState().isHandingOff()
        || finder.isScanning()
        || !definitions.hasLoggedAllChanges()
        || now - sweptNanos < getIntervalNanos()) {
      return;
    }
    sweptNanos = now;
    long revision = finder.getProcessedRevision();
    long swept = term.store().getSweptRevision();
    if (revision <= swept || term.evidence().getNewestTombstoneRevision() <= swept) {
      return;
    }
    isRunning = true;
    TombstoneFinder tombstones = new TombstoneFinder(term.evidence(), term.store().getSegments());
    for (ActiveLease lease : leases.copyAll()) {
      lease.addResolvedInputsTo(closureBuilder);
      lease.isSuperseded |= isAffected(closureBuilder.takeClosure(), tombstones);
    }
    Runnable logSweep =
        () -> {
          term.log().openEntry().recordSweep(revision);
          term.log().afterApplied(() -> isRunning = false, () -> {});
        };
    checkSegments(
        0,
        () -> {
          if (staleFacts.getCount() > MAX_COPIED_COUNT) {
            markTable(0, tombstones, logSweep);
          } else {
            markFacts(staleFacts.copyHashes(), tombstones, logSweep);
          }
        });
  }

  /**
   * A segment that a tombstone makes stale would later look current, and never be dropped. Its
   * store remembers a failed check.
   */
  private void checkSegments(long cursor, Runnable onDone) {
    SegmentStore segments = term.store().getSegments();
    LongArrayList page = new LongArrayList();
    long nextCursor = segments.getTable().collectPage(cursor, STEP_SIZE / 8, page);
    page.forEach(segments::isSegmentCurrent);
    if (nextCursor == 0) {
      onDone.run();
    } else {
      term.loop().execute(() -> checkSegments(nextCursor, onDone));
    }
  }

  /**
   * Deletes are the remedy for a memory shortage, but their tombstones take memory until a sweep.
   */
  private long getIntervalNanos() {
    long intervalMillis = host.getSweepIntervalMillis();
    MemoryAdmission admission = host.getMemoryAdmission();
    boolean isUrgent =
        admission.hasShortage()
            || term.evidence().getQueuedTombstoneCount()
                > admission.getBudgets().getMaxTombstoneCount();
    return TimeUnit.MILLISECONDS.toNanos(
        isUrgent ? Math.min(intervalMillis, SHORTAGE_INTERVAL_MILLIS) : intervalMillis);
  }

  /** Marks the stale facts from {@code cursor} on. */
  private void markTable(long cursor, TombstoneFinder tombstones, Runnable onDone) {
    LongArrayList page = new LongArrayList();
    long nextCursor = term.store().getTable().collectPage(cursor, STEP_SIZE, page);
    LongArrayList staleHashes = new LongArrayList();
    for (FactRecord record : term.log().getAllLatest(page)) {
      if (!term.store().isCurrent(record)) {
        staleHashes.add(record.getHash());
      }
    }
    markFacts(
        staleHashes,
        tombstones,
        nextCursor == 0
            ? onDone
            : () -> queueStep(() -> markTable(nextCursor, tombstones, onDone)));
  }

  private void markFacts(LongArrayList hashes, TombstoneFinder tombstones, Runnable onDone) {
    // A mark logs the record, apart from a long value.
    for (int count = 0; count < STEP_SIZE && !term.log().isFull() && !hashes.isEmpty(); count++) {
      long hash = hashes.popLong();
      FactRecord record = term.log().getLatest(hash);
      if (record == null) {
        continue;
      }
      staleFacts.checkFact(record, StaleFinder.UNKNOWN_KEY);
      if (markRecord(record, tombstones)) {
        Task task = tasks.get(hash);
        if (task != null) {
          task.record = null;
        }
      }
    }
    if (hashes.isEmpty()) {
      onDone.run();
    } else {
      queueStep(() -> markFacts(hashes, tombstones, onDone));
    }
  }

  private void queueStep(Runnable step) {
    term.log().afterApplied(() -> term.loop().execute(step), () -> {});
  }

  /** Returns whether it wrote the record. The first tombstone is kept for explanations. */
  private boolean markRecord(FactRecord record, TombstoneFinder tombstones) {
    FactAnnotations logged = record.getAnnotations();
    FactAnnotations.Builder next = logged.toBuilder();
    Closure closure = closureBuilder.expandClosure(record);
    long keyHash = logged.getSweptKeyHash() == 0 ? tombstones.findInClosure(closure) : 0;
    if (keyHash != 0) {
      next.setSweptKeyHash(keyHash).setSweptKeyVersion(term.evidence().getStoredVersion(keyHash));
    }
    if (isAffected(RunOutcomes.getRunClosure(logged.getOutcome()), tombstones)) {
      next.setOutcome(RunOutcomes.withoutRun(logged.getOutcome()));
    }
    if (next.build().equals(logged)
        && (record.hasStaleMark() || !isAffected(closure, tombstones))) {
      return false;
    }
    LogReservation reservation = term.log().reserveWithin(LogReservation.OtherLimit.STEP);
    reservation.writeAnnotations(record, next.build());
    return true;
  }

  /** Whether the closure is stale, and might not look stale without the tombstones. */
  private boolean isAffected(Closure closure, TombstoneFinder tombstones) {
    if (tombstones.findInEntries(closure) != 0) {
      return true;
    }
    for (int index = 0; index < closure.getSegmentCount(); index++) {
      if (!term.store().getSegments().isSegmentCurrent(closure.getSegmentId(index))) {
        return true;
      }
    }
    return false;
  }
}
