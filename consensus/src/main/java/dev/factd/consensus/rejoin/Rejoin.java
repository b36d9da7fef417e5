package dev.factd.consensus.rejoin;

import dev.factd.consensus.CommittedMembers;
import dev.factd.consensus.ConsensusGroup;
import dev.factd.consensus.LogPosition;
import dev.factd.consensus.Members;
import dev.factd.consensus.Quorum;
import dev.factd.consensus.RecoveryEpoch;
import dev.factd.consensus.Takeover;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a restarted replica may do, given that its disk may be old or empty. One thread
 * makes all calls; the class has no I/O, thread or clock. See journal/rejoin.md and
 * journal/identity.md.
 *
 * <ol>
 *   <li>The replica refuses all Raft requests until two consecutive {@link QueryRound query rounds}
 *       have enough replies. These give the <i>lower bound</i>: a term and a log position that
 *       cover every vote and acknowledgement that it may have forgotten.
 *   <li>It adopts that term and accepts entries. It votes only in later terms, and only for logs
 *       that reach the lower bound.
 *   <li>It is <i>restored</i>, and may campaign, once its own log reaches the lower bound.
 *   <li>It has caught up once it has applied {@link #getCatchUpTarget}.
 * </ol>
 *
 * <p>A voter that does not reply may hold a forgotten vote or acknowledgement, and complete a
 * majority with it later. So those that reply <i>fence</i> it: they refuse its requests until it
 * reports its state, and end its term if it is then a leader or a candidate. They also fence a
 * removed voter that a lagging log still names, or whose removal may be uncommitted.
 *
 * <p>Voters must change through a joint configuration. Otherwise a majority of the new voters could
 * commit a change that no reply of the old ones reveals.
 *
 * <p>Every founding voter stores a term before the group elects its first leader. From then on, a
 * voter with empty storage has lost its data, and a majority of such voters never forms a quorum.
 * Only voters that have run since the group was created go on without a silent one.
 *
 * <p>A new data directory may have the id of a removed node, so it is no voter that has merely lost
 * its disk. Until it is restored, it completes no round unless restored voters confirm the members.
 *
 * <p>A replica that has left the group is deleted, and may be opened again. It then no longer has
 * the entries that replaced its old configuration. So a replica whose log is older than the members
 * that it was opened with reports those members and their position instead of its own.
 *
 * <p>A later round lowers the bound if its only holder has lost its disk, but never below that
 * position or a {@link KnownCommit}. The group then stops until a disk returns or an operator acts.
 */
public final class Rejoin {
  /**
   * The ticks after which a query round tries to fence the voters that have not replied. Two round
   * trips are added to it.
   */
  static final int ROUND_TIMEOUT_TICKS = 10;

  /** The ticks for which a replica with a trusted disk collects replies. */
  static final int TRUST_TIMEOUT_TICKS = 40;

  /**
   * The ticks for which the voters of a new group wait for each other. One that is left out looks
   * as if it had lost its disk, so it should be about to be demoted.
   */
  static final int FOUNDING_TIMEOUT_TICKS = 120;

  private static final String LOST_ENTRIES_DESCRIPTION =
      "most replicas lack log entries that the layout names or a leader has announced; put their current disks back, or see --force-members";

  /** Only makes a node send a message, which tells whether it has stored this incarnation. */
  private static final PositionQuery PROBE = new PositionQuery(Long.MIN_VALUE, Set.of());

  /** The replica and its network. No method calls back into {@link Rejoin}. */
  public interface Host {
    ReplicaState readState();

    /** Returns the newest commit that this process has made or that a leader has announced. */
    default LogPosition getCommittedPosition() {
      return LogPosition.EMPTY;
    }

    /** Raises the replica's term to {@code term}, as a follower, if it is lower. */
    void adoptTerm(long term);

    /** Replaces the replica's configuration, outside the log. */
    void forceMembers(Members members);

    /** Sends a query, which may be lost, delayed or duplicated. */
    void sendQuery(int nodeId, PositionQuery query);

    /** Returns whether {@code nodeId} has durably fenced all earlier processes of this node. */
    default boolean isIncarnationStoredBy(int nodeId) {
      return true;
    }

    /** Returns a number that grows whenever this node learns that a process has been replaced. */
    default long getFenceCount() {
      return 0;
    }

    /** This process is about to count, so it must never again outrank one that replaces it. */
    default void finalizeIncarnation() {}

    /** Returns the longest round trip to one of {@code nodeIds}, or 0 if none is known. */
    default int getRoundTripTicks(Set<Integer> nodeIds) {
      return 0;
    }
  }

  /** Only a round that suffices for {@code membership} too may lower {@code position}. */
  private record RecoveryLowerBound(long term, LogPosition position, Membership membership) {}

  /** A reason why the voters' replies do not suffice, and the nodes to query besides them. */
  private record Wait(String description, Set<Integer> nodeIds) {}

  private final int nodeId;
  private final CommittedMembers knownMembers;
  private final Host host;
  private final Set<Integer> contacts = new TreeSet<>();
  private final Set<Integer> emptyNodes = new TreeSet<>();
  private final KnownCommit knownCommit = new KnownCommit();

  /** For each fenced node, the id of the query whose reply lifts the fence. */
  private final Map<Integer, Long> fences = new TreeMap<>();

  private RecoveryOverride override;
  private Takeover takeover;
  private long recoveryTerm;
  private long nextQueryId;
  private long tickCount;
  private QueryRound round;
  private int roundTickCount;
  private @Nullable QueryRound previousRound;

  /** The state with the most recent log since the last lower bound. Its voters must reply. */
  private ReplicaState newestState;

  private @Nullable RecoveryLowerBound lowerBound;
  private boolean isEmpty;
  private boolean isRestored;
  private boolean isNewGroup;

  /** Whether most of {@code knownMembers} lack the entry that they committed, so a disk is old. */
  private boolean isKnownEntryLost;

  /** A committed entry that no voter's log had in the last complete round. */
  private @Nullable LogPosition lostCommit;

  private @Nullable LogPosition firstLeaderPosition;

  /** From the last complete round. Other voters may restart after the lower bound is set. */
  private @Nullable Wait lastAdmissionWait;

  /**
   * Creates the state of a replica that has just loaded its disk.
   *
   * @param firstQueryId a random number
   */
  public Rejoin(
      int nodeId,
      CommittedMembers knownMembers,
      RecoveryOverride override,
      long firstQueryId,
      Host host) {
    this.nodeId = nodeId;
    this.knownMembers = knownMembers;
    this.host = host;
    takeover = knownMembers.takeover();
    nextQueryId = firstQueryId;
    isEmpty = host.readState().isEmpty();
    this.override =
        !isEmpty || override.appliesToEmptyReplica(knownMembers) ? override : RecoveryOverride.NONE;
    newestState = readKnownState();
    if (this.override.isActive() || override.isEpochRequired()) {
      recoveryTerm =
          RecoveryEpoch.chooseTerm(
              override.clockMicros(), newestState.term(), newestState.lastEntry().index());
    }
    // An empty replica adopts the term only with its lower bound, so that it counts as empty.
    if (this.override.isActive() && !isEmpty) {
      host.adoptTerm(recoveryTerm);
    }
    contacts.addAll(knownMembers.members().voters());
    // If the change has committed, the old voters that know of it may delete their replicas.
    contacts.addAll(knownMembers.targetVoters());
    contacts.addAll(listParticipants());
    round =
        new QueryRound(nodeId, new PositionQuery(nextQueryId++, Set.of()), host.getFenceCount());
  }

  /** Takes the disk as current, because this process has written it. */
  public void trustDisk() {
    setLowerBound(newestState.membership());
  }

  /** Declares that the group is newer than this process, so this replica has forgotten nothing. */
  public void markNewGroup() {
    isNewGroup = knownMembers.isFoundingVoter(nodeId) && !override.isActive();
  }

  /** Records that {@code node} runs on a new data directory. A learner then counts as a reply. */
  public void recordEmptyNode(int node) {
    emptyNodes.add(node);
  }

  /** See {@link ConsensusGroup#trustDisk}. Returns whether this call has started to trust it. */
  public boolean trustDiskIfWaiting(long term, boolean isEpochRequired) {
    if (lowerBound != null && isEpochRequired) {
      host.adoptTerm(term);
    }
    if (lowerBound != null || isEmpty || override.isActive() || tickCount < TRUST_TIMEOUT_TICKS) {
      return false;
    }
    override = new RecoveryOverride(true, Set.of(), term);
    recoveryTerm =
        RecoveryEpoch.chooseTerm(term, newestState.term(), newestState.lastEntry().index());
    host.adoptTerm(recoveryTerm);
    tickCount = 0;
    return true;
  }

  /** See {@link ConsensusGroup#findAwaitedQuorum}. */
  public @Nullable Quorum findAwaitedQuorum() {
    return lowerBound != null || isEmpty || isForced()
        ? null
        : new Quorum(newestState.membership().listVoterSets());
  }

  /** Replaces the record of {@code knownMembers} with a newer one. */
  public void updateTakeover(Takeover next) {
    takeover = next;
  }

  /** Advances timeouts and repeats queries. Call it at the start, and then at a fixed interval. */
  public void onTick() {
    fences.forEach((node, queryId) -> host.sendQuery(node, new PositionQuery(queryId, Set.of())));
    if (isRestored()) {
      return;
    }
    if (++tickCount >= TRUST_TIMEOUT_TICKS
        && override.isDiskTrusted()
        && lowerBound == null
        && listSilentSources().isEmpty()) {
      setLowerBound(newestState.membership(), round);
    } else if (tickCount >= FOUNDING_TIMEOUT_TICKS && isNewGroup && lowerBound == null) {
      host.adoptTerm(1);
      setLowerBound(newestState.membership(), round);
    } else if (++roundTickCount >= getRoundTimeoutTicks() && !isForced()) {
      handleRoundTimeout();
    }
    sendQueries();
    evaluateRound();
  }

  public PositionReply answerQuery(PositionQuery query) {
    query.nodesToFence().forEach(this::fenceNode);
    return new PositionReply(
        query.id(),
        readKnownState(),
        isEmpty,
        isRestored(),
        isLogOlder(),
        awaitsAdmission(),
        Set.copyOf(fences.keySet()),
        findRequiredCommit(host.readState().term()));
  }

  public void onReply(int senderId, PositionReply reply) {
    ReplicaState state = reply.state();
    if (fences.remove(senderId, reply.queryId())) {
      if (state.isLeaderOrCandidate()) {
        host.adoptTerm(state.term() + 1);
      }
    } else if (reply.queryId() == round.getQuery().id() && !isRestored()) {
      if (lowerBound == null) {
        // This replica may have forgotten the same fences. Copying them in later rounds too would
        // let replicas pass a fence back and forth for ever.
        reply.fencedNodes().forEach(this::fenceNode);
      }
      round.getReplies().put(senderId, reply);
      isKnownEntryLost |=
          round.hasMatchingMajority(
              knownMembers.members().voters(), isLogOlder(), this::lacksKnownEntry);
      // At the same position, a real log shows a demotion that knownMembers does not.
      int order = state.lastEntry().compareTo(newestState.lastEntry());
      // Survivors continue from a real log, and not from the position of the known members.
      boolean isUsable = !(isForced() && reply.isLogOlder());
      if (isUsable && (order > 0 || (order == 0 && reply.isRestored()))) {
        if (!state.membership().equals(newestState.membership())) {
          previousRound = null;
        }
        newestState = state;
      }
      if (newestState.membership().listAllVoters().contains(senderId)) {
        knownCommit.recordCommit(reply.committed());
      }
      evaluateRound();
    }
  }

  /** Returns whether Raft may handle entries, a heartbeat or a snapshot from {@code leaderId}. */
  public boolean admitLeader(int leaderId, long term, long commitIndex) {
    if (lowerBound == null) {
      // The leader may have joined after this disk was written.
      contacts.add(leaderId);
      return false;
    }
    if (fences.containsKey(leaderId)) {
      return false;
    }
    if (firstLeaderPosition == null && term >= lowerBound.term()) {
      // The message may be delayed, and its sender may since have lost committed entries that only
      // this log has. The lower bound covers only the logs of the others.
      firstLeaderPosition =
          LogPosition.max(new LogPosition(term, commitIndex), host.readState().lastEntry());
    }
    return true;
  }

  /**
   * Records that the replica acknowledges {@code entry} without storing it. As after a lost disk,
   * it then supports no log that lacks the entry, not even its own.
   */
  public void raiseLowerBound(LogPosition entry) {
    RecoveryLowerBound previous = Objects.requireNonNull(lowerBound);
    lowerBound =
        new RecoveryLowerBound(
            previous.term(),
            LogPosition.max(previous.position(), entry),
            host.readState().membership());
    isRestored = false;
    if (isForced()) {
      // Only ordinary rounds lower the bound again, if no log keeps the entry.
      override = RecoveryOverride.NONE;
    }
    newestState = readKnownState();
    startRound(null, Set.of());
  }

  /** Returns whether Raft may consider a request for a vote, or a pre-vote, in {@code term}. */
  public boolean mayVote(int candidateId, long term, LogPosition candidateLastEntry) {
    if (lowerBound == null) {
      // The candidate may have joined after this disk was written.
      contacts.add(candidateId);
      return false;
    }
    return !fences.containsKey(candidateId)
        && term > lowerBound.term()
        && (isRestored || candidateLastEntry.isAtLeast(lowerBound.position()));
  }

  /** Returns whether the log has reached the lower bound, so that the replica may campaign. */
  public boolean isRestored() {
    if (!isRestored && lowerBound != null) {
      isRestored = host.readState().lastEntry().isAtLeast(lowerBound.position());
    }
    return isRestored;
  }

  /**
   * Returns the position that a follower must apply to have caught up, or null until it has heard
   * from a leader. A leader has caught up when it applies an entry of its own term.
   */
  public @Nullable LogPosition getCatchUpTarget() {
    return lowerBound == null || firstLeaderPosition == null
        ? null
        : LogPosition.max(lowerBound.position(), firstLeaderPosition);
  }

  /** Describes what a replica that has not caught up waits for. */
  public String describeWait() {
    if (lowerBound != null) {
      if (lastAdmissionWait != null && awaitsAdmission()) {
        return lastAdmissionWait.description();
      }
      if (lostCommit != null && !isRestored()) {
        return "no voter has the acknowledged entry "
            + lostCommit.index()
            + ": "
            + LOST_ENTRIES_DESCRIPTION;
      }
      LogPosition target = getCatchUpTarget();
      if (target != null) {
        return "catching up to log index " + target.index();
      }
      return "waiting for a leader among nodes "
          + host.readState().membership().listAllVoters()
          + (isKnownEntryLost && isLogOlder()
              ? "; " + LOST_ENTRIES_DESCRIPTION
              : describeMissingMajority());
    }
    if (isForced() && listAwaitedParticipants().isEmpty() && isLogLost()) {
      return "no node that --force-members lists has a log, but the group had one; put a disk back, restore a backup, or for a shard see --accept-loss";
    }
    if (isForced()) {
      return "waiting for the log positions of nodes "
          + listAwaitedParticipants()
          + ", which --force-members lists; start them with the same list, or correct the list on all nodes";
    }
    return findRoundWait().description();
  }

  /** A log that is known to lack an entry waits for that entry too, so it has no such wait. */
  public PeerWait findPeerWait() {
    ReplicaState state = host.readState();
    if (lowerBound != null) {
      return isRestored() && state.lastEntry().isAtLeast(findRequiredCommit(state.term()))
          ? new PeerWait(Set.of(), state.membership().listAllVoters())
          : PeerWait.NONE;
    }
    if (isLogOlder() || !state.lastEntry().isAtLeast(findRequiredCommit(newestState.term()))) {
      return PeerWait.NONE;
    }
    if (isForced()) {
      return new PeerWait(listAwaitedParticipants(), Set.of());
    }
    return matchesRunningVoters(state)
        ? new PeerWait(round.listSilentNodes(findRoundWait().nodeIds()), Set.of())
        : PeerWait.NONE;
  }

  /**
   * This disk may be an old copy, and a restarted voter no longer knows which of its entries are
   * committed. So another voter must have replied, and none with a newer log.
   */
  private boolean matchesRunningVoters(ReplicaState state) {
    Set<Integer> voters = newestState.membership().listAllVoters();
    return state.lastEntry().isAtLeast(newestState.lastEntry())
        && (voters.equals(Set.of(nodeId)) || voters.stream().anyMatch(round::hasNonEmptyReply));
  }

  private Wait findRoundWait() {
    Set<Integer> silentVoters = round.listSilentNodes(newestState.membership().listAllVoters());
    Wait wait = round.isSufficient(newestState.membership(), silentVoters) ? findWait() : null;
    return wait != null ? wait : new Wait(describeSilentNodes(silentVoters), silentVoters);
  }

  private LogPosition findRequiredCommit(long term) {
    knownCommit.recordCommit(host.getCommittedPosition());
    return override.isActive() ? LogPosition.EMPTY : knownCommit.getRequiredPosition(term);
  }

  private static String describeSilentNodes(Set<Integer> nodeIds) {
    return "waiting for the log positions of nodes "
        + nodeIds
        + ", because this disk may be out of date; start them, or see --trust-disk and --force-members; 'factd node trust-disks' does the former without a restart";
  }

  /** A trusted disk from the middle of a move may list voters that have deleted their replicas. */
  private String describeMissingMajority() {
    for (var voters : host.readState().membership().listVoterSets()) {
      Set<Integer> silentVoters = round.listSilentNodes(voters);
      if (override.isDiskTrusted() && 2 * silentVoters.size() >= Math.max(1, voters.size())) {
        return "; nodes "
            + silentVoters
            + " have reported no replica; start them, or see --force-members";
      }
    }
    return "";
  }

  /**
   * Returns the replica's state, with the log of {@code knownMembers} if its own is older. The term
   * is at least theirs, so a log that survivors continue is newer than {@code knownMembers}.
   */
  private ReplicaState readKnownState() {
    ReplicaState state = host.readState();
    boolean isLogOlder = !state.lastEntry().isAtLeast(getKnownPosition());
    return new ReplicaState(
        Math.max(state.term(), knownMembers.position().term()),
        state.isLeaderOrCandidate(),
        isLogOlder ? knownMembers.position() : state.lastEntry(),
        isLogOlder ? new Membership(knownMembers.members(), List.of()) : state.membership(),
        isLogOlder ? Set.of() : state.earlierVoters());
  }

  private boolean isLogOlder() {
    return !host.readState().lastEntry().isAtLeast(getKnownPosition());
  }

  private boolean lacksKnownEntry(PositionReply reply) {
    int order = reply.state().lastEntry().compareTo(knownMembers.position());
    return order < 0 || (order == 0 && reply.isLogOlder());
  }

  /** Returns whether this log counts as current, although it is older than {@code knownMembers}. */
  private boolean isOlderLogTrusted() {
    return override.isDiskTrusted()
        && isKnownEntryLost
        && isLogOlder()
        && !host.readState().lastEntry().equals(LogPosition.EMPTY);
  }

  /** Survivors must go on with the best log that they have, even if it lacks committed entries. */
  private LogPosition getKnownPosition() {
    return isForced() ? LogPosition.EMPTY : knownMembers.position();
  }

  private boolean isForced() {
    return listParticipants().contains(nodeId);
  }

  private Set<Integer> listParticipants() {
    return ForcedMembers.listParticipants(knownMembers, override.survivors());
  }

  private void fenceNode(int node) {
    if (node != nodeId) {
      fences.put(node, nextQueryId++);
    }
  }

  /** A timeout may discard the round, so one below the round trip would discard every reply. */
  private int getRoundTimeoutTicks() {
    return ROUND_TIMEOUT_TICKS + 2 * host.getRoundTripTicks(contacts);
  }

  private void handleRoundTimeout() {
    Set<Integer> silentVoters = round.listSilentNodes(newestState.membership().listAllVoters());
    if (lowerBound == null && round.isSufficient(newestState.membership(), silentVoters)) {
      startRound(null, silentVoters);
    } else if (!round.getQuery().nodesToFence().isEmpty()) {
      startRound(null, Set.of());
    } else if (lowerBound != null && isOlderLogTrusted()) {
      // The other voters may have started after the trust timeout.
      setLowerBound(newestState.membership(), round);
    }
  }

  private void startRound(@Nullable QueryRound completedRound, Set<Integer> nodesToFence) {
    previousRound = completedRound;
    round =
        new QueryRound(
            nodeId, new PositionQuery(nextQueryId++, nodesToFence), host.getFenceCount());
    roundTickCount = 0;
  }

  private void sendQueries() {
    contacts.addAll(newestState.membership().listAllVoters());
    for (int contact : contacts) {
      // After the timeout, a newer reply may show that the silent voters have been removed.
      if (contact != nodeId
          && (!round.hasRestoredReply(contact) || roundTickCount > getRoundTimeoutTicks())) {
        // A trusted disk counts even without replies, and each one that it gets may save entries.
        boolean mayCount = host.isIncarnationStoredBy(contact) || override.isDiskTrusted();
        host.sendQuery(contact, mayCount ? round.getQuery() : PROBE);
      }
    }
  }

  private void evaluateRound() {
    if (isForced()) {
      evaluateForcedRound();
      return;
    }
    Set<Integer> nodesToFence = round.getQuery().nodesToFence();
    if (!round.isSufficient(newestState.membership(), nodesToFence)
        || (lowerBound != null && !round.isSufficient(lowerBound.membership(), nodesToFence))) {
      return;
    }
    if (isEmpty && isFounding() && findEmptyMajorityWait() == null) {
      host.adoptTerm(1);
      isEmpty = false;
    }
    lastAdmissionWait = findAdmissionWait();
    Wait wait = lowerBound == null ? findWait() : null;
    Set<Integer> requiredFences = new TreeSet<>(nodesToFence);
    if (wait != null) {
      if (contacts.addAll(wait.nodeIds())) {
        sendQueries();
      }
    } else if (lowerBound == null && requiredFences.addAll(round.listOutgoingVoters(newestState))) {
      startRound(null, requiredFences);
      sendQueries();
    } else if (previousRound != null && previousRound.getFenceCount() == host.getFenceCount()) {
      setLowerBound(newestState.membership(), previousRound, round);
      // Rounds go on until the log reaches the lower bound: its only holder may lose its disk.
      newestState = readKnownState();
      startRound(null, Set.of());
    } else {
      // Replies are not simultaneous. A second round sees what moved between their senders.
      // Rounds during which a process was fenced are repeated, because it may have replied.
      startRound(round, nodesToFence);
      sendQueries();
      evaluateRound();
    }
  }

  private void evaluateForcedRound() {
    if (newestState.lastEntry().index() >= recoveryTerm) {
      // The other survivors have started the epoch, and may have added members since.
      override = RecoveryOverride.NONE;
    } else if (lowerBound == null && listAwaitedParticipants().isEmpty() && !isLogLost()) {
      NavigableMap<Integer, LogPosition> lastEntries = new TreeMap<>();
      Set<Integer> unforcedIds = new TreeSet<>();
      for (Map.Entry<Integer, PositionReply> entry : round.getReplies().entrySet()) {
        boolean isUnforced = entry.getValue().isLogOlder();
        lastEntries.put(
            entry.getKey(), isUnforced ? LogPosition.EMPTY : entry.getValue().state().lastEntry());
        if (isUnforced) {
          unforcedIds.add(entry.getKey());
        }
      }
      lastEntries.put(nodeId, host.readState().lastEntry());
      lastEntries.keySet().retainAll(listParticipants());
      Members members =
          ForcedMembers.chooseMembers(newestState.membership(), lastEntries, unforcedIds);
      setLowerBound(new Membership(members, List.of()), round);
      host.forceMembers(members);
    }
  }

  /**
   * Returns the silent participants, and those that are not forced and so report a position that no
   * real log reaches. As the lower bound, it would prevent every election.
   */
  private Set<Integer> listAwaitedParticipants() {
    Set<Integer> awaitedIds = round.listSilentNodes(listParticipants());
    for (int participantId : listParticipants()) {
      PositionReply reply = round.getReplies().get(participantId);
      if (reply != null && !newestState.lastEntry().isAtLeast(reply.state().lastEntry())) {
        awaitedIds.add(participantId);
      }
    }
    return awaitedIds;
  }

  /** Returns whether a forced round has found no entry of a group that has committed some. */
  private boolean isLogLost() {
    return isFounding() && !knownMembers.position().equals(LogPosition.EMPTY);
  }

  /** Returns what the first lower bound waits for besides the voters' replies, or null. */
  private @Nullable Wait findWait() {
    Wait emptyMajorityWait = findEmptyMajorityWait();
    if (emptyMajorityWait != null) {
      return emptyMajorityWait;
    }
    Set<Integer> voters = newestState.membership().listAllVoters();
    if (voters.equals(Set.of(nodeId)) && knownMembers.replicaCount() > 1) {
      return new Wait(
          "this node is the only voter on its disk, which may be a copy from before other nodes were added; start those nodes, or start this one with --trust-disk",
          Set.of());
    }
    if (isFounding() && voters.stream().noneMatch(round::hasRestoredReply)) {
      voters.removeIf(id -> id == nodeId || round.hasNonEmptyReply(id));
      if (!voters.isEmpty()) {
        return new Wait("no replica that replied has a log; waiting for nodes " + voters, voters);
      }
    }
    Set<Integer> sourceIds = listSilentSources();
    if (!sourceIds.isEmpty()) {
      return new Wait(
          "waiting for nodes "
              + sourceIds
              + ", from which this shard is moving and which may have continued it; start them, or see --force-members",
          sourceIds);
    }
    if (override.isDiskTrusted() && newestState.membership().listAllVoters().size() == 1) {
      // On disks of different ages, the source and the destination of a move may each be the only
      // voter. Both would start an epoch, and the later one would discard the other's commits.
      Set<Integer> hostIds = new TreeSet<>(knownMembers.members().voters());
      hostIds.addAll(knownMembers.targetVoters());
      Set<Integer> silentHostIds = round.listSilentNodes(hostIds);
      if (!silentHostIds.isEmpty()) {
        return new Wait(describeSilentNodes(silentHostIds), silentHostIds);
      }
    }
    Wait takeoverWait = findTakeoverWait();
    if (takeoverWait != null) {
      return takeoverWait;
    }
    Wait admissionWait = findAdmissionWait();
    if (admissionWait != null) {
      return admissionWait;
    }
    Wait survivorWait = findSurvivorWait();
    if (survivorWait != null) {
      return survivorWait;
    }
    // Voters that are not restored may all have forgotten the change to the target voters. A new
    // voter has caught up before its promotion, so its log shows the change.
    Set<Integer> targets = round.listSilentNodes(knownMembers.targetVoters());
    targets.removeAll(knownMembers.members().voters());
    if (!targets.isEmpty()
        && knownMembers.members().voters().size() > 1
        && round.hasMatchingMajority(
            newestState.membership().members().voters(), true, reply -> !reply.isRestored())) {
      return new Wait(
          "most voters have restarted; waiting for the log positions of nodes "
              + targets
              + ", which may have become voters",
          targets);
    }
    return null;
  }

  /**
   * Returns the silent source of a move whose trusted destination is the only voter on its disk.
   * The source skips its own wait at the trust timeout, so the destination never does.
   */
  private Set<Integer> listSilentSources() {
    List<Integer> sourceIds = knownMembers.members().voters();
    return override.isDiskTrusted()
            && !sourceIds.contains(nodeId)
            && newestState.membership().listAllVoters().equals(Set.of(nodeId))
        ? round.listSilentNodes(sourceIds)
        : Set.of();
  }

  /** The failed voter has missed a takeover, and the survivor's disk may predate it. */
  private @Nullable Wait findTakeoverWait() {
    Set<Integer> nodeIds = new TreeSet<>();
    boolean isStableTermMissing = newestState.lastEntry().term() < takeover.stableTerm();
    if (isStableTermMissing) {
      nodeIds.addAll(contacts);
    } else if (takeover.isPending()) {
      nodeIds.add(takeover.partnerId());
    }
    Set<Integer> silentNodes = round.listSilentNodes(nodeIds);
    if (!silentNodes.isEmpty()) {
      return new Wait(describeSilentNodes(silentNodes), silentNodes);
    }
    return isStableTermMissing ? new Wait(LOST_ENTRIES_DESCRIPTION, Set.of()) : null;
  }

  /**
   * The lost directory and an old disk may have formed the majority that removed this node id. Only
   * restored voters can rule that out. See journal/bugs/r5-wiped-removed-node.md.
   */
  private @Nullable Wait findAdmissionWait() {
    Set<Integer> unadmittedIds = newestState.membership().listAllVoters();
    unadmittedIds.removeIf(id -> id == nodeId ? !awaitsAdmission() : !round.hasUnadmittedReply(id));
    if (unadmittedIds.isEmpty()
        || round.hasRestoredVoterInEveryMajority(newestState.membership())) {
      return null;
    }
    return new Wait(
        "no current majority can admit the new data directories of nodes "
            + unadmittedIds
            + ", because other voters have restarted; if those ids were never removed or dropped, start the nodes with new directories once with --trust-disk; otherwise stop them",
        Set.of());
  }

  private boolean awaitsAdmission() {
    return knownMembers.awaitsAdmission() && !isRestored();
  }

  /**
   * If no voter has kept running, the group may have been down, and an operator may have forced
   * other members to continue without the voters. So they wait for each demoted voter, and for half
   * of the other learners: waiting for all would let any dead node of a large cluster block them.
   */
  private @Nullable Wait findSurvivorWait() {
    Set<Integer> voters = newestState.membership().listAllVoters();
    if (!knownMembers.awaitsLearners()
        || knownMembers.replicaCount() == 1
        || isFounding()
        || voters.stream().anyMatch(round::hasRestoredReply)) {
      return null;
    }
    Set<Integer> demotedVoters = new TreeSet<>();
    if (voters.size() < knownMembers.replicaCount()) {
      demotedVoters.addAll(knownMembers.members().voters());
      demotedVoters.removeAll(voters);
    }
    Set<Integer> silentNodes = round.listSilentNodes(demotedVoters);
    if (!silentNodes.isEmpty()) {
      return new Wait(
          "all voters have restarted; waiting for the demoted nodes "
              + silentNodes
              + ", which may have continued the cluster with --force-members; start them, with --trust-disk if they have lost their disks, or see --trust-disk for nodes that are gone",
          silentNodes);
    }
    Set<Integer> learners = new TreeSet<>(newestState.membership().members().learners());
    learners.removeAll(demotedVoters);
    // A log of an earlier release, or one that a recovery has shortened, may list a removed node.
    knownMembers.removedNodes().forEach(learners::remove);
    silentNodes = round.listSilentNodes(learners);
    silentNodes.removeAll(emptyNodes);
    int missingCount = silentNodes.size() - learners.size() / 2;
    return missingCount <= 0
        ? null
        : new Wait(
            "all voters have restarted; waiting for "
                + missingCount
                + " of the nodes "
                + silentNodes
                + ", which may have continued the cluster with --force-members; start them, or see --trust-disk for nodes that are gone",
            silentNodes);
  }

  /** Empty voters that form a majority may only found a group, and only if no learner has a log. */
  private @Nullable Wait findEmptyMajorityWait() {
    if (newestState.membership().listVoterSets().stream()
        .noneMatch(voters -> round.hasMatchingMajority(voters, isEmpty, PositionReply::isEmpty))) {
      return null;
    }
    Set<Integer> learners = round.listSilentNodes(newestState.membership().members().learners());
    if (!learners.isEmpty()) {
      return new Wait(
          "most voters have an empty disk; waiting for nodes "
              + learners
              + " to confirm that the cluster is new or has the same voters",
          learners);
    }
    return isFounding()
        ? null
        : new Wait(
            "most voters have an empty disk, but another node has data or had it, so acknowledged writes may be lost; put the disks back or restore a backup; --force-members needs a node that has the log of this group, and --accept-loss gives up only a shard",
            Set.of());
  }

  private boolean isFounding() {
    return newestState.lastEntry().equals(LogPosition.EMPTY);
  }

  private void setLowerBound(Membership membership, QueryRound... rounds) {
    // An earlier process of this node may have led the term of a takeover.
    long term = Math.max(Math.max(recoveryTerm, takeover.term()), readKnownState().term());
    boolean isOlderLogTrusted = isOlderLogTrusted();
    LogPosition position = isOlderLogTrusted ? LogPosition.EMPTY : getKnownPosition();
    LogPosition newestEntry = host.readState().lastEntry();
    for (QueryRound completedRound : rounds) {
      // The partner may have elected the survivor again, although no log makes it a voter yet.
      PositionReply partnerReply = completedRound.getReplies().get(takeover.partnerId());
      if (takeover.isPending() && partnerReply != null) {
        term = Math.max(term, partnerReply.state().term());
      }
      // Only voters count: a learner may hold entries that no possible leader has.
      for (int voter : membership.listAllVoters()) {
        PositionReply reply = completedRound.getReplies().get(voter);
        if (reply != null) {
          term = Math.max(term, reply.state().term());
          if (!reply.isLogOlder()) {
            newestEntry = LogPosition.max(newestEntry, reply.state().lastEntry());
          }
          if (!(isOlderLogTrusted && reply.isLogOlder() && lacksKnownEntry(reply))) {
            position = LogPosition.max(position, reply.state().lastEntry());
          }
        }
      }
    }
    position = LogPosition.max(position, findRequiredCommit(term));
    lostCommit = newestEntry.isAtLeast(position) ? null : position;
    if (lowerBound == null) {
      host.finalizeIncarnation();
      lowerBound = new RecoveryLowerBound(term, position, membership);
      host.adoptTerm(term);
      isEmpty = false;
    } else if (!position.isAtLeast(lowerBound.position())) {
      lowerBound = new RecoveryLowerBound(lowerBound.term(), position, membership);
    }
  }
}
