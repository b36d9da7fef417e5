package dev.factd.consensus.replica;

import dev.factd.consensus.rejoin.RecoveryOverride;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** Decides how each replica of one process opens. Not thread-safe. */
public final class OpenOptions {
  private RecoveryOverride startOverride;

  /** The groups whose files are no longer those that the process found at its start. */
  private final Set<Integer> changedGroupIds = new HashSet<>();

  private final Set<Integer> newGroupIds = new HashSet<>();
  private final Map<Integer, RecoveryOverride> nextOverrides = new HashMap<>();

  /** {@code startOverride} concerns only the files that the process has at its start. */
  public OpenOptions(RecoveryOverride startOverride) {
    this.startOverride = startOverride;
  }

  /** See {@link dev.factd.consensus.ConsensusFactory#trustDiskAtOpen}. */
  public void trustDisk(long term) {
    if (!startOverride.isActive()) {
      startOverride = new RecoveryOverride(true, Set.of(), term);
    }
  }

  public void recordDeletion(int groupId) {
    changedGroupIds.add(groupId);
  }

  public void markNewGroup(int groupId) {
    changedGroupIds.add(groupId);
    newGroupIds.add(groupId);
  }

  public void setNextOverride(int groupId, RecoveryOverride override) {
    nextOverrides.put(groupId, override);
  }

  /** Returns whether this is the first replica since {@link #markNewGroup}. */
  public boolean takeNewGroupMark(int groupId) {
    return newGroupIds.remove(groupId);
  }

  /** Returns the override of a replica that opens now. */
  public RecoveryOverride takeOverride(int groupId, Supplier<List<Integer>> storedGroupIds) {
    RecoveryOverride override =
        changedGroupIds.add(groupId) ? startOverride : RecoveryOverride.NONE;
    if (groupId == 0 && storedGroupIds.get().stream().anyMatch(id -> id != 0)) {
      // Only an epoch of the root group makes the dependents of a shard's lost facts stale.
      return override.requireEpoch();
    }
    RecoveryOverride next = nextOverrides.remove(groupId);
    return next == null ? override : next;
  }
}
