package dev.factd.bench.run;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.factd.bench.client.Clients;
import dev.factd.bench.graph.Family;
import dev.factd.bench.graph.Graph;
import dev.factd.bench.report.Measurements;
import dev.factd.bench.workload.Workload;
import dev.factd.checker.history.Event;
import dev.factd.checker.history.Event.WriteOutcome;
import dev.factd.client.FactdClient;
import dev.factd.protocol.Change;
import dev.factd.protocol.FunctionVersion;
import dev.factd.protocol.Put;
import dev.factd.protocol.Revisions;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends all writes of a run, and records them in the history. All writes of a record use one SDK
 * client, so the history can treat them as those of one client. Thread-safe. Its futures complete
 * on the SDK's I/O thread, also when the write failed.
 */
public final class EvidenceWriter implements AutoCloseable {
  private static final int CLIENT_ID = 0;
  private static final long LOAD_GENERATION = 0;
  // A client has at most 4,096 writes outstanding, so this rate allows a latency of 330 ms.
  private static final int MAX_WRITES_PER_SECOND_PER_CLIENT = 12_500;
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  private final Run run;
  private final Graph graph;
  private final FactdClient client;
  // The same client, with a longer timeout.
  private final FactdClient loadClient;
  private final AtomicLong lastGeneration = new AtomicLong();
  private final AtomicLong lastRevision = new AtomicLong();
  private final AtomicLong pendingCount = new AtomicLong();
  private volatile @Nullable Throwable lastFailure;
  private final AtomicLong lastSequence = new AtomicLong();
  private final Map<Family, List<FactdClient>> ownClientsByFamily = new HashMap<>();

  EvidenceWriter(Run run) {
    this.run = run;
    graph = run.getGraph();
    client = FactdClient.connect(run.createClientOptions());
    loadClient = client.withTimeout(Clients.BULK_TIMEOUT);
    for (Workload.Writes writes : run.getWorkload().writes()) {
      int clientCount = countSenders(writes);
      if (clientCount > 1 && !run.getOptions().isPeak && !isStormTarget(writes.to())) {
        ownClientsByFamily.computeIfAbsent(
            graph.getFamily(writes.to()),
            _ ->
                Stream.generate(() -> FactdClient.connect(run.createClientOptions()))
                    .limit(clientCount)
                    .toList());
      }
    }
  }

  /** Returns how many threads and clients this rate needs. */
  static int countSenders(Workload.Writes writes) {
    return (int) Math.max(1, Math.ceil(writes.ratePerSecond() / MAX_WRITES_PER_SECOND_PER_CLIENT));
  }

  /** A storm may change several records in one write, which must then share their client. */
  private boolean isStormTarget(String family) {
    return run.getWorkload().events().stream()
        .anyMatch(
            event ->
                event instanceof dev.factd.bench.workload.Event.Storm storm
                    && storm.evidence().equals(family));
  }

  private FactdClient selectClient(int evidence) {
    List<FactdClient> clients =
        evidence < graph.getRecordCount()
            ? ownClientsByFamily.get(graph.getEvidenceFamily(evidence))
            : null;
    return clients == null ? client : clients.get(evidence % clients.size());
  }

  /** Gives the records new values in one write, and adds it to the run's measurements. */
  public CompletableFuture<Measurements.Write> changeRecords(
      List<Integer> records, long scheduledNanos) {
    long generation = lastGeneration.incrementAndGet();
    return putRecords(WriteRequest.newBuilder(), records, generation, scheduledNanos)
        .whenComplete((write, _) -> run.getMeasurements().writes.add(write));
  }

  /** Gives the records new values in one write that churn coalescing does not hold. */
  CompletableFuture<Measurements.Write> changeRecordsNow(List<Integer> records) {
    long generation = lastGeneration.incrementAndGet();
    return putRecords(
        WriteRequest.newBuilder().setMaxHoldMs(0), records, generation, System.nanoTime());
  }

  /** Gives consecutive records their initial values. */
  CompletableFuture<Measurements.Write> loadRecords(List<Integer> records) {
    return putRecords(WriteRequest.newBuilder(), records, LOAD_GENERATION, System.nanoTime());
  }

  CompletableFuture<Measurements.Write> setFunctionVersion(Family family, int version) {
    WriteRequest.Builder request = WriteRequest.newBuilder();
    request
        .addChangesBuilder()
        .setSetFunctionVersion(
            FunctionVersion.newBuilder().setFunction(family.name()).setVersion(version));
    List<Integer> records = graph.listFunctionVersionIds(family);
    return sendWrite(client, request.build(), records, version, _ -> version, System.nanoTime());
  }

