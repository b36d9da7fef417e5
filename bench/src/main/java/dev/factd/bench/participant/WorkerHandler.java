package dev.factd.bench.participant;

import com.google.protobuf.ByteString;
import dev.factd.bench.client.Clients;
import dev.factd.bench.control.Message;
import dev.factd.bench.graph.FactFunctionModel;
import dev.factd.bench.graph.Graph;
import dev.factd.bench.sample.AttemptSample;
import dev.factd.bench.sample.SampleWriter;
import dev.factd.bench.timing.Sleeps;
import dev.factd.bench.workload.Workload;
import dev.factd.checker.history.Event;
import dev.factd.checker.history.Event.AttemptOutcome;
import dev.factd.checker.history.HistoryWriter;
import dev.factd.protocol.Input;
import dev.factd.protocol.InputKey;
import dev.factd.worker.Attempt;
import dev.factd.worker.FactContext;
import dev.factd.worker.Worker;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * A worker process: one or more {@link Worker}s that share the process's slots. Functions run on
 * the slots' threads, and attempts are recorded on the SDK's I/O thread.
 */
final class WorkerHandler implements RoleHandler {
  private static final long FLUSH_INTERVAL_MILLIS = 50;

  /** What one run of a function read and computed. */
  private static final class Computation {
    final int fact;
    final List<Event.Input> inputs = new ArrayList<>();
    long digest;
    long sleepNanos;
    long knownRevision;

    Computation(int fact) {
      this.fact = fact;
    }
  }

