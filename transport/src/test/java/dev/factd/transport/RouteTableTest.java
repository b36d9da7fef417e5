package dev.factd.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.BiPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Five nodes, of which 0 and 1 send each other one message in each tick. */
final class RouteTableTest {
  private static final int CLUSTER_SIZE = 5;

  private final List<RouteTable> tables =
      IntStream.range(0, CLUSTER_SIZE).mapToObj(id -> new RouteTable(new TestLinks(id))).toList();
  private final Queue<Runnable> deliveries = new ArrayDeque<>();
  private BiPredicate<Integer, Integer> isLinkBroken = (_, _) -> false;
  private int probeCount;
  private int routeChangeCount;
  private int roundTripTicks;
  private IntUnaryOperator jitterTicksByNode = _ -> 0;

  @Test
  void linkWithTrafficInBothDirectionsNeedsNoProbe() {
    runTicks(50);

    assertThat(probeCount).isZero();
  }

  @Test
  void relaysWhileALinkIsBrokenInBothDirections() {
    isLinkBroken = (senderId, receiverId) -> senderId + receiverId == 1;
    runTicks(5);
    assertThat(runTicks(100)).isZero();
    assertThat(routeChangeCount).isEqualTo(2);

    isLinkBroken = (_, _) -> false;
    assertThat(runTicks(25)).isZero();
    probeCount = 0;
    runTicks(20);

    assertThat(tables.get(0).selectNextHop(1)).isEqualTo(1);
    assertThat(tables.get(1).selectNextHop(0)).isZero();
    assertThat(probeCount).isZero();
  }

  @Test
  void relaysWhileALinkIsBrokenInOneDirection() {
    isLinkBroken = (senderId, receiverId) -> senderId == 0 && receiverId == 1;
    runTicks(8);

    assertThat(runTicks(100)).isZero();
  }

  @Test
  void brokenLinkNeedsARelayAlsoWhileNoneAnswers() {
    isLinkBroken = (senderId, receiverId) -> senderId + receiverId == 1;
    runTicks(10);
    isLinkBroken = (_, _) -> true;
    runTicks(50);
    assertThat(tables.get(0).getNextHop(1)).isEqualTo(1);
    assertThat(tables.get(0).needsRelay(1)).isTrue();

    isLinkBroken = (_, _) -> false;
    runTicks(25);

    assertThat(tables.get(0).needsRelay(1)).isFalse();
  }

  @Test
  void peerThatRecoversWhileItsRouteIsUnusedNeedsNoRelay() {
    isLinkBroken = (senderId, _) -> senderId == 1;
    runTicks(50);

    for (int tick = 0; tick < 25; tick++) {
      tables.get(0).tick();
    }
    deliveries.clear();
    isLinkBroken = (_, _) -> false;

    assertThat(tables.get(0).needsRelay(1)).isFalse();
  }

  @Test
  void peerBehindABrokenLinkIsNeverSilent() {
    isLinkBroken = (senderId, receiverId) -> senderId + receiverId == 1;

    for (int tick = 0; tick < 50; tick++) {
      runTicks(1);
      assertThat(tables.get(0).isSilent(1)).isFalse();
    }
  }

  @Test
  void replacesAFailedRelay() {
    isLinkBroken = (senderId, receiverId) -> senderId + receiverId == 1;
    runTicks(10);
    int relayId = tables.get(0).selectNextHop(1);
    isLinkBroken = isLinkBroken.or((senderId, _) -> senderId == relayId);
    runTicks(11);

    assertThat(runTicks(100)).isZero();
  }

  @Test
  void leavesAFailedRelayBeforeItsPeerCountsAsSilent() {
    isLinkBroken = (senderId, receiverId) -> senderId + receiverId == 1;
    runTicks(10);
    isLinkBroken = (senderId, _) -> senderId >= 2;
    runTicks(4);

    assertThat(runTicks(100)).isZero();
  }

  @Test
  void ignoresAReplyToAProbeFromBeforeARestart() {
    isLinkBroken = (senderId, _) -> senderId == 1;
    runTicks(3);
    tables.get(0).receiveProbe(1, 2, new RouteTable.Probe(true, 1_000_000));
    isLinkBroken = (senderId, _) -> senderId == 2;

    assertThat(runTicks(100)).isZero();
  }

  @Test
  void keepsTheRelayWhileTheLinkFlaps() {
    BiPredicate<Integer, Integer> brokenLink = (senderId, receiverId) -> senderId + receiverId == 1;
    isLinkBroken = brokenLink;
    runTicks(10);

    for (int cycle = 0; cycle < 10; cycle++) {
      isLinkBroken = (_, _) -> false;
      runTicks(5);
      isLinkBroken = brokenLink;
      assertThat(runTicks(5)).isZero();
    }
  }

