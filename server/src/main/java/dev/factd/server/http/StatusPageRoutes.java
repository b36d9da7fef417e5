package dev.factd.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import dev.factd.protocol.ClusterOverview;
import dev.factd.protocol.GetNodeStatusRequest;
import dev.factd.protocol.NodeInfo;
import dev.factd.protocol.NodeOverview;
import dev.factd.server.grpc.Errors;
import dev.factd.server.grpc.GatewayClient;
import dev.factd.server.grpc.GatewayService;
import dev.factd.server.security.Role;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The files of the status page, which hold no data, and the overview that it polls. Thread-safe.
 */
final class StatusPageRoutes {
  static final String PAGE_PATH = "/";

  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:;"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

  private final GatewayService service;
  private final GatewayClient members;

  StatusPageRoutes(GatewayService service, GatewayClient members) {
    this.service = service;
    this.members = members;
  }

  List<Route> getRoutes() {
    return List.of(
        createFileRoute(PAGE_PATH, "status.html", "text/html"),
        createFileRoute("/status.js", "status.js", "text/javascript"),
        createFileRoute("/status.css", "status.css", "text/css"),
        new Route("GET", "/v1/cluster", Role.READER, this::sendOverview));
  }

  private static Route createFileRoute(String path, String resourceName, String type) {
    return new Route(
        "GET",
        path,
        null,
        call -> {
          String text =
              Resources.toString(
                  Resources.getResource(StatusPageRoutes.class, resourceName), UTF_8);
          call.getExchange()
              .getResponseHeaders()
              .set("Content-Security-Policy", CONTENT_SECURITY_POLICY);
          call.getExchange().openBody(200, type + "; charset=utf-8").append(text).close();
        });
  }

  private void sendOverview(HttpCall call) throws IOException {
    Map<NodeInfo, CompletableFuture<NodeOverview>> results =
        members.callMembers(
            call.getAuthorization(),
            service::readOverview,
            (stub, observer) ->
                stub.getNodeOverview(GetNodeStatusRequest.getDefaultInstance(), observer));
    ClusterOverview.Builder cluster = ClusterOverview.newBuilder();
    results.forEach(
        (member, result) ->
            cluster.addNodes(
                result
                    .exceptionally(
                        failure ->
                            NodeOverview.newBuilder()
                                .setError(Errors.toDetail(failure).getMessage())
                                .build())
                    .join()
                    .toBuilder()
                    .setNode(member)));
    call.sendJson(200, cluster.build());
  }
}
