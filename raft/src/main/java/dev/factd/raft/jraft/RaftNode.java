package dev.factd.raft.jraft;

import static dev.factd.raft.jraft.PrivateMembers.findField;
import static dev.factd.raft.jraft.PrivateMembers.findMethod;
import static dev.factd.raft.jraft.PrivateMembers.invokeMethod;

import com.alipay.sofa.jraft.FSMCaller;
import com.alipay.sofa.jraft.ReadOnlyService;
import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.BallotBox;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.Replicator;
import com.alipay.sofa.jraft.core.ReplicatorGroupImpl;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.ReplicatorOptions;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.storage.LogManager;
import com.alipay.sofa.jraft.util.RepeatedTimer;
import com.alipay.sofa.jraft.util.ThreadId;
import com.alipay.sofa.jraft.util.Utils;
import com.google.protobuf.Message;
import dev.factd.consensus.LogPosition;
import dev.factd.consensus.rejoin.ReplicaState;
import dev.factd.raft.rpc.Peers;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** SOFAJRaft's node with the operations that its public API lacks, and corrections. Thread-safe. */
public final class RaftNode extends NodeImpl {
  private static final VarHandle TERM = findField(NodeImpl.class, "currTerm");
  private static final VarHandle CONFIGURATION = findField(NodeImpl.class, "conf");
  private static final VarHandle CONFIGURATIONS = findField(NodeImpl.class, "configManager");
  private static final VarHandle LOG_MANAGER = findField(NodeImpl.class, "logManager");
  private static final VarHandle BALLOT_BOX = findField(NodeImpl.class, "ballotBox");
  private static final VarHandle FSM_CALLER = findField(NodeImpl.class, "fsmCaller");
  private static final VarHandle REPLICATORS = findField(NodeImpl.class, "replicatorGroup");
  private static final VarHandle READ_SERVICE = findField(NodeImpl.class, "readOnlyService");
  private static final VarHandle ELECTION_TIMER = findField(NodeImpl.class, "electionTimer");
  private static final VarHandle VOTE_TIMER = findField(NodeImpl.class, "voteTimer");
  private static final VarHandle LEADER_TIME = findField(NodeImpl.class, "lastLeaderTimestamp");
  private static final VarHandle COMMIT_INDEX = findField(BallotBox.class, "lastCommittedIndex");
  private static final VarHandle COMMON_OPTIONS =
      findField(ReplicatorGroupImpl.class, "commonOptions");
  private static final VarHandle REPLICATOR_OPTIONS = findField(Replicator.class, "options");
  private static final Method INCREASE_TERM_TO =
      findMethod(NodeImpl.class, "increaseTermTo", long.class, Status.class);
  private static final Method TRY_ELECT_SELF = findMethod(NodeImpl.class, "tryElectSelf");
  private static final Method HANDLE_ELECTION_TIMEOUT =
      findMethod(NodeImpl.class, "handleElectionTimeout");
  private static final Method HANDLE_VOTE_TIMEOUT = findMethod(NodeImpl.class, "handleVoteTimeout");

  /** More than the threads that may add to the FSMCaller's queue at once. */
  private static final int MIN_APPLY_CAPACITY = 64;

  private static final long NO_TERM = -1;

  private final QuorumTracker quorumTracker = new QuorumTracker();

  /** The term of the last vote for another node, until {@link #startPreVote} follows it. */
  private volatile long votedTerm = NO_TERM;

  public RaftNode(int groupId, int nodeId) {
    super("group-" + groupId, Peers.toPeerId(nodeId));
    GroupPool.registerGroup(getGroupId());
  }

  /** Call it during {@link #init}, before the log is loaded. */
  public void installQuorumTracker() {
    CONFIGURATIONS.set(this, quorumTracker);
  }

  public QuorumTracker getQuorumTracker() {
    return quorumTracker;
  }

  /** Corrects the state after {@link #init}, before any message is handled. */
  public void completeInit() throws InterruptedException {
    // ReadIndex is not used, and its service has two threads.
    ReadOnlyService readService = (ReadOnlyService) READ_SERVICE.get(this);
    readService.shutdown();
    readService.join();
    // If a group has one voter, SOFAJRaft takes the whole log as committed even on a learner.
    if (getNodeState() == State.STATE_FOLLOWER) {
      COMMIT_INDEX.set(readBallotBox(), getFsmCaller().getLastAppliedIndex());
    }
  }

