package dev.factd.bench.run;

import com.google.protobuf.ByteString;
import dev.factd.bench.graph.Family;
import dev.factd.bench.timing.Interval;
import dev.factd.bench.timing.OpenLoop;
import dev.factd.bench.timing.Sleeps;
import dev.factd.bench.workload.Event;
import dev.factd.bench.workload.Workload;
import dev.factd.client.FactdClient;
import dev.factd.client.LookupOptions;
import dev.factd.protocol.Definition;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.LookupResult;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Runs a create_and_delete event, with one virtual thread for each key. A transient fact reads the
 * fact that its parameters name, and returns the evidence record of its own key. These keys are not
 * in the graph, so this class checks its answers itself, and an unexpected one fails the run.
 */
final class TransientFacts {
  private static final LookupOptions WAIT_FOR_VALUE = LookupOptions.waitFor(Duration.ofSeconds(10));

  private final Run run;
  private final Event.CreateAndDelete event;
  private final String keyPrefix;
  private final Family inputFamily;
  private final Duration timeout;

  TransientFacts(Run run, int eventIndex, Event.CreateAndDelete event) {
    this.run = run;
    this.event = event;
    timeout = run.createClientOptions().timeout();
    keyPrefix = Workload.TRANSIENT_KEY_PREFIX + eventIndex + "/";
    inputFamily = run.getGraph().getFamily(event.from());
  }

  /** Creates keys during {@code window}, and returns when all are deleted. */
  void runEvent(Interval window) throws InterruptedException {
    try (FactdClient client = FactdClient.connect(run.createClientOptions());
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      OpenLoop.Sender sender =
          (number, scheduledNanos) ->
              threads.execute(run.createTask(_ -> runLifecycle(client, number, scheduledNanos)));
      var schedule =
          new OpenLoop.Schedule(
              window.startNanos(), window.endNanos(), event.ratePerSecond(), sender);
      OpenLoop.runSchedules(List.of(schedule), 0, 1);
    }
  }

  private void runLifecycle(FactdClient client, long number, long scheduledNanos)
      throws InterruptedException {
    String key = keyPrefix + number;
    ByteString value = ByteString.copyFromUtf8(key);
    String inputKey =
        inputFamily.getKey(inputFamily.firstId() + (int) (number % inputFamily.count()));
    client.put(key, value);
    DefineRetries.defineUntilKnown(
        client,
        Definition.newBuilder()
            .setKey(key)
            .setFunction(Workload.TRANSIENT_FUNCTION)
            .setParameters(ByteString.copyFromUtf8(inputKey))
            .build(),
        timeout);
    LookupResult created = client.lookup(key, WAIT_FOR_VALUE);
    requireAnswer(
        created.getStatus() == FactStatus.FACT_STATUS_STALE
            || (created.getStatus() == FactStatus.FACT_STATUS_VALID
                && created.getValue().equals(value)),
        "definition of " + key,
        created);
    Sleeps.sleepUntil(scheduledNanos + Sleeps.toNanos(event.lifetimeSeconds()));
    client.deleteFact(key);
    client.delete(key);
    LookupResult deleted = client.lookup(key);
    requireAnswer(
        deleted.getStatus() == FactStatus.FACT_STATUS_NOT_FOUND, "deletion of " + key, deleted);
    run.getMeasurements().transientFactCount.increment();
  }

  private static void requireAnswer(boolean isExpected, String operation, LookupResult answer) {
    if (!isExpected) {
      throw new IllegalStateException("Unexpected answer after the " + operation + ": " + answer);
    }
  }
}
