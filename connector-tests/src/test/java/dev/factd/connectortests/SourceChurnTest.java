package dev.factd.connectortests;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static dev.factd.connectortests.Waits.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.factd.protocol.SubscribeRequest;
import dev.factd.protocol.SystemKeys;
import dev.factd.worker.Worker;
import java.io.IOException;
import java.sql.Connection;
import java.sql.Statement;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SourceChurnTest extends SourceFixture {
  /** The longer run needs more than the heartbeat's default time to live. */
  @ParameterizedTest
  @ValueSource(ints = {2, 11})
  void slowFactCommitsWhileItsRowKeepsChanging(int runSeconds) throws Exception {
    createAmounts(1);
    AtomicInteger commitCount = new AtomicInteger();
    client.subscribe(SubscribeRequest.newBuilder().setName(name).setPrefix(name).build());
    try (var _ = startSource(AMOUNT_TABLE);
        var _ = startSlowWorker(Duration.ofSeconds(runSeconds));
        var _ = client.consume(name, batch -> commitCount.addAndGet(batch.getNoticesCount()));
        Connection connection = postgres.connect();
        Statement statement = connection.createStatement()) {
      String heartbeatKey = SystemKeys.getSourceHeartbeatKey(name);
      long heartbeatVersion = readVersion(heartbeatKey);
      defineFact(name, "@/1");

      await()
          .atMost(TIMEOUT)
          .pollInterval(Duration.ofMillis(50))
          .until(
              () -> {
                statement.execute("UPDATE " + name + " SET amount = amount + 1");
                return commitCount.get() > 0;
              });

      // An expiry would have ended this version.
      assertThat(readVersion(heartbeatKey)).isPositive().isEqualTo(heartbeatVersion);
      waitForSource();
      assertEvidence(AMOUNT_QUERY);
    }
  }

  private Worker startSlowWorker(Duration runTime) throws IOException {
    return Worker.builder(node.createClientOptions("worker"))
        .slots(4)
        .register(
            name,
            context -> {
              ByteString value =
                  context
                      .readEvidence(context.getParameters().toStringUtf8())
                      .orElse(copyFromUtf8("-"));
              Thread.sleep(runTime);
              return value;
            })
        .start();
  }
}
