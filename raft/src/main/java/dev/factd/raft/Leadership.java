package dev.factd.raft;

import dev.factd.consensus.ConsensusGroup;
import dev.factd.consensus.LogPosition;
import dev.factd.consensus.MemberSteps;
import dev.factd.consensus.Members;
import dev.factd.consensus.rejoin.Membership;
import dev.factd.consensus.rejoin.ReplicaState;
import dev.factd.raft.jraft.RaftNode;
import dev.factd.raft.proto.ReplicaProtos.CommitNotice;
import dev.factd.raft.rpc.FollowerBatcher;
import dev.factd.raft.rpc.FollowerPositions;
import dev.factd.raft.rpc.GroupChannel;
import dev.factd.raft.rpc.Peers;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** What a replica does as the leader. Runs on the group thread unless a method says otherwise. */
final class Leadership {
  private static final long NO_TERM = -1;

  /**
   * Saves a fifth of a small entry's context switches and a tenth of its CPU time. It is off
   * because a commit then waits for one chosen follower, not for the faster of two, which takes up
   * to a third longer. Turn it on where CPU time or disk operations matter more than latency. See
   * journal/raft-entry-cost.md.
   */
  private static final boolean BATCHES_SLOW_FOLLOWERS =
      Boolean.getBoolean("factd.batchSlowFollowers");

  final LearnerBatcher learners;
  final FollowerBatcher followers;
  final FollowerPositions positions = new FollowerPositions();

  private final int nodeId;
  private final RaftNode node;
  private final GroupChannel channel;
  private final Delivery delivery;
  private final GroupThread thread;
  private final TransferBackoff transferBackoff = new TransferBackoff();
  private int transferTargetId;

  // Batched learners get commit notices until the last large entry is announced.
  private volatile long lastLargeEntryIndex;
  private volatile long announcedIndex;

  /** Cached, because the lock of {@code node} may be held during a sync. */
  private volatile List<Integer> outgoingVoters = List.of();

  // Guarded by this. The queued payloads all belong to openTerm.
  private long openTerm = NO_TERM;
  private List<byte[]> queuedPayloads = new ArrayList<>();

