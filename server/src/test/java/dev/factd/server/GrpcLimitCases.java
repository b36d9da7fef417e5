package dev.factd.server;

import static dev.factd.protocol.Limits.MAX_BATCH_COUNT;
import static dev.factd.protocol.Limits.MAX_ELEMENT_COUNT;
import static dev.factd.protocol.Limits.MAX_KEY_BYTES;
import static dev.factd.protocol.Limits.MAX_PARAMETER_BYTES;
import static dev.factd.protocol.Limits.MAX_VALUE_BYTES;
import static dev.factd.protocol.Limits.MAX_WAIT_MILLIS;
import static java.util.Collections.nCopies;

import com.google.common.base.Strings;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Message;
import dev.factd.protocol.Acknowledgement;
import dev.factd.protocol.CaptureRequest;
import dev.factd.protocol.Change;
import dev.factd.protocol.ChangeMembershipRequest;
import dev.factd.protocol.Condition;
import dev.factd.protocol.ConsumeRequest;
import dev.factd.protocol.ConsumerHello;
import dev.factd.protocol.CreateRequestIdRequest;
import dev.factd.protocol.DefineRequest;
import dev.factd.protocol.Definition;
import dev.factd.protocol.EventAcknowledgement;
import dev.factd.protocol.ExplainRequest;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.FunctionOffer;
import dev.factd.protocol.GetNodeStatusRequest;
import dev.factd.protocol.GetRequest;
import dev.factd.protocol.GetRolloutRequest;
import dev.factd.protocol.GetTopologyRequest;
import dev.factd.protocol.InitClusterRequest;
import dev.factd.protocol.InputKey;
import dev.factd.protocol.Limits;
import dev.factd.protocol.ListFactsRequest;
import dev.factd.protocol.ListFunctionsRequest;
import dev.factd.protocol.ListWorkersRequest;
import dev.factd.protocol.LookupRequest;
import dev.factd.protocol.NodeInfo;
import dev.factd.protocol.Put;
import dev.factd.protocol.ReadRequest;
import dev.factd.protocol.ReserveStopRequest;
import dev.factd.protocol.Result;
import dev.factd.protocol.ResultBatch;
import dev.factd.protocol.RunStart;
import dev.factd.protocol.ScanEvidenceRequest;
import dev.factd.protocol.ScanFactsRequest;
import dev.factd.protocol.Stage;
import dev.factd.protocol.SubscribeRequest;
import dev.factd.protocol.TrustDisksRequest;
import dev.factd.protocol.UnsubscribeRequest;
import dev.factd.protocol.WaitForRepairsRequest;
import dev.factd.protocol.WorkRequest;
import dev.factd.protocol.WorkerHello;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteRequests;
import io.grpc.Status;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.reflection.v1.ServerReflectionRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The largest legal requests of each gRPC method, and those that are just past a limit. */
final class GrpcLimitCases {
  static final String LONGEST_KEY = "k".repeat(MAX_KEY_BYTES);
  static final String TOO_LONG_KEY = LONGEST_KEY + "k";
  static final String KEY_ERROR = "the limit is 1024";
  static final String COUNT_ERROR = "16385";
  static final String SIZE_ERROR = "the limit is 8388608";

  /** With this many bytes in each, a full batch has almost the largest size of a request. */
  static final int BATCH_ELEMENT_BYTES = 490;

  /**
   * @param expectedCode for a legal request, RESOURCE_EXHAUSTED is also right
   * @param expectedText a part of the refusal's message
   */
  record Case(
      String method,
      Supplier<Message.Builder> request,
      Status.Code expectedCode,
      String expectedText) {
    boolean isLegal() {
      return expectedCode != Status.Code.INVALID_ARGUMENT;
    }

    @Override
    public String toString() {
      return method + " " + expectedCode + " " + expectedText;
    }
  }

  final List<Case> cases = new ArrayList<>();
  final Map<String, Descriptor> requestTypes = new TreeMap<>();
  private String method = "";

