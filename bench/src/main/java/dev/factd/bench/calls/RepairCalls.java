package dev.factd.bench.calls;

import static com.google.common.base.Verify.verify;
import static dev.factd.bench.calls.Dataset.RECORD_BYTES;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.protobuf.ByteString;
import dev.factd.bench.calls.Floors.Work;
import dev.factd.client.ClientOptions;
import dev.factd.client.FactdClient;
import dev.factd.client.LookupOptions;
import dev.factd.client.NoticeConsumer;
import dev.factd.protocol.Definition;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.InputKey;
import dev.factd.protocol.ListFactsRequest;
import dev.factd.protocol.Notice;
import dev.factd.protocol.RepairProgress;
import dev.factd.protocol.SubscribeRequest;
import dev.factd.protocol.WriteRequest;
import dev.factd.worker.Worker;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The timed calls that wait for repairs and list facts, through the SDK, HTTP and the command. Each
 * of their facts copies the evidence record that its parameters name.
 */
final class RepairCalls implements AutoCloseable {
  private static final String FUNCTION = "quote";
  private static final String RATE_KEY = "rate";
  private static final String FEE_KEY = "fee";
  private static final int FAILED_COUNT = 100;
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final Work READ = Work.ofRead(1, RECORD_BYTES);
  private static final Work WRITE = Work.ofWrite(1, RECORD_BYTES);
  private static final Work ONE_REPAIR = WRITE.add(WRITE).add(READ);

  private final FactdClient client;
  private final String httpEndpoint;
  private final int dependentCount;
  private final Worker worker;
  private final HttpClient http = HttpClient.newHttpClient();
  private final JsonMapper mapper = new JsonMapper();
  private @Nullable NoticeConsumer consumer;
  private long lastValue;
  private long lastRevision;

  RepairCalls(FactdClient client, ClientOptions options, String httpEndpoint, int dependentCount) {
    this.client = client;
    this.httpEndpoint = httpEndpoint;
    this.dependentCount = dependentCount;
    worker =
        Worker.builder(options)
            .register(
                FUNCTION,
                fact -> fact.readEvidence(fact.getParameters().toStringUtf8()).orElseThrow())
            .start();
  }

  /** Returns when every fact is VALID, except those that read an absent record and fail. */
  void loadFacts() {
    putNextValue(RATE_KEY);
    putNextValue(FEE_KEY);
    defineDependents("absent", FAILED_COUNT);
    defineDependents(FEE_KEY, 1);
    defineDependents(RATE_KEY, dependentCount);
    repairDependents(RATE_KEY);
  }

  List<Call> listCalls(CommandCalls commands) {
    String all = String.format(Locale.ROOT, "%,d dependents", dependentCount);
    String failed =
        String.format(Locale.ROOT, "%d FAILED beside %,d VALID", FAILED_COUNT, dependentCount);
    String one = "1 dependent";
    Work scan = Work.ofRead(dependentCount, 0);
    Work fullRead = Work.ofRead(dependentCount, RECORD_BYTES);
    List<String> basket = Dataset.listKeys(RATE_KEY + "/", Math.min(100, dependentCount));
    String basketSize = basket.size() + " keys";
    Work basketRead = Work.ofRead(basket.size(), RECORD_BYTES);
    ListFactsRequest failedRequest =
        ListFactsRequest.newBuilder().addStatuses(FactStatus.FACT_STATUS_FAILED).build();
    return List.of(
        new Call("put, waitForRepairs", one, ONE_REPAIR, _ -> repairDependents(FEE_KEY)),
        new Call(
            "put, waitForRepairs",
            all,
            Work.ofWrite(dependentCount, RECORD_BYTES).add(fullRead),
            _ -> repairDependents(RATE_KEY)),
        new Call(
            "put, GET /v1/repairs",
            one,
            ONE_REPAIR,
            _ ->
                verify(
                    fetchJson("/v1/repairs?wait_ms=60000&revision=" + putNextValue(FEE_KEY))
                        .get("is_done")
                        .asBoolean())),
        commands.createCall(
            "put --wait", one, ONE_REPAIR, index -> List.of(FEE_KEY, "command-" + index)),
        commands.createCall("wait", one, READ, _ -> List.of("--revision=" + lastRevision)),
        new Call(
            "listFacts",
            failed,
            scan,
            _ -> SdkCalls.requireCount(client.listFacts(failedRequest), FAILED_COUNT)),
        new Call(
            "GET /v1/list",
            failed,
            scan,
            _ -> fetchPages("/v1/list?statuses=FAILED&", FAILED_COUNT)),
        commands.createCall("list", failed, scan, _ -> List.of("--status=failed")),
        new Call(
            "listDependents",
            one,
            READ,
            _ -> SdkCalls.requireCount(client.listDependents(FEE_KEY), 1)),
        new Call(
            "listDependents",
            all,
            fullRead,
            _ -> SdkCalls.requireCount(client.listDependents(RATE_KEY), dependentCount)),
        new Call(
            "GET /v1/dependents",
            all,
            fullRead,
            _ -> fetchPages("/v1/dependents/" + RATE_KEY + "?", dependentCount)),
        commands.createCall("dependents", all, fullRead, _ -> List.of(RATE_KEY)),
        new Call(
            "deployFunctionVersion",
            "",
            READ.add(WRITE),
            _ -> client.deployFunctionVersion(FUNCTION, 1)),
        new Call(
            "lookupConsistent",
            basketSize,
            basketRead,
            _ ->
                SdkCalls.requireCount(
                    client
                        .lookupConsistent(basket, LookupOptions.waitFor(TIMEOUT))
                        .getResultsList()
                        .iterator(),
                    basket.size())),
        new Call("GET /metrics", "", Work.ofRequest(), _ -> fetchText("/metrics")),
        createNoticeCall());
  }

