package dev.factd.core.root;

import dev.factd.consensus.ConsensusGroup;
import dev.factd.consensus.LogPosition;
import dev.factd.consensus.Quorum;
import dev.factd.consensus.RecoveryEpoch;
import dev.factd.core.api.EventLoop;
import dev.factd.core.wire.PeerMessage;
import dev.factd.core.wire.Sync;
import dev.factd.core.wire.VoterSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.IntToLongFunction;

/**
 * Sends and receives {@link Sync} messages: it answers barrier requests, and passes replies to the
 * barrier and entries to the feed. Runs on the node loop.
 */
final class SyncExchange implements Barrier.Host {
  private static final long SUBSCRIPTION_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  final Barrier barrier;
  private final int nodeId;
  private final RootReplica root;
  private final EvidenceFeed feed;
  private final BiConsumer<Integer, PeerMessage> sender;
  private final IntToLongFunction shardVotingTerms;
  private final EventLoop loop;
  // By subscriber, the time of its last request.
  private final Map<Integer, Long> subscriptionNanos = new HashMap<>();
  private long pushedReceivedRevision;
  private long pushedStableRevision;
  private boolean hasSeenConflict;

  SyncExchange(
      int nodeId,
      long incarnation,
      EventLoop loop,
      RootReplica root,
      EvidenceFeed feed,
      BiConsumer<Integer, PeerMessage> sender,
      IntToLongFunction shardVotingTerms) {
    this.nodeId = nodeId;
    this.root = root;
    this.loop = loop;
    this.feed = feed;
    this.sender = sender;
    this.shardVotingTerms = shardVotingTerms;
    VoterReplies replies = new VoterReplies(feed, root.getTable());
    this.barrier = new Barrier(nodeId, incarnation, loop, root.getTable(), replies, this);
  }

  void receiveSync(int senderId, Sync sync) {
    if (isFromAnotherHistory(senderId, sync)) {
      return;
    }
    feed.receiveSync(senderId, sync);
    if (sync.getIsReply()) {
      barrier.recordReply(senderId, sync);
    } else {
      answerRequest(senderId, sync);
    }
    advance();
  }

  /** If the voters' disks are all rolled back, the other nodes keep revisions that they lack. */
  private boolean isFromAnotherHistory(int senderId, Sync sync) {
    if (root.getTermHistory().conflictsWith(sync.getStableRevision(), sync.getStableTermId())) {
      hasSeenConflict = true;
      return true;
    }
    // Until its first new term, such a voter is only behind its earlier reports. On a healthy node,
    // that just shows reordered messages.
    return !barrier.isHealthy()
        && sync.getIsCaughtUp()
        && sync.getReceivedRevision()
            < Math.min(feed.getReportedRevision(senderId), root.getTable().getRevision());
  }

  /** Returns whether no barrier has passed since a peer reported another history. */
  boolean hasDiverged() {
    return hasSeenConflict && !barrier.isHealthy();
  }

  private void answerRequest(int senderId, Sync request) {
    if (request.getIsSubscription()) {
      subscriptionNanos.put(senderId, loop.getNanoTime());
    }
    if (request.getIsRelayed()) {
      // After a failure, the requester repeats its round.
      barrier.await(() -> sendSync(senderId, createReply(request).setIsRelayed(true)), _ -> {});
    } else if (request.getRound() > 0) {
      sendSync(senderId, createReply(request));
    }
  }

  private Sync.Builder createReply(Sync request) {
    Sync.Builder reply =
        Sync.newBuilder()
            .setIsReply(true)
            .setIncarnation(request.getIncarnation())
            .setRound(request.getRound())
            .setIsCaughtUp(root.isCaughtUp() && !isEpochPending());
    for (List<Integer> voters : getRootQuorum().voterSets()) {
      reply.addVoterSets(VoterSet.newBuilder().addAllNodeIds(voters));
    }
    for (int groupId : request.getGroupIdsList()) {
      reply
          .addGroupIds(groupId)
          .addTerms(shardVotingTerms.applyAsLong(LeaderDirectory.getShard(groupId)));
    }
    return reply;
  }

  /**
   * Returns whether the replica's term requires a recovery epoch that the feed lacks. A leader
   * applies its epoch as soon as a majority has that term, so no barrier may count this voter.
   */
  private boolean isEpochPending() {
    ConsensusGroup group = root.getGroup();
    long appliedIndex = group.getAppliedIndex();
    return RecoveryEpoch.isDue(new LogPosition(group.getVotingTerm(), appliedIndex))
        // The applied index includes a snapshot that is still in the node loop's queue.
        || RecoveryEpoch.isBetween(feed.getReceivedRevision(), appliedIndex);
  }

  @Override
  public Sync answerLocalRequest(Sync request) {
    return createReply(request).setReceivedRevision(feed.getReceivedRevision()).build();
  }

  @Override
  public void sendSync(int peerId, Sync.Builder sync) {
    feed.fillSync(peerId, sync, sync.getRound() > 0);
    sender.accept(peerId, PeerMessage.newBuilder().setSync(sync).build());
  }

  @Override
  public boolean isCaughtUp() {
    return root.isCaughtUp();
  }

  @Override
  public boolean hasOverdueRecord() {
    return root.hasOverdueRecord();
  }

  @Override
  public Quorum getRootQuorum() {
    return root.isOpen() ? root.getGroup().getQuorum() : Quorum.UNKNOWN;
  }

  /** Applies the entries that have become stable, and serves the requests that waited for them. */
  void advance() {
    pushReceivedEntries();
    feed.applyStableEntries();
    barrier.advance();
    pushStableEntries();
  }

  void tick() {
    subscriptionNanos.values().removeIf(nanos -> loop.getNanoTime() - nanos > SUBSCRIPTION_NANOS);
    barrier.tick();
    hasSeenConflict &= !barrier.isHealthy();
  }

  /** A revision becomes stable as the leader and the other voters report it to each other. */
  private void pushReceivedEntries() {
    if (feed.getReceivedRevision() == pushedReceivedRevision) {
      return;
    }
    pushedReceivedRevision = feed.getReceivedRevision();
    if (isLeader()) {
      feed.getVoters().forEach(this::pushSync);
    } else if (feed.getVoters().contains(nodeId)
        && root.getLeaderId() != LeaderDirectory.NO_LEADER) {
      pushSync(root.getLeaderId());
    }
  }

  /** The leader and the relays send stable entries to their subscribers, which do not reply. */
  private void pushStableEntries() {
    if (root.getTable().getRevision() == pushedStableRevision) {
      return;
    }
    pushedStableRevision = root.getTable().getRevision();
    List<Integer> voters = feed.getVoters();
    if (isLeader() || !voters.contains(nodeId)) {
      for (int subscriberId : subscriptionNanos.keySet()) {
        // One of three voters forms a majority with the leader, and so knows what is stable.
        if (voters.size() > 3 || !voters.contains(subscriberId)) {
          pushSync(subscriberId);
        }
      }
    }
  }

  private void pushSync(int peerId) {
    if (peerId != nodeId) {
      sendSync(peerId, Sync.newBuilder());
    }
  }

  private boolean isLeader() {
    return root.getLeaderTerm() != RootReplica.NO_TERM;
  }
}
