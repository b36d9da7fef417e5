package dev.factd.core.shard;

import dev.factd.core.api.NodeConfig;
import dev.factd.core.api.NoticeLog;
import dev.factd.core.fact.FactStore;
import dev.factd.core.index.ChangeQueue;
import dev.factd.core.memory.MemoryAdmission;
import dev.factd.core.notice.ConsumerRegistry;
import dev.factd.core.repair.input.InputCopies;
import dev.factd.core.repair.input.InputFetcher;
import dev.factd.core.repair.worker.CrashBackoff;
import dev.factd.core.repair.worker.WorkerSession;
import dev.factd.core.root.Barrier;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.wire.PeerMessage;
import dev.factd.core.wire.ShardReply;
import dev.factd.core.wire.ShardRequest;
import dev.factd.protocol.ShardMap;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** What a shard replica needs from its node. Any thread may call it. */
public interface ShardHost {
  NodeConfig getConfig();

  EvidenceTable getEvidence();

  ChangeQueue getChanges();

  Barrier getBarrier();

  ShardMap getShardMap();

  /** Like {@link #getShardMap}, but includes a pending shard. */
  ShardMap getPlannedShardMap();

  /** Returns whether the leader of {@code shard} reports that it has all facts of its split. */
  boolean hasImported(int shard);

  /** Returns whether {@code shard} may start without the facts that its parent has deleted. */
  boolean isLossAccepted(int shard);

  /** See {@code ClusterLayout.term_floors}. Returns 0 if the shard has none. */
  long getTermFloor(int shard);

  /** Sends a request to the leader of another shard, and repeats it until a timeout. */
  CompletableFuture<ShardReply> callShard(int shard, ShardRequest.Builder request);

  /** Returns this node's replica of a shard, if it has one that has caught up. */
  @Nullable FactStore getLocalStore(int shard);

  /** Drops the message if the group has no known leader. */
  void sendToLeader(int groupId, PeerMessage message);

  Collection<WorkerSession> getWorkerSessions();

  CrashBackoff getCrashBackoff();

  /** Returns the cluster's {@link dev.factd.core.placement.FeatureLevel}. */
  int getFeatureLevel();

  /** Returns the executor that builds the node's large explanations, one at a time. */
  Executor getExplanationExecutor();

  InputCopies getInputCopies();

  /** Returns null below {@link InputFetcher#FEATURE_LEVEL}. */
  @Nullable InputFetcher getInputFetcher();

  ConsumerRegistry getConsumers();

  NoticeLog createNoticeLog(int shard);

  /** A replica has gained or lost its leadership. */
  void announceLeadership();

  MemoryAdmission getMemoryAdmission();

  /** Whether a replica of this node {@link ShardReplica#isBusyLeader is a busy leader}. */
  boolean hasBusyLeader();
}
