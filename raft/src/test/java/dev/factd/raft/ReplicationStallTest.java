package dev.factd.raft;

import static dev.factd.raft.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.consensus.LogPosition;
import dev.factd.consensus.raft.RaftCore;
import dev.factd.consensus.raft.RaftMessage.AppendReply;
import dev.factd.consensus.raft.RaftMessage.HeartbeatReply;
import dev.factd.consensus.raft.RaftMessage.SnapshotOffer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Message orders that can make a leader stop serving a follower. */
class ReplicationStallTest {
  private static final int LEADER = 0;
  private static final int FOLLOWER = 2;
  private static final int SNAPSHOT_LOG_BYTES = 10_000;

  private final FrameHolder frames = new FrameHolder();
  private TestCluster cluster;

  @BeforeEach
  void createCluster(@TempDir Path directory) {
    cluster = new TestCluster(directory, 3);
    cluster.frameInterceptor = frames;
    cluster.maxValueBytes = 10;
    cluster.settings = cluster.settings.withMinimumSnapshotLogBytes(SNAPSHOT_LOG_BYTES);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void followerCatchesUpIfRejectionArrivesAfterSnapshotRequest(boolean isRequestDelivered)
      throws Exception {
    startCluster();
    cluster.crashNodes(FOLLOWER);
    cluster.saveDisk(FOLLOWER);
    cluster.startNodes(FOLLOWER);
    cluster.commitValues(1, 10);
    waitUntilReplicatorIsIdle();
    frames.holdFrames(frame -> isRejection(frame) || isSnapshotRequest(frame));
    cluster.crashNodes(FOLLOWER);
    cluster.restoreDisk(FOLLOWER);
    cluster.startNodes(FOLLOWER);
    ReceivedFrame rejection = frames.takeFrame(this::isRejection);
    await().until(() -> frames.isHolding(this::isRejection));
    compactCurrentEntries(LEADER);
    rejection.deliver();
    ReceivedFrame snapshotRequest = frames.takeFrame(this::isSnapshotRequest);

    if (isRequestDelivered) {
      frames.holdFrames(this::isChunkRequest);
      snapshotRequest.deliver();
      await().until(() -> frames.isHolding(this::isChunkRequest));
    }
    frames.releaseFrames();

    cluster.commitValues(1, 10);
    cluster.waitForConvergence();
  }

  @Test
  void heartbeatsContinueIfOneIsRejectedDuringSnapshotRequest() throws Exception {
    startCluster();
    frames.holdFrames(
        frame -> isHeartbeatReply(frame) || isAcknowledgement(frame) || isSnapshotRequest(frame));
    restartFollowerWithEmptyDisk();
    await().until(() -> frames.isHolding(this::isHeartbeatReply));
    cluster.commitValues(1, 10);
    await().until(() -> frames.isHolding(this::isAcknowledgement));
    for (int batchCount = 0; batchCount < 20; batchCount++) {
      cluster.commitValues(1, 10);
    }
    compactCurrentEntries(LEADER);
    await().until(() -> frames.isHolding(this::isSnapshotRequest));
    // The reply reports an empty log.
    frames.takeFrame(this::isHeartbeatReply).deliver();

    frames.releaseFrames();

    cluster.waitForConvergence();
    int replyCount = frames.listFrames(this::isHeartbeatReply).size();
    await().until(() -> frames.listFrames(this::isHeartbeatReply).size() > replyCount + 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {2 * SNAPSHOT_LOG_BYTES, 2 << 20})
  void followerAcceptsRepeatedEntriesThatItHasCompacted(int firstValueBytes) throws Exception {
    cluster.startNodes(FOLLOWER);
    cluster.settings = cluster.settings.withMinimumSnapshotLogBytes(1 << 30);
    cluster.startNodes(0, 1);
    commitFirstValue();
    frames.holdFrames(this::isAcknowledgement);
    // The larger value fills a request, which then ends before the follower's snapshot.
    cluster.commitValues(1, firstValueBytes);
    cluster.waitForConvergence();
    compactCurrentEntries(FOLLOWER);

    frames.dropFrames();
    frames
        .listFrames(frame -> frame.getReceiverId() == FOLLOWER && !frame.getEntries().isEmpty())
        .forEach(ReceivedFrame::deliver);

    for (int batchCount = 0; batchCount < 20; batchCount++) {
      cluster.commitValues(1, 10);
    }
    cluster.waitForConvergence();
    assertThat(frames.listFrames(this::isSnapshotRequest)).isEmpty();
  }

  @Test
  void followerAcceptsSnapshotOfEntriesThatItHasApplied() throws Exception {
    cluster.startNodes(0, 1);
    cluster.settings = cluster.settings.withMinimumSnapshotLogBytes(1 << 30);
    cluster.startNodes(FOLLOWER);
    commitFirstValue();
    frames.holdFrames(this::isAcknowledgement);
    compactCurrentEntries(LEADER);
    cluster.commitValues(1, 10);
    cluster.waitForConvergence();

    ReceivedFrame acknowledgement = frames.takeFrame(this::isAcknowledgement);
    AppendReply reply = (AppendReply) acknowledgement.message();
    acknowledgement.deliverAs(
        new AppendReply(reply.term(), reply.sequence(), false, new LogPosition(reply.term(), 1)));
    await().until(() -> !frames.listFrames(this::isSnapshotRequest).isEmpty());
    frames.dropFrames();

    cluster.commitValues(1, 10);
    cluster.waitForConvergence();
    assertThat(frames.listFrames(this::isChunkRequest)).isEmpty();
  }

  @Test
  void replicationContinuesAfterAcknowledgementWithAnotherTerm() throws Exception {
    startCluster();
    frames.holdFrames(this::isAcknowledgement);
    cluster.commitValues(1, 10);
    ReceivedFrame acknowledgement = frames.takeFrame(this::isAcknowledgement);
    frames.releaseFrames();

    AppendReply reply = (AppendReply) acknowledgement.message();
    acknowledgement.deliverAs(new AppendReply(0, reply.sequence(), true, reply.position()));

    waitUntilReplicatorIsIdle();
  }

  @Test
  void slowSnapshotDownloadIsNotRepeated() throws Exception {
    startCluster();
    cluster.commitValues(600, 10);
    compactCurrentEntries(LEADER);
    // 6,000 random bytes then take longer than any timeout.
    cluster.settings = cluster.settings.withSnapshotBytesPerSecond(1_500);
    restartFollowerWithEmptyDisk();
    await().until(() -> !frames.listFrames(this::isChunkRequest).isEmpty());

    cluster.commitValues(10, 10);
    cluster.waitForConvergence();

    assertThat(frames.listFrames(this::isChunkRequest))
        .extracting(frame -> ((ChunkMessage.Request) frame.message()).offset())
        .doesNotHaveDuplicates();
    assertThat(cluster.getState(FOLLOWER).loadedSnapshotCount).isOne();
  }

  private void startCluster() throws IOException {
    cluster.startVoters();
    commitFirstValue();
  }

  private void commitFirstValue() {
    cluster.moveLeadership(LEADER);
    cluster.commitValues(1, 10);
    waitUntilReplicatorIsIdle();
  }

  private void waitUntilReplicatorIsIdle() {
    cluster.waitForConvergence();
    await()
        .until(
            () ->
                cluster.readCore(
                    LEADER, core -> core.getReplicatedIndex() == core.getLastPosition().index()));
  }

  private void restartFollowerWithEmptyDisk() throws IOException {
    cluster.crashNodes(FOLLOWER);
    cluster.wipeDisk(FOLLOWER);
    cluster.startNodes(FOLLOWER);
  }

  /** Causes two snapshots. The second deletes the log through the first. */
  private void compactCurrentEntries(int nodeId) {
    long lastIndex = cluster.readCore(nodeId, RaftCore::getLastPosition).index();
    await()
        .pollInterval(Duration.ofMillis(500))
        .until(
            () -> {
              String firstName =
                  cluster.listFiles(nodeId, "segment").getFirst().getFileName().toString();
              if (Long.parseLong(firstName.replace(".segment", "")) > lastIndex + 1) {
                return true;
              }
              cluster.commitValues(1, 2 * SNAPSHOT_LOG_BYTES);
              return false;
            });
  }

  private boolean isHeartbeatReply(ReceivedFrame frame) {
    return frame.senderId() == FOLLOWER && frame.message() instanceof HeartbeatReply;
  }

  private boolean isRejection(ReceivedFrame frame) {
    return frame.senderId() == FOLLOWER
        && frame.message() instanceof AppendReply reply
        && !reply.isAccepted();
  }

  private boolean isAcknowledgement(ReceivedFrame frame) {
    return frame.senderId() == FOLLOWER
        && frame.message() instanceof AppendReply reply
        && reply.isAccepted();
  }

  private boolean isSnapshotRequest(ReceivedFrame frame) {
    return frame.getReceiverId() == FOLLOWER && frame.message() instanceof SnapshotOffer;
  }

  private boolean isChunkRequest(ReceivedFrame frame) {
    return frame.senderId() == FOLLOWER && frame.message() instanceof ChunkMessage.Request;
  }
}
