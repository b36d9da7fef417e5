package dev.factd.simulation.bench;

import static dev.factd.simulation.runtime.Scheduler.MICROSECOND;

import dev.factd.bench.client.Clients;
import dev.factd.bench.graph.FactFunctionModel;
import dev.factd.bench.graph.Graph;
import dev.factd.bench.sample.AttemptSample;
import dev.factd.checker.history.Event.AttemptOutcome;
import dev.factd.protocol.Input;
import dev.factd.protocol.InputKey;
import dev.factd.protocol.KeyKind;
import dev.factd.protocol.Lease;
import dev.factd.protocol.LeaseBatch;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.ReadRequest;
import dev.factd.protocol.Result;
import dev.factd.protocol.ResultKind;
import dev.factd.simulation.client.Job;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The workload's function under one lease: its inputs, its sleep, its result and its sample. */
final class FunctionRun {
  final Job.Id id;
  final Lease lease;
  private final VirtualRun run;
  private final Graph graph;
  private final int fact;
  private final FactFunctionModel function;
  private final List<Input> inputs = new ArrayList<>();
  private final Int2IntOpenHashMap indexesByReference;
  private final BitSet unreadIndexes = new BitSet();
  private final Set<InputKey> missingKeys = new LinkedHashSet<>();
  private long digest;
  private long sleepNanos;
  private long returnNanos;
  private boolean hasSentCommit;

  FunctionRun(VirtualRun run, LeaseBatch batch, Lease lease) {
    this.run = run;
    this.lease = lease;
    id = new Job.Id(batch.getShard(), batch.getTerm(), lease.getCounter());
    graph = run.getGraph();
    fact = graph.parseId(lease.getKey());
    function = graph.getFunction(fact);
    indexesByReference = new Int2IntOpenHashMap(lease.getInputsCount());
    addInputs(lease.getInputsList());
    run.counters.leases.add(1);
  }

  void addInputs(List<Input> newInputs) {
    for (Input input : newInputs) {
      int inputId = graph.parseId(input.getKey());
      indexesByReference.putIfAbsent(
          input.getKind() == KeyKind.KEY_KIND_FACT ? ~inputId : inputId, inputs.size());
      unreadIndexes.set(inputs.size());
      inputs.add(input);
    }
  }

  /** Runs the function up to its sleep. Returns the read that it needs first, or null. */
  @Nullable ReadRequest readInputs() {
    missingKeys.clear();
    digest = function.computeDigest(fact, 0, this::readDigests);
    if (missingKeys.isEmpty()) {
      return null;
    }
    run.counters.inputReads.add(1);
    ReadRequest.Builder read =
        ReadRequest.newBuilder()
            .setShard(id.shard())
            .setTerm(id.term())
            .setCounter(id.counter())
            .addAllKeys(missingKeys);
    unreadIndexes.stream().forEach(read::addUnreadIndexes);
    return read.build();
  }

  /** Starts the function's sleep, and returns its duration. */
  long startSleep() {
    sleepNanos = run.isMeasuring() ? function.computeSleepNanos(fact) : 0;
    returnNanos = run.scheduler.getTimeNanos() + sleepNanos;
    run.counters.functionRuns.add(1);
    run.counters.busySlotNanos.addDuration(sleepNanos);
    return sleepNanos;
  }

  /** Returns the commit, or a failure for the family's {@code failure_fraction} of runs. */
  Result createResult() {
    hasSentCommit = !run.scheduler.drawBoolean(function.getFailureFraction());
    Result.Builder result =
        hasSentCommit
            ? createBuilder(ResultKind.RESULT_KIND_COMMIT)
                .setValue(function.getFamily().encodeValue(digest))
            : createBuilder(ResultKind.RESULT_KIND_FAIL)
                .setFailureMessage("injected by failure_fraction");
    unreadIndexes.stream().forEach(result::addUnreadIndexes);
    return result.setComputeMicros(sleepNanos / MICROSECOND).build();
  }

  Result createRelease() {
    return createBuilder(ResultKind.RESULT_KIND_RELEASE).build();
  }

  void recordOutcome(Outcome outcome, long version) {
    boolean isAccepted = hasSentCommit && outcome == Outcome.OUTCOME_ACCEPTED;
    if (isAccepted) {
      run.recordCommit(fact, version);
    }
    if (run.isMeasuring() && returnNanos > 0) {
      AttemptOutcome verdict =
          hasSentCommit ? Clients.toAttemptOutcome(outcome) : AttemptOutcome.ABANDONED;
      run.attempts.append(
          new AttemptSample(
              fact,
              (short) 0,
              verdict,
              (int) version,
              sleepNanos,
              returnNanos,
              run.scheduler.getTimeNanos()));
    }
  }

  private Result.Builder createBuilder(ResultKind kind) {
    return Result.newBuilder().setCounter(id.counter()).setFactId(lease.getFactId()).setKind(kind);
  }

  private long[] readDigests(int[] references) {
    long[] digests = new long[references.length];
    // A real function stops at the first read that lacks an input.
    if (!missingKeys.isEmpty()) {
      return digests;
    }
    for (int offset = 0; offset < references.length; offset++) {
      int index = indexesByReference.getOrDefault(references[offset], -1);
      if (index < 0) {
        missingKeys.add(graph.getInputKey(references[offset]));
      } else {
        unreadIndexes.clear(index);
        Input input = inputs.get(index);
        digests[offset] =
            graph
                .getInputFamily(references[offset])
                .decodeDigest(input.getVersion(), input.getValue());
      }
    }
    return digests;
  }
}