  public LogManager getLogManager() {
    return (LogManager) LOG_MANAGER.get(this);
  }

  public FSMCaller getFsmCaller() {
    return (FSMCaller) FSM_CALLER.get(this);
  }

  public ReplicaState readState() {
    readLock.lock();
    try {
      LogId lastEntry = getLogManager().getLastLogId(false);
      return new ReplicaState(
          readTerm(),
          getNodeState().compareTo(State.STATE_CANDIDATE) <= 0,
          new LogPosition(lastEntry.getTerm(), lastEntry.getIndex()),
          Peers.toMembership(readConfiguration()),
          listEarlierVoters());
    } finally {
      readLock.unlock();
    }
  }

  /**
   * Appends all of {@code payloads} if this node leads in {@code term}, and otherwise none. Unlike
   * {@link #apply}, it waits when a queue is full, so it never drops one entry and stores the next.
   */
  public void appendAll(long term, List<byte[]> payloads) {
    GroupPool.runWithSubmittedTasks(() -> appendUnderLock(term, payloads));
  }

  private void appendUnderLock(long term, List<byte[]> payloads) {
    writeLock.lock();
    try {
      ConfigurationEntry configuration = readConfiguration();
      // A leader that has appended its own removal steps down once that commits. No restarted voter
      // queries it, so it could commit a further entry with a forgotten acknowledgement.
      if (getNodeState() != State.STATE_LEADER
          || readTerm() != term
          || !configuration.contains(getServerId())) {
        return;
      }
      List<LogEntry> entries = new ArrayList<>(payloads.size());
      for (byte[] payload : payloads) {
        if (!readBallotBox()
            .appendPendingTask(
                configuration.getConf(),
                configuration.isStable() ? null : configuration.getOldConf(),
                null)) {
          throw new IllegalStateException(this + " leads in term " + term + " with no ballot box");
        }
        LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
        entry.getId().setTerm(term);
        entry.setData(ByteBuffer.wrap(payload));
        entries.add(entry);
      }
      getLogManager().appendEntries(entries, new LeaderWrite(entries));
    } finally {
      writeLock.unlock();
    }
  }

  /** Starts to make {@code learner} a voter, if this node leads and no other change is running. */
  public void promoteLearner(PeerId learner) {

    writeLock.lock();
    try {
      ThreadId replicator = ((ReplicatorGroup) REPLICATORS.get(this)).getReplicator(learner);
      if (getNodeState() == State.STATE_LEADER && replicator != null) {
        LearnerPromotion.start(this, learner, replicator);
      }
    } finally {
      writeLock.unlock();
    }
  }

  /** Commits through {@code entry}, which is known to be committed, if this follower has it. */
  public void commitThrough(LogPosition entry) {
    readLock.lock();
    try {
      if (getNodeState() == State.STATE_FOLLOWER
          && entry.index() > getCommitIndex()
          && getLogManager().getTerm(entry.index()) == entry.term()) {
        readBallotBox().setLastCommittedIndex(entry.index());
      }
    } finally {
      readLock.unlock();
    }
  }

  /** Returns whether a commit can be queued for the FSMCaller without blocking. */
  public boolean hasApplyCapacity() {
    return getFsmCaller().hasAvailableCapacity(MIN_APPLY_CAPACITY);
  }

  /**
   * Runs {@code action} under the node's lock if that is free, this node follows in {@code term},
   * and the entries after {@code index} are in memory. Returns whether it ran.
   */
  public boolean tryRunAsFollower(long term, long index, Runnable action) {
    if (!writeLock.tryLock()) {
      return false;
    }
    try {
      if (getNodeState() != State.STATE_FOLLOWER
          || readTerm() != term
          || index < getCommitIndex()) {
        return false;
      }
      action.run();
      return true;
    } finally {
      writeLock.unlock();
    }
  }

  /** Returns the last committed index that every member has, or 0 unless this node leads. */
  public long findReplicatedIndex() {
    readLock.lock();
    try {
      if (getNodeState() != State.STATE_LEADER) {
        return 0;
      }
      long index = getCommitIndex();
      for (ThreadId replicator : listReplicators()) {
        // The next index is 0 until the member has answered.
        index = Math.clamp(Replicator.getNextIndex(replicator) - 1, 0, index);
      }
      return index;
    } finally {
      readLock.unlock();
    }
  }

