package dev.factd.consensus.rejoin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.consensus.CommittedMembers;
import dev.factd.consensus.LogPosition;
import dev.factd.consensus.Members;
import dev.factd.consensus.Takeover;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Node 3 has replaced node 1 as a voter. Node 2 lags behind that whole change, and nodes 0 and 1
 * have lost entries, so only node 3 has the committed ones.
 */
class ReopenedReplicaTest {
  private static final Members OLD_MEMBERS = new Members(List.of(0, 1, 2), List.of());
  private static final Members OLD_WITH_LEARNER = new Members(List.of(0, 1, 2), List.of(3));
  private static final Members NEW_MEMBERS = new Members(List.of(0, 2, 3), List.of());
  private static final CommittedMembers FOUNDING = CommittedMembers.createFounding(OLD_MEMBERS);
  private static final CommittedMembers MOVED =
      new CommittedMembers(NEW_MEMBERS, new LogPosition(1, 12));

  private final Map<Integer, ScriptedHost> hosts = new TreeMap<>();
  private final ArrayDeque<Runnable> messages = new ArrayDeque<>();
  private Set<Integer> reachableIds = Set.of();

  /** Node 0 has an old disk. Node 1 was opened again, and has copied {@code copiedEntryCount}. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void reopenedReplicaRevealsTheNewVoters(int copiedEntryCount) {
    openReplica(0, 4, OLD_MEMBERS, FOUNDING, Set.of());
    openReplica(1, copiedEntryCount, OLD_MEMBERS, MOVED, Set.of());

    assertThatOnlyNewVoterIsElectable(OLD_MEMBERS);
  }

  @Test
  void restartedMajorityWaitsForTheTargetOfAMove() {
    CommittedMembers moving =
        new CommittedMembers(OLD_MEMBERS, LogPosition.EMPTY, NEW_MEMBERS.voters(), 3);
    openReplica(0, 4, OLD_MEMBERS, moving, Set.of());
    openReplica(1, 0, OLD_MEMBERS, moving, Set.of());

    assertThatOnlyNewVoterIsElectable(OLD_MEMBERS);
  }

  @Test
  void logThatEndsBeforeTheGroupGrewWaitsForTheKnownVoters() {
    Members single = new Members(List.of(0), List.of());
    CommittedMembers grown = CommittedMembers.createFounding(NEW_MEMBERS);
    ScriptedHost host = openReplica(0, 4, single, grown, Set.of());
    openReplica(2, 13, NEW_MEMBERS, grown, Set.of()).rejoin.trustDisk();
    openReplica(3, 13, NEW_MEMBERS, grown, Set.of()).rejoin.trustDisk();

    runRoundsAmong(Set.of(0, 2, 3));

    assertThat(host.rejoin.isRestored()).isFalse();
    assertThat(host.mayVoteFor(3)).isTrue();
  }

  @Test
  void roundFindsTheTargetAfterTheMoveHasDeletedAnOldVoter() {
    CommittedMembers moving =
        new CommittedMembers(OLD_MEMBERS, LogPosition.EMPTY, NEW_MEMBERS.voters(), 3);
    ScriptedHost emptyHost = openReplica(0, 0, OLD_MEMBERS, moving, Set.of());
    ScriptedHost laggingHost = openReplica(2, 9, OLD_MEMBERS, moving, Set.of());
    openReplica(3, 13, NEW_MEMBERS, moving, Set.of()).rejoin.trustDisk();

    runRoundsAmong(Set.of(0, 2, 3));

    assertThat(List.of(emptyHost, laggingHost)).allMatch(host -> host.mayVoteFor(3));
  }

  @Test
  void groupOfOneDoesNotWaitForTheTargetOfAMove() {
    Members single = new Members(List.of(0), List.of());
    CommittedMembers moving = new CommittedMembers(single, LogPosition.EMPTY, List.of(3), 1);
    ScriptedHost host = openReplica(0, 4, single, moving, Set.of());

    runRoundsAmong(Set.of(0));

    assertThat(host.rejoin.isRestored()).isTrue();
  }

  @Test
  void emptyMajorityWaitsForTheLearners() {
    openReplica(0, 0, OLD_MEMBERS, FOUNDING, Set.of());
    openReplica(1, 0, OLD_MEMBERS, FOUNDING, Set.of());

    assertThatOnlyNewVoterIsElectable(OLD_WITH_LEARNER);
  }

  /** Node 1 may hold a vote that node 0 has forgotten, and node 2 still takes it as a voter. */
  @Test
  void roundFencesAVoterThatOnlyALaggingLogNames() {
    openReplica(0, 4, OLD_MEMBERS, MOVED, Set.of());
    openReplica(1, 9, OLD_MEMBERS, FOUNDING, Set.of());
    openReplica(2, 9, OLD_MEMBERS, FOUNDING, Set.of()).rejoin.trustDisk();
    openReplica(3, 13, NEW_MEMBERS, FOUNDING, Set.of()).rejoin.trustDisk();

    runRoundsAmong(Set.of(0, 2, 3));
    assertThat(hosts.get(0).mayVoteFor(3)).isTrue();
    assertThat(hosts.get(2).mayVoteFor(1)).isFalse();

    runRoundsAmong(Set.of(1, 2));
    assertThat(hosts.get(2).mayVoteFor(1)).isTrue();
  }

