package dev.factd.simulation.runtime;

import static dev.factd.simulation.runtime.Scheduler.MICROSECOND;

import dev.factd.core.wire.PeerMessage;

/** Determines how long the tasks, messages and log appends of simulated nodes take. */
public interface TimingModel {
  /** Returns the delay before a loop starts a task. {@code isIdle}: the loop had no work. */
  long drawTaskDelayNanos(boolean isIdle);

  /** Runs {@code task}, and returns the time for which it occupies its loop. */
  long runTask(Runnable task);

  /** Returns the one-way delay of every message, to which {@link Network.Quality} adds. */
  long getMinNetworkDelayNanos();

  void recordPeerMessage(int senderId, int receiverId, PeerMessage message);

  /** Called in the task that appends an entry of {@code byteCount} bytes on a leader. */
  void recordEntry(int byteCount);

  /** Returns the duration of a sync or a read on a healthy disk. */
  long drawDiskDelayNanos();

  /** Tasks take no time but start after random delays, so that loops interleave freely. */
  record Randomized(Scheduler scheduler) implements TimingModel {
    @Override
    public long drawTaskDelayNanos(boolean isIdle) {
      return scheduler.drawExponential(20 * MICROSECOND);
    }

    @Override
    public long runTask(Runnable task) {
      task.run();
      return 0;
    }

    @Override
    public long getMinNetworkDelayNanos() {
      return 20 * MICROSECOND;
    }

    @Override
    public void recordPeerMessage(int senderId, int receiverId, PeerMessage message) {}

    @Override
    public void recordEntry(int byteCount) {}

    @Override
    public long drawDiskDelayNanos() {
      return 20 * MICROSECOND + scheduler.drawExponential(300 * MICROSECOND);
    }
  }
}
