package dev.factd.core.api;

import dev.factd.consensus.ConsensusFactory;
import dev.factd.core.placement.FeatureLevel;
import dev.factd.core.table.MemorySize;
import dev.factd.core.wire.ClusterLayout;
import dev.factd.core.wire.CpuReport;
import dev.factd.core.wire.HealthReport;
import dev.factd.core.wire.MemoryLimit;
import dev.factd.core.wire.PeerMessage;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;

/** Everything outside the state machines of a node. The server and the simulation implement it. */
public interface Environment {
  int DEFAULT_RELAY_FANOUT = 12;

  /** Returns the loop that owns the evidence table, the barrier and request routing. */
  EventLoop getNodeLoop();

  /** Returns the loop that owns a shard's replica. Shards may share a loop. */
  EventLoop getShardLoop(int shard);

  ConsensusFactory getConsensusFactory();

  /**
   * Sends a message to another node's {@link NodeApi#receiveMessage}, from any thread, without
   * blocking. Messages may be lost, delayed, reordered or duplicated. Barrier messages ({@link
   * PeerMessage#hasSync}) must not queue behind the others.
   */
  void sendMessage(int nodeId, PeerMessage message);

  /** Permits a delay of later messages, other than barrier messages, in order to batch them. */
  default void setFlushInterval(long intervalNanos) {}

  /** Returns how long the node's threads have recently waited for a core after a wake-up. */
  default long measureWakeupDelayNanos() {
    return 0;
  }

  /**
   * Reports each new layout, on the node loop. The environment connects to its nodes, ignores its
   * former nodes and saves it in the background. If this node is a former one, it has stopped.
   */
  void updateLayout(ClusterLayout layout);

  /** Returns a layout that an earlier run reported, or the default instance. It may be old. */
  ClusterLayout getSavedLayout();

  /**
   * Returns whether the files of the root replica are intact, and have an entry. It blocks, and the
   * replica must not be open.
   */
  boolean hasRootLog();

  /** Returns the highest {@link FeatureLevel} of this build. */
  default int getMaxFeatureLevel() {
    return FeatureLevel.MAX_SUPPORTED;
  }

  /** Returns the nodes that were recently refused because they belong to an existing cluster. */
  default Set<Integer> listForeignNodeIds() {
    return Set.of();
  }

  /** Returns the nodes whose messages pass a third node, because the direct link is broken. */
  default List<Integer> listRelayedNodeIds() {
    return List.of();
  }

  /** Creates an empty log. A shard has two while it loads a snapshot. Any thread may call this. */
  NoticeLog createNoticeLog(int shard);

  /**
   * Returns a number that grows whenever this node learns that a process has been replaced. Replies
   * form a majority only if it is the same before the first and after the last. Any thread may call
   * this.
   */
  default long getFenceCount() {
    return 0;
  }

  /** Returns how long the oldest unfinished sync of a log has been running, or 0. */
  default long getSyncWaitNanos() {
    return 0;
  }

  /** Returns how long the oldest unfinished write or sync of any file has been running, or 0. */
  long getDiskWaitNanos();

  /**
   * Returns whether a replica has recently stepped down because its entries were lost, or most
   * links of this node lose large messages.
   */
  default boolean hasLostEntries() {
    return false;
  }

  /** Returns the share of the CPU time that other processes use, or 0 if cores are idle. */
  default int getCpuContentionPercent() {
    return 0;
  }

  /** Returns the recent load of this node's threads, and the CPU time that they are denied. */
  default CpuReport getCpuReport() {
    return CpuReport.getDefaultInstance();
  }

  /** Reports a decision of this root leader to move leaderships, with its inputs. */
  default void onLeaderPlan(String description) {}

  /** Reports that this node has become degraded, or has recovered. */
  default void onDegradationChange(HealthReport report) {}

  /** Returns the number of nodes that get barriers and root entries from one node. */
  default int getRelayFanout() {
    return DEFAULT_RELAY_FANOUT;
  }

  /** Returns the executor for work that has no shared state and may run on several cores. */
  default Executor getBackgroundExecutor() {
    return Runnable::run;
  }

  /** Returns a seed that differs between runs of the node. */
  long getRandomSeed();

  /**
   * Returns the recent use of each memory limit, without blocking. {@code tableSize} is the memory
   * of the node's tables. Runs on the node loop.
   */
  default List<MemoryLimit> measureMemory(MemorySize tableSize) {
    return List.of();
  }
}
