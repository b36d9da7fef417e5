package dev.factd.server.http;

import static dev.factd.server.security.Role.READER;
import static dev.factd.server.security.Role.SUBSCRIBER;
import static dev.factd.server.security.Role.WRITER;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.factd.core.api.Cancellation;
import dev.factd.core.api.EventLoop;
import dev.factd.core.api.NodeApi;
import dev.factd.protocol.Change;
import dev.factd.protocol.Condition;
import dev.factd.protocol.DefineRequest;
import dev.factd.protocol.DefineResponse;
import dev.factd.protocol.Definition;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.EvidenceRecord;
import dev.factd.protocol.ExplainRequest;
import dev.factd.protocol.ExplainResponse;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.GetRequest;
import dev.factd.protocol.Limits;
import dev.factd.protocol.LookupRequest;
import dev.factd.protocol.LookupResponse;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.Put;
import dev.factd.protocol.ScanEvidenceRequest;
import dev.factd.protocol.ScanFactsRequest;
import dev.factd.protocol.SubscribeRequest;
import dev.factd.protocol.UnsubscribeRequest;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import dev.factd.server.grpc.LookupCollector;
import dev.factd.server.grpc.ResponseBudget;
import dev.factd.server.runtime.NettyEventLoop;
import io.netty.util.concurrent.DefaultEventExecutor;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Maps HTTP resources to the handlers of {@link NodeApi}. Thread-safe. */
final class ApiRoutes {
  private static final List<String> WRITE_PARAMETERS = List.of("version", "max_hold_ms");
  private static final List<String> PUT_PARAMETERS = List.of("version", "max_hold_ms", "ttl_ms");
  private static final List<String> LOOKUP_PARAMETERS =
      List.of("wait_ms", "include_stale_value", "max_stale_age_ms");

  private final EventLoop lookupLoop =
      new NettyEventLoop(new DefaultEventExecutor(new DefaultThreadFactory("http-lookup")));
  private final NodeApi node;
  private final ResponseBudget responseBudget;

  ApiRoutes(NodeApi node, ResponseBudget responseBudget) {
    this.responseBudget = responseBudget;
    this.node = node;
  }

  List<Route> getRoutes() {
    return List.of(
        new Route("GET", "/v1/evidence/", READER, this::getEvidence),
        new Route("PUT", "/v1/evidence/", WRITER, PUT_PARAMETERS, this::putEvidence),
        new Route("DELETE", "/v1/evidence/", WRITER, WRITE_PARAMETERS, this::deleteEvidence),
        new Route("GET", "/v1/evidence", READER, List.of("prefix", "cursor"), this::scanEvidence),
        new Route("GET", "/v1/facts/", READER, LOOKUP_PARAMETERS, this::lookupFact),
        new Route("PUT", "/v1/facts/", WRITER, this::defineFact),
        new Route("DELETE", "/v1/facts/", WRITER, this::deleteFact),
        new Route(
            "GET", "/v1/facts", READER, List.of("shard", "prefix", "cursor"), this::scanFacts),
        new Route("GET", "/v1/explain/", READER, this::explainFact),
        new Route(
                "PUT",
                "/v1/subscriptions/",
                SUBSCRIBER,
                List.of("prefix", "include_values", "request_id"),
                this::subscribe)
            .withoutBody(),
        new Route(
            "DELETE", "/v1/subscriptions/", SUBSCRIBER, List.of("request_id"), this::unsubscribe),
        new Route(
                "POST",
                "/v1/request-ids",
                SUBSCRIBER,
                call -> sendResult(call, node.createRequestId()))
            .withoutBody(),
        new Route("POST", "/v1/write", WRITER, this::writeBatch),
        new Route("POST", "/v1/get", READER, this::getBatch),
        new Route("POST", "/v1/define", WRITER, this::defineBatch),
        new Route("POST", "/v1/lookup", READER, this::lookupBatch),
        new Route("GET", "/v1/topology", READER, call -> sendResult(call, node.getTopology())),
        new Route("GET", "/v1/status", READER, call -> sendResult(call, node.getStatus())));
  }

  private void getEvidence(HttpCall call) throws IOException {
    GetRequest request = GetRequest.newBuilder().addKeys(call.getKey()).build();
    EvidenceRecord record =
        call.authorize(node).getEvidence(request, Cancellation.NONE).join().getRecords(0);
    call.sendJson(record.getVersion() == 0 ? 404 : 200, record);
  }

  private void putEvidence(HttpCall call) throws IOException {
    ByteString value = ByteString.copyFrom(call.readBody(Limits.MAX_VALUE_BYTES));
    Put.Builder put = Put.newBuilder().setKey(call.getKey()).setValue(value);
    writeChange(call, Change.newBuilder().setPut(call.mergeParameters(put)));
  }

  private void deleteEvidence(HttpCall call) throws IOException {
    writeChange(call, Change.newBuilder().setDeleteEvidence(call.getKey()));
  }

  private void deleteFact(HttpCall call) throws IOException {
    writeChange(call, Change.newBuilder().setDeleteFact(call.getKey()));
  }

