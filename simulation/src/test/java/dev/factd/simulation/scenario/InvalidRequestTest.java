package dev.factd.simulation.scenario;

import static dev.factd.simulation.scenario.TestCluster.FUNCTION;
import static dev.factd.simulation.scenario.TestCluster.SHARD_LEADER;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.factd.core.api.NodeApi;
import dev.factd.core.api.RequestException;
import dev.factd.protocol.Change;
import dev.factd.protocol.DefineRequest;
import dev.factd.protocol.Definition;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.ErrorDetail;
import dev.factd.protocol.ExplainRequest;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.GetRequest;
import dev.factd.protocol.GetResponse;
import dev.factd.protocol.Limits;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.Put;
import dev.factd.protocol.ScanFactsRequest;
import dev.factd.protocol.SubscribeRequest;
import dev.factd.protocol.WorkRequest;
import dev.factd.protocol.WriteRequest;
import dev.factd.simulation.client.Job;
import dev.factd.simulation.client.Writer;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Requests past a limit get INVALID_ARGUMENT with the cause, and change nothing. */
class InvalidRequestTest {
  private static final String LONG_KEY = "k".repeat(Limits.MAX_KEY_BYTES + 1);

  private final TestCluster context = new TestCluster(1);
  private final NodeApi api = context.cluster.getNode(1).getApi();

  @AfterEach
  void checkHistory() {
    context.close();
  }

  private static ByteString createBytes(int length) {
    return ByteString.copyFrom(new byte[length]);
  }

  private static Change createPut(String key, int valueBytes) {
    return Change.newBuilder()
        .setPut(Put.newBuilder().setKey(key).setValue(createBytes(valueBytes)))
        .build();
  }

  private static DefineRequest createDefine(Definition.Builder definition) {
    return DefineRequest.newBuilder().addDefinitions(definition).build();
  }

  private void assertInvalid(CompletableFuture<?> response, String cause) {
    context.waitUntil(response::isDone);
    assertThat(response).isCompletedExceptionally();
    ErrorDetail detail = ((RequestException) response.exceptionNow()).getDetail();
    assertThat(detail.getCode()).isEqualTo(ErrorCode.ERROR_CODE_INVALID_ARGUMENT);
    assertThat(detail.getMessage()).contains(cause);
  }

  private void assertInvalidChange(Change change, String cause) {
    WriteRequest.Builder request =
        WriteRequest.newBuilder().addChanges(Writer.createPut("rate", 1));
    assertInvalid(api.write(request.addChanges(change).build()), cause);
    assertThat(context.getEvidence("rate").getVersion()).isZero();
  }

  @Test
  void invalidChangeRejectsWholeBatch() {
    assertInvalidChange(createPut("", 1), "key");
    assertInvalidChange(createPut(LONG_KEY, 1), "" + Limits.MAX_KEY_BYTES);
    // The limit counts UTF-8 bytes.
    assertInvalidChange(
        createPut("é".repeat(Limits.MAX_KEY_BYTES / 2 + 1), 1), "" + Limits.MAX_KEY_BYTES);
    assertInvalidChange(
        createPut("large", Limits.MAX_VALUE_BYTES + 1), "" + Limits.MAX_VALUE_BYTES);
    assertInvalidChange(Change.getDefaultInstance(), "change");
  }

  @Test
  void oversizedBatchIsRefused() {
    WriteRequest.Builder manyChanges =
        WriteRequest.newBuilder()
            .addAllChanges(Collections.nCopies(Limits.MAX_BATCH_COUNT + 1, createPut("k", 1)));
    WriteRequest.Builder manyBytes =
        WriteRequest.newBuilder()
            .addAllChanges(Collections.nCopies(9, createPut("k", Limits.MAX_VALUE_BYTES)));
    GetRequest.Builder manyKeys =
        GetRequest.newBuilder().addAllKeys(Collections.nCopies(Limits.MAX_BATCH_COUNT + 1, "k"));

    assertInvalid(api.write(manyChanges.build()), "" + Limits.MAX_BATCH_COUNT);
    assertInvalid(api.write(manyBytes.build()), "" + Limits.MAX_REQUEST_BYTES);
    assertInvalid(api.getEvidence(manyKeys.build()), "" + Limits.MAX_BATCH_COUNT);
  }

  @Test
  void keyAndValueAtTheirLimitsAreStored() {
    String key = "k".repeat(Limits.MAX_KEY_BYTES);
    context.waitFor(
        api.write(
            WriteRequest.newBuilder().addChanges(createPut(key, Limits.MAX_VALUE_BYTES)).build()));

    GetResponse response =
        context.waitFor(api.getEvidence(GetRequest.newBuilder().addKeys(key).build()));

    assertThat(response.getRecords(0).getValue().size()).isEqualTo(Limits.MAX_VALUE_BYTES);
  }

  @Test
  void invalidDefinitionIsRefused() {
    Definition valid = Definition.newBuilder().setKey("quote").setFunction(FUNCTION).build();

    assertInvalid(api.define(createDefine(valid.toBuilder().clearFunction())), "function");
    assertInvalid(
        api.define(createDefine(valid.toBuilder().setKey(LONG_KEY))), "" + Limits.MAX_KEY_BYTES);
    assertInvalid(
        api.define(
            createDefine(
                valid.toBuilder().setParameters(createBytes(Limits.MAX_PARAMETER_BYTES + 1)))),
        "" + Limits.MAX_PARAMETER_BYTES);
    assertThat(context.lookupFact(0, "quote").getStatus())
        .isEqualTo(FactStatus.FACT_STATUS_NOT_FOUND);
  }

  @Test
  void invalidReadIsRefused() {
    assertInvalid(api.explain(ExplainRequest.getDefaultInstance()), "key");
    assertInvalid(api.scanFacts(ScanFactsRequest.newBuilder().setShard(7).build()), "shard");
    assertInvalid(api.subscribe(SubscribeRequest.getDefaultInstance()), "name");
    assertThat(context.lookupFact(0, LONG_KEY).getErrorCode())
        .isEqualTo(ErrorCode.ERROR_CODE_INVALID_ARGUMENT);
  }

  @Test
  void oversizedResultFailsFact() {
    context.defineQuote();
    ManualWorker worker = new ManualWorker(context, SHARD_LEADER);
    Job job = worker.takeJob();
    worker.stopGrants();
    WorkRequest.Builder request = job.createResultRequest(job.runProgram(), false).toBuilder();
    // Leading zeros keep the value a number.
    request
        .getResultsBuilder(0)
        .getResultsBuilder(0)
        .setValue(ByteString.copyFromUtf8("0".repeat(Limits.MAX_VALUE_BYTES + 1)));

    assertThat(context.waitFor(worker.sendResult(request.build())))
        .isEqualTo(Outcome.OUTCOME_LIMIT_EXCEEDED);
    assertThat(context.waitForStatus("quote", FactStatus.FACT_STATUS_FAILED).getMessage())
        .contains("" + Limits.MAX_VALUE_BYTES);
  }
}
