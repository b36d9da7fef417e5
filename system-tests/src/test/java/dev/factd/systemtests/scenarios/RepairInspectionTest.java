package dev.factd.systemtests.scenarios;

import static dev.factd.systemtests.scenarios.Fixtures.TIMEOUT;
import static dev.factd.systemtests.scenarios.Fixtures.createDefinitions;
import static dev.factd.systemtests.scenarios.Fixtures.createKeys;
import static dev.factd.systemtests.scenarios.Fixtures.decodeNumber;
import static dev.factd.systemtests.scenarios.Fixtures.encodeNumber;
import static dev.factd.systemtests.scenarios.Fixtures.readEvidenceNumber;
import static dev.factd.systemtests.scenarios.Fixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.collect.Streams;
import dev.factd.cli.common.ExitStatus;
import dev.factd.client.LookupOptions;
import dev.factd.protocol.ListedFact;
import dev.factd.systemtests.cli.CommandResult;
import dev.factd.worker.Worker;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/** Waits, listings, rollouts and notices with values, through the command, HTTP and the SDK. */
class RepairInspectionTest extends SharedClusterTestBase {
  private CommandResult runCommand(String line) {
    String endpoints = String.join(",", cluster.getProcesses().getEndpoints());
    return CommandResult.runFactd((line + " --endpoints " + endpoints).split(" "));
  }

  private JsonNode callHttp(String method, String path) throws Exception {
    URI uri = URI.create("http://" + cluster.getProcesses().getNode(0).getHttpEndpoint() + path);
    try (HttpClient http = HttpClient.newHttpClient()) {
      HttpRequest request =
          HttpRequest.newBuilder(uri).method(method, HttpRequest.BodyPublishers.noBody()).build();
      return new JsonMapper()
          .readTree(http.send(request, HttpResponse.BodyHandlers.ofString()).body());
    }
  }

  /** The function multiplies the evidence record of its own name by its version. */
  private Worker startWorker(String function, int version) {
    return cluster
        .buildWorker()
        .register(
            function,
            version,
            context -> encodeNumber(version * readEvidenceNumber(context, function)))
        .start();
  }

  private List<String> defineFacts(String function, int factCount) {
    List<String> keys = createKeys(function + "/", factCount);
    client.put(function, encodeNumber(1));
    client.defineAll(createDefinitions(keys, function));
    cluster.waitUntilValid(keys);
    return keys;
  }

  @ConcurrentTest
  void listsEachDependentOnceOverSeveralPages() throws Exception {
    try (Worker _ = startWorker("paged", 1)) {
      Set<String> keys = Set.copyOf(defineFacts("paged", 8000));

      List<String> listed =
          Streams.stream(client.listDependents("paged")).map(ListedFact::getKey).toList();
      assertThat(listed).hasSameSizeAs(keys);
      assertThat(Set.copyOf(listed)).isEqualTo(keys);
      assertThat(runCommand("dependents paged --json").output().lines()).hasSize(8001);
      assertThat(runCommand("list --prefix paged/79 --summary").output()).contains("111    VALID");
      assertThat(runCommand("dependents paged --cursor 0").output())
          .contains("next page: --cursor");
      JsonNode page = callHttp("GET", "/v1/dependents/paged?statuses=VALID,STALE");
      assertThat(page.get("next_cursor").asLong()).isPositive();
      assertThat(page.at("/groups/0/count").asInt())
          .isEqualTo(page.get("facts").size())
          .isPositive();
      assertThat(callHttp("GET", "/v1/list?cursor=99999999999").get("message").asText())
          .contains("cursor");
    }
  }

  @ConcurrentTest
  void reportsAndWithdrawsTheFactsThatAWriteFails() throws Exception {
    callHttp("PUT", "/v1/subscriptions/rate?prefix=rate/7&include_values=true");
    try (Worker _ = startWorker("rate", 1)) {
      defineFacts("rate", 20);

      JsonNode write =
          runCommand("put rate N/A --wait --json").assertStatus(ExitStatus.NOT_VALID).parseJson();
      assertThat(write.at("/repairs/failed_count").asInt()).isEqualTo(20);
      assertThat(callHttp("GET", "/v1/repairs?wait_ms=100000&revision=" + write.get("revision")))
          .isEqualTo(write.get("repairs"));
      assertThat(
              callHttp(
                      "GET",
                      "/v1/repairs?is_continuation=true&wait_ms=100000&revision="
                          + write.get("revision"))
                  .get("is_done"))
          .isEqualTo(write.get("repairs").get("is_done"))
          .isNotNull();
      assertThat(runCommand("list --status failed --function rate --summary").output())
          .containsPattern("20 +FAILED +rate .*N/A");
      assertThat(runCommand("explain rate/7").output()).contains("value withdrawn");

      long revision = client.put("rate", encodeNumber(5)).getRevision();
      runCommand("wait --revision " + revision).assertStatus(ExitStatus.OK);
      assertThat(runCommand("watch --subscription rate --count 3").output())
          .containsSubsequence(
              "changed", "  1  inputs", "withdrawn", "  5  inputs [rate@" + revision + "]");
    }
  }

  @ConcurrentTest
  void rollsAFunctionOutAndBackUnderLoad() throws Exception {
    try (Worker _ = startWorker("deployed", 1)) {
      List<String> keys = defineFacts("deployed", 500);
      assertThat(
              runCommand("function set-version deployed 2")
                  .assertStatus(ExitStatus.CONFLICT)
                  .error())
          .contains("versions [1]", "--force");
      AtomicLong rate = new AtomicLong(1);
      // Rates are odd, so a value is even exactly if version 2 computed it.
      try (Worker _ = startWorker("deployed", 2);
          BackgroundLoop _ =
              new BackgroundLoop(
                  Duration.ofMillis(50),
                  () -> client.put("deployed", encodeNumber(rate.addAndGet(2))))) {
        for (int version : List.of(2, 1)) {
          waitUntil(
              "a worker has the version",
              () ->
                  runCommand("function set-version --wait deployed " + version).exitStatus()
                      == ExitStatus.OK);
          assertThat(client.lookupAll(keys, LookupOptions.DEFAULT.withStaleValue()))
              .extracting(
                  result ->
                      decodeNumber(
                              result.hasStaleValue() ? result.getStaleValue() : result.getValue())
                          % 2)
              .containsOnly(version % 2L);
        }
      }
      assertThat(
              client
                  .waitForRepairs(client.put("deployed", encodeNumber(1)).getRevision(), TIMEOUT)
                  .getIsDone())
          .isTrue();

      assertThat(
              runCommand("function set-version deployed 3 --force --wait --wait-timeout 200ms")
                  .assertStatus(ExitStatus.NOT_VALID)
                  .output())
          .contains("timed out");
      assertThat(runCommand("explain deployed/0").output())
          .contains("function deployed  version 1 -> 3");
    }
  }
}
