package dev.factd.core.root;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.consensus.Quorum;
import dev.factd.core.api.ManualLoop;
import dev.factd.core.memory.HeapBudgets;
import dev.factd.core.wire.Sync;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A single voter, whose rounds take no time, has spent the credit of its pacer. */
class BarrierPacingTest implements Barrier.Host {
  private static final Quorum QUORUM = new Quorum(List.of(List.of(0)));
  private static final Barrier.LeaderClaim CLAIM = new Barrier.LeaderClaim(1, 7, QUORUM);

  private final ManualLoop loop = new ManualLoop();
  private Barrier barrier;
  private CompletableFuture<Void> deferredCheck;
  private long lastRound;

  @BeforeEach
  void spendCredit() {
    RootState state = new RootState(new EvidenceTable());
    EvidenceFeed feed = new EvidenceFeed(0, state, loop, new HeapBudgets(), (_, _) -> {});
    barrier = new Barrier(0, 0, loop, state.table, new VoterReplies(feed, state.table), this);
    assertThat(startCheck(false)).isCompleted();
    for (int count = 0; count < 100; count++) {
      assertThat(startCheck(true)).isCompleted();
    }
    deferredCheck = startCheck(false);
    assertThat(deferredCheck).isNotDone();
  }

  @Test
  void deferredCheckSharesTheNextUrgentRound() {
    long previousRound = lastRound;
    assertThat(startCheck(true)).isCompleted();

    assertThat(deferredCheck).isCompleted();
    loop.runFor(10_000_000);
    assertThat(lastRound).isEqualTo(previousRound + 1);
  }

  @Test
  void deferredCheckGetsItsOwnRoundAfterTheInterval() {
    loop.runFor(1_500_000);

    assertThat(deferredCheck).isCompleted();
  }

  @Test
  void concurrentChecksShareOneRoundForEachBatchInterval() {
    barrier.getPacing().setWakeupDelay(5_000_000);
    long previousRound = lastRound;
    List<CompletableFuture<Void>> checks = new ArrayList<>();
    for (int millis = 0; millis < 100; millis++) {
      checks.addAll(List.of(startCheck(false), startCheck(false), startCheck(true)));
      loop.runFor(1_000_000);
    }
    loop.runFor(barrier.getPacing().getBatchIntervalNanos());

    assertThat(checks).allMatch(CompletableFuture::isDone);
    assertThat(lastRound - previousRound).isBetween(9L, 12L);
  }

  @Test
  void sequentialChecksIgnoreTheBatchInterval() {
    barrier.getPacing().setWakeupDelay(5_000_000);
    for (int count = 0; count < 10; count++) {
      assertThat(startCheck(true)).isCompleted();
    }
  }

  private CompletableFuture<Void> startCheck(boolean isUrgent) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    barrier.awaitAsLeader(
        CLAIM, isUrgent, () -> result.complete(null), result::completeExceptionally);
    loop.runFor(0);
    return result;
  }

  @Override
  public void sendSync(int nodeId, Sync.Builder sync) {}

  @Override
  public Sync answerLocalRequest(Sync request) {
    lastRound = request.getRound();
    Sync.Builder reply = Sync.newBuilder().setRound(lastRound).setIsCaughtUp(true);
    reply.addVoterSetsBuilder().addNodeIds(0);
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
    return QUORUM;
  }
}
