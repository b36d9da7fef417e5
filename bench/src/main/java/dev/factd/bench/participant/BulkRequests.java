package dev.factd.bench.participant;

import dev.factd.bench.client.Batches;
import dev.factd.bench.client.Clients;
import dev.factd.bench.control.Message;
import dev.factd.bench.graph.FactFunctionModel;
import dev.factd.bench.graph.Family;
import dev.factd.bench.graph.Graph;
import dev.factd.checker.history.Event;
import dev.factd.checker.history.HistoryWriter;
import dev.factd.client.FactdClient;
import dev.factd.client.FactdException;
import dev.factd.client.PermanentException;
import dev.factd.protocol.Definition;
import dev.factd.protocol.LookupResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;

/**
 * A load generator's share of the requests that cover every fact, before and after the measurement.
 * Each method returns the count for {@link Message.Done}. Owned by the request thread.
 */
final class BulkRequests {
  private static final int MAX_DEFINE_ATTEMPT_COUNT = 5;
  private static final int ESTIMATED_HINT_BYTES = 40;
  private static final Duration BACKPRESSURE_POLL_INTERVAL = Duration.ofMillis(5);

  private final RoleContext context;
  private final Graph graph;

  BulkRequests(RoleContext context) {
    this.context = context;
    graph = context.graph();
  }

  long defineFacts(Message.DefineFacts request, BooleanSupplier hasBackpressure)
      throws InterruptedException, ExecutionException {
    Family family = graph.getFamily(request.family());
    IntFunction<int[]> hints =
        request.omitsInputHints()
            ? _ -> new int[0]
            : graph.getFunction(family.firstId())::listStaticInputs;
    try (Batches batches = createBatches()) {
      batches.processFamily(
          family,
          hints.apply(family.firstId()).length * ESTIMATED_HINT_BYTES,
          (client, facts) -> {
            List<Definition> definitions =
                facts.stream()
                    .map(fact -> Clients.createDefinition(graph, fact, hints.apply(fact)))
                    .toList();
            while (hasBackpressure.getAsBoolean()) {
              Thread.sleep(BACKPRESSURE_POLL_INTERVAL);
            }
            defineWithRetries(client, definitions);
          });
    }
    return 0;
  }

  /** Returns 1 if the cluster refused a lookup, and otherwise 0. */
  long recordFinalFacts() throws InterruptedException, ExecutionException {
    try (HistoryWriter history = context.createHistoryWriter("final");
        Batches batches = createBatches()) {
      for (FactFunctionModel function : graph.getFunctions()) {
        Family family = function.getFamily();
        batches.processFamily(
            family,
            family.valueBytes(),
            (client, ids) -> history.appendAll(readFinalFacts(client, family, ids)));
      }
      return 0;
    } catch (ExecutionException e) {
      if (!(e.getCause() instanceof FactdException)) {
        throw e;
      }
      context.connection().offerHint(new Message.LookupFailure(e.getCause().toString()));
      return 1;
    }
  }

  private Batches createBatches() {
    return new Batches(
        context.clientOptions(), context.getIndex(), context.configuration().roleCount());
  }

  /** Repeating a definition changes nothing, so a request with any outcome may be retried. */
  private static void defineWithRetries(FactdClient client, List<Definition> definitions) {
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

  private static List<Event> readFinalFacts(FactdClient client, Family family, List<Integer> ids) {
    List<LookupResult> results = client.lookupAll(family.listKeys(ids));
    List<Event> events = new ArrayList<>(ids.size());
    for (int index = 0; index < ids.size(); index++) {
      LookupResult result = results.get(index);
      Event.Status status = Clients.toHistoryStatus(result.getStatus());
      long digest = status == Event.Status.VALID ? family.decodeDigest(result.getValue()) : 0;
      events.add(new Event.FinalFact(ids.get(index), status, result.getVersion(), digest));
    }
    return events;
  }
}
