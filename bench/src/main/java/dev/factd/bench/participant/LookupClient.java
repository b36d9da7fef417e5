package dev.factd.bench.participant;

import com.google.common.util.concurrent.RateLimiter;
import dev.factd.bench.client.Clients;
import dev.factd.bench.control.Connection;
import dev.factd.bench.control.Message;
import dev.factd.bench.graph.Family;
import dev.factd.checker.history.Event;
import dev.factd.checker.history.HistoryWriter;
import dev.factd.client.AsyncFactdClient;
import dev.factd.client.FactdClient;
import dev.factd.client.LookupOptions;
import dev.factd.protocol.LookupResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** An SDK client that records each lookup in the history. Thread-safe. */
final class LookupClient implements AutoCloseable {
  /** Called once for each key, normally on the SDK's I/O thread. Must not block. */
  @FunctionalInterface
  interface Listener {
    void acceptLookup(Event.Lookup lookup);
  }

  private static final double REPORTED_FAILURES_PER_SECOND = 0.5;

  private final RateLimiter failureLimiter = RateLimiter.create(REPORTED_FAILURES_PER_SECOND);
  private final Connection connection;
  private final RemoteKnowledge knowledge;
  private final FactdClient client;
  private final AsyncFactdClient asyncClient;
  private final HistoryWriter history;
  private final AtomicLong pendingCount = new AtomicLong();

  LookupClient(RoleContext context) {
    connection = context.connection();
    knowledge = context.knowledge();
    client = FactdClient.connect(context.clientOptions());
    asyncClient = client.async();
    history = context.createHistoryWriter("lookups");
  }

  /** Starts a single-key SDK call. */
  void startLookup(Family family, int fact, LookupOptions options, Listener listener) {
    String key = family.getKey(fact);
    long knownRevision = knowledge.getRevision();
    long knownVersion = knowledge.getVersion(fact);
    long startNanos = System.nanoTime();
    trackCall(
        asyncClient.lookup(key, options),
        (result, _) ->
            listener.acceptLookup(
                recordLookup(family, fact, startNanos, result, knownRevision, knownVersion)));
  }

  /** Starts one SDK call for all {@code facts}. */
  void startBatch(Family family, int[] facts, LookupOptions options, Listener listener) {
    List<String> keys = new ArrayList<>(facts.length);
    Arrays.stream(facts).forEach(fact -> keys.add(family.getKey(fact)));
    long knownRevision = knowledge.getRevision();
    long[] knownVersions = Arrays.stream(facts).mapToLong(knowledge::getVersion).toArray();
    long startNanos = System.nanoTime();
    trackCall(
        asyncClient.lookupAll(keys, options),
        (results, _) -> {
          for (int index = 0; index < facts.length; index++) {
            LookupResult result = results == null ? null : results.get(index);
            listener.acceptLookup(
                recordLookup(
                    family, facts[index], startNanos, result, knownRevision, knownVersions[index]));
          }
        });
  }

  /** Returns when every call has ended, which the SDK's timeout bounds. */
  void waitUntilIdle() throws InterruptedException {
    while (pendingCount.get() > 0) {
      Thread.sleep(1);
    }
  }

  @Override
  public void close() {
    client.close();
    history.close();
  }

  private <T> void trackCall(CompletableFuture<T> call, BiConsumer<T, Throwable> completion) {
    pendingCount.incrementAndGet();
    var _ =
        call.whenComplete(
            (result, failure) -> {
              if (failure != null && failureLimiter.tryAcquire()) {
                connection.offerHint(new Message.LookupFailure(failure.toString()));
              }
              try {
                completion.accept(result, failure);
              } catch (RuntimeException e) {
                RoleContext.exitOnFailure(CompletableFuture.failedFuture(e));
              }
              pendingCount.decrementAndGet();
            });
  }

  private Event.Lookup recordLookup(
      Family family,
      int fact,
      long startNanos,
      @Nullable LookupResult answer,
      long knownRevision,
      long knownVersion) {
    Event.Lookup lookup =
        Clients.toHistoryLookup(
            answer, family, fact, Event.ANY_NODE, startNanos, knownRevision, knownVersion);
    history.append(lookup);
    return lookup;
  }
}
