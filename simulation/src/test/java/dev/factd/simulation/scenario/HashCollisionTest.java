package dev.factd.simulation.scenario;

import static dev.factd.protocol.FactStatus.FACT_STATUS_NOT_FOUND;
import static dev.factd.protocol.WriteOutcome.WRITE_OUTCOME_APPLIED;
import static dev.factd.protocol.WriteOutcome.WRITE_OUTCOME_CONDITION_FAILED;
import static dev.factd.protocol.WriteOutcome.WRITE_OUTCOME_HASH_COLLISION;
import static dev.factd.simulation.client.Writer.createPut;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.factd.core.api.NodeApi;
import dev.factd.core.table.KeyHash;
import dev.factd.protocol.Change;
import dev.factd.protocol.Condition;
import dev.factd.protocol.DefineRequest;
import dev.factd.protocol.Definition;
import dev.factd.protocol.EvidenceRecord;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.FunctionVersion;
import dev.factd.protocol.GetRequest;
import dev.factd.protocol.RepairState;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.model.Program;
import dev.factd.simulation.model.Values;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two keys with one hash are never confused. The oracle has no model of collisions. */
class HashCollisionTest {
  private static final String FIRST_KEY = "mkhbpipblpfcajoe";
  private static final String SECOND_KEY = "ebjngfepogfnopbh";

  private final TestCluster context = new TestCluster(1);
  private final NodeApi api = context.cluster.getNode(1).getApi();

  @Test
  void keysCollide() {
    assertThat(KeyHash.of(KeyHash.EVIDENCE, FIRST_KEY))
        .isEqualTo(KeyHash.of(KeyHash.EVIDENCE, SECOND_KEY));
  }

  @Test
  void secondEvidenceKeyIsRefusedAndAbsent() {
    context.putEvidence(FIRST_KEY, 1);

    WriteResponse response =
        sendWrite(WriteRequest.newBuilder().addChanges(createPut(SECOND_KEY, 2)));

    assertThat(response.getOutcome()).isEqualTo(WRITE_OUTCOME_HASH_COLLISION);
    assertThat(getEvidence(FIRST_KEY).getValue()).isEqualTo(Values.encodeValue(1));
    assertThat(getEvidence(SECOND_KEY).getVersion()).isZero();
  }

  @Test
  void writeWithBothKeysChangesNothing() {
    WriteResponse response =
        sendWrite(
            WriteRequest.newBuilder()
                .addAllChanges(List.of(createPut(FIRST_KEY, 1), createPut(SECOND_KEY, 2))));

    assertThat(response.getOutcome()).isEqualTo(WRITE_OUTCOME_HASH_COLLISION);
    assertThat(response.getFailedIndex()).isEqualTo(1);
    assertThat(getEvidence(FIRST_KEY).getVersion()).isZero();
    assertThat(getEvidence(SECOND_KEY).getVersion()).isZero();
  }

  @Test
  void conditionOnSecondKeySeesItAbsent() {
    long firstVersion = context.putEvidence(FIRST_KEY, 1).getRevision();

    assertThat(sendWrite(createConditionalWrite(firstVersion)).getOutcome())
        .isEqualTo(WRITE_OUTCOME_CONDITION_FAILED);
    assertThat(sendWrite(createConditionalWrite(0)).getOutcome()).isEqualTo(WRITE_OUTCOME_APPLIED);
  }

