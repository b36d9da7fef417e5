package dev.factd.core.lookup;

import dev.factd.core.fact.FactRecord;
import org.jspecify.annotations.Nullable;

/** What {@link LeaderLookups} needs from the rest of its shard's leader. Runs on the shard loop. */
public interface RepairEngine {
  /** Logs the root log's last redefinition or delete of the fact, if its status depends on that. */
  void applyStatusChange(long factHash);

  /** Returns whether a write of the fact is logged or about to be, and has not applied yet. */
  boolean isWritePending(long factHash);

  /**
   * Makes sure that a stale fact that was read has a repair. Returns the fact's failure message, or
   * null if it is not FAILED. No write of the fact is pending.
   */
  @Nullable String reportStaleRead(FactRecord record);

  /** A fact got its first waiting lookup. It follows {@link #reportStaleRead} for that fact. */
  void addWaiter(long factHash);

  /** The last waiting lookup of a fact has left. It follows each {@link #addWaiter} once. */
  void removeWaiter(long factHash);

  /** Returns the subscription whose backlog has stopped repairs, or "" if repairs run. */
  String getBlockingSubscription();
}
