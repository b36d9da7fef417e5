package dev.factd.systemtests.scenarios;

import static dev.factd.protocol.FactStatus.FACT_STATUS_NOT_FOUND;
import static dev.factd.protocol.FactStatus.FACT_STATUS_STALE;
import static dev.factd.protocol.RepairState.REPAIR_STATE_INPUT_UNDEFINED;
import static dev.factd.protocol.RepairState.REPAIR_STATE_NO_WORKER;
import static dev.factd.protocol.WriteOutcome.WRITE_OUTCOME_APPLIED;
import static dev.factd.protocol.WriteOutcome.WRITE_OUTCOME_CONDITION_FAILED;
import static dev.factd.systemtests.scenarios.Fixtures.copyEvidence;
import static dev.factd.systemtests.scenarios.Fixtures.createDefinition;
import static dev.factd.systemtests.scenarios.Fixtures.createDefinitions;
import static dev.factd.systemtests.scenarios.Fixtures.createKeys;
import static dev.factd.systemtests.scenarios.Fixtures.encodeNumber;
import static dev.factd.systemtests.scenarios.Fixtures.readEvidenceNumber;
import static dev.factd.systemtests.scenarios.Fixtures.waitForResult;
import static dev.factd.systemtests.scenarios.Fixtures.waitUntil;
import static dev.factd.systemtests.scenarios.Fixtures.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import dev.factd.client.LookupOptions;
import dev.factd.client.NoticeConsumer;
import dev.factd.client.NoticeHandler;
import dev.factd.protocol.Definition;
import dev.factd.protocol.ExplainResponse;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.Notice;
import dev.factd.protocol.RepairState;
import dev.factd.protocol.ScannedFact;
import dev.factd.protocol.StaleCause;
import dev.factd.protocol.VersionedKey;
import dev.factd.protocol.WriteResponse;
import dev.factd.worker.FactContext;
import dev.factd.worker.FactFunction;
import dev.factd.worker.Worker;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** The life cycle of facts and subscriptions, through the SDKs. */
class FeaturesTest extends SharedClusterTestBase {
  @ConcurrentTest
  void revisionOfAnOverwrittenWriteSatisfiesNoCondition() {
    List<WriteResponse> responses = cluster.putUntilOverwritten("racing/rate");
    WriteResponse overwritten = responses.get(responses.size() - 2);
    WriteResponse stored = responses.getLast();

    assertThat(
            client
                .compareAndSet("racing/rate", overwritten.getRevision(), encodeNumber(-1))
                .getOutcome())
        .isEqualTo(WRITE_OUTCOME_CONDITION_FAILED);
    assertThat(
            client
                .compareAndSet("racing/rate", stored.getRevision(), encodeNumber(-2))
                .getOutcome())
        .isEqualTo(WRITE_OUTCOME_APPLIED);
  }

  @ConcurrentTest
  void unchangedInputRecommitsWithoutWorker() {
    client.put("cutoff/rate", encodeNumber(11));
    client.define(createDefinition("cutoff/rounded", "rounded"));
    client.define(createDefinition("cutoff/quote", "cutoff"));
    FactFunction round = context -> encodeNumber(readEvidenceNumber(context, "cutoff/rate") / 10);
    NoticeRecorder notices = new NoticeRecorder();
    try (NoticeConsumer _ = notices.subscribe(client, "cutoff/");
        Worker _ = cluster.buildWorker().register("rounded", round).start()) {
      FactFunction quote = context -> context.readFact("cutoff/rounded");
      try (Worker _ = cluster.buildWorker().register("cutoff", quote).start()) {
        cluster.waitForValue("cutoff/quote", 1);
      }
      client.put("cutoff/rate", encodeNumber(12));
      notices.waitForVersions(cluster.waitForValues(List.of("cutoff/quote"), 1));
      assertThat(notices.getNotices("cutoff/quote"))
          .extracting(Notice::getIsUnchanged)
          .containsExactly(false, true);

      client.put("cutoff/rate", encodeNumber(20));
      waitForRepairState("cutoff/quote", REPAIR_STATE_NO_WORKER);
      cluster.assertStatusOnEveryNode("cutoff/quote", FACT_STATUS_STALE);
    }
  }