  GrpcLimitCases() {
    selectMethod("Write", WriteRequest.getDescriptor());
    addWriteCases(write -> write);
    selectMethod("StreamWrites", WriteRequests.getDescriptor());
    addWriteCases(write -> WriteRequests.newBuilder().addRequests(write));
    addLegal(() -> createWrites(MAX_ELEMENT_COUNT, createPuts(1, 1)));
    addLegal(() -> createWrites(50_000, createPuts(1, 1)));
    addLegal(() -> createWrites(8, createPuts(7, MAX_VALUE_BYTES)));
    addIllegal("requests", () -> createWrites(MAX_ELEMENT_COUNT + 1, createPuts(1, 1)));
    addReadCases();
    addDefineCases();
    addWorkCases();
    addSubscriptionCases();
    addOperatorCases();
  }

  private void addWriteCases(Function<WriteRequest.Builder, Message.Builder> wrap) {
    addLegal(() -> wrap.apply(createPuts(MAX_BATCH_COUNT, BATCH_ELEMENT_BYTES)));
    addLegal(() -> wrap.apply(createPuts(7, MAX_VALUE_BYTES)));
    addLegal(
        () -> wrap.apply(createPuts(1, 1).addAllConditions(createConditions(MAX_BATCH_COUNT))));
    addLegal(
        () -> {
          Change change =
              Change.newBuilder().setRedefineFact(createDefinition(MAX_BATCH_COUNT, 0)).build();
          return wrap.apply(WriteRequest.newBuilder().addAllChanges(nCopies(100, change)));
        });
    addIllegal(COUNT_ERROR, () -> wrap.apply(createPuts(MAX_BATCH_COUNT + 1, 1)));
    addIllegal("changes is over", () -> wrap.apply(createPuts(MAX_ELEMENT_COUNT + 1, 1)));
    addIllegal(
        COUNT_ERROR,
        () -> wrap.apply(createPuts(1, 1).addAllConditions(createConditions(MAX_BATCH_COUNT + 1))));
    addIllegal(SIZE_ERROR, () -> wrap.apply(createPuts(8, MAX_VALUE_BYTES)));
    addIllegal(SIZE_ERROR, () -> wrap.apply(createPuts(60, MAX_VALUE_BYTES)));
    addIllegal("1048577", () -> wrap.apply(createPuts(1, MAX_VALUE_BYTES + 1)));
    addIllegal(
        KEY_ERROR,
        () ->
            wrap.apply(
                createPuts(0, 0).addChanges(Change.newBuilder().setDeleteFact(TOO_LONG_KEY))));
    addIllegal(
        "previous_sequences",
        () ->
            wrap.apply(
                createPuts(1, 1)
                    .addAllPreviousSequences(nCopies(Limits.MAX_PREVIOUS_SEQUENCE_COUNT + 1, 0L))));
    addIllegal(
        "part_count",
        () -> wrap.apply(createPuts(0, 0).setStage(Stage.newBuilder().setPartCount(129))));
  }

