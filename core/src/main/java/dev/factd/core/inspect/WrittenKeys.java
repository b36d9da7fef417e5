package dev.factd.core.inspect;

import dev.factd.core.api.RequestException;
import dev.factd.core.fact.Closure;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.SegmentStore;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.root.RootRecord;
import dev.factd.core.table.FunctionBuckets;
import dev.factd.core.table.KeyHash;
import dev.factd.core.wire.ProgressQuery;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * The keys that a write named, whether or not it changed them. Decides which facts have yet to
 * reflect that write. If the keys are unknown, it errs toward waiting.
 */
final class WrittenKeys {
  private final EvidenceTable evidence;
  private final long revision;
  private final boolean areUnknown;
  private final LongSet hashes;
  private final DependencyMatcher matcher;
  // A commit from before a recovery may have read a lost write, so its versions prove nothing.
  private final DependencyMatcher earlierEpochMatcher;

  WrittenKeys(
      ProgressQuery query,
      EvidenceTable evidence,
      SegmentStore segments,
      RepairView repairs,
      StepBudget budget) {
    this.evidence = evidence;
    revision = query.getRevision();
    areUnknown = query.getAreKeysUnknown();
    hashes =
        LongOpenHashSet.toSet(
            query.getKeyHashesList().stream().mapToLong(FunctionBuckets::removeBucket));
    long[] keyHashes = areIndexed() ? hashes.toLongArray() : null;
    matcher =
        new DependencyMatcher(
            segments, repairs, this::isWritten, this::isSupersededEntry, keyHashes, budget);
    earlierEpochMatcher =
        new DependencyMatcher(
            segments,
            repairs,
            this::isWritten,
            (hash, version) -> isWritten(hash) || isSupersededEntry(hash, version),
            keyHashes,
            budget);
  }

  /**
   * Whether the reverse index has every commit that read one of the keys. It lacks the facts
   * without a run, which depend on their function too.
   */
  boolean areIndexed() {
    return !areUnknown
        && hashes.longStream().noneMatch(hash -> KeyHash.getKind(hash) == KeyHash.FUNCTION);
  }

  /** A commit that reflects the write counts as its repair, even if a later write made it stale. */
  Dependence matchUnrepairedFact(FactRecord record) {
    if (record.getValidatedRevision() >= revision) {
      return Dependence.INDEPENDENT;
    }
    if (!record.hasValue()
        && (isWritten(record.getHash())
            || isWritten(KeyHash.of(KeyHash.FUNCTION, record.getFunction())))) {
      return Dependence.DEPENDENT;
    }
    boolean precedesEpoch = record.getValidatedRevision() < evidence.getRecoveryEpoch();
    Dependence dependence = (precedesEpoch ? earlierEpochMatcher : matcher).matchFact(record);
    if (!areUnknown) {
      return dependence;
    }
    // A sweep replaces the row of a deleted, redefined or invalidated fact by stale marks.
    if (record.hasValue()) {
      return record.hasStaleMark() ? Dependence.DEPENDENT : dependence;
    }
    return dependence.or(record.hasStaleMark() ? Dependence.UNKNOWN : Dependence.UNLOGGED);
  }

  /** Without the write's keys, every key that has been written since counts. */
  private boolean isWritten(long hash) {
    if (!areUnknown) {
      return hashes.contains(FunctionBuckets.removeBucket(hash));
    }
    try {
      RootRecord row = evidence.getRecord(hash);
      return row != null && row.writtenRevision() >= revision;
    } catch (RequestException _) {
      return true; // The node is loading a snapshot, which may have any key.
    }
  }

  /** Whether the entry precedes the version that its key had after the write. */
  private boolean isSupersededEntry(long hash, long encodedVersion) {
    if (!areUnknown && !hashes.contains(FunctionBuckets.removeBucket(hash))) {
      return false;
    }
    long usedVersion = Closure.decodeVersion(encodedVersion);
    long version = evidence.getStoredVersion(hash);
    boolean isEvidence = KeyHash.getKind(hash) == KeyHash.EVIDENCE;
    if (version == 0) {
      // The key's tombstone, if it had one, is dropped.
      return usedVersion < Math.min(revision, evidence.getDroppedThrough())
          && KeyHash.getKind(hash) != KeyHash.FUNCTION
          && (!areUnknown || (isEvidence && !Closure.isAbsent(encodedVersion)));
    }
    if (usedVersion >= Math.min(revision, version)) {
      return false;
    }
    // A repeated delete or function version leaves no trace in the table.
    return !areUnknown
        || KeyHash.getKind(hash) == KeyHash.FUNCTION
        || (isEvidence && evidence.isTombstone(hash))
        || isWritten(hash);
  }
}
