package dev.factd.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.checker.history.Event;
import dev.factd.checker.history.Event.Fault;
import dev.factd.checker.history.Event.FaultKind;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BlockedRecoveriesTest {
  private static final Fault LOSS = new Fault(FaultKind.DISK_LOSS, 0, 10, 20);
  private static final Fault PAUSE = new Fault(FaultKind.NODE_PAUSE, 1, 5, 50);

  @Test
  void oneOtherOutageBlocksThreeVoters() {
    assertThat(BlockedRecoveries.listWindows(List.of(LOSS, PAUSE), List.of(0, 1, 2)))
        .containsExactly(new Fault(FaultKind.RECOVERY_BLOCKED, Event.ANY_NODE, 20, 50));
    assertThat(BlockedRecoveries.listWindows(List.of(LOSS, PAUSE), List.of(0, 2, 3))).isEmpty();
  }

  @Test
  void twoOtherOutagesBlockFiveVotersUntilTheFirstEnds() {
    List<Integer> voters = List.of(0, 1, 2, 3, 4);
    Fault partition = new Fault(FaultKind.MINORITY, 2, 15, 30);

    assertThat(BlockedRecoveries.listWindows(List.of(LOSS, PAUSE), voters)).isEmpty();
    assertThat(BlockedRecoveries.listWindows(List.of(LOSS, PAUSE, partition), voters))
        .containsExactly(new Fault(FaultKind.RECOVERY_BLOCKED, Event.ANY_NODE, 20, 30));
  }

  @Test
  void aVoterThatMayHaveBeenDemotedBlocksNothing() {
    Fault longPause = new Fault(FaultKind.NODE_PAUSE, 1, -TimeUnit.SECONDS.toNanos(8), 50);

    assertThat(BlockedRecoveries.listWindows(List.of(LOSS, longPause), List.of(0, 1, 2))).isEmpty();
  }
}
