package dev.factd.connectortests;

import static dev.factd.connectortests.Waits.TIMEOUT;

import com.google.common.io.Closer;
import com.google.protobuf.ByteString;
import dev.factd.client.FactdClient;
import dev.factd.launcher.JavaProcess;
import dev.factd.launcher.JvmProfile;
import dev.factd.launcher.LocalCluster;
import dev.factd.protocol.Definition;
import dev.factd.protocol.InputKey;
import dev.factd.worker.FactContext;
import dev.factd.worker.Worker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * PostgreSQL, three nodes and Kafka, with sources, workers and sinks on request, each as a process.
 * The tables {@code costs} and {@code rates} are mirrored, and all facts go to one topic.
 */
final class Pipeline implements AutoCloseable {
  static final String SOURCE = "erp";
  static final String TOPIC = "quotes";

  final PostgresServer postgres;
  final KafkaBroker broker;
  final LocalCluster cluster;
  final FactdClient client;
  private final Closer closer = Closer.create();
  private final Path directory;
  private final List<String> jvmOptions;
  private final String endpoints;
  private int processCount;

  /** {@code jvmOptions} apply to the nodes, sources, workers and sinks. */
  Pipeline(Path directory, List<String> jvmOptions, String... serverArguments) throws Exception {
    this.directory = directory;
    this.jvmOptions = jvmOptions;
    try {
      postgres = new PostgresServer(null);
      closer.register(postgres::close);
      broker = new KafkaBroker(directory, null);
      closer.register(broker::close);
      cluster =
          LocalCluster.builder(directory)
              .addServerArguments(serverArguments)
              .addJvmOptions(jvmOptions.toArray(String[]::new))
              .startAndWait(TIMEOUT);
      closer.register(cluster::close);
      endpoints = String.join(",", cluster.getEndpoints());
      client = FactdClient.connect(endpoints).withTimeout(TIMEOUT);
      closer.register(client::close);
      postgres.executeSql(
          """
          CREATE TABLE costs (id int PRIMARY KEY, amount numeric NOT NULL);
          CREATE TABLE rates (id int PRIMARY KEY, rate numeric NOT NULL)
          """);
      postgres.writeSourceConfig(
          directory.resolve("source.json"),
          SOURCE,
          """
          "tables": [{"table": "costs", "key": "cost/{id}", "value": "amount"},
                     {"table": "rates", "key": "rate/{id}", "value": "rate"}]
          """);
      Files.writeString(directory.resolve("sink.properties"), "session.timeout.ms=3000\n");
    } catch (Exception e) {
      closer.close();
      throw e;
    }
  }

  /** Runs a worker. The argument is the endpoints. */
  static void main(String[] arguments) {
    try (Worker worker =
        Worker.builder(arguments[0]).slots(64).register("join", Pipeline::joinInputs).start()) {
      worker.getTermination().join();
    }
  }

  /** The fact's value is those of its inputs, with spaces between them. It fails without one. */
  static Definition createDefinition(String key, String... inputKeys) {
    Definition.Builder definition =
        Definition.newBuilder()
            .setKey(key)
            .setFunction("join")
            .setParameters(ByteString.copyFromUtf8(String.join(" ", inputKeys)));
    for (String inputKey : inputKeys) {
      definition.addInputHints(InputKey.newBuilder().setKey(inputKey));
    }
    return definition.build();
  }

  JavaProcess startSource() throws IOException {
    return startCommand("source", "postgres", "--config=" + directory.resolve("source.json"));
  }

  JavaProcess startSink() throws IOException {
    return startCommand(
        "sink",
        "kafka",
        "--topic=" + TOPIC,
        "--bootstrap-servers=" + broker.getAddress(),
        "--kafka-config=" + directory.resolve("sink.properties"));
  }

  JavaProcess startWorker() throws IOException {
    return startProcess(createProcess("worker", Pipeline.class.getName()).addArguments(endpoints));
  }

  /** Returns a revision that has every transaction that has committed. */
  long waitForSource() throws Exception {
    return client.waitForSource(SOURCE, postgres.readCurrentLsn(), TIMEOUT);
  }

  private JavaProcess startCommand(String... arguments) throws IOException {
    return startProcess(
        createProcess(arguments[0], "dev.factd.cli.Main")
            .setProfile(JvmProfile.CONNECTOR)
            .addArguments(arguments)
            .addArguments("--endpoints=" + endpoints));
  }

  private JavaProcess.Builder createProcess(String name, String mainClass) {
    return JavaProcess.builder(mainClass, directory.resolve(name + "-" + processCount++ + ".log"))
        .addJvmOptions(jvmOptions);
  }

  private JavaProcess startProcess(JavaProcess.Builder builder) throws IOException {
    JavaProcess process = builder.start();
    closer.register(process::kill);
    return process;
  }

  private static ByteString joinInputs(FactContext context) {
    return ByteString.copyFromUtf8(
        context.readEvidence(List.of(context.getParameters().toStringUtf8().split(" "))).stream()
            .map(Optional::orElseThrow)
            .map(ByteString::toStringUtf8)
            .collect(Collectors.joining(" ")));
  }

  @Override
  public void close() throws IOException {
    closer.close();
  }
}
