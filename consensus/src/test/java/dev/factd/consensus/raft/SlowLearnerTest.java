package dev.factd.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.consensus.Members;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Entries keep arriving at a learner whose syncs are slow. */
class SlowLearnerTest {
  private static final Members PROMOTED = new Members(List.of(0, 1), List.of());

  @Test
  void learnerWithSyncsOfFourSecondsIsPromoted() {
    assertThat(requestPromotion(4_000)).isEqualTo(PROMOTED);
  }

  @Test
  @ExpectedToFail(
      value = "a request that is over 5 s old counts as a hung disk",
      withExceptions = AssertionError.class)
  void learnerWithSyncsOfSevenSecondsIsPromoted() {
    assertThat(requestPromotion(7_000)).isEqualTo(PROMOTED);
  }

  private static Members requestPromotion(int syncMillis) {
    TestGroup group = TestGroup.startGroup(2, 1);
    group.getReplica(1).isDiskPaused = true;
    for (int syncCount = 0; syncCount < 5; syncCount++) {
      group.getReplica(1).disk.completeWrites(Integer.MAX_VALUE);
      group.proposeEntries(0, 1, 10);
      group.runFor(syncMillis);
      group.getCore(0).changeMembers(PROMOTED);
    }
    return group.getCore(0).getMembership().members();
  }
}