  private void writeChange(HttpCall call, Change.Builder change) throws IOException {
    WriteRequest.Builder request = call.mergeParameters(WriteRequest.newBuilder());
    if (call.hasParameter("version")) {
      request.addConditions(call.mergeParameters(Condition.newBuilder().setKey(call.getKey())));
    }
    submitWrite(call, request.addChanges(change));
  }

  private void writeBatch(HttpCall call) throws IOException {
    submitWrite(call, call.mergeBody(WriteRequest.newBuilder()));
  }

  private void submitWrite(HttpCall call, WriteRequest.Builder request) throws IOException {
    WriteResponse response = call.authorize(node).write(request.build(), Cancellation.NONE).join();
    Map<String, Object> object = ProtoJson.toObject(response);
    object.remove("sequence");
    if (response.getOutcome() == WriteOutcome.WRITE_OUTCOME_HISTORY_EXPIRED) {
      HttpException error =
          new HttpException(
              ErrorCode.ERROR_CODE_OUTCOME_UNKNOWN,
              "body.id has expired, and an earlier attempt may have been applied; read the keys, and give any further write a new id with a recent base_revision");
      object.putAll(error.toObject());
      call.sendJson(error.getStatusCode(), object);
      return;
    }
    call.sendJson(response.getOutcome() == WriteOutcome.WRITE_OUTCOME_APPLIED ? 200 : 409, object);
  }

  private void getBatch(HttpCall call) throws IOException {
    sendResult(
        call,
        call.authorize(node)
            .getEvidence(call.mergeBody(GetRequest.newBuilder()).build(), Cancellation.NONE));
  }

  private void scanEvidence(HttpCall call) throws IOException {
    sendResult(
        call,
        call.authorize(node)
            .scanEvidence(
                call.mergeParameters(ScanEvidenceRequest.newBuilder()).build(), Cancellation.NONE));
  }

  private void scanFacts(HttpCall call) throws IOException {
    if (!call.hasParameter("shard")) {
      throw HttpException.createInvalidArgument("the query parameter 'shard' is required");
    }
    sendResult(
        call,
        call.authorize(node)
            .scanFacts(call.mergeParameters(ScanFactsRequest.newBuilder()).build()));
  }

  private void defineFact(HttpCall call) throws IOException {
    Definition.Builder definition = call.mergeBody(Definition.newBuilder().setKey(call.getKey()));
    if (!definition.getKey().equals(call.getKey())) {
      throw HttpException.createInvalidArgument("body.key differs from the key in the path");
    }
    submitDefinitions(call, DefineRequest.newBuilder().addDefinitions(definition));
  }

  private void defineBatch(HttpCall call) throws IOException {
    submitDefinitions(call, call.mergeBody(DefineRequest.newBuilder()));
  }

  private void submitDefinitions(HttpCall call, DefineRequest.Builder request) throws IOException {
    DefineResponse response =
        call.authorize(node).define(request.build(), Cancellation.NONE).join();
    call.sendJson(response.getConflictingKeysCount() == 0 ? 200 : 409, response);
  }

  private void lookupFact(HttpCall call) throws IOException {
    LookupRequest.Builder request = LookupRequest.newBuilder().addKeys(call.getKey());
    LookupResult result = submitLookup(call, call.mergeParameters(request)).getResults(0);
    if (result.getStatus() == FactStatus.FACT_STATUS_REFUSED) {
      throw new HttpException(result.getErrorCode(), result.getMessage());
    }
    call.sendJson(result.getStatus() == FactStatus.FACT_STATUS_NOT_FOUND ? 404 : 200, result);
  }

  private void lookupBatch(HttpCall call) throws IOException {
    call.sendJson(200, submitLookup(call, call.mergeBody(LookupRequest.newBuilder())));
  }

  private LookupResponse submitLookup(HttpCall call, LookupRequest.Builder request) {
    // A client that only shuts down its output looks disconnected, and must still get an answer.
    Cancellation cancellation =
        request.getWaitMs() == 0 ? Cancellation.NONE : call.getExchange().watchDisconnection();
    return CompletableFuture.completedFuture(request.build())
        .thenComposeAsync(
            built ->
                call.authorize(node)
                    .lookupAll(
                        built,
                        () ->
                            LookupCollector.lookupAll(
                                node, built, lookupLoop, cancellation, responseBudget)),
            lookupLoop)
        .join();
  }

  private void explainFact(HttpCall call) throws IOException {
    ExplainResponse response =
        call.authorize(node)
            .explain(ExplainRequest.newBuilder().setKey(call.getKey()).build(), Cancellation.NONE)
            .join();
    call.sendJson(response.getStatus() == FactStatus.FACT_STATUS_NOT_FOUND ? 404 : 200, response);
  }

  private void subscribe(HttpCall call) throws IOException {
    SubscribeRequest.Builder request = SubscribeRequest.newBuilder().setName(call.getKey());
    sendResult(call, call.authorize(node).subscribe(call.mergeParameters(request).build()));
  }

  private void unsubscribe(HttpCall call) throws IOException {
    UnsubscribeRequest.Builder request = UnsubscribeRequest.newBuilder().setName(call.getKey());
    sendResult(call, call.authorize(node).unsubscribe(call.mergeParameters(request).build()));
  }

  private static void sendResult(HttpCall call, CompletableFuture<? extends Message> result)
      throws IOException {
    call.sendJson(200, result.join());
  }
}
