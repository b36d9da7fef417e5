package dev.factd.simulation.client;

import static dev.factd.protocol.FactStatus.FACT_STATUS_FAILED;
import static dev.factd.protocol.FactStatus.FACT_STATUS_STALE;
import static dev.factd.protocol.FactStatus.FACT_STATUS_VALID;

import dev.factd.core.api.Cancellation;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.ListFactsRequest;
import dev.factd.protocol.LookupRequest;
import dev.factd.protocol.RepairProgress;
import dev.factd.protocol.WaitForRepairsRequest;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteRequestOrBuilder;
import dev.factd.protocol.WriteResponse;
import dev.factd.simulation.cluster.SimulatedCluster;
import dev.factd.simulation.model.Key;
import dev.factd.simulation.model.RandomGraph;
import dev.factd.simulation.oracle.RecordingNode;
import dev.factd.simulation.runtime.Scheduler;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Sends random waits and listings, and the lookups from which the oracle judges their answers. */
final class InspectionLoad {
  private static final int SAMPLE_SIZE = 64;
  private static final List<List<FactStatus>> STATUS_FILTERS =
      List.of(
          List.of(),
          List.of(),
          List.of(FACT_STATUS_VALID),
          List.of(FACT_STATUS_FAILED),
          List.of(FACT_STATUS_STALE, FACT_STATUS_FAILED));

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final ClientTransport transport;
  private final RandomGraph graph;

  InspectionLoad(SimulatedCluster cluster, ClientTransport transport, RandomGraph graph) {
    this.cluster = cluster;
    this.scheduler = cluster.getScheduler();
    this.transport = transport;
    this.graph = graph;
  }

  /** Waits for the repairs of some applied writes, at once or after a delay. */
  void followWrite(WriteRequestOrBuilder write, WriteResponse response) {
    if (response.getOutcome() != WriteOutcome.WRITE_OUTCOME_APPLIED || scheduler.drawBoolean(0.7)) {
      return;
    }
    WaitForRepairsRequest.Builder builder =
        WaitForRepairsRequest.newBuilder()
            .setRevision(response.getRevision())
            .setWaitMs(scheduler.drawElement(List.of(0, 50, 2_000)));
    if (scheduler.drawBoolean(0.5)) {
      write.getChangesList().stream()
          .map(Key::ofChange)
          .filter(Objects::nonNull)
          .forEach(key -> builder.addKeys(key.toInputKey()));
    }
    WaitForRepairsRequest request = builder.build();
    scheduler.schedule(
        scheduler.drawLogUniform(Scheduler.MICROSECOND, 300 * Scheduler.MILLISECOND),
        () ->
            transport.sendCall(
                cluster.drawNodeId(),
                api ->
                    api.waitForRepairs(request, Cancellation.NONE)
                        .exceptionallyCompose(InspectionLoad::endReplacedWait),
                progress -> {
                  if (progress.getIsDone()) {
                    lookUpFacts(drawSample());
                  }
                }));
  }

  /** The oracle checks that the version was replaced. */
  private static CompletableFuture<RepairProgress> endReplacedWait(Throwable error) {
    return RecordingNode.isReplacedDeployment(error)
        ? CompletableFuture.completedFuture(RepairProgress.getDefaultInstance())
        : CompletableFuture.failedFuture(error);
  }

  void sendListing() {
    ListFactsRequest.Builder request =
        ListFactsRequest.newBuilder().addAllStatuses(scheduler.drawElement(STATUS_FILTERS));
    if (scheduler.drawBoolean(0.2)) {
      request.setPrefix(scheduler.drawElement(RandomGraph.FACT_PREFIXES));
    }
    if (scheduler.drawBoolean(0.2)) {
      request.setFunction(scheduler.drawElement(RandomGraph.FUNCTIONS));
    }
    if (scheduler.drawBoolean(0.6)) {
      Key key =
          scheduler.drawBoolean(0.7)
              ? Key.ofEvidence(graph.drawEvidenceKey())
              : Key.ofFact(graph.drawFactKey());
      request.setDependsOn(key.toInputKey()).setIncludeUnknown(true);
    }
    LookupRequest sample = drawSample();
    lookUpFacts(sample);
    scheduler.schedule(5 * Scheduler.MILLISECOND, () -> sendPage(request.build(), sample));
  }

  /** Lists the dependents of {@code key}, without a filter. */
  void listDependents(Key key) {
    ListFactsRequest.Builder request = ListFactsRequest.newBuilder().setDependsOn(key.toInputKey());
    sendPage(request.setIncludeUnknown(true).build(), drawSample());
  }

  private void sendPage(ListFactsRequest request, LookupRequest sample) {
    transport.sendCall(
        cluster.drawNodeId(),
        api -> api.listFacts(request),
        page -> {
          if (page.getNextCursor() == 0) {
            lookUpFacts(sample);
          } else {
            sendPage(request.toBuilder().setCursor(page.getNextCursor()).build(), sample);
          }
        });
  }

  private LookupRequest drawSample() {
    return LookupRequest.newBuilder()
        .addAllKeys(Stream.generate(graph::drawFactKey).limit(SAMPLE_SIZE).distinct().toList())
        .build();
  }

  private void lookUpFacts(LookupRequest sample) {
    transport.sendLookup(cluster.drawNodeId(), sample, (_, _) -> {});
  }
}
