package dev.factd.core.shard;

import dev.factd.core.api.CoalescedTask;
import dev.factd.core.root.LeaderDirectory;
import dev.factd.core.wire.PeerMessage;
import dev.factd.core.wire.ShardMessage;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.concurrent.TimeUnit;

/** Batches the messages of one leader to other shard leaders, and to itself. */
final class ShardMail {
  private static final long MAX_MESSAGE_BYTES = 4 << 20;
  private static final long BACKLOG_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  private final ShardLeader leader;
  private final CoalescedTask flush;
  private final CoalescedTask flushTimer;
  private final Int2ObjectLinkedOpenHashMap<ShardMessage.Builder> drafts =
      new Int2ObjectLinkedOpenHashMap<>();
  private long draftBytes;

  ShardMail(ShardLeader leader) {
    this.leader = leader;
    this.flush = leader.createCoalescedTask(this::flushDrafts);
    this.flushTimer = leader.createCoalescedTask(this::flushDrafts);
  }

  /**
   * Returns the next message to a shard, to which the caller adds about {@code byteCount} bytes.
   * Call it before checking a record that goes into the message, because it reads the revision.
   */
  ShardMessage.Builder openDraft(int targetShard, int byteCount) {
    if (draftBytes > MAX_MESSAGE_BYTES) {
      flushDrafts();
    }
    draftBytes += byteCount;
    if (!leader.scheduler.hasBacklog()) {
      expediteDrafts();
    } else {
      flushTimer.scheduleRun(BACKLOG_DELAY_NANOS);
    }
    return drafts.computeIfAbsent(
        targetShard,
        _ ->
            ShardMessage.newBuilder()
                .setSourceShard(leader.shard)
                .setTargetShard(targetShard)
                .setRevision(leader.evidence.getRevision()));
  }

  /** Sends the drafts after the loop's queued tasks, even under a backlog. */
  void expediteDrafts() {
    flush.queueRun();
  }

  void addDraftBytes(int byteCount) {
    draftBytes += byteCount;
  }

  private void flushDrafts() {
    for (ShardMessage.Builder draft : drafts.values()) {
      leader.queue.attachPosition(draft);
      leader.replica.host.sendToLeader(
          LeaderDirectory.getGroupId(draft.getTargetShard()),
          PeerMessage.newBuilder().setShardMessage(draft).build());
    }
    drafts.clear();
    draftBytes = 0;
  }
}
