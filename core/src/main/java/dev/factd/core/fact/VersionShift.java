package dev.factd.core.fact;

import dev.factd.protocol.Notice;
import dev.factd.protocol.NoticeBatch;

/**
 * Maps a shard's versions after {@code confirmedVersion} to those after {@code epochVersion}. A
 * recovery may commit the last entries of a deposed leader, whose versions other commits have had.
 */
record VersionShift(long confirmedVersion, long epochVersion) {
  long shiftVersion(long version) {
    return version > confirmedVersion ? version - confirmedVersion + epochVersion : version;
  }

  NoticeBatch shiftBatch(NoticeBatch batch) {
    NoticeBatch.Builder shifted =
        batch.toBuilder().setLastVersion(shiftVersion(batch.getLastVersion()));
    for (Notice.Builder notice : shifted.getNoticesBuilderList()) {
      notice.setVersion(shiftVersion(notice.getVersion()));
    }
    return shifted.build();
  }
}
