package dev.factd.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.consensus.raft.RaftMessage.ForwardedAppend;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A group of three voters and six learners. */
class ForwardingTest {
  private static final int BATCH_DELAY_MILLIS = 300;

  private final TestGroup group = TestGroup.startGroup(9, 3);

  @BeforeEach
  void forgetTheElection() {
    group.runFor(TestGroup.TIMEOUT_MILLIS);
    group.sentMessages.clear();
  }

  @Test
  void otherVotersShareTheLearners() {
    for (int round = 0; round < 10; round++) {
      group.proposeEntries(0, 3, 10);
      group.runFor(BATCH_DELAY_MILLIS);
    }

    group.assertConverged();
    assertThat(listDirectReceivers()).containsOnly(1, 2);
    assertThat(listForwardedReceivers(1)).containsOnly(4, 6, 8);
    assertThat(listForwardedReceivers(2)).containsOnly(3, 5, 7);
  }

  @Test
  void uncommittedEntryIsNotForwarded() {
    group.replicas.subList(0, 3).forEach(voter -> voter.isDiskPaused = true);
    group.proposeEntries(0, 1, 10);
    group.runFor(BATCH_DELAY_MILLIS);
    assertThat(group.getCore(3).getLastPosition().index()).isEqualTo(1);

    group.replicas.forEach(replica -> replica.isDiskPaused = false);
    group.runUntilIdle();

    group.assertConverged();
  }

  @Test
  void leaderSendsWhatAForwarderLoses() {
    group.dropFilter = envelope -> envelope.senderId() == 1 && envelope.receiverId() >= 3;
    for (int round = 0; round < 30; round++) {
      group.proposeEntries(0, 1, 10);
      group.runFor(2 * BATCH_DELAY_MILLIS);
      group.assertConverged();
    }

    assertThat(listDirectReceivers()).containsOnly(1, 2, 4, 6, 8);
  }

  @Test
  void remainingVoterServesTheLearnersOfADeadOne() {
    group.isolateNodes(1);
    group.getCore(0).onPeerDown(1);
    group.proposeEntries(0, 1, 10);

    assertThat(listForwardedReceivers(2)).containsOnly(3, 4, 5, 6, 7, 8);
    assertThat(group.getReplica(4).applied).isEqualTo(group.getCore(0).getLastPosition());
  }

  private List<Integer> listDirectReceivers() {
    return group.sentMessages.stream()
        .filter(TestGroup.Envelope::hasEntries)
        .map(TestGroup.Envelope::receiverId)
        .toList();
  }

  private List<Integer> listForwardedReceivers(int voterId) {
    return group.sentMessages.stream()
        .filter(sent -> sent.senderId() == voterId && sent.message() instanceof ForwardedAppend)
        .map(TestGroup.Envelope::receiverId)
        .toList();
  }
}
