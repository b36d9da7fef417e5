package dev.factd.core.root;

import dev.factd.core.api.BarrierMode;
import dev.factd.core.api.EventLoop;
import dev.factd.core.wire.PeerMessage;
import dev.factd.core.wire.Sync;
import dev.factd.protocol.NodeInfo;
import java.util.function.BiConsumer;
import java.util.function.IntToLongFunction;

/**
 * Sends and receives {@link Sync} messages: it answers the barrier requests of every variant, and
 * passes replies to the barrier and entries to the feed. Runs on the node loop.
 */
final class SyncExchange implements Barrier.Host {
  final Barrier barrier;
  private final int nodeId;
  private final RootReplica root;
  private final EvidenceFeed feed;
  private final ReadLeaseGrants grants;
  private final BiConsumer<Integer, PeerMessage> sender;
  private final IntToLongFunction shardVotingTerms;
  private final boolean isLeaseHolder;
  private long pushedProgress;

  SyncExchange(
      int nodeId,
      long incarnation,
      BarrierMode mode,
      EventLoop loop,
      RootReplica root,
      EvidenceFeed feed,
      BiConsumer<Integer, PeerMessage> sender,
      IntToLongFunction shardVotingTerms) {
    this.nodeId = nodeId;
    this.root = root;
    this.feed = feed;
    this.grants = feed.grants;
    this.sender = sender;
    this.shardVotingTerms = shardVotingTerms;
    this.isLeaseHolder = mode == BarrierMode.READ_LEASE;
    BarrierVariant variant =
        switch (mode) {
          case QUORUM -> new QuorumVariant(feed);
          case READ_INDEX -> new ReadIndexVariant(nodeId, feed, root::getLeaderId, this::isLeader);
          case READ_LEASE -> new ReadLeaseVariant(loop, feed, root.getTable());
        };
    this.barrier = new Barrier(nodeId, incarnation, loop, root.getTable(), variant, this);
  }

  void receiveSync(int senderId, Sync sync) {
    feed.receiveSync(senderId, sync);
    if (sync.getIsReply()) {
      barrier.recordReply(senderId, sync);
    } else {
      answerRequest(senderId, sync);
    }
    advance();
  }

  private void answerRequest(int senderId, Sync request) {
    if (request.getLeaseExpiryNanos() > 0) {
      grants.grantLease(senderId);
    }
    if (request.getIsReadIndex() && isLeader()) {
      barrier.awaitAsLeader(
          new Barrier.LeaderClaim(
              LeaderDirectory.ROOT_GROUP, root.getLeaderTerm(), feed.getVoters()),
          () -> sendSync(senderId, createReply(request).setIsReadIndex(true)),
          _ -> {}); // The requester repeats its round.
    } else if (request.getRound() > 0 || request.getEntriesCount() > 0) {
      sendSync(senderId, createReply(request));
    }
  }

  private Sync.Builder createReply(Sync request) {
    Sync.Builder reply =
        Sync.newBuilder()
            .setIsReply(true)
            .setIncarnation(request.getIncarnation())
            .setRound(request.getRound())
            .setLeaseExpiryNanos(request.getLeaseExpiryNanos())
            .setIsCaughtUp(root.isCaughtUp());
    for (int groupId : request.getGroupIdsList()) {
      reply.addGroupIds(groupId).addTerms(getVotingTerm(groupId));
    }
    return reply;
  }

  private long getVotingTerm(int groupId) {
    return groupId == LeaderDirectory.ROOT_GROUP
        ? root.getVotingTerm()
        : shardVotingTerms.applyAsLong(LeaderDirectory.getShard(groupId));
  }

  @Override
  public Sync answerLocalRequest(Sync request) {
    return createReply(request).setReceivedRevision(feed.getReceivedRevision()).build();
  }

  @Override
  public void sendSync(int peerId, Sync.Builder sync) {
    feed.fillSync(peerId, sync, root.isIdleLeader());
    sender.accept(peerId, PeerMessage.newBuilder().setSync(sync).build());
  }

  @Override
  public boolean isCaughtUp() {
    return root.isCaughtUp();
  }

  /** Applies the entries that have become stable, and serves the requests that waited for them. */
  void advance() {
    pushProgress();
    feed.applyStableEntries();
    barrier.advance();
    pushProgress();
  }

  void tick() {
    if (grants.removeExpiredLeases()) {
      broadcastSync();
      advance();
    }
    barrier.tick();
  }

  /**
   * Without being asked, the leader tells every node of new entries and of their stability, and a
   * lease holder tells them which entries it has received.
   */
  private void pushProgress() {
    long progress = feed.getReceivedRevision() + (isLeader() ? root.getTable().getRevision() : 0);
    if ((isLeader() || isLeaseHolder) && progress != pushedProgress) {
      pushedProgress = progress;
      broadcastSync();
    }
  }

  private void broadcastSync() {
    for (NodeInfo node : root.getLayout().getNodesList()) {
      if (node.getId() != nodeId) {
        sendSync(node.getId(), Sync.newBuilder());
      }
    }
  }

  private boolean isLeader() {
    return root.getLeaderTerm() != RootReplica.NO_TERM;
  }
}
