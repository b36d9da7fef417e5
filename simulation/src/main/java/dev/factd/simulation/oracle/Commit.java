package dev.factd.simulation.oracle;

import dev.factd.protocol.Notice;
import dev.factd.simulation.oracle.Recomputation.Evaluation;
import dev.factd.simulation.oracle.Recomputation.State;

/**
 * A notice with its recomputation.
 *
 * @param staleRevision the first revision at which the commit is certainly not current
 */
record Commit(Notice notice, Evaluation evaluation, long staleRevision) {
  boolean hasValue() {
    return !notice.getIsDeleted() && !notice.getIsWithdrawn();
  }

  boolean isComputed() {
    return hasValue() && evaluation.state == State.COMPUTED;
  }

  boolean mayBeValidAt(long revision) {
    return hasValue() && mayBeCurrentAt(revision);
  }

  boolean mayBeCurrentAt(long revision) {
    return revision < staleRevision;
  }
}
