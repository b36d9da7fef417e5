package dev.factd.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.client.FactdClient;
import dev.factd.client.FakeCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class EndpointTest {
  @Test
  void timeoutOfAConnectionGrowsUntilASlowNodeAnswers() {
    try (FakeCluster servers = new FakeCluster(1)) {
      servers.topologyDelay = Duration.ofMillis(6_800);
      try (FactdClient client = FactdClient.connect(servers.getOptions(0))) {
        assertThat(client.withTimeout(Duration.ofMinutes(1)).getAll(List.of()).getRevision())
            .isEqualTo(servers.revision);
      }
    }
  }
}
