package dev.factd.core.repair;

import dev.factd.core.fact.Closure;
import dev.factd.core.fact.ClosureBuilder;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.SegmentStore;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.repair.index.StaleFinder;
import dev.factd.core.table.ByteReader;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.concurrent.TimeUnit;

/**
 * Lets every node forget old tombstones. A sweep at revision R durably marks the facts that a
 * tombstone makes stale, and voids leases and attempts with superseded reads, before it logs R.
 */
final class Sweeper {
  private static final int STEP_SIZE = 1024;
  private static final long SHORTAGE_INTERVAL_MILLIS = 1000;

  private final LeaderTerm term;
  private final StaleFinder finder;
  private final Definitions definitions;
  private final TaskTable tasks;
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
      LeaseTable leases) {
    this.term = term;
    this.finder = finder;
    this.definitions = definitions;
    this.tasks = tasks;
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
    for (ActiveLease lease : leases.copyAll()) {
      lease.addResolvedInputsTo(closureBuilder);
      lease.isSuperseded |= isAffected(closureBuilder.takeClosure());
    }
    LongArrayList hashes = tasks.copyHashes();
    checkSegments(0, () -> markFacts(hashes, revision));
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
    return TimeUnit.MILLISECONDS.toNanos(
        host.getMemoryAdmission().hasShortage()
            ? Math.min(intervalMillis, SHORTAGE_INTERVAL_MILLIS)
            : intervalMillis);
  }

  private void markFacts(LongArrayList hashes, long revision) {
    for (int count = 0; count < STEP_SIZE && !hashes.isEmpty(); count++) {
      long hash = hashes.popLong();
      Task task = tasks.get(hash);
      if (task != null) {
        tasks.dropStaleAttempt(task);
      }
      FactRecord record = term.log().getLatest(hash);
      if (record != null
          && !record.hasStaleMark()
          && isAffected(closureBuilder.expandClosure(record))) {
        term.log().writeFact(hash, record.withStaleMark(), null);
        if (task != null) {
          task.record = null;
        }
      }
    }
    if (hashes.isEmpty()) {
      term.log().openEntry().recordSweep(revision);
      term.log().afterApplied(() -> isRunning = false, () -> {});
    } else {
      term.log()
          .afterApplied(() -> term.loop().execute(() -> markFacts(hashes, revision)), () -> {});
    }
  }

  /** Whether the closure is stale, and might not look stale without the tombstones. */
  private boolean isAffected(Closure closure) {
    ByteReader versions = closure.readVersions();
    for (int index = 0; index < closure.getEntryCount(); index++) {
      long hash = closure.getHash(index);
      if (term.evidence().getVersion(hash) > Closure.decodeVersion(versions.readVarint())
          && term.evidence().isTombstone(hash)) {
        return true;
      }
    }
    for (int index = 0; index < closure.getSegmentCount(); index++) {
      if (!term.store().getSegments().isSegmentCurrent(closure.getSegmentId(index))) {
        return true;
      }
    }
    return false;
  }
}
