package dev.factd.core.fact;

import dev.factd.core.api.RequestException;
import dev.factd.core.root.ChangeTimes;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.root.RootRecord;
import dev.factd.core.table.ByteReader;
import java.util.OptionalLong;

/** Bounds how long a stale value has been outdated. One thread uses an instance. */
public final class StaleAges {
  private final EvidenceTable evidence;
  private final SegmentStore segments;
  private final ClosureBuilder builder = new ClosureBuilder();

  StaleAges(EvidenceTable evidence, SegmentStore segments) {
    this.evidence = evidence;
    this.segments = segments;
  }

  /**
   * Returns the time since the first change that superseded a stale commit, or since the commit if
   * that is unknown. It is empty for a withdrawn value, and for a commit without a time.
   */
  public OptionalLong computeAgeMillis(FactRecord record, long nowMillis) {
    if (!record.hasValue()) {
      return OptionalLong.empty();
    }
    long sinceMillis = Math.max(record.getCommitTimeMillis(), findFirstChangeMillis(record));
    return sinceMillis == 0
        ? OptionalLong.empty()
        : OptionalLong.of(Math.max(0, nowMillis - sinceMillis));
  }

  /** Returns 0 if it is unknown. */
  private long findFirstChangeMillis(FactRecord record) {
    // A mark may stand for a swept delete, and a search of segments would cost O(closure).
    if (record.hasStaleMark()
        || record.getValidatedRevision() < evidence.getRecoveryEpoch()
        || !segments.areSegmentsCurrent(record.getListedClosure())) {
      return 0;
    }
    Closure closure = builder.expandClosure(record);
    ByteReader versions = closure.readVersions();
    long firstMillis = Long.MAX_VALUE;
    for (int index = 0; index < closure.getEntryCount() && firstMillis > 0; index++) {
      long hash = closure.getHash(index);
      if (evidence.getVersion(hash) > Closure.decodeVersion(versions.readVarint())) {
        firstMillis =
            Math.min(firstMillis, findFirstChangeMillis(hash, record.getValidatedRevision()));
      }
    }
    return firstMillis == Long.MAX_VALUE ? 0 : firstMillis;
  }

  private long findFirstChangeMillis(long keyHash, long revision) {
    try {
      RootRecord row = evidence.getRecord(keyHash);
      ChangeTimes times = row == null ? null : row.changeTimes();
      return times == null ? 0 : times.findFirstChangeMillis(revision);
    } catch (RequestException _) {
      return 0; // The node is loading a snapshot of the evidence.
    }
  }
}
