package dev.factd.raft;

import static dev.factd.raft.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.storage.LogManager;
import dev.factd.raft.jraft.RaftNode;
import dev.factd.raft.proto.ReplicaProtos.ChunkRequest;
import dev.factd.raft.rpc.GroupChannel;
import dev.factd.raft.rpc.Peers;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Message orders after which SOFAJRaft by itself stops serving a follower. */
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
    // Each rejected heartbeat starts a probe, or a snapshot request once the log is compacted.
    frames.takeFrame(this::isHeartbeat).deliver();
    await().until(() -> frames.isHolding(this::isHeartbeat) && frames.isHolding(this::isBulkCall));
    compactCurrentEntries(LEADER);
    frames.takeFrame(this::isHeartbeat).deliver();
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
        frame ->
            isRejection(frame)
                ? isHeartbeat(frame)
                : isAcknowledgement(frame) || isSnapshotRequest(frame));
    restartFollowerWithEmptyDisk();
    await().until(() -> frames.isHolding(this::isHeartbeat));
    cluster.commitValues(1, 10);
    await().until(() -> frames.isHolding(this::isAcknowledgement));
    // More batches than the leader keeps in flight.
    for (int batchCount = 0; batchCount < 20; batchCount++) {
      cluster.commitValues(1, 10);
    }
    compactCurrentEntries(LEADER);
    frames.takeFrame(this::isAcknowledgement).deliver();
    await().until(() -> frames.isHolding(this::isSnapshotRequest));
    frames.takeFrame(this::isAcknowledgement).deliver();

    frames.releaseFrames();

    cluster.waitForConvergence();
    long heartbeatCount = frames.countCalls(this::isHeartbeatToFollower);
    await().until(() -> frames.countCalls(this::isHeartbeatToFollower) > heartbeatCount + 1);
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

    for (int batchCount = 0; batchCount < 20; batchCount++) {
      cluster.commitValues(1, 10);
    }
    cluster.waitForConvergence();
    assertThat(frames.countCalls(this::isSnapshotRequest)).isZero();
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

    frames
        .takeFrame(this::isAcknowledgement)
        .deliverAs(
            ErrorResponse.newBuilder().setErrorCode(RaftError.ETIMEDOUT.getNumber()).build());
    frames.dropFrames();

    cluster.commitValues(1, 10);
    cluster.waitForConvergence();
    assertThat(frames.countCalls(this::isChunkRequest)).isZero();
  }

  @Test
  void replicationContinuesAfterAcknowledgementWithAnotherTerm() throws Exception {
    startCluster();
    frames.holdFrames(this::isAcknowledgement);
    cluster.commitValues(1, 10);
    ReceivedFrame acknowledgement = frames.takeFrame(this::isAcknowledgement);
    frames.releaseFrames();

    acknowledgement.deliverAs(
        AppendEntriesResponse.newBuilder().setSuccess(true).setTerm(0).build());

    waitUntilReplicatorIsIdle();
  }

  @Test
  void slowSnapshotDownloadNeedsOneRequest() throws Exception {
    startCluster();
    cluster.commitValues(600, 10);
    compactCurrentEntries(LEADER);
    // 6,000 random bytes then take longer than the timeout of any call.
    cluster.settings = cluster.settings.withSnapshotBytesPerSecond(1_500);
    restartFollowerWithEmptyDisk();
    await().until(() -> frames.countCalls(this::isChunkRequest) > 0);
    long requestCount = frames.countCalls(this::isSnapshotRequest);

    cluster.commitValues(10, 10);
    cluster.waitForConvergence();

    assertThat(frames.countCalls(this::isSnapshotRequest)).isEqualTo(requestCount);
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
    RaftNode leader = getRaftNode(LEADER);
    await().until(() -> leader.findReplicatedIndex() == leader.getLastLogIndex());
  }

  private RaftNode getRaftNode(int nodeId) {
    return (RaftNode)
        NodeManager.getInstance().get("group-" + cluster.groupId, Peers.toPeerId(nodeId));
  }

  private void restartFollowerWithEmptyDisk() throws IOException {
    cluster.crashNodes(FOLLOWER);
    cluster.wipeDisk(FOLLOWER);
    cluster.startNodes(FOLLOWER);
  }

  /** Causes two snapshots. The second deletes the log through the first. */
  private void compactCurrentEntries(int nodeId) {
    LogManager log = getRaftNode(nodeId).getLogManager();
    long lastIndex = log.getLastLogIndex();
    await()
        .pollInterval(Duration.ofMillis(500))
        .until(
            () -> {
              if (log.getFirstLogIndex() > lastIndex + 1) {
                return true;
              }
              cluster.commitValues(1, 2 * SNAPSHOT_LOG_BYTES);
              return false;
            });
  }

  private boolean isHeartbeat(ReceivedFrame frame) {
    return frames.getRequest(frame) instanceof AppendEntriesRequest && !isBulkCall(frame);
  }

  private boolean isHeartbeatToFollower(ReceivedFrame frame) {
    return frame.getReceiverId() == FOLLOWER && isHeartbeat(frame);
  }

  private boolean isBulkCall(ReceivedFrame frame) {
    return GroupChannel.isBulk(frames.getRequest(frame));
  }

  private boolean isRejection(ReceivedFrame frame) {
    return frame.senderId() == FOLLOWER
        && frame.getMessage() instanceof AppendEntriesResponse response
        && !response.getSuccess()
        && response.hasLastLogIndex();
  }

  private boolean isAcknowledgement(ReceivedFrame frame) {
    return frame.senderId() == FOLLOWER
        && frame.getMessage() instanceof AppendEntriesResponse response
        && response.getSuccess()
        && ((AppendEntriesRequest) frames.getRequest(frame)).getEntriesCount() > 0;
  }

  private boolean isSnapshotRequest(ReceivedFrame frame) {
    return frame.getReceiverId() == FOLLOWER
        && frame.getMessage() instanceof InstallSnapshotRequest;
  }

  private boolean isChunkRequest(ReceivedFrame frame) {
    return frame.senderId() == FOLLOWER && frame.getMessage() instanceof ChunkRequest;
  }
}
