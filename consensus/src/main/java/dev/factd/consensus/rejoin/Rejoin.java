package dev.factd.consensus.rejoin;

import dev.factd.consensus.CommittedMembers;
import dev.factd.consensus.LogPosition;
import dev.factd.consensus.Members;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a restarted replica may do, given that its disk may be old or empty. One thread
 * makes all calls; the class has no I/O, thread or clock. See journal/rejoin.md.
 *
 * <ol>
 *   <li>The replica refuses all Raft requests until two consecutive {@link Survey surveys} have
 *       enough replies. These give the <i>floor</i>: a term and a log position that cover every
 *       vote and acknowledgement that it may have forgotten.
 *   <li>It adopts that term and accepts entries. It votes only in later terms, and only for logs
 *       that reach the floor.
 *   <li>It is <i>restored</i>, and may campaign, once its own log reaches the floor.
 *   <li>It has caught up once it has applied {@link #getCatchUpTarget}.
 * </ol>
 *
 * <p>A voter that does not reply may hold a forgotten vote or acknowledgement, and complete a
 * majority with it later. So those that reply <i>fence</i> it: they refuse its requests until it
 * reports its state, and end its term if it is then a leader or a candidate. They also fence a
 * removed voter that a lagging log still names, or whose removal may be uncommitted.
 *
 * <p>Voters must change through a joint configuration. Otherwise a majority of the new voters could
 * commit a change that no reply to a survey of the old ones reveals.
 *
 * <p>A replica that has left the group is deleted, and may be opened again. It then no longer has
 * the entries that replaced its old configuration. So a replica whose log is older than the members
 * that it was opened with reports those members and their position instead of its own.
 */
public final class Rejoin {
  /** The ticks for which a survey waits before it gives up on the silent voters. */
  static final int SURVEY_TIMEOUT_TICKS = 10;

  /** The replica and its network. No method calls back into {@link Rejoin}. */
  public interface Host {
    ReplicaState readState();

    /** Raises the replica's term to {@code term}, as a follower, if it is lower. */
    void adoptTerm(long term);

    /** Replaces the replica's configuration, outside the log. */
    void forceMembers(Members members);

    /** Sends a query, which may be lost, delayed or duplicated. */
    void sendQuery(int nodeId, PositionQuery query);
  }

  /** Only a survey that suffices for {@code membership} too may lower {@code position}. */
  private record Floor(long term, LogPosition position, Membership membership) {}

  private final int nodeId;
  private final CommittedMembers knownMembers;
  private final Set<Integer> survivors;
  private final Host host;
  private final Set<Integer> contacts = new TreeSet<>();

  /** For each fenced node, the id of the query whose reply lifts the fence. */
  private final Map<Integer, Long> fences = new TreeMap<>();

  private long nextQueryId;
  private Survey survey;
  private int surveyTickCount;
  private @Nullable Survey previousSurvey;

  /** The state with the most recent log since the last floor. Its voters must reply. */
  private ReplicaState newestState;

  private @Nullable Floor floor;
  private boolean isRestored;
  private @Nullable LogPosition firstLeaderPosition;

  /**
   * Creates the state of a replica that has just loaded its disk.
   *
   * @param firstQueryId a random number
   * @param survivors if not empty, the operator's list of the only nodes that still exist
   */
  public Rejoin(
      int nodeId,
      CommittedMembers knownMembers,
      Set<Integer> survivors,
      long firstQueryId,
      Host host) {
    this.nodeId = nodeId;
    this.knownMembers = knownMembers;
    this.survivors = survivors;
    this.host = host;
    nextQueryId = firstQueryId;
    newestState = readKnownState();
    contacts.addAll(knownMembers.members().voters());
    // If the change has committed, the old voters that know of it may delete their replicas.
    contacts.addAll(knownMembers.targetVoters());
    survey = new Survey(nodeId, new PositionQuery(nextQueryId++, Set.of()));
  }

  /** Takes the disk as current, on the operator's word. */
  public void trustDisk() {
    setFloor();
  }

  /** Advances timeouts and repeats queries. Call it at the start, and then at a fixed interval. */
  public void onTick() {
    fences.forEach((node, queryId) -> host.sendQuery(node, new PositionQuery(queryId, Set.of())));
    if (isRestored()) {
      return;
    }
    if (++surveyTickCount >= SURVEY_TIMEOUT_TICKS) {
      handleSurveyTimeout();
    }
    sendSurveyQueries();
    evaluateSurvey();
  }

  public PositionReply answerQuery(PositionQuery query) {
    query.nodesToFence().forEach(this::fenceNode);
    return new PositionReply(
        query.id(), readKnownState(), isRestored(), Set.copyOf(fences.keySet()));
  }

  public void onReply(int senderId, PositionReply reply) {
    ReplicaState state = reply.state();
    if (fences.remove(senderId, reply.queryId())) {
      if (state.isLeaderOrCandidate()) {
        host.adoptTerm(state.term() + 1);
      }
    } else if (reply.queryId() == survey.getQuery().id() && !isRestored()) {
      if (floor == null) {
        // This replica may have forgotten the same fences. Copying them in later surveys too would
        // let replicas pass a fence back and forth for ever.
        reply.fencedNodes().forEach(this::fenceNode);
      }
      survey.getReplies().put(senderId, reply);
      if (!newestState.lastEntry().isAtLeast(state.lastEntry())) {
        if (!state.membership().equals(newestState.membership())) {
          previousSurvey = null;
        }
        newestState = state;
      }
      evaluateSurvey();
    }
  }

  /** Returns whether Raft may handle entries, a heartbeat or a snapshot from {@code leaderId}. */
  public boolean admitLeader(int leaderId, long term, long commitIndex) {
    if (floor == null) {
      // The leader may have joined after this disk was written.
      contacts.add(leaderId);
      return false;
    }
    if (fences.containsKey(leaderId)) {
      return false;
    }
    if (firstLeaderPosition == null && term >= floor.term()) {
      // The message may be delayed, and its sender may since have lost committed entries that only
      // this log has. The floor covers only the logs of the others.
      firstLeaderPosition =
          LogPosition.max(new LogPosition(term, commitIndex), host.readState().lastEntry());
    }
    return true;
  }

  /** Returns whether Raft may consider a request for a vote, or a pre-vote, in {@code term}. */
  public boolean mayVote(int candidateId, long term, LogPosition candidateLastEntry) {
    return floor != null
        && !fences.containsKey(candidateId)
        && term > floor.term()
        && (isRestored || candidateLastEntry.isAtLeast(floor.position()));
  }

  /** Returns whether the log has reached the floor, so that the replica may campaign. */
  public boolean isRestored() {
    if (!isRestored && floor != null) {
      isRestored = host.readState().lastEntry().isAtLeast(floor.position());
    }
    return isRestored;
  }

  /**
   * Returns the position that a follower must apply to have caught up, or null until it has heard
   * from a leader. A leader has caught up when it applies an entry of its own term.
   */
  public @Nullable LogPosition getCatchUpTarget() {
    return floor == null || firstLeaderPosition == null
        ? null
        : LogPosition.max(floor.position(), firstLeaderPosition);
  }

  /** Describes what a replica that has not caught up waits for. */
  public String describeWait() {
    if (!listAwaitedLearners().isEmpty()) {
      return "most voters have an empty disk; waiting for nodes "
          + listAwaitedLearners()
          + " to confirm that the cluster is new or has the same voters";
    }
    if (!listAwaitedTargets().isEmpty()) {
      return "most voters have restarted; waiting for the log positions of nodes "
          + listAwaitedTargets()
          + ", which may have become voters";
    }
    if (hasEveryVoterLostItsLog()) {
      return "every voter has an empty disk, but another node has data; see the survivors option";
    }
    if (floor == null) {
      return "waiting for the log positions of nodes "
          + survey.listSilentNodes(getMembership().listAllVoters())
          + ", because this disk may be out of date";
    }
    LogPosition target = getCatchUpTarget();
    return target == null ? "waiting for a leader" : "catching up to log index " + target.index();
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

  /** Survivors must go on with the best log that they have, even if it lacks committed entries. */
  private LogPosition getKnownPosition() {
    return survivors.isEmpty() ? knownMembers.position() : LogPosition.EMPTY;
  }

  private void fenceNode(int node) {
    if (node != nodeId) {
      fences.put(node, nextQueryId++);
    }
  }

  private Membership getMembership() {
    Membership membership = newestState.membership();
    return survivors.isEmpty() ? membership : membership.restrictTo(survivors);
  }

  private void handleSurveyTimeout() {
    Set<Integer> silentVoters = survey.listSilentNodes(getMembership().listAllVoters());
    if (floor == null && survey.isSufficient(getMembership(), silentVoters)) {
      startSurvey(null, silentVoters);
    } else if (!survey.getQuery().nodesToFence().isEmpty()) {
      startSurvey(null, Set.of());
    }
  }

  private void startSurvey(@Nullable Survey completedSurvey, Set<Integer> nodesToFence) {
    previousSurvey = completedSurvey;
    survey = new Survey(nodeId, new PositionQuery(nextQueryId++, nodesToFence));
    surveyTickCount = 0;
  }

  private void sendSurveyQueries() {
    contacts.addAll(getMembership().listAllVoters());
    for (int contact : contacts) {
      // After the timeout, a newer reply may show that the silent voters have been removed.
      if (contact != nodeId
          && (!survey.hasRestoredReply(contact) || surveyTickCount > SURVEY_TIMEOUT_TICKS)) {
        host.sendQuery(contact, survey.getQuery());
      }
    }
  }

  private void evaluateSurvey() {
    Set<Integer> nodesToFence = survey.getQuery().nodesToFence();
    if (!survey.isSufficient(getMembership(), nodesToFence)
        || (floor != null && !survey.isSufficient(floor.membership(), nodesToFence))) {
      return;
    }
    Set<Integer> awaitedNodes = new TreeSet<>(listAwaitedLearners());
    awaitedNodes.addAll(listAwaitedTargets());
    Set<Integer> requiredFences = new TreeSet<>(nodesToFence);
    if (!awaitedNodes.isEmpty() || hasEveryVoterLostItsLog()) {
      if (contacts.addAll(awaitedNodes)) {
        sendSurveyQueries();
      }
    } else if (mustConsiderNonVoters()
        && requiredFences.addAll(survey.listOutgoingVoters(newestState))) {
      startSurvey(null, requiredFences);
      sendSurveyQueries();
    } else if (previousSurvey != null) {
      setFloor(previousSurvey, survey);
      // Surveys go on until the log reaches the floor: its only holder may lose its disk.
      newestState = readKnownState();
      startSurvey(null, Set.of());
    } else {
      // Replies are not simultaneous. A second survey sees what moved between their senders.
      startSurvey(survey, nodesToFence);
      sendSurveyQueries();
      evaluateSurvey();
    }
  }

  /** Only the first floor depends on nodes other than the voters, and not that of survivors. */
  private boolean mustConsiderNonVoters() {
    return floor == null && survivors.isEmpty();
  }

  /** If most voters have empty disks, the learners must reply: they may be the voters by now. */
  private Set<Integer> listAwaitedLearners() {
    return mustConsiderNonVoters()
            && countEmptyVoters() > getMembership().listAllVoters().size() / 2
        ? survey.listSilentNodes(getMembership().members().learners())
        : Set.of();
  }

  /**
   * If most voters are not restored, they may all have forgotten the change to the target voters,
   * so those must reply too. A group of one trusts its disk.
   */
  private Set<Integer> listAwaitedTargets() {
    List<Integer> voters = getMembership().members().voters();
    List<Integer> knownVoters = knownMembers.members().voters();
    if (!mustConsiderNonVoters()
        || knownVoters.size() == 1
        || survey.countWithSelf(voters, reply -> !reply.isRestored()) <= voters.size() / 2) {
      return Set.of();
    }
    // A partly copied log may end before the group grew, where no other voter would be asked.
    boolean hasGrown =
        voters.size() == 1 && knownVoters.size() > 2 && knownMembers.targetVoters().isEmpty();
    return survey.listSilentNodes(hasGrown ? knownVoters : knownMembers.targetVoters());
  }

  /** Such voters would start a new log, while the learners go on serving the old state. */
  private boolean hasEveryVoterLostItsLog() {
    return mustConsiderNonVoters()
        && countEmptyVoters() == getMembership().listAllVoters().size()
        && !newestState.lastEntry().equals(LogPosition.EMPTY);
  }

  /** Returns the number of voters with an empty disk, or 0 unless this replica's is empty. */
  private long countEmptyVoters() {
    return host.readState().isEmpty()
        ? survey.countWithSelf(getMembership().listAllVoters(), reply -> reply.state().isEmpty())
        : 0;
  }

  private void setFloor(Survey... surveys) {
    Membership membership = getMembership();
    long term = readKnownState().term();
    LogPosition position = getKnownPosition();
    for (Survey completedSurvey : surveys) {
      // Only voters count: a learner may hold entries that no possible leader has.
      for (int voter : membership.listAllVoters()) {
        PositionReply reply = completedSurvey.getReplies().get(voter);
        if (reply != null) {
          term = Math.max(term, reply.state().term());
          position = LogPosition.max(position, reply.state().lastEntry());
        }
      }
    }
    if (floor == null) {
      floor = new Floor(term, position, membership);
      host.adoptTerm(term);
      if (!survivors.isEmpty()) {
        host.forceMembers(membership.members());
      }
    } else if (!position.isAtLeast(floor.position())) {
      floor = new Floor(floor.term(), position, membership);
    }
  }
}