  private void addReadCases() {
    selectMethod("Get", GetRequest.getDescriptor());
    addLegal(
        () -> GetRequest.newBuilder().addAllKeys(createKeys(MAX_BATCH_COUNT, BATCH_ELEMENT_BYTES)));
    addIllegal(
        COUNT_ERROR, () -> GetRequest.newBuilder().addAllKeys(createKeys(MAX_BATCH_COUNT + 1, 1)));
    addIllegal(
        SIZE_ERROR, () -> GetRequest.newBuilder().addAllKeys(createKeys(8192, MAX_KEY_BYTES)));
    addIllegal(KEY_ERROR, () -> GetRequest.newBuilder().addKeys(TOO_LONG_KEY));
    for (String name : List.of("StreamLookups", "Lookup")) {
      selectMethod(name, LookupRequest.getDescriptor());
      addLegal(() -> createLookup(MAX_BATCH_COUNT, MAX_KEY_BYTES).setWaitMs(500));
      addIllegal(COUNT_ERROR, () -> createLookup(MAX_BATCH_COUNT + 1, 1));
      addIllegal(KEY_ERROR, () -> createLookup(1, MAX_KEY_BYTES + 1));
      addIllegal("wait_ms", () -> createLookup(1, 1).setWaitMs(MAX_WAIT_MILLIS + 1));
      addIllegal("request size", () -> createLookup(1, Limits.MAX_LOOKUP_BYTES));
    }
    addLegal(
        () ->
            createLookup(1, 1)
                .addAllDefinitions(nCopies(100, createDefinition(MAX_BATCH_COUNT, 0))));
    addIllegal(
        COUNT_ERROR,
        () ->
            createLookup(1, 1)
                .addAllDefinitions(nCopies(MAX_BATCH_COUNT + 1, createDefinition(0, 0))));
    selectMethod("Explain", ExplainRequest.getDescriptor());
    addKeyCases(key -> ExplainRequest.newBuilder().setKey(key));
    selectMethod("ScanFacts", ScanFactsRequest.getDescriptor());
    addKeyCases(key -> ScanFactsRequest.newBuilder().setPrefix(key));
    selectMethod("ScanEvidence", ScanEvidenceRequest.getDescriptor());
    addKeyCases(key -> ScanEvidenceRequest.newBuilder().setPrefix(key));
    selectMethod("ListFacts", ListFactsRequest.getDescriptor());
    addKeyCases(key -> ListFactsRequest.newBuilder().setPrefix(key));
    addKeyCases(key -> ListFactsRequest.newBuilder().setFunction(key));
    addIllegal(
        "statuses",
        () ->
            ListFactsRequest.newBuilder().addAllStatuses(nCopies(4, FactStatus.FACT_STATUS_STALE)));
    selectMethod("WaitForRepairs", WaitForRepairsRequest.getDescriptor());
    addLegal(() -> createWait(MAX_BATCH_COUNT, BATCH_ELEMENT_BYTES));
    addIllegal(COUNT_ERROR, () -> createWait(MAX_BATCH_COUNT + 1, 1));
    addIllegal(KEY_ERROR, () -> createWait(1, MAX_KEY_BYTES + 1));
    addIllegal("wait_ms", () -> createWait(1, 1).setWaitMs(MAX_WAIT_MILLIS + 1));
    selectMethod("GetRollout", GetRolloutRequest.getDescriptor());
    addKeyCases(key -> GetRolloutRequest.newBuilder().setFunction(key));
  }

  private void addDefineCases() {
    selectMethod("Define", DefineRequest.getDescriptor());
    addLegal(() -> createDefines(MAX_BATCH_COUNT, createDefinition(0, BATCH_ELEMENT_BYTES)));
    addLegal(() -> createDefines(127, createDefinition(0, MAX_PARAMETER_BYTES)));
    addLegal(() -> createDefines(12, createDefinition(MAX_BATCH_COUNT, 0)));
    addLegal(() -> createDefines(100, createDefinition(MAX_BATCH_COUNT, 0)));
    addIllegal(COUNT_ERROR, () -> createDefines(MAX_BATCH_COUNT + 1, createDefinition(0, 0)));
    addIllegal(COUNT_ERROR, () -> createDefines(1, createDefinition(MAX_BATCH_COUNT + 1, 0)));
    addIllegal("65537", () -> createDefines(1, createDefinition(0, MAX_PARAMETER_BYTES + 1)));
    addIllegal(SIZE_ERROR, () -> createDefines(128, createDefinition(0, MAX_PARAMETER_BYTES)));
  }

  private void addWorkCases() {
    selectMethod("Work", WorkRequest.getDescriptor());
    addLegal(() -> createHello(MAX_BATCH_COUNT, BATCH_ELEMENT_BYTES));
    addLegal(() -> createHello(1, 1).addResults(createResults(MAX_ELEMENT_COUNT, 1)));
    addLegal(() -> createHello(1, 1).addResults(createResults(7, MAX_VALUE_BYTES)));
    addLegal(() -> createHello(1, 1).addResults(createResults(15, MAX_VALUE_BYTES - (32 << 10))));
    addLegal(() -> createHello(1, 1).addResults(createResults(30_000, 1)));
    addLegal(() -> createHello(1, 1).addResults(createResults(15, MAX_VALUE_BYTES)));
    addLegal(() -> createHello(1, 1).addResults(createResults(31, MAX_VALUE_BYTES - (32 << 10))));
    addLegal(() -> createHello(1, 1).addResults(createResults(60_000, 1)));
    addLegal(() -> createHello(1, 1).addResults(createResults(31, MAX_VALUE_BYTES)));
    addLegal(() -> createHello(1, 1).addResults(createResults(63, MAX_VALUE_BYTES)));
    addLegal(
        () ->
            createHello(1, 1)
                .addReads(
                    ReadRequest.newBuilder()
                        .addAllKeys(createInputs(MAX_BATCH_COUNT, MAX_KEY_BYTES))));
    addLegal(
        () ->
            createHello(1, 1)
                .addAllStarts(nCopies(MAX_ELEMENT_COUNT, RunStart.getDefaultInstance())));
    addIllegal(COUNT_ERROR, () -> createHello(MAX_BATCH_COUNT + 1, 1));
    addIllegal(KEY_ERROR, () -> createHello(1, MAX_KEY_BYTES + 1));
    addIllegal(
        "results", () -> createHello(1, 1).addResults(createResults(MAX_ELEMENT_COUNT + 1, 1)));
  }

