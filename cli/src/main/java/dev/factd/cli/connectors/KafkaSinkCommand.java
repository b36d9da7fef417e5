package dev.factd.cli.connectors;

import com.google.common.collect.Maps;
import dev.factd.client.FactdClient;
import dev.factd.sink.KafkaSink;
import dev.factd.sink.SinkOptions;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "kafka",
    description = "Publish each new version of the facts to a Kafka topic, until it is stopped.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class KafkaSinkCommand extends ConnectorCommand {
  @Option(
      names = "--topic",
      required = true,
      paramLabel = "NAME",
      description = "The topic. A missing one is created, with compaction.")
  private String topic;

  @Option(
      names = "--bootstrap-servers",
      paramLabel = "HOST:PORT,...",
      description = "Kafka brokers.")
  private @Nullable String bootstrapServers;

  @Option(
      names = "--kafka-config",
      paramLabel = "FILE",
      description = "A properties file for the Kafka clients, such as their TLS and SASL settings.")
  private @Nullable Path kafkaConfigFile;

  @Option(names = "--prefix", paramLabel = "PREFIX", description = "Only facts with this prefix.")
  private String prefix = "";

  @Option(
      names = "--subscription",
      paramLabel = "NAME",
      description = "The subscription, which nothing else may consume. Default: kafka/TOPIC.")
  private @Nullable String subscription;

  @Option(
      names = "--partitions",
      paramLabel = "N",
      description = "The partition count of a new topic. Default: 6.")
  private int partitionCount = 6;

  @Option(
      names = "--changes-only",
      description = "At the first start, do not publish the facts that exist already.")
  private boolean isChangesOnly;

  @Override
  void runConnector(FactdClient client) throws IOException, InterruptedException {
    Properties properties = new Properties();
    if (kafkaConfigFile != null) {
      properties.load(new StringReader(Files.readString(kafkaConfigFile).replace("\uFEFF", "")));
    }
    if (bootstrapServers != null) {
      properties.setProperty("bootstrap.servers", bootstrapServers);
    }
    SinkOptions options =
        new SinkOptions(
            topic,
            Objects.requireNonNullElse(subscription, "kafka/" + topic),
            prefix,
            partitionCount,
            !isChangesOnly,
            Maps.fromProperties(properties));
    new KafkaSink(client, options).run();
  }
}
