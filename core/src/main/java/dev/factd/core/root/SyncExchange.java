package dev.factd.core.root;

import dev.factd.core.api.EventLoop;
import dev.factd.core.wire.PeerMessage;
import dev.factd.core.wire.Sync;
import dev.factd.protocol.NodeInfo;
import java.util.function.BiConsumer;
import java.util.function.IntToLongFunction;

/**
 * Sends and receives {@link Sync} messages: it answers barrier requests, and passes replies to the
 * barrier and entries to the feed. Runs on the node loop.
 */
final class SyncExchange implements Barrier.Host {
  final Barrier barrier;
  private final int nodeId;
  private final RootReplica root;
  private final EvidenceFeed feed;
  private final BiConsumer<Integer, PeerMessage> sender;
  private final IntToLongFunction shardVotingTerms;
  private long pushedProgress;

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
    this.feed = feed;
    this.sender = sender;
    this.shardVotingTerms = shardVotingTerms;
    this.barrier =
        new Barrier(nodeId, incarnation, loop, root.getTable(), new VoterReplies(feed), this);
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
    if (request.getRound() > 0 || request.getEntriesCount() > 0) {
      sendSync(senderId, createReply(request));
    }
  }

  private Sync.Builder createReply(Sync request) {
    Sync.Builder reply =
        Sync.newBuilder()
            .setIsReply(true)
            .setIncarnation(request.getIncarnation())
            .setRound(request.getRound())
            .setIsCaughtUp(root.isCaughtUp());
    for (int groupId : request.getGroupIdsList()) {
      reply
          .addGroupIds(groupId)
          .addTerms(shardVotingTerms.applyAsLong(LeaderDirectory.getShard(groupId)));
    }
    return reply;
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
    barrier.tick();
  }

  /** Without being asked, the leader tells every node of new entries and of their stability. */
  private void pushProgress() {
    long progress = feed.getReceivedRevision() + root.getTable().getRevision();
    if (isLeader() && progress != pushedProgress) {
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
