package dev.factd.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteResponse;
import dev.factd.protocol.WriteResponses;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ExitFlusherTest extends ClientTestBase {
  static final class PublishingProgram {
    private PublishingProgram() {}

    public static void main(String[] arguments) {
      ClientOptions options = ClientOptions.of(arguments[0]).withTimeout(Duration.ofMinutes(1));
      var unused = FactdClient.connect(options).createPublisher().publish("rate", ByteString.EMPTY);
    }
  }

  @Test
  void exitWaitsForAPublishedValueAndLogsItsFailure() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--class-path=" + System.getProperty("java.class.path"),
                PublishingProgram.class.getName(),
                cluster.getOptions(0).endpoints().get(0))
            .redirectErrorStream(true)
            .start();
    try {
      var exchange = cluster.writes.takeExchange();
      WriteResponse.Builder refusal =
          WriteResponse.newBuilder()
              .setSequence(exchange.request().getRequests(0).getId().getSequence())
              .setOutcome(WriteOutcome.WRITE_OUTCOME_HASH_COLLISION);
      exchange.respond(WriteResponses.newBuilder().addResponses(refusal).build());

      assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
          .contains("published values may be lost");
    } finally {
      process.destroyForcibly();
    }
  }
}
