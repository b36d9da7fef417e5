package dev.factd.bench.verify;

import com.google.protobuf.ByteString;
import dev.factd.bench.client.Clients;
import dev.factd.bench.graph.Family;
import dev.factd.bench.run.Run;
import dev.factd.bench.workload.Workload;
import dev.factd.checker.history.Event;
import dev.factd.client.AsyncFactdClient;
import dev.factd.client.FactdClient;
import dev.factd.client.LookupOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;

/** Keeps more lookups, waiting lookups and writes outstanding than a cluster admits. */
final class Overload {
  private static final int OUTSTANDING_COUNT = 50_000;
  private static final int WRITTEN_KEY_COUNT = 1_000;
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** Starts one request. */
  private interface Sender {
    CompletableFuture<?> sendRequest(AsyncFactdClient client, SplittableRandom random);
  }

  private Overload() {}

  /** Returns when every request has ended. The history gets the lookups. */
  static void sendRequests(Run run, Duration duration, SplittableRandom seeds)
      throws InterruptedException, ExecutionException {
    long deadlineNanos = System.nanoTime() + duration.toNanos();
    // The storm makes the waiting lookups wait.
    var _ =
        run.getWriter()
            .changeRecords(
                run.getGraph().getFamily(VerifyWorkload.RATE).listIds(), System.nanoTime());
    List<Sender> senders =
        List.of(
            (client, random) -> sendLookup(run, client, random, LookupOptions.DEFAULT),
            (client, random) -> sendLookup(run, client, random, LookupOptions.waitFor(TIMEOUT)),
            Overload::sendWrite);
    List<Future<?>> threads = new ArrayList<>();
    for (Sender sender : senders) {
      SplittableRandom random = seeds.split();
      threads.add(
          run.startThread("verify-overload", _ -> sendUntil(deadlineNanos, run, sender, random)));
    }
    for (Future<?> thread : threads) {
      thread.get();
    }
  }

  private static void sendUntil(long deadlineNanos, Run run, Sender sender, SplittableRandom random)
      throws InterruptedException {
    Semaphore permits = new Semaphore(OUTSTANDING_COUNT);
    try (FactdClient client = FactdClient.connect(run.createClientOptions().withTimeout(TIMEOUT))) {
      while (System.nanoTime() < deadlineNanos) {
        permits.acquire();
        var _ =
            sender.sendRequest(client.async(), random).whenComplete((_, _) -> permits.release());
      }
      permits.acquire(OUTSTANDING_COUNT);
    }
  }

  private static CompletableFuture<?> sendLookup(
      Run run, AsyncFactdClient client, SplittableRandom random, LookupOptions options) {
    int fact = random.nextInt(run.getGraph().getFactCount());
    Family family = run.getGraph().getFunction(fact).getFamily();
    long startNanos = System.nanoTime();
    return client
        .lookup(family.getKey(fact), options)
        .handle(
            (result, _) ->
                Clients.toHistoryLookup(result, family, fact, Event.ANY_NODE, startNanos, 0, 0))
        .thenAccept(run.getHistory()::append);
  }

  /** No fact reads these records, because thousands of unknown outcomes could not be checked. */
  private static CompletableFuture<?> sendWrite(AsyncFactdClient client, SplittableRandom random) {
    return client.put(
        Workload.TRANSIENT_KEY_PREFIX + "overload/" + random.nextInt(WRITTEN_KEY_COUNT),
        ByteString.copyFromUtf8(Long.toString(random.nextLong())));
  }
}
