package dev.factd.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.bench.client.Clients;
import dev.factd.bench.sample.LookupSample;
import org.junit.jupiter.api.Test;

class LatenciesTest {
  private final Latencies latencies = new Latencies();

  @Test
  void refusalCountsAsTimeoutAndNotAsAchieved() {
    latencies.addLookup(new LookupSample(0, (short) 0, true, false, 0, 0, 0, 1000));

    assertThat(latencies.getPercentileMillis(100))
        .isGreaterThanOrEqualTo((double) Clients.REQUEST_TIMEOUT.toMillis());
    assertThat(latencies.toJson(1).get("achieved_per_s").asDouble()).isZero();
    assertThat(latencies.toJson(1).get("refused_fraction").asDouble()).isOne();
  }

  @Test
  void waitingLookupThatEndsStaleCountsAsItsWait() {
    latencies.addLookup(new LookupSample(0, (short) 0, false, false, 500, 0, 0, 1000));

    assertThat(latencies.getPercentileMillis(100)).isBetween(500.0, 501.0);
  }
}
