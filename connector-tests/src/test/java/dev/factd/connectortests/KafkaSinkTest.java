package dev.factd.connectortests;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static dev.factd.connectortests.TopicReader.getHeader;
import static dev.factd.connectortests.Waits.TIMEOUT;
import static dev.factd.connectortests.Waits.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.cli.common.ExitStatus;
import dev.factd.client.FactdClient;
import dev.factd.client.LookupOptions;
import dev.factd.launcher.JavaProcess;
import dev.factd.protocol.Definition;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.ScanFactsRequest;
import dev.factd.protocol.ScanFactsResponse;
import dev.factd.protocol.ScannedFact;
import dev.factd.protocol.ShardMap;
import dev.factd.protocol.SubscribeRequest;
import dev.factd.worker.Worker;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;

/**
 * Each test has a topic, and a prefix with the same name whose facts copy one evidence record. The
 * sink has a limited token, and uses TLS for both servers.
 */
class KafkaSinkTest {
  private static final String TOKEN = "subscriber-sink";

  @TempDir static Path directory;
  private static KafkaBroker broker;
  private static SecuredNode node;
  private static FactdClient client;
  private static Worker worker;

  private String topic;

  @BeforeAll
  static void startServers() throws Exception {
    node =
        new SecuredNode(
            directory,
            "-Xmx1g",
            TOKEN,
            Stream.of(KafkaSinkTest.class.getDeclaredMethods())
                .filter(method -> method.isAnnotationPresent(Test.class))
                .map(Method::getName)
                .flatMap(
                    name -> Stream.of("--prefix=" + name + "/", "--subscription=kafka/" + name)));
    broker = new KafkaBroker(directory, node.getTlsFiles());
    client = FactdClient.connect(node.createClientOptions("admin")).withTimeout(TIMEOUT);
    worker =
        Worker.builder(node.createClientOptions("worker"))
            .slots(16)
            .register(
                "copy",
                context ->
                    context.readEvidence(context.getParameters().toStringUtf8()).orElseThrow())
            .start();
    Files.writeString(
        directory.resolve("client.properties"),
        """
        session.timeout.ms=3000
        security.protocol=SSL
        ssl.truststore.type=PEM
        ssl.truststore.location=%s
        """
            .formatted(node.getTlsFiles().caFile()));
  }

  @AfterAll
  static void stopServers() throws Exception {
    try (var _ = broker;
        var _ = node;
        var _ = client;
        var _ = worker) {}
  }

  @BeforeEach
  void selectTopic(TestInfo test) {
    topic = test.getTestMethod().orElseThrow().getName();
  }

  @Test
  void publishesCurrentStateChangesAndTombstones() throws Exception {
    List<String> keys = defineFacts(3);
    long startMillis = System.currentTimeMillis();
    long firstVersion = client.put(topic, copyFromUtf8("1")).getVersion();
    LookupResult first = waitForValid(keys).getFirst();
    long validMillis = System.currentTimeMillis();

    try (var _ = new Connector(createArguments());
        TopicReader reader = new TopicReader(broker, topic)) {
      reader.waitForValues(createValues(keys, "1"));
      assertRecord(reader.getLastRecord(keys.getFirst()), first, firstVersion);
      assertThat(reader.getLastRecord(keys.getFirst()).timestamp())
          .isBetween(startMillis, validMillis);

      long secondVersion = client.put(topic, copyFromUtf8("2")).getVersion();
      reader.waitForValues(createValues(keys, "2"));
      assertRecord(
          reader.getLastRecord(keys.getFirst()), client.lookup(keys.getFirst()), secondVersion);

      client.deleteFact(keys.getFirst());
      reader.waitForValues(createValues(keys.subList(1, 3), "2"));
      assertThat(getHeader(reader.getLastRecord(keys.getFirst()), "factd.change"))
          .isEqualTo("deleted");

      client.delete(topic);
      reader.waitForValues(Map.of());
      assertThat(getHeader(reader.getLastRecord(keys.getLast()), "factd.change"))
          .isEqualTo("withdrawn");
    }
    assertThat(
            new Connector(createArguments("--subscription=other"))
                .waitForExit(ExitStatus.INVALID_INPUT))
        .contains("belongs to subscription 'kafka/" + topic);
  }

  @Test
  void scanLeavesUnacknowledgedVersionsToTheirNotices() throws Exception {
    List<String> keys = defineFacts(20);
    client.subscribe(
        SubscribeRequest.newBuilder()
            .setName("kafka/" + topic)
            .setPrefix(topic + "/")
            .setIncludeValues(true)
            .build());
    for (String value : List.of("1", "2", "3")) {
      client.put(topic, copyFromUtf8(value));
      waitForValid(keys);
    }
    assertThat(scanCommits())
        .hasSize(20)
        .allMatch(fact -> fact.getHasPendingNotice() && !fact.hasCommit());
  }

  @Test
  void changesOnlyOmitsExistingFacts() throws Exception {
    List<String> keys = defineFacts(2);
    client.put(topic, copyFromUtf8("1"));
    waitForValid(keys);

    try (var _ = new Connector(createArguments("--changes-only"));
        TopicReader reader = new TopicReader(broker, topic)) {
      waitUntilAsserted(
          () -> {
            client.invalidate(keys.getLast());
            waitForValid(keys);
            reader.readAvailableRecords();
            assertThat(reader.getValues()).isEqualTo(Map.of(keys.getLast(), "1"));
          });
    }
  }

