package dev.factd.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;

class SubscriptionIdsTest {
  @Test
  void higherIdOfAnotherShardIsNoRecreation() {
    SubscriptionIds first = SubscriptionIds.parseEventId(null);
    first.addIds(Map.of(0, 12L, 2, 12L));

    SubscriptionIds second = SubscriptionIds.parseEventId(first.formatEventId());
    second.addIds(Map.of(1, 13L, 2, 12L));

    assertThat(second.formatEventId()).isEqualTo("12:5,13:2");
  }

  @Test
  void changedIdOfAShardIsARecreation() {
    assertThatThrownBy(() -> SubscriptionIds.parseEventId("12:5,13:2").addIds(Map.of(2, 13L)))
        .hasMessageContaining("deleted and created again");
  }

  @Test
  void malformedEventIdIsRefused() {
    assertThatThrownBy(() -> SubscriptionIds.parseEventId("12"))
        .hasMessageContaining("Last-Event-ID must be");
  }
}
