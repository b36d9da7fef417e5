package dev.factd.bench.run;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.factd.bench.control.Message;
import dev.factd.bench.control.Role;
import dev.factd.bench.report.Figures;
import dev.factd.bench.report.Report;
import dev.factd.bench.report.TrafficAnalysis;
import dev.factd.bench.timing.Sleeps;
import dev.factd.bench.workload.Workload;
import dev.factd.bench.workload.WorkloadException;
import dev.factd.checker.CheckResult;
import dev.factd.checker.Checker;
import dev.factd.launcher.LocalNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeoutException;

/** Runs a workload from the start of the cluster to the report, on the calling thread. */
public final class BenchRunner {

  /** The checker keeps one bit for each subscriber. */
  private static final int MAX_SUBSCRIBER_COUNT = 64;

  private final Run run;
  private final ObjectNode figures = JsonNodeFactory.instance.objectNode();

  private BenchRunner(Run run) {
    this.run = run;
  }

  /**
   * Runs and checks a workload.
   *
   * @param extraActions run beside the workload's events
   * @throws WorkloadException if the workload cannot run
   */
  public static Report runWorkload(
      Workload workload, BenchOptions options, List<RunAction> extraActions, PrintWriter progress)
      throws Exception {
    if (workload.subscriberCount() > MAX_SUBSCRIBER_COUNT) {
      throw new WorkloadException(
          "subscribers: at most " + MAX_SUBSCRIBER_COUNT + " can be checked");
    }
    if (!options.isPeak) {
      Scenario.validateEvents(workload);
    }
    Sleeps.minimizeTimerSlack();
    Path directory =
        Files.createTempDirectory(Files.createDirectories(options.workDirectory), "factd-bench-");
    boolean keepsData = true;
    try {
      Report report =
          new BenchRunner(new Run(workload, options, directory, progress)).runPhases(extraActions);
      keepsData = options.keepsData || !report.isSuccessful();
      return report;
    } finally {
      if (keepsData) {
        progress.println("The logs, data and history remain in " + directory);
        progress.flush();
      } else {
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    }
  }

  private Report runPhases(List<RunAction> extraActions) throws Exception {
    boolean isConverged;
    CheckResult check = null;
    try (run) {
      long initialTermSum = startProcesses().sumTerms();
      long startTermSum = loadGraph().sumTerms();
      figures.withObjectProperty("load").put("election_count", startTermSum - initialTermSum);
      if (run.getOptions().isPeak) {
        figures.set("peak", new PeakPhases(run).runPhases());
      } else {
        PhaseUsage usage = new PhaseUsage(run);
        new Scenario(run).runMeasurement(extraActions);
        ObjectNode servers = figures.withObjectProperty("servers");
        servers.put("measurement_cpu_s", Figures.round(usage.getServerCpuSeconds()));
        usage.putThreadFigures(servers);
      }
      Optional<ClusterProgress> progress = waitUntilConverged();
      figures.put(
          "election_count", progress.map(end -> end.sumTerms() - startTermSum).orElse(null));
      run.getMeasurements().timeouts.forEach(figures.putArray("timeouts")::add);
      isConverged = progress.isPresent() && run.getMeasurements().timeouts.isEmpty();
      isConverged &= FinalStateReader.recordFinalState(run);
      putResourceUsage();
      if (run.getOptions().checksOnWorkers) {
        check = new HistoryCollector(run).checkOnWorkers();
      } else {
        new HistoryCollector(run).collectAllFiles();
      }
    } finally {
      // A failed thread interrupts this one, so its exception replaces the InterruptedException.
      run.checkThreads();
    }
    if (check == null) {
      run.printProgress("checking the history");
      check = Checker.checkHistory(run.getHistoryDirectory(), run.getGraph());
    }
    run.printProgress(
        "checked %,d operations: %,d violations",
        check.checkedOperationCount(), check.violationCount());
    if (!run.getOptions().isPeak) {
      new TrafficAnalysis(run).putFigures(figures);
    }
    Report report = Report.create(run.getWorkload(), check, isConverged, figures);
    run.getMeasurements().violations.forEach(report::addViolation);
    return report;
  }

  private ClusterProgress startProcesses() throws Exception {
    if (run.hasLocalCluster()) {
      for (LocalNode node : run.getCluster().getNodes()) {
        run.printProgress(
            "node %d: pid %d, %s, %s",
            node.getId(), node.getProcess().getPid(), node.getEndpoint(), node.getLogFile());
        node.setDelayMillis(run.getOptions().peerDelayMillis);
      }
      var _ = run.startThread("bench-nodes", _ -> run.getFaults().watchNodes());
    }
    ClusterProgress progress = run.getMonitor().waitUntil("start", ClusterProgress::hasAllLeaders);
    run.setTopology(progress.getTopology());
    GraphLoader loader = new GraphLoader(run);
    loader.requireEmptyCluster(progress);
    loader.createSubscriptions();
    run.getParticipants().startAll();
    if (run.getParticipants().isLocal()) {
      run.getParticipants().waitUntilAllStarted();
    }
    return progress;
  }

  private ClusterProgress loadGraph() throws IOException, InterruptedException, TimeoutException {
    int factCount = run.getGraph().getFactCount();
    run.printProgress("loading %,d facts", factCount);
    long startNanos = System.nanoTime();
    GraphLoader loader = new GraphLoader(run);
    loader.loadEvidence();
    double evidenceSeconds = (System.nanoTime() - startNanos) / 1e9;
    run.printProgress("wrote the evidence in %.1f s", evidenceSeconds);
    // Remote participants may join while the evidence is written. The wait is not load time.
    run.getParticipants().waitUntilAllStarted();
    if (!run.getNodes().isControllable()) {
      run.printProgress("node faults are skipped unless every node runs under factd bench node");
    }
    long factStartNanos = System.nanoTime();
    loader.loadFacts();
    double seconds = evidenceSeconds + (System.nanoTime() - factStartNanos) / 1e9;
    run.printProgress("loaded in %.1f s", seconds);
    figures
        .putObject("load")
        .put("fact_count", factCount)
        .put("duration_s", Figures.round(seconds))
        .put("evidence_duration_s", Figures.round(evidenceSeconds))
        .put("commits_per_s", Figures.divide(factCount, seconds));
    return run.getMonitor().waitUntilConverged("load");
  }

  private Optional<ClusterProgress> waitUntilConverged() throws InterruptedException {
    try {
      return Optional.of(run.getMonitor().waitUntilConverged("convergence"));
    } catch (TimeoutException e) {
      run.printProgress("%s", e.getMessage());
      return Optional.empty();
    }
  }

  private void putResourceUsage() {
    List<Message.NodeUsage> usages = run.getNodes().listUsages();
    if (!usages.isEmpty()) {
      figures
          .withObjectProperty("servers")
          .put("cpu_s", Figures.round(run.sumServerCpuSeconds()))
          .put("peak_rss_bytes", usages.stream().mapToLong(Message.NodeUsage::peakRssBytes).sum())
          .put("disk_bytes", usages.stream().mapToLong(Message.NodeUsage::diskBytes).sum());
    } else {
      figures.putNull("servers");
    }
    if (run.getParticipants().isLocal()) {
      ObjectNode clients = figures.putObject("clients");
      for (Role role : Role.values()) {
        clients.put(role + "_cpu_s", Figures.round(run.getParticipants().sumCpuSeconds(role)));
      }
    }
  }
}
