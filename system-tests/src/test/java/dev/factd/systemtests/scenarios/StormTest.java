package dev.factd.systemtests.scenarios;

import static dev.factd.protocol.FactStatus.FACT_STATUS_STALE;
import static dev.factd.protocol.FactStatus.FACT_STATUS_VALID;
import static dev.factd.protocol.Outcome.OUTCOME_ACCEPTED;
import static dev.factd.protocol.ResultKind.RESULT_KIND_COMMIT;
import static dev.factd.protocol.ResultKind.RESULT_KIND_RENEW;
import static dev.factd.systemtests.scenarios.Elections.requireSameTerms;
import static dev.factd.systemtests.scenarios.Elections.runInOneTerm;
import static dev.factd.systemtests.scenarios.Fixtures.copyEvidence;
import static dev.factd.systemtests.scenarios.Fixtures.createDefinition;
import static dev.factd.systemtests.scenarios.Fixtures.createDefinitions;
import static dev.factd.systemtests.scenarios.Fixtures.createKeys;
import static dev.factd.systemtests.scenarios.Fixtures.decodeNumber;
import static dev.factd.systemtests.scenarios.Fixtures.encodeNumber;
import static dev.factd.systemtests.scenarios.Fixtures.parseIndex;
import static dev.factd.systemtests.scenarios.Fixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.factd.client.FactdClient;
import dev.factd.client.NoticeConsumer;
import dev.factd.protocol.LookupResult;
import dev.factd.systemtests.scenarios.ManualWorker.Claim;
import dev.factd.worker.FactFunction;
import dev.factd.worker.Worker;
import io.grpc.ManagedChannel;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.health.v1.HealthGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** One write makes many facts stale while 400 slots wait for work (P2, P3, P4). */
@Isolated
class StormTest extends SharedClusterTestBase {
  private static final int WORKER_COUNT = 4;
  private static final int SLOTS_PER_WORKER = 100;
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(10);

  @Test
  void stormOf250000FactsBlocksNoRequestAndCommitsEachFactOnce() throws Exception {
    client.put("unrelated/rate", encodeNumber(7));
    client.define(createDefinition("unrelated/quote", "unrelated"));
    try (Worker _ =
        cluster.buildWorker().register("unrelated", copyEvidence("unrelated/rate")).start()) {
      cluster.waitForValue("unrelated/quote", 7);
    }
    try (Storm storm = new Storm("wide", 250_000, copyEvidence("wide/rate"))) {
      storm.repairAll();
      runInOneTerm(cluster, "renewed", name -> checkOtherRequestsDuringStorm(storm, name));
    }
  }

  private void checkOtherRequestsDuringStorm(Storm storm, String name) throws Exception {
    client.define(createDefinition(name + "/quote", name));
    cluster.waitUntilBalanced();
    try (ManualWorker worker = new ManualWorker(cluster, name);
        Channels channels = new Channels(cluster)) {
      List<Long> terms = cluster.getTerms();
      Claim claim = worker.claimLease();
      try (BackgroundLoop _ =
              new BackgroundLoop(
                  CHECK_INTERVAL,
                  () -> cluster.assertStatusOnEveryNode("unrelated/quote", FACT_STATUS_VALID));
          BackgroundLoop _ =
              new BackgroundLoop(
                  CHECK_INTERVAL,
                  () -> {
                    assertThat(worker.sendResult(claim, RESULT_KIND_RENEW, 0))
                        .isEqualTo(OUTCOME_ACCEPTED);
                    channels.getAll().forEach(channel -> assertServing(channel, terms));
                  })) {
        storm.repairAll();
      }
      assertThat(worker.sendResult(claim, RESULT_KIND_COMMIT, 0)).isEqualTo(OUTCOME_ACCEPTED);
      requireSameTerms(terms, cluster.getTerms());
    }
  }

  @Test
  void stormInThreeLevelsCommitsEachFactOnce() {
    int levelSize = 10_000;
    FactFunction function =
        context -> {
          int index = parseIndex(context.getKey());
          if (index < levelSize) {
            return context.readEvidence("levels/rate").orElseThrow();
          }
          int inputLevelStart = (index / levelSize - 1) * levelSize;
          List<ByteString> inputs =
              context.readFacts(
                  List.of(
                      "levels/" + (inputLevelStart + index % levelSize),
                      "levels/" + (inputLevelStart + index % 100)));
          return encodeNumber(Math.min(decodeNumber(inputs.get(0)), decodeNumber(inputs.get(1))));
        };
    try (Storm storm = new Storm("levels", 3 * levelSize, function)) {
      storm.repairAll();
      storm.repairAll();
    }
  }

  private void assertServing(ManagedChannel channel, List<Long> terms) {
    ServingStatus status =
        HealthGrpc.newBlockingStub(channel)
            .check(HealthCheckRequest.getDefaultInstance())
            .getStatus();
    if (status != ServingStatus.SERVING) {
      requireSameTerms(terms, cluster.getTerms());
    }
    assertThat(status).isEqualTo(ServingStatus.SERVING);
  }

  /** Facts whose value is the rate, with their workers and their subscriber. */
  private final class Storm implements AutoCloseable {
    private final String name;
    private final List<String> keys;
    private final NoticeRecorder notices = new NoticeRecorder();
    private final NoticeConsumer consumer;
    private final List<Worker> workers = new ArrayList<>();
    private final AtomicLong acknowledgedRate = new AtomicLong();

    Storm(String name, int factCount, FactFunction function) {
      this.name = name;
      keys = createKeys(name + "/", factCount);
      consumer = notices.subscribe(client, name + "/");
      client.put(name + "/rate", encodeNumber(1));
      client.defineAll(createDefinitions(keys, name));
      for (int index = 0; index < WORKER_COUNT; index++) {
        workers.add(cluster.buildWorker().slots(SLOTS_PER_WORKER).register(name, function).start());
      }
    }

    /** The first call is the initial load. Each later one adds exactly one commit to each fact. */
    void repairAll() {
      long rate = acknowledgedRate.get() + 1;
      try (BackgroundLoop _ = new BackgroundLoop(CHECK_INTERVAL, this::checkLookups)) {
        if (rate > 1) {
          client.put(name + "/rate", encodeNumber(rate));
        }
        acknowledgedRate.set(rate);
        waitUntil("every fact has a notice", () -> notices.getNoticeCount() >= rate * keys.size());
      }
      Map<String, Long> versions = cluster.waitForValues(keys, rate);
      notices.waitForVersions(versions);
      assertThat(keys.stream().filter(key -> notices.getVersions(key).size() != rate)).isEmpty();
    }

    private void checkLookups() {
      for (FactdClient node : cluster.getPinnedClients()) {
        long minimumRate = acknowledgedRate.get();
        List<String> sample =
            ThreadLocalRandom.current().ints(20, 0, keys.size()).mapToObj(keys::get).toList();
        for (LookupResult result : node.lookupAll(sample)) {
          if (result.getStatus() != FACT_STATUS_STALE) {
            assertThat(result.getStatus()).as(result.getMessage()).isEqualTo(FACT_STATUS_VALID);
            assertThat(decodeNumber(result.getValue())).isGreaterThanOrEqualTo(minimumRate);
          }
        }
      }
    }

    @Override
    public void close() {
      workers.forEach(Worker::close);
      consumer.close();
    }
  }
}