  /**
   * Sends one change, and records it as a write of {@code digest} to {@code evidence}. Blocks, and
   * throws unless the change is applied within {@code timeout}. A change that an overload sheds is
   * sent again.
   */
  public Measurements.Write applyChange(
      Change change, int evidence, long digest, Duration timeout) {
    WriteRequest request = WriteRequest.newBuilder().addChanges(change).build();
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      Measurements.Write write =
          sendWrite(
                  client.withTimeout(timeout),
                  request,
                  List.of(evidence),
                  lastGeneration.incrementAndGet(),
                  _ -> digest,
                  System.nanoTime())
              .join();
      // An outcome is unknown only after the timeout, so an earlier failure has changed nothing.
      if (write.isApplied() || System.nanoTime() >= deadlineNanos) {
        requireApplied(write);
        return write;
      }
      Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
    }
  }

  /** Throws, with the cause of the last failure, unless the write was applied. */
  void requireApplied(Measurements.Write write) {
    if (!write.isApplied()) {
      throw new IllegalStateException(
          "The write of %s failed: %s"
              .formatted(graph.getEvidenceKey(write.records().getFirst()), lastFailure));
    }
  }

  /** Returns the highest acknowledged revision. */
  long getLastRevision() {
    return lastRevision.get();
  }

  /** Returns when every write has ended, which the SDK's timeout bounds. */
  void waitUntilIdle() throws InterruptedException {
    while (pendingCount.get() > 0) {
      Thread.sleep(1);
    }
  }

  @Override
  public void close() {
    client.close();
    ownClientsByFamily.values().forEach(clients -> clients.forEach(FactdClient::close));
  }

  private CompletableFuture<Measurements.Write> putRecords(
      WriteRequest.Builder request, List<Integer> records, long generation, long scheduledNanos) {
    IntToLongFunction digests = evidence -> graph.computeEvidenceDigest(evidence, generation);
    for (int evidence : records) {
      Family family = graph.getEvidenceFamily(evidence);
      request
          .addChangesBuilder()
          .setPut(
              Put.newBuilder()
                  .setKey(family.getKey(evidence))
                  .setValue(family.encodeValue(digests.applyAsLong(evidence))));
    }
    FactdClient sender =
        generation == LOAD_GENERATION ? loadClient : selectClient(records.getFirst());
    return sendWrite(sender, request.build(), records, generation, digests, scheduledNanos);
  }

  private CompletableFuture<Measurements.Write> sendWrite(
      FactdClient sender,
      WriteRequest request,
      List<Integer> records,
      long generation,
      IntToLongFunction digests,
      long scheduledNanos) {
    pendingCount.incrementAndGet();
    long sendNanos = System.nanoTime();
    long sequence;
    CompletableFuture<WriteResponse> call;
    // The history's sequence must be the order of the SDK calls.
    synchronized (selectClient(records.getFirst())) {
      sequence = lastSequence.incrementAndGet();
      call = sender.async().write(request);
    }
    return call.handle(
        (response, failure) -> {
          long endNanos = System.nanoTime();
          if (failure != null) {
            lastFailure = failure;
          }
          WriteOutcome outcome = Clients.classifyOutcome(response, failure);
          if (outcome == WriteOutcome.APPLIED) {
            run.getProbes().probeDependents(records.getFirst());
          }
          long revision =
              outcome == WriteOutcome.APPLIED ? Revisions.getEntryRevision(response) : 0;
          if (generation == LOAD_GENERATION && outcome == WriteOutcome.APPLIED) {
            run.getHistory()
                .append(
                    new Event.Load(
                        records.getFirst(),
                        records.size(),
                        CLIENT_ID,
                        sequence,
                        sendNanos,
                        endNanos,
                        revision));
          } else {
            for (int evidence : records) {
              run.getHistory()
                  .append(
                      new Event.Write(
                          evidence,
                          digests.applyAsLong(evidence),
                          CLIENT_ID,
                          sequence,
                          Event.ANY_NODE,
                          sendNanos,
                          endNanos,
                          outcome,
                          revision));
            }
          }
          if (lastRevision.getAndAccumulate(revision, Math::max) < revision) {
            run.getParticipants().announceRevision(revision);
          }
          pendingCount.decrementAndGet();
          return new Measurements.Write(
              records, generation, scheduledNanos, sendNanos, endNanos, revision);
        });
  }
}
