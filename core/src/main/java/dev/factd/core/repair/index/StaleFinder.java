package dev.factd.core.repair.index;

import dev.factd.core.api.CoalescedTask;
import dev.factd.core.fact.Closure;
import dev.factd.core.fact.ClosureBuilder;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.ReadBatch;
import dev.factd.core.fact.RunOutcomes;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.table.KeyHash;
import dev.factd.core.table.Pages;
import dev.factd.core.table.RecordTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Turns evidence changes into repair tasks, in bounded steps. A full scan builds the reverse index
 * and finds what is already stale. Lookups never depend on it: they check closures themselves.
 */
public final class StaleFinder {
  // Pseudo-keys that stand for a cause of staleness. Their kind is that of a segment.
  public static final long UNKNOWN_KEY = 3;
  public static final long DEFINITION_KEY = 7;
  public static final long BULK_KEY = 11;

  private static final int STEP_SIZE = 256;
  // Far above the leases of one step, so that few dependents start before their inputs are found.
  private static final int SEARCH_STEP_SIZE = 1024;
  // The keys of a larger revision are one cause, and their writes are held only for starved facts.
  private static final int MAX_CAUSES_PER_REVISION = 1024;

  /** Receives what may have become stale. */
  public interface Listener {
    /** The root log may have redefined or deleted the fact. */
    void onDefinitionChange(long factHash);

    void onFunctionChange();

    /** Applies a change of a key to the fact's task. Returns false if the fact has none. */
    boolean recheckTask(long factHash, long changedHash);

    /** Gives the fact a task if it is stale. */
    void checkFact(FactRecord record, long suspectHash);

    /** Adds what the fact's last unsuccessful run depends on, if it has one, to the new index. */
    void indexAttempt(long factHash);
  }

  /** A revision whose dependents are being checked. */
  private static final class Job {
    final long revision;
    final LongList changedHashes;
    final IntArrayList candidateTags = new IntArrayList();
    int nextChange;
    long cause;

    Job(long revision, LongList changedHashes) {
      this.revision = revision;
      this.changedHashes = changedHashes;
    }

