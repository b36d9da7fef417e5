package dev.factd.raft;

import dev.factd.consensus.CommittedMembers;
import dev.factd.consensus.StateMachine;
import java.util.concurrent.Executor;

/** The arguments of {@link RaftConsensus#openGroup}. */
record GroupDefinition(
    int groupId,
    CommittedMembers knownMembers,
    int preferredLeader,
    StateMachine stateMachine,
    Executor executor,
    boolean isNewGroup,
    boolean ignoresDamagedCopies) {}
