package dev.factd.core.shard;

import dev.factd.core.api.CoalescedTask;
import dev.factd.core.fact.Closure;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.ReadBatch;
import dev.factd.core.table.KeyHash;
import dev.factd.core.table.RecordTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns evidence changes into repair tasks, in bounded steps. A full scan builds the reverse index
 * and finds what is already stale. Lookups never depend on it: they check closures themselves.
 */
final class StaleFinder {
  private static final int STEP_SIZE = 256;

  // The keys of a larger revision share one lane, and are not coalesced.
  private static final int MAX_LANES_PER_REVISION = 1024;

  /** A revision whose dependents are being checked. */
  private static final class Job {
    final long revision;
    final long[] changedHashes;
    final IntArrayList candidateTags = new IntArrayList();
    int nextChange;
    long cause;

    Job(long revision, long[] changedHashes) {
      this.revision = revision;
      this.changedHashes = changedHashes;
    }

    boolean hasUnstartedFactChange() {
      return Arrays.stream(changedHashes, nextChange, changedHashes.length)
          .anyMatch(hash -> KeyHash.getKind(hash) == KeyHash.FACT);
    }
  }

  /** The tables that a scan reads, in order. */
  private enum ScanPhase {
    ROOT_ROWS,
    SEGMENTS,
    FACTS,
    DONE
  }

  private final ShardLeader leader;
  private final CoalescedTask step;
  private final ArrayDeque<Job> jobs = new ArrayDeque<>();
  private final LongArrayList hashes = new LongArrayList();
  private ReverseIndex factIndex = new ReverseIndex(0);
  private ReverseIndex segmentIndex = new ReverseIndex(0);
  private RecentChangeScan recentChangeScan;
  private ScanPhase scanPhase = ScanPhase.DONE;
  private long scanCursor;
  private long receivedRevision;
  private int scanGeneration;
  private boolean isAwaitingLog;

  StaleFinder(ShardLeader leader) {
    this.leader = leader;
    this.step = leader.createCoalescedTask(this::runStep);
    this.recentChangeScan = new RecentChangeScan(leader);
  }

  boolean isScanning() {
    return scanPhase != ScanPhase.DONE;
  }

  /** Unless {@link #isScanning}, every fact that is stale at this revision has a task. */
  long getProcessedRevision() {
    return jobs.stream().mapToLong(job -> job.revision - 1).min().orElse(receivedRevision);
  }

  /**
   * Whether {@link Definitions} has received each delete and redefinition up to {@code revision}.
   */
  boolean hasPassedRootRows(long revision) {
    return scanPhase != ScanPhase.ROOT_ROWS
        && receivedRevision >= revision
        && jobs.stream().noneMatch(job -> job.revision <= revision && job.hasUnstartedFactChange());
  }

  /** Rebuilds the index, and checks every fact at or after the table's present revision. */
  void startScan() {
    receivedRevision = Math.max(receivedRevision, leader.evidence.getRevision());
    factIndex = new ReverseIndex(8L * leader.store.getTable().getSize());
    segmentIndex = new ReverseIndex(0);
    recentChangeScan = new RecentChangeScan(leader);
    scanPhase = ScanPhase.ROOT_ROWS;
    scanCursor = 0;
    // Pending facts and segments may reach their tables behind the cursor.
    isAwaitingLog = true;
    int generation = ++scanGeneration;
    leader.log.afterApplied(
        () -> {
          isAwaitingLog &= generation != scanGeneration;
          queueStep();
        },
        () -> {});
  }

  void tick() {
    if (!isScanning() && (factIndex.isMostlyObsolete() || segmentIndex.isMostlyObsolete())) {
      startScan();
    }
  }

  void onRevision(long revision, long[] changedHashes) {
    receivedRevision = Math.max(receivedRevision, revision);
    if (changedHashes.length > 0) {
      jobs.addFirst(new Job(revision, changedHashes));
      runJobs();
    }
  }

  void indexFact(long hash, @Nullable Closure previous, @Nullable Closure next) {
    factIndex.update(hash, previous, next);
  }

  void indexSegment(long segmentId, @Nullable Closure previous, @Nullable Closure next) {
    segmentIndex.update(segmentId, previous, next);
  }

  private void queueStep() {
    if (!jobs.isEmpty() || canScan()) {
      step.queueRun();
    }
  }

  private boolean canScan() {
    return isScanning() && !isAwaitingLog;
  }

  private void runStep() {
    if (canScan()) {
      scanPage();
    }
    runJobs();
  }

  /** Jobs take turns, so a small change is not queued behind a storm. */
  private void runJobs() {
    for (int budget = STEP_SIZE; budget > 0 && !jobs.isEmpty(); ) {
      Job job = jobs.remove();
      for (; budget > 0 && !isFinished(job); budget--) {
        if (job.candidateTags.isEmpty()) {
          beginChange(job, job.changedHashes[job.nextChange++]);
        } else {
          budget -= checkCandidates(job) - 1;
        }
      }
      leader.queue.setFilling(job.cause, !job.candidateTags.isEmpty());
      if (!isFinished(job)) {
        jobs.add(job);
      }
    }
    queueStep();
  }