  /** Returns the replicator of each other member, or none unless this node leads. */
  List<ThreadId> listReplicators() {
    return ((ReplicatorGroup) REPLICATORS.get(this)).listReplicators();
  }

  public long getCommitIndex() {
    return readBallotBox().getLastCommittedIndex();
  }

  /** Becomes a follower in {@code term} if that is higher than the current term. */
  public void adoptTerm(long term) {
    writeLock.lock();
    try {
      if (term > readTerm()) {
        invokeMethod(
            this, INCREASE_TERM_TO, term, new Status(RaftError.EHIGHERTERMRESPONSE, "rejoin"));
      }
    } finally {
      writeLock.unlock();
    }
  }

  /** Ends {@code term} and asks for votes at once: its followers would refuse a pre-vote. */
  public void campaignAfterTerm(long term) {
    adoptTerm(term + 1);
    invokeMethod(this, TRY_ELECT_SELF);
  }

  /** Keeps a lone voter from campaigning until the next change of its term or role. */
  public void stopElectionTimer() {
    ((RepeatedTimer) ELECTION_TIMER.get(this)).stop();
  }

  /** Restarts the running timer of a follower or a candidate, and sets the timeout of both. */
  public void setElectionTimers(int timeoutMillis) {
    ((RepeatedTimer) ELECTION_TIMER.get(this)).reset(timeoutMillis);
    ((RepeatedTimer) VOTE_TIMER.get(this)).reset(timeoutMillis);
  }

  /**
   * Sets the time after which a leader without responses steps down, a follower without requests
   * grants pre-votes, and a pre-vote or a leadership transfer fails. Unlike {@link
   * #resetElectionTimeoutMs}, it keeps the heartbeat interval.
   */
  public void setContactTimeout(int timeoutMillis) {
    writeLock.lock();
    try {
      getOptions().setElectionTimeoutMs(timeoutMillis);
    } finally {
      writeLock.unlock();
    }
  }

  /** Sets the heartbeat interval of the running replicators, and of later ones. */
  public void setHeartbeatInterval(int intervalMillis) {
    writeLock.lock();
    try {
      ((ReplicatorOptions) COMMON_OPTIONS.get((ReplicatorGroupImpl) REPLICATORS.get(this)))
          .setDynamicHeartBeatTimeoutMs(intervalMillis);
    } finally {
      writeLock.unlock();
    }
    for (ThreadId id : listReplicators()) {
      if (id.lock() instanceof Replicator replicator) {
        ((ReplicatorOptions) REPLICATOR_OPTIONS.get(replicator))
            .setDynamicHeartBeatTimeoutMs(intervalMillis);
        id.unlock();
      }
    }
  }

  /** Makes a follower treat its leader as failed, so that it grants pre-votes. */
  public void expireLeader() {
    if (getNodeState() == State.STATE_FOLLOWER) {
      // The leader stays expired if the contact timeout grows.
      LEADER_TIME.setVolatile(this, Utils.monotonicMs() - Integer.MAX_VALUE);
    }
  }

  @Override
  public @Nullable Message handleAppendEntriesRequest(
      AppendEntriesRequest request, RpcRequestClosure done) {
    return super.handleAppendEntriesRequest(
        AppendRequests.skipAppliedEntries(
            request, getFsmCaller().getLastAppliedIndex(), getLogManager()::getTerm),
        done);
  }

  /**
   * SOFAJRaft would download a snapshot that is older than the applied state and refuse to load it,
   * and the leader would offer it again.
   */
  @Override
  public @Nullable Message handleInstallSnapshot(
      InstallSnapshotRequest request, RpcRequestClosure done) {
    long index = request.getMeta().getLastIncludedIndex();
    if (request.getTerm() == readState().term()
        && index <= getFsmCaller().getLastAppliedIndex()
        && getLogManager().getTerm(index) == request.getMeta().getLastIncludedTerm()) {
      return InstallSnapshotResponse.newBuilder()
          .setTerm(request.getTerm())
          .setSuccess(true)
          .build();
    }
    return super.handleInstallSnapshot(request, done);
  }