  /** Node 2 lags behind both the addition and the removal of node 1, so no membership names it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void roundFencesAVoterUntilItsRemovalIsCommitted(boolean isCommitted) {
    openReplica(0, 4, NEW_MEMBERS, FOUNDING, Set.of());
    openReplica(1, 12, OLD_MEMBERS, FOUNDING, Set.of());
    openReplica(2, 4, NEW_MEMBERS, FOUNDING, Set.of()).rejoin.trustDisk();
    openReplica(3, 13, NEW_MEMBERS, FOUNDING, Set.of()).rejoin.trustDisk();
    hosts.get(3).earlierVoters = isCommitted ? Set.of() : Set.of(0, 1, 2, 3);

    runRoundsAmong(Set.of(0, 2, 3));

    assertThat(hosts.get(0).mayVoteFor(3)).isTrue();
    assertThat(hosts.get(2).mayVoteFor(1)).isEqualTo(isCommitted);
  }

  /** Node 0 led, committed through index 13 with node 2, and then lost its disk. */
  @Test
  void delayedHeartbeatDoesNotEndTheCatchUpBeforeTheOwnLastEntry() {
    openReplica(0, 0, OLD_MEMBERS, FOUNDING, Set.of());
    openReplica(1, 9, OLD_MEMBERS, FOUNDING, Set.of()).rejoin.trustDisk();
    ScriptedHost host = openReplica(2, 13, OLD_MEMBERS, FOUNDING, Set.of());
    runRoundsAmong(Set.of(0, 1, 2));

    assertThat(host.rejoin.admitLeader(0, 1, 11)).isTrue();

    assertThat(host.rejoin.getCatchUpTarget()).isEqualTo(host.lastEntry);
  }

  @Test
  void trustedDiskThatLacksTheMoveDoesNotCampaign() {
    ScriptedHost host = openReplica(0, 4, OLD_MEMBERS, MOVED, Set.of());

    host.rejoin.trustDisk();

    assertThat(host.rejoin.isRestored()).isFalse();
  }

  @Test
  void survivorThatLacksTheMoveContinuesInALaterTerm() {
    CommittedMembers laterMove = new CommittedMembers(NEW_MEMBERS, new LogPosition(5, 12));
    ScriptedHost host = openReplica(0, 4, OLD_MEMBERS, laterMove, Set.of(0));

    runRoundsAmong(Set.of(0));

    assertThat(host.rejoin.isRestored()).isTrue();
    assertThat(host.members.voters()).containsExactly(0);
    assertThat(host.term).isGreaterThan(5);
  }

  /**
   * Without the flag, node 2 reports the position of {@code MOVED}, which no survivor's log has.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void survivorWaitsForAListedNodeThatLacksTheFlag(int entryCount) {
    CommittedMembers known = new CommittedMembers(NEW_MEMBERS, MOVED.position(), List.of(0, 2), 3);
    ScriptedHost host = openReplica(0, 4, NEW_MEMBERS, known, Set.of(0, 2));
    openReplica(2, entryCount, NEW_MEMBERS, known, Set.of());
    runRoundsAmong(Set.of(0, 2));
    assertThat(host.rejoin.describeWait()).contains("nodes [2]", "with the same list");

    openReplica(2, entryCount, NEW_MEMBERS, known, Set.of(0, 2));
    runRoundsAmong(Set.of(0, 2));

    assertThat(host.rejoin.isRestored()).isTrue();
  }

  /** Node 2 lacks the flag, so it reports the same position as the real log of node 3. */
  @Test
  void survivorWithTheLogBecomesAVoterBesideOneThatOnlyReportsItsPosition() {
    CommittedMembers known = new CommittedMembers(OLD_WITH_LEARNER, new LogPosition(1, 4));
    ScriptedHost host = openReplica(3, 4, OLD_WITH_LEARNER, known, Set.of(2, 3));
    openReplica(2, 2, OLD_WITH_LEARNER, known, Set.of());

    runRoundsAmong(Set.of(2, 3));

    assertThat(host.members.voters()).containsExactly(2, 3);
  }