  /** Checks a few candidates of the job's present change, and returns how many. */
  private int checkCandidates(Job job) {
    RecordTable facts = leader.store.getTable();
    int count = Math.min(ReadBatch.CAPACITY, job.candidateTags.size());
    for (int index = job.candidateTags.size() - count; index < job.candidateTags.size(); index++) {
      facts.prefetchSlot((long) job.candidateTags.getInt(index) << 32);
    }
    hashes.clear();
    for (int index = 0; index < count; index++) {
      facts.collectByTag(job.candidateTags.popInt(), hashes);
    }
    for (FactRecord record : leader.log.getAllLatest(hashes)) {
      leader.tasks.checkFact(record, job.cause);
    }
    return count;
  }

  private static boolean isFinished(Job job) {
    return job.candidateTags.isEmpty() && job.nextChange == job.changedHashes.length;
  }

  private void beginChange(Job job, long keyHash) {
    boolean isSmall = job.changedHashes.length <= MAX_LANES_PER_REVISION;
    leader.queue.setFilling(job.cause, false);
    job.cause = isSmall ? keyHash : Lane.BULK_CAUSE;
    leader.queue.recordChange(keyHash, leader.evidence.getVersion(keyHash));
    if (KeyHash.getKind(keyHash) == KeyHash.FUNCTION) {
      leader.workers.onFunctionChange(keyHash);
      startScan();
      return;
    }
    if (KeyHash.getKind(keyHash) == KeyHash.FACT) {
      leader.definitions.absorbRootRow(keyHash);
      FactRecord record = leader.log.getLatest(keyHash);
      if (record != null) {
        leader.tasks.checkFact(record, job.cause);
      }
    }
    collectDependentTags(keyHash, job.candidateTags);
  }

  void collectDependentTags(long keyHash, IntArrayList output) {
    factIndex.collectOwnerTags(keyHash, output);
    IntArrayList segmentTags = new IntArrayList();
    segmentIndex.collectOwnerTags(keyHash, segmentTags);
    if (!segmentTags.isEmpty()) {
      collectSegmentOwners(segmentTags, output);
    }
  }

  /** Finds the facts that refer to the segments with these tags, or to their ancestors. */
  private void collectSegmentOwners(IntArrayList tags, IntArrayList factTags) {
    IntOpenHashSet seenTags = new IntOpenHashSet();
    while (!tags.isEmpty()) {
      int tag = tags.popInt();
      if (seenTags.add(tag)) {
        // Postings use only the tag, so pending segments need no table entry.
        long segmentId = (long) tag << 32;
        factIndex.collectOwnerTags(segmentId, factTags);
        segmentIndex.collectOwnerTags(segmentId, tags);
      }
    }
  }

  private void scanPage() {
    LongArrayList page = new LongArrayList();
    switch (scanPhase) {
      case ROOT_ROWS -> {
        scanCursor = leader.evidence.collectPage(KeyHash.FACT, scanCursor, STEP_SIZE, page);
        page.forEach(leader.definitions::absorbRootRow);
      }
      case SEGMENTS -> {
        RecordTable segments = leader.store.getSegments().getTable();
        scanCursor = segments.collectPage(scanCursor, STEP_SIZE / 8, page);
        for (long segmentId : page) {
          byte[] encoding = segments.get(segmentId);
          indexSegment(segmentId, null, encoding == null ? null : new Closure(encoding, 0));
        }
      }
      case FACTS -> {
        recentChangeScan.scanPage(scanCursor);
        if (recentChangeScan.isInFirstPass()) {
          return;
        }
        scanCursor = leader.store.getTable().collectPage(scanCursor, STEP_SIZE / 4, page);
        List<FactRecord> records = leader.log.getAllLatest(page);
        leader.store.prefetchVersions(records);
        records.forEach(this::scanFact);
      }
      case DONE -> throw new IllegalStateException("no scan is running");
    }
    if (scanCursor == 0) {
      scanPhase =
          switch (scanPhase) {
            case ROOT_ROWS -> ScanPhase.SEGMENTS;
            case SEGMENTS -> ScanPhase.FACTS;
            case FACTS, DONE -> ScanPhase.DONE;
          };
    }
  }

  private void scanFact(FactRecord record) {
    long hash = record.getHash();
    indexFact(hash, null, leader.expandClosure(record));
    Task task = leader.tasks.get(hash);
    if (task != null && task.attempt != null) {
      indexFact(hash, null, task.attempt.closure);
    }
    leader.tasks.checkFact(record, Lane.UNKNOWN_CAUSE);
  }
}
