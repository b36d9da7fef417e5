package dev.factd.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.factd.protocol.Topology;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SubscriptionIdsTest {
  private static final Topology TOPOLOGY =
      Topology.newBuilder().setClusterUid(7).setFeatureLevel(1).build();

  @Test
  void sameIdOfAnotherClusterIsRefused() {
    assertThatThrownBy(() -> SubscriptionIds.parseEventId("8/12:5", TOPOLOGY))
        .hasMessageContaining("another cluster");
  }

  @Test
  void idHasNoClusterBeforeTheUpgradeIsFinalized() {
    Topology topology = TOPOLOGY.toBuilder().setFeatureLevel(0).build();

    assertThat(SubscriptionIds.parseEventId("12:5", topology).formatEventId()).isEqualTo("12:5");
  }

  @Test
  void higherIdOfAnotherShardIsNoRecreation() {
    SubscriptionIds first = SubscriptionIds.parseEventId(null, TOPOLOGY);
    first.addIds(Map.of(0, 12L, 2, 12L));

    SubscriptionIds second = SubscriptionIds.parseEventId(first.formatEventId(), TOPOLOGY);
    second.addIds(Map.of(1, 13L, 2, 12L));

    assertThat(second.formatEventId()).isEqualTo("7/12:5,13:2");
  }

  @Test
  void changedIdOfAShardIsARecreation() {
    assertThatThrownBy(
            () -> SubscriptionIds.parseEventId("12:5,13:2", TOPOLOGY).addIds(Map.of(2, 13L)))
        .hasMessageContaining("deleted and created again");
  }

  @Test
  void malformedEventIdIsRefused() {
    assertThatThrownBy(() -> SubscriptionIds.parseEventId("12", TOPOLOGY))
        .hasMessageContaining("Last-Event-ID must be");
  }
}
