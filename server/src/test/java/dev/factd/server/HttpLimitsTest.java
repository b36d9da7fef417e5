package dev.factd.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The limits in docs/http.md, on a single node. */
final class HttpLimitsTest {
  private static TestCluster cluster;

  private final List<Socket> sockets = new ArrayList<>();

  @BeforeAll
  static void startNode(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 1);
    cluster.startAllNodes();
  }

  /** The node accepts requests again once the connections have ended. */
  @AfterEach
  void closeSockets() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    // A request of the largest size finds room only after the node has noticed one of the ends.
    HttpRequest.Builder request =
        cluster.createRequest(0, "POST", "/v1/get", "{}" + " ".repeat((16 << 20) - 2));
    TestCluster.createWait().until(() -> cluster.sendRequest(request).statusCode() == 200);
  }

  @AfterAll
  static void stopNode() throws IOException {
    cluster.close();
  }

  @Test
  void refusesABodyWithTooManyTokens() throws Exception {
    String body = "{\"keys\":[" + "\"a\",".repeat(1 << 20) + "\"a\"]}";
    HttpResponse<String> response =
        cluster.sendRequest(cluster.createRequest(0, "POST", "/v1/get", body));
    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(response.body()).containsIgnoringCase("token").contains("1048576");
  }

  @Test
  void refusesABodyAboveSixteenMebibytes() throws Exception {
    String body = "{\"keys\":[\"a\"]}" + " ".repeat(16 << 20);
    assertThat(cluster.sendRequest(cluster.createRequest(0, "POST", "/v1/get", body)).statusCode())
        .isEqualTo(413);
  }

  @Test
  void refusesABodyWhileOthersFillTheBuffers() throws Exception {
    HttpRequest.Builder request = cluster.createRequest(0, "POST", "/v1/get", "{}");
    String header =
        String.format(
            Locale.ROOT,
            "POST /v1/get HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n",
            16 << 20);
    // Eight uploads fill the buffers. One that overlaps a probe is refused, so each probe adds one.
    TestCluster.createWait()
        .until(
            () -> {
              openSocket().getOutputStream().write(header.getBytes(UTF_8));
              HttpResponse<String> response = cluster.sendRequest(request);
              return response.statusCode() == 429 && response.body().contains("too many large");
            });
    assertThat(sockets).hasSizeGreaterThanOrEqualTo(8);
  }

  @Test
  void closesAConnectionAboveTheLimit() throws Exception {
    for (int count = 0; count < 2048; count++) {
      openSocket();
    }

    // The node closes an idle connection too, but only after 30 s.
    TestCluster.createWait()
        .until(
            () -> {
              Socket socket = openSocket();
              socket.setSoTimeout(1_000);
              return socket.getInputStream().read() == -1;
            });
  }

  private Socket openSocket() throws IOException {
    sockets.add(new Socket(InetAddress.getLoopbackAddress(), cluster.getHttpPort(0)));
    return sockets.getLast();
  }

  @Test
  void refusesANoticeStreamAboveTheLimitUntilOthersEnd() throws Exception {
    cluster.sendRequest(cluster.createRequest(0, "PUT", "/v1/subscriptions/audit", ""));
    HttpRequest.Builder request = cluster.createRequest(0, "GET", "/v1/notices/audit", "");
    List<CompletableFuture<Stream<String>>> streams =
        Stream.generate(() -> cluster.openStreamAsync(request)).limit(64).toList();
    streams.forEach(CompletableFuture::join);

    HttpResponse<String> refusal = cluster.sendRequest(request);
    assertThat(refusal.statusCode()).isEqualTo(429);
    assertThat(refusal.body()).contains("64 notice streams");

    streams.getFirst().join().close();
    TestCluster.createWait()
        .until(
            () -> {
              try (Stream<String> lines = cluster.openStream(request)) {
                return lines.findFirst().orElseThrow().startsWith(":");
              }
            });
  }
}
