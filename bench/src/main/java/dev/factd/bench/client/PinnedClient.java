package dev.factd.bench.client;

import dev.factd.bench.graph.Family;
import dev.factd.bench.graph.Graph;
import dev.factd.checker.history.Event;
import dev.factd.checker.history.Event.WriteOutcome;
import dev.factd.checker.history.HistoryWriter;
import dev.factd.client.ClientOptions;
import dev.factd.client.FactdClient;
import dev.factd.client.LookupOptions;
import dev.factd.protocol.Revisions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A client of one node, which records its requests in the history. Thread-safe. */
public final class PinnedClient implements AutoCloseable {
  /** Longer than a pause, so that a resumed node answers requests from before and during it. */
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** The wait lets writes arrive between the answers for different keys. */
  private static final LookupOptions CONSISTENT_LOOKUP_OPTIONS =
      LookupOptions.waitFor(Duration.ofMillis(500));

  private final int nodeId;
  private final Graph graph;
  private final HistoryWriter history;
  private final FactdClient client;
  private long lastSequence;

  /** {@code options} has the node's endpoint, and no other. */
  public PinnedClient(int nodeId, ClientOptions options, Graph graph, HistoryWriter history) {
    this.nodeId = nodeId;
    this.graph = graph;
    this.history = history;
    client = FactdClient.connect(options.withPinned(true).withTimeout(TIMEOUT));
  }

  public void startLookup(int fact) {
    Family family = graph.getFunction(fact).getFamily();
    long startNanos = System.nanoTime();
    var _ =
        client
            .async()
            .lookup(family.getKey(fact))
            .handle(
                (result, _) ->
                    Clients.toHistoryLookup(result, family, fact, nodeId, startNanos, 0, 0))
            .thenAccept(history::append);
  }

  /** Looks up all {@code facts} at one revision. A refusal is not recorded. */
  public void startConsistentLookup(List<Integer> facts) {
    long startNanos = System.nanoTime();
    var _ =
        client
            .async()
            .lookupConsistent(
                facts.stream().map(graph::getFactKey).toList(), CONSISTENT_LOOKUP_OPTIONS)
            .thenAccept(
                response -> {
                  for (int index = 0; index < facts.size(); index++) {
                    int fact = facts.get(index);
                    Family family = graph.getFunction(fact).getFamily();
                    history.append(
                        Clients.toHistoryLookup(
                                response.getResults(index), family, fact, nodeId, startNanos, 0, 0)
                            .withSnapshotRevision(response.getRevision()));
                  }
                });
  }

  public void startEvidenceRead(int evidence) {
    Family family = graph.getEvidenceFamily(evidence);
    long startNanos = System.nanoTime();
    var _ =
        client
            .async()
            .get(family.getKey(evidence))
            .thenAccept(
                record -> {
                  long version = record.getVersion();
                  long digest = family.decodeDigest(version, record.getValue());
                  history.append(
                      new Event.EvidenceRead(
                          evidence, nodeId, startNanos, System.nanoTime(), version, digest));
                });
  }

  /** Gives the record a value that no other write has. */
  public synchronized CompletableFuture<WriteOutcome> startWrite(int evidence) {
    // The run's own writer is client 0, and its generations are below 2^32.
    int clientId = nodeId + 1;
    long sequence = ++lastSequence;
    long digest = graph.computeEvidenceDigest(evidence, (long) clientId << 32 | sequence);
    Family family = graph.getEvidenceFamily(evidence);
    long sendNanos = System.nanoTime();
    return client
        .async()
        .put(family.getKey(evidence), family.encodeValue(digest))
        .handle(
            (response, failure) -> {
              WriteOutcome outcome = Clients.classifyOutcome(response, failure);
              long revision =
                  outcome == WriteOutcome.APPLIED ? Revisions.getEntryRevision(response) : 0;
              history.append(
                  new Event.Write(
                      evidence,
                      digest,
                      clientId,
                      sequence,
                      nodeId,
                      sendNanos,
                      System.nanoTime(),
                      outcome,
                      revision));
              return outcome;
            });
  }

  @Override
  public void close() {
    client.close();
  }
}