  @Test
  void reportsAFailedNodeAndKeepsItsDirectRoute() {
    isLinkBroken = (senderId, _) -> senderId == 1;
    runTicks(4);
    assertThat(tables.get(0).isSilent(1)).isFalse();
    runTicks(1);
    assertThat(tables.get(0).isSilent(1)).isTrue();
    runTicks(50);
    isLinkBroken = (_, _) -> false;

    assertThat(runTicks(20)).isZero();
    assertThat(routeChangeCount).isZero();
    assertThat(tables.get(0).isSilent(1)).isFalse();
  }

  @Test
  void lateReplyThroughARelayDoesNotMakeTheRouteFlap() {
    isLinkBroken = (senderId, _) -> senderId == 1;
    runTicks(50);

    tables.get(0).receiveProbe(1, 2, new RouteTable.Probe(true, 10));
    runTicks(20);

    assertThat(routeChangeCount).isZero();
  }

  @Test
  void choosesARelayWhoseRepliesTakeTwoLongRoundTrips() {
    roundTripTicks = 14;
    isLinkBroken = (senderId, _) -> senderId == 1;
    runTicks(50);

    tables.get(0).receiveProbe(1, 2, new RouteTable.Probe(true, 50 - 2L * roundTripTicks));
    runTicks(5);

    assertThat(tables.get(0).selectNextHop(1)).isEqualTo(2);
  }

  @Test
  void stallOfAPeerWithJitterIsNoFailure() {
    jitterTicksByNode = _ -> 2;
    isLinkBroken = (senderId, _) -> senderId == 1;

    runTicks(10);

    assertThat(tables.get(0).isSilent(1)).isFalse();
  }

  @Test
  void reportsAFailedPeerWithin750MillisAtAnyJitter() {
    jitterTicksByNode = _ -> 1_000;
    isLinkBroken = (senderId, _) -> senderId == 1;

    runTicks(15);

    assertThat(tables.get(0).isSilent(1)).isTrue();
  }

  @Test
  void keepsAStalledLinkForLongerIfTheRelaysHaveJitterToo() {
    jitterTicksByNode = _ -> 2;
    isLinkBroken = (senderId, receiverId) -> senderId + receiverId == 1;
    runTicks(10);
    assertThat(routeChangeCount).isZero();

    runTicks(5);

    assertThat(runTicks(100)).isZero();
  }

  @Test
  void leavesALinkWithJitterAtOnceForARelayWithout() {
    jitterTicksByNode = nodeId -> nodeId < 2 ? 4 : 0;
    isLinkBroken = (senderId, receiverId) -> senderId + receiverId == 1;
    runTicks(5);

    assertThat(runTicks(100)).isZero();
  }

  /** Returns the number of messages that were lost. */
  private int runTicks(int tickCount) {
    int lostCount = 0;
    for (int tick = 0; tick < tickCount; tick++) {
      for (int senderId = 0; senderId < 2; senderId++) {
        int targetId = 1 - senderId;
        int nextHopId = tables.get(senderId).selectNextHop(targetId);
        lostCount += transmitMessage(senderId, nextHopId, targetId) ? 0 : 1;
      }
      tables.forEach(RouteTable::tick);
      while (!deliveries.isEmpty()) {
        deliveries.remove().run();
      }
    }
    return lostCount;
  }

  /** Returns whether the message reaches {@code targetId}. */
  private boolean transmitMessage(int senderId, int nextHopId, int targetId) {
    if (isLinkBroken.test(senderId, nextHopId)) {
      return false;
    }
    tables.get(nextHopId).recordDirectMessage(senderId);
    return nextHopId == targetId || transmitMessage(nextHopId, targetId, targetId);
  }

  private final class TestLinks implements RouteTable.Links {
    private final int nodeId;

    TestLinks(int nodeId) {
      this.nodeId = nodeId;
    }

    @Override
    public void sendProbe(int nextHopId, int targetId, RouteTable.Probe probe) {
      probeCount++;
      int previousHopId = nextHopId == targetId ? nodeId : nextHopId;
      deliveries.add(
          () -> {
            if (transmitMessage(nodeId, nextHopId, targetId)) {
              tables.get(targetId).receiveProbe(nodeId, previousHopId, probe);
            }
          });
    }

    @Override
    public int getRoundTripTicks(int targetId) {
      return roundTripTicks;
    }

    @Override
    public int getJitterTicks(int targetId) {
      return jitterTicksByNode.applyAsInt(targetId);
    }

    @Override
    public void onRouteChange(int targetId, int nextHopId) {
      routeChangeCount++;
    }

    @Override
    public List<Integer> listRelayIds() {
      return IntStream.range(0, CLUSTER_SIZE).filter(id -> id != nodeId).boxed().toList();
    }
  }
}
