package dev.factd.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.factd.core.api.NodeApi;
import dev.factd.core.root.TermHistory;
import dev.factd.launcher.PortReservation;
import dev.factd.server.grpc.GatewayService;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
final class LivenessProbeTest {
  @Test
  void failsIfTheEventLoopsReturnNoStatus(@TempDir Path directory) throws Exception {
    NodeApi node = Reflection.newProxy(NodeApi.class, (_, _, _) -> new CompletableFuture<>());
    try (PortReservation ports = PortReservation.reserveAny(1);
        HttpClient client = HttpClient.newHttpClient()) {
      String endpoint = "127.0.0.1:" + ports.getBasePort();
      InetSocketAddress address =
          new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), ports.getBasePort());
      new HttpGateway(
              new HttpConfig(address, List.of(), endpoint, directory, null),
              node,
              () -> TermHistory.createWithoutTerms(0, 0),
              new GatewayService(node))
          .start();

      HttpResponse<String> response =
          client.send(
              HttpRequest.newBuilder(URI.create("http://" + endpoint + "/livez")).build(),
              HttpResponse.BodyHandlers.ofString());

      assertThat(response.statusCode()).isEqualTo(503);
      assertThat(response.body()).contains("UNRESPONSIVE");
    }
  }
}
