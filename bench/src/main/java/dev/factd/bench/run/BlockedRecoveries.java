package dev.factd.bench.run;

import dev.factd.checker.history.Event;
import dev.factd.checker.history.Event.Fault;
import dev.factd.checker.history.Event.FaultKind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Derives the windows in which P6 forbids every answer from the windows of other faults. */
final class BlockedRecoveries {
  private static final long MIN_DEMOTION_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long MAX_PROMOTION_NANOS = TimeUnit.SECONDS.toNanos(60);

  private BlockedRecoveries() {}

  /**
   * A voter that has lost its disk cannot catch up while the other available voters are no
   * majority.
   *
   * @param outages windows throughout which a node was unavailable
   */
  static List<Fault> listWindows(Collection<Fault> outages, List<Integer> voters) {
    List<Fault> voterOutages =
        outages.stream().filter(outage -> voters.contains(outage.target())).toList();
    int blockingCount = (voters.size() - 1) / 2;
    List<Fault> windows = new ArrayList<>();
    for (Fault loss : voterOutages) {
      if (loss.kind() == FaultKind.DISK_LOSS
          && blockingCount > 0
          && voterOutages.stream().noneMatch(other -> mayBeDemoted(other, loss.startNanos()))) {
        long restartNanos = loss.endNanos();
        Map<Integer, Long> endNanosByNode = new HashMap<>();
        for (Fault other : voterOutages) {
          if (other.target() != loss.target()
              && other.startNanos() < restartNanos
              && restartNanos < other.endNanos()) {
            endNanosByNode.merge(other.target(), other.endNanos(), Math::max);
          }
        }
        endNanosByNode.values().stream()
            .sorted(Comparator.reverseOrder())
            .skip(blockingCount - 1)
            .findFirst()
            .ifPresent(
                endNanos ->
                    windows.add(
                        new Fault(
                            FaultKind.RECOVERY_BLOCKED, Event.ANY_NODE, restartNanos, endNanos)));
      }
    }
    return windows;
  }

  /** A voter is demoted during a long outage, and promoted some time after it. */
  private static boolean mayBeDemoted(Fault outage, long nanos) {
    return nanos - outage.startNanos() > MIN_DEMOTION_NANOS
        && nanos - outage.endNanos() < MAX_PROMOTION_NANOS;
  }
}
