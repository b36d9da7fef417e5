package dev.factd.bench.participant;

import com.google.common.base.Throwables;
import dev.factd.bench.control.Connection;
import dev.factd.bench.control.Message;
import dev.factd.bench.graph.Graph;
import dev.factd.checker.history.HistoryWriter;
import dev.factd.client.ClientOptions;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;

/** What every role needs. Thread-safe. */
record RoleContext(
    Message.Configure configuration,
    Graph graph,
    AtomicReference<ClientOptions> latestClientOptions,
    Path directory,
    RemoteKnowledge knowledge,
    Connection connection) {

  ClientOptions clientOptions() {
    return Objects.requireNonNull(latestClientOptions.get());
  }

  int getIndex() {
    return configuration.index();
  }

  HistoryWriter createHistoryWriter(String name) {
    return new HistoryWriter(directory, name + "-" + getIndex(), configuration.clockId());
  }

  /** Ends the process, and so the run, if {@code future} fails. */
  static void exitOnFailure(CompletableFuture<?> future) {
    var _ =
        future.whenComplete(
            (_, failure) -> {
              if (failure != null) {
                System.err.print(Throwables.getStackTraceAsString(failure));
                Runtime.getRuntime().halt(1);
              }
            });
  }
}
