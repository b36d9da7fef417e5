package dev.factd.connectortests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.launcher.PortReservation;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

@EnabledIfEnvironmentVariable(named = "POSTGRES_BIN", matches = ".+")
class ExampleTest {
  @Test
  void pipelineExamplePrintsEachNewQuote(@TempDir Path directory) throws Exception {
    Path outputFile = directory.resolve("output");
    try (PortReservation ports = PortReservation.reserveAny(93)) {
      ProcessBuilder builder =
          new ProcessBuilder("../examples/pipeline/run")
              .redirectErrorStream(true)
              .redirectOutput(outputFile.toFile());
      builder.environment().put("FACTD_BASE_PORT", Integer.toString(ports.getBasePort()));
      builder.environment().put("KAFKA_CLASSPATH", System.getProperty("java.class.path"));

      int exitStatus = builder.start().waitFor();

      assertThat(exitStatus).as(Files.readString(outputFile)).isZero();
    }

    assertThat(Files.readString(outputFile))
        .contains(
            """
              Kafka: quote/chair/EUR = 47.50
              Kafka: quote/chair/GBP = 37.50
              Kafka: quote/desk/GBP = 90.00
            DELETE FROM costs WHERE sku = 'desk'
              Kafka: quote/desk/EUR = (tombstone)
              Kafka: quote/desk/GBP = (tombstone)
            """);
  }
}