  Leadership(
      int nodeId, RaftNode node, GroupChannel channel, Delivery delivery, GroupThread thread) {
    this.nodeId = nodeId;
    this.node = node;
    this.channel = channel;
    this.delivery = delivery;
    this.thread = thread;
    this.learners = new LearnerBatcher(channel, delivery);
    this.followers =
        new FollowerBatcher(
            BATCHES_SLOW_FOLLOWERS,
            channel,
            delivery::listBatchableVoters,
            () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()),
            thread::schedule);
  }

  /** Starts to accept appends for {@code term}, and for no other. Any thread may call it. */
  synchronized void open(long term) {
    openTerm = term;
    queuedPayloads.clear();
  }

  /** Any thread may call it. */
  synchronized void append(long term, byte[] payload) {
    if (term == openTerm && !thread.isStopped()) {
      queuedPayloads.add(payload);
      if (queuedPayloads.size() == 1) {
        thread.execute(this::appendQueuedPayloads);
      }
    }
  }

  private void appendQueuedPayloads() {
    long term;
    List<byte[]> payloads;
    synchronized (this) {
      term = openTerm;
      payloads = queuedPayloads;
      queuedPayloads = new ArrayList<>();
    }
    if (!payloads.isEmpty()) {
      long byteCount = payloads.stream().mapToLong(payload -> payload.length).sum();
      if (byteCount >= ConsensusGroup.LEARNER_BATCH_BYTES) {
        lastLargeEntryIndex = node.getLogManager().getLastLogIndex() + payloads.size();
      }
      node.appendAll(term, payloads);
      learners.onAppended(byteCount);
    }
  }

  /** Tells followers of a commit now, not at the next heartbeat. Any thread may call it. */
  void announceCommit(LogPosition position, Set<Integer> recipients) {
    if (node.isLeader(false)) {
      CommitNotice notice =
          CommitNotice.newBuilder().setIndex(position.index()).setTerm(position.term()).build();
      boolean hasLargeEntry = announcedIndex < lastLargeEntryIndex;
      announcedIndex = position.index();
      for (int recipient : recipients) {
        if (recipient != nodeId && (hasLargeEntry || !learners.isBatched(recipient))) {
          followers.sendNotice(recipient, notice);
        }
      }
    }
  }

  /**
   * Transfers to the first of {@code candidateIds} that is a voter and has caught up. Any other
   * would stop appends for the election timeout, and then end the term.
   */
  void transferToFirstOf(List<Integer> candidateIds) {
    ReplicaState state = node.readState();
    OptionalInt voter =
        candidateIds.stream()
            .mapToInt(Integer::intValue)
            .filter(id -> state.membership().members().voters().contains(id))
            .filter(id -> isCaughtUp(id) && transferBackoff.allowsTransfer(id, System.nanoTime()))
            .findFirst();
    if (voter.isPresent() && node.transferLeadershipTo(Peers.toPeerId(voter.getAsInt())).isOk()) {
      transferTargetId = voter.getAsInt();
      // SOFAJRaft drops entries during a transfer, and accepts later ones if it fails.
      synchronized (this) {
        if (openTerm == state.term()) {
          open(NO_TERM);
        }
      }
      // The transfer waits until voter has the whole log.
      followers.flushMessages();
    }
  }

  /** Replaces {@code term}, in which the last transfer has timed out. */
  void onTransferTimeout(long term) {
    transferBackoff.recordFailure(transferTargetId, System.nanoTime());
    replaceTerm(term);
  }

  /** Each term starts with a configuration entry, and so does each node's membership. */
  private boolean isCaughtUp(int memberId) {
    LogPosition configurationEntry =
        new LogPosition(node.readState().term(), node.readConfiguration().getId().getIndex());
    return channel.isConnected(memberId)
        && !channel.isSilent(memberId)
        && positions.isCaughtUp(memberId, configurationEntry, node.getCommitIndex());
  }

  /** Steps down from {@code term} and campaigns again. */
  void replaceTerm(long term) {
    if (node.readState().term() == term) {
      node.campaignAfterTerm(term);
    }
  }

  /** Throws unless {@code members} is a valid configuration. */
  static void validateMembers(Members members) {
    Set<Integer> nodeIds = new HashSet<>(members.voters());
    nodeIds.addAll(members.learners());
    if (members.voters().isEmpty()
        || nodeIds.size() != members.voters().size() + members.learners().size()) {
      throw new IllegalArgumentException(members + " must have a voter and list no node twice");
    }
  }

  /**
   * Starts one step toward {@code target}. The caller learns the outcome through onMembersChange,
   * and repeats a step that failed.
   */
  void changeMembers(Members target) {
    Membership membership = node.readState().membership();
    Members current = membership.members();
    if (!node.isLeader(false)
        || !membership.previousVoters().isEmpty()
        || !current.equals(delivery.getReportedMembers())) {
      return;
    }
    Members next = MemberSteps.planNextStep(current, target, nodeId, this::isCaughtUp);
    Optional<Integer> promotedId =
        current.learners().stream().filter(next.voters()::contains).findAny();
    if (!next.voters().contains(nodeId)) {
      transferToFirstOf(target.voters());
    } else if (promotedId.isPresent()) {
      node.promoteLearner(Peers.toPeerId(promotedId.get()));
    } else if (!next.equals(current)) {
      node.changePeers(Peers.toConfiguration(next), status -> {});
    }
    updateOutgoingVoters();
  }

  /** See {@link ConsensusGroup#listOutgoingVoters}. Any thread may call it. */
  List<Integer> getOutgoingVoters() {
    return outgoingVoters;
  }

  /** Followers call it too, because a new leader may inherit an uncommitted configuration. */
  void updateOutgoingVoters() {
    Members reported = delivery.getReportedMembers();
    if (reported != null) {
      outgoingVoters = Peers.toMembership(node.readConfiguration()).listOmittedVoters(reported);
    }
  }
}
