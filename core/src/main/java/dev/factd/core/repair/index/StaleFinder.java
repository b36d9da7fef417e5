package dev.factd.core.repair.index;

import com.google.common.collect.Iterables;
import dev.factd.core.index.DependentSearch;
import dev.factd.core.index.ReplicaIndex;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.table.FunctionBuckets;
import dev.factd.core.table.KeyHash;
import dev.factd.core.table.LongTable;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The first stage of a repair: turns changes into batches of candidates. It starts from those that
 * the {@link ReplicaIndex} has listed. Lookups never depend on it: they check closures themselves.
 *
 * <p>A key with many dependents moves to a job of its own, in a second queue. So a storm does not
 * wait behind ordinary keys, nor they behind it. See journal/index-at-the-limits.md.
 */
public final class StaleFinder {
  // Pseudo-keys that stand for a cause of staleness. Their kind is that of a segment.
  public static final long UNKNOWN_KEY = 3;
  public static final long DEFINITION_KEY = 7;
  public static final long BULK_KEY = 11;

  private static final int PAGE_SIZE = 256;
  // If more keys of a revision may have dependents here, those with few are one cause, and their
  // writes are held only for starved facts.
  private static final int MAX_CAUSES_PER_REVISION = 1024;
  // Each holds a page of postings. Further searches stay in the jobs of their revisions.
  private static final int MAX_LARGE_JOB_COUNT = 32;

  /** A revision whose dependents are being checked. */
  private final class Job {
    final long revision;

    /** The log indexes between this and {@link #revision} are reserved for overwritten writes. */
    final long previousRevision;

    final LongList changedHashes;
    final DependentSearch search;
    int nextChange;
    // The changes before it have had their turn in findDefinition.
    int nextDefinition;
    long cause = UNKNOWN_KEY;
    CandidateBatch.Kind kind = CandidateBatch.Kind.DEPENDENTS;

    /** The facts that the search has visited were checked at this revision or a later one. */
    long visitedRevision;

    Job(long previousRevision, long revision, LongList changedHashes, DependentSearch search) {
      this.revision = revision;
      this.previousRevision = previousRevision;
      this.changedHashes = changedHashes;
      this.search = search;
    }

