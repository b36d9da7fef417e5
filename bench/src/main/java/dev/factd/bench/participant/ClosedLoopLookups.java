package dev.factd.bench.participant;

import dev.factd.bench.graph.Family;
import dev.factd.bench.graph.IndexSampler;
import dev.factd.bench.timing.Interval;
import dev.factd.checker.history.Event;
import dev.factd.client.LookupOptions;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Keeps a fixed number of single-key lookups outstanding on one client. Each answer starts the next
 * lookup, on the SDK's I/O thread.
 */
final class ClosedLoopLookups implements LookupClient.Listener {
  /** A refusal may be synchronous, so an immediate retry could recurse without bound. */
  private static final Executor RETRY_EXECUTOR =
      CompletableFuture.delayedExecutor(10, TimeUnit.MILLISECONDS);

  private final LookupClient client;
  private final Family family;
  private final IndexSampler sampler;
  private final Interval window;
  private final AtomicLong drawNumber = new AtomicLong();
  private final AtomicLong answerCount = new AtomicLong();

  /** {@code window} is on this process's clock. */
  ClosedLoopLookups(LookupClient client, Family family, IndexSampler sampler, Interval window) {
    this.client = client;
    this.family = family;
    this.sampler = sampler;
    this.window = window;
  }

  void start(int outstandingCount) {
    for (int index = 0; index < outstandingCount; index++) {
      startLookup();
    }
  }

  /** Returns the number of answers within the window. */
  long getAnswerCount() {
    return answerCount.get();
  }

  @Override
  public void acceptLookup(Event.Lookup lookup) {
    if (lookup.endNanos() >= window.endNanos()) {
      return;
    }
    if (lookup.status() == Event.Status.REFUSED) {
      RETRY_EXECUTOR.execute(this::startLookup);
      return;
    }
    if (window.contains(lookup.endNanos())) {
      answerCount.incrementAndGet();
    }
    startLookup();
  }

  private void startLookup() {
    int fact = family.firstId() + sampler.sampleIndex(drawNumber.getAndIncrement());
    client.startLookup(family, fact, LookupOptions.DEFAULT, this);
  }
}
