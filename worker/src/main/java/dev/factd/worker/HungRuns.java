package dev.factd.worker;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import dev.factd.protocol.Input;
import dev.factd.protocol.InputKey;
import dev.factd.protocol.Lease;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * The runs that have ignored the interrupt at their timeout, and are still running. A repetition of
 * one probably hangs too, and costs another thread, so it is refused for a time that doubles with
 * each. A run with other inputs or another definition is no repetition, until the key has many hung
 * runs. Thread-safe.
 */
final class HungRuns {
  static final long MIN_REFUSAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** From this count on, every run of a fact is a repetition, since it may hang for any inputs. */
  static final int MAX_DISTINCT_RUN_COUNT = 8;

  private static final int MAX_REFUSAL_SHIFT = 16;

  /** {@code readBatches} returns the new inputs of each of the run's reads, in their order. */
  record Run(Lease lease, Supplier<List<List<Input>>> readBatches, long hungNanos) {}

  private final ListMultimap<String, Run> runsByKey = ArrayListMultimap.create();
  private volatile int runCount;

  synchronized void addRun(Run run) {
    runsByKey.put(run.lease().getKey(), run);
    runCount = runsByKey.size();
  }

  synchronized void removeRun(Run run) {
    runsByKey.remove(run.lease().getKey(), run);
    runCount = runsByKey.size();
  }

  int getRunCount() {
    return runCount;
  }

  /** Returns {@code function}, or a wrapper that throws instead of repeating a hung run. */
  FactFunction guardFunction(FactFunction function, Lease lease, long nowNanos) {
    List<Run> runs = runCount == 0 ? List.of() : listRuns(lease);
    if (runs.isEmpty()) {
      return function;
    }
    return context -> computeUnlessRepeated(function, context, runs, nowNanos);
  }

  private synchronized List<Run> listRuns(Lease lease) {
    return runsByKey.get(lease.getKey()).stream()
        .filter(run -> run.lease().getFunctionIndex() == lease.getFunctionIndex())
        .filter(run -> run.lease().getParameters().equals(lease.getParameters()))
        .toList();
  }

  private static ByteString computeUnlessRepeated(
      FactFunction function, FactContext context, List<Run> runs, long nowNanos) throws Exception {
    List<Run> equalRuns = runs.stream().filter(run -> hasSameInputs(run, context)).toList();
    if (isRefused(equalRuns, 1, nowNanos) || isRefused(runs, MAX_DISTINCT_RUN_COUNT, nowNanos)) {
      throw new IllegalStateException(
          "an earlier run of key '"
              + context.getKey()
              + "' has exceeded its timeout and is still running");
    }
    return function.compute(context);
  }

  private static boolean isRefused(List<Run> runs, int minRunCount, long nowNanos) {
    return runs.size() >= minRunCount
        && nowNanos - runs.get(runs.size() - 1).hungNanos()
            < MIN_REFUSAL_NANOS << Math.min(runs.size() - minRunCount, MAX_REFUSAL_SHIFT);
  }

  /** Stops at the first difference, so it reads only what a deterministic function reads too. */
  private static boolean hasSameInputs(Run run, FactContext context) {
    for (List<Input> batch : run.readBatches().get()) {
      List<InputKey> keys =
          batch.stream()
              .map(
                  input ->
                      InputKey.newBuilder().setKind(input.getKind()).setKey(input.getKey()).build())
              .toList();
      if (!context.readInputs(keys).equals(batch)) {
        return false;
      }
    }
    return true;
  }
}
