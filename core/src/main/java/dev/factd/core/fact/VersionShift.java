package dev.factd.core.fact;

/**
 * Maps a shard's versions after {@code confirmedVersion} to those after {@code epochVersion}. A
 * recovery may commit the last entries of a deposed leader, whose versions other commits have had.
 * A shifted commit becomes a withdrawal, because a lost commit may have superseded its value.
 */
record VersionShift(long confirmedVersion, long epochVersion) {
  long shiftVersion(long version) {
    return version > confirmedVersion ? version - confirmedVersion + epochVersion : version;
  }

  /** {@code record} must have a version after {@code confirmedVersion}. */
  FactRecord shiftRecord(FactRecord record) {
    FactRecord withdrawn = record.withWithdrawal(shiftVersion(record.getVersion()));
    // No run has failed, so the closure of the commit still covers the fact's inputs.
    return record.isWithdrawn() ? withdrawn : withdrawn.withoutFailedRun();
  }
}
