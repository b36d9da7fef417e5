package dev.factd.bench.verify;

import static dev.factd.bench.run.DefineRetries.defineUntilKnown;
import static dev.factd.bench.verify.VerifyWorkload.CHAIN_COUNT;

import com.google.protobuf.ByteString;
import dev.factd.bench.client.PinnedClient;
import dev.factd.bench.graph.Family;
import dev.factd.bench.graph.Graph;
import dev.factd.bench.report.Measurements;
import dev.factd.bench.run.Run;
import dev.factd.checker.Rule;
import dev.factd.checker.Violation;
import dev.factd.checker.history.Event;
import dev.factd.client.FactdClient;
import dev.factd.protocol.Change;
import dev.factd.protocol.DefineResponse;
import dev.factd.protocol.Definition;
import dev.factd.protocol.Put;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * Deletes, puts and repeats evidence, and invalidates, redefines, deletes and creates facts. A
 * chain is one discount record with the facts of its index. One thread owns each chain, and reads
 * it on every node before and after each change.
 */
final class ChangeTraffic {
  private static final int THREAD_COUNT = 8;
  private static final long READ_INTERVAL_MILLIS = 40;

  /** Outlasts every fault, because the checker needs the outcome of each of these changes. */
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  private final Run run;
  private final Graph graph;
  private final Collection<PinnedClient> readers;
  private final BooleanSupplier isStopped;
  private final Family discounts;
  private final List<Family> factFamilies;
  private final Map<Integer, Long> digestsByRecord = new ConcurrentHashMap<>();
  private final AtomicLong lastGeneration = new AtomicLong();

  ChangeTraffic(Run run, Collection<PinnedClient> readers, BooleanSupplier isStopped) {
    this.run = run;
    this.readers = readers;
    this.isStopped = isStopped;
    graph = run.getGraph();
    discounts = graph.getFamily(VerifyWorkload.DISCOUNT);
    factFamilies = VerifyWorkload.CHANGED_FAMILIES.stream().map(graph::getFamily).toList();
  }

  /** Every fact exists again when this returns. Evidence records may stay deleted. */
  void sendUntilStopped() throws InterruptedException, ExecutionException {
    SplittableRandom seeds = new SplittableRandom(graph.deriveSeed("change traffic"));
    try (FactdClient client = FactdClient.connect(run.createClientOptions().withTimeout(TIMEOUT))) {
      List<Future<?>> threads = new ArrayList<>();
      for (int index = 0; index < THREAD_COUNT; index++) {
        int firstChain = index * CHAIN_COUNT / THREAD_COUNT;
        SplittableRandom random = seeds.split();
        threads.add(
            run.startThread("verify-changes", _ -> sendChanges(client, firstChain, random)));
      }
      while (!isStopped.getAsBoolean()) {
        readChain(seeds.nextInt(CHAIN_COUNT));
        Thread.sleep(READ_INTERVAL_MILLIS);
      }
      for (Future<?> thread : threads) {
        thread.get();
      }
    }
  }

  private void sendChanges(FactdClient client, int firstChain, SplittableRandom random)
      throws InterruptedException {
    while (!isStopped.getAsBoolean()) {
      int chain = firstChain + random.nextInt(CHAIN_COUNT / THREAD_COUNT);
      int fact = factFamilies.get(random.nextInt(factFamilies.size())).firstId() + chain;
      readChain(chain);
      switch (random.nextInt(5)) {
        case 0 -> deleteOrPutRecord(discounts.firstId() + chain);
        case 1 -> invalidateFact(fact);
        case 2 -> redefineFact(fact);
        case 3 -> repeatRecord(discounts.firstId() + chain);
        default -> deleteAndCreateFact(client, chain, fact, random);
      }
      readChain(chain);
      sleepRandomly(random);
    }
  }

