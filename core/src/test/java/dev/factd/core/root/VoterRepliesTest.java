package dev.factd.core.root;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.consensus.Quorum;
import dev.factd.core.memory.HeapBudgets;
import dev.factd.core.root.VoterReplies.Target;
import dev.factd.core.wire.Sync;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class VoterRepliesTest {
  private static final long EPOCH = 1_000_000;
  private static final List<Integer> VOTERS = List.of(0, 1, 2);

  private final RootState state = new RootState(new EvidenceTable());
  private final VoterReplies replies =
      new VoterReplies(
          new EvidenceFeed(0, state, new StoppedLoop(), new HeapBudgets(), (_, _) -> {}),
          state.table);

  @BeforeEach
  void setLocalQuorum() {
    replies.setLocalQuorum(new Quorum(List.of(VOTERS)));
  }

  @Test
  void roundNeedsAMajorityThatHasReceivedTheEpoch() {
    state.startEpoch(EPOCH);

    recordReply(0, 1, EPOCH, List.of(VOTERS));
    recordReply(1, 1, 7, List.of(VOTERS));
    assertThat(replies.getTarget().round()).isZero();

    recordReply(2, 1, EPOCH, List.of(VOTERS));
    assertThat(replies.getTarget()).isEqualTo(new Target(1, EPOCH));
  }

  @Test
  void senderCountsOnlyWithItsOwnQuorum() {
    recordReply(2, 1, 5, List.of(VOTERS));
    recordReply(1, 1, 5, List.of(VOTERS, List.of(0, 1)));
    assertThat(replies.getTarget().round()).isZero();

    recordReply(0, 1, 9, List.of(List.of(0, 1)));
    assertThat(replies.getTarget()).isEqualTo(new Target(1, 9));
  }

  @Test
  void nodeWithOldVotersAsksTheVotersThatRepliesName() {
    recordReply(0, 1, 5, List.of(VOTERS));
    recordReply(1, 1, 6, List.of(List.of(1, 3, 4)));
    recordReply(3, 1, 7, List.of(List.of(4, 5, 6)));
    assertThat(replies.getTarget().round()).isZero();

    Map<Integer, Sync.Builder> requests = new HashMap<>();
    replies.addRequests(requests, true, false);
    assertThat(requests).containsOnlyKeys(0, 1, 2, 3, 4, 5, 6);

    recordReply(5, 2, 9, List.of(List.of(4, 5, 6)));
    recordReply(6, 2, 8, List.of(List.of(4, 5, 6)));
    assertThat(replies.getTarget()).isEqualTo(new Target(1, 9));
  }

  private void recordReply(
      int senderId, long round, long receivedRevision, List<List<Integer>> voterSets) {
    Sync.Builder reply =
        Sync.newBuilder()
            .setIsReply(true)
            .setRound(round)
            .setIsCaughtUp(true)
            .setReceivedRevision(receivedRevision);
    voterSets.forEach(voters -> reply.addVoterSetsBuilder().addAllNodeIds(voters));
    replies.recordReply(senderId, reply.build());
  }
}
