package dev.factd.server;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Strings;
import com.google.protobuf.ByteString;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.TextFormat;
import dev.factd.client.FactdClient;
import dev.factd.client.LookupOptions;
import dev.factd.protocol.Definition;
import dev.factd.protocol.SubscribeRequest;
import dev.factd.protocol.WorkRequest;
import dev.factd.server.TokenLimitCases.Case;
import dev.factd.server.TokenLimitCases.Limit;
import dev.factd.server.security.Role;
import dev.factd.worker.Worker;
import io.grpc.CallOptions;
import io.grpc.Status;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Calls every method and route with each kind of limit, inside and outside of that limit. */
@Timeout(60)
final class TokenLimitsTest {
  /** The values and parameters of the records and facts outside the prefix. */
  private static final String SECRET = "secret-value";

  private static final Map<Limit, String> TOKEN_SUFFIXES =
      Map.of(
          Limit.PREFIX, "~prefix=in%2F",
          Limit.FUNCTION, "~function=in",
          Limit.SUBSCRIPTION, "~subscription=in~subscription=in-feed");

  private static final List<Case> CASES = new TokenLimitCases().cases;
  private static final GrpcLimitCases GRPC_CASES = new GrpcLimitCases();

  private record Reply(boolean isDenied, String text) {}

  private static TestCluster cluster;

