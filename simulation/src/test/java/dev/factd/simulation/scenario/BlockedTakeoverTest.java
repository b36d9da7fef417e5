package dev.factd.simulation.scenario;

import static dev.factd.simulation.runtime.Scheduler.SECOND;
import static dev.factd.simulation.scenario.TestCluster.matchNode;
import static dev.factd.testsupport.OpenBugException.assertBugIsFixed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.consensus.Takeover;
import dev.factd.core.placement.TakeoverPlanner;
import dev.factd.protocol.DefineRequest;
import dev.factd.simulation.consensus.Replica;
import dev.factd.simulation.runtime.Network;
import dev.factd.simulation.scenario.TakeoverTest.Fixture;
import dev.factd.testsupport.OpenBugException;
import dev.factd.transport.Lane;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A shard continues if two of its three replicas are healthy. */
class BlockedTakeoverTest {
  @Test
  void survivorTakesOverFromAVoterWhoseDiskHangs() {
    Fixture fixture = startFixture();

    fixture.context().cluster.getNode(fixture.failedId()).getDrive().startHang();
    fixture.context().cluster.startNode(fixture.partnerId());

    assertShardAcceptsDefinition(fixture);
  }

  /** The joint configuration allows no takeover, so its leader must withdraw it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void survivorTakesOverFromAVoterWhoseDiskHangsAtAPromotion(boolean isHungVoterLeader) {
    Fixture fixture = startFixture();
    TestCluster context = fixture.context();
    int leaderId = isHungVoterLeader ? fixture.failedId() : fixture.survivorId();
    context.electLeader(fixture.getGroupId(), leaderId);
    context.cluster.startNode(fixture.partnerId());
    waitForPromotion(fixture, leaderId);

    context.cluster.getNode(fixture.failedId()).getDrive().startHang();

    assertShardAcceptsDefinition(fixture);
  }

  @Test
  void survivorTakesOverFromALeaderThatIsKilledWhileItsDiskHangsAtAPromotion() {
    Fixture fixture = startFixture();
    TestCluster context = fixture.context();
    context.electLeader(fixture.getGroupId(), fixture.failedId());
    context.cluster.startNode(fixture.partnerId());
    waitForPromotion(fixture, fixture.failedId());
    context.cluster.getNode(fixture.failedId()).getDrive().startHang();
    context.runFor(5_000);

    context.cluster.crashNode(fixture.failedId());

    assertShardAcceptsDefinition(fixture);
  }

  @Test
  @ExpectedToFail(
      value = "the failed leader and the partner may have committed entries without the survivor",
      withExceptions = OpenBugException.class)
  void survivorTakesOverFromALeaderThatFailsBetweenTheTwoEntriesOfAPromotion() {
    Fixture fixture = startFixture();
    TestCluster context = fixture.context();
    context.electLeader(fixture.getGroupId(), fixture.failedId());
    context.cluster.startNode(fixture.partnerId());
    waitForPromotion(fixture, fixture.survivorId());

    context.cluster.crashNode(fixture.failedId());

    CompletableFuture<Object> response = tryDefineFact(fixture);
    assertBugIsFixed(() -> assertThat(response).isCompleted());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void survivorTakesOverFromAVoterThatHasLostItsBulkLane(boolean isFailedVoterLeader) {
    Fixture fixture = startFixture();
    fixture
        .context()
        .electLeader(
            fixture.getGroupId(), isFailedVoterLeader ? fixture.failedId() : fixture.survivorId());

    fixture.context().network.disconnectLane(fixture.failedId(), Lane.BULK);
    fixture.context().cluster.startNode(fixture.partnerId());

    assertShardAcceptsDefinition(fixture);
  }

  @Test
  void survivorTakesOverAfterAnElectionHasUsedTheTermOfItsGrant() {
    Fixture fixture = startFixture();
    TestCluster context = fixture.context();
    Network.Filter failedVoter = matchNode(fixture.failedId());
    context.network.dropMessages(failedVoter);
    context.waitUntil(() -> fixture.getSurvivor().findTakeoverOffer() != null);
    // The root leader gets the survivor's offer, but the survivor does not get the grant.
    context.network.dropMessages(
        (senderId, receiverId, channel) ->
            failedVoter.matches(senderId, receiverId, channel)
                || receiverId == fixture.survivorId());
    context.cluster.startNode(fixture.partnerId());
    context.waitUntil(() -> getTakeover(fixture).isPending());

    // The survivor campaigns, as after a pre-vote from the failed voter.
    fixture.getSurvivor().startElection();
    context.runFor(100);
    context.cluster.crashNode(fixture.failedId());
    context.healNetwork();

    assertShardAcceptsDefinition(fixture);
  }

  private static Fixture startFixture() {
    Fixture fixture = Fixture.start(1);
    fixture.context().electLeader(fixture.getGroupId(), fixture.survivorId());
    fixture.defineFact("before/");
    return fixture;
  }

  private static Takeover getTakeover(Fixture fixture) {
    return TakeoverPlanner.getTakeover(
        fixture.getConsensus().getSavedLayout(fixture.partnerId()), fixture.shard());
  }

  /** Returns once the log of {@code nodeId} ends with a joint configuration. */
  private static void waitForPromotion(Fixture fixture, int nodeId) {
    Replica replica = fixture.context().getReplica(nodeId, fixture.getGroupId());
    fixture.context().waitUntil(() -> !replica.getMembership().previousVoters().isEmpty());
  }

  private static void assertShardAcceptsDefinition(Fixture fixture) {
    assertThat(tryDefineFact(fixture)).isCompleted();
  }

  private static CompletableFuture<Object> tryDefineFact(Fixture fixture) {
    TestCluster context = fixture.context();
    DefineRequest request =
        context.createDefineRequest(List.of(context.findKey("after/", fixture.shard())));
    CompletableFuture<Object> response = new CompletableFuture<>();
    context.transport.retryCall(api -> api.define(request), response::complete);
    context.scheduler.runUntil(response::isDone, 45 * SECOND);
    return response;
  }
}
