package dev.factd.server.recovery;

import com.google.common.net.HostAndPort;
import dev.factd.protocol.Headers;
import dev.factd.protocol.NodeInfo;
import io.grpc.ChannelCredentials;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.TlsChannelCredentials;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.MetadataUtils;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.UnknownHostException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Finds the members of a cluster that still run, with the gRPC health check on their client ports.
 * A recovery or a restore beside them would split the cluster in two.
 */
public final class MemberProbe {
  private static final int TIMEOUT_SECONDS = 5;

  /**
   * The caller may have lost the cluster's certificate authority. The check needs no token, and a
   * forged response can only prevent a recovery, so the probe accepts every certificate.
   */
  private static final List<ChannelCredentials> CREDENTIALS =
      List.of(
          InsecureChannelCredentials.create(),
          TlsChannelCredentials.newBuilder()
              .trustManager(InsecureTrustManagerFactory.INSTANCE.getTrustManagers())
              .build());

  /**
   * The members that have responded, or that accept connections and stay silent, as a paused
   * process does. Such a node would serve again when it resumes.
   *
   * @param readyNodes those of {@code runningNodes} that serve requests
   */
  public record Result(List<NodeInfo> runningNodes, List<NodeInfo> readyNodes) {
    /** Returns whether a node serves, or most of {@code rootVoterIds} run and may soon serve. */
    public boolean isClusterAlive(Collection<Integer> rootVoterIds) {
      long voterCount =
          runningNodes.stream().filter(node -> rootVoterIds.contains(node.getId())).count();
      return !readyNodes.isEmpty() || 2 * voterCount > rootVoterIds.size();
    }

    /** Returns a text such as "node 1 at a:7400, node 2 at b:7400". */
    public String describeRunningNodes() {
      return runningNodes.stream()
          .map(node -> "node " + node.getId() + " at " + node.getClientAddress())
          .collect(Collectors.joining(", "));
    }
  }

  private MemberProbe() {}

  /**
   * Probes all {@code nodes} concurrently, and blocks for about 5 s if one does not respond.
   *
   * @param clusterUid nodes with another uid, or an empty data directory, do not count; 0 accepts
   *     every node
   */
  public static Result probeNodes(List<NodeInfo> nodes, long clusterUid) {
    Metadata headers = new Metadata();
    if (clusterUid != 0) {
      headers.put(Headers.CLUSTER_UID, Long.toString(clusterUid));
    }
    Map<NodeInfo, Boolean> readinessByNode = new ConcurrentHashMap<>();
    runConcurrently(
        nodes,
        node ->
            probeAddress(
                HostAndPort.fromString(node.getClientAddress()),
                headers,
                isReady -> readinessByNode.merge(node, isReady, Boolean::logicalOr)));
    List<NodeInfo> runningNodes = nodes.stream().filter(readinessByNode::containsKey).toList();
    return new Result(
        runningNodes,
        nodes.stream().filter(node -> readinessByNode.getOrDefault(node, false)).toList());
  }

  /** Probes every IP address of the host, because gRPC would wait for a silent first one. */
  private static void probeAddress(
      HostAndPort address, Metadata headers, Consumer<Boolean> readinessHandler) {
    List<InetAddress> hostAddresses;
    try {
      hostAddresses = List.of(InetAddress.getAllByName(address.getHost()));
    } catch (UnknownHostException _) {
      return; // The name of a lost machine may be gone too.
    }
    runConcurrently(
        hostAddresses,
        hostAddress -> {
          InetSocketAddress target =
              new InetSocketAddress(hostAddress.getHostAddress(), address.getPort());
          AtomicBoolean isSilent = new AtomicBoolean(true);
          CompletableFuture<Boolean> isAccepting =
              CompletableFuture.supplyAsync(
                  () -> acceptsConnection(target), Thread.ofVirtual()::start);
          runConcurrently(
              CREDENTIALS,
              credentials -> {
                if (checkHealth(target, credentials, headers, readinessHandler)) {
                  isSilent.set(false);
                }
              });
          if (isSilent.get() && isAccepting.join()) {
            readinessHandler.accept(false);
          }
        });
  }

  private static boolean acceptsConnection(InetSocketAddress target) {
    try (Socket socket = new Socket()) {
      socket.connect(target, (int) TimeUnit.SECONDS.toMillis(TIMEOUT_SECONDS));
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** Returns false after a timeout, and true after any response or a closed connection. */
  private static boolean checkHealth(
      InetSocketAddress target,
      ChannelCredentials credentials,
      Metadata headers,
      Consumer<Boolean> readinessHandler) {
    ManagedChannel channel =
        NettyChannelBuilder.forAddress(target, credentials)
            .intercept(MetadataUtils.newAttachHeadersInterceptor(headers))
            .build();
    try {
      HealthCheckResponse response =
          HealthGrpc.newBlockingStub(channel)
              .withDeadlineAfter(TIMEOUT_SECONDS, TimeUnit.SECONDS)
              .check(HealthCheckRequest.getDefaultInstance());
      readinessHandler.accept(response.getStatus() == ServingStatus.SERVING);
      return true;
    } catch (StatusRuntimeException e) {
      return e.getStatus().getCode() != Status.Code.DEADLINE_EXCEEDED;
    } finally {
      channel.shutdownNow();
    }
  }

  /** Waits for all calls, and throws if one has thrown: a failed probe proves nothing. */
  private static <T> void runConcurrently(List<T> elements, Consumer<T> action) {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      elements.stream()
          .map(element -> CompletableFuture.runAsync(() -> action.accept(element), executor))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }
}
