package dev.factd.simulation.oracle;

import static dev.factd.simulation.runtime.Invariant.ROLLOUT_FOLLOWS_REQUESTS;

import dev.factd.core.table.FunctionBuckets;
import dev.factd.core.wire.RolloutStep;
import dev.factd.protocol.Change;
import dev.factd.protocol.Rollout;
import dev.factd.protocol.RolloutChange;
import dev.factd.protocol.RolloutState;
import dev.factd.simulation.oracle.History.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The versions of one function's buckets, from its writes and the logged steps of its rollouts. */
final class DeploymentLog {
  /**
   * The buckets below {@code movedCount} have {@code nextVersion}.
   *
   * @param cause null only before the first write
   */
  private record Assignment(
      int baseVersion, int nextVersion, int movedCount, @Nullable Write cause) {
    int getVersion(int bucket) {
      return bucket < movedCount ? nextVersion : baseVersion;
    }
  }

  /**
   * A step at which a rollout has reached its target.
   *
   * @param acceptedRevision a later failure is not among those that a start or resumption accepted
   * @param movedRevision that of the last step that moved a bucket
   */
  record Completion(
      Rollout status, int movedCount, long acceptedRevision, long movedRevision, long revision) {}

  private final List<Completion> completions = new ArrayList<>();
  private long acceptedRevision = History.NEVER;
  private long movedRevision;
  private final NavigableMap<Long, Assignment> assignments = new TreeMap<>();
  private final long checkedRevision;
  private Assignment last = new Assignment(1, 1, 0, null);
  private boolean isPaused;
  private boolean isAtTarget;
  private double targetPercent;

  /** Writes after {@code checkedRevision} may be missing. */
  DeploymentLog(long checkedRevision) {
    this.checkedRevision = checkedRevision;
    assignments.put(0L, last);
  }

  /** Call this and {@link #addStep} in the order of the revisions. */
  void addChange(long revision, Change change, Write write) {
    RolloutChange rollout = change.getChangeRollout();
    isAtTarget = false;
    if (change.hasSetFunctionVersion()) {
      int version = change.getSetFunctionVersion().getVersion();
      last = new Assignment(version, version, 0, write);
    } else {
      switch (rollout.getAction()) {
        case ROLLOUT_ACTION_START -> {
          ROLLOUT_FOLLOWS_REQUESTS.check(
              revision > checkedRevision
                  || last.nextVersion == last.baseVersion
                  || last.nextVersion == rollout.getVersion(),
              () -> rollout + " was applied during a rollout of version " + last.nextVersion);
          acceptedRevision =
              last.nextVersion == last.baseVersion ? History.NEVER : acceptedRevision;
          last = new Assignment(last.baseVersion, rollout.getVersion(), last.movedCount, write);
          targetPercent = rollout.hasPercent() ? rollout.getPercent() : 100;
          isPaused = false;
        }
        case ROLLOUT_ACTION_PAUSE -> isPaused = true;
        case ROLLOUT_ACTION_RESUME -> {
          acceptedRevision = History.NEVER;
          isPaused = false;
        }
        default -> last = new Assignment(last.baseVersion, last.baseVersion, 0, write);
      }
    }
    assignments.put(revision, last);
  }

  /** A step has no effect unless it directly follows the write or step that it names. */
  void addStep(long revision, RolloutStep step, History.Instant commit) {
    if (step.getWrittenRevision() != assignments.lastKey()) {
      return;
    }
    int movedCount = step.getRollout().getMovedBucketCount();
    RolloutState state = step.getRollout().getStatus().getState();
    boolean isComplete = state == RolloutState.ROLLOUT_STATE_COMPLETE;
    boolean mayMove =
        !isPaused
            && movedCount > last.movedCount
            && (movedCount == 1 || movedCount - 0.5 <= targetPercent / 100 * FunctionBuckets.COUNT);
    ROLLOUT_FOLLOWS_REQUESTS.check(
        revision > checkedRevision
            || (last.nextVersion != last.baseVersion
                && (movedCount == last.movedCount || mayMove)
                && (!isComplete || movedCount == FunctionBuckets.COUNT)),
        () -> step + " follows " + last + ", paused: " + isPaused + ", target: " + targetPercent);
    if (step.getRollout().hasAcceptedFailedCount()) {
      acceptedRevision = Math.min(acceptedRevision, revision);
    }
    movedRevision = movedCount > last.movedCount ? revision : movedRevision;
    boolean wasAtTarget = isAtTarget;
    isAtTarget = isComplete || state == RolloutState.ROLLOUT_STATE_AT_TARGET;
    if (isAtTarget && !wasAtTarget) {
      completions.add(
          new Completion(
              step.getRollout().getStatus(),
              movedCount,
              acceptedRevision,
              movedRevision,
              revision));
    }
    isPaused |= state == RolloutState.ROLLOUT_STATE_PAUSED;
    Write cause = Write.createLogged(Change.getDefaultInstance(), revision, commit);
    last =
        isComplete
            ? new Assignment(last.nextVersion, last.nextVersion, 0, cause)
            : new Assignment(last.baseVersion, last.nextVersion, movedCount, cause);
    assignments.put(revision, last);
  }

  List<Completion> getCompletions() {
    return completions;
  }

  int getVersion(int bucket, long revision) {
    return assignments.floorEntry(revision).getValue().getVersion(bucket);
  }

  /**
   * Returns the causes of the changes of a bucket's version, or with ALL_BUCKETS of any, by
   * revision.
   */
  NavigableMap<Long, Write> findChanges(int bucket) {
    NavigableMap<Long, Write> changes = new TreeMap<>();
    assignments
        .tailMap(0L, false)
        .forEach(
            (revision, next) -> {
              Assignment previous = assignments.lowerEntry(revision).getValue();
              if (next.cause != null && hasChanged(previous, next, bucket)) {
                changes.put(revision, next.cause);
              }
            });
    return changes;
  }

  private static boolean hasChanged(Assignment previous, Assignment next, int bucket) {
    return bucket == FunctionBuckets.ALL_BUCKETS
        ? IntStream.range(0, FunctionBuckets.COUNT)
            .anyMatch(each -> hasChanged(previous, next, each))
        : previous.getVersion(bucket) != next.getVersion(bucket);
  }
}