  @ConcurrentTest
  void functionVersionChangeWaitsForWorkerWithThatVersion() {
    client.define(createDefinition("versioned", "versioned"));
    try (Worker _ = cluster.buildWorker().register("versioned", 1, _ -> encodeNumber(1)).start()) {
      cluster.waitForValue("versioned", 1);
      client.setFunctionVersion("versioned", 2);
      waitForRepairState("versioned", REPAIR_STATE_NO_WORKER);
      cluster.assertStatusOnEveryNode("versioned", FACT_STATUS_STALE);
      try (Worker _ =
          cluster.buildWorker().register("versioned", 2, _ -> encodeNumber(2)).start()) {
        cluster.waitForValue("versioned", 2);
      }
    }
  }

  @ConcurrentTest
  void redefinitionAndDeletionReachDependents() {
    Definition.Builder input = createDefinition("life/input", "constant").toBuilder();
    client.define(input.setParameters(encodeNumber(1)).build());
    client.define(createDefinition("life/dependent", "dependent"));
    NoticeRecorder notices = new NoticeRecorder();
    try (NoticeConsumer _ = notices.subscribe(client, "life/");
        Worker _ =
            cluster
                .buildWorker()
                .register("constant", FactContext::getParameters)
                .register("dependent", context -> context.readFact("life/input"))
                .start()) {
      cluster.waitForValue("life/dependent", 1);
      Definition changed = input.setParameters(encodeNumber(2)).build();
      assertThat(client.define(changed).getConflictingKeysList()).containsExactly("life/input");
      client.redefine(changed);
      cluster.waitForValue("life/dependent", 2);
      long oldVersion = cluster.waitForValue("life/input", 2);

      client.deleteFact("life/input");
      cluster.assertStatusOnEveryNode("life/input", FACT_STATUS_NOT_FOUND);
      cluster.assertStatusOnEveryNode("life/dependent", FACT_STATUS_STALE);
      assertThat(
              waitForRepairState("life/dependent", REPAIR_STATE_INPUT_UNDEFINED).getWaitsForList())
          .containsExactly("life/input");
      waitUntilAsserted(
          () -> assertThat(notices.getNotices("life/input")).anyMatch(Notice::getIsDeleted));

      client.define(input.setParameters(encodeNumber(3)).build());
      cluster.waitForValue("life/dependent", 3);
      assertThat(cluster.waitForValue("life/input", 3)).isGreaterThan(oldVersion);
    }
  }

  @ConcurrentTest
  void explainNamesInputVersionsAndTheCauseOfStaleness() {
    long usedVersion = client.put("explain/rate", encodeNumber(1)).getRevision();
    client.define(createDefinition("explain/cost", "explainCost"));
    client.define(createDefinition("explain/quote", "explainQuote"));
    try (Worker _ =
        cluster
            .buildWorker()
            .register("explainCost", copyEvidence("explain/rate"))
            .register("explainQuote", context -> context.readFact("explain/cost"))
            .start()) {
      cluster.waitForValue("explain/quote", 1);
    }
    long costVersion = cluster.waitForValue("explain/cost", 1);
    long currentVersion = client.put("explain/rate", encodeNumber(2)).getRevision();

    ExplainResponse explanation = client.explain("explain/quote");
    assertThat(explanation.getStatus()).isEqualTo(FACT_STATUS_STALE);
    assertThat(explanation.getDirectInputsList())
        .extracting(VersionedKey::getKey, VersionedKey::getVersion)
        .containsExactly(tuple("explain/cost", costVersion));
    assertThat(explanation.getTransitiveEvidenceList())
        .extracting(VersionedKey::getKey, VersionedKey::getVersion)
        .contains(tuple("explain/rate", usedVersion));
    assertThat(explanation.getStaleCausesList())
        .extracting(StaleCause::getKey, StaleCause::getUsedVersion, StaleCause::getCurrentVersion)
        .containsExactly(tuple("explain/rate", usedVersion, currentVersion));
    LookupResult result = client.lookup("explain/quote", LookupOptions.DEFAULT.withStaleValue());
    assertThat(result.getValue()).isEqualTo(ByteString.EMPTY);
    assertThat(result.getStaleValue()).isEqualTo(encodeNumber(1));
  }

