package dev.factd.core.root;

import dev.factd.consensus.ConsensusGroup;
import dev.factd.protocol.ReplicaStatus;
import org.jspecify.annotations.Nullable;

/** Describes the replicas of the root group and of shards. */
public final class ReplicaStatuses {
  private ReplicaStatuses() {}

  /**
   * A leader reports the term that it leads. It may already have voted in a later one, which
   * another node leads.
   */
  public static ReplicaStatus describeReplica(ConsensusGroup group, @Nullable Long leaderTerm) {
    long term = group.getVotingTerm();
    long followerTerm = term == ConsensusGroup.RECOVERING ? 0 : term;
    return ReplicaStatus.newBuilder()
        .setIsLeader(leaderTerm != null)
        .setTerm(leaderTerm != null ? leaderTerm : followerTerm)
        .setAppliedIndex(group.getAppliedIndex())
        .setIsRecovering(term == ConsensusGroup.RECOVERING)
        .setRecoveryDetail(group.describeRecovery())
        .setCommitWaitSeconds(group.getCommitWaitSeconds())
        .build();
  }
}
