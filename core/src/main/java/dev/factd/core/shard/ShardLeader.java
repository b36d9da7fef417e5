package dev.factd.core.shard;

import dev.factd.consensus.StateMachine;
import dev.factd.core.fact.FactStore;
import dev.factd.core.fact.RecordEncoder;
import dev.factd.core.fact.SplitState;
import dev.factd.core.inspect.FactInspector;
import dev.factd.core.inspect.FollowedRollouts;
import dev.factd.core.log.LeaderLog;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.log.TermLoop;
import dev.factd.core.lookup.LeaderLookups;
import dev.factd.core.memory.HeapBudgets;
import dev.factd.core.memory.MemoryAdmission;
import dev.factd.core.notice.NoticeDelivery;
import dev.factd.core.repair.RepairHost;
import dev.factd.core.repair.ShardRepairs;
import dev.factd.core.repair.input.InputCopies;
import dev.factd.core.repair.input.InputFetcher;
import dev.factd.core.repair.worker.WorkerSession;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.root.LeaderDirectory;
import dev.factd.core.wire.FunctionsReply;
import dev.factd.core.wire.PeerMessage;
import dev.factd.core.wire.RepairReport;
import dev.factd.core.wire.RolloutProgress;
import dev.factd.core.wire.RolloutQuery;
import dev.factd.core.wire.ShardMessage;
import dev.factd.protocol.LeaderStatus;
import dev.factd.protocol.ShardMap;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * One term of a shard's leadership. It connects the log, the repairs, the lookups and the notices.
 * Their state is in memory only, and they all run on the shard loop.
 */
public final class ShardLeader implements LeaderLog.Listener {
  final int shard;

  /** The public term, which is in fencing tokens. See {@link SplitState#termOffset}. */
  final long term;

  final FactStore store;
  final LeaderLog log;
  final ShardRepairs repairs;
  final LeaderLookups lookups;
  final NoticeDelivery delivery;
  final FactInspector inspector;
  private final FollowedRollouts rollouts;
  final RequestServer requests;
  final ShardHandoff handoff;
  final ShardReplica replica;
  private final TermLoop loop;
  private final LeaderTicks ticks;
  private ShardMap shardMap;

  ShardLeader(ShardReplica replica, FactStore store, long raftTerm, long randomSeed) {
    this.replica = replica;
    this.shard = replica.shard;
    this.term = raftTerm + store.getSplitState().termOffset();
    this.store = store;
    shardMap = findNewestShardMap();
    ShardHost host = replica.host;
    EvidenceTable evidence = host.getEvidence();
    RepairHost repairHost = new NodeServices();
    loop = new TermLoop(replica.loop);
    ticks = new LeaderTicks(loop, this::tick);
    log =
        new LeaderLog(
            shard,
            raftTerm,
            loop,
            store,
            payload -> replica.getGroup().append(raftTerm, payload),
            this);
    RecordEncoder encoder =
        new RecordEncoder(store.getDictionary(), word -> log.openEntry().addWord(word));
    LeaderTerm leaderTerm =
        new LeaderTerm(
            shard,
            term,
            loop,
            evidence,
            store,
            replica.getIndex(),
            log,
            encoder,
            new SplittableRandom(randomSeed + term));
    repairs = new ShardRepairs(leaderTerm, repairHost, host.getCrashBackoff());
    EngineView view = new EngineView(this);
    lookups = new LeaderLookups(replica.loop, store, view);
    delivery =
        new NoticeDelivery(
            shard,
            loop,
            log,
            store.getOutbox(),
            host.getConfig().outboxQuotaBytes(),
            host.getConsumers(),
            () -> host.getBarrier().getPacing().getFlushIntervalNanos(),
            repairHost,
            getBudgets());
    inspector =
        new FactInspector(
            shard, loop, evidence, store, log, view, host.getExplanationExecutor(), getBudgets());
    rollouts = new FollowedRollouts(leaderTerm, view);
    requests = new RequestServer(this, loop);
    handoff = new ShardHandoff(leaderTerm, host, replica::stopRole);
  }

  RolloutProgress describeRollout(RolloutQuery query) {
    return rollouts.addEffects(query, shardMap, repairs.describeRollout(query));
  }

  /** Gives the repairs what they need from the node and from the other parts of this leader. */
  private final class NodeServices implements RepairHost {
    @Override
    public ShardMap getShardMap() {
      return shardMap;
    }

    @Override
    public int getShardCount() {
      return shardMap.shardCount();
    }

    @Override
    public @Nullable FactStore getLocalStore(int otherShard) {
      return replica.host.getLocalStore(otherShard);
    }

    @Override
    public int getFeatureLevel() {
      return replica.host.getFeatureLevel();
    }

    @Override
    public InputCopies getInputCopies() {
      return replica.host.getInputCopies();
    }

    @Override
    public @Nullable InputFetcher getInputFetcher() {
      return replica.host.getInputFetcher();
    }

