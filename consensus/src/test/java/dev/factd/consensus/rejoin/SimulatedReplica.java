package dev.factd.consensus.rejoin;

import dev.factd.consensus.CommittedMembers;
import dev.factd.consensus.LogPosition;
import dev.factd.consensus.Members;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** One run of a minimal Raft replica behind a real {@link Rejoin}. A leader sends its whole log. */
final class SimulatedReplica implements Rejoin.Host {
  static final int NO_VOTE = -1;

  record Entry(long term, long uniqueId) {}

  record DiskImage(long term, int votedFor, List<Entry> log) {
    static final DiskImage EMPTY = new DiskImage(0, NO_VOTE, List.of());
  }

  record VoteRequest(long term, LogPosition lastEntry) {}

  record VoteResponse(long term, boolean isGranted) {}

  record AppendRequest(long term, List<Entry> log, int commitIndex) {}

  record AppendResponse(long term, int matchIndex) {}

  private enum Role {
    FOLLOWER,
    CANDIDATE,
    LEADER
  }

  final Rejoin rejoin;
  final Set<Integer> peersWithoutIncarnation = new HashSet<>();
  long fenceCount;
  private final int nodeId;
  private final RejoinSimulation simulation;
  private final Defect defect;
  private final int commitCountAtStart;
  private final Set<Integer> votes = new HashSet<>();
  private final Map<Integer, Integer> matchIndexes = new HashMap<>();

  private long term;
  private int votedFor;
  private List<Entry> log;
  private Role role = Role.FOLLOWER;
  private int commitIndex;
  private boolean isCaughtUp;

  SimulatedReplica(int nodeId, DiskImage disk, RejoinSimulation simulation) {
    this.nodeId = nodeId;
    this.simulation = simulation;
    defect = simulation.defect;
    term = disk.term;
    votedFor = disk.votedFor;
    log = disk.log;
    commitCountAtStart = simulation.committedEntries.size();

    rejoin =
        new Rejoin(
            nodeId,
            CommittedMembers.createFounding(simulation.members),
            RecoveryOverride.NONE,
            simulation.random.nextLong(),
            this);
    if (defect == Defect.TRUSTS_DISK) {
      rejoin.trustDisk();
    }
  }

  DiskImage readDisk() {
    return new DiskImage(term, votedFor, log);
  }

  boolean isLeader() {
    return role == Role.LEADER;
  }

  boolean isCaughtUp() {
    return isCaughtUp;
  }

  void startElection() {
    if (!isLeader()
        && simulation.members.voters().contains(nodeId)
        && (rejoin.isRestored() || defect == Defect.CAMPAIGNS_EARLY)) {
      term++;
      votedFor = nodeId;
      role = Role.CANDIDATE;
      votes.clear();
      for (int voter : simulation.members.voters()) {
        simulation.sendMessage(nodeId, voter, new VoteRequest(term, getPosition(log.size())));
      }
      countVote(nodeId);
    }
  }

  void appendEntry() {
    if (isLeader()) {
      List<Entry> longerLog = new ArrayList<>(log);
      longerLog.add(new Entry(term, simulation.random.nextLong()));
      log = longerLog;
      for (int member = 0; member < simulation.getNodeCount(); member++) {
        simulation.sendMessage(nodeId, member, new AppendRequest(term, log, commitIndex));
      }
      countAcknowledgement(nodeId, log.size());
    }
  }

  void handleMessage(int senderId, Object message) {
    switch (message) {
      case PositionQuery query ->
          simulation.sendMessage(
              nodeId,
              senderId,
              rejoin.answerQuery(
                  defect == Defect.IGNORES_FENCES
                      ? new PositionQuery(query.id(), Set.of())
                      : query));
      case PositionReply reply -> rejoin.onReply(senderId, applyDefect(reply));
      case VoteRequest request -> handleVoteRequest(senderId, request);
      case AppendRequest request -> handleAppendRequest(senderId, request);
      case VoteResponse response -> {
        adoptTerm(response.term);
        if (role == Role.CANDIDATE && response.term == term && response.isGranted) {
          countVote(senderId);
        }
      }
      case AppendResponse response -> {
        adoptTerm(response.term);
        if (isLeader() && response.term == term) {
          countAcknowledgement(senderId, response.matchIndex);
        }
      }
      default -> throw new IllegalArgumentException(message.toString());
    }
  }

