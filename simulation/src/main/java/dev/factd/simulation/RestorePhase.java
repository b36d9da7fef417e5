package dev.factd.simulation;

import static dev.factd.simulation.runtime.Invariant.CLUSTER_CONVERGES;
import static dev.factd.simulation.runtime.Invariant.RECOVERY_REUSES_NO_NUMBER;
import static dev.factd.simulation.runtime.Invariant.RULE_10_RETRY_APPLIES_ONCE;
import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;
import static dev.factd.simulation.runtime.Scheduler.SECOND;

import com.google.protobuf.ByteString;
import dev.factd.consensus.StateMachine;
import dev.factd.core.backup.InconsistentBackupException;
import dev.factd.core.node.Node;
import dev.factd.protocol.ChangeMembershipRequest;
import dev.factd.protocol.Topology;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteRequest;
import dev.factd.simulation.client.ClientTransport;
import dev.factd.simulation.client.Workload;
import dev.factd.simulation.cluster.SimulatedCluster;
import dev.factd.simulation.cluster.SimulatedNode;
import dev.factd.simulation.consensus.Snapshots;
import dev.factd.simulation.oracle.RecoveryChecker;
import dev.factd.simulation.runtime.Scheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;

/**
 * Backs up a converged cluster during writes, and later restores the backup on all members. A split
 * or a {@link RecoveryPhase} may precede the backup, or follow it. All of this may repeat.
 */
final class RestorePhase {
  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final ClientTransport transport;
  private final Convergence convergence;
  private final Workload workload;
  private final RecoveryLoad load;
  private final RecoveryChecker checker;

  RestorePhase(
      SimulatedCluster cluster,
      ClientTransport transport,
      Convergence convergence,
      Workload workload,
      RecoveryLoad load) {
    this.cluster = cluster;
    this.scheduler = cluster.getScheduler();
    this.transport = transport;
    this.convergence = convergence;
    this.workload = workload;
    this.load = load;
    this.checker = load.getChecker();
  }

  void run() {
    do {
      backUpAndRestore();
    } while (scheduler.drawBoolean(0.3));
  }

  private void backUpAndRestore() {
    drawRecoveryAndSplit();
    Backup backup = createBackup();
    convergence.waitForPlacement();
    drawRecoveryAndSplit();
    load.sendWritesFor(scheduler.drawLogUniform(20 * MILLISECOND, SECOND));
    restoreBackup(backup);
    load.runAndCheckHistory(this::convergeAfterRestore);
  }

  private void convergeAfterRestore() {
    load.startLookups();
    checkRetryIsRefused(load.getLastRequest());
    load.checkRecoveredEvidence();
    new Resynchronization(transport, convergence, workload).run();
    load.sendWritesFor(scheduler.drawBoolean(0.5) ? 0 : SECOND);
    load.stopLookups();
    convergence.waitForCalls();
    convergence.waitUntilReady();
    convergence.waitForPlacement();
    // Neither a restored commit nor one before the new subscription has a notice.
    convergence.waitForState(checker.getExpectedState(), List::of);
  }

  private void drawRecoveryAndSplit() {
    if (scheduler.drawBoolean(0.25)) {
      new RecoveryPhase(cluster, transport, convergence, workload, load).run();
    }
    if (scheduler.drawBoolean(0.25)) {
      load.sendMembershipChange(
          ChangeMembershipRequest.newBuilder()
              .setShardCount(convergence.fetchTopology().getShardsCount() + 1)
              .build());
    }
  }

  private Backup createBackup() {
    long endNanos = scheduler.getTimeNanos() + 90 * SECOND;
    // Writes between two captures leave dangling commits, and may let a sweep pass.
    for (long gapNanos = scheduler.drawLogUniform(MILLISECOND, 300 * MILLISECOND);
        ;
        gapNanos /= 2) {
      load.sendWritesFor(scheduler.drawLogUniform(MILLISECOND, 300 * MILLISECOND));
      checker.recordBackupStart();
      Optional<Backup> backup = tryBackup(gapNanos);
      if (backup.isPresent()) {
        return backup.get();
      }
      CLUSTER_CONVERGES.checkProgress(
          scheduler.getTimeNanos() < endNanos, () -> "no backup is consistent");
    }
  }

  private Optional<Backup> tryBackup(long gapNanos) {
    Topology topology = convergence.fetchTopology();
    List<ByteString> shardCaptures = new ArrayList<>();
    for (int index = 0; index < topology.getShardsCount(); index++) {
      int shard = index;
      Optional<ByteString> capture =
          captureGroup(
              topology.getShards(shard).getLeader(), node -> node.captureShardBackup(shard));
      if (capture.isEmpty()) {
        return Optional.empty();
      }
      shardCaptures.add(capture.get());
      load.sendWritesFor(gapNanos < MILLISECOND ? 0 : gapNanos);
    }
    return captureGroup(topology.getNodeId(), Node::captureRootBackup)
        .flatMap(rootCapture -> verifyCaptures(rootCapture, shardCaptures));
  }

  private Optional<Backup> verifyCaptures(ByteString rootCapture, List<ByteString> shardCaptures) {
    try {
      return Optional.of(new Backup(rootCapture, shardCaptures));
    } catch (InconsistentBackupException error) {
      scheduler.trace(error::getMessage);
      return Optional.empty();
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  private Optional<ByteString> captureGroup(
      int nodeId, Function<Node, CompletableFuture<StateMachine.Snapshot>> capturer) {
    SimulatedNode node = cluster.getNode(nodeId);
    CompletableFuture<StateMachine.Snapshot> capture =
        CompletableFuture.completedFuture(node.getApi())
            .thenComposeAsync(capturer, node.getConnectionLoop());
    scheduler.runUntil(capture::isDone, 5 * SECOND);
    return capture.state() == Future.State.SUCCESS
        ? Optional.of(Snapshots.writeSnapshot(capture.resultNow()))
        : Optional.empty();
  }

  private void restoreBackup(Backup backup) {
    workload.stopSubscribers();
    load.crashAllNodes();
    long baseVersion = cluster.getConsensus().beginLossOfEntries();
    scheduler.trace(() -> "restore with the base version " + baseVersion);
    RECOVERY_REUSES_NO_NUMBER.check(
        backup.getHighestVersion() < baseVersion,
        () ->
            "the backup has version "
                + backup.getHighestVersion()
                + ", and the clock is at "
                + baseVersion);
    checker.recordRestore(backup.getFactVersions());
    cluster.installRestoredDisks(backup.createDisks(cluster.getMemberIds(), baseVersion));
    for (int nodeId : cluster.getMemberIds()) {
      scheduler.runFor(scheduler.drawLogUniform(MILLISECOND, 500 * MILLISECOND));
      cluster.startNode(nodeId);
    }
  }

  private void checkRetryIsRefused(WriteRequest request) {
    transport.retryCall(
        api -> api.write(request),
        response ->
            RULE_10_RETRY_APPLIES_ONCE.check(
                response.getOutcome() == WriteOutcome.WRITE_OUTCOME_HISTORY_EXPIRED,
                () -> "after the restore, the retry of " + request + " got " + response));
    convergence.waitForCalls();
  }
}
