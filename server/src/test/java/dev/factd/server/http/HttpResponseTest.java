package dev.factd.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import dev.factd.core.api.NodeApi;
import dev.factd.core.root.TermHistory;
import dev.factd.launcher.PortReservation;
import dev.factd.protocol.EvidenceRecord;
import dev.factd.protocol.GetResponse;
import dev.factd.server.grpc.GatewayService;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Large responses, from a gateway whose node answers every read with the same records. */
@Timeout(120)
final class HttpResponseTest {
  @TempDir private Path directory;
  @AutoClose private final PortReservation ports = PortReservation.reserveAny(1);
  @AutoClose private final HttpClient client = HttpClient.newHttpClient();

  HttpResponseTest() throws IOException {}

  private void startGateway(String value, int recordCount, Duration writeTimeout) throws Exception {
    EvidenceRecord record =
        EvidenceRecord.newBuilder().setVersion(2).setValue(ByteString.copyFromUtf8(value)).build();
    GetResponse response =
        GetResponse.newBuilder().addAllRecords(Collections.nCopies(recordCount, record)).build();
    NodeApi node =
        Reflection.newProxy(
            NodeApi.class, (_, _, _) -> CompletableFuture.completedFuture(response));
    InetSocketAddress address =
        new InetSocketAddress(InetAddress.getLoopbackAddress(), ports.getBasePort());
    HttpConfig config = new HttpConfig(address, List.of(), "", directory, null);
    new HttpGateway(
            config,
            node,
            () -> TermHistory.createWithoutTerms(0, 0),
            new GatewayService(node),
            writeTimeout)
        .start();
  }

  private HttpResponse<InputStream> sendGet() throws Exception {
    return client.send(
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + ports.getBasePort() + "/v1/get"))
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString("{}"))
            .build(),
        HttpResponse.BodyHandlers.ofInputStream());
  }

  @Test
  void sendsJsonThatExceedsTheBudgetForResponses() throws Exception {
    // Each NUL takes 6 bytes in JSON, and the budget is at most 512 MiB.
    int recordCount = (int) Math.min(86, Runtime.getRuntime().maxMemory() / 8 / (6 << 20) + 1);
    startGateway("\0".repeat(1 << 20), recordCount, Duration.ofMinutes(1));

    HttpResponse<InputStream> response = sendGet();

    assertThat(response.statusCode()).isEqualTo(200);
    assertThat(response.body().transferTo(OutputStream.nullOutputStream()))
        .isGreaterThan((long) recordCount * (6 << 20));
  }

  @Test
  void keepsSurrogatePairsAcrossChunks() throws Exception {
    String value = "\uD83D\uDE00\u20AC".repeat(100_000) + "\u009B";
    startGateway(value, 3, Duration.ofMinutes(1));

    String text = new String(sendGet().body().readAllBytes(), UTF_8);

    assertThat(text).doesNotContain("\u009B");
    assertThat(new JsonMapper().readTree(text).findValues("value"))
        .extracting(JsonNode::asText)
        .containsExactly(value, value, value);
  }

  @Test
  void closesAConnectionWhoseResponseStaysUnread() throws Exception {
    startGateway("\0".repeat(1 << 20), 8, Duration.ofMillis(100));
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), ports.getBasePort())) {
      String request =
          "POST /v1/get HTTP/1.1|Host: 127.0.0.1|Content-Type: application/json|Content-Length: 2||{}";
      socket.getOutputStream().write(request.replace("|", "\r\n").getBytes(UTF_8));

      // A write fails once the gateway has closed the connection.
      await().atMost(Duration.ofMinutes(1)).until(() -> !tryWriteByte(socket));
    }
  }

  private static boolean tryWriteByte(Socket socket) {
    try {
      socket.getOutputStream().write('\n');
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