  @Test
  void survivorStopsWaitingForAnAcknowledgedEntryThatNoLogHas() {
    ScriptedHost host = openReplica(0, 4, OLD_MEMBERS, FOUNDING, Set.of(0, 2));
    openReplica(2, 4, OLD_MEMBERS, FOUNDING, Set.of(0, 2));
    runRoundsAmong(Set.of(0, 2));
    host.rejoin.raiseLowerBound(new LogPosition(host.term + 1, 5));
    assertThat(host.rejoin.isRestored()).isFalse();

    runRoundsAmong(Set.of(0, 2));

    assertThat(host.rejoin.isRestored()).isTrue();
  }

  /** Node 0 took over in term 2, and won term 3 with the vote of node 3, which got no entry. */
  @Test
  void survivorThatHasForgottenItsTakeoverAdoptsThePartnersTerm() {
    Members demoted = new Members(List.of(0, 2), List.of());
    CommittedMembers known = CommittedMembers.createFounding(NEW_MEMBERS);
    ScriptedHost survivor = openReplica(0, 4, demoted, known, Set.of());
    survivor.rejoin.updateTakeover(new Takeover(2, 0, 3, 0));
    openReplica(2, 4, demoted, known, Set.of()).rejoin.trustDisk();
    openReplica(3, 2, NEW_MEMBERS, known, Set.of()).adoptTerm(3);

    runRoundsAmong(Set.of(0, 2, 3));

    assertThat(survivor.rejoin.mayVote(2, 3, hosts.get(2).lastEntry)).isFalse();
    assertThat(survivor.rejoin.mayVote(2, 4, hosts.get(2).lastEntry)).isTrue();
  }

  /** Node 0 took over in term 5, and no other node has received a message of that term. */
  @Test
  void survivorThatHasForgottenItsTakeoverAdoptsItsTerm() {
    Members demoted = new Members(List.of(0, 2), List.of());
    CommittedMembers known = CommittedMembers.createFounding(NEW_MEMBERS);
    ScriptedHost survivor = openReplica(0, 4, demoted, known, Set.of());
    survivor.rejoin.updateTakeover(new Takeover(5, 0, 3, 0));
    openReplica(2, 4, demoted, known, Set.of()).rejoin.trustDisk();
    openReplica(3, 2, NEW_MEMBERS, known, Set.of());

    runRoundsAmong(Set.of(0, 2, 3));

    assertThat(survivor.rejoin.mayVote(2, 5, hosts.get(2).lastEntry)).isFalse();
    assertThat(survivor.rejoin.mayVote(2, 6, hosts.get(2).lastEntry)).isTrue();
  }

  /** Otherwise a paused survivor would drop the voters that were added since. */
  @Test
  void lateSurvivorDoesNotForceMembersAfterTheEpochHasStarted() {
    ScriptedHost lateHost = openReplica(0, 4, OLD_MEMBERS, FOUNDING, Set.of(0, 2));
    for (int nodeId : List.of(2, 3)) {
      openReplica(nodeId, Math.toIntExact(lateHost.term + 5), NEW_MEMBERS, FOUNDING, Set.of())
          .rejoin
          .trustDisk();
    }
    runRoundsAmong(Set.of(0, 2, 3));
    assertThat(lateHost.members).isEqualTo(OLD_MEMBERS);
    assertThat(lateHost.rejoin.admitLeader(3, lateHost.term, 0)).isTrue();
  }

  @Test
  void loneVoterOfAGroupOfThreeWaitsUntilANewerVoterContactsIt() {
    Members single = new Members(List.of(0), List.of());
    ScriptedHost host =
        openReplica(
            0, 4, single, new CommittedMembers(single, LogPosition.EMPTY, List.of(), 3), Set.of());
    openReplica(2, 13, NEW_MEMBERS, FOUNDING, Set.of());
    openReplica(3, 13, NEW_MEMBERS, FOUNDING, Set.of());
    runRoundsAmong(Set.of(0));
    assertThat(host.rejoin.describeWait()).contains("--trust-disk");

    assertThat(host.mayVoteFor(3)).isFalse();
    runRoundsAmong(Set.of(0, 2, 3));
    assertThat(host.mayVoteFor(3)).isTrue();
    assertThat(host.rejoin.isRestored()).isFalse();
  }