    @Override
    public void sendShardMessage(ShardMessage message) {
      replica.host.sendToLeader(
          LeaderDirectory.getGroupId(message.getTargetShard()),
          PeerMessage.newBuilder().setShardMessage(message).build());
    }

    @Override
    public void sendRepairReport(RepairReport report) {
      replica.host.sendToLeader(
          LeaderDirectory.ROOT_GROUP, PeerMessage.newBuilder().setRepairReport(report).build());
    }

    @Override
    public void confirmLeadership(Runnable onConfirmed, Runnable onRefused) {
      replica.runAsConfirmedLeader(_ -> onConfirmed.run(), _ -> onRefused.run());
    }

    @Override
    public long getSweepIntervalMillis() {
      return replica.host.getConfig().sweepIntervalMillis();
    }

    @Override
    public MemoryAdmission getMemoryAdmission() {
      return replica.host.getMemoryAdmission();
    }

    @Override
    public int getReadCount(long factHash) {
      return lookups.getReadCount(factHash);
    }

    @Override
    public boolean isOutboxFull() {
      return delivery.isOutboxFull();
    }
  }

  void start() {
    replica.host.getWorkerSessions().forEach(repairs::addWorker);
    delivery.start();
    repairs.startScan();
    recordRequest();
    awaitFirstBarrier();
  }

  private void awaitFirstBarrier() {
    replica.runAsConfirmedLeader(
        _ -> repairs.getDefinitions().onBarrier(),
        _ -> loop.schedule(LeaderTicks.INTERVAL_NANOS, this::awaitFirstBarrier));
  }

  HeapBudgets getBudgets() {
    return replica.host.getMemoryAdmission().getBudgets();
  }

  void stop() {
    loop.stop();
    log.stop();
    lookups.stop();
    inspector.stop();
    repairs.stop();
    store.getSegments().clearPending();
  }

  /** The shard learns of its own splits before the layout does. */
  private ShardMap findNewestShardMap() {
    ShardMap layoutMap = replica.host.getShardMap();
    ShardMap ownMap = store.getSplitState().map();
    return ownMap.shardCount() > layoutMap.shardCount() ? ownMap : layoutMap;
  }

  /** Call it before each task that another loop has sent. */
  void recordRequest() {
    if (ticks.recordRequest()) {
      updateShardMap();
    }
  }

  private void updateShardMap() {
    ShardMap newestMap = findNewestShardMap();
    if (!newestMap.equals(shardMap)) {
      shardMap = newestMap;
      repairs.onShardMapChange();
    }
  }

  /** Returns whether the leader has work that further ticks advance. */
  private boolean tick() {
    updateShardMap();
    handoff.tick();
    long now = loop.getNanoTime();
    repairs.tick(now);
    lookups.tick(now);
    delivery.tick(now);
    return repairs.getStaleCount() > 0
        || repairs.getFinder().isScanning()
        || log.getUnappliedBytes() > 0
        || store.getOutbox().getByteCount() > 0
        || handoff.hasWork();
  }

  @Override
  public boolean isAwaited(long hash) {
    return lookups.hasWaiters(hash) || repairs.isWriteUrgent(hash);
  }

  @Override
  public void onFactApplied(long hash) {
    repairs.onFactApplied(hash);
    lookups.onFactChange(hash);
  }

  @Override
  public void onEntryApplied() {
    delivery.onEntryApplied();
  }

  @Override
  public long getMaxBytesInFlight() {
    return replica.host.getMemoryAdmission().getMaxLogBytes();
  }

  @Override
  public int getMaxEntryBytes() {
    return replica.host.getMemoryAdmission().getBudgets().getMaxEntryBytes();
  }

  @Override
  public long getBatchIntervalNanos() {
    return replica.host.getBarrier().getPacing().getBatchIntervalNanos();
  }

  public ShardRepairs getRepairs() {
    return repairs;
  }

  public LeaderLookups getLookups() {
    return lookups;
  }

  public NoticeDelivery getDelivery() {
    return delivery;
  }

  /** Call through {@link ShardReplica#runAsConfirmedLeader}. */
  public StateMachine.Snapshot captureBackup() {
    return store.captureBackup();
  }

  LeaderStatus getStatus() {
    LeaderStatus.Builder status =
        LeaderStatus.newBuilder().setWaitingLookupCount(lookups.countWaiters());
    repairs.fillStatus(status);
    delivery.fillStatus(status);
    return status.build();
  }

  FunctionsReply describeFunctions(boolean listsWorkers) {
    FunctionsReply.Builder reply =
        FunctionsReply.newBuilder().addAllFunctions(repairs.listFunctionsWithStaleFacts());
    if (listsWorkers) {
      int nodeId = replica.host.getConfig().nodeId();
      for (WorkerSession session : replica.host.getWorkerSessions()) {
        reply.addWorkers(session.describeWorker(loop.getNanoTime()).addNodeIds(nodeId));
      }
    }
    return reply.build();
  }
}
