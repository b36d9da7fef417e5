package dev.factd.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.factd.client.FactdClient;
import dev.factd.client.LookupOptions;
import dev.factd.protocol.Change;
import dev.factd.protocol.DefineRequest;
import dev.factd.protocol.Definition;
import dev.factd.protocol.FactdGrpc;
import dev.factd.protocol.GetTopologyRequest;
import dev.factd.protocol.Limits;
import dev.factd.protocol.LookupRequest;
import dev.factd.protocol.WriteRequest;
import dev.factd.server.security.NodeCredentials;
import dev.factd.transport.PeerTls;
import dev.factd.transport.PeerTransport;
import dev.factd.transport.TransportConfig;
import dev.factd.worker.Worker;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientInterceptors;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.TlsChannelCredentials;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.reflection.v1.ServerReflectionGrpc;
import io.grpc.reflection.v1.ServerReflectionRequest;
import io.grpc.reflection.v1.ServiceResponse;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.MetadataUtils;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Three processes with TLS and tokens. */
@Timeout(120)
final class SecureClusterTest {
  private static final List<String> ROLES =
      List.of("reader", "writer", "worker", "subscriber", "admin");

  /** A call that is not listed must be for admin alone. */
  private static final Map<String, List<String>> CALLS_BY_ROLE =
      Map.of(
          "reader",
              List.of(
                  "Get",
                  "Lookup",
                  "StreamLookups",
                  "Explain",
                  "ScanFacts",
                  "ListFacts",
                  "WaitForRepairs",
                  "ScanEvidence",
                  "GetRollout",
                  "ListFunctions",
                  "ListWorkers",
                  "GetTopology",
                  "GetNodeStatus"),
          "writer", List.of("Write", "StreamWrites", "Define"),
          "worker", List.of("Work"),
          "subscriber", List.of("Subscribe", "Unsubscribe", "CreateRequestId", "Consume"));

