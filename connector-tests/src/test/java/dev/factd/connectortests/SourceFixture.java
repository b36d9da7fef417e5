package dev.factd.connectortests;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static dev.factd.connectortests.Waits.TIMEOUT;
import static dev.factd.protocol.FactStatus.FACT_STATUS_VALID;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.factd.cli.common.ExitStatus;
import dev.factd.client.FactdClient;
import dev.factd.client.LookupOptions;
import dev.factd.launcher.JavaProcess;
import dev.factd.protocol.Change;
import dev.factd.protocol.Definition;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.Put;
import dev.factd.protocol.SystemKeys;
import dev.factd.worker.FactContext;
import dev.factd.worker.Worker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/**
 * Each test has a source, a table and a key prefix with one name, for which "@" stands. The source
 * has a limited token, and uses TLS for both servers.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class SourceFixture {
  static final String TOKEN = "writer-source";
  static final String AMOUNT_TABLE =
      "{\"table\": \"@\", \"key\": \"@/{id}\", \"value\": \"amount\"}";
  static final String AMOUNT_QUERY = "SELECT id, amount FROM @ WHERE amount IS NOT NULL";

  private final CountDownLatch endOfTests = new CountDownLatch(1);
  Path directory;
  PostgresServer postgres;
  SecuredNode node;
  FactdClient client;
  private Worker worker;
  private int testCount;

  String name;

  @BeforeAll
  void startServers(@TempDir Path temporaryDirectory) throws Exception {
    directory = temporaryDirectory;
    node =
        new SecuredNode(
            directory,
            getMemoryOptions(),
            TOKEN,
            Stream.of("--prefix=t", "--prefix=factd/source/t"));
    postgres = new PostgresServer(node.getTlsFiles());
    client = FactdClient.connect(node.createClientOptions("admin")).withTimeout(TIMEOUT);
    worker =
        Worker.builder(node.createClientOptions("worker"))
            .slots(8)
            .register("join", SourceFixture::joinInputs)
            .register(
                "block",
                context -> {
                  ByteString value = joinInputs(context);
                  if (!value.toStringUtf8().equals("0")) {
                    endOfTests.await();
                  }
                  return value;
                })
            .start();
  }

  String getMemoryOptions() {
    return "-Xmx2g";
  }

  @AfterAll
  void stopServers() throws Exception {
    endOfTests.countDown();
    try (var _ = postgres;
        var _ = node;
        var _ = client;
        var _ = worker) {}
  }

  @BeforeEach
  void selectName() {
    name = "t" + ++testCount;
  }

  private static ByteString joinInputs(FactContext context) {
    return copyFromUtf8(
        context.readEvidence(List.of(context.getParameters().toStringUtf8().split(" "))).stream()
            .map(value -> value.map(ByteString::toStringUtf8).orElse("-"))
            .collect(Collectors.joining(" ")));
  }

  void defineFact(String function, String inputKeys) {
    client.define(
        Definition.newBuilder()
            .setKey(name)
            .setFunction(function)
            .setParameters(copyFromUtf8(inputKeys.replace("@", name)))
            .build());
  }

  String waitForFact() {
    LookupResult result = client.lookup(name, LookupOptions.waitFor(TIMEOUT));
    assertThat(result.getStatus()).isEqualTo(FACT_STATUS_VALID);
    return result.getValue().toStringUtf8();
  }

  void createAmounts(int rowCount) throws SQLException {
    executeSql(
        "CREATE TABLE @ (id int PRIMARY KEY, amount numeric, note text);"
            + "INSERT INTO @ SELECT generate_series(1, %s), 0".formatted(rowCount));
  }

  static Change createPut(String key, String value) {
    return Change.newBuilder()
        .setPut(Put.newBuilder().setKey(key).setValue(copyFromUtf8(value)))
        .build();
  }

  long readVersion(String key) {
    return client.get(key.replace("@", name)).getVersion();
  }

  void executeSql(String sql) throws SQLException {
    postgres.executeSql(sql.replace("@", name));
  }

  void executeAndWait(String sql) throws Exception {
    executeSql(sql);
    waitForSource();
  }

  void waitForSource() throws Exception {
    runCommand("source", "wait", name, postgres.readCurrentLsn(), "--timeout=2m")
        .waitForExit(ExitStatus.OK);
  }

  String readPosition() {
    return client.get(SystemKeys.getSourcePositionKey(name)).getValue().toStringUtf8();
  }

  void assertEvidence(String query) throws SQLException {
    assertThat(readEvidence()).isEqualTo(postgres.queryMap(query.replace("@", name)));
  }

  /** Returns the values by their keys without the prefix. */
  Map<String, String> readEvidence() {
    Map<String, String> values = new HashMap<>();
    client
        .scanEvidence(name + "/")
        .forEachRemaining(
            record ->
                values.put(
                    record.getKey().substring(name.length() + 1),
                    record.getValue().toStringUtf8()));
    return values;
  }

  /** Returns when the source has all earlier transactions. */
  Connector startSource(String tables, String... extraArguments) throws Exception {
    Connector source = launchSource(tables, extraArguments);
    waitForSource();
    return source;
  }

  Connector launchSource(String tables, String... extraArguments) throws IOException {
    List<String> arguments = new ArrayList<>(createArguments("", tables));
    arguments.addAll(List.of(extraArguments));
    return new Connector(arguments);
  }

  JavaProcess startSourceProcess(String fields) throws IOException {
    return JavaProcess.builder("dev.factd.cli.Main", directory.resolve(name + ".log"))
        .addArguments(createArguments(fields, AMOUNT_TABLE))
        .start();
  }

  /** Edits the file that {@link #createArguments} has written. */
  void replaceInConfig(String pattern, String replacement) throws IOException {
    Path file = directory.resolve(name + ".json");
    Files.writeString(file, Files.readString(file).replaceFirst(pattern, replacement));
  }

  List<String> createArguments(String fields, String tables) throws IOException {
    Path file =
        postgres.writeSourceConfig(
            directory.resolve(name + ".json"),
            name,
            fields + "\"tables\": [" + tables.replace("@", name) + "]");
    return node.addConnectionOptions(TOKEN, List.of("source", "postgres", "--config=" + file));
  }

  Connector runCommand(String... arguments) {
    return new Connector(node.addConnectionOptions(TOKEN, List.of(arguments)));
  }
}
