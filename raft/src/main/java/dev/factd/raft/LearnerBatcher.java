package dev.factd.raft;

import static dev.factd.consensus.ConsensusGroup.LEARNER_BATCH_BYTES;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import dev.factd.consensus.Members;
import dev.factd.raft.rpc.Frame;
import dev.factd.raft.rpc.GroupChannel;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;

/**
 * Makes a leader with many learners send them small entries in batches, so that its message rate
 * does not grow with the product of entries and learners. SOFAJRaft batches only while a
 * replicator's window is full. So this delays a learner's responses, and passes on one for each
 * interval or {@code LEARNER_BATCH_BYTES}. Runs on the group thread. See journal/message-load.md.
 */
final class LearnerBatcher {
  private static final int MAX_UNBATCHED_LEARNER_COUNT = 3;
  private static final int TICKS_PER_BATCH = 2;

  private final GroupChannel channel;
  private final Delivery delivery;
  private final Map<Integer, Queue<Frame>> delayedResponses = new HashMap<>();
  private long batchBytes;
  private long tickCount;

  LearnerBatcher(GroupChannel channel, Delivery delivery) {
    this.channel = channel;
    this.delivery = delivery;
  }

  /** Any thread may call it. */
  boolean isBatched(int nodeId) {
    Members members = delivery.getReportedMembers();
    return members != null
        && members.learners().size() > MAX_UNBATCHED_LEARNER_COUNT
        && members.learners().contains(nodeId);
  }

  /** Passes a response to the channel, now or later. */
  void handleResponse(int senderId, Frame frame) {
    int entryBytes = channel.getEntryBytesOfCall(frame.callId());
    if (entryBytes > 0
        && entryBytes < 4 * LEARNER_BATCH_BYTES
        && frame.message() instanceof AppendEntriesResponse response
        && response.getSuccess()
        && isBatched(senderId)) {
      delayedResponses.computeIfAbsent(senderId, _ -> new ArrayDeque<>()).add(frame);
      return;
    }
    // SOFAJRaft handles the responses to entries in order.
    if (entryBytes > 0 && delayedResponses.containsKey(senderId)) {
      delayedResponses.remove(senderId).forEach(channel::handleResponse);
    }
    channel.handleResponse(frame);
  }

  void onAppended(long byteCount) {
    batchBytes += byteCount;
    if (batchBytes >= LEARNER_BATCH_BYTES) {
      releaseBatch();
    }
  }

  void onTick() {
    if (++tickCount % TICKS_PER_BATCH == 0) {
      releaseBatch();
    }
  }

  private void releaseBatch() {
    batchBytes = 0;
    delayedResponses.values().forEach(responses -> channel.handleResponse(responses.remove()));
    delayedResponses.values().removeIf(Queue::isEmpty);
  }
}
