package dev.factd.core.rollout;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.wire.MoveCounts;
import dev.factd.core.wire.RolloutProgress;
import dev.factd.core.wire.RolloutRow;
import dev.factd.protocol.RolloutState;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RolloutCountsTest {
  private final RolloutRow.Builder rollout = RolloutRow.newBuilder();

  @Test
  void countsContinueAlthoughARestoreResetsThoseOfTheShards() {
    addReport(40, 0);
    addReport(5, 1_000_000);
    addReport(60, 1_000_000);

    assertThat(rollout.getStatus().getChangedCount()).isEqualTo(100);
  }

  /** Feature level 0 has accepted 2 failures, and has not counted the 3 undefined inputs. */
  @ParameterizedTest
  @CsvSource({"0, ROLLOUT_STATE_AT_TARGET", "1, ROLLOUT_STATE_PAUSED"})
  void finalizationAcceptsNoNewFailure(int newFailedCount, RolloutState expectedState) {
    rollout.setAcceptedFailedCount(2).setMovedBucketCount(1);
    RolloutProgress.Builder report =
        RolloutProgress.newBuilder().setOldFailedCount(2).setNewFailedCount(newFailedCount);
    report
        .getEffectsBuilder()
        .setCheckedBucketCount(1)
        .setUndefinedInputCount(3)
        .setMovedUndefinedInputCount(1);

    RolloutProgress sum = RolloutCounts.addReports(rollout, List.of(report.build()), 0);
    new RolloutPacer(0).advanceRollout(rollout, sum, TimeUnit.SECONDS.toNanos(2));

    assertThat(rollout.getStatus().getState()).isEqualTo(expectedState);
  }

  private void addReport(long changedCount, long restoreRevision) {
    MoveCounts moves = MoveCounts.newBuilder().setChangedCount(changedCount).build();
    var _ =
        RolloutCounts.addReports(
            rollout,
            List.of(RolloutProgress.newBuilder().setMoves(moves).build()),
            restoreRevision);
  }
}
