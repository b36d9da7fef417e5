package dev.factd.core.root;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.consensus.Quorum;
import dev.factd.core.memory.HeapBudgets;
import dev.factd.core.wire.Sync;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 0 counts a reply of node 1, and then learns from node 2 that its process is replaced. */
class BarrierFenceTest implements Barrier.Host {
  private static final Quorum FIVE_VOTERS = new Quorum(List.of(List.of(0, 1, 2, 3, 4)));
  private static final Barrier.LeaderClaim CLAIM = new Barrier.LeaderClaim(1, 7, FIVE_VOTERS);

  private final CompletableFuture<Void> result = new CompletableFuture<>();
  private Barrier barrier;
  private Quorum rootQuorum = FIVE_VOTERS;
  private long fenceCount;

  @BeforeEach
  void createBarrier() {
    RootState state = new RootState(new EvidenceTable());
    StoppedLoop loop = new StoppedLoop();
    EvidenceFeed feed = new EvidenceFeed(0, state, loop, new HeapBudgets(), (_, _) -> {});
    barrier = new Barrier(0, 0, loop, state.table, new VoterReplies(feed, state.table), this);
    barrier.setFenceCounter(() -> fenceCount);
  }

  @Test
  void barrierNeedsARoundThatFollowsTheFence() {
    barrier.await(() -> result.complete(null), result::completeExceptionally);

    assertOnlySecondRoundCompletes();
  }

  @Test
  void leadershipCheckNeedsARoundThatFollowsTheFence() {
    rootQuorum = new Quorum(List.of(List.of(0)));
    barrier.awaitAsLeader(
        CLAIM, /* isUrgent= */ true, () -> result.complete(null), result::completeExceptionally);

    assertOnlySecondRoundCompletes();
  }

  private void assertOnlySecondRoundCompletes() {
    receiveReply(1, 1);
    fenceCount++;
    receiveReply(2, 1);
    receiveReply(2, 2);
    assertThat(result).isNotDone();

    receiveReply(3, 2);
    assertThat(result).isCompleted();
  }

  private void receiveReply(int senderId, long round) {
    barrier.recordReply(senderId, answerLocalRequest(Sync.newBuilder().setRound(round).build()));
    barrier.advance();
  }

  @Override
  public void sendSync(int nodeId, Sync.Builder sync) {}

  @Override
  public Sync answerLocalRequest(Sync request) {
    Sync.Builder reply = Sync.newBuilder().setRound(request.getRound()).setIsCaughtUp(true);
    reply.addVoterSetsBuilder().addAllNodeIds(rootQuorum.voterSets().getFirst());
    return reply.addGroupIds(CLAIM.groupId()).addTerms(CLAIM.term()).build();
  }

  @Override
  public boolean hasOverdueRecord() {
    return false;
  }

  @Override
  public boolean isCaughtUp() {
    return true;
  }

  @Override
  public Quorum getRootQuorum() {
    return rootQuorum;
  }
}
