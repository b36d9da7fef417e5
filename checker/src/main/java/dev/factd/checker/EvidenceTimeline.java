package dev.factd.checker;

import dev.factd.checker.history.Event;
import dev.factd.checker.history.Times;
import java.util.Arrays;
import java.util.List;

/** The value of one evidence record at every revision. Immutable. */
final class EvidenceTimeline {
  /** The end of a range of revisions that has no end. */
  static final long NO_REVISION = Long.MAX_VALUE;

  /** A revision after every write. */
  static final long FINAL_REVISION = NO_REVISION - 1;

  /**
   * The record's state from {@code revision} until before {@code untilRevision}.
   *
   * @param sendNanos when the write of this value was sent
   * @param nextSendNanos when the first write was sent that did or may have replaced this value
   * @param alternatives writes that may have been the value instead, for part of the range
   */
  record Version(
      long revision,
      long untilRevision,
      long digest,
      long sendNanos,
      long nextSendNanos,
      List<Alternative> alternatives) {
    boolean isDeleted() {
      return digest == Event.DELETED_DIGEST;
    }
  }

  /**
   * A write whose effect nobody saw, which may have been the value before {@code untilRevision}.
   */
  record Alternative(Event.Write write, long untilRevision) {}

  // Ascending by revision. The first is the absent record, at revision 0.
  private final Version[] versions;
  private final long[] revisions;

  EvidenceTimeline(Version[] versions) {
    this.versions = versions;
    revisions = new long[versions.length];
    Arrays.setAll(revisions, i -> versions[i].revision());
  }

  /**
   * Returns what {@link TimelineBuilder} would for one applied write, at a fraction of its cost.
   */
  static EvidenceTimeline fromOnlyWrite(Event.Write write) {
    long revision = write.revision();
    long sendNanos = write.sendNanos();
    return new EvidenceTimeline(
        new Version[] {
          new Version(0, revision, 0, Times.UNKNOWN, sendNanos, List.of()),
          new Version(revision, NO_REVISION, write.digest(), sendNanos, Times.NEVER, List.of())
        });
  }

  Version getVersion(long revision) {
    int index = Arrays.binarySearch(revisions, revision);
    return versions[index >= 0 ? index : -index - 2];
  }

  /**
   * Returns the revision of the newest write that a read of {@code version} may reflect. An absent
   * record has version 0, which reflects any delete that may have been sent by {@code endNanos}.
   */
  long getReflectedRevision(long version, long endNanos) {
    for (int i = versions.length - 1; version == 0 && i > 0; i--) {
      if (versions[i].isDeleted() && !Times.isBefore(endNanos, versions[i].sendNanos())) {
        return revisions[i];
      }
    }
    return version;
  }

  /** Returns whether {@code version} replaced a written value. */
  boolean isOverwrite(Version version) {
    return version.revision() > 0 && version.revision() > revisions[1];
  }

  long getFirstSendNanos() {
    return versions.length == 1 ? Times.NEVER : versions[0].nextSendNanos();
  }
}
