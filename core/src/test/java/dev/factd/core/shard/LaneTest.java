package dev.factd.core.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.table.KeyHash;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LaneTest {
  private final FunctionState function = TestTasks.createFunction();
  private final Lane lane = new Lane(KeyHash.of(KeyHash.EVIDENCE, "rate"));

  @BeforeEach
  void fillChurningLane() {
    lane.isChurning = true;
    lane.generation = 7;
    lane.taskCount = 1000;
    lane.setDeadline(MILLISECONDS.toNanos(1000), 0);
    lane.addTask(TestTasks.createTask(function, lane), false);
  }

  @Test
  void grantsNothingAroundTheDeadline() {
    function.turnaroundNanos = MILLISECONDS.toNanos(80);

    assertThat(lane.canFinish(function, MILLISECONDS.toNanos(900))).isTrue();
    assertThat(lane.canFinish(function, MILLISECONDS.toNanos(960))).isFalse();
    assertThat(lane.canFinish(function, MILLISECONDS.toNanos(1040))).isFalse();
    // The held write changed nothing.
    assertThat(lane.canFinish(function, MILLISECONDS.toNanos(1100))).isTrue();
  }

  @Test
  void longTurnaroundDoesNotCloseAShortWindow() {
    function.turnaroundNanos = MILLISECONDS.toNanos(500);
    lane.setDeadline(MILLISECONDS.toNanos(40), 0);

    assertThat(lane.canFinish(function, MILLISECONDS.toNanos(30))).isTrue();
  }

  @Test
  void pausesAheadOfTheMedianUntilThePeersAreSilent() {
    recordPeerOffsets(-9, -5, -2, 0, 0);

    assertThat(lane.isAheadOfPeers(MILLISECONDS.toNanos(50))).isTrue();
    assertThat(lane.isAheadOfPeers(MILLISECONDS.toNanos(100))).isFalse();
  }

  @Test
  void minorityOfSlowPeersDoesNotPauseIt() {
    recordPeerOffsets(-900, -900, -1, 0, 3);

    assertThat(lane.isAheadOfPeers(MILLISECONDS.toNanos(50))).isFalse();
  }

  @Test
  void progressSinceThePeersReportedDoesNotPauseIt() {
    recordPeerOffsets(0, 0, 0, 0);
    assertThat(lane.isAheadOfPeers(0)).isFalse();
    lane.pollTask(Task.NORMAL, 0);
    lane.generation++;
    lane.addTask(TestTasks.createTask(function, lane), false);

    assertThat(lane.isAheadOfPeers(MILLISECONDS.toNanos(50))).isFalse();
  }

  @Test
  void ignoresPeersOnceNoWriteIsHeld() {
    recordPeerOffsets(-9, -9, -9, -9);
    lane.hasDeadline = false;

    assertThat(lane.isAheadOfPeers(MILLISECONDS.toNanos(50))).isFalse();
  }

  @Test
  void boundsWaitingTasksOnlyUnderChurn() {
    lane.hintWaitCount = 900;
    assertThat(lane.isAheadOfPeers(0)).isTrue();

    lane.isChurning = false;
    assertThat(lane.isAheadOfPeers(0)).isFalse();
  }

  private void recordPeerOffsets(int... offsets) {
    for (int offset : offsets) {
      lane.recordPeerPosition(lane.getSharedPosition() + offset, 0);
    }
  }
}
