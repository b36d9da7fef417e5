package dev.factd.simulation.scenario;

import static dev.factd.protocol.FactStatus.FACT_STATUS_FAILED;
import static dev.factd.protocol.FactStatus.FACT_STATUS_NOT_FOUND;
import static dev.factd.protocol.FactStatus.FACT_STATUS_STALE;
import static dev.factd.protocol.FactStatus.FACT_STATUS_VALID;
import static dev.factd.simulation.scenario.Inspections.listDependents;
import static dev.factd.simulation.scenario.Inspections.waitForRepairs;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.api.Cancellation;
import dev.factd.protocol.Change;
import dev.factd.protocol.Definition;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.KeyKind;
import dev.factd.protocol.LookupRequest;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.RepairState;
import dev.factd.protocol.SystemKeys;
import dev.factd.protocol.WorkRequest;
import dev.factd.simulation.client.Job;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.model.Program;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lookups and functions define the facts that they read, under an enabled prefix. */
class DefineOnReadTest {
  private static final String POLICY_KEY = SystemKeys.DEFINE_ON_READ_PREFIX + "new/";
  private static final Key RATE = Key.ofEvidence("rate");
  private static final int FAILING_RATE = 13;

  @Test
  void oneLookupCreatesTheChainAfterARestartFromSnapshots() {
    try (TestCluster context = startCluster(3)) {
      context.cluster.crashNode(1);
      context.runFor(5_000);
      for (int value = 100; value < 300; value++) {
        context.putEvidence("rate", value);
      }
      context.cluster.startNode(1);
      context.waitUntilReady(1);
      context.startWorker();

      assertThat(lookUp(context, 1, getDefinition(context, "new/quote")).getStatus())
          .isEqualTo(FACT_STATUS_VALID);
      assertThat(context.lookupFact(0, "new/cost").getStatus()).isEqualTo(FACT_STATUS_VALID);
    }
  }

  @Test
  void delayedLookupDoesNotUndoALaterDelete() {
    try (TestCluster context = startCluster(1)) {
      Definition definition = getDefinition(context, "new/cost");
      LookupRequest request =
          LookupRequest.newBuilder()
              .addKeys("new/cost")
              .addDefinitions(definition)
              .setBaseRevision(context.putEvidence("rate", 2).getRevision())
              .build();
      assertThat(context.waitFor(context.startLookup(0, request, Cancellation.NONE)).getStatus())
          .isEqualTo(FACT_STATUS_STALE);
      context.deleteFact("new/cost");

      LookupResult result = context.waitFor(context.startLookup(1, request, Cancellation.NONE));

      assertThat(result.getStatus()).isEqualTo(FACT_STATUS_NOT_FOUND);
    }
  }

  @Test
  void existingDefinitionStays() {
    try (TestCluster context = startWithChain()) {
      Definition other =
          getDefinition(context, "new/cost").toBuilder().setFunction("other").build();

      assertThat(lookUp(context, 0, other).getStatus()).isEqualTo(FACT_STATUS_VALID);
      assertThat(context.explainFact("new/cost").getDefinition().getFunction())
          .isEqualTo(TestCluster.FUNCTION);
    }
  }

  @Test
  void lookupDefinesNeitherAnotherPrefixNorAnInvalidDefinition() {
    try (TestCluster context = startCluster(1)) {
      Definition definition = getDefinition(context, "new/cost");

      LookupResult denial = lookUp(context, 0, definition.toBuilder().setKey("old/cost").build());
      LookupResult refusal = lookUp(context, 0, definition.toBuilder().clearFunction().build());

      assertThat(denial.getStatus()).isEqualTo(FACT_STATUS_NOT_FOUND);
      assertThat(denial.getMessage()).contains("not enabled", "old/cost");
      assertThat(refusal.getErrorCode()).isEqualTo(ErrorCode.ERROR_CODE_INVALID_ARGUMENT);
      assertThat(context.lookupFact(0, "new/cost").getStatus()).isEqualTo(FACT_STATUS_NOT_FOUND);
    }
  }

  @Test
  void deletedInputReturnsWithoutAWithdrawalOfItsReader() {
    try (TestCluster context = startWithChain()) {
      context.deleteFact("new/cost");

      context.waitUntilValid("new/quote");

      assertThat(context.lookupFact(0, "new/cost").getStatus()).isEqualTo(FACT_STATUS_VALID);
      context.runFor(1_000);
      assertThat(context.cluster.getHistory().getNotices("new/tax").values())
          .hasSizeGreaterThan(1)
          .noneMatch(notice -> notice.getIsWithdrawn());
    }
  }

  @Test
  void deletedFailedInputReturnsAlsoAfterAnElection() {
    try (TestCluster context = startCluster(1)) {
      context.putEvidence("rate", FAILING_RATE);
      context.startWorker();
      lookUp(context, 0, getDefinition(context, "new/quote"));
      context.waitForStatus("new/quote", FACT_STATUS_FAILED);
      context.electLeader(TestCluster.SHARD_GROUP, 1);
      context.runFor(5_000);

      context.deleteFact("new/cost");

      context.waitForStatus("new/cost", FACT_STATUS_FAILED);
    }
  }

  @Test
  void readWithoutADefinitionWaitsForTheInput() {
    try (TestCluster context = startWithChain()) {
      context.catalog.setDefinedOnRead(false);

      context.deleteFact("new/cost");
      context.runFor(5_000);

      for (int count = 0; count < 20; count++) {
        assertThat(context.explainFact("new/tax").getRepairState())
            .isEqualTo(RepairState.REPAIR_STATE_INPUT_UNDEFINED);
        context.runFor(7);
      }
    }
  }

