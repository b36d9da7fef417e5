package dev.factd.bench.verify;

import dev.factd.bench.graph.Family;
import dev.factd.bench.run.FaultDuration;
import dev.factd.bench.run.Run;
import dev.factd.bench.timing.Sleeps;
import dev.factd.client.FactdClient;
import dev.factd.protocol.FactStatus;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Changes every rate, and waits until each of the dependent quotes has been VALID again. */
final class RepairWait implements FaultDuration {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private final Run run;
  private final String situation;

  /** {@code situation} completes the message of a timeout, which fails the run. */
  RepairWait(Run run, String situation) {
    this.run = run;
    this.situation = situation;
  }

  @Override
  public void waitUntilEnd() throws InterruptedException {
    double timeoutSeconds = run.getOptions().rejoinTimeoutSeconds;
    long deadlineNanos = System.nanoTime() + Sleeps.toNanos(timeoutSeconds);
    List<Integer> rates = run.getGraph().getFamily(VerifyWorkload.RATE).listIds();
    Family quotes = run.getGraph().getFamily(VerifyWorkload.QUOTE);
    List<String> staleKeys = quotes.listKeys(quotes.listIds());
    boolean isWritten = false;
    try (FactdClient client = FactdClient.connect(run.createClientOptions())) {
      while (!staleKeys.isEmpty() && System.nanoTime() < deadlineNanos) {
        Thread.sleep(POLL_INTERVAL);
        if (isWritten) {
          staleKeys = selectStaleKeys(client, staleKeys);
        } else {
          isWritten = run.getWriter().changeRecords(rates, System.nanoTime()).join().isApplied();
        }
      }
    }
    if (!staleKeys.isEmpty()) {
      String problem =
          isWritten ? staleKeys.size() + " quotes were not repaired" : "No write succeeded";
      run.getMeasurements().timeouts.add(problem + " within " + timeoutSeconds + " s " + situation);
    }
  }

  @Override
  public String toString() {
    return "until a storm is repaired";
  }

  private static List<String> selectStaleKeys(FactdClient client, List<String> keys) {
    List<CompletableFuture<Boolean>> areValid =
        keys.stream()
            .map(
                key ->
                    client
                        .async()
                        .lookup(key)
                        .handle(
                            (result, _) ->
                                result != null
                                    && result.getStatus() == FactStatus.FACT_STATUS_VALID))
            .toList();
    return IntStream.range(0, keys.size())
        .filter(index -> !areValid.get(index).join())
        .mapToObj(keys::get)
        .toList();
  }
}