    /** Moves the running search to a new job. */
    Job splitSearch() {
      LongList keys = LongList.of(changedHashes.getLong(nextChange - 1));
      Job job = new Job(previousRevision, revision, keys, search.takeRemainder());
      job.nextChange = 1;
      job.cause = cause;
      job.kind = kind;
      return job;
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
  private final ArrayDeque<Job> jobs = new ArrayDeque<>();
  private final ArrayDeque<Job> largeJobs = new ArrayDeque<>();
  // A key has at most one search that has not started and one that has, which bounds the jobs.
  private final LongSet unstartedKeys = new LongOpenHashSet();
  private final LongSet startedKeys = new LongOpenHashSet();
  private @Nullable Job lateJob;

  // The next tags of the root log's unswept definitions, and of the replica's stale facts.
  private long rootRowCursor;
  private long staleCursor;
  private final LongArrayList rootRows = new LongArrayList();
  private boolean hasUnreportedReset;
  private boolean isScanTurn;

  private long receivedRevision;

  /** The index has the keys of every commit that was validated before this revision. */
  private long indexedRevision;

  public StaleFinder(LeaderTerm term, DependencyIndex index) {
    this.term = term;
    this.index = index;
  }

  /** Whether some facts that were stale at the start of the term have not been passed on. */
  public boolean isScanning() {
    return hasRootRows() || staleCursor < LongTable.TAG_LIMIT || getProcessedRevision() < 0;
  }

  /** Unless {@link #isScanning}, every fact that is stale at this revision was in a batch. */
  public long getProcessedRevision() {
    long revision = indexedRevision;
    for (Job job : Iterables.concat(jobs, largeJobs)) {
      revision = Math.min(revision, job.previousRevision);
    }
    return revision;
  }

  /** Whether each delete and redefinition up to {@code revision} was in a batch. */
  public boolean hasPassedRootRows(long revision) {
    return !hasRootRows()
        && receivedRevision >= revision
        && jobs.stream().noneMatch(job -> job.revision <= revision && job.hasUnstartedFactChange());
  }

  /** Call at the start of the term, and after {@link ReplicaIndex#checkAllFacts}. */
  public void startScan() {
    hasUnreportedReset = true;
    term.index().setLateListener(this::addLateHash);
    rootRowCursor = 0;
    staleCursor = 0;
    LongList keys = new LongArrayList();
    long revision = term.index().collectUnsearchedKeys(keys);
    // The dependents of the newest changes are the most likely to be stale.
    long[] newestFirst = LongArrays.reverse(keys.toLongArray());
    // Each of these searches may stand for earlier changes of its key too.
    addJob(0, newestFirst);
    recordRevision(revision);
  }

  /** Returns whether the revision needs a search. Its first batch then comes next. */
  public boolean addRevision(long revision, long[] changedHashes) {
    boolean hasJob = addJob(revision, changedHashes);
    recordRevision(revision);
    return hasJob;
  }

  private void recordRevision(long revision) {
    receivedRevision = Math.max(receivedRevision, revision);
    term.log().addCallback(() -> indexedRevision = Math.max(indexedRevision, revision), () -> {});
  }

  private boolean addJob(long revision, long[] changedHashes) {
    LongList newHashes = new LongArrayList();
    index.collectCandidateKeys(changedHashes, newHashes);
    newHashes.removeIf((long hash) -> !unstartedKeys.add(hash));
    if (!newHashes.isEmpty()) {
      long previousRevision = Math.min(receivedRevision, revision - 1);
      jobs.addFirst(new Job(previousRevision, revision, newHashes, index.createSearch()));
    }
    return !newHashes.isEmpty();
  }

  /** See {@link ReplicaIndex#setLateListener}. An entry is applying, so the check must wait. */
  private void addLateHash(long hash) {
    if (lateJob == null || lateJob.isFinished()) {
      lateJob = new Job(indexedRevision, indexedRevision + 1, LongList.of(), index.createSearch());
      jobs.addFirst(lateJob);
    }
    if (KeyHash.getKind(hash) == KeyHash.SEGMENT) {
      lateJob.search.forgetVisits();
      lateJob.search.addKey(hash);
    } else {
      lateJob.search.addFact(hash);
    }
  }

  public boolean hasWork() {
    return !jobs.isEmpty() || !largeJobs.isEmpty() || canScan();
  }

  private boolean canScan() {
    return hasRootRows() || staleCursor < term.index().getCheckedCursor();
  }

  private boolean hasRootRows() {
    return rootRowCursor < LongTable.TAG_LIMIT || !rootRows.isEmpty();
  }

  /** Fills {@code batch}, which may get no fact. Returns false if no changed key is queued. */
  public boolean findBatch(CandidateBatch batch) {
    if (jobs.isEmpty()) {
      return false;
    }
    advanceJob(jobs, batch);
    return true;
  }

  /** Like {@link #findBatch}, from the scan or the search of a key with many dependents. */
  public boolean findLargeBatch(CandidateBatch batch) {
    if (canScan() && (isScanTurn || largeJobs.isEmpty())) {
      scanPage(batch);
    } else if (!largeJobs.isEmpty()) {
      advanceJob(largeJobs, batch);
    } else {
      return false;
    }
    return true;
  }

  /** Like {@link #findBatch}, but only passes on the deletes and redefinitions of the jobs. */
  public boolean findDefinition(CandidateBatch batch) {
    for (Job job : jobs) {
      while (job.nextDefinition < job.changedHashes.size()) {
        long hash = job.changedHashes.getLong(job.nextDefinition++);
        if (KeyHash.getKind(hash) == KeyHash.FACT) {
          batch.reset(CandidateBatch.Kind.DEFINITIONS, hash).add(hash);
          return true;
        }
      }
    }
    return false;
  }

  /** The jobs of each queue take turns, and the large ones alternate with the scan. */
  public void endTurn() {
    isScanTurn = !isScanTurn;
    rotateJobs(jobs);
    if (!isScanTurn || !canScan()) {
      rotateJobs(largeJobs);
    }
  }

  private static void rotateJobs(ArrayDeque<Job> queue) {
    if (!queue.isEmpty()) {
      queue.add(queue.remove());
    }
  }

  private void scanPage(CandidateBatch batch) {
    if (hasUnreportedReset) {
      hasUnreportedReset = false;
      batch.reset(CandidateBatch.Kind.FUNCTION_VERSION, UNKNOWN_KEY);
    } else if (!rootRows.isEmpty()) {
      // One at a time, so that the receiver can stop when its log is full.
      batch.reset(CandidateBatch.Kind.DEFINITIONS, UNKNOWN_KEY).add(rootRows.popLong());
    } else if (rootRowCursor < LongTable.TAG_LIMIT) {
      long cursor = term.evidence().collectPage(KeyHash.FACT, rootRowCursor, PAGE_SIZE, rootRows);
      rootRowCursor = cursor == 0 ? LongTable.TAG_LIMIT : cursor;
      batch.reset(CandidateBatch.Kind.DEFINITIONS, UNKNOWN_KEY);
    } else {
      LongList page = batch.reset(CandidateBatch.Kind.SUSPECTS, UNKNOWN_KEY);
      staleCursor = term.index().collectStaleFacts(staleCursor, PAGE_SIZE, page);
    }
  }

  private void advanceJob(ArrayDeque<Job> queue, CandidateBatch batch) {
    Job job = queue.element();
    if (!job.search.isFinished()) {
      batch.fillFromSearch(job.search, job.kind, job.cause);
    } else if (startedKeys.add(job.changedHashes.getLong(job.nextChange))) {
      job.search.prefetchKeyGroup(job.changedHashes, job.nextChange);
      beginChange(job, job.changedHashes.getLong(job.nextChange++), batch);
      if (job.search.isLarge() && largeJobs.size() < MAX_LARGE_JOB_COUNT) {
        largeJobs.addFirst(job.splitSearch());
        removeIfFinished(queue);
        return;
      }
    } else {
      // An earlier search of the key is still running.
      batch.reset(CandidateBatch.Kind.SUSPECTS, UNKNOWN_KEY);
      rotateJobs(queue);
      return;
    }
    if (job.search.isFinished() && job.nextChange > 0) {
      startedKeys.remove(job.changedHashes.getLong(job.nextChange - 1));
    }
    removeIfFinished(queue);
  }

  private static void removeIfFinished(ArrayDeque<Job> queue) {
    if (queue.element().isFinished()) {
      queue.remove();
    }
  }

  private void beginChange(Job job, long keyHash, CandidateBatch batch) {
    unstartedKeys.remove(keyHash);
    // The keys of a revision often share their dependents, but this key may have changed again.
    if (term.evidence().getVersion(keyHash) > job.visitedRevision) {
      job.visitedRevision = term.evidence().getRevision();
      job.search.forgetVisits();
    }
    job.search.addKey(keyHash);
    job.search.readAhead();
    boolean isBulk = job.changedHashes.size() > MAX_CAUSES_PER_REVISION && !job.search.isLarge();
    job.kind = CandidateBatch.Kind.DEPENDENTS;
    job.cause = isBulk ? BULK_KEY : keyHash;
    batch.reset(CandidateBatch.Kind.SUSPECTS, UNKNOWN_KEY);
    if (KeyHash.getKind(keyHash) == KeyHash.FACT) {
      batch.reset(CandidateBatch.Kind.DEFINITIONS, keyHash).add(keyHash);
    } else if (KeyHash.getKind(keyHash) == KeyHash.FUNCTION) {
      // The search of a bucket also finds many facts that do not depend on it.
      job.kind = CandidateBatch.Kind.SUSPECTS;
      job.cause = FunctionBuckets.getCauseKey(keyHash);
      if (term.evidence().getEntryBucket(keyHash) == FunctionBuckets.ALL_BUCKETS) {
        batch.reset(CandidateBatch.Kind.FUNCTION_VERSION, keyHash);
      }
    }
  }
}
