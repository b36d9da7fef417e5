package dev.factd.simulation.consensus;

import dev.factd.consensus.ConsensusGroup;
import dev.factd.consensus.LogPosition;
import dev.factd.consensus.Members;
import dev.factd.consensus.rejoin.Membership;
import dev.factd.consensus.rejoin.PositionReply;

/** A simulated replica, with the controls that faults and scenario tests use. */
public interface Replica extends ConsensusGroup {
  int getNodeId();

  int getGroupId();

  LogPosition getLastPosition();

  boolean isLeader();

  /** Returns the last configuration in the log, committed or not. */
  Membership getMembership();

  Members getCommittedMembers();

  boolean hasCaughtUp();

  /** Unlike {@link #hasCaughtUp}, it stays true when this replica starts a recovery epoch. */
  boolean hasEverCaughtUp();

  /** Campaigns now, as after a timeout. */
  void startElection();

  /** Withholds all calls to the state machine, including the end of its leadership. */
  void delayApply(long durationNanos);

  /** Withholds calls to {@link #append}, as a full input queue does. */
  void delayAppends(long durationNanos);

  void submitTask(Runnable task);

  void receiveReply(int senderId, PositionReply reply);
}
