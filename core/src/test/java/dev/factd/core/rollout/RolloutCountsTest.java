package dev.factd.core.rollout;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.wire.MoveCounts;
import dev.factd.core.wire.RolloutProgress;
import dev.factd.core.wire.RolloutRow;
import java.util.List;
import org.junit.jupiter.api.Test;

class RolloutCountsTest {
  private final RolloutRow.Builder rollout = RolloutRow.newBuilder();

  @Test
  void countsContinueAlthoughARestoreResetsThoseOfTheShards() {
    addReport(40, 0);
    addReport(5, 1_000_000);
    addReport(60, 1_000_000);

    assertThat(rollout.getStatus().getChangedCount()).isEqualTo(100);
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