  private void addSubscriptionCases() {
    selectMethod("Subscribe", SubscribeRequest.getDescriptor());
    addKeyCases(key -> SubscribeRequest.newBuilder().setName(key).setPrefix(LONGEST_KEY));
    addIllegal(KEY_ERROR, () -> SubscribeRequest.newBuilder().setName("a").setPrefix(TOO_LONG_KEY));
    selectMethod("Consume", ConsumeRequest.getDescriptor());
    addLegal(() -> createAcknowledgements(LONGEST_KEY, MAX_ELEMENT_COUNT));
    addIllegal("acknowledgements", () -> createAcknowledgements("a", MAX_ELEMENT_COUNT + 1));
    addIllegal(KEY_ERROR, () -> createAcknowledgements(TOO_LONG_KEY, 0));
    selectMethod("factd.v1.Gateway/AcknowledgeEvent", EventAcknowledgement.getDescriptor());
    addLegal(() -> EventAcknowledgement.newBuilder().setSubscription(LONGEST_KEY));
    selectMethod("Unsubscribe", UnsubscribeRequest.getDescriptor());
    addKeyCases(key -> UnsubscribeRequest.newBuilder().setName(key.replace('k', 'u')));
    addFixedSizeMethod("CreateRequestId", CreateRequestIdRequest.newBuilder(), Status.Code.OK);
  }

  private void addOperatorCases() {
    selectMethod("ChangeMembership", ChangeMembershipRequest.getDescriptor());
    addLegal(() -> ChangeMembershipRequest.newBuilder().setShardCount(1));
    addIllegal("1024", () -> ChangeMembershipRequest.newBuilder().setShardCount(1025));
    addIllegal(
        "",
        () ->
            ChangeMembershipRequest.newBuilder()
                .setAdd(NodeInfo.newBuilder().setId(1).setClientAddress(TOO_LONG_KEY)));
    Status.Code ok = Status.Code.OK;
    addFixedSizeMethod("ListFunctions", ListFunctionsRequest.newBuilder(), ok);
    addFixedSizeMethod("ListWorkers", ListWorkersRequest.newBuilder(), ok);
    addFixedSizeMethod("GetTopology", GetTopologyRequest.newBuilder(), ok);
    addFixedSizeMethod("GetNodeStatus", GetNodeStatusRequest.newBuilder(), ok);
    addFixedSizeMethod("factd.v1.Gateway/GetNodeOverview", GetNodeStatusRequest.newBuilder(), ok);
    addFixedSizeMethod("factd.v1.Backup/Capture", CaptureRequest.newBuilder(), ok);
    addFixedSizeMethod("grpc.health.v1.Health/Check", HealthCheckRequest.newBuilder(), ok);
    addFixedSizeMethod(
        "grpc.health.v1.Health/Watch", HealthCheckRequest.newBuilder(), Status.Code.UNIMPLEMENTED);
    addFixedSizeMethod(
        RawClient.REFLECTION_METHOD, ServerReflectionRequest.newBuilder().setListServices(""), ok);
    Status.Code refusal = Status.Code.FAILED_PRECONDITION;
    addFixedSizeMethod("InitCluster", InitClusterRequest.newBuilder().setRequestId(1), refusal);
    addFixedSizeMethod("TrustDisks", TrustDisksRequest.newBuilder(), refusal);
    addFixedSizeMethod("ReserveStop", ReserveStopRequest.newBuilder(), ok);
  }

  private void selectMethod(String name, Descriptor requestType) {
    method = name.contains("/") ? name : "factd.v1.Factd/" + name;
    requestTypes.put(method, requestType);
  }