  @Test
  void readerFailsWhileThePrefixIsDisabled() {
    try (TestCluster context = startWithChain()) {
      context.writeChange(Change.newBuilder().setDeleteEvidence(POLICY_KEY).build());

      context.deleteFact("new/cost");

      context.waitForStatus("new/tax", FACT_STATUS_FAILED);
      assertThat(context.lookupFact(0, "new/tax").getMessage()).contains("not enabled", "new/cost");
      context.putEvidence(POLICY_KEY, 0);
      context.waitUntilValid("new/quote");
    }
  }

  @Test
  void readerDependsOnTheInputWhoseDefinitionWasRefused() {
    try (TestCluster context = startCluster(1)) {
      context.writeChange(Change.newBuilder().setDeleteEvidence(POLICY_KEY).build());
      context.defineFact("reader", Key.ofFact("new/cost"));
      context.startWorker();
      context.waitForStatus("reader", FACT_STATUS_FAILED);
      context.runFor(20_000);
      assertThat(listDependents(context, KeyKind.KEY_KIND_FACT, "new/cost"))
          .containsExactly("reader");

      Change change =
          Change.newBuilder().setRedefineFact(getDefinition(context, "new/cost")).build();
      long revision = context.writeChange(change).getRevision();

      assertThat(waitForRepairs(context, revision, 1_000).getIsDone()).isTrue();
      assertThat(context.lookupFact(0, "reader").getStatus()).isEqualTo(FACT_STATUS_VALID);
    }
  }

  @Test
  void readerOfADeletedInputRunsAgainAfterItsLeaseIsReleased() {
    try (TestCluster context = startCluster(1)) {
      context.electLeader(TestCluster.SHARD_GROUP, 0);
      context.putEvidence("rate", FAILING_RATE);
      lookUp(context, 0, getDefinition(context, "new/cost"));
      lookUp(context, 0, getDefinition(context, "new/tax"));
      ManualWorker worker = new ManualWorker(context, 0);
      worker.commitJob(worker.takeJob());
      context.waitForStatus("new/tax", FACT_STATUS_FAILED);
      worker.releaseNextLease("new/tax");
      int leaseCount =
          Collections.frequency(context.cluster.getHistory().getLeasedKeys(), "new/tax");

      context.deleteFact("new/cost");
      context.runFor(200);

      assertThat(Collections.frequency(context.cluster.getHistory().getLeasedKeys(), "new/tax"))
          .isEqualTo(leaseCount + 2);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 5_000})
  void enablingThePrefixQueuesTheReadersOfAnUndefinedInput(int durationMillis) {
    try (TestCluster context = startCluster(1)) {
      context.putEvidence("rate", FAILING_RATE);
      context.startWorker();
      lookUp(context, 0, getDefinition(context, "new/tax"));
      context.waitForStatus("new/tax", FACT_STATUS_FAILED);
      context.writeChange(Change.newBuilder().setDeleteEvidence(POLICY_KEY).build());
      context.deleteFact("new/cost");
      context.runFor(durationMillis);

      context.putEvidence(POLICY_KEY, 0);

      context.waitForStatus("new/cost", FACT_STATUS_FAILED);
    }
  }

  @Test
  void endedLeaseDefinesNothing() {
    try (TestCluster context = startCluster(1)) {
      context.defineFact("reader", RATE);
      context.electLeader(TestCluster.SHARD_GROUP, 0);
      ManualWorker worker = new ManualWorker(context, 0);
      Job job = worker.takeJob();
      context.deleteFact("reader");

      WorkRequest.Builder read = job.createReadRequest(Key.ofFact("new/cost")).toBuilder();
      read.getReadsBuilder(0).addDefinitions(getDefinition(context, "new/cost"));
      worker.startRead(job, read.build());
      context.runFor(1_000);

      assertThat(context.lookupFact(0, "new/cost").getStatus()).isEqualTo(FACT_STATUS_NOT_FOUND);
    }
  }

  private static TestCluster startWithChain() {
    TestCluster context = startCluster(3);
    context.startWorker();
    lookUp(context, 0, getDefinition(context, "new/quote"));
    context.waitUntilValid("new/quote");
    return context;
  }

  /** Only the catalog has the definitions of the chain. */
  private static TestCluster startCluster(int shardCount) {
    TestCluster context = new TestCluster(1, shardCount);
    context.putEvidence("rate", 1);
    context.putEvidence(POLICY_KEY, 0);
    addToCatalog(context, "new/cost", new Program.FailIf(RATE, FAILING_RATE));
    addToCatalog(context, "new/tax", new Program.Read(Key.ofFact("new/cost")));
    addToCatalog(context, "new/quote", new Program.Read(Key.ofFact("new/tax")));
    context.catalog.setDefinedOnRead(true);
    return context;
  }

  private static void addToCatalog(TestCluster context, String key, Program.Step step) {
    Program program =
        new Program(TestCluster.FUNCTION, List.of(step), Integer.MAX_VALUE, 1_000_000);
    context.catalog.addInitialDefinition(context.catalog.createDefinition(key, program, List.of()));
  }

  private static Definition getDefinition(TestCluster context, String key) {
    return context.catalog.getInitialDefinition(key);
  }

  private static LookupResult lookUp(TestCluster context, int nodeId, Definition definition) {
    LookupRequest.Builder request =
        LookupRequest.newBuilder().addKeys(definition.getKey()).addDefinitions(definition);
    return context.waitFor(
        context.startLookup(nodeId, request.setWaitMs(2_000).build(), Cancellation.NONE));
  }
}
