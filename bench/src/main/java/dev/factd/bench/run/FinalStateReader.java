package dev.factd.bench.run;

import dev.factd.bench.Clients;
import dev.factd.bench.graph.FactFunctionModel;
import dev.factd.bench.graph.Family;
import dev.factd.checker.history.Event;
import dev.factd.client.FactdException;
import dev.factd.protocol.EvidenceRecord;
import dev.factd.protocol.LookupResult;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;

/** Records the final state of every fact and evidence record in the history. */
final class FinalStateReader {
  private FinalStateReader() {}

  /** Returns false if the cluster refused a read. */
  static boolean recordFinalState(Run run) throws InterruptedException, ExecutionException {
    try (Batches batches = new Batches(run.createClientOptions())) {
      for (Family family : run.getGraph().getEvidenceFamilies()) {
        batches.processFamily(
            family,
            family.valueBytes(),
            (client, ids) ->
                recordEvidence(
                    run, family, ids, client.getAll(listKeys(family, ids)).getRecordsList()));
      }
      for (FactFunctionModel function : run.getGraph().getFunctions()) {
        Family family = function.getFamily();
        batches.processFamily(
            family,
            family.valueBytes(),
            (client, ids) ->
                recordFacts(run, family, ids, client.lookupAll(listKeys(family, ids))));
      }
      return true;
    } catch (ExecutionException e) {
      if (!(e.getCause() instanceof FactdException)) {
        throw e;
      }
      run.printProgress("reading the final state failed: %s", e.getCause());
      return false;
    }
  }

  private static List<String> listKeys(Family family, List<Integer> ids) {
    return ids.stream().map(family::getKey).toList();
  }

  private static void recordEvidence(
      Run run, Family family, List<Integer> ids, List<EvidenceRecord> records) {
    List<Event> events = new ArrayList<>();
    for (int index = 0; index < ids.size(); index++) {
      EvidenceRecord record = records.get(index);
      long digest = record.getVersion() == 0 ? 0 : family.decodeDigest(record.getValue());
      events.add(new Event.FinalEvidence(ids.get(index), record.getVersion(), digest));
    }
    appendEvents(run, events);
  }

  private static void recordFacts(
      Run run, Family family, List<Integer> ids, List<LookupResult> results) {
    List<Event> events = new ArrayList<>();
    for (int index = 0; index < ids.size(); index++) {
      LookupResult result = results.get(index);
      Event.Status status = Clients.toHistoryStatus(result.getStatus());
      long digest = status == Event.Status.VALID ? family.decodeDigest(result.getValue()) : 0;
      events.add(new Event.FinalFact(ids.get(index), status, result.getVersion(), digest));
    }
    appendEvents(run, events);
  }

  /** Holds the writer's lock for the whole batch, which avoids contention for each event. */
  private static void appendEvents(Run run, List<Event> events) {
    synchronized (run.getHistory()) {
      events.forEach(run.getHistory()::append);
    }
  }
}
