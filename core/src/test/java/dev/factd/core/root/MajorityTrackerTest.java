package dev.factd.core.root;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class MajorityTrackerTest {
  private static final List<Integer> VOTERS = List.of(0, 1, 2);

  private final MajorityTracker tracker = new MajorityTracker();

  @Test
  void selectsTheVotersThatAnsweredTheNewestRoundFirst() {
    List.of(2, 1, 0).forEach(voter -> tracker.recordValue(voter, 1));
    assertThat(tracker.selectMajority(VOTERS, Set.of())).containsExactly(2, 1);

    List.of(1, 0).forEach(voter -> tracker.recordValue(voter, 2));
    assertThat(tracker.selectMajority(VOTERS, Set.of())).containsExactly(1, 0);
  }

  @Test
  void prefersARecipientUnlessItsLastReplyDidNotCount() {
    List.of(2, 1, 0).forEach(voter -> tracker.recordValue(voter, 1));
    assertThat(tracker.selectMajority(VOTERS, Set.of(0))).containsExactly(0, 2);

    tracker.recordRefusal(0);
    assertThat(tracker.selectMajority(VOTERS, Set.of(0))).containsExactly(2, 1);
  }
}
