package dev.factd.bench.run;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.factd.bench.client.Clients;
import dev.factd.bench.graph.Family;
import dev.factd.bench.graph.Graph;
import dev.factd.bench.report.Measurements;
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
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sends all writes of a run through one SDK client, and records them in the history. Thread-safe.
 * Its futures complete on the SDK's I/O thread, also when the write failed.
 */
public final class EvidenceWriter implements AutoCloseable {
  private static final int CLIENT_ID = 0;
  private static final long LOAD_GENERATION = 0;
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
  private long lastSequence;

  EvidenceWriter(Run run) {
    this.run = run;
    graph = run.getGraph();
    client = FactdClient.connect(run.createClientOptions());
    loadClient = client.withTimeout(Clients.BULK_TIMEOUT);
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
    FactdClient sender = generation == LOAD_GENERATION ? loadClient : client;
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
    synchronized (this) {
      sequence = ++lastSequence;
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
