package dev.factd.core.inspect;

import dev.factd.core.fact.FactRecord;
import dev.factd.core.log.LogReservation;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.RepairState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What inspection needs from a shard leader's repair engine. Runs on the shard loop. */
public interface RepairView {
  /**
   * The repair of a STALE or FAILED fact.
   *
   * @param waitsFor the input facts, worker, function or subscription that {@code state} refers to
   * @param attemptCount the unsuccessful attempts since an input last changed
   * @param failure null unless the fact is FAILED
   * @param isFailedOrBlocked whether it is FAILED, or waits for a required input that is blocked
   */
  record Repair(
      RepairState state,
      List<String> waitsFor,
      int attemptCount,
      @Nullable String failure,
      boolean isFailedOrBlocked) {}

  /** Logs the root log's last redefinition or delete of the fact, if the shard has not yet. */
  void applyDefinitionChange(long factHash, LogReservation reservation);

  /** Like {@link #applyDefinitionChange}. Returns false if the change must wait for capacity. */
  boolean tryApplyDefinitionChange(long factHash);

  /** Whether each redefinition and delete up to {@code revision} is written to the shard's log. */
  boolean hasLoggedDefinitionChanges(long revision);

  /**
   * Whether every fact that is stale at {@code revision} has a repair, the failures whose inputs
   * changed up to {@code revision} are cleared, and the reverse index covers the whole shard.
   */
  boolean hasProcessedRevision(long revision);

  /** Whether facts that {@link #copyRunHashes} omits may have had runs under an earlier leader. */
  boolean hasUnloggedRuns();

  /** Returns the answer to a lookup of an applied record that has no pending write. */
  LookupResult.Builder describeFact(@Nullable FactRecord record);

  /** Returns null if the fact has no repair. */
  @Nullable Repair findRepair(long factHash);

  int getRepairCount();

  /**
   * Returns each shard that has a blocked input, with the fact version through which the readers
   * reflect its commits, and requests newer versions.
   */
  Map<Integer, Long> pollInputVersions();

  /** Returns a number that changes with the {@link #getRunReads reads} of any ended run. */
  long getReadsVersion();

  /** Returns a number that changes when a fact that was stale at {@code nanos} is unblocked. */
  long findLastUnblocking(long nanos);

  /** Returns a copy of the hashes of all facts that have a repair, in any order. */
  LongArrayList copyRepairHashes();

  /** Returns what the runs of a fact without a value have read, including one that is under way. */
  RunReads getRunReads(FactRecord record);

  /** Returns the hashes of the facts whose {@link #getRunReads reads} the index may lack. */
  LongArrayList copyRunHashes();

  /**
   * Returns the {@link dev.factd.core.table.KeyHash#getTag tags} of the facts whose last commit may
   * depend on an evidence key or a fact key, directly or through other facts. The result may have
   * duplicates and false positives. It is incomplete if it has {@code maxCount} tags.
   */
  IntArrayList findDependentTags(long keyHash, int maxCount);
}
