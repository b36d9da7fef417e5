package dev.factd.consensus.replica;

import dev.factd.consensus.CommittedMembers;
import dev.factd.consensus.LogPosition;
import dev.factd.consensus.Quorum;
import dev.factd.consensus.RecoveryEpoch;
import dev.factd.consensus.raft.RaftConfig;
import dev.factd.consensus.raft.RaftMessage;
import dev.factd.consensus.raft.TestDisk;
import dev.factd.consensus.rejoin.PositionQuery;
import dev.factd.consensus.rejoin.PositionReply;
import dev.factd.consensus.rejoin.RecoveryOverride;
import java.util.ArrayDeque;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** One run of a node, from its start to its crash: the loop and the network of a replica. */
final class NodeProcess implements ReplicaLoop, ReplicaNetwork {
  final int nodeId;
  final ScheduledGroup group;
  final TestDisk disk;
  final RecoveryOverride override;
  final CheckingStateMachine stateMachine;
  final Replica replica;
  int maxDiskMillis = 5;
  boolean isCrashed;
  boolean isPaused;
  boolean isLoadingSnapshot;

  private final ArrayDeque<Runnable> readyTasks = new ArrayDeque<>();
  private final ArrayDeque<Runnable> iterationEndTasks = new ArrayDeque<>();
  private boolean isIterationScheduled;

  NodeProcess(
      ScheduledGroup group,
      int nodeId,
      TestDisk disk,
      CommittedMembers knownMembers,
      RecoveryOverride override) {
    this.group = group;
    this.nodeId = nodeId;
    this.disk = disk;
    this.override = override;
    stateMachine = new CheckingStateMachine(this, group.history);
    replica =
        new Replica(
            new ReplicaHost(this, this, new MemoryStorage(this, disk), _ -> {}, Runnable::run),
            stateMachine);
    int batchBytes = 100 << group.random.nextInt(5);
    RaftConfig config =
        RaftConfig.createDefault(
            0, nodeId, 0, group.random.nextLong(), group.random.nextBoolean(), batchBytes);
    ReplicaOptions options =
        new ReplicaOptions(config, knownMembers, override, false, 500 << group.random.nextInt(8));
    execute(() -> replica.start(options, disk.recoverState()));
  }

  void runAfterDiskDelay(Runnable task) {
    schedule(group.scheduler.drawNanos(maxDiskMillis), task);
  }

  void runAfterSnapshotDelay(Runnable task) {
    schedule(group.scheduler.drawNanos(group.maxSnapshotMillis), task);
  }

  @Override
  public void execute(Runnable task) {
    readyTasks.add(task);
    scheduleIteration();
  }

  @Override
  public void executeAtIterationEnd(Runnable task) {
    iterationEndTasks.add(task);
    scheduleIteration();
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    group.scheduler.scheduleTask(delayNanos, () -> execute(task));
  }

  @Override
  public long getNanoTime() {
    return group.scheduler.getNanos();
  }

  private void scheduleIteration() {
    if (!isIterationScheduled && !isCrashed) {
      isIterationScheduled = true;
      group.scheduler.scheduleTask(
          isPaused ? TimeUnit.MILLISECONDS.toNanos(50) : group.scheduler.drawNanos(3),
          this::runIteration);
    }
  }

  private void runIteration() {
    isIterationScheduled = false;
    if (isPaused || isCrashed) {
      scheduleIteration();
      return;
    }
    runTasks(readyTasks);
    runTasks(iterationEndTasks);
    group.history.checkQuorums(group.listRunningProcesses());
  }

  private static void runTasks(ArrayDeque<Runnable> tasks) {
    for (int count = tasks.size(); count > 0; count--) {
      tasks.remove().run();
    }
  }

  @Override
  public void sendMessage(int receiverId, RaftMessage message) {
    if (message instanceof RaftMessage.AppendReply reply && reply.isAccepted()) {
      checkPublishedQuorum();
    }
    group.sendMessage(nodeId, receiverId, receiver -> receiver.receiveMessage(nodeId, message));
  }

  /** Another thread may answer a barrier as soon as an acknowledgement has left. */
  private void checkPublishedQuorum() {
    Quorum quorum = replica.getQuorum();
    // No replica answers before its epoch, so the quorum may lack forced members until then.
    LogPosition applied = new LogPosition(replica.findCore().getTerm(), replica.getAppliedIndex());
    if (!quorum.equals(Quorum.UNKNOWN) && !RecoveryEpoch.isDue(applied)) {
      History.checkInvariant(!isLoadingSnapshot, "the quorum is unknown while a snapshot loads");
      History.checkInvariant(
          quorum.equals(replica.findCore().getQuorum(replica.getAppliedIndex())),
          "the quorum has the configurations from the applied one to the end of the log");
    }
  }

  @Override
  public void sendQuery(int receiverId, PositionQuery query) {
    group.sendMessage(nodeId, receiverId, receiver -> receiver.receiveQuery(nodeId, query));
  }

  @Override
  public void sendReply(int receiverId, PositionReply reply) {
    group.sendMessage(nodeId, receiverId, receiver -> receiver.receiveReply(nodeId, reply));
  }

  @Override
  public long getRoundTripNanos(Set<Integer> nodeIds) {
    return 0;
  }

  @Override
  public boolean isIncarnationStoredBy(int peerId) {
    return true;
  }

  @Override
  public long getFenceCount() {
    return 0;
  }

  @Override
  public void finalizeIncarnation() {}

  @Override
  public String toString() {
    var core = replica.findCore();
    return "\nnode "
        + nodeId
        + (isCrashed ? " (crashed)" : "")
        + " has applied "
        + replica.getAppliedIndex()
        + " of "
        + (core == null ? null : core.readState())
        + " "
        + replica.describeRecovery();
  }
}
