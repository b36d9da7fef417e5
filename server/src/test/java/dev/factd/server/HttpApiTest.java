package dev.factd.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.protobuf.ByteString;
import dev.factd.launcher.JavaProcess;
import dev.factd.protocol.Limits;
import dev.factd.worker.Worker;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Uses the HTTP API of node 0 in a plaintext cluster of three processes. */
@Timeout(120)
final class HttpApiTest {
  private static TestCluster cluster;
  private static Worker worker;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 3);
    cluster.startAllNodes();
    worker =
        Worker.builder(cluster.createClientOptions())
            .register(
                "copy",
                context ->
                    context
                        .readEvidence(context.getParameters().toStringUtf8())
                        .orElse(ByteString.EMPTY))
            .start();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    try (TestCluster _ = cluster) {
      worker.close();
    }
  }

  @Test
  void writeWithAnExpiredHistoryHasAnUnknownOutcome() throws Exception {
    sendJson(
        200,
        "POST",
        "/v1/write",
        """
        {'id': {'client_id': 77, 'sequence': 2, 'overlaps_earlier_write': true},
         'changes': [{'put': {'key': 'expired/a', 'value': '2'}}]}""");

    JsonNode error =
        sendJson(
            500,
            "POST",
            "/v1/write",
            """
            {'id': {'client_id': 77, 'sequence': 1},
             'changes': [{'delete_evidence': 'expired/a'}, {'delete_evidence': 'expired/b'}]}""");

    assertThat(error.get("code").asText()).isEqualTo("OUTCOME_UNKNOWN");
    assertThat(error.get("outcome").asText()).isEqualTo("HISTORY_EXPIRED");
  }

  @Test
  void writesReadsAndDeletesEvidence() throws Exception {
    String path = "/v1/evidence/rate/%E2%82%AC+1";
    long version = sendJson(200, "PUT", path + "?version=0", "1.08").get("version").asLong();
    assertThat(sendJson(200, "GET", path, ""))
        .hasToString("{\"key\":\"rate/€+1\",\"version\":" + version + ",\"value\":\"1.08\"}");
    assertThat(sendJson(409, "PUT", path + "?version=0", "2").get("outcome").asText())
        .isEqualTo("CONDITION_FAILED");
    assertThat(sendJson(200, "GET", "/v1/evidence?prefix=rate/", "").get("records")).hasSize(1);
    sendJson(200, "DELETE", path + "?max_hold_ms=0&version=" + version, "");
    sendJson(404, "GET", path, "");
  }

  @Test
  void carriesBinaryAndLargeValues() throws Exception {
    sendJson(200, "POST", "/v1/write", "{'changes':[{'put':{'key':'bin','value_base64':'/wA='}}]}");
    assertThat(
            sendJson(200, "POST", "/v1/get", "{'keys':['bin']}")
                .at("/records/0/value_base64")
                .asText())
        .isEqualTo("/wA=");
    String value = "x".repeat(Limits.MAX_VALUE_BYTES);
    sendJson(200, "PUT", "/v1/evidence/large", value);
    assertThat(sendJson(200, "GET", "/v1/evidence/large", "").get("value").asText())
        .isEqualTo(value);
    sendJson(413, "PUT", "/v1/evidence/large", value + value);
  }

  @Test
  void definesLooksUpAndExplainsFacts() throws Exception {
    sendJson(200, "PUT", "/v1/evidence/price", "42");
    sendJson(200, "PUT", "/v1/facts/quote", "{'function':'copy','parameters':'price'}");
    sendJson(409, "PUT", "/v1/facts/quote", "{'function':'other'}");
    sendJson(200, "POST", "/v1/define", "{'definitions':[{'key':'unserved','function':'other'}]}");
    assertThat(sendJson(200, "GET", "/v1/facts/quote?wait_ms=60000", "").get("value").asText())
        .isEqualTo("42");
    JsonNode results =
        sendJson(200, "POST", "/v1/lookup", "{'keys':['unserved','quote','absent']}")
            .get("results");
    assertThat(results.findValuesAsText("status")).containsExactly("STALE", "VALID", "NOT_FOUND");
    assertThat(results.get(0).has("value")).isFalse();
    JsonNode consistent =
        sendJson(200, "POST", "/v1/lookup", "{'keys':['unserved','quote'],'is_consistent':true}");
    assertThat(consistent.findValuesAsText("status")).containsExactly("STALE", "VALID");
    assertThat(consistent.get("revision").asLong())
        .isGreaterThanOrEqualTo(
            sendJson(200, "GET", "/v1/evidence/price", "").get("version").asLong());
    sendJson(400, "POST", "/v1/lookup", "{'keys':['quote',''],'is_consistent':true}");
    JsonNode explanation = sendJson(200, "GET", "/v1/explain/quote", "");
    assertThat(explanation.at("/direct_inputs/0/key").asText()).isEqualTo("price");
    assertThat(
            sendJson(200, "GET", "/v1/facts?prefix=quote&shard=" + explanation.get("shard"), "")
                .get("facts"))
        .hasSize(1);
    JsonNode shard = sendJson(200, "GET", "/v1/explain/unserved", "").get("shard");
    assertThat(
            sendJson(200, "GET", "/v1/facts?prefix=unserved&shard=" + shard, "")
                .at("/facts/0/result"))
        .hasToString("{\"status\":\"STALE\",\"version\":0}");
    sendJson(200, "DELETE", "/v1/facts/quote", "");
    sendJson(404, "GET", "/v1/facts/quote", "");
  }

  @Test
  void expiresEvidenceAndReturnsAStaleValueUpToAnAge() throws Exception {
    sendJson(200, "PUT", "/v1/evidence/feed", "1");
    sendJson(200, "PUT", "/v1/facts/aged", "{'function':'aged','parameters':'feed'}");
    try (Worker _ =
        Worker.builder(cluster.createClientOptions())
            .register("aged", context -> context.readEvidence("feed").orElseThrow())
            .start()) {
      assertThat(sendJson(200, "GET", "/v1/facts/aged?wait_ms=60000", "").get("value").asText())
          .isEqualTo("1");
    }

    sendJson(200, "PUT", "/v1/evidence/feed?ttl_ms=1000", "1");
    TestCluster.createWait().untilAsserted(() -> sendJson(404, "GET", "/v1/evidence/feed", ""));

    JsonNode result = sendJson(200, "GET", "/v1/facts/aged?max_stale_age_ms=86400000", "");
    assertThat(result.get("status").asText()).isEqualTo("STALE");
    assertThat(result.get("stale_value").asText()).isEqualTo("1");
    assertThat(result.has("stale_age_ms")).isTrue();
    TestCluster.createWait()
        .until(
            () ->
                !sendJson(200, "GET", "/v1/facts/aged?max_stale_age_ms=1", "").has("stale_value"));
    sendJson(200, "DELETE", "/v1/facts/aged", "");
  }

  @Test
  void listsFunctionsAndWorkersAndChangesARollout() throws Exception {
    TestCluster.createWait()
        .untilAsserted(
            () -> {
              assertThat(sendJson(200, "GET", "/v1/functions", "").findValuesAsText("function"))
                  .contains("copy");
              assertThat(sendJson(200, "GET", "/v1/workers", "").findValuesAsText("function"))
                  .contains("copy");
            });
    String change = "{'changes':[{'change_rollout':{'function':'rolled',%s}}]}";

    sendJson(200, "POST", "/v1/write", change.formatted("'version':2,'percent':50"));
    assertThat(sendJson(200, "GET", "/v1/rollouts/rolled", "").get("target_percent").asDouble())
        .isEqualTo(50);

    sendJson(200, "POST", "/v1/write", change.formatted("'action':'ABORT'"));
    assertThat(sendJson(200, "GET", "/v1/rollouts/rolled", "").get("state").asText())
        .isEqualTo("ABORTED");
    sendJson(409, "POST", "/v1/write", change.formatted("'action':'RESUME'"));
  }

  @Test
  void repeatsTheNoticesOfAllShardsUntilTheyAreAcknowledged() throws Exception {
    HttpResponse<String> refusal =
        cluster.sendRequest(cluster.createRequest(0, "GET", "/v1/notices/audit", ""));
    assertThat(refusal.body()).contains("\"code\":\"NOT_FOUND\"", "audit does not exist");
    // Only a heartbeat may start the stream before the error, which is then an event.
    boolean hasHeartbeat = refusal.body().startsWith(":\n");
    assertThat(refusal.statusCode()).isEqualTo(hasHeartbeat ? 200 : 404);
    assertThat(refusal.body().contains("event: error")).isEqualTo(hasHeartbeat);
    long abandonedId = sendJson(200, "POST", "/v1/request-ids", "").get("request_id").asLong();
    sendJson(200, "PUT", "/v1/subscriptions/audit?prefix=audit/", "");
    sendJson(200, "DELETE", "/v1/subscriptions/audit?request_id=" + abandonedId, "");
    int factCount = 20;
    for (int index = 0; index < factCount; index++) {
      sendJson(200, "PUT", "/v1/facts/audit/" + index, "{'function':'copy','parameters':'a'}");
    }
    try (Stream<String> lines = openNotices()) {
      assertThat(readNotices(lines, factCount)).containsOnlyKeys(0, 1, 2);
    }
    try (Stream<String> lines = openNotices()) {
      Map<Integer, Long> lastVersions = readNotices(lines, factCount);
      sendJson(409, "POST", "/v1/acknowledgements/audit", "{'shard':0,'version':1000000}");
      sendJsonTo(1, 409, "POST", "/v1/acknowledgements/audit", "{'shard':0,'version':1000000}");
      for (Map.Entry<Integer, Long> entry : lastVersions.entrySet()) {
        // As behind a load balancer, two of the three shards go to nodes without the stream.
        sendJsonTo(
            entry.getKey(),
            202,
            "POST",
            "/v1/acknowledgements/audit",
            String.format(
                Locale.ROOT, "{'shard':%d,'version':%d}", entry.getKey(), entry.getValue()));
      }
      TestCluster.createWait()
          .untilAsserted(
              () ->
                  assertThat(
                          readAllStatuses()
                              .flatMap(status -> status.findValuesAsText("lag_count").stream()))
                      .containsExactly("0", "0", "0"));
    }
    sendJson(200, "DELETE", "/v1/subscriptions/audit", "");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          400 | GET   | /v1/facts/a?wait=1    | ""          | unknown query parameter 'wait'
          400 | GET   | /v1/facts/a?wait_ms=x | ""          | wait_ms must be an unsigned
          400 | GET   | /v1/facts/%FF         | ""          | not valid UTF-8
          400 | GET   | /v1/facts/            | ""          | key
          400 | POST  | /v1/lookup            | {           | not valid JSON
          400 | PUT   | /v1/facts/a           | {'key':'b'} | differs from the key in the path
          404 | GET   | /v2/facts             | ""          | unknown path
          405 | PATCH | /v1/evidence/a        | ""          | GET, PUT, DELETE
          """)
  void namesTheCauseOfAnError(
      int statusCode, String method, String path, String body, String expectedMessage)
      throws Exception {
    assertThat(sendJson(statusCode, method, path, body).get("message").asText())
        .contains(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource({
    "403, Origin, https://example.com",
    "403, Origin, null",
    "403, Sec-Fetch-Site, cross-site",
    "403, Sec-Fetch-Site, same-origin",
    "415, Content-Type, text/plain",
    "415, Content-Encoding, gzip",
    "400, If-Match, 5",
    "400, If-None-Match, *"
  })
  void refusesAWriteWithAnUnacceptableHeader(int statusCode, String header, String value)
      throws Exception {
    String body = "{\"changes\":[{\"put\":{\"key\":\"forged\"}}]}";
    HttpResponse<String> response =
        cluster.sendRequest(
            cluster.createRequest(0, "POST", "/v1/write", body).setHeader(header, value));
    assertThat(response.statusCode()).isEqualTo(statusCode);
    assertThat(response.headers().firstValue("Access-Control-Allow-Origin")).isEmpty();
    sendJson(404, "GET", "/v1/evidence/forged", "");
  }

  @ParameterizedTest
  @CsvSource({
    "200, /, cross-site, navigate",
    "403, /, cross-site, no-cors",
    "403, /status.js, same-site, no-cors",
    "403, /v1/cluster, cross-site, navigate",
    "200, /v1/cluster, same-origin, cors"
  })
  void servesABrowserOnlyTheStatusPageAndItsReads(
      int statusCode, String path, String site, String mode) throws Exception {
    var request =
        cluster
            .createRequest(0, "GET", path, "")
            .header("Sec-Fetch-Site", site)
            .header("Sec-Fetch-Mode", mode);

    assertThat(cluster.sendRequest(request).statusCode()).isEqualTo(statusCode);
  }

  @ParameterizedTest
  @CsvSource({
    "403, example.com:80",
    "403, localhost.example.com",
    "200, LOCALHOST:1",
    "200, allowed.test:1",
    "200, [::1]:1"
  })
  void checksTheHostHeader(int statusCode, String host) throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), cluster.getHttpPort(0))) {
      String request =
          "GET /v1/topology HTTP/1.1\r\nHost: " + host + "\r\nConnection: close\r\n\r\n";
      socket.getOutputStream().write(request.getBytes(UTF_8));
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .startsWith("HTTP/1.1 " + statusCode);
    }
  }

  @Test
  void streamOfARecreatedSubscriptionEndsWithAnError() throws Exception {
    sendJson(200, "PUT", "/v1/subscriptions/recreated?prefix=recreated/", "");
    HttpRequest.Builder request = cluster.createRequest(0, "GET", "/v1/notices/recreated", "");
    String idLine = readFirstIdOrData(request);
    assertThat(idLine).matches("id: [1-9][0-9]*/[1-9][0-9]*:[0-9a-f]+");
    request.header("Last-Event-ID", idLine.substring("id: ".length()));
    // More shards may have reported the same id by now.
    assertThat(readFirstIdOrData(request))
        .startsWith(idLine.substring(0, idLine.lastIndexOf(':') + 1));

    sendJson(200, "DELETE", "/v1/subscriptions/recreated", "");
    sendJson(200, "PUT", "/v1/subscriptions/recreated?prefix=recreated/", "");

    assertThat(cluster.sendRequest(request).body())
        .contains("NOT_FOUND", "deleted and created again");
    sendJson(200, "DELETE", "/v1/subscriptions/recreated", "");
  }

  @Test
  void subscriptionNameForgesNoLogLine() throws Exception {
    cluster.sendRequest(cluster.createRequest(0, "GET", "/v1/notices/name%0Aforged", ""));

    TestCluster.createWait().until(() -> cluster.readLog(0).contains("'name?forged' stopped"));
    assertThat(cluster.readLog(0)).doesNotContain("\nforged");
  }

  private static String readFirstIdOrData(HttpRequest.Builder request) throws Exception {
    try (Stream<String> lines = cluster.openStream(request)) {
      return lines.filter(line -> line.matches("(id|data): .*")).findFirst().orElseThrow();
    }
  }

  @Test
  void servesProbesAndMetrics() throws Exception {
    assertThat(sendJson(200, "GET", "/livez", "").has("status")).isTrue();
    assertThat(cluster.sendRequest(cluster.createRequest(0, "GET", "/metrics", "")).body())
        .contains("factd_replica_applied_index{group=\"shard-2\"}", "jvm_memory_used_bytes");
  }

  @ParameterizedTest
  @CsvSource({"node-0, is locked by another process", "other, cannot listen for peers"})
  void aSecondProcessOfANodeExits(String dataDirectoryName, String expectedMessage)
      throws Exception {
    JavaProcess process = cluster.startNode(0, dataDirectoryName);
    assertThat(process.waitForExit(Duration.ofSeconds(60))).isTrue();
    assertThat(process.getExitCode()).isEqualTo(1);
    assertThat(process.readLogTail()).contains(expectedMessage).doesNotContain("\tat ");
  }

  private static Stream<JsonNode> readAllStatuses() throws Exception {
    Stream.Builder<JsonNode> statuses = Stream.builder();
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      statuses.add(
          new JsonMapper()
              .readTree(
                  cluster
                      .sendRequest(cluster.createRequest(nodeId, "GET", "/v1/status", ""))
                      .body()));
    }
    return statuses.build();
  }

  private static Stream<String> openNotices() throws Exception {
    return cluster.openStream(cluster.createRequest(0, "GET", "/v1/notices/audit", ""));
  }

  /**
   * Reads until {@code keyCount} distinct keys have come, and returns each shard's last version.
   */
  private static Map<Integer, Long> readNotices(Stream<String> lines, int keyCount)
      throws IOException {
    Iterator<String> events = lines.filter(line -> line.startsWith("data: ")).iterator();
    Set<String> keys = new HashSet<>();
    Map<Integer, Long> lastVersions = new HashMap<>();
    while (keys.size() < keyCount) {
      JsonNode batch = new JsonMapper().readTree(events.next().substring("data: ".length()));
      keys.addAll(batch.findValuesAsText("key"));
      lastVersions.put(batch.get("shard").asInt(), batch.get("last_version").asLong());
    }
    return lastVersions;
  }

  private static JsonNode sendJson(int expectedStatusCode, String method, String path, String body)
      throws Exception {
    return sendJsonTo(0, expectedStatusCode, method, path, body);
  }

  private static JsonNode sendJsonTo(
      int nodeId, int expectedStatusCode, String method, String path, String body)
      throws Exception {
    HttpResponse<String> response =
        cluster.sendRequest(cluster.createRequest(nodeId, method, path, body.replace('\'', '"')));
    assertThat(response.statusCode()).as(response::body).isEqualTo(expectedStatusCode);
    return new JsonMapper().readTree(response.body());
  }
}
