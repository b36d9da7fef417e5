package dev.factd.consensus.raft;

/**
 * Tells a leader whether a member that answers heartbeats also stores entries. A missing
 * acknowledgement alone proves no fault, because a slow link may still carry the entries.
 */
final class StorageProgress {
  /** After this many losses without progress, the link is taken to drop all entries. */
  private static final int MAX_LOSS_COUNT = 3;

  /** One loss suffices after this many timeouts, because each may take a connection's timeout. */
  private static final int LOSS_TIMEOUT_COUNT = 5;

  /** The timeouts for which entries may have no connection. It exceeds a reconnection. */
  private static final int CONNECTION_TIMEOUT_COUNT = 3;

  private final RaftState state;
  private final Timers timers;

  // These four describe the time since the last acknowledgement of an entry.
  private int lossCount;
  private long firstLossNanos;
  private long firstLostSendNanos;
  private long syncStartNanos = Timers.NEVER;

  private long disconnectionNanos = Timers.NEVER;
  private long lastReplyNanos;

  StorageProgress(RaftState state) {
    this.state = state;
    timers = state.timers;
  }

  void recordAcknowledgement() {
    lossCount = 0;
    syncStartNanos = Timers.NEVER;
  }

  /** The member has rejected a probe, so it lacks the entries that left at {@code sentNanos}. */
  void recordLoss(long sentNanos) {
    if (lossCount++ == 0) {
      firstLossNanos = timers.getNanos();
      firstLostSendNanos = sentNanos;
    }
  }

  /**
   * @param isConnected whether entries have a connection to the member
   * @param isSyncing whether the member's log has an entry that it has not acknowledged
   */
  void recordHeartbeatReply(boolean isConnected, boolean isSyncing) {
    lastReplyNanos = timers.getNanos();
    disconnectionNanos = isConnected ? Timers.NEVER : Math.min(disconnectionNanos, lastReplyNanos);
    syncStartNanos = isSyncing ? Math.min(syncStartNanos, lastReplyNanos) : Timers.NEVER;
  }

  boolean isLosingEntries() {
    long timeoutNanos = timers.getTimeoutNanos();
    if (lastReplyNanos - disconnectionNanos >= CONNECTION_TIMEOUT_COUNT * timeoutNanos) {
      return true;
    }
    return lossCount > 0
        && timers.getNanos() - firstLossNanos >= timeoutNanos
        && (lossCount >= MAX_LOSS_COUNT
            || timers.getNanos() - firstLostSendNanos >= LOSS_TIMEOUT_COUNT * timeoutNanos);
  }

  boolean isDiskHung() {
    return lastReplyNanos - syncStartNanos > state.getDiskTimeoutNanos();
  }
}