  private static TestCluster cluster;
  private static ManagedChannel channel;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory, 3);
    cluster.enableSecurity();
    cluster.startAllNodes();
    channel =
        Grpc.newChannelBuilderForAddress(
                "127.0.0.1",
                cluster.getClientPort(0),
                TlsChannelCredentials.newBuilder()
                    .trustManager(cluster.getCredential("ca.pem").toFile())
                    .build())
            .build();
  }

  @AfterAll
  static void stopClusterAndCheckLogsForSecrets() throws IOException {
    cluster.close();
    channel.shutdownNow();
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      assertThat(cluster.readLog(nodeId)).contains("with TLS").doesNotContain("factd_", "-----");
    }
  }

  @Test
  void repairsAFactAndNotifiesWithOneTokenForEachRole() throws Exception {
    ByteString value = ByteString.copyFromUtf8("42");
    assertThat(sendRequest("subscriber", "PUT", "/v1/subscriptions/all")).isEqualTo(200);
    try (FactdClient writer =
            FactdClient.connect(
                cluster.createClientOptions().withToken(cluster.readToken("writer")));
        Worker _ =
            Worker.builder(cluster.createClientOptions().withToken(cluster.readToken("worker")))
                .register("constant", _ -> value)
                .start();
        Stream<String> lines =
            cluster.openStream(createRequest("subscriber", "GET", "/v1/notices/all"))) {
      writer.define(Definition.newBuilder().setKey("answer").setFunction("constant").build());
      assertThat(writer.lookup("answer", LookupOptions.waitFor(Duration.ofSeconds(60))).getValue())
          .isEqualTo(value);
      assertThat(lines.anyMatch(line -> line.contains("\"key\":\"answer\""))).isTrue();
    }
  }

  @Test
  void checksTheRoleOfEveryCall() throws Exception {
    for (MethodDescriptor<?, ?> method : FactdGrpc.getServiceDescriptor().getMethods()) {
      String name = method.getBareMethodName();
      assertThat(callWithoutRequest(channel, method))
          .as(name)
          .isEqualTo(Status.Code.UNAUTHENTICATED);
      assertThat(callWithoutRequest(addToken("factd_unknown"), method))
          .as(name)
          .isEqualTo(Status.Code.UNAUTHENTICATED);
      for (String role : ROLES) {
        boolean isAllowed =
            role.equals("admin")
                || CALLS_BY_ROLE.get("reader").contains(name)
                || CALLS_BY_ROLE.get(role).contains(name);
        Status.Code code = callWithoutRequest(addToken(cluster.readToken(role)), method);
        assertThat(code)
            .as("%s as %s", name, role)
            .isIn(
                isAllowed
                    ? List.of(Status.Code.OK, Status.Code.INTERNAL)
                    : List.of(Status.Code.PERMISSION_DENIED));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "GET, /v1/evidence/a, reader",
    "PUT, /v1/evidence/a, writer",
    "DELETE, /v1/evidence/a, writer",
    "GET, /v1/evidence, reader",
    "GET, /v1/facts/a, reader",
    "PUT, /v1/facts/a, writer",
    "DELETE, /v1/facts/a, writer",
    "GET, /v1/facts, reader",
    "GET, /v1/explain/a, reader",
    "POST, /v1/write, writer",
    "POST, /v1/get, reader",
    "POST, /v1/define, writer",
    "POST, /v1/lookup, reader",
    "PUT, /v1/subscriptions/a, subscriber",
    "DELETE, /v1/subscriptions/a, subscriber",
    "POST, /v1/request-ids, subscriber",
    "GET, /v1/notices/a, subscriber",
    "POST, /v1/acknowledgements/a, subscriber",
    "GET, /v1/topology, reader",
    "GET, /v1/status, reader",
    "GET, /v1/cluster, reader",
    "GET, /metrics, reader"
  })
  void checksTheRoleOfEveryRoute(String method, String path, String requiredRole) throws Exception {
    // The unknown parameter makes an authorized request fail with 400, before it has any effect.
    String invalidPath = path + "?unknown=1";
    assertThat(cluster.sendRequest(cluster.createRequest(0, method, invalidPath, "")).statusCode())
        .isEqualTo(401);
    for (String role : ROLES) {
      boolean isAllowed =
          role.equals("admin") || role.equals(requiredRole) || requiredRole.equals("reader");
      assertThat(sendRequest(role, method, invalidPath)).as(role).isEqualTo(isAllowed ? 400 : 403);
    }
  }

  @Test
  void servesHealthToAnyoneAndReflectionToReaders() throws Exception {
    assertThat(
            HealthGrpc.newBlockingV2Stub(channel)
                .check(HealthCheckRequest.getDefaultInstance())
                .getStatus())
        .isEqualTo(ServingStatus.SERVING);
    assertThat(callWithoutRequest(channel, ServerReflectionGrpc.getServerReflectionInfoMethod()))
        .isEqualTo(Status.Code.UNAUTHENTICATED);
    var call =
        ServerReflectionGrpc.newBlockingV2Stub(addToken(cluster.readToken("reader")))
            .serverReflectionInfo();
    call.write(ServerReflectionRequest.newBuilder().setListServices("").build());
    assertThat(call.read().getListServicesResponse().getServiceList())
        .extracting(ServiceResponse::getName)
        .contains(FactdGrpc.SERVICE_NAME);
    call.write(
        ServerReflectionRequest.newBuilder()
            .setFileContainingSymbol(FactdGrpc.SERVICE_NAME)
            .build());
    assertThat(call.read().getFileDescriptorResponse().getFileDescriptorProtoList()).isNotEmpty();
    call.halfClose();
  }

  @Test
  void refusesAPlaintextClient() {
    ManagedChannel plaintext =
        Grpc.newChannelBuilderForAddress(
                "127.0.0.1", cluster.getClientPort(0), InsecureChannelCredentials.create())
            .build();
    assertThatThrownBy(
            () ->
                FactdGrpc.newBlockingV2Stub(plaintext)
                    .getTopology(GetTopologyRequest.getDefaultInstance()))
        .hasMessageStartingWith("UNAVAILABLE");
    plaintext.shutdownNow();
  }

  @Test
  void addsAndRevokesATokenWithoutARestart() throws Exception {
    Path file = cluster.getCredential("subscriber-temporary.token");
    String token = "factd_" + "t".repeat(40);
    Files.writeString(file, token);
    cluster.generateCredentials("credentials");
    for (int nodeId : List.of(0, 1, 2)) {
      HttpRequest.Builder request =
          cluster
              .createRequest(nodeId, "PUT", "/v1/subscriptions/none?prefix=none", "")
              .header("Authorization", "Bearer " + token);
      TestCluster.createWait().until(() -> cluster.sendRequest(request).statusCode() == 200);
    }
    var call = FactdGrpc.newBlockingV2Stub(addToken(token)).streamLookups();
    LookupRequest lookup = LookupRequest.newBuilder().addKeys("a").build();
    call.write(lookup);
    assertThat(call.read().getResultsCount()).isEqualTo(1);
    var reflectionCall =
        ServerReflectionGrpc.newBlockingV2Stub(addToken(token)).serverReflectionInfo();
    ServerReflectionRequest listing =
        ServerReflectionRequest.newBuilder().setListServices("").build();
    reflectionCall.write(listing);
    assertThat(reflectionCall.read().hasListServicesResponse()).isTrue();
    // This lookup waits for a fact without a worker, so its result follows no further request.
    var writer = FactdGrpc.newBlockingV2Stub(addToken(cluster.readToken("writer")));
    writer.define(
        DefineRequest.newBuilder()
            .addDefinitions(Definition.newBuilder().setKey("waiting").setFunction("absent"))
            .build());
    var waitingCall = FactdGrpc.newBlockingV2Stub(addToken(token)).streamLookups();
    waitingCall.write(
        lookup.toBuilder().addKeys("waiting").setWaitMs(Limits.MAX_WAIT_MILLIS).build());
    assertThat(waitingCall.read().getResultsCount()).isEqualTo(1);
    try (Stream<String> lines =
        cluster.openStream(createRequest("subscriber-temporary", "GET", "/v1/notices/none"))) {
      Files.delete(file);
      cluster.generateCredentials("credentials");
      assertThat(lines.anyMatch(line -> line.contains("revoked"))).isTrue();
    }
    TestCluster.createWait()
        .until(
            () ->
                callWithoutRequest(addToken(token), FactdGrpc.getWorkMethod())
                    == Status.Code.UNAUTHENTICATED);
    reflectionCall.write(listing);
    assertThatThrownBy(reflectionCall::read).hasMessageStartingWith("UNAUTHENTICATED");
    call.write(lookup);
    assertThatThrownBy(call::read).hasMessageStartingWith("UNAUTHENTICATED");
    writer.write(
        WriteRequest.newBuilder().addChanges(Change.newBuilder().setDeleteFact("waiting")).build());
    assertThatThrownBy(waitingCall::read).hasMessageStartingWith("UNAUTHENTICATED");
  }

  @Test
  void keepsItsCredentialsWhileAFileIsInvalid() throws Exception {
    Files.writeString(
        cluster.getCredential("node-0/token-hashes"), "admin " + cluster.readToken("admin"));
    TestCluster.createWait().until(() -> cluster.readLog(0).contains("line 1 is not of the form"));
    assertThat(sendRequest("reader", "GET", "/v1/topology")).isEqualTo(200);
    cluster.generateCredentials("credentials");
  }

  @Test
  void keepsItsAuthorityWhileTheFileDoesNotCoverItsCertificate() throws Exception {
    cluster.generateCredentials("unrelated", "--nodes", "8=127.0.0.1:1:2");
    Path file = cluster.getCredential("node-0/ca.pem");
    String authority = Files.readString(file);

    Files.writeString(file, Files.readString(cluster.getCredential("../unrelated/ca.pem")));
    try {
      TestCluster.createWait()
          .until(() -> cluster.readLog(0).matches("(?s).*ca\\.pem: [^\n]*trust anchors.*"));
    } finally {
      Files.writeString(file, authority);
    }
  }

  @Test
  void renewsACertificateWithoutARestart() throws Exception {
    X509Certificate previous = fetchCertificate(cluster.getClientPort(1));
    cluster.generateCredentials("credentials", "--nodes", cluster.formatNodes());
    for (int port :
        List.of(cluster.getClientPort(1), cluster.getHttpPort(1), cluster.getPeerPort(1))) {
      TestCluster.createWait().until(() -> !fetchCertificate(port).equals(previous));
    }
  }

  @Test
  void acceptsOnlyAPeerWithItsOwnCertificateFromThisAuthority() throws Exception {
    String joiningNode = "7=127.0.0.1:1:2";
    cluster.generateCredentials("credentials", "--nodes", joiningNode);
    PeerTls validTls = new NodeCredentials(cluster.getCredential("node-7"), 7).createPeerTls();
    cluster.generateCredentials("foreign", "--nodes", joiningNode);
    Path foreignDirectory = cluster.getCredential("../foreign/node-7");
    // The foreign node trusts this cluster, so only this cluster's check can refuse it.
    Files.writeString(
        foreignDirectory.resolve("ca.pem"),
        Files.readString(foreignDirectory.resolve("ca.pem"))
            + Files.readString(cluster.getCredential("ca.pem")));
    assertPeerOutcome(
        7, new NodeCredentials(foreignDirectory, 7).createPeerTls(), "SSLHandshakeException");
    assertPeerOutcome(8, validTls, "expected CN=factd-node-8");
    assertPeerOutcome(7, null, "NotSslRecordException");
    assertPeerOutcome(7, validTls, "Connected to node 7");
  }

  /** Connects a transport to node 2, and waits for that node's log to have {@code expectedText}. */
  private static void assertPeerOutcome(int nodeId, PeerTls tls, String expectedText)
      throws Exception {
    EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    int port = cluster.getUnusedPort();
    TransportConfig config =
        new TransportConfig(
            nodeId,
            "factd",
            new InetSocketAddress(InetAddress.getLoopbackAddress(), port),
            "127.0.0.1:" + port,
            tls);
    int logLength = cluster.readLog(2).length();
    try (PeerTransport transport = new PeerTransport(config, loop.next())) {
      transport.start();
      transport.setPeerAddresses(Map.of(2, "127.0.0.1:" + cluster.getPeerPort(2)));
      TestCluster.createWait()
          .untilAsserted(
              () -> assertThat(cluster.readLog(2).substring(logLength)).contains(expectedText));
      TestCluster.createWait()
          .until(() -> transport.isConnected(2) == expectedText.startsWith("Connected"));
    } finally {
      loop.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
    }
  }

  private static X509Certificate fetchCertificate(int port) throws IOException {
    try (SSLSocket socket =
        (SSLSocket)
            cluster
                .getSslContext()
                .getSocketFactory()
                .createSocket(InetAddress.getLoopbackAddress(), port)) {
      socket.startHandshake();
      X509Certificate certificate = (X509Certificate) socket.getSession().getPeerCertificates()[0];
      // A resumed session would report this certificate again.
      socket.getSession().invalidate();
      return certificate;
    }
  }

  /** Without a request, an authorized stream ends with OK and a unary call with INTERNAL. */
  private static Status.Code callWithoutRequest(Channel target, MethodDescriptor<?, ?> method)
      throws InterruptedException {
    MethodDescriptor.Marshaller<Empty> marshaller =
        ProtoUtils.marshaller(Empty.getDefaultInstance());
    var call =
        ClientCalls.blockingBidiStreamingCall(
            target,
            method.toBuilder(marshaller, marshaller)
                .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
                .build(),
            CallOptions.DEFAULT);
    call.halfClose();
    try {
      assertThat(call.read()).isNull();
      return Status.Code.OK;
    } catch (StatusException e) {
      return e.getStatus().getCode();
    }
  }

  private static Channel addToken(String token) {
    Metadata headers = new Metadata();
    headers.put(
        Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "Bearer " + token);
    return ClientInterceptors.intercept(
        channel, MetadataUtils.newAttachHeadersInterceptor(headers));
  }

  private static HttpRequest.Builder createRequest(String tokenName, String method, String path)
      throws IOException {
    return cluster
        .createRequest(0, method, path, "")
        .header("Authorization", "Bearer " + cluster.readToken(tokenName));
  }

  private static int sendRequest(String role, String method, String path) throws Exception {
    return cluster.sendRequest(createRequest(role, method, path)).statusCode();
  }
}
