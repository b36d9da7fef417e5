package dev.factd.simulation.oracle;

import static dev.factd.simulation.runtime.Invariant.ROLLOUT_COVERS_DEPENDENTS;

import dev.factd.protocol.KeyKind;
import dev.factd.simulation.model.Key;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;

/** Checks each rollout that has reached its target against the notices up to that revision. */
final class RolloutChecker {
  private final EvidenceLog log;
  private final Collection<NavigableMap<Long, Commit>> commitsByFact;

  /** Each element of {@code commitsByFact} has all notices of one fact, by version. */
  RolloutChecker(EvidenceLog log, Collection<NavigableMap<Long, Commit>> commitsByFact) {
    this.log = log;
    this.commitsByFact = commitsByFact;
  }

  /** Only tolerated facts may lack a commit that reflects the moves, or be newly withdrawn. */
  void checkCompletion(DeploymentLog.Completion completion) {
    List<Commit> unrepaired = new ArrayList<>();
    for (NavigableMap<Long, Commit> commits : commitsByFact) {
      List<Commit> newestFirst =
          commits.values().stream()
              .filter(commit -> commit.notice().getRevision() <= completion.revision())
              .toList()
              .reversed();
      if (isUnrepaired(newestFirst, completion)) {
        unrepaired.add(newestFirst.getFirst());
      }
    }
    ROLLOUT_COVERS_DEPENDENTS.check(
        unrepaired.size() <= completion.status().getMaxFailedCount(),
        () -> completion + " preceded the repairs of " + unrepaired);
  }

  private boolean isUnrepaired(List<Commit> newestFirst, DeploymentLog.Completion completion) {
    if (newestFirst.isEmpty() || newestFirst.getFirst().notice().getIsDeleted()) {
      return false;
    }
    Commit last = newestFirst.getFirst();
    long revision = last.notice().getRevision();
    if (last.hasValue()) {
      return log.findFirstChange(listMovedBuckets(last, completion), revision)
          <= completion.revision();
    }
    // A withdrawal after the last move may also follow the rollout's last poll.
    return revision >= completion.acceptedRevision()
        && revision < completion.movedRevision()
        && newestFirst.size() > 1
        && !listMovedBuckets(newestFirst.get(1), completion).isEmpty();
  }

  private static List<Key> listMovedBuckets(Commit commit, DeploymentLog.Completion completion) {
    if (!commit.isComputed()) {
      return List.of();
    }
    return commit.evaluation().closure.stream()
        .filter(
            key ->
                key.kind() == KeyKind.KEY_KIND_FUNCTION
                    && key.name().equals(completion.status().getFunction())
                    && key.bucket() < completion.movedCount())
        .toList();
  }
}
