package dev.factd.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.google.protobuf.Message;
import dev.factd.raft.proto.ReplicaProtos.ChunkResponse;
import dev.factd.raft.rpc.Frame;
import dev.factd.raft.rpc.Peers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Calls that take longer than any timeout, each time that they are made. */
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
      delayFrames(
          cluster,
          frame -> frame.getMessage().getSerializedSize() > LARGE_VALUE_BYTES,
          TRANSMISSION_TIME);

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
      delayFrames(cluster, frame -> frame.getMessage() instanceof ChunkResponse, TRANSMISSION_TIME);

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
          frame -> frame.getMessage() instanceof RequestVoteRequest vote && !vote.getPreVote(),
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
    long callId = -1;
    CompletableFuture<Message> response = new CompletableFuture<>();
    try (TestCluster cluster = new TestCluster(directory, 2)) {
      cluster.frameInterceptor =
          frame -> {
            if (frame.frame().callId() == callId) {
              response.complete(frame.getMessage());
            } else {
              frame.deliver();
            }
          };
      RequestVoteRequest preVote =
          RequestVoteRequest.newBuilder()
              .setGroupId("group-" + cluster.groupId)
              .setServerId(Peers.toPeerId(1).toString())
              .setPeerId(Peers.toPeerId(0).toString())
              .setTerm(Long.MAX_VALUE)
              .setLastLogTerm(0)
              .setLastLogIndex(0)
              .setPreVote(true)
              .build();
      byte[] payload = new Frame(cluster.groupId, callId, false, preVote).encode();
      RaftSettings fastDiskSettings = cluster.settings;
      cluster.settings =
          cluster.settings.withDiskFull(
              () -> {
                if (Thread.currentThread().getName().contains("LogManager") && !response.isDone()) {
                  ((RaftConsensus) cluster.getNode(0).node().consensus).dispatchMessage(1, payload);
                  response.completeOnTimeout(preVote, 30, TimeUnit.SECONDS).join();
                }
                return false;
              });
      cluster.startNodes(0);
      cluster.settings = fastDiskSettings;
      cluster.startNodes(1);

      assertThat(response.get(60, TimeUnit.SECONDS))
          .isInstanceOfSatisfying(
              RequestVoteResponse.class, vote -> assertThat(vote.getGranted()).isFalse());
      cluster.commitValues(1, 10);
    }
  }

  /** The candidate would grant that pre-vote, and the voter would then depose it. */
  @Test
  void timerThatExpiresDuringTheSyncOfAVoteStartsNoElection() throws Exception {
    AtomicLong votedTerm = new AtomicLong();
    AtomicInteger writeCount = new AtomicInteger();
    AtomicInteger preVoteCount = new AtomicInteger();
    CompletableFuture<Integer> preVoteCountAtElection = new CompletableFuture<>();
    try (TestCluster cluster = new TestCluster(directory, 2)) {
      cluster.frameInterceptor =
          frame -> {
            if (!(frame.getMessage() instanceof RequestVoteRequest vote)) {
              if (votedTerm.get() == 0) {
                frame.deliver();
              }
            } else if (frame.senderId() == 0) {
              if (votedTerm.compareAndSet(0, vote.getPreVote() ? 0 : vote.getTerm())) {
                frame.deliver();
              }
            } else if (!vote.getPreVote()) {
              preVoteCountAtElection.complete(preVoteCount.get());
            } else if (votedTerm.get() > 0 && vote.getTerm() > votedTerm.get()) {
              preVoteCount.incrementAndGet();
              Message grant = RequestVoteResponse.newBuilder().setTerm(1).setGranted(true).build();
              Frame response = new Frame(cluster.groupId, frame.frame().callId(), true, grant);
              ((RaftConsensus) cluster.getNode(1).node().consensus)
                  .dispatchMessage(0, response.encode());
            }
          };
      cluster.startNodes(0);
      cluster.settings =
          cluster.settings.withDiskFull(
              () -> {
                // The voter writes its term, and then its vote.
                if (votedTerm.get() > 0 && writeCount.incrementAndGet() == 2) {
                  TestCluster.await()
                      .pollDelay(Duration.ofMillis(2 * ElectionTrigger.TIMEOUT_MILLIS))
                      .until(SlowPeerTest::isElectionTimerRunning);
                }
                return false;
              });
      cluster.startNodes(1);

      assertThat(preVoteCountAtElection.get(60, TimeUnit.SECONDS)).isGreaterThan(1);
    }
  }

  /** The candidate steps down as soon as its sync ends, so no tick finds it as a candidate. */
  @Test
  void electionEndsAlthoughTheCandidatesSyncTakesLongerThanTheElectionTimeout() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 2)) {
      frames.holdFrames(
          frame -> frame.senderId() == 1 && frame.getMessage() instanceof RequestVoteRequest);
      AtomicBoolean isSlow = new AtomicBoolean();
      cluster.frameInterceptor =
          frame -> {
            if (frame.getMessage() instanceof RequestVoteRequest) {
              isSlow.set(true);
            }
            frames.accept(frame);
          };
      cluster.startNodes(1);
      cluster.settings =
          cluster.settings.withDiskFull(
              () -> {
                if (isSlow.get() && Thread.currentThread().getName().startsWith("raft-group")) {
                  TestCluster.await().pollDelay(Duration.ofMillis(1_600)).until(() -> true);
                }
                return false;
              });
      cluster.startNodes(0);

      assertThat(cluster.waitForLeader()).isZero();
    }
  }

  private static boolean isElectionTimerRunning() {
    return Thread.getAllStackTraces().values().stream()
        .flatMap(Arrays::stream)
        .anyMatch(element -> element.getMethodName().equals("handleElectionTimeout"));
  }

  private void delayFrames(
      TestCluster cluster, Predicate<ReceivedFrame> condition, Duration delay) {
    frames.holdFrames(condition);
    cluster.frameInterceptor =
        frame -> {
          frames.accept(frame);
          if (condition.test(frame)) {
            var _ = delayer.schedule(frame::deliver, delay.toMillis(), TimeUnit.MILLISECONDS);
          }
        };
  }
}
