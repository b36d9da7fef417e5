package dev.factd.simulation.client;

import static dev.factd.simulation.runtime.Scheduler.MILLISECOND;
import static dev.factd.simulation.runtime.Scheduler.SECOND;

import dev.factd.protocol.Change;
import dev.factd.protocol.SystemKeys;
import dev.factd.protocol.WriteRequest;
import dev.factd.simulation.cluster.SimulatedCluster;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.model.RandomGraph;
import dev.factd.simulation.runtime.Scheduler;
import java.util.function.BooleanSupplier;

/** Guards one evidence prefix at a time, and ends each guard after a delay. */
final class GuardLoad {
  private final Scheduler scheduler;
  private final Writer writer;
  private final RandomGraph graph;
  private final InspectionLoad inspectionLoad;
  private boolean hasGuard;

  GuardLoad(
      SimulatedCluster cluster,
      ClientTransport transport,
      RandomGraph graph,
      InspectionLoad inspectionLoad) {
    this.inspectionLoad = inspectionLoad;
    this.scheduler = cluster.getScheduler();
    this.writer = new Writer(cluster, transport);
    this.graph = graph;
  }

  void start(BooleanSupplier isActive) {
    startGuard();
    scheduler.repeatWhile(isActive, 300 * MILLISECOND, this::startGuard);
    // A fact whose first run has requested a guarded record is a dependent of it.
    scheduler.repeatWhile(
        () -> hasGuard,
        30 * MILLISECOND,
        () -> inspectionLoad.listDependents(Key.ofEvidence(graph.drawEvidenceKey())));
  }

  /** Whether a guard may exist. */
  boolean hasGuard() {
    return hasGuard;
  }

  private void startGuard() {
    if (hasGuard) {
      return;
    }
    hasGuard = true;
    String prefix = graph.drawEvidenceKey().substring(0, scheduler.drawBoolean(0.3) ? 1 : 2);
    String key = SystemKeys.getGuardKey(prefix);
    // After a second, a status row replaces a guarded task.
    long durationNanos = scheduler.drawLogUniform(100 * MILLISECOND, 4 * SECOND);
    writer.sendWrite(
        WriteRequest.newBuilder().addChanges(Writer.createPut(key, 0)),
        _ -> scheduler.schedule(durationNanos, () -> endGuard(key)));
  }

  private void endGuard(String key) {
    writer.sendWrite(
        WriteRequest.newBuilder().addChanges(Change.newBuilder().setDeleteEvidence(key)),
        _ -> hasGuard = false);
  }
}
