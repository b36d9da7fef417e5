package dev.factd.bench.verify;

import dev.factd.bench.Clients;
import dev.factd.bench.graph.Family;
import dev.factd.bench.graph.Graph;
import dev.factd.checker.history.Event;
import dev.factd.checker.history.Event.WriteOutcome;
import dev.factd.checker.history.HistoryWriter;
import dev.factd.client.ClientOptions;
import dev.factd.client.FactdClient;
import dev.factd.client.RetryableException;
import dev.factd.client.UnknownOutcomeException;
import dev.factd.launcher.LocalNode;
import dev.factd.protocol.Revisions;
import dev.factd.protocol.WriteResponse;
import java.time.Duration;
import java.util.List;

/**
 * A client of one node, which records its requests in the history. Thread-safe, except that one
 * thread owns {@link #writeEvidence}.
 */
final class PinnedClient implements AutoCloseable {
  /** Longer than a pause, so that a resumed node answers requests from before and during it. */
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final int nodeId;
  private final Graph graph;
  private final HistoryWriter history;
  private final FactdClient client;
  private long lastSequence;

  PinnedClient(LocalNode node, Graph graph, HistoryWriter history) {
    this.graph = graph;
    this.history = history;
    nodeId = node.getId();
    client =
        FactdClient.connect(
            ClientOptions.of(List.of(node.getEndpoint())).withPinned(true).withTimeout(TIMEOUT));
  }

  void startLookup(int fact) {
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

  void startEvidenceRead(int evidence) {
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
  WriteOutcome writeEvidence(int evidence) {
    // The run's own writer is client 0, and its generations are below 2^32.
    int clientId = nodeId + 1;
    long sequence = ++lastSequence;
    long digest = graph.computeEvidenceDigest(evidence, (long) clientId << 32 | sequence);
    Family family = graph.getEvidenceFamily(evidence);
    long sendNanos = System.nanoTime();
    WriteOutcome outcome = WriteOutcome.UNKNOWN;
    long revision = 0;
    try {
      WriteResponse response = client.put(family.getKey(evidence), family.encodeValue(digest));
      if (response.getOutcome() == dev.factd.protocol.WriteOutcome.WRITE_OUTCOME_APPLIED) {
        outcome = WriteOutcome.APPLIED;
        revision = Revisions.getEntryRevision(response);
      }
    } catch (RetryableException _) {
      outcome = WriteOutcome.REFUSED;
    } catch (UnknownOutcomeException _) {
      outcome = WriteOutcome.UNKNOWN;
    }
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
  }

  @Override
  public void close() {
    client.close();
  }
}