  private Call createNoticeCall() {
    BlockingQueue<Notice> notices = new LinkedBlockingQueue<>();
    client.subscribe(
        SubscribeRequest.newBuilder()
            .setName("values")
            .setPrefix(FEE_KEY)
            .setIncludeValues(true)
            .build());
    consumer = client.consume("values", batch -> notices.addAll(batch.getNoticesList()));
    return new Call(
        "put, notice with value",
        "1 dependent",
        ONE_REPAIR,
        _ -> {
          long revision = putNextValue(FEE_KEY);
          Notice notice;
          do {
            notice =
                Objects.requireNonNull(
                    notices.poll(TIMEOUT.toSeconds(), TimeUnit.SECONDS), "No notice arrived");
          } while (notice.getRevision() < revision);
          verify(
              notice.getValue().toStringUtf8().equals(Long.toString(lastValue)),
              "Unexpected value in %s",
              notice);
        });
  }

  private void defineDependents(String evidenceKey, int count) {
    Definition.Builder definition =
        Definition.newBuilder()
            .setFunction(FUNCTION)
            .setParameters(ByteString.copyFromUtf8(evidenceKey))
            .addInputHints(InputKey.newBuilder().setKey(evidenceKey));
    client.defineAll(
        Dataset.listKeys(evidenceKey + "/", count).stream()
            .map(key -> definition.setKey(key).build())
            .toList());
  }

  private long putNextValue(String key) {
    WriteRequest.Builder request = WriteRequest.newBuilder().setMaxHoldMs(0);
    request
        .addChangesBuilder()
        .getPutBuilder()
        .setKey(key)
        .setValue(ByteString.copyFromUtf8(Long.toString(++lastValue)));
    lastRevision = client.write(request.build()).getRevision();
    return lastRevision;
  }

  private void repairDependents(String key) {
    RepairProgress progress = client.waitForRepairs(putNextValue(key), TIMEOUT);
    verify(
        progress.getIsDone() && progress.getFailedCount() == 0,
        "The repairs ended with %s",
        progress);
  }

  private void fetchPages(String pathPrefix, int expectedCount)
      throws IOException, InterruptedException {
    int count = 0;
    long cursor = 0;
    do {
      JsonNode page = fetchJson(pathPrefix + "cursor=" + cursor);
      count += page.get("facts").size();
      cursor = page.get("next_cursor").asLong();
    } while (cursor != 0);
    verify(count == expectedCount, "Expected %s facts, got %s", expectedCount, count);
  }

  private JsonNode fetchJson(String path) throws IOException, InterruptedException {
    return mapper.readTree(fetchText(path));
  }

  private String fetchText(String path) throws IOException, InterruptedException {
    HttpResponse<String> response =
        http.send(
            HttpRequest.newBuilder(URI.create("http://" + httpEndpoint + path)).build(),
            HttpResponse.BodyHandlers.ofString());
    verify(response.statusCode() == 200, "GET %s returned %s", path, response.body());
    return response.body();
  }

  @Override
  public void close() {
    if (consumer != null) {
      consumer.close();
    }
    worker.close();
    http.close();
  }
}
