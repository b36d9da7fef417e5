package dev.factd.raft;

import dev.factd.consensus.ConsensusGroup;
import dev.factd.consensus.LogPosition;
import dev.factd.consensus.Members;
import dev.factd.consensus.rejoin.Membership;
import dev.factd.raft.jraft.RaftNode;
import dev.factd.raft.proto.ReplicaProtos.CommitNotice;
import dev.factd.raft.rpc.FollowerBatcher;
import dev.factd.raft.rpc.GroupChannel;
import dev.factd.raft.rpc.Peers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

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

  private final int nodeId;
  private final RaftNode node;
  private final GroupChannel channel;
  private final Delivery delivery;
  private final GroupThread thread;

  // Batched learners get commit notices until the last large entry is announced.
  private volatile long lastLargeEntryIndex;
  private volatile long announcedIndex;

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

  /** A transfer to a node that does not answer would stop appends for the election timeout. */
  void transferTo(int voter) {
    long term = node.readState().term();
    if (voter != nodeId
        && channel.isConnected(voter)
        && !channel.isSilent(voter)
        && node.transferLeadershipTo(Peers.toPeerId(voter)).isOk()) {
      // SOFAJRaft drops entries during a transfer, and accepts later ones if it fails.
      synchronized (this) {
        if (openTerm == term) {
          open(NO_TERM);
        }
      }
      // The transfer waits until voter has the whole log.
      followers.flushMessages();
    }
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
   * Starts one step toward {@code target}. SOFAJRaft cannot change a node's role in one step, so a
   * node leaves the learners before it joins the voters, and the reverse.
   */
  void changeMembers(Members target) {
    Membership membership = node.readState().membership();
    Members current = membership.members();
    if (!node.isLeader(false)
        || !membership.previousVoters().isEmpty()
        || !current.equals(delivery.getReportedMembers())) {
      return;
    }
    List<Integer> voters = current.voters();
    List<Integer> learners = subtract(target.learners(), voters);
    List<Integer> joining = subtract(target.voters(), voters);
    List<Integer> leaving = subtract(subtract(voters, target.voters()), List.of(nodeId));
    if (!learners.equals(current.learners())) {
      startChange(voters, learners);
    } else if (!joining.isEmpty()) {
      int voter = sortConnectedFirst(joining).getFirst();
      startChange(Stream.concat(voters.stream(), Stream.of(voter)).toList(), learners);
    } else if (!leaving.isEmpty()) {
      startChange(subtract(voters, List.of(sortConnectedFirst(leaving).getLast())), learners);
    } else if (!target.voters().contains(nodeId)) {
      transferTo(sortConnectedFirst(target.voters()).getFirst());
    }
  }

  /** The caller learns the outcome through onMembersChange, and repeats a step that failed. */
  private void startChange(List<Integer> voters, List<Integer> learners) {
    node.changePeers(Peers.toConfiguration(new Members(voters, learners)), status -> {});
  }

  private List<Integer> sortConnectedFirst(List<Integer> nodeIds) {
    Set<Integer> connected = new HashSet<>(nodeIds.stream().filter(channel::isConnected).toList());
    return nodeIds.stream().sorted(Comparator.comparing(id -> !connected.contains(id))).toList();
  }

  private static List<Integer> subtract(List<Integer> nodeIds, List<Integer> excluded) {
    return nodeIds.stream().filter(id -> !excluded.contains(id)).toList();
  }
}
