package dev.factd.core.memory;

import dev.factd.core.table.MemorySize;
import dev.factd.core.wire.MemoryLimit;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/** Decides, for one planning pass, which nodes have the memory for a new replica of a shard. */
public final class ReplicaAdmission {
  private final MemoryReports reports;
  private boolean hasRefused;
  private String lastRefusal = "";
  private String waitDescription = "";

  public ReplicaAdmission(MemoryReports reports) {
    this.reports = reports;
  }

  /** Returns an instance that admits every replica. */
  public static ReplicaAdmission createUnlimited() {
    return new ReplicaAdmission(new MemoryReports());
  }

  /** {@code incomingShards} are the other shards that the node is copying. */
  public boolean admitsReplica(
      int shard, int nodeId, List<Integer> incomingShards, MemoryLevel level) {
    MemorySize shardSize = reports.getShardSize(shard);
    MemorySize addedSize = Objects.requireNonNullElse(shardSize, MemorySize.ZERO);
    for (int other : incomingShards) {
      addedSize =
          addedSize.plus(Objects.requireNonNullElse(reports.getShardSize(other), MemorySize.ZERO));
    }
    for (MemoryLimit limit : reports.getLimits(nodeId)) {
      if (shardSize == null) {
        hasRefused = true;
        return false;
      }
      if (MemoryLevel.selectBytes(addedSize, limit.getKind()) >= level.getHeadroomBytes(limit)) {
        hasRefused = true;
        // A node that is copying other shards may have capacity once their sizes are measured.
        if (incomingShards.isEmpty()) {
          lastRefusal =
              String.format(
                  Locale.ROOT,
                  "Shard %d waits for memory: with its replica of %d MiB, node %d would need %s",
                  shard,
                  Math.ceilDiv(shardSize.getTotalBytes(), 1 << 20),
                  nodeId,
                  level.describeExcess(limit));
        }
        return false;
      }
    }
    return true;
  }

  /** Starts the search for a replica that a shard needs, unlike one that only balances nodes. */
  public void startSearch() {
    lastRefusal = "";
  }

  public void recordFailedSearch() {
    if (waitDescription.isEmpty()) {
      waitDescription = lastRefusal;
    }
  }

  /** Whether more memory might change the plan. */
  public boolean hasRefused() {
    return hasRefused;
  }

  /** Describes the first needed replica for which no node had the memory, or is empty. */
  public String describeWait() {
    return waitDescription;
  }
}
