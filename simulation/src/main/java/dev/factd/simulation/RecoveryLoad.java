package dev.factd.simulation;

import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;
import static dev.factd.simulation.runtime.Scheduler.SECOND;

import dev.factd.protocol.Change;
import dev.factd.protocol.ChangeMembershipRequest;
import dev.factd.protocol.GetRequest;
import dev.factd.protocol.GetResponse;
import dev.factd.protocol.LookupRequest;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import dev.factd.simulation.client.ClientTransport;
import dev.factd.simulation.client.Writer;
import dev.factd.simulation.cluster.SimulatedCluster;
import dev.factd.simulation.model.Catalog;
import dev.factd.simulation.model.RandomGraph;
import dev.factd.simulation.oracle.RecoveryChecker;
import dev.factd.simulation.runtime.Invariant;
import dev.factd.simulation.runtime.Scheduler;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** The writer and the reader of recoveries and restores, as {@link RecoveryChecker} needs them. */
final class RecoveryLoad {
  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final ClientTransport transport;
  private final Convergence convergence;
  private final RandomGraph graph;
  private final RecoveryChecker checker;
  private final Writer writer;
  private int writeCount;
  private int lostWriteCount;
  private boolean isReading;
  private boolean areSurvivingWritesKnown;
  private WriteRequest lastRequest = WriteRequest.getDefaultInstance();

  RecoveryLoad(
      SimulatedCluster cluster,
      ClientTransport transport,
      Convergence convergence,
      Catalog catalog,
      RandomGraph graph) {
    this.cluster = cluster;
    this.scheduler = cluster.getScheduler();
    this.transport = transport;
    this.convergence = convergence;
    this.graph = graph;
    this.checker = new RecoveryChecker(cluster.getHistory(), catalog);
    this.writer = new Writer(cluster, transport);
  }

  RecoveryChecker getChecker() {
    return checker;
  }

  WriteRequest getLastRequest() {
    return lastRequest;
  }

  void startLookups() {
    isReading = true;
    scheduler.repeatWhile(() -> isReading, 20 * MILLISECOND, this::sendLookup);
  }

  void stopLookups() {
    isReading = false;
  }

  void sendMembershipChange(ChangeMembershipRequest request) {
    transport.sendCall(drawMemberId(), api -> api.changeMembership(request), _ -> {});
  }

  void checkRecoveredEvidence() {
    lostWriteCount = checker.checkRecoveredEvidence(fetchEvidence());
    areSurvivingWritesKnown = true;
  }

  /**
   * Runs {@code phase}, and then the oracle. A violation of safety is reported in place of a stall,
   * unless the oracle cannot compute the expected values yet.
   */
  void runAndCheckHistory(Runnable phase) {
    try {
      phase.run();
    } catch (Invariant.Stall stall) {
      if (areSurvivingWritesKnown) {
        checker.checkHistory();
      }
      throw stall;
    }
    checker.checkHistory();
  }

  /** Returns the number of acknowledged writes that the cluster lacked at the last check. */
  int getLostWriteCount() {
    return lostWriteCount;
  }

  void crashAllNodes() {
    stopLookups();
    IntStream.range(0, cluster.getNodes().size()).forEach(cluster::crashNode);
    // No message outlasts this, as none outlasts its connection.
    scheduler.runFor(500 * MILLISECOND);
    checker.recordCrash();
    areSurvivingWritesKnown = false;
  }

  private GetResponse fetchEvidence() {
    GetRequest request =
        GetRequest.newBuilder()
            .addAllKeys(
                IntStream.range(0, writeCount).mapToObj(RecoveryChecker::getMarkerKey).toList())
            .addAllKeys(graph.getEvidenceKeys())
            .build();
    CompletableFuture<GetResponse> response = new CompletableFuture<>();
    transport.retryCall(api -> api.getEvidence(request), response::complete);
    convergence.waitForCalls();
    return response.join();
  }

  void sendWritesFor(long durationNanos) {
    for (long endNanos = scheduler.getTimeNanos() + durationNanos;
        scheduler.getTimeNanos() < endNanos; ) {
      Invariant.CLUSTER_CONVERGES.checkProgress(
          sendWrite(endNanos + 90 * SECOND), () -> "a write gets no response");
    }
  }

  /**
   * Repeats one write until it has a response, and returns false if {@code endNanos} comes first.
   */
  boolean sendWrite(long endNanos) {
    WriteRequest.Builder builder =
        WriteRequest.newBuilder()
            .addChanges(Writer.createPut(RecoveryChecker.getMarkerKey(writeCount++), 0));
    for (String key : new TreeSet<>(List.of(graph.drawEvidenceKey(), graph.drawEvidenceKey()))) {
      builder.addChanges(
          scheduler.drawBoolean(0.1)
              ? Change.newBuilder().setDeleteEvidence(key).build()
              : Writer.createPut(key, scheduler.getRandom().nextInt(8)));
    }
    WriteRequest request = writer.assignWriteId(builder);
    lastRequest = request;
    CompletableFuture<WriteResponse> response = new CompletableFuture<>();
    while (!response.isDone() && scheduler.getTimeNanos() < endNanos) {
      transport.sendCall(drawMemberId(), api -> api.write(request), response::complete);
      scheduler.runUntil(response::isDone, 200 * MILLISECOND);
    }
    scheduler.runFor(scheduler.drawExponential(30 * MILLISECOND));
    return response.isDone();
  }

  private void sendLookup() {
    LookupRequest.Builder request =
        LookupRequest.newBuilder().setWaitMs(scheduler.drawElement(List.of(0, 0, 100)));
    IntStream.range(0, 5).forEach(_ -> request.addKeys(graph.drawFactKey()));
    transport.sendLookup(drawMemberId(), request.build(), (_, _) -> {});
  }

  private int drawMemberId() {
    return scheduler.drawElement(cluster.getMemberIds());
  }
}
