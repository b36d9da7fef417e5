package dev.factd.core.health;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.wire.Heartbeat;
import dev.factd.core.wire.PeerMessage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HeartbeatGossipTest {
  private static final List<Integer> NODE_IDS = IntStream.range(0, 100).boxed().toList();

  private final List<Runnable> deliveries = new ArrayList<>();
  private final List<HeartbeatGossip> nodes =
      NODE_IDS.stream().map(id -> createNode(id, id)).toList();
  // By receiver and origin.
  private final int[][] lastUpdateRounds = new int[NODE_IDS.size()][NODE_IDS.size()];
  private int round;

  @Test
  void everyNodeHearsOfEveryOtherWithAConstantNumberOfMessages() {
    for (round = 1; round <= 40; round++) {
      nodes.forEach(node -> node.runRound(node.createMessage(Heartbeat.newBuilder()), NODE_IDS));
      deliveries.forEach(Runnable::run);
      if (round > 10) {
        // One message of each node goes to itself.
        assertThat(deliveries).hasSize(NODE_IDS.size() * (HeartbeatGossip.FANOUT + 1));
        assertThat(Arrays.stream(lastUpdateRounds).flatMapToInt(Arrays::stream).min().orElseThrow())
            .isGreaterThan(round - 8);
      }
      deliveries.clear();
    }
  }

  @Test
  void rejectsOlderHeartbeatsAndForwardedOnesOfAnEarlierRun() {
    HeartbeatGossip receiver = nodes.get(0);
    Heartbeat first = createHeartbeat(nodes.get(1));
    Heartbeat second = createHeartbeat(nodes.get(1));

    assertThat(receiver.acceptHeartbeat(2, second)).isTrue();
    assertThat(receiver.acceptHeartbeat(1, first)).isFalse();
    assertThat(receiver.acceptHeartbeat(1, createHeartbeat(createNode(1, -1)))).isTrue();
    assertThat(receiver.acceptHeartbeat(2, second)).isFalse();
  }

  private static Heartbeat createHeartbeat(HeartbeatGossip node) {
    return node.createMessage(Heartbeat.newBuilder()).getHeartbeat();
  }

  private HeartbeatGossip createNode(int nodeId, long seed) {
    return new HeartbeatGossip(
        nodeId,
        seed,
        (receiverId, message) -> deliveries.add(() -> deliverMessage(nodeId, receiverId, message)));
  }

  private void deliverMessage(int senderId, int receiverId, PeerMessage message) {
    for (Heartbeat heartbeat :
        message.hasHeartbeat()
            ? List.of(message.getHeartbeat())
            : message.getHeartbeatBatch().getHeartbeatsList()) {
      if (nodes.get(receiverId).acceptHeartbeat(senderId, heartbeat)) {
        lastUpdateRounds[receiverId][heartbeat.getNodeId()] = round;
      }
    }
  }
}
