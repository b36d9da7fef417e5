package dev.factd.consensus;

import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** One node's replica of a replicated log. Methods do not block, and any thread may call them. */
public interface ConsensusGroup {
  /** The result of {@link #getVotingTerm} while the replica has not caught up. */
  long RECOVERING = Long.MAX_VALUE;

  /**
   * Learners get entries at once when they add up to this size, and otherwise may lag by 300 ms.
   */
  int LEARNER_BATCH_BYTES = 16 << 10;

  /**
   * Appends an entry if this replica still leads in {@code term}. Either the entry is applied here,
   * after all that were appended before it, or {@link StateMachine#onLeaderStop} is called. The
   * entry is never stored with another term. The caller bounds the bytes in flight.
   */
  void append(long term, byte[] payload);

  /**
   * Returns a term at least as high as any in which this replica has voted or accepted entries, or
   * {@link #RECOVERING}. A leader is confirmed when its quorum returns at most its term.
   */
  long getVotingTerm();

  /**
   * Returns the voter sets of every configuration from the one last reported through {@link
   * StateMachine#onMembersChange} to the end of the log. It includes a configuration before the
   * replica acknowledges it. It is {@link Quorum#UNKNOWN} while the state machine lacks a snapshot
   * that the replica has accepted, because a snapshot omits the configurations before it.
   */
  Quorum getQuorum();

  /** Returns the last index, of any entry or snapshot, that was handed to the state machine. */
  long getAppliedIndex();

  /** Returns for how long this leader has had entries to commit, and has committed none, or 0. */
  long getCommitWaitSeconds();

  /** Returns what recovery waits for, or an empty string if the replica has caught up. */
  String describeRecovery();

  /**
   * Returns whether the replica has caught up, or waits for nothing but the nodes that pass {@code
   * isSilent}. It is false while the replica loads, or is known to lack a committed entry.
   */
  boolean waitsOnlyFor(IntPredicate isSilent);

  /**
   * Hands leadership to the first of {@code candidateIds} that is a voter and has caught up, and to
   * which no transfer has just failed. Does nothing unless this replica leads.
   */
  void transferLeadership(List<Integer> candidateIds);

  /**
   * Starts one step from the current members toward {@code target}. A new voter is first a learner,
   * and is promoted once it has caught up. A voter that {@code target} omits stays until then; one
   * that it lists as a learner is demoted at once. A leader that must remove itself transfers its
   * leadership. Does nothing unless this replica leads and the previous step has been reported
   * through {@link StateMachine#onMembersChange} or has failed. The caller repeats the call until
   * the members equal {@code target}.
   */
  void changeMembers(Members target);

  /**
   * Makes this replica, as a leader, commit only entries that one of {@code nodeIds} has stored
   * too. It has no effect while none of them is a member. The caller repeats the call.
   */
  void setWitnesses(Set<Integer> nodeIds);

  /**
   * Returns the voters, as last reported through {@link StateMachine#onMembersChange}, that the
   * latest configuration in the log omits. That configuration applies before it is committed.
   */
  List<Integer> listOutgoingVoters();

  /**
   * Reports that {@code nodeId} runs on a new data directory. It answers no query until a running
   * group admits it, so restarted voters must not wait for it as a learner.
   */
  void reportEmptyNode(int nodeId);

  /** Returns null unless this replica is one of two voters, and cannot commit with the other. */
  Takeover.@Nullable Offer findTakeoverOffer();

  /**
   * Passes the current record, after a barrier that started once it was read. The survivor of a
   * pending grant takes over if it still can. The caller repeats the call while the grant is
   * pending or the replica is recovering.
   */
  void followTakeover(Takeover takeover);

  /**
   * Returns the quorum of the newest log that this replica knows of, if it has restarted with data
   * and still lacks the log positions of other nodes. Returns {@link Quorum#UNKNOWN} while it reads
   * its files, and null if {@link #trustDisk} has no wait to end.
   */
  @Nullable Quorum findAwaitedQuorum();

  /**
   * Makes a replica that has waited for other voters for a while trust its disk, as at a start with
   * an override. The group then starts a {@link RecoveryEpoch} of at least {@code term}. The caller
   * may repeat the call.
   *
   * @param isEpochRequired whether a replica that does not wait starts that epoch too
   */
  void trustDisk(long term, boolean isEpochRequired);

  /** Stops the replica and keeps its data. The state machine gets no further calls. */
  void close();

  /** Stops the replica and deletes its data. The state machine gets no further calls. */
  void destroy();
}