  @ConcurrentTest
  void prefixSubscriptionReceivesOnlyMatchingKeys() {
    List<String> matchingKeys = createKeys("prefix/eu/", 200);
    List<String> otherKeys = createKeys("prefix/us/", 200);
    NoticeRecorder notices = new NoticeRecorder();
    try (NoticeConsumer _ = notices.subscribe(client, "prefix/eu/");
        Worker _ = cluster.buildWorker().register("prefix", _ -> encodeNumber(1)).start()) {
      client.defineAll(createDefinitions(otherKeys, "prefix"));
      cluster.waitForValues(otherKeys, 1);
      client.defineAll(createDefinitions(matchingKeys, "prefix"));
      notices.waitForVersions(cluster.waitForValues(matchingKeys, 1));
      assertThat(notices.getKeys()).containsExactlyInAnyOrderElementsOf(matchingKeys);
    }
  }

  @ConcurrentTest
  void consumersShareASubscriptionAndTakeOverFromEachOther() {
    List<String> keys = createKeys("shared/", 600);
    NoticeRecorder first = new NoticeRecorder();
    NoticeRecorder second = new NoticeRecorder();
    client.put("shared/rate", encodeNumber(1));
    try (NoticeConsumer _ = first.subscribe(client, "shared/");
        Worker _ = cluster.buildWorker().register("shared", copyEvidence("shared/rate")).start()) {
      try (NoticeConsumer _ = second.subscribe(client, "shared/")) {
        waitUntil("every shard has both consumers", () -> hasTwoConsumers("shared/"));
        client.defineAll(createDefinitions(keys, "shared"));
        waitUntil(
            "every fact has a notice",
            () -> Sets.union(first.getKeys(), second.getKeys()).size() == keys.size());
        assertThat(first.getKeys()).isNotEmpty();
        assertThat(second.getKeys()).isNotEmpty();
      }
      client.put("shared/rate", encodeNumber(2));
      first.waitForVersions(cluster.waitForValues(keys, 2));
    }
  }

  @ConcurrentTest
  void subscriberStartsFromCurrentStateWithoutGap() {
    List<String> keys = createKeys("state/", 3000);
    client.put("state/rate", encodeNumber(1));
    client.defineAll(createDefinitions(keys, "state"));
    Map<String, Long> knownVersions = new ConcurrentHashMap<>();
    // The write lands after the first page was read, so only notices can update those facts.
    Consumer<ScannedFact> stateHandler =
        fact -> {
          if (knownVersions.isEmpty()) {
            client.put("state/rate", encodeNumber(2));
          }
          knownVersions.put(fact.getDefinition().getKey(), fact.getResult().getVersion());
        };
    NoticeHandler noticeHandler =
        batch -> {
          for (Notice notice : batch.getNoticesList()) {
            knownVersions.merge(notice.getKey(), notice.getVersion(), Math::max);
          }
        };
    try (Worker _ = cluster.buildWorker().register("state", copyEvidence("state/rate")).start()) {
      cluster.waitForValues(keys, 1);
      try (NoticeConsumer _ =
          client.consumeFromCurrentState("state", "state/", stateHandler, noticeHandler)) {
        waitUntil("the scan is complete", () -> knownVersions.size() == keys.size());
        Map<String, Long> versions = cluster.waitForValues(keys, 2);
        waitUntil("the subscriber knows every version", () -> knownVersions.equals(versions));
      }
    }
  }

  private ExplainResponse waitForRepairState(String key, RepairState expectedState) {
    return waitForResult(
        () -> client.explain(key), explanation -> explanation.getRepairState() == expectedState);
  }

  private boolean hasTwoConsumers(String subscription) {
    return cluster.getSubscriptionStatuses(subscription).stream()
        .allMatch(status -> status.getConsumerCount() == 2);
  }
}