  private final RoleContext context;
  private final Graph graph;
  private final Workload.Workers pool;
  private final HistoryWriter history;
  private final SampleWriter<AttemptSample> samples;
  private final ScheduledExecutorService flusher =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());
  private volatile boolean isMeasuring;
  private Map<String, Integer> functionVersions = Map.of();
  private final AtomicInteger breakCount = new AtomicInteger();
  private List<Worker> workers = List.of();

  WorkerHandler(RoleContext context) throws IOException {
    this.context = context;
    graph = context.graph();
    pool = context.configuration().workload().workers();
    history = context.createHistoryWriter("worker");
    samples = new SampleWriter<>(context.directory(), AttemptSample.FORMAT);
    var _ =
        flusher.scheduleWithFixedDelay(
            this::flushFiles, 0, FLUSH_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  @Override
  public long handleRequest(Message.Request request) {
    if (request instanceof Message.BreakFunctions(boolean isBeginning)) {
      // A restarted process may receive an end without its beginning.
      breakCount.updateAndGet(count -> isBeginning ? count + 1 : Math.max(0, count - 1));
      return 0;
    }
    Message.Settings settings = (Message.Settings) request;
    isMeasuring = settings.isMeasuring();
    if (workers.isEmpty() || !functionVersions.equals(settings.functionVersions())) {
      functionVersions = settings.functionVersions();
      stopWorkers();
      workers =
          IntStream.range(0, pool.countSdkWorkersPerProcess()).mapToObj(this::startWorker).toList();
    }
    return 0;
  }

  @Override
  public void close() throws IOException {
    stopWorkers();
    flusher.close();
    history.close();
    samples.close();
  }

  private void flushFiles() {
    history.flush();
    samples.flush();
  }

  private void stopWorkers() {
    workers.parallelStream().forEach(Worker::close);
  }

  private Worker startWorker(int index) {
    int slotCount = pool.computeSlotsPerProcess() / pool.countSdkWorkersPerProcess();
    var builder =
        Worker.builder(context.clientOptions())
            .name("bench-worker-" + context.getIndex() + "-" + index)
            .slots(slotCount)
            .leaseDuration(Duration.ofMillis(pool.leaseMillis()))
            .listener(this::recordAttempt);
    if (slotCount > 1) {
      // Many slots share their wake-ups. A single slot is cheaper on the SDK's platform thread.
      builder.threadFactory(Thread.ofVirtual().factory());
    }
    for (FactFunctionModel function : graph.getFunctions()) {
      String name = function.getFamily().name();
      int version = functionVersions.getOrDefault(name, 1);
      int rolloutCount = Collections.frequency(context.configuration().rolloutFunctions(), name);
      for (int offset = 0; offset <= rolloutCount; offset++) {
        builder.register(name, version + offset, fact -> computeValue(function, fact));
      }
    }
    builder.register(Workload.TRANSIENT_FUNCTION, 1, this::computeTransientValue);
    Worker started = builder.start();
    RoleContext.exitOnFailure(started.getTermination());
    return started;
  }

  private void throwIfBroken() {
    if (breakCount.get() > 0) {
      throw new IllegalStateException("Failure injected by break_workers");
    }
  }

  private ByteString computeTransientValue(FactContext factContext) {
    throwIfBroken();
    factContext.readFact(factContext.getParameters().toStringUtf8());
    return factContext.readEvidence(factContext.getKey()).orElse(ByteString.EMPTY);
  }

  private ByteString computeValue(FactFunctionModel function, FactContext factContext)
      throws InterruptedException {
    Computation computation = new Computation(function.getFamily().parseId(factContext.getKey()));
    factContext.setAttachment(computation);
    throwIfBroken();
    ByteString parameters = factContext.getParameters();
    long parameter = parameters.isEmpty() ? 0 : Long.parseLong(parameters.toStringUtf8());
    computation.digest =
        function.computeDigest(
            computation.fact,
            parameter,
            references -> readDigests(references, factContext, computation));
    if (isMeasuring) {
      long nominalNanos = function.computeSleepNanos(computation.fact);
      long startNanos = System.nanoTime();
      try {
        Sleeps.sleepUntil(startNanos + nominalNanos);
      } finally {
        computation.sleepNanos = System.nanoTime() - startNanos;
      }
    }
    if (ThreadLocalRandom.current().nextDouble() < function.getFailureFraction()) {
      throw new IllegalStateException("Failure injected by failure_fraction");
    }
    computation.knownRevision = context.knowledge().getRevision();
    return function.getFamily().encodeValue(computation.digest);
  }

  private long[] readDigests(int[] references, FactContext factContext, Computation computation) {
    List<InputKey> keys = new ArrayList<>(references.length);
    for (int reference : references) {
      keys.add(graph.getInputKey(reference));
    }
    List<Input> inputs = factContext.readInputs(keys);
    long[] digests = new long[references.length];
    for (int index = 0; index < references.length; index++) {
      int reference = references[index];
      Input input = inputs.get(index);
      digests[index] =
          graph.getInputFamily(reference).decodeDigest(input.getVersion(), input.getValue());
      computation.inputs.add(
          new Event.Input(
              reference < 0,
              reference < 0 ? ~reference : reference,
              input.getVersion(),
              digests[index]));
    }
    return digests;
  }

  private void recordAttempt(Attempt attempt) {
    if (!(attempt.attachment() instanceof Computation computation)) {
      return;
    }
    AttemptOutcome outcome = classifyOutcome(attempt);
    long endNanos = System.nanoTime();
    long returnNanos = attempt.computeEndNanos() == 0 ? endNanos : attempt.computeEndNanos();
    history.append(
        new Event.Attempt(
            computation.fact,
            new Event.Lease(
                context.getIndex(),
                attempt.nodeId(),
                attempt.term(),
                attempt.counter(),
                pool.leaseMillis(),
                attempt.receivedNanos()),
            computation.inputs,
            computation.digest,
            returnNanos,
            endNanos,
            outcome,
            attempt.version(),
            computation.knownRevision));
    if (isMeasuring) {
      samples.append(
          new AttemptSample(
              computation.fact,
              (short) context.getIndex(),
              outcome,
              (int) attempt.version(),
              computation.sleepNanos,
              context.knowledge().toCoordinatorNanos(returnNanos),
              context.knowledge().toCoordinatorNanos(endNanos)));
    }
  }

  private static AttemptOutcome classifyOutcome(Attempt attempt) {
    if (attempt.kind() != Attempt.Kind.COMMIT) {
      return AttemptOutcome.ABANDONED;
    }
    return Clients.toAttemptOutcome(attempt.outcome());
  }
}