  private void addFixedSizeMethod(String name, Message.Builder request, Status.Code expectedCode) {
    selectMethod(name, request.getDescriptorForType());
    addCase(expectedCode, () -> request);
  }

  private void addKeyCases(Function<String, Message.Builder> requestFactory) {
    addLegal(() -> requestFactory.apply(LONGEST_KEY));
    addIllegal(KEY_ERROR, () -> requestFactory.apply(TOO_LONG_KEY));
  }

  private void addLegal(Supplier<Message.Builder> request) {
    addCase(Status.Code.OK, request);
  }

  private void addCase(Status.Code expectedCode, Supplier<Message.Builder> request) {
    cases.add(new Case(method, request, expectedCode, ""));
  }

  private void addIllegal(String expectedText, Supplier<Message.Builder> request) {
    cases.add(new Case(method, request, Status.Code.INVALID_ARGUMENT, expectedText));
  }

  static List<String> createKeys(int count, int minLength) {
    return IntStream.range(0, count)
        .mapToObj(index -> Strings.padEnd(index + "", minLength, 'k'))
        .toList();
  }

  private static List<InputKey> createInputs(int count, int minLength) {
    return createKeys(count, minLength).stream()
        .map(key -> InputKey.newBuilder().setKey(key).build())
        .toList();
  }

  private static List<Condition> createConditions(int count) {
    return createKeys(count, BATCH_ELEMENT_BYTES).stream()
        .map(key -> Condition.newBuilder().setKey(key).build())
        .toList();
  }

  static WriteRequest.Builder createPuts(int count, int valueBytes) {
    WriteRequest.Builder write = WriteRequest.newBuilder();
    ByteString value = ByteString.copyFrom(new byte[valueBytes]);
    for (String key : createKeys(count, 1)) {
      write.addChanges(Change.newBuilder().setPut(Put.newBuilder().setKey(key).setValue(value)));
    }
    return write;
  }

  private static WriteRequests.Builder createWrites(int count, WriteRequest.Builder write) {
    return WriteRequests.newBuilder().addAllRequests(nCopies(count, write.build()));
  }

  private static Definition createDefinition(int hintCount, int parameterBytes) {
    return Definition.newBuilder()
        .setKey("fact")
        .setFunction("f")
        .setParameters(ByteString.copyFrom(new byte[parameterBytes]))
        .addAllInputHints(nCopies(hintCount, InputKey.newBuilder().setKey("a").build()))
        .build();
  }

  private static DefineRequest.Builder createDefines(int count, Definition template) {
    DefineRequest.Builder request = DefineRequest.newBuilder();
    for (String key : createKeys(count, 1)) {
      request.addDefinitions(template.toBuilder().setKey(count + "/" + key));
    }
    return request;
  }

  private static LookupRequest.Builder createLookup(int keyCount, int keyLength) {
    return LookupRequest.newBuilder().addAllKeys(createKeys(keyCount, keyLength));
  }

  private static WaitForRepairsRequest.Builder createWait(int keyCount, int keyLength) {
    return WaitForRepairsRequest.newBuilder()
        .setRevision(1)
        .addAllKeys(createInputs(keyCount, keyLength));
  }

  static WorkRequest.Builder createHello(int functionCount, int nameLength) {
    WorkerHello.Builder hello = WorkerHello.newBuilder();
    for (String name : createKeys(functionCount, nameLength)) {
      hello.addFunctions(FunctionOffer.newBuilder().setFunction(name).setVersion(1));
    }
    if (functionCount > 1) {
      // The node's facts have this function, which counts toward the same limit.
      hello.getFunctionsBuilder(0).setFunction("f");
    }
    return WorkRequest.newBuilder().setHello(hello);
  }

  private static ResultBatch.Builder createResults(int count, int valueBytes) {
    Result result = Result.newBuilder().setValue(ByteString.copyFrom(new byte[valueBytes])).build();
    return ResultBatch.newBuilder().addAllResults(nCopies(count, result));
  }

  private static ConsumeRequest.Builder createAcknowledgements(String subscription, int count) {
    return ConsumeRequest.newBuilder()
        .setHello(ConsumerHello.newBuilder().setSubscription(subscription))
        .addAllAcknowledgements(nCopies(count, Acknowledgement.getDefaultInstance()));
  }
}
