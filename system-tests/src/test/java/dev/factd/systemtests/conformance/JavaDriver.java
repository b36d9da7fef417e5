package dev.factd.systemtests.conformance;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;

import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Preconditions;
import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import dev.factd.client.ClientOptions;
import dev.factd.client.FactdClient;
import dev.factd.client.LookupOptions;
import dev.factd.client.NoticeConsumer;
import dev.factd.client.Publisher;
import dev.factd.protocol.Definition;
import dev.factd.protocol.EvidenceRecord;
import dev.factd.protocol.ListedFact;
import dev.factd.protocol.LookupResponse;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.Notice;
import dev.factd.protocol.NoticeBatch;
import dev.factd.protocol.OfferedFunction;
import dev.factd.protocol.RepairProgress;
import dev.factd.protocol.Rollout;
import dev.factd.protocol.SubscribeRequest;
import dev.factd.protocol.VersionWorkers;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import dev.factd.worker.FactContext;
import dev.factd.worker.Worker;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;

/** Exposes the Java SDK to the conformance suite. conformance/README.md describes the protocol. */
public final class JavaDriver {
  private final ClientOptions options;
  private final Queue<String> notices = new ConcurrentLinkedQueue<>();
  private final Queue<String> startedKeys = new ConcurrentLinkedQueue<>();
  private FactdClient client;
  private volatile CompletableFuture<Void> handlerRelease = CompletableFuture.completedFuture(null);
  private Publisher publisher;
  private Worker worker;
  private NoticeConsumer consumer;

