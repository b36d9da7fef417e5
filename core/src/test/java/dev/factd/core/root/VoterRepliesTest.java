package dev.factd.core.root;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.memory.HeapBudgets;
import dev.factd.core.wire.Sync;
import java.util.List;
import org.junit.jupiter.api.Test;

class VoterRepliesTest {
  private static final long EPOCH = 1_000_000;

  @Test
  void roundNeedsAMajorityThatHasReceivedTheEpoch() {
    RootState state = new RootState(new EvidenceTable());
    EvidenceFeed feed =
        new EvidenceFeed(0, state, new StoppedLoop(), new HeapBudgets(), (_, _) -> {});
    feed.setInitialVoters(List.of(0, 1, 2));
    VoterReplies replies = new VoterReplies(feed, state.table);
    state.startEpoch(EPOCH);

    replies.recordReply(0, createReply(EPOCH));
    replies.recordReply(1, createReply(7));
    assertThat(replies.findTarget().round()).isZero();

    replies.recordReply(2, createReply(EPOCH));
    assertThat(replies.findTarget()).isEqualTo(new VoterReplies.Target(1, EPOCH));
  }

  private static Sync createReply(long receivedRevision) {
    return Sync.newBuilder()
        .setIsReply(true)
        .setRound(1)
        .setIsCaughtUp(true)
        .setReceivedRevision(receivedRevision)
        .build();
  }
}
