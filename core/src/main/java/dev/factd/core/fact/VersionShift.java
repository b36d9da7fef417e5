package dev.factd.core.fact;

import dev.factd.protocol.Notice;
import dev.factd.protocol.NoticeBatch;

/**
 * Maps a shard's versions after {@code confirmedVersion} to those after {@code epochVersion}. A
 * recovery may commit the last entries of a deposed leader, whose versions other commits have had.
 * A shifted commit becomes a withdrawal, because a lost commit may have superseded its value.
 */
record VersionShift(long confirmedVersion, long epochVersion) {
  long shiftVersion(long version) {
    return version > confirmedVersion ? version - confirmedVersion + epochVersion : version;
  }

  /** {@code revision} is the present revision of the evidence table. */
  NoticeBatch shiftBatch(NoticeBatch batch, long revision) {
    NoticeBatch.Builder shifted =
        batch.toBuilder().setLastVersion(shiftVersion(batch.getLastVersion()));
    for (Notice.Builder notice : shifted.getNoticesBuilderList()) {
      notice.setVersion(shiftVersion(notice.getVersion()));
      if (!notice.getIsDeleted() && !notice.getIsWithdrawn()) {
        notice.setIsWithdrawn(true).clearIsUnchanged().clearValue().clearInputs();
        notice.setRevision(Math.max(notice.getRevision(), revision));
      }
    }
    return shifted.build();
  }

  /** {@code record} must have a version after {@code confirmedVersion}. */
  FactRecord shiftRecord(FactRecord record) {
    FactRecord withdrawn = record.withWithdrawal(shiftVersion(record.getVersion()));
    // No run has failed, so the closure of the commit still covers the fact's inputs.
    return record.isWithdrawn() ? withdrawn : withdrawn.withoutFailedRun();
  }
}
