package dev.factd.raft;

import static java.util.Objects.requireNonNull;

import dev.factd.consensus.CommittedMembers;
import dev.factd.consensus.LogPosition;
import dev.factd.consensus.Members;
import dev.factd.consensus.rejoin.Membership;
import dev.factd.consensus.rejoin.PositionQuery;
import dev.factd.consensus.rejoin.PositionReply;
import dev.factd.consensus.rejoin.Rejoin;
import dev.factd.consensus.rejoin.ReplicaState;
import dev.factd.raft.jraft.RaftNode;
import dev.factd.raft.proto.ReplicaProtos.Query;
import dev.factd.raft.proto.ReplicaProtos.Reply;
import dev.factd.raft.rpc.GroupChannel;
import dev.factd.raft.rpc.Peers;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects {@link Rejoin} to SOFAJRaft and the network. Runs on the group thread. */
final class RejoinDriver implements Rejoin.Host {
  private static final Logger LOG = LoggerFactory.getLogger(RejoinDriver.class);
  private static final int LOG_INTERVAL_TICKS = 5_000 / TickInterval.MIN_MILLIS;

  private final NodeContext context;
  private final GroupDefinition definition;
  private final RaftNode node;
  private final GroupChannel channel;
  private final Delivery delivery;
  private final boolean hasDamagedCopy;

  private @Nullable Rejoin rejoin;
  private @Nullable LogPosition catchUpTarget;
  private long tickCount;
  private String loggedDescription = "";
  private volatile boolean mayCampaign;
  private volatile String description = "loading the snapshot";

  RejoinDriver(
      NodeContext context,
      GroupDefinition definition,
      RaftNode node,
      GroupChannel channel,
      Delivery delivery,
      boolean hasDamagedCopy) {
    this.context = context;
    this.definition = definition;
    this.node = node;
    this.channel = channel;
    this.delivery = delivery;
    this.hasDamagedCopy = hasDamagedCopy;
  }

  /** Starts to rejoin, after the node has loaded its disk. */
  void start(boolean isDiskCurrent) {
    rejoin =
        new Rejoin(
            context.nodeId(),
            getKnownMembers(),
            context.settings().override(),
            ThreadLocalRandom.current().nextLong(),
            this);
    if (context.settings().override().isActive()) {
      LOG.warn("Group {} starts with {}", definition.groupId(), context.settings().override());
    }
    if (isDiskCurrent) {
      rejoin.trustDisk();
    } else if (definition.isNewGroup()) {
      rejoin.markNewGroup();
    }
  }

  /** A damaged copy proves that the group has a log, so no replica may found it again, empty. */
  private CommittedMembers getKnownMembers() {
    CommittedMembers known = definition.knownMembers();
    return hasDamagedCopy ? known.requireLog() : known;
  }

  /** Any thread may call it. */
  boolean mayCampaign() {
    return mayCampaign;
  }

  /** Any thread may call it. */
  String getDescription() {
    return description;
  }

  void onTick() {
    getRejoin().onTick();
    publishState();
    if (!mayCampaign) {
      node.stopElectionTimer();
      if (++tickCount % LOG_INTERVAL_TICKS == 0 && !description.equals(loggedDescription)) {
        loggedDescription = description;
        LOG.warn("Group {} is recovering: {}", definition.groupId(), description);
      }
    }
  }

  boolean admitLeader(int leaderId, long term, long commitIndex) {
    boolean isAdmitted = getRejoin().admitLeader(leaderId, term, commitIndex);
    publishState();
    return isAdmitted;
  }

  void recordEmptyNode(int nodeId) {
    getRejoin().recordEmptyNode(nodeId);
  }

  void raiseLowerBound(LogPosition entry) {
    getRejoin().raiseLowerBound(entry);
    mayCampaign = getRejoin().isRestored();
  }

  boolean mayVote(int candidateId, long term, LogPosition candidateLastEntry) {
    return getRejoin().mayVote(candidateId, term, candidateLastEntry);
  }

