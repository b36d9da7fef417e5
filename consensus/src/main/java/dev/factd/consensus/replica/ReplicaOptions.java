package dev.factd.consensus.replica;

import dev.factd.consensus.CommittedMembers;
import dev.factd.consensus.ConsensusFactory;
import dev.factd.consensus.raft.RaftConfig;
import dev.factd.consensus.rejoin.RecoveryOverride;

/**
 * The constants with which a replica starts.
 *
 * @param knownMembers see {@link ConsensusFactory#openGroup}
 * @param isNewGroup see {@link ConsensusFactory#markNewGroup}
 * @param minSnapshotLogBytes the applied bytes before which the replica takes no snapshot
 */
public record ReplicaOptions(
    RaftConfig config,
    CommittedMembers knownMembers,
    RecoveryOverride override,
    boolean isNewGroup,
    long minSnapshotLogBytes) {}
