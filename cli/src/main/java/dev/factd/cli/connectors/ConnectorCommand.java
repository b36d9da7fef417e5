package dev.factd.cli.connectors;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.factd.cli.common.ConnectionOptions;
import dev.factd.cli.common.ExitStatus;
import dev.factd.cli.common.ShutdownAction;
import dev.factd.client.FactdClient;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import picocli.CommandLine.Mixin;

/** A command that runs until SIGINT or SIGTERM. It also starts while the cluster is down. */
abstract class ConnectorCommand implements Callable<Integer> {
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(5);

  @Mixin private final ConnectionOptions connection = new ConnectionOptions();

  /** Runs until the thread is interrupted. */
  abstract void runConnector(FactdClient client) throws IOException, InterruptedException;

  @Override
  public final Integer call() throws IOException {
    Thread thread = Thread.currentThread();
    CountDownLatch stopped = new CountDownLatch(1);
    Runnable stopConnector =
        () -> {
          if (stopped.getCount() > 0) {
            thread.interrupt();
            var _ = Uninterruptibles.awaitUninterruptibly(stopped, STOP_TIMEOUT);
          }
        };
    try (ShutdownAction _ = new ShutdownAction(stopConnector)) {
      try (FactdClient client = FactdClient.connect(connection.toClientOptions())) {
        runConnector(client);
      } catch (InterruptedException _) {
        // A signal has stopped the connector.
      } finally {
        stopped.countDown();
      }
    }
    return ExitStatus.OK;
  }
}
