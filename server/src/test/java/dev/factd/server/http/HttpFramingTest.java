package dev.factd.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import com.google.common.reflect.Reflection;
import dev.factd.core.api.NodeApi;
import dev.factd.core.root.TermHistory;
import dev.factd.launcher.PortReservation;
import dev.factd.protocol.GetResponse;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import dev.factd.server.grpc.GatewayService;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Only a request that arrives whole reaches the node. */
@Timeout(120)
final class HttpFramingTest {
  private static final String PUT = "PUT /v1/evidence/rate HTTP/1.1|Host: 127.0.0.1|";
  private static final List<String> writtenValues = new CopyOnWriteArrayList<>();
  private static PortReservation ports;

  @BeforeAll
  static void startGateway(@TempDir Path directory) throws Exception {
    NodeApi node =
        Reflection.newProxy(
            NodeApi.class,
            (_, method, arguments) -> {
              if (method.getName().equals("getEvidence")) {
                return CompletableFuture.completedFuture(GetResponse.getDefaultInstance());
              }
              writtenValues.add(
                  ((WriteRequest) arguments[0]).getChanges(0).getPut().getValue().toStringUtf8());
              return CompletableFuture.completedFuture(
                  WriteResponse.newBuilder()
                      .setOutcome(WriteOutcome.WRITE_OUTCOME_APPLIED)
                      .build());
            });
    ports = PortReservation.reserveAny(1);
    InetSocketAddress address =
        new InetSocketAddress(InetAddress.getLoopbackAddress(), ports.getBasePort());
    new HttpGateway(
            new HttpConfig(address, List.of(), "", directory, null),
            node,
            () -> TermHistory.createWithoutTerms(7, 7),
            new GatewayService(node))
        .start();
  }

  @AfterAll
  static void releasePort() throws Exception {
    ports.close();
  }

  /** Sends {@code request}, with CRLF for each '|', closes the output, and returns the response. */
  private static String sendRequest(String request) throws IOException {
    writtenValues.clear();
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), ports.getBasePort())) {
      socket.getOutputStream().write(request.replace("|", "\r\n").getBytes(UTF_8));
      socket.shutdownOutput();
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Content-Length: 3||new",
        "Transfer-Encoding: chunked||1|n|2|ew|0||",
        "Expect: 100-continue|Content-Length: 3||new"
      })
  void writesNothingIfTheRequestIsCutAtAnyByte(String suffix) throws IOException {
    String request = (PUT + suffix).replace("|", "\r\n");
    for (int length = 0; length < request.length(); length++) {
      assertThat(sendRequest(request.substring(0, length))).doesNotContain("200 OK");
      assertThat(writtenValues).as("after %s bytes", length).isEmpty();
    }
    assertThat(sendRequest(request)).contains("200 OK");
    assertThat(writtenValues).containsExactly("new");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "Content-Range: bytes 4-7/8|Content-Length: 4||INAL; 400; Content-Range",
        "|; 411; Content-Length",
        "Content-Length: 1|Content-Length: 3||new; 400; malformed",
        "Transfer-Encoding: gzip, chunked||3|new|0||; 415; Transfer-Encoding",
        "Transfer-Encoding: chunked||3|new|x||; 400; malformed"
      })
  void refusesAPartialOrAmbiguousBody(String suffix, int statusCode, String cause)
      throws IOException {
    assertThat(sendRequest(PUT + suffix))
        .startsWith("HTTP/1.1 " + statusCode)
        .contains("INVALID_ARGUMENT", cause);
    assertThat(writtenValues).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE /v1/evidence/rate",
        "DELETE /v1/facts/quote",
        "PUT /v1/subscriptions/audit",
        "GET /v1/list"
      })
  void routeWithoutABodyRefusesOneBeforeItRuns(String requestLine) throws IOException {
    String head = requestLine + " HTTP/1.1|Host: 127.0.0.1|";
    for (String suffix :
        List.of(
            "Content-Length: 2||{}",
            "Transfer-Encoding: chunked||2|{}|0||",
            "Expect: 100-continue|Content-Length: 2||")) {
      assertThat(sendRequest(head + suffix)).startsWith("HTTP/1.1 400").contains("takes no body");
    }
    assertThat(sendRequest(head + "Content-Length: 2||")).doesNotContain("200 OK");
    assertThat(writtenValues).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {", \"value\": null", ", \"value_base64\": null", ""})
  void refusesANullOrMissingValue(String field) throws IOException {
    String body = "{\"changes\": [{\"put\": {\"key\": \"rate\"" + field + "}}]}";
    assertThat(
            sendRequest(
                "POST /v1/write HTTP/1.1|Host: 127.0.0.1|Content-Type: application/json|Content-Length: "
                    + body.length()
                    + "||"
                    + body))
        .startsWith("HTTP/1.1 400")
        .contains("value is null or missing");
    assertThat(writtenValues).isEmpty();
  }

  @Test
  void appliesPipelinedRequestsInOrder() throws IOException {
    String response =
        sendRequest(
            PUT
                + "Content-Length: 1||a"
                + PUT
                + "If-Match: 1|Content-Length: 1||b"
                + PUT
                + "Content-Length: 0||");
    assertThat(response).containsSubsequence("200 OK", "400 Bad Request", "200 OK");
    assertThat(writtenValues).containsExactly("a", "");
  }

  @Test
  void appliesManyPipelinedRequests() throws IOException {
    sendRequest((PUT + "Content-Length: 1||a").repeat(300));
    assertThat(writtenValues).hasSize(300);
  }

  @Test
  void chunkedUploadsCountOnlyTheBytesThatHaveArrived() throws IOException {
    String head =
        "POST /v1/write HTTP/1.1|Host: 127.0.0.1|Content-Type: application/json|"
            + "Transfer-Encoding: chunked|Expect: 100-continue||";
    try (Closer closer = Closer.create()) {
      for (int count = 0; count < 20; count++) {
        Socket socket =
            closer.register(new Socket(InetAddress.getLoopbackAddress(), ports.getBasePort()));
        socket.getOutputStream().write(head.replace("|", "\r\n").getBytes(UTF_8));
        assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8))
            .isEqualTo("HTTP/1.1 100");
      }
    }
  }

  @Test
  void positionOfAnotherHistoryIsRefused() throws IOException {
    assertThat(sendRequest(PUT + "factd-position: 7.7.1|Content-Length: 4||lost"))
        .contains("503", "lacks revision 7")
        .doesNotContain("factd-position");
    assertThat(writtenValues).doesNotContain("lost");
    assertThat(sendRequest(PUT + "factd-position: 7.7.0|Content-Length: 3||new"))
        .contains("200", "factd-position: 7.7.0\r\n");
  }

  @Test
  void responseHasTheRecoveryEpoch() throws IOException {
    assertThat(sendRequest(PUT + "Content-Length: 3||new")).contains("factd-recovery-epoch: 7\r\n");
  }
}
