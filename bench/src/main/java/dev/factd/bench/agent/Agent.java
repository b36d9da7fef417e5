package dev.factd.bench.agent;

import dev.factd.bench.control.Connection;
import dev.factd.bench.control.Message;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;

/**
 * Starts, kills, pauses and resumes child processes for a coordinator on another machine, and
 * reports their failures. Owned by the thread that calls {@link #serveCoordinator}.
 */
final class Agent implements AutoCloseable {
  private static final Duration REPORT_INTERVAL = Duration.ofMillis(500);

  private final IntFunction<ChildProcess> createChild;
  private final Map<Integer, ChildProcess> childrenByIndex = new ConcurrentHashMap<>();
  private final ScheduledExecutorService reporter =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());

  Agent(IntFunction<ChildProcess> createChild) {
    this.createChild = createChild;
  }

  ChildProcess getChild(int index) {
    return childrenByIndex.computeIfAbsent(index, createChild::apply);
  }

  /** Calls {@code report} periodically on the reporter thread, until this agent is closed. */
  void scheduleReport(Runnable report) {
    var _ =
        reporter.scheduleWithFixedDelay(
            report, 0, REPORT_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Returns at {@link Message.Finish}, and throws if the connection ends before that. */
  void serveCoordinator(Connection connection) throws IOException {
    scheduleReport(() -> childrenByIndex.keySet().forEach(index -> reportExit(connection, index)));
    while (true) {
      switch (connection.receiveMessage()) {
        case Message.ControlProcess request -> {
          getChild(request.index()).applyAction(request.action());
          connection.sendMessage(new Message.Done(0));
        }
        case Message.CheckStopped(int index) ->
            connection.sendMessage(new Message.Done(getChild(index).isStopped() ? 1 : 0));
        case Message.Finish _ -> {
          return;
        }
        case Message.Refusal refusal -> throw new IOException(refusal.cause());
        case Message other ->
            throw new IOException("unexpected message " + other.getClass().getSimpleName());
      }
    }
  }

  @Override
  public void close() {
    reporter.close();
    childrenByIndex.values().forEach(ChildProcess::close);
  }

  private void reportExit(Connection connection, int index) {
    getChild(index)
        .pollFailure()
        .ifPresent(cause -> connection.offerHint(new Message.ProcessFailure(index, cause)));
  }
}
