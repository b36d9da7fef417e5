package dev.factd.bench.verify;

import dev.factd.bench.run.Run;
import dev.factd.launcher.LocalNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/** The last phase of a run: one fault at a time stays in effect until a storm has been repaired. */
final class LastingFaults {
  /** The faults that leave a majority of every group, and some workers, in service. */
  static final List<FaultType> TYPES =
      List.of(
          FaultType.KILL_NODE,
          FaultType.PAUSE_NODE,
          FaultType.PARTITION,
          FaultType.ONE_WAY_PARTITION,
          FaultType.CUT_LINK,
          FaultType.ISOLATE_WORKERS,
          FaultType.SLOW_NODE,
          FaultType.BREAK_WORKERS);

  private static final int RUN_SECONDS_PER_FAULT = 20;

  private LastingFaults() {}

  /** Requires a ready cluster. Returns the types that it drew from {@code allowedTypes}. */
  static List<FaultType> injectFaults(Run run, List<FaultType> allowedTypes)
      throws IOException, InterruptedException {
    SplittableRandom random = new SplittableRandom(run.getGraph().deriveSeed("lasting faults"));
    List<FaultType> candidates = new ArrayList<>(TYPES);
    candidates.retainAll(allowedTypes);
    Collections.shuffle(candidates, random);
    int count =
        Math.min(
            candidates.size(), (int) run.getWorkload().durationSeconds() / RUN_SECONDS_PER_FAULT);
    List<FaultType> injected = new ArrayList<>();
    while (injected.size() < count && run.getMeasurements().timeouts.isEmpty()) {
      injected.add(candidates.removeLast());
      List<LocalNode> nodes = run.getCluster().getMemberNodes();
      new FaultInjector(run, injected.getLast(), random.split())
          .injectTolerableFault(
              nodes.get(random.nextInt(nodes.size())),
              new RepairWait(run, "during " + injected.getLast()));
    }
    return injected;
  }
}
