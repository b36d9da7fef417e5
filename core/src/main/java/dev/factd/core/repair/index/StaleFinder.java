package dev.factd.core.repair.index;

import dev.factd.core.api.CoalescedTask;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.index.DependentSearch;
import dev.factd.core.index.ReplicaIndex;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.table.FunctionBuckets;
import dev.factd.core.table.KeyHash;
import dev.factd.core.table.LongTable;
import dev.factd.core.table.Pages;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Turns evidence changes into stale facts, in bounded steps. It starts from those that the {@link
 * ReplicaIndex} has listed. Lookups never depend on it: they check closures themselves.
 */
public final class StaleFinder {
  // Pseudo-keys that stand for a cause of staleness. Their kind is that of a segment.
  public static final long UNKNOWN_KEY = 3;
  public static final long DEFINITION_KEY = 7;
  public static final long BULK_KEY = 11;

  private static final int PAGE_SIZE = 256;
  // Far above the leases of one step, so that few dependents start before their inputs are found.
  private static final int STEP_SIZE = 1024;
  // The keys of a larger revision are one cause, and their writes are held only for starved facts.
  private static final int MAX_CAUSES_PER_REVISION = 1024;

  /** Receives what may have become stale. */
  public interface Listener {
    /** The root log may have redefined or deleted the fact. */
    void onDefinitionChange(long factHash);

    /** A function's version may have changed in all buckets. */
    void onFunctionChange();

    /** Applies a change of a key to the fact's task. Returns false if the fact has none. */
    boolean recheckTask(long factHash, long changedHash);

    /** Gives the fact a task if it is stale. */
    void checkFact(FactRecord record, long suspectHash);
  }

  /** A revision whose dependents are being checked. */
  private final class Job {
    final long revision;
    final LongList changedHashes;
    final DependentSearch search = index.createSearch();
    int nextChange;
    long cause = UNKNOWN_KEY;

    /** The search of a bucket also finds many facts that do not depend on it. */
    boolean isOfFunction;

    /** The facts that the search has visited were checked at this revision or a later one. */
    long visitedRevision;

    Job(long revision, LongList changedHashes) {
      this.revision = revision;
      this.changedHashes = changedHashes;
    }

    boolean isFinished() {
      return search.isFinished() && nextChange == changedHashes.size();
    }

    boolean hasUnstartedFactChange() {
      return changedHashes
          .subList(nextChange, changedHashes.size())
          .longStream()
          .anyMatch(hash -> KeyHash.getKind(hash) == KeyHash.FACT);
    }
  }

  private final LeaderTerm term;
  private final DependencyIndex index;
  private final Listener listener;
  private final CoalescedTask step;
  private final ArrayDeque<Job> jobs = new ArrayDeque<>();
  private final LongArrayList hashes = new LongArrayList();
  // A key has at most one search that has not started and one that has, which bounds the jobs.
  private final LongSet unstartedKeys = new LongOpenHashSet();
  private final LongSet startedKeys = new LongOpenHashSet();
  private @Nullable Job lateJob;

  // The next tags of the root log's unswept definitions, and of the replica's stale facts.
  private long rootRowCursor;
  private long staleCursor;

  private long receivedRevision;

  /** The index has the keys of every commit that was validated before this revision. */
  private long indexedRevision;

  public StaleFinder(LeaderTerm term, DependencyIndex index, Listener listener) {
    this.term = term;
    this.index = index;
    this.listener = listener;
    this.step = new CoalescedTask(term.loop(), this::runStep);
  }

  /** Whether some facts that were stale at the start of the term have not been passed on. */
  public boolean isScanning() {
    return rootRowCursor < LongTable.TAG_LIMIT
        || staleCursor < LongTable.TAG_LIMIT
        || getProcessedRevision() < 0;
  }

  /** Unless {@link #isScanning}, the listener has every fact that is stale at this revision. */
  public long getProcessedRevision() {
    long revision = indexedRevision;
    for (Job job : jobs) {
      revision = Math.min(revision, job.revision - 1);
    }
    return revision;
  }

  /** Whether the listener has received each delete and redefinition up to {@code revision}. */
  public boolean hasPassedRootRows(long revision) {
    return rootRowCursor == LongTable.TAG_LIMIT
        && receivedRevision >= revision
        && jobs.stream().noneMatch(job -> job.revision <= revision && job.hasUnstartedFactChange());
  }

  /** Call at the start of the term, and after {@link ReplicaIndex#checkAllFacts}. */
  public void startScan() {
    listener.onFunctionChange();
    term.index().setLateListener(this::addLateHash);
    rootRowCursor = 0;
    staleCursor = 0;
    LongSet keys = new LongLinkedOpenHashSet();
    long revision = term.index().collectUnsearchedKeys(keys);
    // Each of these searches may stand for earlier changes of its key too.
    addJob(0, keys.toLongArray());
    recordRevision(revision);
    queueStep();
  }

