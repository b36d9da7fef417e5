package dev.factd.raft;

import static dev.factd.raft.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.consensus.LogPosition;
import dev.factd.consensus.raft.RaftMessage.AppendRequest;
import dev.factd.consensus.raft.RaftMessage.Heartbeat;
import dev.factd.consensus.raft.RaftMessage.VoteReply;
import dev.factd.consensus.raft.RaftMessage.VoteRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Messages and syncs that take longer than any timeout. */
class SlowPeerTest {
  private static final int LARGE_VALUE_BYTES = 100_000;
  private static final Duration TRANSMISSION_TIME = Duration.ofSeconds(4);

  @TempDir Path directory;
  private final FrameHolder frames = new FrameHolder();
  private final ScheduledExecutorService delayer = Executors.newSingleThreadScheduledExecutor();

  @AfterEach
  void stopDelayer() {
    delayer.shutdownNow();
  }

  @Test
  void followerBehindASlowLinkAcknowledgesALargeEntry() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 2)) {
      cluster.startVoters();
      cluster.commitValues(1, 10);
      delayFrames(cluster, frame -> frame.byteCount() > LARGE_VALUE_BYTES, TRANSMISSION_TIME);

      cluster.commitValues(1, LARGE_VALUE_BYTES);

      cluster.waitForConvergence();
      assertThat(cluster.getState(1).getValues()).hasSize(2);
    }
  }

  @Test
  void followerBehindASlowLinkDownloadsASnapshot() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.settings = cluster.settings.withMinimumSnapshotLogBytes(10_000);
      cluster.startVoters();
      cluster.commitUntilLogIsCompacted(0);
      cluster.commitUntilLogIsCompacted(1);
      cluster.crashNodes(2);
      cluster.wipeDisk(2);
      delayFrames(
          cluster, frame -> frame.message() instanceof ChunkMessage.Response, TRANSMISSION_TIME);

      cluster.startNodes(2);

      cluster.waitForConvergence();
      assertThat(cluster.getState(2).loadedSnapshotCount).isPositive();
    }
  }

  /** A voter syncs its term and then its vote, after the candidate has synced its own. */
  @Test
  void electionEndsAlthoughEachVoteTakesLongerThanTheElectionTimeout() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      delayFrames(
          cluster,
          frame -> frame.message() instanceof VoteRequest vote && !vote.isPreVote(),
          Duration.ofMillis(1_800));

      cluster.startVoters();

      cluster.commitValues(1, 10);
      assertThat(cluster.committedValues).hasSize(1);
    }
  }

  /**
   * A voter whose own syncs took longer than its timeout asks for pre-votes just after its vote.
   */
  @Test
  void newLeaderAnswersAPreVoteWhileItsFirstEntryIsUnsynced() throws Exception {
    CompletableFuture<Void> write = new CompletableFuture<>();
    try (TestCluster cluster = new TestCluster(directory, 2)) {
      cluster.frameInterceptor = frames;
      cluster.startNodes(1);
      // Only a leader's first entry is written after a vote has been granted.
      Predicate<ReceivedFrame> isVote =
          frame ->
              frame.senderId() == 1
                  && frame.message() instanceof VoteReply vote
                  && vote.isGranted()
                  && !vote.isPreVote();
      frames.holdFrames(frame -> frame.senderId() == 1 && frame.message() instanceof VoteRequest);
      cluster.settings =
          cluster.settings.withDiskFull(
              () -> blockWriteIf(!frames.listFrames(isVote).isEmpty(), write));
      cluster.startNodes(0);
      Predicate<ReceivedFrame> isReply =
          frame ->
              frame.senderId() == 0
                  && frame.message() instanceof VoteReply vote
                  && vote.isPreVote();
      try {
        await().until(() -> !frames.listFrames(frame -> !frame.getEntries().isEmpty()).isEmpty());

        frames
            .listFrames(isVote)
            .getFirst()
            .deliverAs(new VoteRequest(Long.MAX_VALUE, true, new LogPosition(Long.MAX_VALUE, 9)));

        await().until(() -> !frames.listFrames(isReply).isEmpty());
      } finally {
        write.complete(null);
      }
      assertThat(frames.listFrames(isReply))
          .noneMatch(frame -> ((VoteReply) frame.message()).isGranted());
      cluster.commitValues(1, 10);
    }
  }

  /** The candidate would grant that pre-vote, and the voter would then depose it. */
  @Test
  void timerThatExpiresDuringTheSyncOfAVoteStartsNoElection() throws Exception {
    CompletableFuture<Void> write = new CompletableFuture<>();
    try (TestCluster cluster = new TestCluster(directory, 2)) {
      cluster.frameInterceptor = frames;
      Predicate<ReceivedFrame> isCampaign =
          frame -> frame.senderId() == 1 && frame.message() instanceof VoteRequest;
      Predicate<ReceivedFrame> isRequest =
          frame -> frame.message() instanceof VoteRequest vote && !vote.isPreVote();
      frames.holdFrames(
          isCampaign
              .or(isRequest)
              .or(
                  frame ->
                      frame.message() instanceof AppendRequest
                          || frame.message() instanceof Heartbeat));
      cluster.startNodes(0);
      AtomicBoolean isVoting = new AtomicBoolean();
      cluster.settings = cluster.settings.withDiskFull(() -> blockWriteIf(isVoting.get(), write));
      cluster.startNodes(1);
      ReceivedFrame request = frames.takeFrame(isRequest);
      // The term that node 1 adopts first has been written, because it has granted a pre-vote.
      isVoting.set(true);
      request.deliver();
      Thread.sleep(2_000);
      int campaignCount = frames.listFrames(isCampaign).size();
      long releaseNanos = System.nanoTime();

      write.complete(null);

      await().until(() -> frames.listFrames(isCampaign).size() > campaignCount);
      assertThat(Duration.ofNanos(System.nanoTime() - releaseNanos))
          .isGreaterThanOrEqualTo(Duration.ofSeconds(1));
    }
  }

  /** Returns false, for a disk that is not full. */
  private static boolean blockWriteIf(boolean shouldBlock, CompletableFuture<Void> release) {
    if (shouldBlock) {
      release.join();
    }
    return false;
  }

  @Test
  void electionEndsAlthoughTheCandidatesSyncTakesLongerThanTheElectionTimeout() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 2)) {
      frames.holdFrames(frame -> frame.senderId() == 1 && frame.message() instanceof VoteRequest);
      AtomicBoolean isSlow = new AtomicBoolean();
      cluster.frameInterceptor =
          frame -> {
            if (frame.message() instanceof VoteRequest) {
              isSlow.set(true);
            }
            frames.accept(frame);
          };
      cluster.startNodes(1);
      cluster.settings =
          cluster.settings.withDiskFull(
              () -> {
                if (isSlow.get() && Thread.currentThread().getName().startsWith("log-")) {
                  TestCluster.await().pollDelay(Duration.ofMillis(1_600)).until(() -> true);
                }
                return false;
              });
      cluster.startNodes(0);

      assertThat(cluster.waitForLeader()).isZero();
    }
  }

  private void delayFrames(
      TestCluster cluster, Predicate<ReceivedFrame> condition, Duration delay) {
    frames.holdFrames(condition);
    cluster.frameInterceptor =
        frame -> {
          frames.accept(frame);
          if (condition.test(frame)) {
            var _ =
                delayer.schedule(
                    () -> frames.takeFrame(frame::equals).deliver(),
                    delay.toMillis(),
                    TimeUnit.MILLISECONDS);
          }
        };
  }
}