  @Test
  void pausedInstanceOverwritesNothingAfterSplit() throws Exception {
    List<String> keys = defineFacts(2000);
    client.put(topic, copyFromUtf8("0"));
    try (JavaProcess first =
            JavaProcess.builder("dev.factd.cli.Main", directory.resolve("sink.log"))
                .addArguments(createArguments())
                .start();
        TopicReader reader = new TopicReader(broker, topic)) {
      reader.waitForValues(createValues(keys, "0"));

      // The instance has these notices in its buffers, or in an open transaction.
      client.put(topic, copyFromUtf8("1"));
      waitForValid(keys.subList(0, 1));
      first.pause();
      waitForValid(keys);
      client.put(topic, copyFromUtf8("2"));
      waitForValid(keys);
      client.splitShards(4);
      waitUntilAsserted(() -> assertThat(client.getTopology().getShardsCount()).isEqualTo(4));
      try (var _ = new Connector(createArguments())) {
        client.put(topic, copyFromUtf8("3"));
        reader.waitForValues(createValues(keys, "3"));
        first.resume();
        client.put(topic, copyFromUtf8("4"));
        reader.waitForValues(createValues(keys, "4"));
      }

      client.put(topic, copyFromUtf8("5"));
      reader.waitForValues(createValues(keys, "5"));
    }
  }

  @Test
  void resynchronizesAfterRecoveryAndAfterUnsubscribe() throws Exception {
    List<String> keys = defineFacts(10);
    client.put(topic, copyFromUtf8("1"));
    waitForValid(keys);
    node.getNode().saveDataDirectory();

    try (TopicReader reader = new TopicReader(broker, topic)) {
      reader.allowRepetition();
      try (var _ = new Connector(createArguments())) {
        List<String> lostKeys = defineFacts(15);
        reader.waitForValues(createValues(lostKeys, "1"));
        node.getNode().restoreDataDirectory();
        node.getNode().restart("--trust-disk");

        reader.waitForValues(createValues(keys, "1"));
        assertThat(getHeader(reader.getLastRecord(lostKeys.getLast()), "factd.change"))
            .isEqualTo("absent");
      }

      client.unsubscribe("kafka/" + topic);
      client.deleteFact(keys.getFirst());
      client.put(topic, copyFromUtf8("2"));
      waitForValid(keys.subList(1, 10));
      try (var _ = new Connector(createArguments())) {
        reader.waitForValues(createValues(keys.subList(1, 10), "2"));
      }
    }
  }

  @Test
  void subscriptionOutsideTheTokenStopsTheSink() throws Exception {
    Connector sink = new Connector(createArguments("--subscription=other"));

    assertThat(sink.waitForExit(ExitStatus.ACCESS_DENIED)).contains("other");
  }

  @Test
  void refusesPropertiesThatWouldRemoveTheFence() throws Exception {
    Path file = Files.writeString(directory.resolve("bad.properties"), "\uFEFFtransactional.id=a");
    Connector sink =
        new Connector(
            List.of(
                "sink",
                "kafka",
                "--topic=" + topic,
                "--endpoints=" + node.getNode().getEndpoint(),
                "--bootstrap-servers=" + broker.getAddress(),
                "--kafka-config=" + file));

    assertThat(sink.waitForExit(ExitStatus.INVALID_INPUT)).contains("transactional.id itself");
  }

  private void assertRecord(
      ConsumerRecord<String, String> record, LookupResult expected, long inputVersion) {
    assertThat(getHeader(record, "factd.change")).isEqualTo("changed");
    assertThat(getHeader(record, "factd.function-version")).isEqualTo("1");
    assertThat(getHeader(record, "factd.version")).isEqualTo(Long.toString(expected.getVersion()));
    assertThat(Long.parseLong(getHeader(record, "factd.revision")))
        .isGreaterThanOrEqualTo(inputVersion);
    assertThat(getHeader(record, "factd.inputs"))
        .isEqualTo("[{\"evidence\":\"%s\",\"version\":%s}]", topic, inputVersion);
  }

  private List<String> createArguments(String... extraArguments) {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "sink",
                "kafka",
                "--topic=" + topic,
                "--prefix=" + topic + "/",
                "--partitions=3",
                "--bootstrap-servers=" + broker.getTlsAddress(),
                "--kafka-config=" + directory.resolve("client.properties")));
    arguments.addAll(List.of(extraArguments));
    return node.addConnectionOptions(TOKEN, arguments);
  }

  /** Scans the topic's prefix as the sink does. */
  private List<ScannedFact> scanCommits() {
    List<ScannedFact> facts = new ArrayList<>();
    for (int shard = 0; shard < ShardMap.of(client.getTopology()).foundingCount(); shard++) {
      ScanFactsRequest.Builder request =
          ScanFactsRequest.newBuilder()
              .setShard(shard)
              .setPrefix(topic + "/")
              .setSubscription("kafka/" + topic);
      do {
        ScanFactsResponse page = client.async().scanFacts(request.build()).join();
        facts.addAll(page.getFactsList());
        request.setCursor(page.getNextCursor());
      } while (request.getCursor() != 0);
    }
    return facts;
  }

  private List<String> defineFacts(int count) {
    List<String> keys = IntStream.range(0, count).mapToObj(index -> topic + "/" + index).toList();
    client.defineAll(
        keys.stream()
            .map(
                key ->
                    Definition.newBuilder()
                        .setKey(key)
                        .setFunction("copy")
                        .setParameters(copyFromUtf8(topic))
                        .build())
            .toList());
    return keys;
  }

  private static List<LookupResult> waitForValid(List<String> keys) {
    waitUntilAsserted(
        () ->
            assertThat(client.lookupAll(keys, LookupOptions.waitFor(TIMEOUT)))
                .allMatch(result -> result.getStatus() == FactStatus.FACT_STATUS_VALID));
    return client.lookupAll(keys);
  }

  private static Map<String, String> createValues(List<String> keys, String value) {
    Map<String, String> values = new HashMap<>();
    keys.forEach(key -> values.put(key, value));
    return values;
  }
}
