package dev.factd.simulation;

import dev.factd.simulation.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs a range of seeds in parallel. Each seed stays on one thread. */
@Command(
    name = "simulation/run",
    description = "Runs seeded simulations of whole clusters. Exits with 1 if a seed fails.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
public final class SimulationCommand implements Callable<Integer> {
  @Option(names = "--first-seed", description = "The first seed of the range.")
  private long firstSeed = 1;

  @Option(names = "--seed-count", description = "The number of seeds.")
  private int seedCount = 1;

  @Option(names = "--seed-step", description = "The distance between two seeds of the range.")
  private int seedStep = 1;

  @Option(names = "--threads", description = "The number of seeds that run at once.")
  private int threadCount = Math.min(8, Runtime.getRuntime().availableProcessors());

  @Option(names = "--max-failures", description = "Stops after this many failed seeds.")
  private int maxFailureCount = 1;

  @Option(
      names = "--failure-pattern",
      description = "Reports only the failures whose message contains this regular expression.")
  private Pattern failurePattern = Pattern.compile("");

  @Option(names = "--trace", description = "Prints events: ${COMPLETION-CANDIDATES}.")
  private Scheduler.TraceLevel traceLevel = Scheduler.TraceLevel.NONE;

  private final List<Simulation.Summary> summaries =
      Collections.synchronizedList(new ArrayList<>());
  private final AtomicInteger failureCount = new AtomicInteger();

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new SimulationCommand()).execute(arguments));
  }

  @Override
  public Integer call() {
    long startNanos = System.nanoTime();
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      for (int index = 0; index < seedCount; index++) {
        long seed = firstSeed + (long) index * seedStep;
        executor.execute(() -> runSeed(seed));
      }
    }
    System.out.printf(
        "%d seeds passed and %d failed in %d s: %d simulated s, %d events, %d faults, %d commits"
            + " (%d with an unread input), %d lookups, %d finished waits, %d listings,"
            + " %d acknowledged writes lost by recoveries and restores%n",
        summaries.size(),
        failureCount.get(),
        (System.nanoTime() - startNanos) / Scheduler.SECOND,
        sumValues(Simulation.Summary::simulatedNanos) / Scheduler.SECOND,
        sumValues(Simulation.Summary::eventCount),
        sumValues(Simulation.Summary::faultCount),
        sumValues(summary -> summary.coverage().commitCount()),
        sumValues(summary -> summary.coverage().ambiguousCommitCount()),
        sumValues(summary -> summary.coverage().lookupCount()),
        sumValues(summary -> summary.coverage().waitCount()),
        sumValues(summary -> summary.coverage().listingCount()),
        sumValues(Simulation.Summary::lostWriteCount));
    return summaries.size() == seedCount ? 0 : 1;
  }

  private void runSeed(long seed) {
    if (failureCount.get() >= maxFailureCount) {
      return;
    }
    try {
      summaries.add(Simulation.runSeed(seed, traceLevel));
    } catch (AssertionError failure) {
      if (!failurePattern.matcher(String.valueOf(failure.getMessage())).find()) {
        return;
      }
      failureCount.incrementAndGet();
      if (seedCount == 1) {
        failure.printStackTrace(System.out);
      } else {
        System.out.println(failure.getMessage());
      }
    }
  }

  private long sumValues(ToLongFunction<Simulation.Summary> field) {
    return summaries.stream().mapToLong(field).sum();
  }
}
