package dev.factd.server.metrics;

import dev.factd.protocol.FunctionStatus;
import dev.factd.protocol.LeaderStatus;
import java.util.List;
import java.util.Optional;

/** Why a shard has stale facts and commits none. The status command and the metrics both use it. */
public enum StallCause {
  OUTBOX_FULL("a subscription has filled the outbox"),
  LEASES_NOT_COMMITTED(
      "workers hold leases, but their functions are slow or hang, or their results are rejected"),
  NO_WORKER("no worker with the function's version reaches the shard's leader"),
  INPUT_UNDEFINED("an input fact has no definition"),
  INPUT_GUARDED("a guard keeps repairs from reading its evidence"),
  NO_LEASES("the facts wait for inputs from other shards, or no worker has a free slot");

  /** How long a lack of progress lasts before it is reported. */
  public static final long THRESHOLD_MILLIS = 10_000;

  private final String description;

  StallCause(String description) {
    this.description = description;
  }

  public String getDescription() {
    return description;
  }

  /** Returns nothing if the shard makes progress, or has only VALID and FAILED facts. */
  public static Optional<StallCause> findCause(LeaderStatus leader, boolean hasGuard) {
    List<FunctionStatus> overdue =
        leader.getFunctionsList().stream()
            .filter(function -> function.getStaleCount() > function.getFailedCount())
            .filter(function -> function.getOldestStaleMs() >= THRESHOLD_MILLIS)
            .toList();
    if (overdue.isEmpty() || leader.getLastCommitAgeMs() < THRESHOLD_MILLIS) {
      return Optional.empty();
    }
    if (!leader.getBlockingSubscription().isEmpty()) {
      return Optional.of(OUTBOX_FULL);
    }
    if (overdue.stream().anyMatch(function -> function.getWorkerCount() == 0)) {
      return Optional.of(NO_WORKER);
    }
    if (leader.getLeaseCount() > 0) {
      return Optional.of(LEASES_NOT_COMMITTED);
    }
    if (leader.getUndefinedInputCount() > 0) {
      return Optional.of(INPUT_UNDEFINED);
    }
    return Optional.of(hasGuard ? INPUT_GUARDED : NO_LEASES);
  }
}
