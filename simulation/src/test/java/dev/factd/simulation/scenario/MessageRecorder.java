package dev.factd.simulation.scenario;

import dev.factd.core.wire.PeerMessage;
import dev.factd.simulation.runtime.TimingModel;
import java.util.function.Consumer;

/** Passes each message between nodes to {@code listener}, and keeps the timing of {@code base}. */
record MessageRecorder(TimingModel base, Consumer<PeerMessage> listener) implements TimingModel {
  static void recordMessages(TestCluster context, Consumer<PeerMessage> listener) {
    context.scheduler.setTiming(new MessageRecorder(context.scheduler.getTiming(), listener));
  }

  @Override
  public long drawTaskDelayNanos(boolean isIdle) {
    return base.drawTaskDelayNanos(isIdle);
  }

  @Override
  public long runTask(Runnable task) {
    return base.runTask(task);
  }

  @Override
  public long getMinNetworkDelayNanos() {
    return base.getMinNetworkDelayNanos();
  }

  @Override
  public void recordPeerMessage(int senderId, int receiverId, PeerMessage message) {
    listener.accept(message);
  }

  @Override
  public void recordEntry(int byteCount) {}

  @Override
  public long drawDiskDelayNanos() {
    return base.drawDiskDelayNanos();
  }
}