  @Test
  void functionReadsSecondKeyAsAbsent() {
    context.putEvidence(FIRST_KEY, 1);
    context.defineFact("reads-second", Key.ofEvidence(SECOND_KEY));
    context.startWorker();

    context.waitUntilValid("reads-second");

    // Closing runs the oracle, which recomputes the value without that key.
    context.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 16})
  void readerOfUndefinedSecondFactDoesNotGetTheFirst(int shardCount) {
    try (TestCluster sharded = new TestCluster(1, shardCount)) {
      sharded.defineFact(FIRST_KEY, TestCluster.createProgram(Integer.MAX_VALUE, 500));
      String firstReader = sharded.findKey("first", 0);
      String secondReader = sharded.findKey("second", 0);
      sharded.defineFact(firstReader, Key.ofFact(FIRST_KEY));
      sharded.startWorker();
      sharded.runFor(200);
      sharded.defineFact(secondReader, Key.ofFact(SECOND_KEY));

      sharded.waitUntilValid(firstReader);
      sharded.runFor(3_000);

      assertThat(sharded.explainFact(secondReader).getRepairState())
          .isEqualTo(RepairState.REPAIR_STATE_INPUT_UNDEFINED);
    }
  }

  @Test
  void workerOfFirstFunctionGetsNoFactOfTheSecond() {
    context.functionVersions.put(FIRST_KEY, 1);
    context.defineFact("quote", new Program(SECOND_KEY, List.of(), 10, 1));
    context.startWorker();

    context.runFor(1_000);

    assertThat(context.explainFact("quote").getRepairState())
        .isEqualTo(RepairState.REPAIR_STATE_NO_WORKER);
  }

  @Test
  void secondFunctionDoesNotGetTheVersionOfTheFirst() {
    FunctionVersion.Builder version =
        FunctionVersion.newBuilder().setFunction(FIRST_KEY).setVersion(2);
    sendWrite(
        WriteRequest.newBuilder().addChanges(Change.newBuilder().setSetFunctionVersion(version)));
    context.functionVersions.put(SECOND_KEY, 1);
    context.defineFact("quote", new Program(SECOND_KEY, List.of(), 10, 1));
    context.startWorker();

    context.runFor(1_000);

    assertThat(context.lookupFact(0, "quote").getStatus()).isEqualTo(FactStatus.FACT_STATUS_VALID);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 16})
  void readerOfUndefinedSecondFactDoesNotShareTheFailureOfTheFirst(int shardCount) {
    TestCluster sharded = new TestCluster(1, shardCount);
    // A fact that reads itself fails as a cycle.
    sharded.defineFact(FIRST_KEY, Key.ofFact(FIRST_KEY));
    String firstReader = sharded.findKey("first", 0);
    String secondReader = sharded.findKey("second", 0);
    sharded.defineFact(firstReader, Key.ofFact(FIRST_KEY));
    sharded.defineFact(secondReader, Key.ofFact(SECOND_KEY));
    sharded.startWorker();

    sharded.runFor(5_000);

    assertThat(sharded.explainFact(firstReader).getStatus())
        .isEqualTo(FactStatus.FACT_STATUS_FAILED);
    assertThat(sharded.explainFact(secondReader).getRepairState())
        .isEqualTo(RepairState.REPAIR_STATE_INPUT_UNDEFINED);
  }

  @Test
  void secondFactKeyConflictsAndIsNotFound() {
    context.defineFact(FIRST_KEY);
    Definition.Builder definition = Definition.newBuilder().setKey(SECOND_KEY).setFunction("other");

    assertThat(
            context
                .waitFor(api.define(DefineRequest.newBuilder().addDefinitions(definition).build()))
                .getConflictingKeysList())
        .containsExactly(SECOND_KEY);
    assertThat(context.lookupFact(0, SECOND_KEY).getStatus()).isEqualTo(FACT_STATUS_NOT_FOUND);
  }

  @Test
  void redefinitionAndDeleteOfSecondFactKeyKeepTheFirstFact() {
    context.defineFact(FIRST_KEY);
    context.startWorker();
    ByteString expectedValue = context.waitUntilValid(FIRST_KEY).getValue();
    Definition.Builder definition = Definition.newBuilder().setKey(SECOND_KEY).setFunction("other");

    for (Change.Builder change :
        List.of(
            Change.newBuilder().setRedefineFact(definition),
            Change.newBuilder().setDeleteFact(SECOND_KEY))) {
      sendWrite(WriteRequest.newBuilder().addChanges(change));

      assertThat(context.waitUntilValid(FIRST_KEY).getValue()).isEqualTo(expectedValue);
      assertThat(context.lookupFact(0, SECOND_KEY).getStatus()).isEqualTo(FACT_STATUS_NOT_FOUND);
    }
  }

  @Test
  void redefinitionOfSecondFactKeyIsRefusedAndChangesNothing() {
    context.defineFact(FIRST_KEY);

    WriteResponse response = sendWrite(createRedefinition());

    assertThat(response.getOutcome()).isEqualTo(WRITE_OUTCOME_HASH_COLLISION);
    assertThat(response.getFailedIndex()).isEqualTo(1);
    assertThat(getEvidence("rate").getVersion()).isZero();
  }

  @Test
  void redefinitionThatADefineOfTheFirstKeyOvertakesIsNotAcknowledged() {
    // The write passes its check, and then waits for the root log.
    context.network.holdMessages((_, _, channel) -> channel == TestCluster.ROOT_GROUP);
    CompletableFuture<WriteResponse> response =
        api.write(context.writer.assignWriteId(createRedefinition()));
    context.runFor(100);
    // The define commits in its shard. Its response waits for the root log too.
    context.startDefine(0, FIRST_KEY);
    context.runFor(100);
    context.healNetwork();

    assertThatThrownBy(() -> context.waitFor(response)).hasMessageContaining("same 62-bit hash");
  }

  private static WriteRequest.Builder createRedefinition() {
    return WriteRequest.newBuilder()
        .addChanges(createPut("rate", 1))
        .addChanges(
            Change.newBuilder()
                .setRedefineFact(Definition.newBuilder().setKey(SECOND_KEY).setFunction("other")));
  }

  private static WriteRequest.Builder createConditionalWrite(long secondKeyVersion) {
    return WriteRequest.newBuilder()
        .addChanges(createPut("rate", 1))
        .addConditions(Condition.newBuilder().setKey(SECOND_KEY).setVersion(secondKeyVersion));
  }

  private WriteResponse sendWrite(WriteRequest.Builder request) {
    return context.waitFor(api.write(context.writer.assignWriteId(request)));
  }

  private EvidenceRecord getEvidence(String key) {
    return context
        .waitFor(api.getEvidence(GetRequest.newBuilder().addKeys(key).build()))
        .getRecords(0);
  }
}
