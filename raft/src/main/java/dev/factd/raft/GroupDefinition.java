package dev.factd.raft;

import dev.factd.consensus.CommittedMembers;
import dev.factd.consensus.StateMachine;
import dev.factd.consensus.rejoin.RecoveryOverride;

/** The arguments of {@link RaftHost#openGroup}. */
record GroupDefinition(
    int groupId,
    CommittedMembers knownMembers,
    int preferredLeader,
    StateMachine stateMachine,
    boolean isNewGroup,
    boolean ignoresDamagedCopies) {
  /** Returns whether a damaged replica can be rebuilt from another voter, or may start empty. */
  boolean isReplaceable(int nodeId, RecoveryOverride override) {
    // A new group ignores earlier damaged copies too, but no operator has given up its files.
    return (ignoresDamagedCopies && !isNewGroup) || (!override.isActive() && hasOtherVoter(nodeId));
  }

  private boolean hasOtherVoter(int nodeId) {
    return knownMembers.members().voters().stream().anyMatch(id -> id != nodeId);
  }
}
