package dev.factd.bench.postgres;

import dev.factd.bench.timing.Interval;
import dev.factd.bench.timing.Sleeps;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Sends the open-loop lookups. Each connection's thread takes the next due lookups from the
 * schedule, with no handoff. A waiting lookup that finds its fact STALE is repeated after that
 * fact's notice.
 */
final class LookupSender {
  /** With {@code maxBatchSize} above 1, all lookups that are already due share a statement. */
  record Variant(String name, int connectionCount, int maxBatchSize) {}

  static final List<Variant> VARIANTS =
      List.of(new Variant("coalesced", 3, 256), new Variant("single", 16, 1));

  private final Baseline baseline;
  private final List<Lookup> lookups;
  private final long startNanos;
  private final AtomicInteger nextIndex = new AtomicInteger();
  private final BlockingQueue<Lookup> notifiedLookups = new LinkedBlockingQueue<>();

  // Guarded by this.
  private final Int2ObjectMap<List<Lookup>> waitingLookups = new Int2ObjectOpenHashMap<>();
  private final long[] noticedVersions;

  LookupSender(Baseline baseline, List<Lookup> lookups, long startNanos) {
    this.baseline = baseline;
    this.lookups = lookups;
    this.startNanos = startNanos;
    noticedVersions = new long[baseline.graph.model.getFactCount()];
  }

  /** Runs one connection until the end of the schedule. */
  void sendScheduledLookups(int maxBatchSize) throws SQLException, InterruptedException {
    try (Session session = baseline.cluster.openSession()) {
      for (int from = nextIndex.get(); from < lookups.size(); from = nextIndex.get()) {
        long nowOffsetNanos = System.nanoTime() - startNanos;
        int limit = Math.min(lookups.size(), from + maxBatchSize);
        int to = from + 1;
        while (to < limit && lookups.get(to).offsetNanos <= nowOffsetNanos) {
          to++;
        }
        if (nextIndex.compareAndSet(from, to)) {
          Sleeps.sleepUntil(startNanos + lookups.get(from).offsetNanos);
          sendBatch(session, lookups.subList(from, to));
        }
      }
    }
  }

  /** Runs one connection until it is interrupted. */
  void repeatNotifiedLookups() throws SQLException, InterruptedException {
    try (Session session = baseline.cluster.openSession()) {
      while (true) {
        List<Lookup> batch = new ArrayList<>(List.of(notifiedLookups.take()));
        notifiedLookups.drainTo(batch);
        long nowOffsetNanos = System.nanoTime() - startNanos;
        batch.removeIf(
            lookup ->
                nowOffsetNanos - lookup.offsetNanos
                    > TimeUnit.MILLISECONDS.toNanos(lookup.waitMillis));
        if (!batch.isEmpty()) {
          sendBatch(session, batch);
        }
      }
    }
  }

  synchronized void acceptNotices(Subscriber.Batch batch) {
    for (int index = 0; index < batch.facts().size(); index++) {
      int fact = batch.facts().get(index);
      noticedVersions[fact] = Math.max(noticedVersions[fact], batch.versions().get(index));
      List<Lookup> waiting = waitingLookups.remove(fact);
      if (waiting != null) {
        notifiedLookups.addAll(waiting);
      }
    }
  }

  private void sendBatch(Session session, List<Lookup> batch) throws SQLException {
    int[] facts = batch.stream().mapToInt(lookup -> lookup.fact).toArray();
    long sendNanos = System.nanoTime();
    Int2ObjectMap<Answer> answers = Answer.lookUpFacts(session, baseline.graph, facts);
    Interval interval = new Interval(sendNanos, System.nanoTime());
    for (Lookup lookup : batch) {
      lookup.answer = answers.get(lookup.fact);
      lookup.statementInterval = interval;
      if (lookup.waitMillis > 0 && !lookup.answer.isValid()) {
        addWaitingLookup(lookup);
      }
    }
  }

  private synchronized void addWaitingLookup(Lookup lookup) {
    if (noticedVersions[lookup.fact] > lookup.answer.version()) {
      notifiedLookups.add(lookup);
    } else {
      waitingLookups.computeIfAbsent(lookup.fact, _ -> new ArrayList<>()).add(lookup);
    }
  }
}
