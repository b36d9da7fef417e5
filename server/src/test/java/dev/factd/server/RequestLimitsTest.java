package dev.factd.server;

import static io.grpc.Status.Code.INVALID_ARGUMENT;
import static io.grpc.Status.Code.RESOURCE_EXHAUSTED;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.UnknownFieldSet;
import dev.factd.client.FactdClient;
import dev.factd.protocol.Limits;
import dev.factd.protocol.WorkRequest;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteRequests;
import dev.factd.protocol.WriteResponses;
import io.grpc.CallOptions;
import io.grpc.Status;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * No request stops a node that has the minimum heap. A legal one succeeds or gets OVERLOADED, also
 * beside copies of itself, and one past a limit gets a refusal that names the limit.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class RequestLimitsTest {
  private static final int COPY_COUNT = 4;
  private static final int UNKNOWN_FIELD_NUMBER = 14_000;
  private static final GrpcLimitCases GRPC_CASES = new GrpcLimitCases();
  private static final HttpLimitCases HTTP_CASES = new HttpLimitCases();

  private static TestCluster cluster;
  private static RawClient client;

  @BeforeAll
  static void startNode(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 1);
    cluster.useNodeProfile();
    cluster.startNode(0, "node-0", 3, "-Xmx256m");
    cluster.waitUntilReady(0);
    client = new RawClient(cluster, "admin");
  }

  @AfterEach
  void checkNodeRuns() throws IOException {
    assertThat(cluster.readLog(0)).doesNotContain("OutOfMemoryError", " ERROR ");
    assertThat(cluster.getProcess(0).isAlive()).isTrue();
  }

  @AfterAll
  static void stopNode() throws IOException {
    client.close();
    cluster.close();
  }

  @Test
  void everyMethodAndRouteHasALegalCase() throws Exception {
    assertThat(listLegalGrpcCases().map(GrpcLimitCases.Case::method).collect(toSet()))
        .isEqualTo(client.listGrpcMethods());
    assertThat(listLegalHttpCases().map(HttpLimitCases.Case::route).collect(toSet()))
        .isEqualTo(client.listHttpRoutes());
  }

  /** It runs while the heap is empty. */
  @Test
  @Order(1)
  void stagedWriteOfTheMostChangesApplies() {
    try (FactdClient sdk = FactdClient.connect(cluster.createClientOptions())) {
      WriteRequest write = GrpcLimitCases.createPuts(Limits.MAX_STAGED_CHANGE_COUNT, 100).build();

      assertThat(sdk.writeStaged(write).getOutcome()).isEqualTo(WriteOutcome.WRITE_OUTCOME_APPLIED);
    }
  }

  static Stream<GrpcLimitCases.Case> listIllegalGrpcCases() {
    return GRPC_CASES.cases.stream().filter(testCase -> !testCase.isLegal());
  }

  @ParameterizedTest
  @MethodSource("listIllegalGrpcCases")
  @Order(2)
  void grpcRequestPastALimitIsRefused(GrpcLimitCases.Case testCase) throws IOException {
    Status status = callMethod(testCase.method(), testCase.request().get().build().toByteString());

    assertThat(status.getCode()).as("%s", status).isEqualTo(INVALID_ARGUMENT);
    assertThat(status.getDescription()).contains(testCase.expectedText());
  }

  static Stream<HttpLimitCases.Case> listIllegalHttpCases() {
    return HTTP_CASES.cases.stream().filter(testCase -> !testCase.expectedText().isEmpty());
  }

  @ParameterizedTest
  @MethodSource("listIllegalHttpCases")
  @Order(2)
  void httpRequestPastALimitIsRefused(HttpLimitCases.Case testCase) throws Exception {
    HttpResponse<String> response = callRoute(testCase, testCase.body().get());

    assertThat(response.statusCode()).as(response.body()).isEqualTo(testCase.expectedStatus());
    assertThat(response.body()).contains(testCase.expectedText());
  }

  /** Returns the path of each repeated field of each method. */
  static Stream<Arguments> listRepeatedFields() {
    return GRPC_CASES.requestTypes.entrySet().stream()
        .flatMap(
            entry ->
                listRepeatedFields(entry.getValue())
                    .map(path -> Arguments.of(entry.getKey(), path)));
  }

  private static Stream<List<FieldDescriptor>> listRepeatedFields(Descriptor type) {
    return type.getFields().stream()
        .flatMap(
            field ->
                Stream.concat(
                        field.isRepeated() ? Stream.of(List.<FieldDescriptor>of()) : Stream.empty(),
                        field.getType() == FieldDescriptor.Type.MESSAGE
                            ? listRepeatedFields(field.getMessageType())
                            : Stream.empty())
                    .map(path -> Stream.concat(Stream.of(field), path.stream()).toList()));
  }

  @ParameterizedTest(name = "{0} {1}")
  @MethodSource("listRepeatedFields")
  @Order(2)
  void millionsOfEmptyElementsAreRefused(String method, List<FieldDescriptor> path)
      throws IOException {
    FieldDescriptor field = path.getLast();
    ByteString request =
        field.isPackable()
            ? encodeField(field.getNumber(), ByteString.copyFrom(new byte[16_000_000]))
            : repeatBytes(encodeField(field.getNumber(), ByteString.EMPTY), 8_000_000);
    for (FieldDescriptor parent : path.subList(0, path.size() - 1).reversed()) {
      request = encodeField(parent.getNumber(), request);
    }

    assertThat(callMethod(method, request).getCode())
        .isEqualTo(field.isPackable() ? RESOURCE_EXHAUSTED : INVALID_ARGUMENT);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 16_384, 8_000_000})
  @Order(2)
  void compressedRequestIsCountedToo(int keyCount) throws IOException {
    String method = "factd.v1.Factd/Get";
    ByteString request = repeatBytes(encodeField(1, ByteString.copyFromUtf8("a")), keyCount);

    RawClient.Call call =
        client.runCall(method, CallOptions.DEFAULT.withCompression("gzip"), List.of(request));

    assertThat(RawClient.findStatus(method, call).getCode())
        .isEqualTo(keyCount > Limits.MAX_BATCH_COUNT ? INVALID_ARGUMENT : Status.Code.OK);
  }

  @Test
  @Order(2)
  void unknownFieldsOfAnyMethodTakeNoHeap() throws IOException {
    ByteString padding =
        repeatBytes(encodeField(UNKNOWN_FIELD_NUMBER, ByteString.EMPTY), 4_000_000);
    for (String method : GRPC_CASES.requestTypes.keySet()) {
      assertThat(callMethod(method, padding).getCode())
          .as(method)
          .isEqualTo(callMethod(method, ByteString.EMPTY).getCode());
    }
  }

  @Test
  @Order(2)
  void writeThatIsNotDecodedLeavesItsStreamOpen() throws IOException {
    WriteRequests.Builder refused = WriteRequests.newBuilder();
    refused
        .addRequests(createWrite(1, 1))
        .addRequests(createWrite(2, Limits.MAX_ELEMENT_COUNT + 1));
    WriteRequests retry = WriteRequests.newBuilder().addRequests(createWrite(1, 1)).build();

    RawClient.Call call =
        client.runCall(
            "factd.v1.Factd/StreamWrites",
            CallOptions.DEFAULT,
            List.of(refused.build().toByteString(), retry.toByteString()));

    assertThat(WriteResponses.parseFrom(ByteString.copyFrom(call.responses())).getResponsesList())
        .map(response -> response.getSequence() + " " + response.getError().getCode())
        .containsExactly(
            "1 ERROR_CODE_OVERLOADED", "2 ERROR_CODE_INVALID_ARGUMENT", "1 ERROR_CODE_UNSPECIFIED");
  }

  @Test
  @Order(5)
  void offersOfConnectedWorkersAreBounded() {
    List<ByteString> requests =
        List.of(
            GrpcLimitCases.createHello(4096, Limits.MAX_KEY_BYTES).build().toByteString(),
            WorkRequest.newBuilder().setIsProbe(true).build().toByteString());
    List<RawClient.Call> streams = new ArrayList<>();

    do {
      RawClient.Call stream =
          client.startCall("factd.v1.Factd/Work", CallOptions.DEFAULT, requests);
      streams.add(stream);
      TestCluster.createWait()
          .until(() -> stream.status().isDone() || !stream.responses().isEmpty());
    } while (streams.size() < 8 && streams.stream().noneMatch(stream -> stream.status().isDone()));
    streams.forEach(stream -> stream.call().halfClose());

    assertThat(streams)
        .map(stream -> stream.status().join().toString())
        .anyMatch(status -> status.contains("the functions of the connected workers"));
  }

  static Stream<GrpcLimitCases.Case> listLegalGrpcCases() {
    return GRPC_CASES.cases.stream().filter(GrpcLimitCases.Case::isLegal);
  }

  @ParameterizedTest
  @MethodSource("listLegalGrpcCases")
  @Order(4)
  void largestGrpcRequestIsServedOrOverloaded(GrpcLimitCases.Case testCase) throws Exception {
    ByteString request = testCase.request().get().build().toByteString();

    assertThat(callAloneAndConcurrently(() -> callMethod(testCase.method(), request)))
        .allSatisfy(
            status ->
                assertThat(status.getCode())
                    .as("%s", status)
                    .isIn(testCase.expectedCode(), RESOURCE_EXHAUSTED));
  }

  static Stream<HttpLimitCases.Case> listLegalHttpCases() {
    return HTTP_CASES.cases.stream().filter(testCase -> testCase.expectedText().isEmpty());
  }

  /** It runs before the workers offer thousands of functions, each of which has metrics. */
  @ParameterizedTest
  @MethodSource("listLegalHttpCases")
  @Order(3)
  void largestHttpRequestIsServedOrOverloaded(HttpLimitCases.Case testCase) throws Exception {
    String body = testCase.body().get();

    assertThat(callAloneAndConcurrently(() -> callRoute(testCase, body).statusCode()))
        .isSubsetOf(testCase.expectedStatus(), 429);
  }

  private static <T> List<T> callAloneAndConcurrently(Callable<T> call) throws Exception {
    List<T> results = new ArrayList<>(List.of(call.call()));
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<T> result : executor.invokeAll(Collections.nCopies(COPY_COUNT, call))) {
        results.add(result.get());
      }
    }
    return results;
  }

  private static HttpResponse<String> callRoute(HttpLimitCases.Case testCase, String body)
      throws IOException, InterruptedException {
    String[] parts = testCase.route().split(" ", 2);
    return client.sendRequest(parts[0], parts[1] + testCase.suffix(), body);
  }

  private static Status callMethod(String method, ByteString request) throws IOException {
    try (RawClient connection = new RawClient(cluster, "admin")) {
      return RawClient.findStatus(
          method, connection.runCall(method, CallOptions.DEFAULT, List.of(request)));
    }
  }

  private static WriteRequest.Builder createWrite(long sequence, int changeCount) {
    WriteRequest.Builder write = GrpcLimitCases.createPuts(changeCount, 1);
    write.getIdBuilder().setClientId(1).setSequence(sequence);
    return write;
  }

  private static ByteString encodeField(int number, ByteString value) {
    UnknownFieldSet.Field field =
        UnknownFieldSet.Field.newBuilder().addLengthDelimited(value).build();
    return UnknownFieldSet.newBuilder().addField(number, field).build().toByteString();
  }

  private static ByteString repeatBytes(ByteString element, int count) {
    byte[] bytes = new byte[element.size() * count];
    for (int offset = 0; offset < bytes.length; offset += element.size()) {
      element.copyTo(bytes, offset);
    }
    return ByteString.copyFrom(bytes);
  }
}
