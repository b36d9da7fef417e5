package dev.factd.core.node;

import dev.factd.core.api.Environment;
import dev.factd.core.fact.FactStore;
import dev.factd.core.memory.MemoryAdmission;
import dev.factd.core.memory.MemoryLevel;
import dev.factd.core.memory.MemoryReports;
import dev.factd.core.placement.Layouts;
import dev.factd.core.placement.NodeHealth;
import dev.factd.core.shard.ShardReplica;
import dev.factd.core.table.MemorySize;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.core.wire.MemoryLimit;
import dev.factd.core.wire.MemoryReport;
import dev.factd.protocol.ShardMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.Set;

/**
 * Measures this node's memory for its heartbeats, compacts its tables, and keeps its admission
 * current. Runs on the node loop.
 */
final class MemoryReporter {
  // The records of one table that one heartbeat interval may visit.
  private static final int COMPACTION_STEP_SIZE = 49_152;
  // The growth of headers may take one part in this many of a limit, above the levels that
  // count expected bytes.
  private static final int ALLOWANCE_DIVISOR = 20;
  // Only a later garbage collection frees the memory that a compaction has released.
  private static final int COMPACTION_REPORT_COUNT = 100;

  final MemoryReports reports = new MemoryReports();
  final MemoryAdmission admission = new MemoryAdmission();
  private final Int2ObjectMap<MemoryForecast> forecasts = new Int2ObjectOpenHashMap<>();
  private final Member member;
  private final Environment environment;
  private final FailureDetector failureDetector;
  // The heartbeat intervals for which the reports still say that a compaction runs.
  private int compactingIntervalCount;
  private MemorySize replayExcess = MemorySize.ZERO;

  MemoryReporter(Member member, Environment environment, FailureDetector failureDetector) {
    this.member = member;
    this.environment = environment;
    this.failureDetector = failureDetector;
  }

  /** Call once in each heartbeat interval. */
  void tick() {
    compactingIntervalCount = Math.max(0, compactingIntervalCount - 1);
    boolean isTight = reports.isShortOffHeap(member.getConfig().nodeId());
    member.getEvidence().setTight(isTight);
    // The root's excess on the heap is mostly the parts of a stage, which the next stage replaces.
    replayExcess =
        MemorySize.ofOffHeap(member.root.getReplayMemory().sampleExcess().offHeapBytes());
    for (ShardReplica replica : member.shards.getReplicas()) {
      replayExcess = replayExcess.plus(replica.getReplayMemory().sampleExcess());
      if (replica.compact(COMPACTION_STEP_SIZE, isTight)) {
        compactingIntervalCount = COMPACTION_REPORT_COUNT;
      }
    }
    Set<Integer> nodeIds = Set.copyOf(Layouts.listNodeIds(member.getLayout()));
    reports.retainNodes(
        id -> nodeIds.contains(id) && failureDetector.getHealth(id) != NodeHealth.DEAD);
    admission.getBudgets().setNodeCount(nodeIds.size());
    admission.update(reports, member.shards.getReplicas().size());
    admission.setRowHeadroom(reports.getRowHeadroomBytes(member.getConfig().nodeId()));
    reports.updateSnapshotBudget(
        member.getConfig().nodeId(), member.getEvidence().getSnapshotBudget());
  }

  MemoryReport createReport() {
    MemorySize tableSize = member.getEvidence().getMemorySize();
    for (ShardReplica replica : member.shards.getReplicas()) {
      tableSize = tableSize.plus(replica.getMemorySize());
    }
    List<MemoryLimit> limits = environment.measureMemory(tableSize);
    MemoryReport.Builder report = MemoryReport.newBuilder();
    if (limits.isEmpty()) {
      return report.build();
    }
    ClusterLayout layout = member.getLayout();
    // New data must also fit beside the deleted records that a start would load.
    MemorySize expectedSize = replayExcess;
    // Records get longer headers at their first changes, and after a recovery.
    MemorySize headerSize = member.getEvidence().estimateFirstChanges();
    MemorySize stormSize = MemorySize.ZERO;
    long firstCommitBytes = 0;
    for (int shard = 0; shard < layout.getShardsCount(); shard++) {
      ShardReplica replica = member.shards.getReplica(shard);
      FactStore store = member.getLocalStore(shard);
      MemorySize shardSize = reports.getShardSize(shard);
      if (replica != null && store != null) {
        expectedSize = expectedSize.plus(store.estimateFirstCommits());
        firstCommitBytes += store.getReservedCommitBytes();
        getForecast(shard).refresh(store);
        headerSize = headerSize.plus(getForecast(shard).getEpochGrowth());
        stormSize =
            stormSize.plus(
                MemoryForecast.estimateStorm(store)
                    .minus(replica.getStaleMemorySize())
                    .getIncrease());
        if (replica.getLeadership() != null && shard < member.getShardCount()) {
          addShardSizes(report, shard, replica, store);
        }
      } else if (replica != null
          && shardSize != null
          && !layout.getShards(shard).getReplicasList().contains(member.getConfig().nodeId())) {
        expectedSize = expectedSize.plus(shardSize.minus(replica.getMemorySize()).getIncrease());
      }
    }
    // Growing values may use expected bytes, but not reserved ones.
    MemorySize firstCommitSize =
        MemorySize.ofOffHeap(
            Math.clamp(
                MemoryLevel.MAX_RESERVE_BYTES - stormSize.offHeapBytes(), 0, firstCommitBytes));
    expectedSize = expectedSize.minus(firstCommitSize).getIncrease();
    MemorySize reservedSize = stormSize.plus(firstCommitSize);
    for (MemoryLimit limit : limits) {
      report.addLimits(
          limit.toBuilder()
              .setIsCompacting(
                  compactingIntervalCount > 0 && limit.getKind() != MemoryLimit.Kind.KIND_HEAP)
              .setExpectedBytes(
                  MemoryLevel.selectBytes(expectedSize, limit.getKind())
                      + computeHeaderBytes(headerSize, limit))
              .setReservedBytes(MemoryLevel.selectBytes(reservedSize, limit.getKind())));
    }
    return report.build();
  }

  private MemoryForecast getForecast(int shard) {
    return forecasts.computeIfAbsent(shard, _ -> new MemoryForecast());
  }

  private static long computeHeaderBytes(MemorySize size, MemoryLimit limit) {
    return Math.max(
        0,
        MemoryLevel.selectBytes(size, limit.getKind()) - limit.getLimitBytes() / ALLOWANCE_DIVISOR);
  }

  private void addShardSizes(
      MemoryReport.Builder report, int shard, ShardReplica replica, FactStore store) {
    MemorySize size =
        replica
            .getMemorySize()
            .minus(replica.getStaleMemorySize())
            .plus(store.estimateFirstCommits());
    addShardSize(report, shard, size);
    ShardMap map = member.getShardMap();
    int child = map.shardCount();
    if (child < ShardMap.MAX_SHARD_COUNT && map.getParent(child) == shard) {
      addShardSize(
          report,
          child,
          getForecast(shard).estimateChild(store, size, map.withShardCount(child + 1)));
    }
  }

  private static void addShardSize(MemoryReport.Builder report, int shard, MemorySize size) {
    report
        .addShardSizesBuilder()
        .setShard(shard)
        .setHeapBytes(size.heapBytes())
        .setOffHeapBytes(size.offHeapBytes());
  }
}
