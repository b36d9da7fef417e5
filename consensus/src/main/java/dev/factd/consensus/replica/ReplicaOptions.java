package dev.factd.consensus.replica;

import dev.factd.consensus.CommittedMembers;
import dev.factd.consensus.ConsensusFactory;
import dev.factd.consensus.raft.RaftConfig;
import dev.factd.consensus.rejoin.RecoveryOverride;
import java.util.concurrent.TimeUnit;

/**
 * The constants with which a replica starts.
 *
 * @param knownMembers see {@link ConsensusFactory#openGroup}
 * @param isNewGroup see {@link ConsensusFactory#markNewGroup}
 * @param minSnapshotLogBytes the applied bytes before which the replica takes no snapshot
 * @param growthSampleNanos the interval over which the log must hardly grow before an early
 *     snapshot
 * @param hasDamagedCopy whether the host has set earlier files of this replica aside
 */
public record ReplicaOptions(
    RaftConfig config,
    CommittedMembers knownMembers,
    RecoveryOverride override,
    boolean isNewGroup,
    long minSnapshotLogBytes,
    long growthSampleNanos,
    boolean hasDamagedCopy) {
  public static final long DEFAULT_GROWTH_SAMPLE_NANOS = TimeUnit.SECONDS.toNanos(5);

  public ReplicaOptions(
      RaftConfig config,
      CommittedMembers knownMembers,
      RecoveryOverride override,
      boolean isNewGroup,
      long minSnapshotLogBytes) {
    this(
        config,
        knownMembers,
        override,
        isNewGroup,
        minSnapshotLogBytes,
        DEFAULT_GROWTH_SAMPLE_NANOS,
        false);
  }
}
