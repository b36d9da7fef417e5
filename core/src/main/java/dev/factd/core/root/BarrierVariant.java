package dev.factd.core.root;

import dev.factd.core.wire.Sync;
import java.util.Map;

/**
 * Decides which nodes a barrier round asks, and which revision their replies imply. Runs on the
 * node loop, apart from {@link #isTableCurrent}.
 */
interface BarrierVariant {
  /** {@code revision} covers every revision that was stable when {@code round} started. */
  record Target(long round, long revision) {
    static final Target NONE = new Target(0, 0);
  }

  /** Adds the requests of a new round, by node id. The local node may be one of the recipients. */
  void addRequests(Map<Integer, Sync.Builder> requests);

  void recordReply(int senderId, Sync reply);

  /** Returns the newest round that has enough replies. */
  Target findTarget();

  /** Called after each reply and each advance of the evidence table. */
  default void recordProgress(long completedRound) {}

  /** Returns true if the table is known to have every stable revision now, without a round. */
  default boolean isTableCurrent() {
    return false;
  }
}
