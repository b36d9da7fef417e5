package dev.factd.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The limits in docs/http.md, on a single node. */
final class HttpLimitsTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startNode(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 1);
    cluster.startAllNodes();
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