  /** Sleeps from 1 ms, which overlaps the previous change's repair, to 4 s, which spans a sweep. */
  private static void sleepRandomly(SplittableRandom random) throws InterruptedException {
    Thread.sleep(1L << Math.min(random.nextInt(13), random.nextInt(20)));
  }

  private void deleteOrPutRecord(int evidence) {
    if (getDigest(evidence) == Event.DELETED_DIGEST) {
      putRecord(evidence, graph.computeEvidenceDigest(evidence, lastGeneration.incrementAndGet()));
    } else {
      digestsByRecord.put(evidence, Event.DELETED_DIGEST);
      applyChange(
          Change.newBuilder().setDeleteEvidence(discounts.getKey(evidence)),
          evidence,
          Event.DELETED_DIGEST);
    }
  }

  /** Puts the record's current value, which must make nothing stale. */
  private void repeatRecord(int evidence) {
    if (getDigest(evidence) != Event.DELETED_DIGEST) {
      putRecord(evidence, getDigest(evidence));
    }
  }

  private void putRecord(int evidence, long digest) {
    digestsByRecord.put(evidence, digest);
    Put.Builder put =
        Put.newBuilder().setKey(discounts.getKey(evidence)).setValue(discounts.encodeValue(digest));
    applyChange(Change.newBuilder().setPut(put), evidence, digest);
  }

  private long getDigest(int evidence) {
    return digestsByRecord.getOrDefault(evidence, graph.computeInitialDigest(evidence));
  }

  private void invalidateFact(int fact) {
    applyChange(
        Change.newBuilder().setInvalidateFact(graph.getFactKey(fact)),
        graph.getInvalidationId(fact),
        lastGeneration.incrementAndGet());
  }

  private void redefineFact(int fact) {
    long parameter = lastGeneration.incrementAndGet();
    applyChange(
        Change.newBuilder().setRedefineFact(createDefinition(fact, parameter)),
        graph.getDefinitionId(fact),
        parameter);
  }

  private void deleteAndCreateFact(FactdClient client, int chain, int fact, SplittableRandom random)
      throws InterruptedException {
    // A define has no revision, so the history gives its parameter to the delete's revision.
    long parameter = lastGeneration.incrementAndGet();
    Measurements.Write delete =
        applyChange(
            Change.newBuilder().setDeleteFact(graph.getFactKey(fact)),
            graph.getDefinitionId(fact),
            parameter);
    readChain(chain);
    sleepRandomly(random);
    readChain(chain);
    boolean isRedefined = random.nextBoolean();
    long createSendNanos = System.nanoTime();
    if (isRedefined) {
      redefineFact(fact);
    } else {
      DefineResponse response =
          defineUntilKnown(client, createDefinition(fact, parameter), TIMEOUT);
      if (response.getConflictingKeysCount() > 0) {
        run.getMeasurements()
            .violations
            .add(
                new Violation(
                    Rule.P1_DURABILITY,
                    graph.getFactKey(fact),
                    "a define conflicts with the definition that was deleted at revision "
                        + delete.revision()));
      }
    }
    run.getHistory()
        .append(
            new Event.Deletion(
                fact,
                delete.revision(),
                delete.sendNanos(),
                delete.endNanos(),
                createSendNanos,
                System.nanoTime(),
                isRedefined));
  }

  private Definition createDefinition(int fact, long parameter) {
    return Definition.newBuilder()
        .setKey(graph.getFactKey(fact))
        .setFunction(graph.getFunction(fact).getFamily().name())
        .setParameters(ByteString.copyFromUtf8(Long.toString(parameter)))
        .build();
  }

  private Measurements.Write applyChange(Change.Builder change, int evidence, long digest) {
    return run.getWriter().applyChange(change.build(), evidence, digest, TIMEOUT);
  }

  private void readChain(int chain) {
    for (PinnedClient reader : readers) {
      reader.startEvidenceRead(discounts.firstId() + chain);
      factFamilies.forEach(family -> reader.startLookup(family.firstId() + chain));
    }
  }
}