  void answerQuery(int senderId, Query query) {
    PositionReply reply =
        getRejoin()
            .answerQuery(new PositionQuery(query.getId(), Set.copyOf(query.getNodesToFenceList())));
    ReplicaState state = reply.state();
    channel.sendMessage(
        senderId,
        Reply.newBuilder()
            .setQueryId(reply.queryId())
            .setTerm(state.term())
            .setIsLeaderOrCandidate(state.isLeaderOrCandidate())
            .setLastEntryTerm(state.lastEntry().term())
            .setLastEntryIndex(state.lastEntry().index())
            .addAllVoters(state.membership().members().voters())
            .addAllLearners(state.membership().members().learners())
            .addAllPreviousVoters(state.membership().previousVoters())
            .addAllEarlierVoters(state.earlierVoters())
            .setIsEmpty(reply.isEmpty())
            .setIsRestored(reply.isRestored())
            .setIsLogOlder(reply.isLogOlder())
            .setAwaitsAdmission(reply.awaitsAdmission())
            .addAllFencedNodes(reply.fencedNodes())
            .build());
  }

  void handleReply(int senderId, Reply reply) {
    ReplicaState state =
        new ReplicaState(
            reply.getTerm(),
            reply.getIsLeaderOrCandidate(),
            new LogPosition(reply.getLastEntryTerm(), reply.getLastEntryIndex()),
            new Membership(
                new Members(reply.getVotersList(), reply.getLearnersList()),
                reply.getPreviousVotersList()),
            Set.copyOf(reply.getEarlierVotersList()));
    Set<Integer> fencedNodes = Set.copyOf(reply.getFencedNodesList());
    getRejoin()
        .onReply(
            senderId,
            new PositionReply(
                reply.getQueryId(),
                state,
                reply.getIsEmpty(),
                reply.getIsRestored(),
                reply.getIsLogOlder(),
                reply.getAwaitsAdmission(),
                fencedNodes));
    publishState();
  }

  @Override
  public ReplicaState readState() {
    return node.readState();
  }

  @Override
  public void adoptTerm(long term) {
    node.adoptTerm(term);
  }

  @Override
  public void forceMembers(Members members) {
    LOG.warn("Group {} is forced to {} by operator override", definition.groupId(), members);
    node.resetPeers(Peers.toConfiguration(members));
  }

  @Override
  public void sendQuery(int nodeId, PositionQuery query) {
    channel.sendMessage(
        nodeId,
        Query.newBuilder().setId(query.id()).addAllNodesToFence(query.nodesToFence()).build());
  }

  @Override
  public boolean isIncarnationStoredBy(int nodeId) {
    return context.transport().getIncarnations().isStoredBy(nodeId);
  }

  @Override
  public long getFenceCount() {
    return context.transport().getIncarnations().getFenceCount();
  }

  @Override
  public void finalizeIncarnation() {
    context.transport().getIncarnations().finalizeGeneration();
  }

  @Override
  public int getRoundTripTicks(Set<Integer> nodeIds) {
    return channel.getRoundTripMillis(nodeIds)
        / context.tickInterval().getMillis(definition.groupId());
  }

  private void publishState() {
    if (mayCampaign && delivery.isCaughtUp()) {
      return;
    }
    mayCampaign = getRejoin().isRestored();
    description = getRejoin().describeWait();
    if (hasDamagedCopy && node.readState().lastEntry().equals(LogPosition.EMPTY)) {
      description =
          getRejoin().describeWait() + "; its files are in damaged/, so it needs an intact replica";
    }
    LogPosition target = getRejoin().getCatchUpTarget();
    if (target != null && !target.equals(catchUpTarget)) {
      catchUpTarget = target;
      delivery.setCatchUpTarget(target);
    }
  }

  private Rejoin getRejoin() {
    return requireNonNull(rejoin);
  }
}
