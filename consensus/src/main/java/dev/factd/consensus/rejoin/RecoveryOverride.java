package dev.factd.consensus.rejoin;

import dev.factd.consensus.CommittedMembers;
import java.util.Set;

/**
 * An operator's permission to end a wait that safety requires. It may lose committed entries, so it
 * is off by default, and it starts a {@link dev.factd.consensus.RecoveryEpoch}. See
 * journal/identity.md.
 *
 * @param isDiskTrusted whether a replica that has data stops waiting for voters that do not reply
 * @param survivors if not empty, the only nodes that still exist. All of them must start with the
 *     same set, and each group drops its other members.
 * @param clockMicros the time at which the node started, in microseconds since 1970
 * @param isEpochRequired whether an empty replica starts an epoch too, although it skips no wait
 */
public record RecoveryOverride(
    boolean isDiskTrusted, Set<Integer> survivors, long clockMicros, boolean isEpochRequired) {
  public static final RecoveryOverride NONE = new RecoveryOverride(false, Set.of(), 0);

  public RecoveryOverride {
    if (isDiskTrusted && !survivors.isEmpty()) {
      throw new IllegalArgumentException("isDiskTrusted excludes survivors " + survivors);
    }
    survivors = Set.copyOf(survivors);
  }

  public RecoveryOverride(boolean isDiskTrusted, Set<Integer> survivors, long clockMicros) {
    this(isDiskTrusted, survivors, clockMicros, false);
  }

  /** Returns a copy that starts an epoch in every replica, if this override is active. */
  public RecoveryOverride requireEpoch() {
    return new RecoveryOverride(isDiskTrusted, survivors, clockMicros, isActive());
  }

  /**
   * An empty replica has no disk to trust. One whose group includes other nodes than the survivors
   * may have been created after the recovery.
   */
  boolean appliesToEmptyReplica(CommittedMembers known) {
    return survivors.containsAll(
        known.targetVoters().isEmpty() ? known.members().voters() : known.targetVoters());
  }

  public boolean isActive() {
    return isDiskTrusted || !survivors.isEmpty();
  }
}
