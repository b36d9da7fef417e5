package dev.factd.core.health;

import com.google.protobuf.ByteString;
import dev.factd.core.wire.LargePing;
import dev.factd.core.wire.PeerMessage;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;

/**
 * Keeps a node's report of lost entries until one of its large messages has arrived. A follower
 * sends none otherwise, so only its next leadership would show that the fault lasts. Not
 * thread-safe.
 */
public final class LargePacketProbe {
  /** Exceeds every MTU, and the limit of the control lane, which a lost ping must not stall. */
  private static final int PADDING_BYTES = 128 << 10;

  // A lost ping stalls one bulk connection until its timeout, so the interval doubles.
  private static final long MIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long MAX_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(5);

  private final int nodeId;
  private final LongSupplier clock;
  private final BiConsumer<Integer, PeerMessage> sender;
  private boolean isLossSuspected;
  private long lastLossNanos;
  private long nextPingNanos;
  private long intervalNanos;
  private int pingCount;

  public LargePacketProbe(int nodeId, LongSupplier clock, BiConsumer<Integer, PeerMessage> sender) {
    this.nodeId = nodeId;
    this.clock = clock;
    this.sender = sender;
  }

  /** Returns whether no ping has arrived since the last tick with {@code hasLostEntries}. */
  public boolean isLossSuspected() {
    return isLossSuspected;
  }

  /**
   * Pings the other nodes of {@code liveNodeIds} in turn, once {@code hasLostEntries} has ended.
   */
  public void tick(boolean hasLostEntries, List<Integer> liveNodeIds) {
    long nowNanos = clock.getAsLong();
    if (hasLostEntries) {
      if (!isLossSuspected) {
        isLossSuspected = true;
        nextPingNanos = nowNanos;
        intervalNanos = MIN_INTERVAL_NANOS;
      }
      lastLossNanos = nowNanos;
    } else if (isLossSuspected && nowNanos - nextPingNanos >= 0) {
      sendPing(liveNodeIds.stream().filter(id -> id != nodeId).toList(), nowNanos);
    }
  }

  private void sendPing(List<Integer> peerIds, long nowNanos) {
    if (peerIds.isEmpty()) {
      return;
    }
    nextPingNanos = nowNanos + intervalNanos;
    intervalNanos = Math.min(2 * intervalNanos, MAX_INTERVAL_NANOS);
    sendMessage(
        peerIds.get(Math.floorMod(pingCount++, peerIds.size())),
        LargePing.newBuilder()
            .setSentNanos(nowNanos)
            .setPadding(ByteString.copyFrom(new byte[PADDING_BYTES])));
  }

  public void receivePing(int senderId, LargePing ping) {
    if (!ping.getPadding().isEmpty()) {
      sendMessage(senderId, ping.toBuilder().clearPadding());
    } else if (ping.getSentNanos() - lastLossNanos > 0) {
      isLossSuspected = false;
    }
  }

  private void sendMessage(int receiverId, LargePing.Builder ping) {
    sender.accept(receiverId, PeerMessage.newBuilder().setLargePing(ping).build());
  }
}