  private JavaDriver(Duration timeout) throws IOException {
    ClientOptions plaintextOptions =
        ClientOptions.of(System.getenv("FACTD_ENDPOINTS"))
            .withTimeout(timeout)
            .withMinEpoch(Long.parseLong(System.getenv().getOrDefault("FACTD_MIN_EPOCH", "0")));
    String caFile = System.getenv("FACTD_CA_FILE");
    options =
        caFile == null
            ? plaintextOptions
            : plaintextOptions
                .withCaFile(Path.of(caFile))
                .withToken(Files.readString(Path.of(System.getenv("FACTD_TOKEN_FILE"))));
    client = FactdClient.connect(options);
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    JavaDriver driver = new JavaDriver(Duration.ofSeconds(Long.parseLong(arguments[0])));
    JsonMapper mapper = JsonMapper.builder().enable(JsonWriteFeature.ESCAPE_NON_ASCII).build();
    BufferedReader lines = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String line = lines.readLine(); line != null; line = lines.readLine()) {
      ObjectNode reply = mapper.createObjectNode();
      try {
        reply.putPOJO("result", driver.runQuery(mapper.readTree(line)));
      } catch (RuntimeException error) {
        Throwable cause = error instanceof CompletionException ? error.getCause() : error;
        reply.put("error", cause.getClass().getSimpleName() + ": " + cause.getMessage());
      }
      System.out.println(mapper.writeValueAsString(reply));
    }
    System.exit(0);
  }

  private List<?> writeInOrder(JsonNode requests) throws IOException {
    List<CompletableFuture<WriteResponse>> futures = new ArrayList<>();
    for (JsonNode request : requests) {
      futures.add(
          client.async().write(WriteRequest.parseFrom(HexFormat.of().parseHex(request.asText()))));
    }
    return futures.stream()
        .map(CompletableFuture::join)
        .map(
            response ->
                List.of(
                    response.getOutcome() == WriteOutcome.WRITE_OUTCOME_APPLIED,
                    response.getRevision()))
        .toList();
  }

  private Object runQuery(JsonNode call) throws IOException, InterruptedException {
    String name = call.path(1).asText();
    return switch (call.path(0).asText()) {
      case "put" -> client.put(name, toBytes(call.path(2))).getRevision();
      case "put_expiring" ->
          client.put(name, toBytes(call.path(2)), toDuration(call.path(3))).getVersion();
      case "publish_expiring" ->
          client
              .createPublisher()
              .publish(name, toBytes(call.path(2)), toDuration(call.path(3)))
              .join()
              .getVersion();
      case "compare_and_set" ->
          client.compareAndSet(name, call.path(2).asLong(), toBytes(call.path(3))).getOutcome()
              == WriteOutcome.WRITE_OUTCOME_APPLIED;
      case "delete_by_prefix" -> client.deleteByPrefix(name);
      case "delete_facts_by_prefix" -> client.deleteFactsByPrefix(name);
      case "get" -> {
        EvidenceRecord record = client.get(name);
        yield record.getVersion() == 0 ? null : record.getValue().toStringUtf8();
      }
      case "scan_evidence" ->
          Streams.stream(client.scanEvidence(name))
              .collect(toMap(EvidenceRecord::getKey, record -> record.getValue().toStringUtf8()));
      case "define" -> defineFacts(name, call.path(2));
      case "lookup" ->
          formatResults(client.lookupAll(toKeys(call.path(1)), toLookupOptions(call.path(2))));
      case "lookup_recent" -> {
        LookupResult result =
            client.lookup(name, LookupOptions.DEFAULT.withStaleValue(toDuration(call.path(2))));
        yield Arrays.asList(
            result.getStatus().name(),
            result.hasStaleValue() ? result.getStaleValue().toStringUtf8() : null);
      }
      case "lookup_or_define" -> {
        Definition definition =
            createDefinition(name, call.path(2).asText(), toBytes(call.path(3)));
        yield formatResults(
            List.of(client.lookupOrDefine(definition, toLookupOptions(call.path(4)))));
      }
      case "lookup_consistent" -> {
        LookupResponse response =
            client.lookupConsistent(toKeys(call.path(1)), toLookupOptions(call.path(2)));
        yield List.of(response.getRevision(), formatResults(response.getResultsList()));
      }
      case "scan_facts" ->
          Streams.stream(client.scanFacts(name))
              .map(fact -> fact.getDefinition().getKey())
              .toList();
      case "list_dependents" ->
          Streams.stream(client.listDependents(name)).map(ListedFact::getKey).toList();
      case "wait_for_repairs" -> {
        RepairProgress progress =
            client.waitForRepairs(call.path(1).asLong(), toDuration(call.path(2)));
        yield List.of(progress.getIsDone(), progress.getFailedCount());
      }
      case "abort_rollout" -> client.abortRollout(name).getRevision();
      case "wait_for_rollout" -> {
        Rollout rollout = client.waitForRollout(name, toDuration(call.path(2)));
        yield List.of(rollout.getState().name(), rollout.getMovedCount());
      }
      case "list_worker_versions" -> listWorkerVersions(name);
      case "start_compare_and_set" ->
          client.async().compareAndSet(name, call.path(2).asLong(), toBytes(call.path(3))).isDone();
      case "start_put_all" ->
          client.async().putAll(Maps.toMap(toKeys(call.path(1)), _ -> ByteString.EMPTY)).isDone();
      case "write_in_order" -> writeInOrder(call.path(1));
      case "start_delete_fact" -> client.async().deleteFact(name).isDone();
      case "publish_value" -> getPublisher().publish(name, toBytes(call.path(2))).isDone();
      case "get_started_keys" -> startedKeys;
      case "get_notices" -> notices;
      default -> {
        runCommand(call);
        yield null;
      }
    };
  }

  private void runCommand(JsonNode call) throws InterruptedException {
    String name = call.path(1).asText();
    switch (call.path(0).asText()) {
      case "set_timeout" -> client = client.withTimeout(toDuration(call.path(1)));
      case "put_large_values" ->
          client.putAll(
              IntStream.range(0, call.path(1).asInt())
                  .boxed()
                  .collect(toMap(String::valueOf, _ -> ByteString.copyFrom(new byte[1_000_000]))));
      case "flush" -> getPublisher().flush();
      case "flush_on_other_thread" -> CompletableFuture.runAsync(getPublisher()::flush).join();
      case "close_client" -> client.close();
      case "delete_fact" -> client.deleteFact(name);
      case "delete" -> client.delete(name);
      case "publish" -> publishValues(toKeys(call.path(1)), call.path(2).asInt());
      case "deploy_version" -> client.deployFunctionVersion(name, call.path(2).asInt());
      case "start_rollout" ->
          client.startRollout(name, call.path(2).asInt(), call.path(3).asDouble());
      case "pause_rollout" -> client.pauseRollout(name);
      case "resume_rollout" -> client.resumeRollout(name);
      case "start_worker" ->
          worker =
              Worker.builder(options)
                  .register(name, call.path(2).asInt(), toDuration(call.path(4)), this::runScript)
                  .slots(call.path(3).asInt())
                  .shutdownTimeout(toDuration(call.path(5)))
                  .start();
      case "close_worker" -> worker.close();
      case "subscribe" ->
          client.subscribe(
              SubscribeRequest.newBuilder()
                  .setName(name)
                  .setPrefix(call.path(2).asText())
                  .setIncludeValues(true)
                  .build());
      case "unsubscribe" -> client.unsubscribe(name);
      case "start_consumer" ->
          consumer = client.consume(name, batch -> handleBatch(batch, call.path(2).asBoolean()));
      case "block_handler" -> handlerRelease = new CompletableFuture<>();
      case "release_handler" -> handlerRelease.complete(null);
      case "wait_for_consumer" -> consumer.getTermination().join();
      default -> throw new IllegalArgumentException("unknown operation " + call.path(0));
    }
  }

  private Publisher getPublisher() {
    if (publisher == null) {
      publisher = client.createPublisher();
    }
    return publisher;
  }

  private List<List<Integer>> listWorkerVersions(String function) {
    return List.of(
        client.listFunctions().stream()
            .filter(info -> info.getFunction().equals(function))
            .flatMap(info -> info.getWorkersList().stream())
            .map(VersionWorkers::getVersion)
            .toList(),
        client.listWorkers().stream()
            .flatMap(info -> info.getFunctionsList().stream())
            .filter(offer -> offer.getFunction().equals(function))
            .map(OfferedFunction::getVersion)
            .sorted()
            .toList());
  }

  private static Definition createDefinition(String key, String function, ByteString script) {
    return Definition.newBuilder().setKey(key).setFunction(function).setParameters(script).build();
  }

  private List<String> defineFacts(String function, JsonNode scripts) {
    List<Definition> definitions =
        scripts
            .propertyStream()
            .map(script -> createDefinition(script.getKey(), function, toBytes(script.getValue())))
            .toList();
    return client.defineAll(definitions).getConflictingKeysList();
  }

  private void publishValues(List<String> keys, int valueCount) throws InterruptedException {
    Publisher feed = client.createPublisher();
    for (int value = 1; value <= valueCount; value++) {
      for (String key : keys) {
        var _ = feed.publish(key, copyFromUtf8(Integer.toString(value)));
      }
      Thread.sleep(2);
    }
    feed.flush();
  }

  private void handleBatch(NoticeBatch batch, boolean shouldFail) {
    handlerRelease.join();
    for (Notice notice : batch.getNoticesList()) {
      Preconditions.checkState(!shouldFail, "the handler failed");
      notices.add(notice.getKey() + "=" + notice.getValue().toStringUtf8());
    }
  }

  private ByteString runScript(FactContext context) throws InterruptedException {
    startedKeys.add(context.getKey());
    ByteString value = ByteString.EMPTY;
    for (String step :
        Splitter.on(' ').omitEmptyStrings().split(context.getParameters().toStringUtf8())) {
      value = value.concat(runStep(context, step));
    }
    return value;
  }

  private static ByteString runStep(FactContext context, String step) throws InterruptedException {
    List<String> parts = Splitter.on(':').limit(2).splitToList(step);
    String argument = parts.getLast();
    return switch (parts.getFirst()) {
      case "evidence" -> context.readEvidence(argument).orElse(copyFromUtf8("-"));
      case "fact" -> context.readFact(argument);
      case "define" -> {
        List<String> fields = Splitter.on(',').limit(3).splitToList(argument);
        yield context.readOrDefineFact(
            createDefinition(fields.get(0), fields.get(1), copyFromUtf8(fields.get(2))));
      }
      case "run" -> runStep(context, runStep(context, "evidence:" + argument).toStringUtf8());
      case "catch" -> {
        try {
          yield runStep(context, argument);
        } catch (RuntimeException | Error _) {
          yield copyFromUtf8("caught");
        }
      }
      case "sleep" -> {
        Thread.sleep(Long.parseLong(argument));
        yield ByteString.EMPTY;
      }
      case "pad" -> copyFromUtf8("x".repeat(Integer.parseInt(argument)));
      default ->
          throw new IllegalStateException(
              "outer failure", new ArithmeticException("inner failure"));
    };
  }

  private static List<String> formatResults(List<LookupResult> results) {
    return results.stream()
        .map(
            result ->
                result.getStatus().name().replace("FACT_STATUS_", "")
                    + " "
                    + result.getValue().toStringUtf8()
                    + result.getMessage())
        .map(String::strip)
        .toList();
  }

  private static ByteString toBytes(JsonNode text) {
    return copyFromUtf8(text.asText());
  }

  private static List<String> toKeys(JsonNode keys) {
    return keys.valueStream().map(JsonNode::asText).toList();
  }

  private static Duration toDuration(JsonNode seconds) {
    return Duration.ofSeconds(seconds.asLong());
  }

  private static LookupOptions toLookupOptions(JsonNode waitSeconds) {
    return LookupOptions.waitFor(toDuration(waitSeconds));
  }
}