  @BeforeAll
  static void startNode(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory, 1);
    cluster.enableSecurity();
    // add-token refuses some of these combinations, but a node must confine any token.
    for (Role role : Role.values()) {
      for (Limit limit : Limit.values()) {
        String name = getTokenName(role, limit);
        Files.writeString(
            cluster.getCredential(name + ".token"),
            "factd_" + Strings.padEnd(name, 43, '_') + TOKEN_SUFFIXES.get(limit));
      }
    }
    cluster.generateCredentials("credentials", "--nodes", cluster.formatNodes());
    cluster.startNode(0, "node-0", 1);
    cluster.waitUntilReady(0);
    storeData();
  }

  private static void storeData() throws IOException {
    var options = cluster.createClientOptions().withToken(cluster.readToken("admin"));
    try (FactdClient admin = FactdClient.connect(options);
        Worker _ =
            Worker.builder(options).register("copy", context -> context.getParameters()).start()) {
      for (String side : List.of("in", "out")) {
        ByteString value = copyFromUtf8(side.equals("in") ? "1" : SECRET);
        admin.subscribe(
            SubscribeRequest.newBuilder()
                .setName(side + "-feed")
                .setPrefix(side + "/")
                .setIncludeValues(true)
                .build());
        admin.put(side + "/record", value);
        admin.define(
            Definition.newBuilder()
                .setKey(side + "/fact")
                .setFunction("copy")
                .setParameters(value)
                .build());
        assertThat(
                admin
                    .lookup(side + "/fact", LookupOptions.waitFor(Duration.ofSeconds(30)))
                    .getValue())
            .isEqualTo(value);
      }
    }
  }

  @AfterAll
  static void stopNode() throws IOException {
    cluster.close();
  }

  @Test
  void everyMethodAndRouteHasACase() throws Exception {
    try (RawClient client = new RawClient(cluster, "admin")) {
      assertThat(CASES.stream().map(Case::endpoint).collect(toSet()))
          .containsExactlyInAnyOrderElementsOf(
              Stream.concat(client.listGrpcMethods().stream(), client.listHttpRoutes().stream())
                  .toList());
    }
  }

  @Test
  void everyKindOfLimitHasAToken() throws ClassNotFoundException {
    assertThat(Class.forName("dev.factd.server.security.Scope").getRecordComponents())
        .hasSize(Limit.values().length);
  }

  static Stream<Arguments> listCasesAndLimits() {
    return CASES.stream()
        .flatMap(testCase -> Stream.of(Limit.values()).map(limit -> Arguments.of(testCase, limit)));
  }

  @ParameterizedTest(name = "{0} with {1}")
  @MethodSource("listCasesAndLimits")
  void requestIsConfinedToTheLimit(Case testCase, Limit limit) throws Exception {
    // Only an admin makes such a call, and add-token gives an admin no limits.
    boolean isAdminCall = testCase.role() == Role.ADMIN;
    boolean isAlwaysDenied = isAdminCall || (testCase.definesFact() && limit == Limit.PREFIX);
    try (RawClient client =
        new RawClient(cluster, getTokenName(isAdminCall ? Role.WRITER : testCase.role(), limit))) {
      for (String side : List.of("in", "out")) {
        boolean expectsDenial =
            isAlwaysDenied || (side.equals("out") && testCase.limits().contains(limit));
        String suffix = substituteNames(testCase.suffix(), limit, side);
        String request = substituteNames(testCase.request(), limit, side);

        Reply reply =
            testCase.isHttp()
                ? callRoute(client, testCase.endpoint(), suffix, request, expectsDenial)
                : callMethod(client, testCase.endpoint(), request, expectsDenial);

        assertThat(reply.isDenied()).as("%s: %s", side, reply).isEqualTo(expectsDenial);
        if (limit == Limit.PREFIX) {
          assertThat(reply.text()).doesNotContain(SECRET);
        }
      }
    }
  }

  @Test
  void tokenAcknowledgesNoNoticeOutsideItsPrefix() throws Exception {
    try (RawClient admin = new RawClient(cluster, "admin");
        RawClient limited = new RawClient(cluster, getTokenName(Role.SUBSCRIBER, Limit.PREFIX))) {
      HttpRequest.Builder stream = admin.createRequest("GET", "/v1/notices/out-feed", "");
      String event;
      String acknowledgement;
      try (Stream<String> lines = cluster.openStream(stream)) {
        event = lines.filter(line -> line.contains("{")).iterator().next();
        JsonNode batch = new ObjectMapper().readTree(event.substring(event.indexOf('{')));
        int shard = batch.path("shard").asInt();
        long version = batch.get("last_version").asLong();
        String body = "{\"shard\":%s,\"version\":%s}".formatted(shard, version);
        acknowledgement = "acknowledgements { shard: %s version: %s }".formatted(shard, version);

        HttpRequest.Builder post =
            limited.createRequest("POST", "/v1/acknowledgements/out-feed", body);
        assertThat(cluster.sendRequest(post).statusCode()).isEqualTo(409);
      }
      String request = "hello { subscription: 'out-feed' } " + acknowledgement;
      assertThat(callMethod(limited, "factd.v1.Factd/Consume", request, true).isDenied()).isTrue();

      try (Stream<String> lines = cluster.openStream(stream)) {
        assertThat(lines.limit(30).anyMatch(event::equals)).as("the notice repeats").isTrue();
      }
    }
  }

  /** The names of the other limits are always inside. */
  private static String substituteNames(String text, Limit limit, String side) {
    return text.replace("FEED", (limit == Limit.FUNCTION ? "in" : side) + "-feed")
        .replace(limit.name(), side)
        .replaceAll("PREFIX|FUNCTION|SUBSCRIPTION", "in");
  }

  private static Reply callMethod(
      RawClient client, String method, String text, boolean expectsDenial) throws IOException {
    DynamicMessage.Builder builder = DynamicMessage.newBuilder(GRPC_CASES.requestTypes.get(method));
    TextFormat.merge(text, builder);
    List<ByteString> request = List.of(builder.build().toByteString());
    if (!method.endsWith("/Work") && !method.endsWith("/Consume")) {
      RawClient.Call call = client.runCall(method, CallOptions.DEFAULT, request);
      return createReply(call, RawClient.findStatus(method, call));
    }
    // A half-close would end these streams before a shard has seen them.
    RawClient.Call call = client.startCall(method, CallOptions.DEFAULT, request);
    if (method.endsWith("/Work") && !expectsDenial) {
      call.call().sendMessage(WorkRequest.newBuilder().setIsProbe(true).build().toByteString());
    }
    TestCluster.createWait()
        .pollInterval(Duration.ofMillis(5))
        .until(() -> call.status().isDone() || !call.responses().isEmpty());
    return createReply(call, call.status().getNow(Status.OK));
  }

  private static Reply createReply(RawClient.Call call, Status status) {
    assertThat(status.getCode()).as("%s", status).isNotEqualTo(Status.Code.INVALID_ARGUMENT);
    return new Reply(
        status.getCode() == Status.Code.PERMISSION_DENIED,
        status + ByteString.copyFrom(call.responses()).toStringUtf8());
  }

  private static Reply callRoute(
      RawClient client, String route, String suffix, String body, boolean expectsDenial)
      throws IOException, InterruptedException {
    String[] parts = route.split(" ", 2);
    HttpRequest.Builder request = client.createRequest(parts[0], parts[1] + suffix, body);
    if (route.equals("GET /v1/notices/")) {
      // A denied stream ends by itself, and a permitted one has a notice.
      try (Stream<String> lines = cluster.openStream(request)) {
        String text =
            lines
                .filter(line -> line.contains("{"))
                .limit(expectsDenial ? 9 : 1)
                .collect(joining());
        return new Reply(text.contains("PERMISSION_DENIED"), text);
      }
    }
    HttpResponse<String> response = cluster.sendRequest(request);
    assertThat(response.statusCode()).as(response.body()).isIn(200, 403, 404, 409);
    return new Reply(response.statusCode() == 403, response.body());
  }

  private static String getTokenName(Role role, Limit limit) {
    return role.getName() + "-" + limit;
  }
}
