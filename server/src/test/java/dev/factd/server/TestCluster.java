package dev.factd.server;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.factd.client.ClientOptions;
import dev.factd.client.FactdClient;
import dev.factd.launcher.JavaProcess;
import dev.factd.launcher.JvmProfile;
import dev.factd.launcher.LocalCluster;
import dev.factd.launcher.PortReservation;
import dev.factd.server.security.GenerateCredentialsCommand;
import io.grpc.util.AdvancedTlsX509TrustManager;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.awaitility.core.ConditionFactory;
import picocli.CommandLine;

/** Node processes on loopback, with HTTP, and a client for it. */
public final class TestCluster implements AutoCloseable {
  private static final String HOST = "127.0.0.1";

  private final Path directory;
  private final int nodeCount;
  private final PortReservation ports;
  private final List<JavaProcess> processes = new ArrayList<>();
  private JvmProfile profile = JvmProfile.CLIENT;
  private SSLContext sslContext;
  private HttpClient httpClient = HttpClient.newHttpClient();

  TestCluster(Path directory, int nodeCount) throws IOException {
    this.directory = directory;
    this.nodeCount = nodeCount;
    ports = PortReservation.reserveAny(nodeCount + 1);
  }

  /** The entry point of a node process. */
  public static void main(String[] arguments) {
    System.exit(new CommandLine(new ServerCommand()).execute(arguments));
  }

  static ConditionFactory createWait() {
    return await().atMost(Duration.ofSeconds(60)).pollInSameThread().ignoreExceptions();
  }

  /** Nodes that start after this call use TLS and tokens. */
  void enableSecurity() throws IOException, GeneralSecurityException {
    generateCredentials("credentials", "--nodes", formatNodes());
    AdvancedTlsX509TrustManager trustManager = AdvancedTlsX509TrustManager.newBuilder().build();
    trustManager.updateTrustCredentials(getCredential("ca.pem").toFile());
    sslContext = SSLContext.getInstance("TLS");
    sslContext.init(null, new TrustManager[] {trustManager}, null);
    httpClient = HttpClient.newBuilder().sslContext(sslContext).build();
  }

  /** Nodes that start after this call have the collector and the limits of a real node. */
  void useNodeProfile() {
    profile = JvmProfile.NODE;
  }

  void generateCredentials(String directoryName, String... flags) {
    String[] arguments =
        Stream.concat(
                Stream.of("--directory", directory.resolve(directoryName).toString()),
                Stream.of(flags))
            .toArray(String[]::new);
    assertThat(
            new CommandLine(new GenerateCredentialsCommand())
                .setOut(new PrintWriter(Writer.nullWriter()))
                .execute(arguments))
        .isZero();
  }

  void startAllNodes() throws IOException {
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      startNode(nodeId, "node-" + nodeId);
    }
    IntStream.range(0, nodeCount).forEach(this::waitUntilReady);
    waitUntilBalanced();
  }

  /** The tests do not retry, so none may overlap an election or a leadership transfer. */
  private void waitUntilBalanced() throws IOException {
    ClientOptions options = createClientOptions();
    try (FactdClient client =
        FactdClient.connect(sslContext == null ? options : options.withToken(readToken("admin")))) {
      createWait().until(client::getTopology, LocalCluster::isBalanced);
    }
  }

  JavaProcess startNode(int nodeId, String dataDirectoryName) throws IOException {
    return startNode(nodeId, dataDirectoryName, 3);
  }

  JavaProcess startNode(int nodeId, String dataDirectoryName, int shardCount, String... jvmOptions)
      throws IOException {
    JavaProcess.Builder builder =
        JavaProcess.builder(
                TestCluster.class.getName(),
                directory.resolve("process-" + processes.size() + ".log"))
            .setProfile(profile)
            .addJvmOptions(List.of(jvmOptions))
            .addArguments("--node-id", "" + nodeId, "--nodes", formatNodes())
            .addArguments("--auto-init", "--shards", "" + shardCount)
            .addArguments("--data-directory", directory.resolve(dataDirectoryName).toString())
            .addArguments("--http-port", "" + getHttpPort(nodeId))
            .addArguments("--enable-fault-injection")
            .addArguments("--http-allowed-hosts", "allowed.test");
    if (sslContext != null) {
      builder.addArguments("--security-directory", getCredential("node-" + nodeId).toString());
    }
    processes.add(builder.start());
    return processes.getLast();
  }

  void waitUntilReady(int nodeId) {
    createWait()
        .until(() -> sendRequest(createRequest(nodeId, "GET", "/readyz", "")).statusCode() == 200);
  }

  JavaProcess getProcess(int processIndex) {
    return processes.get(processIndex);
  }

  /** Processes are numbered in the order of their start. */
  String readLog(int processIndex) throws IOException {
    return Files.readString(directory.resolve("process-" + processIndex + ".log"));
  }

  Path getCredential(String name) {
    return directory.resolve("credentials").resolve(name);
  }

  String readToken(String name) throws IOException {
    return Files.readString(getCredential(name + ".token")).strip();
  }

  SSLContext getSslContext() {
    return sslContext;
  }

  int getClientPort(int nodeId) {
    return ports.getBasePort() + nodeId;
  }

  int getPeerPort(int nodeId) {
    return getClientPort(nodeId) + 100;
  }

  int getHttpPort(int nodeId) {
    return getClientPort(nodeId) + 200;
  }

  ClientOptions createClientOptions() {
    return ClientOptions.of(HOST + ":" + getClientPort(0))
        .withCaFile(sslContext == null ? null : getCredential("ca.pem"));
  }

  HttpRequest.Builder createRequest(int nodeId, String method, String path, String body) {
    String scheme = sslContext == null ? "http" : "https";
    return HttpRequest.newBuilder(
            URI.create(scheme + "://" + HOST + ":" + getHttpPort(nodeId) + path))
        .version(HttpClient.Version.HTTP_1_1)
        .header("Content-Type", "application/json")
        .method(method, HttpRequest.BodyPublishers.ofString(body));
  }

  HttpResponse<String> sendRequest(HttpRequest.Builder request)
      throws IOException, InterruptedException {
    return httpClient.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  Stream<String> openStream(HttpRequest.Builder request) {
    return openStreamAsync(request).join();
  }

  CompletableFuture<Stream<String>> openStreamAsync(HttpRequest.Builder request) {
    return httpClient
        .sendAsync(request.build(), HttpResponse.BodyHandlers.ofLines())
        .thenApply(HttpResponse::body);
  }

  String formatNodes() {
    return IntStream.range(0, nodeCount)
        .mapToObj(
            id ->
                String.format(
                    Locale.ROOT, "%d=%s:%d:%d", id, HOST, getClientPort(id), getPeerPort(id)))
        .collect(joining(","));
  }

  /** Returns a reserved port that no node uses. */
  int getUnusedPort() {
    return getPeerPort(nodeCount);
  }

  @Override
  public void close() throws IOException {
    httpClient.shutdownNow();
    processes.forEach(JavaProcess::kill);
    ports.close();
  }
}
