package dev.factd.bench.run;

import dev.factd.bench.Clients;
import dev.factd.bench.graph.FactFunctionModel;
import dev.factd.bench.graph.Family;
import dev.factd.bench.graph.Graph;
import dev.factd.checker.history.Event;
import dev.factd.client.FactdClient;
import dev.factd.client.FactdException;
import dev.factd.client.PermanentException;
import dev.factd.protocol.Definition;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;

/** The initial load, through the define, claim and commit path. Runs on the run's thread. */
final class GraphLoader {
  private static final int MAX_DEFINE_ATTEMPT_COUNT = 5;
  private static final int ESTIMATED_HINT_BYTES = 40;

  private final Run run;
  private final Graph graph;

  GraphLoader(Run run) {
    this.run = run;
    graph = run.getGraph();
  }

  /** Refuses a cluster that holds data, which the run would overwrite and could not check. */
  void requireEmptyCluster(ClusterProgress progress) {
    long recordCount = progress.nodes().getFirst().getEvidenceCount();
    if (progress.sumFacts() > 0 || recordCount > 0) {
      throw new IllegalArgumentException(
          "The cluster must be empty, but holds %d facts and %d evidence records"
              .formatted(progress.sumFacts(), recordCount));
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

  /** Returns when every fact is VALID. Workers commit while later facts are still being defined. */
  void loadGraph() throws InterruptedException, TimeoutException {
    Future<?> requests = run.startThread("bench-load", _ -> sendRequests());
    run.getMonitor()
        .waitUntil(
            "load",
            progress ->
                requests.isDone()
                    && progress.isAllValid(
                        graph.getFactCount(), run.getWriter().getLastRevision()));
  }

  private void sendRequests() throws InterruptedException, ExecutionException {
    EvidenceWriter writer = run.getWriter();
    try (Batches batches = new Batches(run.createClientOptions())) {
      for (Family family : graph.getEvidenceFamilies()) {
        batches.processFamily(
            family,
            family.valueBytes(),
            (_, records) -> writer.requireApplied(writer.loadRecords(records).get()));
      }
      for (FactFunctionModel function : graph.getFunctions()) {
        Family family = function.getFamily();
        batches.processFamily(
            family,
            listHints(function, family.firstId()).length * ESTIMATED_HINT_BYTES,
            (client, facts) ->
                defineFacts(
                    client, facts.stream().map(fact -> createDefinition(function, fact)).toList()));
      }
    }
  }

  private int[] listHints(FactFunctionModel function, int fact) {
    return run.getOptions().omitsInputHints ? new int[0] : function.listStaticInputs(fact);
  }

  private Definition createDefinition(FactFunctionModel function, int fact) {
    Family family = function.getFamily();
    Definition.Builder definition =
        Definition.newBuilder().setKey(family.getKey(fact)).setFunction(family.name());
    Arrays.stream(listHints(function, fact))
        .distinct()
        .forEach(reference -> definition.addInputHints(graph.getInputKey(reference)));
    return definition.build();
  }

  /** Repeating a definition changes nothing, so a request with any outcome may be retried. */
  private static void defineFacts(FactdClient client, List<Definition> definitions) {
    for (int attempt = 1; ; attempt++) {
      try {
        client.defineAll(definitions);
        return;
      } catch (FactdException e) {
        if (e instanceof PermanentException || attempt == MAX_DEFINE_ATTEMPT_COUNT) {
          throw e;
        }
      }
    }
  }
}
