package dev.factd.core.fact;

import dev.factd.core.api.RequestException;
import dev.factd.core.root.ChangeTimes;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.root.RootRecord;
import dev.factd.core.table.ByteReader;
import java.util.OptionalLong;

/** Bounds how long a stale value has been outdated. One thread uses an instance. */
public final class StaleAges {
  private static final long UNKNOWN = -1;

  private final EvidenceTable evidence;
  private final SegmentStore segments;
  private final ClosureBuilder builder = new ClosureBuilder();

  StaleAges(EvidenceTable evidence, SegmentStore segments) {
    this.evidence = evidence;
    this.segments = segments;
  }

  /**
   * Returns the time since the first change that superseded a stale commit, or since the commit if
   * that is unknown. It is empty for a withdrawn value, and for a commit without a past time.
   */
  public OptionalLong computeAgeMillis(FactRecord record, long nowMillis) {
    if (!record.hasValue()) {
      return OptionalLong.empty();
    }
    long ageMillis = computeFirstChangeAgeMillis(record, nowMillis);
    if (ageMillis < 0) {
      ageMillis = computeCommitAgeMillis(record, nowMillis);
    }
    return ageMillis < 0 ? OptionalLong.empty() : OptionalLong.of(ageMillis);
  }

  /** Returns a negative number if it is unknown. */
  private long computeFirstChangeAgeMillis(FactRecord record, long nowMillis) {
    // A mark may stand for a swept delete, and a search of segments would cost O(closure).
    // A recovery or a restore may have lost the first change.
    if (record.hasStaleMark()
        || record.getValidatedRevision() < evidence.getRecoveryEpoch()
        || record.getValidatedRevision() < evidence.getRestoreRevision()
        || !segments.areSegmentsCurrent(record.getListedClosure())) {
      return UNKNOWN;
    }
    Closure closure = builder.expandClosure(record);
    ByteReader versions = closure.readVersions();
    long maxAgeMillis = UNKNOWN;
    for (int index = 0; index < closure.getEntryCount(); index++) {
      long hash = closure.getHash(index);
      if (evidence.getVersion(hash) > Closure.decodeVersion(versions.readVarint())) {
        long ageMillis = computeKeyAgeMillis(hash, record, nowMillis);
        if (ageMillis < 0) {
          return UNKNOWN;
        }
        maxAgeMillis = Math.max(maxAgeMillis, ageMillis);
      }
    }
    return maxAgeMillis;
  }

  private long computeCommitAgeMillis(FactRecord record, long nowMillis) {
    return computeElapsedMillis(
        record.getCommitTimeMillis(), record.getValidatedRevision(), nowMillis);
  }

  /** Bounds the time since the key's first change after the commit. */
  private long computeKeyAgeMillis(long keyHash, FactRecord record, long nowMillis) {
    long revision = record.getValidatedRevision();
    try {
      RootRecord row = evidence.getRecord(keyHash);
      ChangeTimes times = row == null ? null : row.changeTimes();
      if (row == null || times == null) {
        return UNKNOWN;
      }
      long changeMillis = times.findFirstChangeMillis(revision);
      if (times.previousVersion() <= revision) {
        return computeElapsedMillis(changeMillis, row.version(), nowMillis);
      }
      // The row lacks the revision at which its burst began, which may precede the commit.
      long burstAgeMillis = computeElapsedMillis(changeMillis, revision, nowMillis);
      long commitAgeMillis = computeCommitAgeMillis(record, nowMillis);
      return commitAgeMillis < 0 ? burstAgeMillis : Math.min(burstAgeMillis, commitAgeMillis);
    } catch (RequestException _) {
      return UNKNOWN; // The node is loading a snapshot of the evidence.
    }
  }

  /** A {@code sinceMillis} of 0 is unknown. */
  private long computeElapsedMillis(long sinceMillis, long revision, long nowMillis) {
    return sinceMillis == 0
        ? UNKNOWN
        : evidence.getTimes().computeElapsedMillis(sinceMillis, revision, nowMillis);
  }
}
