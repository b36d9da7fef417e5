package dev.factd.raft;

import dev.factd.consensus.Members;
import dev.factd.consensus.StateMachine;
import java.util.concurrent.Executor;

/** The arguments of {@link RaftConsensus#openGroup}. */
record GroupDefinition(
    int groupId,
    Members knownMembers,
    int preferredLeader,
    StateMachine stateMachine,
    Executor executor) {}
