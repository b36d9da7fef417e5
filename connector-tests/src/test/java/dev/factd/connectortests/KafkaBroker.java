package dev.factd.connectortests;

import dev.factd.launcher.JavaProcess;
import dev.factd.launcher.PortReservation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One Kafka broker with its controller, as a process on loopback. */
final class KafkaBroker implements AutoCloseable {
  private final PortReservation ports = PortReservation.reserveAny(3);
  private final JavaProcess.Builder builder;
  private JavaProcess process;

  /** With {@code tls}, it also listens on {@link #getTlsAddress}. */
  KafkaBroker(Path directory, @Nullable TlsFiles tls) throws IOException {
    Path file = directory.resolve("kafka.properties");
    Files.writeString(
        file,
        """
      process.roles=broker,controller
      node.id=1
      listeners=PLAINTEXT://127.0.0.1:%1$s,CONTROLLER://127.0.0.1:%2$s%4$s
      controller.listener.names=CONTROLLER
      listener.security.protocol.map=PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,SSL:SSL
      controller.quorum.voters=1@127.0.0.1:%2$s
      log.dirs=%3$s
      auto.create.topics.enable=false
      offsets.topic.replication.factor=1
      offsets.topic.num.partitions=1
      transaction.state.log.replication.factor=1
      transaction.state.log.min.isr=1
      transaction.state.log.num.partitions=1
      group.initial.rebalance.delay.ms=0
      group.min.session.timeout.ms=1000
      log.cleaner.enable=false
      """
            .formatted(
                ports.getBasePort(),
                ports.getBasePort() + 1,
                directory.resolve("kafka"),
                tls == null
                    ? ""
                    : ",SSL://%s\nssl.keystore.type=PEM\nssl.keystore.location=%s"
                        .formatted(getTlsAddress(), tls.serverFile())));
    builder =
        JavaProcess.builder(KafkaBroker.class.getName(), directory.resolve("kafka.log"))
            .addJvmOptions(List.of("-Xmx1g", "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn"))
            .addArguments(file.toString());
    process = builder.start();
  }

  /** Formats the storage if it is empty, and runs the broker. */
  static void main(String[] arguments) {
    kafka.tools.StorageTool.execute(
        new String[] {"format", "-g", "-t", "ZmFjdGQtdGVzdC1rYWZrYQ", "-c", arguments[0]},
        System.out);
    kafka.Kafka.main(arguments);
  }

  String getAddress() {
    return "127.0.0.1:" + ports.getBasePort();
  }

  String getTlsAddress() {
    return "127.0.0.1:" + (ports.getBasePort() + 2);
  }

  JavaProcess getProcess() {
    return process;
  }

  /** Kills the broker, and starts it again. */
  void restart() throws IOException {
    process.kill();
    process = builder.start();
  }

  @Override
  public void close() throws IOException {
    process.kill();
    ports.close();
  }
}