  public void tick() {
    queueStep();
  }

  public void onRevision(long revision, long[] changedHashes) {
    recordRevision(revision);
    if (addJob(revision, changedHashes)) {
      runJobs();
    }
  }

  private void recordRevision(long revision) {
    receivedRevision = Math.max(receivedRevision, revision);
    term.log().addCallback(() -> indexedRevision = Math.max(indexedRevision, revision), () -> {});
  }

  private boolean addJob(long revision, long[] changedHashes) {
    LongList newHashes = new LongArrayList(changedHashes.length);
    for (long hash : changedHashes) {
      if (unstartedKeys.add(hash)) {
        newHashes.add(hash);
      }
    }
    if (!newHashes.isEmpty()) {
      jobs.addFirst(new Job(revision, newHashes));
    }
    return !newHashes.isEmpty();
  }

  /** See {@link ReplicaIndex#setLateListener}. An entry is applying, so the check must wait. */
  private void addLateHash(long hash) {
    if (lateJob == null || lateJob.isFinished()) {
      lateJob = new Job(indexedRevision + 1, LongList.of());
      jobs.addFirst(lateJob);
    }
    if (KeyHash.getKind(hash) == KeyHash.SEGMENT) {
      lateJob.search.forgetVisits();
      lateJob.search.addKey(hash);
    } else {
      lateJob.search.addFact(hash);
    }
    queueStep();
  }

  private void queueStep() {
    // A step may log deletes and redefinitions.
    if (!term.log().isFull()
        && (!jobs.isEmpty()
            || rootRowCursor < LongTable.TAG_LIMIT
            || staleCursor < term.index().getCheckedCursor())) {
      step.queueRun();
    }
  }

  private void runStep() {
    LongArrayList page = new LongArrayList();
    if (rootRowCursor < LongTable.TAG_LIMIT) {
      long pageEnd = term.evidence().collectPage(KeyHash.FACT, rootRowCursor, PAGE_SIZE, page);
      long cursor = Pages.visitPage(page, pageEnd, this::scanRootRow);
      rootRowCursor = cursor == 0 ? LongTable.TAG_LIMIT : cursor;
    } else if (staleCursor < LongTable.TAG_LIMIT) {
      staleCursor = term.index().collectStaleFacts(staleCursor, PAGE_SIZE, page);
      checkFacts(page, UNKNOWN_KEY);
    }
    runJobs();
  }

  /** Jobs take turns, so a small change is not queued behind a storm. */
  private void runJobs() {
    for (int budget = STEP_SIZE; budget > 0 && !jobs.isEmpty(); ) {
      Job job = jobs.remove();
      for (; budget > 0 && !job.isFinished(); budget--) {
        if (!job.search.isFinished()) {
          job.search.collectBatch(hashes);
          budget -= hashes.size();
          if (!job.isOfFunction) {
            hashes.removeIf(hash -> listener.recheckTask(hash, job.cause));
          }
          checkFacts(hashes, job.cause);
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
        if (job.search.isFinished() && job.nextChange > 0) {
          startedKeys.remove(job.changedHashes.getLong(job.nextChange - 1));
        }
      }
      if (!job.isFinished()) {
        jobs.add(job);
      }
    }
    queueStep();
  }

  private void checkFacts(LongList factHashes, long suspectHash) {
    term.log().getAllLatest(factHashes).forEach(record -> listener.checkFact(record, suspectHash));
  }

  private void beginChange(Job job, long keyHash) {
    unstartedKeys.remove(keyHash);
    job.cause = job.changedHashes.size() <= MAX_CAUSES_PER_REVISION ? keyHash : BULK_KEY;
    job.isOfFunction = KeyHash.getKind(keyHash) == KeyHash.FUNCTION;
    if (job.isOfFunction) {
      job.cause = FunctionBuckets.getCauseKey(keyHash);
      if (term.evidence().getEntryBucket(keyHash) == FunctionBuckets.ALL_BUCKETS) {
        listener.onFunctionChange();
      }
    } else if (KeyHash.getKind(keyHash) == KeyHash.FACT) {
      listener.onDefinitionChange(keyHash);
    }
    // The keys of a revision often share their dependents, but this key may have changed again.
    if (term.evidence().getVersion(keyHash) > job.visitedRevision) {
      job.visitedRevision = term.evidence().getRevision();
      job.search.forgetVisits();
    }
    job.search.addKey(keyHash);
  }

  /** Returns the bytes that it logged. A redefinition logs the whole record, with its value. */
  private int scanRootRow(long factHash) {
    long previousBytes = term.log().getUnappliedBytes();
    listener.onDefinitionChange(factHash);
    return (int) (term.log().getUnappliedBytes() - previousBytes);
  }
}