    boolean hasUnstartedFactChange() {
      return changedHashes
          .subList(nextChange, changedHashes.size())
          .longStream()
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

  private final LeaderTerm term;
  private final DependencyIndex index;
  private final Listener listener;
  private final CoalescedTask step;
  private final ClosureBuilder closureBuilder = new ClosureBuilder();
  private final ArrayDeque<Job> jobs = new ArrayDeque<>();
  private final LongArrayList hashes = new LongArrayList();
  // A key has at most one search that has not started and one that has, which bounds the jobs.
  private final LongSet unstartedKeys = new LongOpenHashSet();
  private final LongSet startedKeys = new LongOpenHashSet();
  private RecentChangeScan recentChangeScan;
  private ScanPhase scanPhase = ScanPhase.DONE;
  private long scanCursor;
  private long receivedRevision;
  private int scanGeneration;
  private boolean isAwaitingLog;

  public StaleFinder(LeaderTerm term, DependencyIndex index, Listener listener) {
    this.term = term;
    this.index = index;
    this.listener = listener;
    this.step = new CoalescedTask(term.loop(), this::runStep);
    this.recentChangeScan = createRecentChangeScan();
  }

  private RecentChangeScan createRecentChangeScan() {
    return new RecentChangeScan(term, record -> listener.checkFact(record, UNKNOWN_KEY));
  }

  /** Whether the index is incomplete. */
  public boolean isScanning() {
    return scanPhase != ScanPhase.DONE;
  }

  /** Unless {@link #isScanning}, the listener has every fact that is stale at this revision. */
  public long getProcessedRevision() {
    return jobs.stream().mapToLong(job -> job.revision - 1).min().orElse(receivedRevision);
  }

  /** Whether the listener has received each delete and redefinition up to {@code revision}. */
  public boolean hasPassedRootRows(long revision) {
    return scanPhase != ScanPhase.ROOT_ROWS
        && receivedRevision >= revision
        && jobs.stream().noneMatch(job -> job.revision <= revision && job.hasUnstartedFactChange());
  }

  /** Rebuilds the index, and checks every fact at or after the table's present revision. */
  public void startScan() {
    listener.onFunctionChange();
    receivedRevision = Math.max(receivedRevision, term.evidence().getRevision());
    index.clear();
    recentChangeScan = createRecentChangeScan();
    scanPhase = ScanPhase.ROOT_ROWS;
    scanCursor = 0;
    // Pending facts and segments may reach their tables behind the cursor.
    isAwaitingLog = true;
    int generation = ++scanGeneration;
    term.log()
        .afterApplied(
            () -> {
              isAwaitingLog &= generation != scanGeneration;
              queueStep();
            },
            () -> {});
  }

  public void tick() {
    queueStep();
    if (scanPhase == ScanPhase.DONE && index.isMostlyObsolete()) {
      startScan();
    }
  }

  public void onRevision(long revision, long[] changedHashes) {
    receivedRevision = Math.max(receivedRevision, revision);
    LongList newHashes = new LongArrayList(changedHashes.length);
    for (long hash : changedHashes) {
      if (unstartedKeys.add(hash)) {
        newHashes.add(hash);
      }
    }
    if (!newHashes.isEmpty()) {
      jobs.addFirst(new Job(revision, newHashes));
      runJobs();
    }
  }

  private void queueStep() {
    // A step may log deletes and redefinitions.
    if ((!jobs.isEmpty() || canScan()) && !term.log().isFull()) {
      step.queueRun();
    }
  }

  private boolean canScan() {
    return scanPhase != ScanPhase.DONE && !isAwaitingLog;
  }

  private void runStep() {
    if (canScan()) {
      scanPage();
    }
    runJobs();
  }

  /** Jobs take turns, so a small change is not queued behind a storm. */
  private void runJobs() {
    for (int budget = SEARCH_STEP_SIZE; budget > 0 && !jobs.isEmpty(); ) {
      Job job = jobs.remove();
      for (; budget > 0 && !isFinished(job); budget--) {
        if (!job.candidateTags.isEmpty()) {
          budget -= checkCandidates(job) - 1;
        } else if (startedKeys.add(job.changedHashes.getLong(job.nextChange))) {
          long keyHash = job.changedHashes.getLong(job.nextChange++);
          beginChange(job, keyHash);
          // A redefinition logs the whole record, with its value.
          if (term.log().isPending(keyHash) && term.log().isFull()) {
            budget = 0;
          }
        } else {
          budget--;
          break;
        }
        if (job.candidateTags.isEmpty()) {
          startedKeys.remove(job.changedHashes.getLong(job.nextChange - 1));
        }
      }
      if (!isFinished(job)) {
        jobs.add(job);
      }
    }
    queueStep();
  }

  /** Checks a few candidates of the job's present change, and returns how many. */
  private int checkCandidates(Job job) {
    RecordTable facts = term.store().getTable();
    int count = Math.min(ReadBatch.CAPACITY, job.candidateTags.size());
    for (int tag :
        job.candidateTags
            .subList(job.candidateTags.size() - count, job.candidateTags.size())
            .toIntArray()) {
      facts.prefetchSlot((long) tag << 32);
    }
    hashes.clear();
    for (int remaining = count; remaining > 0; remaining--) {
      facts.collectByTag(job.candidateTags.popInt(), hashes);
    }
    hashes.removeIf(hash -> listener.recheckTask(hash, job.cause));
    term.log().getAllLatest(hashes).forEach(record -> listener.checkFact(record, job.cause));
    return count;
  }

  private static boolean isFinished(Job job) {
    return job.candidateTags.isEmpty() && job.nextChange == job.changedHashes.size();
  }

  private void beginChange(Job job, long keyHash) {
    unstartedKeys.remove(keyHash);
    job.cause = job.changedHashes.size() <= MAX_CAUSES_PER_REVISION ? keyHash : BULK_KEY;
    if (KeyHash.getKind(keyHash) == KeyHash.FUNCTION) {
      startScan();
      return;
    }
    if (KeyHash.getKind(keyHash) == KeyHash.FACT) {
      listener.onDefinitionChange(keyHash);
      FactRecord record = term.log().getLatest(keyHash);
      if (record != null && !listener.recheckTask(keyHash, job.cause)) {
        listener.checkFact(record, job.cause);
      }
    }
    index.collectDependentTags(keyHash, job.candidateTags);
  }

  private void scanPage() {
    LongArrayList page = new LongArrayList();
    switch (scanPhase) {
      case ROOT_ROWS -> {
        long pageEnd = term.evidence().collectPage(KeyHash.FACT, scanCursor, STEP_SIZE, page);
        scanCursor = Pages.visitPage(page, pageEnd, this::scanRootRow);
      }
      case SEGMENTS -> {
        RecordTable segments = term.store().getSegments().getTable();
        scanCursor = segments.collectPage(scanCursor, STEP_SIZE / 8, page);
        for (long segmentId : page) {
          byte[] encoding = segments.get(segmentId);
          index.indexSegment(segmentId, null, encoding == null ? null : new Closure(encoding, 0));
        }
      }
      case FACTS -> {
        recentChangeScan.scanPage(scanCursor);
        if (recentChangeScan.isInFirstPass()) {
          return;
        }
        scanCursor = term.store().getTable().collectPage(scanCursor, STEP_SIZE / 4, page);
        List<FactRecord> records = term.log().getAllLatest(page);
        term.store().prefetchVersions(records);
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

  /** Returns the bytes that it logged. A redefinition logs the whole record, with its value. */
  private int scanRootRow(long factHash) {
    long previousBytes = term.log().getUnappliedBytes();
    listener.onDefinitionChange(factHash);
    return (int) (term.log().getUnappliedBytes() - previousBytes);
  }

  private void scanFact(FactRecord record) {
    index.indexFact(record.getHash(), null, closureBuilder.expandClosure(record));
    if (record.hasStaleMark()) {
      index.indexFact(record.getHash(), null, RunOutcomes.getReads(RunOutcomes.getOutcome(record)));
    }
    listener.checkFact(record, UNKNOWN_KEY);
    listener.indexAttempt(record.getHash());
  }
}
