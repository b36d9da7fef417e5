package dev.factd.bench.run;

import dev.factd.bench.client.Batches;
import dev.factd.bench.client.Clients;
import dev.factd.bench.control.Message;
import dev.factd.bench.control.Role;
import dev.factd.bench.graph.FactFunctionModel;
import dev.factd.bench.graph.Family;
import dev.factd.bench.graph.Graph;
import dev.factd.checker.history.Event;
import dev.factd.client.FactdClient;
import dev.factd.protocol.ShardStatus;
import java.io.IOException;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;

/** The initial load, through the define, claim and commit path. Runs on the run's thread. */
final class GraphLoader {
  /** Bounds the memory of the stale facts, which the slowest shard would otherwise collect. */
  private static final long MAX_STALE_COUNT_PER_SHARD = 200_000;

  private final Map<Integer, Long> staleCountsByShard = new HashMap<>();
  private final Run run;
  private final Graph graph;

  GraphLoader(Run run) {
    this.run = run;
    graph = run.getGraph();
  }

  /** Refuses a cluster that holds data, which the run would overwrite and could not check. */
  void requireEmptyCluster(ClusterProgress progress) {
    long recordCount = progress.getEvidenceCount();
    if (progress.sumFacts() > 0 || recordCount > 0) {
      throw new IllegalArgumentException(
          String.format(
              Locale.ROOT,
              "The cluster must be empty, but holds %d facts and %d evidence records",
              progress.sumFacts(),
              recordCount));
    }
  }

  void createSubscriptions() {
    try (FactdClient client = FactdClient.connect(run.createClientOptions())) {
      for (int index = 0; index < run.getWorkload().subscriberCount(); index++) {
        client.subscribe(Clients.getSubscriptionName(index), "");
        run.getHistory().append(new Event.Subscription(index, System.nanoTime()));
      }
    }
  }

  /** Returns when every evidence record is written. */
  void loadEvidence() throws InterruptedException, TimeoutException {
    Future<?> requests = run.startThread("bench-load", _ -> writeEvidence());
    run.getMonitor().waitUntil("load", _ -> requests.isDone());
  }

  /** Returns when every fact is VALID. Workers commit while later facts are still being defined. */
  void loadFacts() throws InterruptedException, TimeoutException {
    Future<?> requests = run.startThread("bench-load", _ -> defineFacts());
    run.getMonitor()
        .waitUntil(
            "load",
            progress -> {
              updateBackpressure(progress);
              return requests.isDone()
                  && progress.isAllValid(graph.getFactCount(), run.getWriter().getLastRevision());
            });
  }

  /** A shard whose leader missed the poll keeps its last count. */
  private void updateBackpressure(ClusterProgress progress) {
    for (ShardStatus shard : progress.leaders()) {
      staleCountsByShard.put(shard.getShard(), shard.getLeader().getStaleCount());
    }
    boolean isActive =
        staleCountsByShard.values().stream().anyMatch(count -> count > MAX_STALE_COUNT_PER_SHARD);
    for (ParticipantLink link : run.getParticipants().listLinks(Role.LOAD)) {
      link.offerHint(new Message.Backpressure(isActive));
    }
  }

  private void writeEvidence() throws InterruptedException, ExecutionException {
    EvidenceWriter writer = run.getWriter();
    try (Batches batches = new Batches(run.createClientOptions(), 0, 1)) {
      for (Family family : graph.getEvidenceFamilies()) {
        batches.processFamily(
            family,
            family.valueBytes(),
            (_, records) -> writer.requireApplied(writer.loadRecords(records).get()));
      }
    }
  }

  /** One family after another, so that every input is defined before its dependents. */
  private void defineFacts() throws IOException, InterruptedException {
    for (FactFunctionModel function : graph.getFunctions()) {
      run.getParticipants()
          .requestAll(
              Role.LOAD,
              new Message.DefineFacts(
                  function.getFamily().name(), run.getOptions().omitsInputHints));
    }
  }
}
