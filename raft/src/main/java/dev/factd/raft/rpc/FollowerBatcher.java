package dev.factd.raft.rpc;

import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.google.protobuf.Message;
import dev.factd.consensus.LogPosition;
import dev.factd.raft.proto.ReplicaProtos.CommitNotice;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Delays the messages of a busy leader that no commit waits for. A commit notice waits for a
 * request that can carry it. The followers that acknowledged the newest entries first complete a
 * majority, and get each entry at once. If {@code batchesEntries}, the other voters get one merged
 * request for each interval, and take the rank of a follower that they overtake. To Raft, all this
 * is a network delay. Thread-safe. See journal/raft-entry-cost.md.
 */
public final class FollowerBatcher {
  /** SOFAJRaft's limit of unanswered requests to one follower, which include the delayed ones. */
  public static final int MAX_REQUEST_COUNT = 8;

  static final int INTERVAL_MILLIS = 20;
  static final int MAX_BATCH_BYTES = 64 << 10;

  /** Sends without delay. It never runs a callback inside the sending method. */
  public interface Sender {
    void sendEntries(int nodeId, AppendEntriesRequest request, InvokeCallback callback);

    void sendMessage(int nodeId, Message message);
  }

  private final boolean batchesEntries;
  private final Sender sender;
  private final Supplier<List<Integer>> voters;
  private final LongSupplier clockMillis;
  private final ObjLongConsumer<Runnable> scheduler;
  private final Map<Integer, Follower> followers = new HashMap<>();

  /** The voters whose last call succeeded, by descending position and then by arrival. */
  private final List<Follower> ranking = new ArrayList<>();

  private boolean isFlushScheduled;

  /**
   * Only messages to {@code voters}, which include the leader, are delayed. {@code scheduler} runs
   * a task after a delay in milliseconds.
   */
  public FollowerBatcher(
      boolean batchesEntries,
      Sender sender,
      Supplier<List<Integer>> voters,
      LongSupplier clockMillis,
      ObjLongConsumer<Runnable> scheduler) {
    this.batchesEntries = batchesEntries;
    this.sender = sender;
    this.voters = voters;
    this.clockMillis = clockMillis;
    this.scheduler = scheduler;
  }

  /** Sends entries or a probe, now or later, in the order of the calls. */
  synchronized void sendEntries(int nodeId, AppendEntriesRequest request, InvokeCallback callback) {
    Follower follower = followers.computeIfAbsent(nodeId, Follower::new);
    AppendBatch batch = new AppendBatch(request, List.of(callback));
    if (follower.delayedBatch != null && follower.delayedBatch.canMerge(batch)) {
      batch = follower.delayedBatch.mergeWith(batch);
    } else {
      follower.flushBatch();
    }
    follower.delayedBatch = batch;
    long delayMillis = follower.lastSendMillis + INTERVAL_MILLIS - clockMillis.getAsLong();
    if (batchesEntries
        && delayMillis > 0
        && request.getEntriesCount() > 0
        && batch.callbacks().size() < MAX_REQUEST_COUNT
        && batch.request().getData().size() < MAX_BATCH_BYTES
        && isOutsideMajority(follower)) {
      scheduleFlush(delayMillis);
    } else {
      follower.flushBatch();
    }
  }

  /** Sends {@code notice} at once if it is the first for an interval, and otherwise later. */
  public synchronized void sendNotice(int nodeId, CommitNotice notice) {
    Follower follower = followers.computeIfAbsent(nodeId, Follower::new);
    long nowMillis = clockMillis.getAsLong();
    follower.delayedNotice = notice;
    if (nowMillis - follower.lastCommitMillis < INTERVAL_MILLIS && voters.get().contains(nodeId)) {
      scheduleFlush(INTERVAL_MILLIS);
    } else {
      follower.flushNotice();
    }
    follower.lastCommitMillis = nowMillis;
  }

  /** Sends all delayed messages. */
  public synchronized void flushMessages() {
    for (Follower follower : followers.values()) {
      follower.flushBatch();
      follower.flushNotice();
    }
  }

  private void scheduleFlush(long delayMillis) {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      scheduler.accept(this::handleFlushTimeout, delayMillis);
    }
  }

  private synchronized void handleFlushTimeout() {
    isFlushScheduled = false;
    flushMessages();
  }

  private boolean isOutsideMajority(Follower follower) {
    return ranking.indexOf(follower) >= voters.get().size() / 2;
  }

  private synchronized void updateRanking(
      Follower follower, AppendBatch batch, @Nullable Object result) {
    ranking.remove(follower);
    if (result instanceof AppendEntriesResponse response && response.getSuccess()) {
      LogPosition position = new LogPosition(batch.request().getTerm(), batch.getLastIndex());
      follower.acknowledged = position;
      long rank = ranking.stream().filter(each -> each.acknowledged.isAtLeast(position)).count();
      ranking.add((int) rank, follower);
    }
    ranking.removeIf(each -> !voters.get().contains(each.nodeId));
    for (Follower ranked : ranking) {
      if (ranked.delayedBatch != null && !isOutsideMajority(ranked)) {
        ranked.flushBatch();
      }
    }
  }

  /** Guarded by the batcher. */
  private final class Follower {
    final int nodeId;
    LogPosition acknowledged = LogPosition.EMPTY;
    long lastSendMillis = clockMillis.getAsLong() - INTERVAL_MILLIS;
    long lastCommitMillis = lastSendMillis;
    @Nullable AppendBatch delayedBatch;
    @Nullable CommitNotice delayedNotice;

    Follower(int nodeId) {
      this.nodeId = nodeId;
    }

    void flushBatch() {
      if (delayedBatch == null) {
        return;
      }
      if (delayedNotice != null && delayedBatch.canCarry(delayedNotice)) {
        delayedBatch = delayedBatch.withCommitIndex(delayedNotice.getIndex());
        delayedNotice = null;
      }
      AppendBatch batch = delayedBatch;
      delayedBatch = null;
      lastSendMillis = clockMillis.getAsLong();
      sender.sendEntries(
          nodeId,
          batch.request(),
          (result, error) -> {
            updateRanking(this, batch, result);
            batch.callbacks().forEach(callback -> callback.complete(result, error));
          });
    }

    void flushNotice() {
      if (delayedNotice != null) {
        sender.sendMessage(nodeId, delayedNotice);
        delayedNotice = null;
      }
    }
  }
}
