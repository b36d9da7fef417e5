package dev.factd.simulation.scenario;

import static dev.factd.simulation.scenario.TestCluster.matchNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.placement.TakeoverPlanner;
import dev.factd.core.root.LeaderDirectory;
import dev.factd.protocol.ChangeMembershipRequest;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.Topology;
import dev.factd.simulation.consensus.Disk;
import dev.factd.simulation.consensus.Replica;
import dev.factd.simulation.consensus.SimulatedConsensus;
import dev.factd.simulation.runtime.Network;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A second replica of a shard fails while the first is demoted. The root group keeps running. */
class TakeoverTest {
  private static final int NODE_COUNT = 9;

  /** A cluster in which {@code partnerId} is down, and has been demoted in {@code shard}. */
  record Fixture(TestCluster context, int shard, int partnerId, int failedId, int survivorId)
      implements AutoCloseable {
    static Fixture start(long seed) {
      TestCluster context = TestCluster.startReadyNodes(seed, NODE_COUNT, 3);
      Topology topology = context.getStatus(0).getTopology();
      int shard =
          IntStream.range(0, 3)
              .boxed()
              .min(
                  Comparator.comparingLong(
                      index ->
                          topology.getShards(index).getReplicasList().stream()
                              .filter(topology.getRootVotersList()::contains)
                              .count()))
              .orElseThrow();
      List<Integer> replicas = topology.getShards(shard).getReplicasList();
      Fixture fixture =
          new Fixture(context, shard, replicas.get(0), replicas.get(1), replicas.get(2));
      context.cluster.crashNode(fixture.partnerId);
      context.waitUntil(() -> fixture.listVoters().size() == 2);
      context.runFor(500);
      return fixture;
    }

    int getGroupId() {
      return LeaderDirectory.getGroupId(shard);
    }

    SimulatedConsensus getConsensus() {
      return context.cluster.getConsensus();
    }

    List<Integer> listVoters() {
      return getConsensus().getCommittedMembers(getGroupId()).voters();
    }

    boolean hasLeader() {
      return getConsensus().getReplicas().stream()
          .anyMatch(replica -> replica.getGroupId() == getGroupId() && replica.isLeader());
    }

    Replica getSurvivor() {
      return context.getReplica(survivorId, getGroupId());
    }

    String defineFact(String prefix) {
      String key = context.findKey(prefix, shard);
      context.defineFact(key);
      return key;
    }

    void replaceFailedVoter() {
      context.cluster.crashNode(failedId);
      context.cluster.startNode(partnerId);
    }

    /** Only the partner has the takeover, and it gets no message of the shard. */
    void assertOldSurvivorWaitsForThePartner(Disk oldDisk) {
      context.network.dropMessages(matchNode(partnerId, getGroupId()));
      context.restartWithDisk(survivorId, oldDisk);
      context.cluster.startNode(failedId);
      context.runFor(20_000);

      assertThat(hasLeader()).isFalse();
      assertThat(getSurvivor().describeRecovery()).contains("nodes [" + partnerId + "]");
      context.healNetwork();
      context.waitUntil(() -> listVoters().size() == 3);
    }

    void assertIsDefined(String key) {
      assertThat(context.explainFact(key).getStatus()).isEqualTo(FactStatus.FACT_STATUS_STALE);
    }

    @Override
    public void close() {
      context.close();
    }
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "true, true", "false, true"})
  void survivorContinuesWithTheReturningReplica(boolean isSurvivorLeader, boolean isPartnerWiped) {
    try (Fixture fixture = Fixture.start(1)) {
      TestCluster context = fixture.context;
      context.electLeader(
          fixture.getGroupId(), isSurvivorLeader ? fixture.survivorId : fixture.failedId);
      String key = fixture.defineFact("before/");
      if (isPartnerWiped) {
        fixture.getConsensus().deleteLog(fixture.partnerId, fixture.getGroupId());
      }

      fixture.replaceFailedVoter();
      context.runFor(10_000);

      assertThat(fixture.listVoters())
          .containsExactlyInAnyOrder(fixture.survivorId, fixture.partnerId);
      fixture.assertIsDefined(key);
      fixture.assertIsDefined(fixture.defineFact("after/"));
      context.cluster.startNode(fixture.failedId);
      context.waitUntil(() -> fixture.listVoters().size() == 3);
    }
  }

  /** A node sends heartbeats while it loads its data, which takes minutes for a large one. */
  @Test
  void survivorDoesNotWaitForAVoterThatIsStillStarting() {
    try (Fixture fixture = Fixture.start(1)) {
      TestCluster context = fixture.context;
      String key = fixture.defineFact("before/");
      context.cluster.crashNode(fixture.failedId);
      context.network.dropMessages(matchNode(fixture.failedId, 0, fixture.getGroupId()));
      context.cluster.startNode(fixture.failedId);
      context.runFor(2_000);

      context.cluster.startNode(fixture.partnerId);
      context.runFor(10_000);

      assertThat(fixture.listVoters())
          .containsExactlyInAnyOrder(fixture.survivorId, fixture.partnerId);
      fixture.assertIsDefined(key);
      fixture.assertIsDefined(fixture.defineFact("after/"));
      context.healNetwork();
      context.waitUntil(() -> fixture.listVoters().size() == 3);
    }
  }

  @SeededTest
  void survivorThatHasRestartedDoesNotTakeOver(long seed) {
    try (Fixture fixture = Fixture.start(seed)) {
      Disk oldDisk = fixture.getConsensus().copyDisk(fixture.survivorId);
      String key = fixture.defineFact("forgotten/");

      fixture.replaceFailedVoter();
      fixture.context.restartWithDisk(fixture.survivorId, oldDisk);
      fixture.context.runFor(20_000);

      assertThat(fixture.hasLeader()).isFalse();
      fixture.context.cluster.startNode(fixture.failedId);
      fixture.assertIsDefined(key);
    }
  }

  /** A process that another has replaced can read the grant, but passes no barrier. */
  @SeededTest
  void survivorThatPassesNoBarrierDoesNotTakeOver(long seed) {
    try (Fixture fixture = Fixture.start(seed)) {
      TestCluster context = fixture.context;
      fixture.replaceFailedVoter();
      context.waitUntil(() -> isGrantPending(fixture, fixture.survivorId));

      context.network.dropMessages(matchNode(fixture.survivorId, Network.PEER_CHANNEL));
      context.runFor(3_000);

      assertThat(fixture.getSurvivor().getMembership().listAllVoters())
          .doesNotContain(fixture.partnerId);
      context.healNetwork();
      context.waitUntil(() -> fixture.listVoters().contains(fixture.partnerId));
    }
  }

  @SeededTest
  void survivorThatHasForgottenACompletedTakeoverWaitsForThePartner(long seed) {
    try (Fixture fixture = Fixture.start(seed)) {
      Disk oldDisk = fixture.getConsensus().copyDisk(fixture.survivorId);
      fixture.replaceFailedVoter();
      String key = fixture.defineFact("after/");
      fixture.context.runFor(1_000);
      assertThat(isGrantPending(fixture, fixture.partnerId)).isFalse();

      fixture.assertOldSurvivorWaitsForThePartner(oldDisk);

      fixture.assertIsDefined(key);
    }
  }

  @SeededTest
  void survivorThatHasForgottenAPendingTakeoverWaitsForThePartner(long seed) {
    try (Fixture fixture = Fixture.start(seed)) {
      Disk oldDisk = fixture.getConsensus().copyDisk(fixture.survivorId);
      fixture.replaceFailedVoter();
      fixture.context.waitUntil(
          () -> fixture.getSurvivor().getMembership().listAllVoters().contains(fixture.partnerId));
      assertThat(fixture.getSurvivor().getMembership().members().learners()).isEmpty();
      fixture.context.network.dropMessages(matchNode(fixture.survivorId, Network.PEER_CHANNEL));
      fixture.context.waitUntil(() -> fixture.listVoters().contains(fixture.partnerId));
      fixture.context.runFor(100);
      assertThat(isGrantPending(fixture, fixture.partnerId)).isTrue();

      fixture.assertOldSurvivorWaitsForThePartner(oldDisk);
    }
  }

  /** The voter that was cut off still has its two-voter configuration, and has run throughout. */
  @SeededTest
  void voterThatHasMissedATakeoverGetsNoGrant(long seed) {
    try (Fixture fixture = Fixture.start(seed)) {
      TestCluster context = fixture.context;
      context.network.dropMessages(matchNode(fixture.failedId));
      context.cluster.startNode(fixture.partnerId);
      String key = fixture.defineFact("after/");
      context.runFor(1_000);

      context.cluster.crashNode(fixture.survivorId);
      context.cluster.crashNode(fixture.partnerId);
      context.healNetwork();
      context.cluster.startNode(fixture.partnerId);
      context.runFor(20_000);

      assertThat(fixture.hasLeader()).isFalse();
      context.cluster.startNode(fixture.survivorId);
      fixture.assertIsDefined(key);
    }
  }

  @SeededTest
  void partnerTakesOverInTurn(long seed) {
    try (Fixture fixture = Fixture.start(seed)) {
      fixture.replaceFailedVoter();
      String key = fixture.defineFact("after/");

      fixture.context.runFor(1_000);
      fixture.context.cluster.crashNode(fixture.survivorId);
      fixture.context.cluster.startNode(fixture.failedId);

      fixture.assertIsDefined(key);
      assertThat(fixture.listVoters())
          .containsExactlyInAnyOrder(fixture.partnerId, fixture.failedId);
    }
  }

  /** The other two replicas of the move's target are down, so the source must stay a voter. */
  @SeededTest
  void moveDoesNotEndWhileItsSourceIsOneOfTwoVoters(long seed) {
    try (Fixture fixture = Fixture.start(seed)) {
      TestCluster context = fixture.context;
      String key = fixture.defineFact("before/");
      Set<Integer> voterIds = Set.of(fixture.survivorId, fixture.failedId);
      context.network.dropMessages(
          (senderId, receiverId, channel) ->
              channel == fixture.getGroupId()
                  && !voterIds.containsAll(List.of(senderId, receiverId)));
      ChangeMembershipRequest removal =
          ChangeMembershipRequest.newBuilder().setRemove(fixture.survivorId).build();
      context.callWithRetries(api -> api.changeMembership(removal));
      context.runFor(2_000);

      context.cluster.crashNode(fixture.failedId);
      context.healNetwork();
      context.runFor(20_000);

      assertThat(fixture.listVoters()).hasSize(2).contains(fixture.survivorId);
      assertThat(fixture.getSurvivor()).isNotNull();
      fixture.assertIsDefined(key);
    }
  }

  private static boolean isGrantPending(Fixture fixture, int nodeId) {
    return TakeoverPlanner.getTakeover(fixture.getConsensus().getSavedLayout(nodeId), fixture.shard)
        .isPending();
  }
}
