package dev.factd.server.http;

import dev.factd.core.api.NodeApi;
import dev.factd.protocol.GetRolloutRequest;
import dev.factd.protocol.InputKey;
import dev.factd.protocol.ListFactsRequest;
import dev.factd.protocol.WaitForRepairsRequest;
import dev.factd.server.security.Role;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/** The resources that list facts, functions and workers, and follow repairs. Thread-safe. */
final class InspectionRoutes {
  private static final List<String> LIST_PARAMETERS =
      List.of("statuses", "function", "prefix", "cursor", "omit_facts");

  private final NodeApi node;

  InspectionRoutes(NodeApi node) {
    this.node = node;
  }

  List<Route> getRoutes() {
    return List.of(
        new Route(
            "GET",
            "/v1/list",
            Role.READER,
            LIST_PARAMETERS,
            call -> listFacts(call, ListFactsRequest.newBuilder())),
        new Route(
            "GET",
            "/v1/dependents/",
            Role.READER,
            Stream.concat(LIST_PARAMETERS.stream(), Stream.of("kind", "include_unknown")).toList(),
            this::listDependents),
        new Route(
            "GET",
            "/v1/repairs",
            Role.READER,
            List.of("revision", "wait_ms", "is_continuation"),
            this::waitForRepairs),
        new Route("GET", "/v1/rollouts/", Role.READER, this::getRollout),
        new Route(
            "GET",
            "/v1/functions",
            Role.READER,
            call -> call.sendJson(200, node.listFunctions().join())),
        new Route(
            "GET",
            "/v1/workers",
            Role.READER,
            call -> call.sendJson(200, node.listWorkers().join())));
  }

  private void listDependents(HttpCall call) throws IOException {
    listFacts(
        call,
        ListFactsRequest.newBuilder()
            .setDependsOn(call.mergeParameters(InputKey.newBuilder().setKey(call.getKey()))));
  }

  private void listFacts(HttpCall call, ListFactsRequest.Builder request) throws IOException {
    call.sendJson(
        200, call.authorize(node).listFacts(call.mergeParameters(request).build()).join());
  }

  private void waitForRepairs(HttpCall call) throws IOException {
    WaitForRepairsRequest request =
        call.mergeParameters(WaitForRepairsRequest.newBuilder()).build();
    call.sendJson(
        200, node.waitForRepairs(request, call.getExchange().watchDisconnection()).join());
  }

  private void getRollout(HttpCall call) throws IOException {
    GetRolloutRequest request = GetRolloutRequest.newBuilder().setFunction(call.getKey()).build();
    call.sendJson(200, call.authorize(node).getRollout(request).join());
  }
}
