package dev.factd.systemtests.scenarios;

import static dev.factd.protocol.FactStatus.FACT_STATUS_VALID;
import static dev.factd.systemtests.scenarios.Fixtures.copyEvidence;
import static dev.factd.systemtests.scenarios.Fixtures.createDefinitions;
import static dev.factd.systemtests.scenarios.Fixtures.createKeys;
import static dev.factd.systemtests.scenarios.Fixtures.decodeNumber;
import static dev.factd.systemtests.scenarios.Fixtures.encodeNumber;
import static dev.factd.systemtests.scenarios.Fixtures.parseIndex;
import static dev.factd.systemtests.scenarios.Fixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.factd.client.FactdClient;
import dev.factd.protocol.LookupResult;
import dev.factd.testsupport.HostStallMonitor;
import dev.factd.worker.FactFunction;
import dev.factd.worker.Worker;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/** Facts keep reaching VALID while their rate changes 50 times a second (P2, P3). */
class ChurnTest extends SharedClusterTestBase {
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(20);
  private static final Duration COMPUTE_TIME = Duration.ofMillis(200);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(5);
  private static final Duration PERIOD = Duration.ofSeconds(10);

  @ConcurrentTest
  void slowDependentsBecomeValidThroughoutOneMinuteOfChurn() throws Exception {
    List<String> keys = createKeys("churn/quote/", 20);
    Churn churn = new Churn("churn/rate", keys);
    client.defineAll(createDefinitions(keys, "churn"));
    FactFunction function = addComputeTime(copyEvidence("churn/rate"));
    try (Worker _ = cluster.buildWorker().slots(20).register("churn", function).start()) {
      cluster.waitForValues(keys, 0);
      try (BackgroundLoop _ = new BackgroundLoop(WRITE_INTERVAL, churn::submitWrite);
          BackgroundLoop _ = new BackgroundLoop(CHECK_INTERVAL, churn::checkLookups)) {
        for (int period = 0; period < 6; period++) {
          long periodStartRate = churn.submittedRate.get();
          try (HostStallMonitor host = HostStallMonitor.start()) {
            Thread.sleep(PERIOD);
            if (churn.getOldestValidRate() <= periodStartRate) {
              // Only the time for which the host ran counts toward the period.
              Thread.sleep(host.getStalledTime());
            }
          }
          assertThat(churn.getOldestValidRate())
              .as("the rate that every fact has reached in period %s", period)
              .isGreaterThan(periodStartRate);
        }
      }
      churn.assertConvergence();
    }
  }

  @ConcurrentTest
  void chainOfTwoSecondsBecomesValidRepeatedlyDuringChurn() {
    List<String> keys = createKeys("chain/", 10);
    Churn churn = new Churn("chain/rate", List.of(keys.getLast()));
    client.defineAll(createDefinitions(keys, "chain"));
    FactFunction function =
        addComputeTime(
            context -> {
              int index = parseIndex(context.getKey());
              return index == 0
                  ? context.readEvidence("chain/rate").orElseThrow()
                  : context.readFact(keys.get(index - 1));
            });
    try (Worker _ = cluster.buildWorker().register("chain", function).start()) {
      cluster.waitForValues(keys, 0);
      try (BackgroundLoop _ = new BackgroundLoop(WRITE_INTERVAL, churn::submitWrite);
          BackgroundLoop _ = new BackgroundLoop(CHECK_INTERVAL, churn::checkLookups)) {
        for (int round = 0; round < 4; round++) {
          long roundStartRate = churn.submittedRate.get();
          waitUntil("the last fact is VALID", () -> churn.getOldestValidRate() > roundStartRate);
        }
      }
      churn.assertConvergence();
    }
  }

  private static FactFunction addComputeTime(FactFunction function) {
    return context -> {
      ByteString value = function.compute(context);
      Thread.sleep(COMPUTE_TIME);
      return value;
    };
  }

  /** Writes increasing rates, and checks lookups of facts whose value is the rate. Thread-safe. */
  private final class Churn {
    final AtomicLong submittedRate = new AtomicLong();
    private final AtomicLong acknowledgedRate = new AtomicLong();
    private final Queue<CompletableFuture<?>> writes = new ConcurrentLinkedQueue<>();
    private final Map<String, Long> validRates = new ConcurrentHashMap<>();
    private final String rateKey;
    private final List<String> factKeys;

    Churn(String rateKey, List<String> factKeys) {
      this.rateKey = rateKey;
      this.factKeys = factKeys;
      client.put(rateKey, encodeNumber(0));
    }

    void submitWrite() {
      long rate = submittedRate.incrementAndGet();
      writes.add(
          client
              .async()
              .put(rateKey, encodeNumber(rate))
              .thenRun(() -> acknowledgedRate.accumulateAndGet(rate, Math::max)));
    }

    void checkLookups() {
      for (FactdClient node : cluster.getPinnedClients()) {
        long minimumRate = acknowledgedRate.get();
        List<LookupResult> results = node.lookupAll(factKeys);
        for (int index = 0; index < factKeys.size(); index++) {
          if (results.get(index).getStatus() == FACT_STATUS_VALID) {
            long rate = decodeNumber(results.get(index).getValue());
            assertThat(rate).isGreaterThanOrEqualTo(minimumRate);
            validRates.put(factKeys.get(index), rate);
          }
        }
      }
    }

    long getOldestValidRate() {
      return factKeys.stream().mapToLong(key -> validRates.getOrDefault(key, 0L)).min().orElse(0);
    }

    void assertConvergence() {
      writes.forEach(CompletableFuture::join);
      cluster.waitForValues(factKeys, submittedRate.get());
    }
  }
}
