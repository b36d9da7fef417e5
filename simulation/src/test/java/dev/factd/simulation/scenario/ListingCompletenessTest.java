package dev.factd.simulation.scenario;

import static dev.factd.protocol.FactStatus.FACT_STATUS_STALE;
import static dev.factd.protocol.KeyKind.KEY_KIND_EVIDENCE;
import static dev.factd.simulation.scenario.Inspections.listDependents;
import static dev.factd.simulation.scenario.Inspections.listKeys;
import static dev.factd.simulation.scenario.Inspections.selectDependents;
import static dev.factd.simulation.scenario.Inspections.setVersion;
import static dev.factd.simulation.scenario.TestCluster.SHARD_GROUP;
import static dev.factd.simulation.scenario.TestCluster.SHARD_LEADER;
import static dev.factd.testsupport.OpenBugException.assertBugIsFixed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.protocol.Change;
import dev.factd.protocol.DefineRequest;
import dev.factd.protocol.Definition;
import dev.factd.protocol.ListFactsRequest;
import dev.factd.protocol.ListFactsResponse;
import dev.factd.protocol.ListedFact;
import dev.factd.simulation.client.Job;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.model.Program;
import dev.factd.simulation.runtime.Scheduler;
import dev.factd.testsupport.OpenBugException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A listing has every fact that matches from its first page to its last. */
class ListingCompletenessTest {
  private static List<String> defineQuotes(TestCluster context, int firstIndex, int endIndex) {
    DefineRequest.Builder request = DefineRequest.newBuilder();
    Program program = TestCluster.createProgram(1000, 0, Key.ofEvidence("rate"));
    for (int index = firstIndex; index < endIndex; index++) {
      Definition definition = context.catalog.createDefinition("quote" + index, program, List.of());
      context.catalog.addInitialDefinition(definition);
      request.addDefinitions(definition);
    }
    context.callWithRetries(api -> api.define(request.build()));
    ListFactsRequest.Builder stale = ListFactsRequest.newBuilder().addStatuses(FACT_STATUS_STALE);
    while (!listKeys(context, stale).isEmpty()) {
      context.runFor(1_000);
    }
    return IntStream.range(0, endIndex).mapToObj(index -> "quote" + index).toList();
  }

  @Test
  void listingThatStartsDuringAScanIgnoresTheCandidatesOfAnEarlierOne() {
    try (TestCluster context = new TestCluster(1)) {
      context.putEvidence("rate", 1);
      context.startWorker();
      List<String> firstKeys = defineQuotes(context, 0, 1);
      assertThat(listDependents(context, KEY_KIND_EVIDENCE, "rate")).isEqualTo(firstKeys);
      List<String> keys = defineQuotes(context, 1, 3_000);
      ListFactsRequest.Builder request = selectDependents(KEY_KIND_EVIDENCE, "rate");

      // The scan that a function version starts cannot end before this entry has applied.
      context.getReplica(SHARD_LEADER, SHARD_GROUP).delayApply(500 * Scheduler.MILLISECOND);
      var _ = context.getApi(0).define(context.createDefineRequest(List.of("other")));
      context.runFor(50);
      context.writeChange(setVersion("unrelated", 2, false));
      ListFactsResponse firstPage = context.waitFor(context.getApi(0).listFacts(request.build()));
      context.runFor(1_000);

      assertThat(firstPage.getNextCursor()).isNotZero();
      List<String> listed =
          new ArrayList<>(listKeys(context, request.setCursor(firstPage.getNextCursor())));
      firstPage.getFactsList().stream().map(ListedFact::getKey).forEach(listed::add);
      assertThat(listed.stream().sorted().toList()).isEqualTo(keys.stream().sorted().toList());
    }
  }

  @Test
  @ExpectedToFail(
      value = "only the leader knows what an unfinished run has read",
      withExceptions = OpenBugException.class)
  void factWithAnUnfinishedRunStaysADependentAfterAnElection() {
    try (TestCluster context = new TestCluster(1)) {
      context.defineQuote();
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
      worker.takeJob();
      assertThat(listDependents(context, KEY_KIND_EVIDENCE, "rate")).containsExactly("quote");

      context.electLeader(SHARD_GROUP, 1);
      List<String> dependents = listDependents(context, KEY_KIND_EVIDENCE, "rate");

      assertBugIsFixed(() -> assertThat(dependents).containsExactly("quote"));
    }
  }

  @SeededTest
  void listingReflectsAnAcknowledgedRedefinition(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      context.getReplica(SHARD_LEADER, SHARD_GROUP).delayApply(500 * Scheduler.MILLISECOND);
      context.createDefineRequest(List.of("created"));
      for (String key : List.of("quote", "created")) {
        Program program = new Program("other", List.of(), 10, 1);
        context.writeChange(
            Change.newBuilder()
                .setRedefineFact(context.catalog.createDefinition(key, program, List.of()))
                .build());
      }

      assertThat(listKeys(context, ListFactsRequest.newBuilder().setFunction("other")))
          .containsExactlyInAnyOrder("quote", "created");
    }
  }

  @SeededTest
  void factWithPendingCommitIsListedAsStaleOrIsValid(long seed) {
    try (TestCluster context = new TestCluster(seed)) {
      context.defineQuote();
      ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
      Job job = worker.takeJob();
      context.getReplica(SHARD_LEADER, SHARD_GROUP).delayApply(500 * Scheduler.MILLISECOND);
      var outcome = worker.startCommit(job);
      context.runFor(50);

      List<String> staleKeys =
          listKeys(context, ListFactsRequest.newBuilder().addStatuses(FACT_STATUS_STALE));

      long staleCount = context.getStatus(SHARD_LEADER).getShards(0).getLeader().getStaleCount();
      assertThat(staleKeys).hasSize((int) staleCount);
      context.waitFor(outcome);
    }
  }
}
