package dev.factd.consensus.raft;

import dev.factd.consensus.raft.RaftMessage.AppendReply;
import dev.factd.consensus.rejoin.Membership;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;

/**
 * The state that all roles share. It holds each message until the writes that it reports are
 * durable.
 */
final class RaftState {
  enum Role {
    FOLLOWER,
    PRE_CANDIDATE,
    CANDIDATE,
    LEADER
  }

  /** The election timeouts without a finished sync after which a disk counts as hung. */
  private static final int DISK_TIMEOUT_FACTOR = 10;

  private record QueuedMessage(int nodeId, RaftMessage message, long syncId, long logIndex) {}

  final RaftConfig config;
  final RaftOutput output;
  final RejoinRule rejoin;
  final RaftLog log;
  final Timers timers;
  final Set<Integer> downNodeIds = new HashSet<>();
  Role role = Role.FOLLOWER;
  int leaderId = RaftCore.NO_NODE;

  /** The last committed index that every member had, according to the leader. */
  long replicatedIndex;

  /** See {@link RaftCore#setCatchUpBytes}. */
  long catchUpBytes = Long.MAX_VALUE;

  /** See {@link RaftCore#setMemberRoundTrips}. */
  IntToLongFunction memberRoundTripNanos = _ -> 0;

  /** See {@link RaftCore#setConnectionTest}. */
  IntPredicate canCarryEntries = _ -> true;

  /** See {@link RaftCore#setWitnesses}. */
  Set<Integer> witnessIds = Set.of();

  private final ArrayDeque<QueuedMessage> queuedMessages = new ArrayDeque<>();
  private long term;
  private int votedFor;

  // Invariant: finishedSyncId <= requestedSyncId, and termSyncId <= requestedSyncId + 1.
  private long requestedSyncId;
  private long finishedSyncId;
  private long termSyncId;
  private long syncProgressNanos;

  /** The longest recent wait for a sync. Each faster sync halves it. */
  private long slowSyncNanos;

  RaftState(
      RaftConfig config,
      StoredState stored,
      RaftLog log,
      RaftOutput output,
      RejoinRule rejoin,
      long nowNanos) {
    this.config = config;
    this.output = output;
    this.rejoin = rejoin;
    this.log = log;
    timers = new Timers(config.electionTimeoutNanos(), nowNanos);
    term = stored.term();
    votedFor = stored.votedFor();
    // A snapshot becomes durable independently of the term.
    if (log.getLastPosition().term() > term) {
      saveTerm(log.getLastPosition().term(), RaftCore.NO_NODE);
    }
  }

  long getTerm() {
    return term;
  }

  int getVotedFor() {
    return votedFor;
  }

  Membership getMembership() {
    return log.configurations.getLast();
  }

  boolean isVoter(int nodeId) {
    return getMembership().members().voters().contains(nodeId)
        || getMembership().previousVoters().contains(nodeId);
  }

  void saveTerm(long newTerm, int newVotedFor) {
    term = newTerm;
    votedFor = newVotedFor;
    termSyncId = requestedSyncId + 1;
    // Only a later leader replaces entries, so no acknowledgement outlives its entry.
    queuedMessages.removeIf(
        queued -> queued.message instanceof AppendReply reply && reply.term() < newTerm);
  }

  void becomeFollower() {
    role = Role.FOLLOWER;
    leaderId = RaftCore.NO_NODE;
  }

  void adoptTerm(long newTerm) {
    if (newTerm > term) {
      saveTerm(newTerm, RaftCore.NO_NODE);
      becomeFollower();
    }
  }

  boolean isTermDurable() {
    return finishedSyncId >= termSyncId;
  }

  boolean isDiskHung() {
    return finishedSyncId < requestedSyncId
        && timers.getNanos() - syncProgressNanos > getDiskTimeoutNanos();
  }

  /** A disk that finishes each sync, however slowly, does not count as hung after the first. */
  long getDiskTimeoutNanos() {
    return Math.max(DISK_TIMEOUT_FACTOR * timers.getTimeoutNanos(), 2 * slowSyncNanos);
  }

  /** Sends {@code message} once the term and the vote are durable. */
  void sendMessage(int nodeId, RaftMessage message) {
    sendWhenDurable(nodeId, message, 0);
  }

  /** Like {@link #sendMessage}, and also waits for the entries through {@code logIndex}. */
  void sendWhenDurable(int nodeId, RaftMessage message, long logIndex) {
    // A hung disk must not collect one reply for each heartbeat or probe.
    if (!isTermDurable() && isDiskHung()) {
      return;
    }
    QueuedMessage last = queuedMessages.peekLast();
    if (logIndex > 0 && last != null && last.logIndex == logIndex) {
      queuedMessages.removeLast();
    }
    queuedMessages.add(new QueuedMessage(nodeId, message, termSyncId, logIndex));
  }

  void onSynced(long syncId) {
    finishedSyncId = Math.max(finishedSyncId, syncId);
    slowSyncNanos = Math.max(slowSyncNanos / 2, timers.getNanos() - syncProgressNanos);
    syncProgressNanos = timers.getNanos();
    log.onSynced(syncId);
  }

  void flushOutput() {
    for (int count = queuedMessages.size(); count > 0; count--) {
      QueuedMessage queued = queuedMessages.remove();
      if (queued.syncId <= finishedSyncId && queued.logIndex <= log.getDurableIndex()) {
        output.sendMessage(queued.nodeId, queued.message);
      } else {
        queuedMessages.add(queued);
      }
    }
    boolean isTermChanged = termSyncId > requestedSyncId;
    if (isTermChanged) {
      output.saveTerm(term, votedFor);
    }
    if (log.writeChanges(output, requestedSyncId + 1) || isTermChanged) {
      if (finishedSyncId == requestedSyncId) {
        syncProgressNanos = timers.getNanos();
      }
      output.requestSync(++requestedSyncId);
    }
  }
}
