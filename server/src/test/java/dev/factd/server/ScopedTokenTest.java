package dev.factd.server;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import dev.factd.client.FactdClient;
import dev.factd.client.FactdException;
import dev.factd.client.LookupOptions;
import dev.factd.protocol.Change;
import dev.factd.protocol.Definition;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.EvidenceRecord;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.LeaseBatch;
import dev.factd.protocol.ListFactsRequest;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.Put;
import dev.factd.protocol.Stage;
import dev.factd.protocol.StagedChanges;
import dev.factd.protocol.SystemKeys;
import dev.factd.protocol.WorkRequest;
import dev.factd.protocol.WorkResponse;
import dev.factd.protocol.WriteRequest;
import dev.factd.server.security.AddTokenCommand;
import dev.factd.worker.Worker;
import io.grpc.CallOptions;
import io.grpc.Status;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** One process with TLS, and tokens that have limits. */
@Timeout(120)
final class ScopedTokenTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory, 1);
    cluster.enableSecurity();
    for (String arguments :
        List.of(
            "writer-rates --prefix=rate/ --function=convert",
            "deployer-quote --function=quote",
            "writer-feed --prefix=f",
            "worker-quote --function=quote",
            "worker-banner --function=banner",
            "subscriber-kafka --prefix=quote/ --subscription=kafka/quotes")) {
      String[] all = (arguments + " --directory=" + cluster.getCredential("")).split(" ");
      assertThat(
              new CommandLine(new AddTokenCommand())
                  .setOut(new PrintWriter(Writer.nullWriter()))
                  .execute(all))
          .isZero();
    }
    cluster.startAllNodes();
    try (FactdClient admin = connect("admin")) {
      admin.putAll(Map.of("rate/EUR", copyFromUtf8("1"), "cost/1", copyFromUtf8("2")));
      admin.define(createDefinition("margin/1", "margin"));
      admin.subscribe("audit", "");
    }
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void feedChangesOnlyItsPrefix() throws IOException {
    try (FactdClient feed = connect("writer-rates")) {
      feed.put("rate/EUR", copyFromUtf8("3"));
      feed.put("factd/guard/rate/", copyFromUtf8("a load"));
      feed.delete("factd/guard/rate/");
      feed.define(createDefinition("rate/inverse", "convert"));
      feed.writeStaged(createWrite("rate/EUR"));

      assertDenied(
          () -> feed.putAll(Map.of("rate/USD", copyFromUtf8("1"), "cost/1", copyFromUtf8("1"))));
      assertDenied(() -> feed.put("factd/guard/r", copyFromUtf8("a wider prefix")));
      assertDenied(() -> feed.setHoldPolicy("", Duration.ZERO));
      assertDenied(() -> feed.deleteFact("margin/1"));
      assertDenied(() -> feed.define(createDefinition("quote/1", "convert")));
      assertDenied(() -> feed.redefine(createDefinition("rate/inverse", "quote")));
      assertDenied(() -> feed.setFunctionVersion("convert", 99));
      assertThatThrownBy(() -> feed.writeStaged(createWrite("cost/1")))
          .hasMessageContaining("token's prefixes");
      assertThat(feed.get("rate/USD").getVersion()).isZero();
    }
  }

  @Test
  void lookupDefinesOnlyWhatItsTokenMayDefine() throws IOException {
    try (FactdClient reader = connect("reader");
        FactdClient feed = connect("writer-rates")) {
      LookupOptions options = LookupOptions.DEFAULT;

      assertDenied(() -> reader.lookupOrDefine(createDefinition("rate/new", "convert"), options));
      assertDenied(() -> feed.lookupOrDefine(createDefinition("rate/new", "quote"), options));
      assertThat(feed.lookupOrDefine(createDefinition("rate/new", "convert"), options).getMessage())
          .contains("not enabled");
    }
  }

  @Test
  void feedReadsOnlyItsPrefix() throws IOException {
    try (FactdClient feed = connect("writer-rates")) {
      var denied = feed.async().lookup("margin/1");
      var permitted = feed.async().lookup("rate/none");

      assertDenied(denied::join);
      assertThat(permitted.join().getStatus()).isEqualTo(FactStatus.FACT_STATUS_NOT_FOUND);
      assertDenied(() -> feed.lookupConsistent(List.of("margin/1"), LookupOptions.DEFAULT));
      assertDenied(() -> feed.get("cost/1"));
      assertDenied(() -> feed.explain("margin/1"));
      assertDenied(() -> feed.listFactsPage(ListFactsRequest.getDefaultInstance()));
      assertThat(feed.scanEvidence(""))
          .toIterable()
          .map(EvidenceRecord::getKey)
          .containsExactly("rate/EUR");
      assertThat(feed.scanDefinitions(""))
          .toIterable()
          .map(Definition::getKey)
          .doesNotContain("margin/1");
    }
  }

  @Test
  void onlyADeployerChangesAVersionAndTheLogNamesIt() throws IOException {
    try (FactdClient deployer = connect("deployer-quote");
        FactdClient writer = connect("writer")) {
      long revision = deployer.setFunctionVersion("quote", 2).getRevision();

      assertDenied(() -> deployer.setFunctionVersion("margin", 2));
      assertDenied(() -> deployer.put("rate/EUR", copyFromUtf8("1")));
      assertDenied(() -> deployer.define(createDefinition("quote/1", "quote")));
      assertDenied(() -> deployer.writeStaged(createWrite("rate/EUR")));
      assertDenied(() -> writer.setFunctionVersion("quote\nforged", 99));
      TestCluster.createWait()
          .untilAsserted(
              () ->
                  assertThat(cluster.readLog(0))
                      .containsPattern(
                          "token deployer-quote: Change set_function_version \\{ function: \"quote\" version: 2")
                      .contains(
                          "token deployer-quote ended with WRITE_OUTCOME_APPLIED at revision "
                              + revision)
                      .contains(
                          "token writer failed: a change of a function's version requires the role deployer")
                      .doesNotContain("\nforged", "factd_"));
    }
  }

  @Test
  void subscriberUsesOnlyItsSubscription() throws IOException {
    try (FactdClient subscriber = connect("subscriber-kafka")) {
      assertDenied(() -> subscriber.subscribe("kafka/quotes", ""));
      assertDenied(() -> subscriber.unsubscribe("audit"));
      assertDenied(() -> subscriber.consume("audit", _ -> {}).getTermination().join());
      subscriber.subscribe("kafka/quotes", "quote/");
      subscriber.unsubscribe("kafka/quotes");

      TestCluster.createWait()
          .untilAsserted(
              () ->
                  assertThat(cluster.readLog(0))
                      .contains(
                          "token subscriber-kafka: UnsubscribeRequest name: \"kafka/quotes\""));
    }
  }

  @Test
  void workerOffersOnlyItsFunctions() throws IOException {
    try (Worker worker =
        Worker.builder(cluster.createClientOptions().withToken(cluster.readToken("worker-quote")))
            .register("margin", _ -> copyFromUtf8("0"))
            .start()) {
      assertDenied(worker.getTermination()::join);
    }
  }

  @Test
  void workerEndsNoLeaseOfAnotherFunction() throws Exception {
    try (FactdClient admin = connect("admin");
        RawClient owner = new RawClient(cluster, "worker-quote");
        RawClient other = new RawClient(cluster, "worker-banner")) {
      // The stream of the other token also claims the id of the owner's worker.
      RawClient.Call ownerStream = openWorkStream(owner, "quote", admin);
      RawClient.Call otherStream = openWorkStream(other, "banner", admin);
      admin.define(createDefinition("quote/leased", "quote"));
      LeaseBatch leases =
          readResponse(ownerStream, response -> response.getLeasesCount() > 0).getLeases(0);
      WorkRequest.Builder request = WorkRequest.newBuilder();
      request
          .addResultsBuilder()
          .setShard(leases.getShard())
          .setTerm(leases.getTerm())
          .addResultsBuilder()
          .setCounter(leases.getLeases(0).getCounter())
          .setFactId(leases.getLeases(0).getFactId());

      assertThat(sendResult(otherStream, request)).isEqualTo(Outcome.OUTCOME_TOKEN_SUPERSEDED);
      assertThat(admin.lookup("quote/leased").getStatus()).isEqualTo(FactStatus.FACT_STATUS_STALE);
      assertThat(sendResult(ownerStream, request)).isEqualTo(Outcome.OUTCOME_ACCEPTED);
    }
  }

  @Test
  void workerResumesNoSessionOfAnotherFunction() throws Exception {
    WorkRequest.Builder request = WorkRequest.newBuilder();
    request.getResumeBuilder().setSessionSecret(1).addFunctionsBuilder().setFunction("quote");
    try (RawClient other = new RawClient(cluster, "worker-banner")) {
      RawClient.Call call =
          other.startCall(
              "factd.v1.Factd/Work", CallOptions.DEFAULT, List.of(request.build().toByteString()));

      assertThat(call.status().get().getCode()).isEqualTo(Status.Code.PERMISSION_DENIED);
    }
  }

  private static RawClient.Call openWorkStream(RawClient client, String function, FactdClient admin)
      throws Exception {
    WorkRequest.Builder hello = WorkRequest.newBuilder().setCapacityPerShard(1);
    admin.setFunctionVersion(function, 7);
    hello
        .getHelloBuilder()
        .setWorkerId(1)
        .setLeaseMs(120_000)
        .addFunctionsBuilder()
        .setFunction(function)
        .setVersion(7);
    ByteString probe = WorkRequest.newBuilder().setIsProbe(true).build().toByteString();
    RawClient.Call call =
        client.startCall(
            "factd.v1.Factd/Work",
            CallOptions.DEFAULT,
            List.of(hello.build().toByteString(), probe));
    call.responses().take();
    return call;
  }

  private static Outcome sendResult(RawClient.Call stream, WorkRequest.Builder request)
      throws Exception {
    stream.call().sendMessage(request.build().toByteString());
    return readResponse(stream, response -> response.getOutcomesCount() > 0)
        .getOutcomes(0)
        .getOutcomes(0);
  }

  private static WorkResponse readResponse(RawClient.Call stream, Predicate<WorkResponse> condition)
      throws Exception {
    while (true) {
      WorkResponse response = WorkResponse.parseFrom(stream.responses().take());
      if (condition.test(response)) {
        return response;
      }
    }
  }

  @Test
  void limitedWriterReachesNoPartOfAnotherToken() throws IOException {
    String partKey = SystemKeys.getStageKey(7, 0);
    Duration ttl = Duration.ofMinutes(1);
    WriteRequest publication =
        WriteRequest.newBuilder().setStage(Stage.newBuilder().setId(7).setPartCount(1)).build();
    try (FactdClient writer = connect("writer");
        FactdClient rates = connect("writer-rates");
        FactdClient feed = connect("writer-feed")) {
      writer.put(partKey, encodePart("cost/1"), ttl);
      rates.put(partKey, encodePart("rate/EUR"), ttl);

      // This token's prefix is also one of the keys of parts.
      feed.put(partKey, encodePart("feed/1"), ttl);
      feed.delete(partKey);
      assertDenied(() -> feed.get(partKey));
      assertThat(feed.scanEvidence(SystemKeys.STAGE_PREFIX)).toIterable().isEmpty();
      assertDenied(() -> feed.put(partKey, copyFromUtf8("without a time to live")));
      assertDenied(() -> feed.put(SystemKeys.STAGE_PREFIX + "notes", copyFromUtf8("1"), ttl));
      assertDenied(() -> feed.writeStaged(createWrite(partKey)));
      assertThatThrownBy(() -> feed.write(publication)).hasMessageContaining("staged write");

      writer.write(publication);
      rates.write(publication);
      assertThat(Stream.of("cost/1", "rate/EUR").map(key -> writer.get(key).getValue()))
          .containsOnly(copyFromUtf8("4"));
      assertThat(writer.get("feed/1").getVersion()).isZero();
    }
  }

  private static ByteString encodePart(String key) {
    return StagedChanges.newBuilder()
        .addChanges(createWrite(key).getChanges(0))
        .build()
        .toByteString();
  }

  @Test
  void stagedAdministrativeChangeIsLogged() throws IOException {
    try (FactdClient writer = connect("writer")) {
      long revision = writer.writeStaged(createWrite("factd/guard/staged/")).getRevision();

      TestCluster.createWait()
          .untilAsserted(
              () ->
                  assertThat(cluster.readLog(0))
                      .contains(
                          "token writer: Change put { key: \"factd/guard/staged/\"",
                          "token writer ended with WRITE_OUTCOME_APPLIED at revision " + revision));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          200 | writer-rates     | PUT    | /v1/evidence/rate/EUR      | 1
          403 | writer-rates     | PUT    | /v1/evidence/cost/1        | 1
          403 | writer-rates     | GET    | /v1/evidence/cost/1        |
          403 | writer-rates     | GET    | /v1/facts/margin/1         |
          403 | writer-rates     | DELETE | /v1/facts/margin/1         |
          403 | writer-rates     | PUT    | /v1/facts/margin/2         | {"function":"convert"}
          403 | writer-rates     | GET    | /v1/explain/margin/1       |
          403 | writer-rates     | GET    | /v1/list                   |
          403 | writer-rates     | GET    | /v1/dependents/rate/EUR    |
          403 | writer-rates     | POST   | /v1/get                    | {"keys":["cost/1"]}
          403 | writer-rates     | POST   | /v1/lookup                 | {"keys":["margin/1"]}
          403 | writer           | POST   | /v1/write                  | {"changes":[{"change_rollout":{"function":"a","version":2}}]}
          403 | subscriber-kafka | DELETE | /v1/subscriptions/audit    |
          403 | subscriber-kafka | GET    | /v1/notices/audit          |
          403 | subscriber-kafka | POST   | /v1/acknowledgements/audit | {"version":1}
          """)
  void httpHasTheSameLimits(int statusCode, String token, String method, String path, String body)
      throws Exception {
    var response =
        cluster.sendRequest(
            cluster
                .createRequest(0, method, path, body == null ? "" : body)
                .header("Authorization", "Bearer " + cluster.readToken(token)));

    assertThat(response.statusCode()).as(response.body()).isEqualTo(statusCode);
  }

  private static void assertDenied(ThrowingCallable call) {
    assertThatThrownBy(call)
        .extracting(Throwables::getCausalChain)
        .satisfies(
            causes ->
                assertThat(causes)
                    .anyMatch(
                        cause ->
                            cause instanceof FactdException error
                                && error.getCode() == ErrorCode.ERROR_CODE_ACCESS_DENIED));
  }

  private static WriteRequest createWrite(String key) {
    return WriteRequest.newBuilder()
        .addChanges(
            Change.newBuilder().setPut(Put.newBuilder().setKey(key).setValue(copyFromUtf8("4"))))
        .build();
  }

  private static Definition createDefinition(String key, String function) {
    return Definition.newBuilder().setKey(key).setFunction(function).build();
  }

  private static FactdClient connect(String tokenName) throws IOException {
    return FactdClient.connect(
        cluster.createClientOptions().withToken(cluster.readToken(tokenName)));
  }
}
