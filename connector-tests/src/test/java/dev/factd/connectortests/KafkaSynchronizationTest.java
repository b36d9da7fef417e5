package dev.factd.connectortests;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static dev.factd.connectortests.TopicReader.getHeader;
import static dev.factd.connectortests.Waits.TIMEOUT;
import static dev.factd.connectortests.Waits.waitUntilAsserted;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.client.FactdClient;
import dev.factd.client.LookupOptions;
import dev.factd.launcher.JavaProcess;
import dev.factd.launcher.LocalCluster;
import dev.factd.launcher.PortReservation;
import dev.factd.protocol.Definition;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.SubscribeRequest;
import dev.factd.protocol.SubscriptionStatus;
import dev.factd.testsupport.OpenBugException;
import dev.factd.worker.Worker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The sink beside replaced clusters, topics and subscriptions, and a broker that refuses it. */
class KafkaSynchronizationTest {
  @TempDir static Path directory;
  private static KafkaBroker broker;
  private static Admin admin;
  private static Deployment shared;

  private String topic;

  /** A node, and a worker whose facts copy the evidence record that their parameters name. */
  private static final class Deployment implements AutoCloseable {
    private final PortReservation ports = PortReservation.reserveAny(1);
    private final LocalCluster cluster;
    private final String endpoint;
    private final FactdClient client;
    private final Worker worker;

    Deployment() throws Exception {
      cluster =
          LocalCluster.builder(Files.createTempDirectory(directory, "cluster"))
              .setNodeCount(1)
              .setBasePort(ports.getBasePort())
              .addServerArguments("--shards=2")
              .addJvmOptions("-Xmx1g")
              .startAndWait(TIMEOUT);
      endpoint = cluster.getNode(0).getEndpoint();
      client = FactdClient.connect(endpoint).withTimeout(TIMEOUT);
      worker =
          Worker.builder(endpoint)
              .slots(16)
              .register(
                  "copy",
                  context ->
                      context.readEvidence(context.getParameters().toStringUtf8()).orElseThrow())
              .start();
    }

    /** Gives {@code count} facts under {@code prefix} a commit with {@code value}. */
    Map<String, String> commitFacts(String prefix, int count, String value) {
      client.put(prefix, copyFromUtf8(value));
      List<String> keys =
          IntStream.range(0, count).mapToObj(index -> prefix + "/" + index).toList();
      Definition.Builder definition =
          Definition.newBuilder().setFunction("copy").setParameters(copyFromUtf8(prefix));
      client.defineAll(keys.stream().map(key -> definition.setKey(key).build()).toList());
      keys.forEach(this::waitForValid);
      return keys.stream().collect(toMap(key -> key, _ -> value));
    }

    void recomputeFact(String key) {
      client.invalidate(key);
      waitForValid(key);
    }

    void waitForValid(String key) {
      waitUntilAsserted(
          () ->
              assertThat(client.lookup(key, LookupOptions.waitFor(TIMEOUT)).getStatus())
                  .isEqualTo(FactStatus.FACT_STATUS_VALID));
    }

    /** {@code requestId} becomes the subscription's id. */
    void subscribe(String topic, long requestId) {
      client.subscribe(
          SubscribeRequest.newBuilder()
              .setName("kafka/" + topic)
              .setPrefix(topic + "/")
              .setIncludeValues(true)
              .setRequestId(requestId)
              .build());
    }

    @Override
    public void close() throws IOException {
      try (ports;
          cluster;
          client;
          worker) {}
    }
  }

  @BeforeAll
  static void startServers() throws Exception {
    broker = new KafkaBroker(directory, null);
    shared = new Deployment();
    admin = Admin.create(Map.of("bootstrap.servers", broker.getAddress()));
  }

  @AfterAll
  static void stopServers() throws Exception {
    try (var _ = broker;
        var _ = shared;
        var _ = admin) {}
  }

  @BeforeEach
  void selectTopic(TestInfo test) {
    topic = test.getTestMethod().orElseThrow().getName();
  }

  @Test
  void newClusterWithTheSameSubscriptionIdIsCopied() throws Exception {
    try (TopicReader reader = new TopicReader(broker, topic);
        Deployment first = new Deployment();
        Deployment second = new Deployment()) {
      first.subscribe(topic, 1);
      second.subscribe(topic, 1);
      first.commitFacts(topic, 5, "older");
      Map<String, String> oldValues = first.commitFacts(topic, 5, "old");
      // This option keeps the subscription's id.
      try (var _ = new Connector(createArguments(first, "--changes-only"))) {
        reader.waitForValues(oldValues);
      }

      Map<String, String> newValues = second.commitFacts(topic, 4, "new");
      try (var _ = new Connector(createArguments(second))) {
        waitUntilAsserted(
            () -> {
              reader.readAvailableRecords();
              assertThat(reader.getValues()).isEqualTo(newValues);
            });
      }
    }
  }

