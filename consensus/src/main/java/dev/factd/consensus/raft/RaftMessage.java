package dev.factd.consensus.raft;

import dev.factd.consensus.LogPosition;
import java.util.List;

/**
 * A message between two replicas of a group. Any may be lost, duplicated or reordered. Entries are
 * sent only once if the {@link AppendRequest}s to a node, empty ones included, stay in order. The
 * other messages should not wait behind those.
 */
public sealed interface RaftMessage {
  /** Returns the sender's term. A pre-vote and its grant have the term of the proposed election. */
  long term();

  record VoteRequest(long term, boolean isPreVote, LogPosition lastEntry) implements RaftMessage {}

  record VoteReply(long term, boolean isPreVote, boolean isGranted) implements RaftMessage {}

  /** {@code sequence} increases with each request that a leader sends. */
  record AppendRequest(
      long term, long sequence, LogPosition previous, List<Entry> entries, long commitIndex)
      implements RaftMessage {}

  /**
   * Answers an {@link AppendRequest} or a {@link SnapshotOffer}.
   *
   * @param position if accepted, the entry through which the log is durable and equals the
   *     leader's; otherwise the sender's last entry that may match
   */
  record AppendReply(long term, long sequence, boolean isAccepted, LogPosition position)
      implements RaftMessage {}

  /**
   * Has a voter send a learner the committed entries after {@code previous}, through {@code last}.
   * It should stay in order with the {@link AppendRequest}s to that voter.
   */
  record ForwardOrder(
      long term, long sequence, int learnerId, LogPosition previous, LogPosition last)
      implements RaftMessage {}

  /** The result of a {@link ForwardOrder}. The learner replies to the leader. */
  record ForwardedAppend(int leaderId, AppendRequest request) implements RaftMessage {
    @Override
    public long term() {
      return request.term();
    }
  }

  record SnapshotOffer(long term, long sequence, SnapshotInfo snapshot) implements RaftMessage {}

  record CommitNotice(long term, LogPosition committed) implements RaftMessage {}

  /**
   * Keeps a follower from campaigning.
   *
   * @param replicatedIndex the last committed index that every member has
   * @param isIdle whether the next heartbeat follows only after the idle interval
   */
  record Heartbeat(long term, LogPosition committed, long replicatedIndex, boolean isIdle)
      implements RaftMessage {}

  /** Answers a heartbeat, or any message from the leader of an earlier term. */
  record HeartbeatReply(long term, LogPosition lastEntry) implements RaftMessage {}

  /** Transfers the leadership: the receiver campaigns without a pre-vote. */
  record TimeoutNow(long term) implements RaftMessage {}
}
