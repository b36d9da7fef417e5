package dev.factd.core.repair.input;

import dev.factd.core.api.CoalescedTask;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.wire.ShardMessage;
import dev.factd.core.wire.ShardMessageKind;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Batches one kind of message to other shard leaders, and to this one. Each channel numbers its
 * messages, so that the receiver detects a loss without a timer or a resend for each fact.
 */
public final class ShardChannels {
  private static final long MAX_MESSAGE_BYTES = 4 << 20;

  /** The messages to and from one shard. */
  public final class Channel {
    final int shard;
    private ShardMessage.@Nullable Builder builder;
    private long byteCount;
    private long sentCount;
    private long receivedCount;
    long sessionId;

    /** A message of this session was lost, repeated or reordered. */
    boolean isBroken;

    private Channel(int shard) {
      this.shard = shard;
    }

    /**
     * Returns the next message, to which the caller adds about {@code addedBytes}. Call it before
     * checking a record that goes into the message, because it reads the revision.
     */
    public ShardMessage.Builder getBuilder(int addedBytes) {
      if (byteCount > MAX_MESSAGE_BYTES) {
        sendMessage();
      }
      byteCount += addedBytes;
      if (builder == null) {
        builder = template.toBuilder().setRevision(term.evidence().getRevision());
        openChannels.add(this);
        flush.queueRun();
      }
      return builder;
    }

    void addBytes(int addedBytes) {
      byteCount += addedBytes;
    }

    /** Drops the unsent message, and restarts both sequences. */
    void startSession(long newSessionId) {
      sessionId = newSessionId;
      builder = null;
      byteCount = 0;
      sentCount = 0;
      receivedCount = 0;
      isBroken = false;
    }

    void recordReceipt(ShardMessage message) {
      isBroken |= message.getSequence() != ++receivedCount;
    }

    private void sendMessage() {
      if (builder != null) {
        builder.setTargetShard(shard).setSessionId(sessionId);
        router.sendShardMessage(builder.setSequence(isBroken ? 0 : ++sentCount).build());
        builder = null;
        byteCount = 0;
      }
    }
  }

  private final LeaderTerm term;
  private final ShardRouter router;
  private final ShardMessage template;
  private final CoalescedTask flush;
  private final Int2ObjectMap<Channel> channels = new Int2ObjectOpenHashMap<>();
  private final List<Channel> openChannels = new ArrayList<>();

  public ShardChannels(LeaderTerm term, ShardRouter router, ShardMessageKind kind) {
    this.term = term;
    this.router = router;
    this.template =
        ShardMessage.newBuilder()
            .setKind(kind)
            .setSourceShard(term.shard())
            .setSourceTerm(term.number())
            .build();
    this.flush = new CoalescedTask(term.loop(), this::sendMessages);
  }

  public Channel getChannel(int shard) {
    return channels.computeIfAbsent(shard, Channel::new);
  }

  private void sendMessages() {
    openChannels.forEach(Channel::sendMessage);
    openChannels.clear();
  }
}
