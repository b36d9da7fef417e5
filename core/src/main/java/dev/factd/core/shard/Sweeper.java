package dev.factd.core.shard;

import dev.factd.core.fact.Closure;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.SegmentStore;
import dev.factd.core.table.ByteReader;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.concurrent.TimeUnit;

/**
 * Lets every node forget old tombstones. A sweep at revision R durably marks the facts that a
 * tombstone makes stale, and voids leases and attempts with superseded reads, before it logs R. It
 * also drops the stale segments that no fact refers to.
 */
final class Sweeper {
  private static final int STEP_SIZE = 1024;

  private final ShardLeader leader;
  private final long intervalNanos;
  private long sweptNanos;
  private long segmentCursor;
  private boolean isRunning;

  Sweeper(ShardLeader leader) {
    this.leader = leader;
    this.intervalNanos =
        TimeUnit.MILLISECONDS.toNanos(leader.replica.host.getConfig().sweepIntervalMillis());
    this.sweptNanos = leader.loop.getNanoTime();
  }

  void tick(long now) {
    dropSegments();
    if (isRunning
        || leader.finder.isScanning()
        || !leader.definitions.hasAbsorbedAll()
        || now - sweptNanos < intervalNanos) {
      return;
    }
    sweptNanos = now;
    long revision = leader.finder.getProcessedRevision();
    long swept = leader.store.getSweptRevision();
    if (revision <= swept || leader.evidence.getNewestTombstoneRevision() <= swept) {
      return;
    }
    isRunning = true;
    for (ActiveLease lease : leader.leases.copyAll()) {
      lease.computation.addTo(leader.closureBuilder);
      lease.isSuperseded |= isAffected(leader.closureBuilder.takeClosure());
    }
    LongArrayList staleHashes = new LongArrayList();
    leader.tasks.getAll().forEach(task -> staleHashes.add(task.hash));
    markFacts(staleHashes, revision);
  }

  private void markFacts(LongArrayList hashes, long revision) {
    for (int count = 0; count < STEP_SIZE && !hashes.isEmpty(); count++) {
      long hash = hashes.popLong();
      Task task = leader.tasks.get(hash);
      if (task != null) {
        leader.tasks.dropStaleAttempt(task);
      }
      FactRecord record = leader.log.getLatest(hash);
      if (record != null && !record.hasStaleMark() && isAffected(leader.expandClosure(record))) {
        leader.log.writeFact(hash, record.withStaleMark(), null);
        if (task != null) {
          task.record = null;
        }
      }
    }
    if (hashes.isEmpty()) {
      leader.log.openEntry().recordSweep(revision);
      leader.log.afterApplied(() -> isRunning = false, () -> {});
    } else {
      leader.log.afterApplied(() -> leader.execute(() -> markFacts(hashes, revision)), () -> {});
    }
  }

  /** Whether the closure is stale, and might not look stale without the tombstones. */
  private boolean isAffected(Closure closure) {
    ByteReader versions = closure.readVersions();
    for (int index = 0; index < closure.getEntryCount(); index++) {
      long hash = closure.getHash(index);
      if (leader.evidence.getVersion(hash) > Closure.decodeVersion(versions.readVarint())
          && leader.evidence.isTombstone(hash)) {
        return true;
      }
    }
    for (int index = 0; index < closure.getSegmentCount(); index++) {
      if (!leader.store.getSegments().isSegmentCurrent(closure.getSegmentId(index))) {
        return true;
      }
    }
    return false;
  }

  /** Checks a few segments on each tick. */
  private void dropSegments() {
    SegmentStore segments = leader.store.getSegments();
    if (segments.getTable().getSize() == 0 || leader.log.isFull()) {
      return;
    }
    LongArrayList page = new LongArrayList();
    segmentCursor = segments.getTable().collectPage(segmentCursor, STEP_SIZE / 8, page);
    for (long segmentId : page) {
      byte[] encoding = segments.isReferenced(segmentId) ? null : segments.get(segmentId);
      if (encoding != null && !segments.isSegmentCurrent(segmentId)) {
        leader.log.openEntry().dropSegment(segmentId);
        leader.finder.indexSegment(segmentId, new Closure(encoding, 0), null);
      }
    }
  }
}