  @Test
  void survivorDoesNotForceAGroupThatIsFoundedWithNewNodes() {
    ScriptedHost host =
        openReplica(0, 0, NEW_MEMBERS, CommittedMembers.createFounding(NEW_MEMBERS), Set.of(0));
    runRoundsAmong(Set.of(0));
    assertThat(host.members).isEqualTo(NEW_MEMBERS);
    assertThat(host.rejoin.isRestored()).isFalse();
  }

  @Test
  void emptyMajorityDoesNotElectTheOnlyLogWhichMayLag() {
    ScriptedHost host = openReplica(0, 0, OLD_MEMBERS, FOUNDING, Set.of());
    openReplica(1, 0, OLD_MEMBERS, FOUNDING, Set.of());
    openReplica(2, 9, OLD_MEMBERS, FOUNDING, Set.of()).rejoin.trustDisk();
    runRoundsAmong(Set.of(0, 1, 2));
    assertThat(host.mayVoteFor(2)).isFalse();
    assertThat(host.rejoin.describeWait()).contains("most voters have an empty disk");
  }

  private void assertThatOnlyNewVoterIsElectable(Members laggingMembers) {
    openReplica(2, 9, laggingMembers, FOUNDING, Set.of()).rejoin.trustDisk();
    openReplica(3, 13, NEW_MEMBERS, FOUNDING, Set.of()).rejoin.trustDisk();
    List<ScriptedHost> damagedHosts = List.of(hosts.get(0), hosts.get(1));

    runRoundsAmong(Set.of(0, 1, 2));
    assertThat(damagedHosts)
        .noneMatch(host -> host.mayVoteFor(2))
        .allMatch(host -> host.rejoin.describeWait().contains("[3]"));

    runRoundsAmong(Set.of(0, 1, 2, 3));
    assertThat(damagedHosts).allMatch(host -> host.mayVoteFor(3));

    // Later query rounds must not lower the lower bound.
    runRoundsAmong(Set.of(0, 1, 2));
    assertThat(damagedHosts).noneMatch(host -> host.mayVoteFor(2));
  }

  private ScriptedHost openReplica(
      int nodeId, int entryCount, Members members, CommittedMembers known, Set<Integer> survivors) {
    hosts.put(nodeId, new ScriptedHost(nodeId, entryCount, members, known, survivors));
    return hosts.get(nodeId);
  }

  /**
   * Runs three query round timeouts, and drops the messages to other nodes than {@code nodeIds}.
   */
  private void runRoundsAmong(Set<Integer> nodeIds) {
    reachableIds = nodeIds;
    for (int tick = 0; tick < 3 * Rejoin.ROUND_TIMEOUT_TICKS; tick++) {
      nodeIds.forEach(nodeId -> hosts.get(nodeId).rejoin.onTick());
      while (!messages.isEmpty()) {
        messages.remove().run();
      }
    }
  }

  private final class ScriptedHost implements Rejoin.Host {
    private final LogPosition lastEntry;
    private final Rejoin rejoin;
    private Members members;
    private Set<Integer> earlierVoters = Set.of();
    private long term;

    ScriptedHost(
        int nodeId,
        int entryCount,
        Members members,
        CommittedMembers known,
        Set<Integer> survivors) {
      this.members = members;
      term = entryCount == 0 ? 0 : 1;
      lastEntry = new LogPosition(term, entryCount);
      rejoin = new Rejoin(nodeId, known, new RecoveryOverride(false, survivors, 0), 1, this);
    }

    boolean mayVoteFor(int candidateId) {
      return rejoin.mayVote(candidateId, 2, hosts.get(candidateId).lastEntry);
    }

    @Override
    public ReplicaState readState() {
      return new ReplicaState(
          term, false, lastEntry, new Membership(members, List.of()), earlierVoters);
    }

    @Override
    public void adoptTerm(long term) {
      this.term = Math.max(this.term, term);
    }

    @Override
    public void forceMembers(Members members) {
      this.members = members;
    }

    @Override
    public void sendQuery(int peerId, PositionQuery query) {
      if (reachableIds.contains(peerId)) {
        messages.add(() -> rejoin.onReply(peerId, hosts.get(peerId).rejoin.answerQuery(query)));
      }
    }
  }
}
