package dev.factd.consensus.raft;

import dev.factd.consensus.LogPosition;
import dev.factd.consensus.rejoin.Rejoin;

/**
 * The methods of {@link Rejoin} that restrict a replica whose disk may be old. They may call {@link
 * RaftCore#readState}, and no other method of the core.
 */
public interface RejoinRule {
  boolean admitLeader(int leaderId, long term, long commitIndex);

  boolean mayVote(int candidateId, long term, LogPosition candidateLastEntry);

  /** Returns whether the replica may campaign. */
  boolean isRestored();

  void raiseLowerBound(LogPosition entry);
}
