package dev.factd.simulation.scenario;

import dev.factd.core.api.Cancellation;
import dev.factd.protocol.Change;
import dev.factd.protocol.FunctionVersion;
import dev.factd.protocol.InputKey;
import dev.factd.protocol.KeyKind;
import dev.factd.protocol.ListFactsRequest;
import dev.factd.protocol.ListFactsResponse;
import dev.factd.protocol.ListedFact;
import dev.factd.protocol.RepairProgress;
import dev.factd.protocol.WaitForRepairsRequest;
import java.util.List;

/** The calls that the scenarios of waits and listings share. */
final class Inspections {
  static final int WAITING_NODE = 1;

  private Inspections() {}

  static RepairProgress waitForRepairs(TestCluster context, long revision, int waitMillis) {
    WaitForRepairsRequest request =
        WaitForRepairsRequest.newBuilder().setRevision(revision).setWaitMs(waitMillis).build();
    return context.waitFor(context.getApi(WAITING_NODE).waitForRepairs(request, Cancellation.NONE));
  }

  static ListFactsResponse listAll(TestCluster context, ListFactsRequest.Builder request) {
    ListFactsResponse.Builder all = ListFactsResponse.newBuilder();
    do {
      ListFactsResponse page = context.waitFor(context.getApi(0).listFacts(request.build()));
      all.mergeFrom(page);
      request.setCursor(page.getNextCursor());
    } while (request.getCursor() != 0);
    return all.build();
  }

  static List<String> listKeys(TestCluster context, ListFactsRequest.Builder request) {
    return listAll(context, request).getFactsList().stream().map(ListedFact::getKey).toList();
  }

  static ListFactsRequest.Builder selectDependents(KeyKind kind, String key) {
    return ListFactsRequest.newBuilder()
        .setDependsOn(InputKey.newBuilder().setKind(kind).setKey(key));
  }

  static List<String> listDependents(TestCluster context, KeyKind kind, String key) {
    return listKeys(context, selectDependents(kind, key));
  }

  static Change setVersion(String function, int version, boolean requiresWorker) {
    return Change.newBuilder()
        .setSetFunctionVersion(
            FunctionVersion.newBuilder()
                .setFunction(function)
                .setVersion(version)
                .setRequireWorker(requiresWorker))
        .build();
  }
}
