package dev.factd.simulation.bench;

import static dev.factd.simulation.runtime.Scheduler.SECOND;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.factd.bench.client.Clients;
import dev.factd.bench.graph.FactFunctionModel;
import dev.factd.bench.graph.Family;
import dev.factd.bench.graph.Graph;
import dev.factd.bench.report.TrafficAnalysis;
import dev.factd.bench.timing.Interval;
import dev.factd.bench.timing.Sleeps;
import dev.factd.bench.workload.Event;
import dev.factd.bench.workload.Workload;
import dev.factd.protocol.DefineRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** Runs a workload on the production state machines in virtual time, and computes its report. */
final class VirtualBenchmark {
  private static final int LOAD_BATCH_BYTES = 256 << 10;
  private static final int ESTIMATED_KEY_BYTES = 40;
  private static final int MAX_UNCOMMITTED_FACT_COUNT = 20_000;
  private static final long CONVERGENCE_TIMEOUT_NANOS = 120 * SECOND;

  private final VirtualRun run;
  private final ModelOptions options;
  private final Workload workload;
  private final Graph graph;
  private final ModelledWriter writer;
  private final List<ModelledSubscriber> subscribers;

  private VirtualBenchmark(VirtualRun run, ModelOptions options) {
    this.run = run;
    this.options = options;
    workload = run.getWorkload();
    graph = run.getGraph();
    writer = new ModelledWriter(run);
    subscribers =
        IntStream.range(0, workload.subscriberCount())
            .mapToObj(index -> new ModelledSubscriber(run, index))
            .toList();
  }

  /** Returns the report. Equal arguments give equal reports. */
  static ObjectNode runWorkload(Workload workload, ModelOptions options) throws IOException {
    Path sampleDirectory = Files.createTempDirectory("factd-virtual-");
    try (VirtualRun run = new VirtualRun(workload, options, sampleDirectory)) {
      VirtualBenchmark benchmark = new VirtualBenchmark(run, options);
      benchmark.startWorkers();
      benchmark.loadGraph();
      return benchmark.measureTraffic();
    } finally {
      MoreFiles.deleteRecursively(sampleDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private void startWorkers() {
    Workload.Workers workers = workload.workers();
    int workerCount = workers.processCount() * workers.countSdkWorkersPerProcess();
    for (int index = 0; index < workerCount; index++) {
      var _ = new ModelledWorker(run, index, workers.computeTotalSlots() / workerCount);
    }
  }

  private void loadGraph() {
    for (Family family : graph.getEvidenceFamilies()) {
      for (List<Integer> records : splitIntoBatches(family, family.valueBytes())) {
        writer.loadRecords(records);
        run.cluster.waitUntil("the load of " + family.name(), writer::isIdle);
      }
    }
    for (FactFunctionModel function : graph.getFunctions()) {
      Family family = function.getFamily();
      String step = "the load of " + family.name();
      int hintBytes = function.listStaticInputs(family.firstId()).length * ESTIMATED_KEY_BYTES;
      for (List<Integer> facts : splitIntoBatches(family, hintBytes)) {
        DefineRequest request =
            DefineRequest.newBuilder()
                .addAllDefinitions(
                    Lists.transform(
                        facts,
                        fact ->
                            Clients.createDefinition(graph, fact, function.listStaticInputs(fact))))
                .build();
        run.cluster.sendCall(0, api -> api.define(request), _ -> {});
        run.cluster.waitUntil(
            step, () -> facts.getLast() - run.getCommitCount() < MAX_UNCOMMITTED_FACT_COUNT);
      }
      run.cluster.waitUntil(step, () -> run.getCommitCount() >= family.getEndId());
    }
    run.scheduler.runFor(SECOND);
  }

  private static Iterable<List<Integer>> splitIntoBatches(Family family, int bytesPerKey) {
    return Iterables.partition(
        ContiguousSet.closedOpen(family.firstId(), family.getEndId()),
        Math.ceilDiv(LOAD_BATCH_BYTES, bytesPerKey + ESTIMATED_KEY_BYTES));
  }

  private ObjectNode measureTraffic() throws IOException {
    run.startMeasurement();
    run.cluster.machine.resetMessageRates();
    scheduleTraffic();
    Interval window = run.getWindow();
    run.scheduler.runFor(window.getNanos());
    ObjectNode report =
        JsonNodeFactory.instance
            .objectNode()
            .put("name", workload.name())
            .put("seed", workload.seed())
            .put("duration_s", workload.durationSeconds());
    run.cluster.machine.putMessageRates(
        report.putObject("sent_messages_per_s"), window.getSeconds());

    FinalCheck check = waitForConvergence();
    int slotCount = workload.workers().computeTotalSlots();
    report
        .put("node_count", run.cluster.getNodeCount())
        .put("fact_count", graph.getFactCount())
        .put("slot_count", slotCount)
        .put("violation_count", check.getWrongValueCount())
        .put("converged", check.getUnconvergedCount() == 0);
    run.flushSamples();
    new TrafficAnalysis(run).putFigures(report);
    run.counters.putFigures(report, window, slotCount);
    for (JsonNode storm : report.path("storms")) {
      putEventCounters(storm, storm.path("recovery_ms").asDouble() / 1000);
    }
    for (JsonNode churn : report.path("churns")) {
      putEventCounters(churn, churn.path("duration_s").asDouble());
    }
    return report;
  }

  private void putEventCounters(JsonNode event, double seconds) {
    long startNanos = run.getWindow().startNanos() + Sleeps.toNanos(event.path("at_s").asDouble());
    run.counters.putFigures(
        (ObjectNode) event,
        new Interval(startNanos, startNanos + Sleeps.toNanos(seconds)),
        workload.workers().computeTotalSlots());
  }

  private void scheduleTraffic() {
    for (int index = 0; index < workload.writes().size(); index++) {
      writer.startBackgroundWrites(workload.writes().get(index), index);
    }
    int lookupEntryCount = 0;
    for (Workload.Lookups lookups : workload.lookups()) {
      LookupTraffic.scheduleLookups(
          run,
          options,
          new Event.LookupBurst(0, lookups, workload.durationSeconds()),
          lookupEntryCount++);
    }
    for (int index = 0; index < workload.events().size(); index++) {
      switch (workload.events().get(index)) {
        case Event.Storm storm -> writer.scheduleStorm(storm, index);
        case Event.Churn churn -> writer.scheduleChurn(churn, index);
        case Event.LookupBurst burst ->
            LookupTraffic.scheduleLookups(run, options, burst, lookupEntryCount++);
        case Event other -> run.getMeasurements().skippedEvents.add(other);
      }
    }
  }

  /** Lookups change the order of repairs, so the check waits for a second without commits. */
  private FinalCheck waitForConvergence() {
    run.cluster.waitUntil("the last write", writer::isIdle);
    long deadlineNanos = run.scheduler.getTimeNanos() + CONVERGENCE_TIMEOUT_NANOS;
    long quietNanos = SECOND;
    while (true) {
      long commitCount = run.getCommitCount();
      run.scheduler.runFor(quietNanos);
      boolean hasTimedOut = run.scheduler.getTimeNanos() >= deadlineNanos;
      if (hasTimedOut || run.getCommitCount() == commitCount) {
        FinalCheck check = new FinalCheck(run, writer, subscribers);
        if (hasTimedOut || check.getUnconvergedCount() == 0) {
          return check;
        }
        quietNanos *= 4;
      }
    }
  }
}