  @Test
  void topicGetsTheChangesThatAnotherTopicHasConsumed() throws Exception {
    assertThat(readValueAfterFailback()).isEqualTo("new");

    try (TopicReader reader = new TopicReader(broker, topic);
        TopicReader otherReader = new TopicReader(broker, topic + "-other")) {
      try (var _ = new Connector(createArguments(shared))) {
        consumeNewValue(reader, "newest");
      }
      try (var _ = new Connector(createOtherArguments())) {
        waitForKey(otherReader, "/fourth");
        waitForKey(otherReader, "/fifth");
        assertThat(otherReader.getValues()).containsEntry(topic + "/0", "newest");
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "The sink cannot tell who has acknowledged a notice.",
      withExceptions = OpenBugException.class)
  void topicGetsTheChangesThatASinkWithoutACopyHasConsumed() throws Exception {
    String value = readValueAfterFailback("--changes-only");

    OpenBugException.assertBugIsFixed(() -> assertThat(value).isEqualTo("new"));
  }

  /** A second topic stands for the same topic on another Kafka cluster. */
  private String readValueAfterFailback(String... otherOptions) throws Exception {
    try (TopicReader reader = new TopicReader(broker, topic);
        TopicReader otherReader = new TopicReader(broker, topic + "-other")) {
      try (var _ = new Connector(createArguments(shared))) {
        reader.waitForValues(shared.commitFacts(topic, 1, "old"));
        // A notice follows the end of the synchronization.
        waitForKey(reader, "/first");
      }
      try (var _ = new Connector(createOtherArguments(otherOptions))) {
        consumeNewValue(otherReader, "new");
        waitForKey(otherReader, "/other");
      }
      try (var _ = new Connector(createArguments(shared))) {
        waitForKey(reader, "/second");
        waitForKey(reader, "/third");
        return reader.getValues().get(topic + "/0");
      }
    }
  }

  private List<String> createOtherArguments(String... options) {
    List<String> arguments = createArguments(shared, options);
    arguments.set(arguments.indexOf("--topic=" + topic), "--topic=" + topic + "-other");
    arguments.add("--subscription=kafka/" + topic);
    return arguments;
  }

  private void consumeNewValue(TopicReader reader, String value) {
    shared.commitFacts(topic, 1, value);
    waitUntilAsserted(
        () -> {
          reader.readAvailableRecords();
          assertThat(reader.getValues()).containsEntry(topic + "/0", value);
          assertThat(countUnacknowledgedCommits()).isZero();
        });
  }

  private long countUnacknowledgedCommits() {
    return shared.client.getNodeStatuses().getFirst().status().getShardsList().stream()
        .flatMap(shard -> shard.getLeader().getSubscriptionsList().stream())
        .filter(subscription -> subscription.getName().equals("kafka/" + topic))
        .mapToLong(SubscriptionStatus::getLagCount)
        .sum();
  }

  private void waitForKey(TopicReader reader, String suffix) {
    Map<String, String> values = shared.commitFacts(topic + suffix, 1, "1");
    waitUntilAsserted(
        () -> {
          reader.readAvailableRecords();
          assertThat(reader.getValues()).containsAllEntriesOf(values);
        });
  }

  @Test
  void invalidTruststoreStopsTheSink() throws Exception {
    Path file =
        Files.writeString(
            directory.resolve(topic),
            "security.protocol=SSL\nssl.truststore.location=" + directory.resolve("missing.jks"));

    assertThat(new Connector(createArguments(shared, "--kafka-config=" + file)).waitForExit(1))
        .contains("missing.jks");
  }

  @Test
  void sinkOutlastsAnOutageOfItsOAuthServer() throws Exception {
    try (PortReservation closedPorts = PortReservation.reserveAny(1)) {
      String url = "http://127.0.0.1:" + closedPorts.getBasePort();
      Path file =
          Files.writeString(
              directory.resolve(topic),
              """
              security.protocol=SASL_PLAINTEXT
              sasl.mechanism=OAUTHBEARER
              sasl.login.callback.handler.class=%1$s.OAuthBearerLoginCallbackHandler
              sasl.jaas.config=%1$s.OAuthBearerLoginModule required;
              sasl.oauthbearer.client.credentials.client.id=sink
              sasl.oauthbearer.client.credentials.client.secret=secret
              sasl.oauthbearer.token.endpoint.url=%2$s
              sasl.login.retry.backoff.max.ms=200
              """
                  .formatted("org.apache.kafka.common.security.oauthbearer", url));
      try (var _ =
          JavaProcess.builder("dev.factd.cli.Main", getLogFile())
              .addJvmOptions(List.of("-Dorg.apache.kafka.sasl.oauthbearer.allowed.urls=" + url))
              .addArguments(createArguments(shared, "--kafka-config=" + file))
              .start()) {
        waitUntilAsserted(
            () ->
                assertThat(getLogFile()).content().contains("Connection refused", "starts again"));
      }
    }
  }

  @Test
  void standbyTakesOverFromALeaderThatHasLostFactd() throws Exception {
    try (TopicReader reader = new TopicReader(broker, topic);
        Deployment lost = new Deployment();
        var _ = new Connector(createArguments(lost))) {
      reader.waitForValues(lost.commitFacts(topic + "/lost", 1, "1"));
      try (var _ = new Connector(createArguments(shared))) {
        lost.worker.close();
        lost.cluster.getNode(0).kill();

        reader.waitForValues(shared.commitFacts(topic, 1, "2"));
      }
    }
  }

  @Test
  void topicThatReturnsWithDefaultSettingsIsCompactedAndCopied() throws Exception {
    Map<String, String> values = shared.commitFacts(topic, 20, "1");
    try (JavaProcess sink = startSinkProcess()) {
      waitForTopic(values);
      values.putAll(shared.commitFacts(topic + "/notice", 1, "2"));
      waitForTopic(values);

      sink.pause();
      admin.deleteTopics(List.of(topic)).all().get();
      createTopic(Map.of());
      sink.resume();

      waitForTopic(values);
      assertThat(readCleanupPolicy()).isEqualTo("compact");
    }
  }

  @Test
  void topicKeepsItsOwnCleanupPolicy() throws Exception {
    createTopic(Map.of("cleanup.policy", "delete"));
    try (var _ = new Connector(createArguments(shared))) {
      waitForTopic(shared.commitFacts(topic, 1, "1"));
    }

    assertThat(readCleanupPolicy()).isEqualTo("delete");
  }

  @Test
  void recordIsUnchangedOnlyIfTheTopicHasItsValue() throws Exception {
    String scannedKey = topic + "/0";
    Map<String, List<String>> changesByKey = new HashMap<>();
    try (TopicReader reader = new TopicReader(broker, topic)) {
      reader.setListener(
          record ->
              changesByKey
                  .computeIfAbsent(record.key(), _ -> new ArrayList<>())
                  .add(record.value() + " " + getHeader(record, "factd.change")));
      try (var _ = new Connector(createArguments(shared))) {
        reader.waitForValues(shared.commitFacts(topic, 2, "88"));
      }
      shared.client.unsubscribe("kafka/" + topic);
      Map<String, String> values = shared.commitFacts(topic, 2, "110");
      shared.recomputeFact(scannedKey);

      try (var _ = new Connector(createArguments(shared))) {
        reader.waitForValues(values);
        values.keySet().forEach(shared::recomputeFact);
        waitUntilAsserted(
            () -> {
              reader.readAvailableRecords();
              assertThat(changesByKey.values()).allMatch(changes -> changes.size() == 3);
            });
      }
    }

    assertThat(changesByKey.values())
        .containsOnly(List.of("88 changed", "110 changed", "110 unchanged"));
  }

  @Test
  void versionsFromDuringTheScanFollowInOrder() throws Exception {
    // The scan takes several transactions.
    Map<String, String> values = shared.commitFacts(topic + "/constant", 1500, " ".repeat(50_000));
    Set<String> keys = shared.commitFacts(topic, 20, "0").keySet();
    createTopic(Map.of());
    Map<String, String> changesByKey = new HashMap<>();

    try (TopicReader reader = new TopicReader(broker, topic);
        JavaProcess sink = startSinkProcess()) {
      reader.setListener(
          record -> {
            if (keys.contains(record.key())) {
              String change = record.value() + " " + getHeader(record, "factd.change") + ",";
              changesByKey.merge(record.key(), change, String::concat);
            }
          });
      waitUntilAsserted(() -> assertThat(getLogFile()).content().contains("Copying"));
      sink.pause();
      keys.forEach(shared::recomputeFact);
      shared.commitFacts(topic, 20, "1");
      shared.commitFacts(topic, 20, "2");
      sink.resume();
      values.putAll(shared.commitFacts(topic, 20, "3"));
      reader.waitForValues(values);
    }

    // A key has two records of the value 0 if it was scanned before the pause.
    assertThat(changesByKey.values())
        .hasSameSizeAs(keys)
        .allMatch(
            text -> text.matches("0 changed,(0 (un)?changed,)?1 changed,2 changed,3 changed,"));
  }

  @Test
  void keyBehindAnotherProducersOpenTransactionGetsItsTombstone() throws Exception {
    createTopic(Map.of());
    Map<String, String> values = shared.commitFacts(topic, 2, "1");
    try (var openProducer = createProducer(Map.of("transactional.id", topic));
        var plainProducer = createProducer(Map.of())) {
      openProducer.initTransactions();
      openProducer.beginTransaction();
      openProducer.send(new ProducerRecord<>(topic, "other", "1")).get();
      plainProducer.send(new ProducerRecord<>(topic, topic + "/deleted", "1")).get();

      try (var _ = startSinkProcess()) {
        waitUntilAsserted(() -> assertThat(getLogFile()).content().contains("Publishing"));
        openProducer.abortTransaction();
        waitForTopic(values);
      }
    }
  }

  @Test
  void versionsAscendIfTheSubscriptionIsDeletedDuringTheScan() throws Exception {
    // The scan takes several transactions, and the notices fill the sink's queue.
    String padding = " ".repeat(50_000);
    Map<String, String> values = shared.commitFacts(topic + "/constant", 1500, padding);
    createTopic(Map.of());

    try (TopicReader reader = new TopicReader(broker, topic);
        JavaProcess sink = startSinkProcess()) {
      reader.allowRepetition();
      waitUntilAsserted(() -> assertThat(getLogFile()).content().contains("Copying"));
      sink.pause();
      shared.commitFacts(topic, 100, "1" + padding);
      values.putAll(shared.commitFacts(topic, 100, "2" + padding));
      shared.client.unsubscribe("kafka/" + topic);
      sink.resume();

      reader.waitForValues(values);
      values.putAll(shared.commitFacts(topic, 100, "3"));
      reader.waitForValues(values);
    }
  }

  @Test
  void refusedTransactionTimeoutStopsTheSink() throws Exception {
    Path file = Files.writeString(directory.resolve(topic), "transaction.timeout.ms=3600000");
    List<String> arguments = createArguments(shared);
    arguments.add("--kafka-config=" + file);

    assertThat(new Connector(arguments).waitForExit(1)).contains("transaction timeout");
  }

  @Test
  void refusedTimestampStopsTheSink() throws Exception {
    shared.commitFacts(topic, 1, "1");
    createTopic(Map.of("message.timestamp.before.max.ms", "0"));

    assertThat(new Connector(createArguments(shared)).waitForExit(1))
        .containsIgnoringCase("timestamp");
  }

  @Test
  void sinkWaitsUntilTheBrokersNameResolves() throws Exception {
    Path hostsFile = Files.writeString(directory.resolve(topic), "");
    List<String> arguments = createArguments(shared);
    arguments.replaceAll(text -> text.replace("servers=127.0.0.1", "servers=kafka.test"));
    try (var _ =
        JavaProcess.builder("dev.factd.cli.Main", getLogFile())
            .addJvmOptions(
                List.of("-Djdk.net.hosts.file=" + hostsFile, "-Dsun.net.inetaddr.negative.ttl=0"))
            .addArguments(arguments)
            .start()) {
      waitUntilAsserted(() -> assertThat(getLogFile()).content().contains("starts again"));
      Files.writeString(hostsFile, "127.0.0.1 kafka.test\n");

      waitForTopic(shared.commitFacts(topic, 1, "1"));
    }
  }

  private List<String> createArguments(Deployment deployment, String... options) {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "sink",
                "kafka",
                "--topic=" + topic,
                "--prefix=" + topic + "/",
                "--bootstrap-servers=" + broker.getAddress(),
                "--endpoints=" + deployment.endpoint));
    arguments.addAll(List.of(options));
    return arguments;
  }

  private JavaProcess startSinkProcess() throws IOException {
    return JavaProcess.builder("dev.factd.cli.Main", getLogFile())
        .addArguments(createArguments(shared))
        .start();
  }

  private Path getLogFile() {
    return directory.resolve(topic + ".log");
  }

  private void waitForTopic(Map<String, String> expectedValues) {
    try (TopicReader reader = new TopicReader(broker, topic)) {
      reader.allowRepetition();
      reader.waitForValues(expectedValues);
    }
  }

  private void createTopic(Map<String, String> settings) throws Exception {
    admin.createTopics(List.of(new NewTopic(topic, 1, (short) 1).configs(settings))).all().get();
    waitUntilAsserted(() -> assertThat(admin.listTopics().names().get()).contains(topic));
  }

  private String readCleanupPolicy() throws Exception {
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    return admin
        .describeConfigs(List.of(resource))
        .all()
        .get()
        .get(resource)
        .get("cleanup.policy")
        .value();
  }

  private static KafkaProducer<String, String> createProducer(Map<String, Object> settings) {
    Map<String, Object> properties = new HashMap<>(settings);
    properties.put("bootstrap.servers", broker.getAddress());
    return new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer());
  }
}
