package dev.factd.systemtests.scenarios;

import static dev.factd.protocol.FactStatus.FACT_STATUS_STALE;
import static dev.factd.protocol.FactStatus.FACT_STATUS_VALID;
import static dev.factd.protocol.Outcome.OUTCOME_ACCEPTED;
import static dev.factd.protocol.ResultKind.RESULT_KIND_COMMIT;
import static dev.factd.protocol.ResultKind.RESULT_KIND_RENEW;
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
import dev.factd.protocol.ReplicaStatus;
import dev.factd.protocol.ShardStatus;
import dev.factd.systemtests.scenarios.ManualWorker.Claim;
import dev.factd.worker.FactFunction;
import dev.factd.worker.Worker;
import io.grpc.ManagedChannel;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse;
import io.grpc.health.v1.HealthGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** One write makes many facts stale while 400 slots wait for work (P2, P3, P4). */
@Isolated
class StormTest extends SharedClusterTestBase {
  private static final int WORKER_COUNT = 4;
  private static final int SLOTS_PER_WORKER = 100;

  @Test
  void stormOf250000FactsBlocksNoRequestAndCommitsEachFactOnce() throws Exception {
    client.put("unrelated/rate", encodeNumber(7));
    client.define(createDefinition("unrelated/quote", "unrelated"));
    try (Worker _ =
        cluster.buildWorker().register("unrelated", copyEvidence("unrelated/rate")).start()) {
      cluster.waitForValue("unrelated/quote", 7);
    }
    client.define(createDefinition("renewed/quote", "renewed"));
    try (Storm storm = new Storm("wide", 250_000, copyEvidence("wide/rate"));
        ManualWorker worker = new ManualWorker(cluster, "renewed");
        Channels channels = new Channels(cluster)) {
      storm.repairAll(1);
      List<Long> terms = getTerms();
      Claim claim = worker.claimLease();
      ThrowingRunnable checkOtherRequests =
          () -> {
            cluster.assertStatusOnEveryNode("unrelated/quote", FACT_STATUS_VALID);
            assertThat(worker.sendResult(claim, RESULT_KIND_RENEW, 0)).isEqualTo(OUTCOME_ACCEPTED);
            channels.getAll().forEach(StormTest::assertServing);
          };
      try (BackgroundLoop _ = new BackgroundLoop(Duration.ofMillis(10), checkOtherRequests)) {
        storm.repairAll(2);
      }
      assertThat(worker.sendResult(claim, RESULT_KIND_COMMIT, 0)).isEqualTo(OUTCOME_ACCEPTED);
      assertThat(getTerms()).isEqualTo(terms);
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
      storm.repairAll(1);
      storm.repairAll(2);
    }
  }

  private static void assertServing(ManagedChannel channel) {
    assertThat(
            HealthGrpc.newBlockingStub(channel)
                .check(HealthCheckRequest.getDefaultInstance())
                .getStatus())
        .isEqualTo(HealthCheckResponse.ServingStatus.SERVING);
  }

  /** Returns the Raft term of every replica of every group. */
  private List<Long> getTerms() {
    return Stream.concat(
            cluster.getPinnedClients().stream().map(node -> node.getNodeStatus().getRoot()),
            cluster.getShardStatuses().stream().map(ShardStatus::getReplica))
        .map(ReplicaStatus::getTerm)
        .toList();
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

    /** Rate 1 is the initial load. Each later rate adds exactly one commit to each fact. */
    void repairAll(int rate) {
      try (BackgroundLoop _ = new BackgroundLoop(Duration.ofMillis(10), this::checkLookups)) {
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
