package dev.factd.bench.run;

import dev.factd.bench.client.Batches;
import dev.factd.bench.control.Message;
import dev.factd.bench.control.Role;
import dev.factd.bench.graph.Family;
import dev.factd.checker.history.Event;
import dev.factd.client.FactdClient;
import dev.factd.client.FactdException;
import dev.factd.protocol.EvidenceRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/** Records the final state of every evidence record, while the load generators read the facts. */
final class FinalStateReader {
  private FinalStateReader() {}

  /** Returns false if the cluster refused a read. */
  static boolean recordFinalState(Run run)
      throws IOException, InterruptedException, ExecutionException {
    run.printProgress("reading the final state");
    CompletableFuture<Long> refusalCount =
        run.getParticipants().startRequests(List.of(Role.LOAD), new Message.ReadFinalFacts());
    boolean hasReadEvidence = recordEvidence(run);
    return refusalCount.get() == 0 && hasReadEvidence;
  }

  private static boolean recordEvidence(Run run) throws InterruptedException, ExecutionException {
    try (Batches batches = new Batches(run.createClientOptions(), 0, 1)) {
      for (Family family : run.getGraph().getEvidenceFamilies()) {
        batches.processFamily(
            family,
            family.valueBytes(),
            (client, ids) -> run.getHistory().appendAll(readEvidence(client, family, ids)));
      }
      return true;
    } catch (ExecutionException e) {
      if (!(e.getCause() instanceof FactdException)) {
        throw e;
      }
      run.printProgress("reading the final evidence failed: %s", e.getCause());
      return false;
    }
  }

  private static List<Event> readEvidence(FactdClient client, Family family, List<Integer> ids) {
    List<EvidenceRecord> records = client.getAll(family.listKeys(ids)).getRecordsList();
    List<Event> events = new ArrayList<>(ids.size());
    for (int index = 0; index < ids.size(); index++) {
      EvidenceRecord record = records.get(index);
      long digest = family.decodeDigest(record.getVersion(), record.getValue());
      events.add(new Event.FinalEvidence(ids.get(index), record.getVersion(), digest));
    }
    return events;
  }
}