  @Override
  public Message handleRequestVoteRequest(RequestVoteRequest request) {
    Message response =
        super.handleRequestVoteRequest(VoteRequests.ignoreEntriesAfterRemoval(request, this));
    if (response instanceof RequestVoteResponse vote && vote.getGranted()) {
      votedTerm = vote.getTerm();
    }
    return response;
  }

  /**
   * SOFAJRaft's timer runs during the sync of a vote, so its pre-vote may overtake that vote. The
   * election that followed would depose the winner. So would one for a pre-vote that is granted
   * after this node has heard from a leader.
   */
  @Override
  public void handlePreVoteResponse(PeerId peerId, long term, RequestVoteResponse response) {
    if ((term != votedTerm && getLeaderId() == null) || !response.getGranted()) {
      super.handlePreVoteResponse(peerId, term, response);
    }
  }

  /**
   * SOFAJRaft would first wait for the log's sync. A new leader with a slow disk would then miss
   * the responses to its heartbeats, and step down. It also refuses every candidate outside this
   * node's configuration. One with a newer log may have joined in an entry that this node lacks,
   * and may be the only voter that can be elected.
   */
  @Override
  public Message handlePreVoteRequest(RequestVoteRequest request) {
    readLock.lock();
    try {
      boolean hasRecentContact =
          Utils.monotonicMs() - (long) LEADER_TIME.getVolatile(this)
              < getOptions().getElectionTimeoutMs();
      int logOrder =
          VoteRequests.getLastEntry(VoteRequests.ignoreEntriesAfterRemoval(request, this))
              .compareTo(getLogManager().getLastLogId(false));
      boolean isEligible =
          readConfiguration().contains(PeerId.parsePeer(request.getServerId()))
              ? logOrder >= 0 && (getLeaderId() == null || !hasRecentContact)
              : logOrder > 0 && !hasRecentContact;
      return RequestVoteResponse.newBuilder()
          .setTerm(readTerm())
          .setGranted(isEligible && !isLeader(false) && request.getTerm() >= readTerm())
          .build();
    } finally {
      readLock.unlock();
    }
  }

  /** Makes a follower that is a voter ask for pre-votes. */
  public void startPreVote() {
    votedTerm = NO_TERM;
    expireLeader();
    invokeMethod(this, HANDLE_ELECTION_TIMEOUT);
  }

  /** Makes a candidate give up its election and ask for pre-votes again. */
  public void restartElection() {
    invokeMethod(this, HANDLE_VOTE_TIMEOUT);
  }

  private Set<Integer> listEarlierVoters() {
    return listEarlierConfigurations().stream()
        .flatMap(configuration -> configuration.listPeers().stream())
        .map(peer -> Peers.toNodeId(peer.getEndpoint()))
        .collect(Collectors.toSet());
  }

  /** Returns the configurations whose replacement this node has not applied, newest first. */
  List<ConfigurationEntry> listEarlierConfigurations() {
    List<ConfigurationEntry> configurations = new ArrayList<>();
    try {
      long index = readConfiguration().getId().getIndex();
      while (index > getFsmCaller().getLastAppliedIndex()) {
        configurations.add(getLogManager().getConfiguration(index - 1));
        index = Math.min(index - 1, configurations.getLast().getId().getIndex());
      }
    } catch (IllegalArgumentException _) {
      // A snapshot has replaced the log meanwhile.
    }
    return configurations;
  }

  /** Returns the last configuration in the log. */
  public ConfigurationEntry readConfiguration() {
    readLock.lock();
    try {
      return (ConfigurationEntry) CONFIGURATION.get(this);
    } finally {
      readLock.unlock();
    }
  }

  private long readTerm() {
    return (long) TERM.get(this);
  }

  private BallotBox readBallotBox() {
    return (BallotBox) BALLOT_BOX.get(this);
  }

  /** Counts the leader's own copy of entries once it is on disk. */
  private final class LeaderWrite extends LogManager.StableClosure {
    LeaderWrite(List<LogEntry> entries) {
      super(entries);
    }

    @Override
    public void run(Status status) {
      if (status.isOk()) {
        readBallotBox().commitAt(firstLogIndex, firstLogIndex + nEntries - 1, getServerId());
      }
    }
  }
}