  private PositionReply applyDefect(PositionReply reply) {
    ReplicaState state = reply.state();
    return new PositionReply(
        reply.queryId(),
        defect == Defect.FORGETS_TERM
            ? new ReplicaState(
                0, state.isLeaderOrCandidate(), state.lastEntry(), state.membership(), Set.of())
            : state,
        reply.isEmpty(),
        reply.isRestored() || defect == Defect.COUNTS_UNRESTORED_REPLIES,
        reply.isLogOlder(),
        reply.awaitsAdmission(),
        reply.fencedNodes(),
        reply.committed());
  }

  private void handleVoteRequest(int candidateId, VoteRequest request) {
    LogPosition claimedEntry =
        defect == Defect.VOTES_FOR_ANY_LOG ? new LogPosition(Long.MAX_VALUE, 0) : request.lastEntry;
    boolean isGranted = false;
    if (rejoin.mayVote(candidateId, request.term, claimedEntry)) {
      adoptTerm(request.term);
      isGranted =
          request.term == term
              && votedFor == NO_VOTE
              && request.lastEntry.isAtLeast(getPosition(log.size()));
      votedFor = isGranted ? candidateId : votedFor;
    }
    simulation.sendMessage(nodeId, candidateId, new VoteResponse(term, isGranted));
  }

  private void handleAppendRequest(int leaderId, AppendRequest request) {
    if (!rejoin.admitLeader(leaderId, request.term, request.commitIndex)) {
      return;
    }
    adoptTerm(request.term);
    if (request.term < term) {
      simulation.sendMessage(nodeId, leaderId, new AppendResponse(term, 0));
      return;
    }
    role = Role.FOLLOWER;
    int size = request.log.size();
    if (size > log.size() || !log.get(size - 1).equals(request.log.getLast())) {
      log = request.log;
    }
    commitIndex = Math.max(commitIndex, request.commitIndex);
    if (!isCaughtUp && getPosition(commitIndex).isAtLeast(rejoin.getCatchUpTarget())) {
      markCaughtUp();
    }
    simulation.sendMessage(nodeId, leaderId, new AppendResponse(term, size));
  }

  private void countVote(int voter) {
    votes.add(voter);
    if (votes.size() >= simulation.getMajority()) {
      role = Role.LEADER;
      matchIndexes.clear();
      simulation.recordElection(term, log);
      appendEntry();
    }
  }

  private void countAcknowledgement(int senderId, int matchIndex) {
    if (simulation.members.voters().contains(senderId)) {
      matchIndexes.merge(senderId, matchIndex, Math::max);
    }
    long copyCount = matchIndexes.values().stream().filter(index -> index >= matchIndex).count();
    if (matchIndex > commitIndex
        && copyCount >= simulation.getMajority()
        && log.get(matchIndex - 1).term == term) {
      commitIndex = matchIndex;
      simulation.recordCommit(term, log.subList(0, matchIndex));
      markCaughtUp();
    }
  }

  private void markCaughtUp() {
    RejoinSimulation.checkInvariant(
        isCaughtUp || commitIndex >= commitCountAtStart,
        "a replica that has caught up has applied all that was committed before its start");
    isCaughtUp = true;
  }

  private LogPosition getPosition(int index) {
    return index == 0 || index > log.size()
        ? LogPosition.EMPTY
        : new LogPosition(log.get(index - 1).term, index);
  }

  @Override
  public ReplicaState readState() {
    return new ReplicaState(
        term,
        role != Role.FOLLOWER,
        getPosition(log.size()),
        new Membership(simulation.members, List.of()),
        Set.of());
  }

  @Override
  public void adoptTerm(long newTerm) {
    if (newTerm > term) {
      term = newTerm;
      votedFor = NO_VOTE;
      role = Role.FOLLOWER;
    }
  }

  @Override
  public boolean isIncarnationStoredBy(int peerId) {
    return !peersWithoutIncarnation.contains(peerId);
  }

  @Override
  public long getFenceCount() {
    return fenceCount;
  }

  @Override
  public void forceMembers(Members members) {
    throw new UnsupportedOperationException("The simulation uses no override");
  }

  @Override
  public void sendQuery(int receiverId, PositionQuery query) {
    simulation.sendMessage(nodeId, receiverId, query);
  }
}
