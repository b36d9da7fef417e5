package dev.factd.systemtests.scenarios;

import static dev.factd.systemtests.scenarios.Fixtures.TIMEOUT;

import com.google.common.net.HostAndPort;
import dev.factd.client.ClientOptions;
import dev.factd.protocol.FactdGrpc;
import dev.factd.protocol.GetRequest;
import dev.factd.protocol.GetResponse;
import dev.factd.protocol.GetTopologyRequest;
import dev.factd.protocol.Result;
import dev.factd.protocol.ResultBatch;
import dev.factd.protocol.Topology;
import dev.factd.protocol.WorkRequest;
import dev.factd.protocol.WorkResponse;
import dev.factd.protocol.WriteRequests;
import dev.factd.protocol.WriteResponses;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A gRPC proxy on loopback in front of each node, for writers and workers. It puts its own
 * addresses in the topology, so an SDK never bypasses it. Thread-safe.
 */
final class FaultProxy implements AutoCloseable {
  private final Channels channels;
  private final List<Server> servers = new CopyOnWriteArrayList<>();
  private final List<ClientCallStreamObserver<?>> nodeStreams = new CopyOnWriteArrayList<>();
  private final AtomicInteger droppedCount = new AtomicInteger();
  private final AtomicInteger delayedCount = new AtomicInteger();
  private volatile boolean isDropping;
  private volatile Predicate<Result> isDelayed = _ -> false;
  private volatile Duration delay = Duration.ZERO;

  FaultProxy(TestCluster cluster) throws IOException {
    channels = new Channels(cluster);
    for (ManagedChannel channel : channels.getAll()) {
      servers.add(
          NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
              .addService(new ProxyService(channel))
              .build()
              .start());
    }
  }

  ClientOptions getOptions() {
    return ClientOptions.of(IntStream.range(0, servers.size()).mapToObj(this::getEndpoint).toList())
        .withTimeout(TIMEOUT);
  }

  /** Drops the responses to writes and to commits from now on. */
  void startDropping() {
    isDropping = true;
  }

  /** Ends all streams, so that the SDKs retry, and forwards later responses. */
  void stopDropping() {
    isDropping = false;
    nodeStreams.forEach(stream -> stream.cancel("ended by the proxy", null));
  }

  int getDroppedCount() {
    return droppedCount.get();
  }

  /** Forwards each result that matches {@code filter} after {@code duration}. Others pass it. */
  void delayResults(Predicate<Result> filter, Duration duration) {
    delay = duration;
    isDelayed = filter;
  }

  int getDelayedCount() {
    return delayedCount.get();
  }

  @Override
  public void close() {
    servers.forEach(Server::shutdownNow);
    channels.close();
  }

  private String getEndpoint(int nodeId) {
    String host = InetAddress.getLoopbackAddress().getHostAddress();
    return HostAndPort.fromParts(host, servers.get(nodeId).getPort()).toString();
  }

  private Topology replaceAddresses(Topology topology) {
    Topology.Builder result = topology.toBuilder();
    result.getNodesBuilderList().forEach(node -> node.setClientAddress(getEndpoint(node.getId())));
    return result.build();
  }

  private <T> void forwardResponse(T response, boolean mayDrop, StreamObserver<T> client) {
    if (isDropping && mayDrop) {
      droppedCount.incrementAndGet();
    } else {
      client.onNext(response);
    }
  }

  private void forwardWork(WorkRequest request, StreamObserver<WorkRequest> node) {
    WorkRequest.Builder immediate = request.toBuilder();
    for (ResultBatch.Builder batch : immediate.getResultsBuilderList()) {
      Map<Boolean, List<Result>> results =
          batch.getResultsList().stream().collect(Collectors.partitioningBy(isDelayed));
      batch.clearResults();
      for (Result result : results.getOrDefault(true, List.of())) {
        WorkRequest late =
            WorkRequest.newBuilder().addResults(batch.clone().addResults(result)).build();
        delayedCount.incrementAndGet();
        CompletableFuture.delayedExecutor(delay.toMillis(), TimeUnit.MILLISECONDS, Runnable::run)
            .execute(() -> sendWork(late, node));
      }
      batch.addAllResults(results.getOrDefault(false, List.of()));
    }
    sendWork(immediate.build(), node);
  }

  private synchronized void sendWork(WorkRequest request, StreamObserver<WorkRequest> node) {
    node.onNext(request);
  }

  /** Passes messages to {@code handler}, and the end of the stream to {@code target}. */
  private record Relay<T>(StreamObserver<?> target, Consumer<T> handler)
      implements StreamObserver<T> {
    @Override
    public void onNext(T message) {
      handler.accept(message);
    }

    @Override
    public void onError(Throwable error) {
      target.onError(Status.UNAVAILABLE.withCause(error).asException());
    }

    @Override
    public void onCompleted() {
      target.onCompleted();
    }
  }

  private final class ProxyService extends FactdGrpc.FactdImplBase {
    private final FactdGrpc.FactdStub stub;

    ProxyService(ManagedChannel channel) {
      stub = FactdGrpc.newStub(channel);
    }

    @Override
    public void getTopology(GetTopologyRequest request, StreamObserver<Topology> client) {
      stub.getTopology(
          request, new Relay<>(client, topology -> client.onNext(replaceAddresses(topology))));
    }

    @Override
    public void get(GetRequest request, StreamObserver<GetResponse> client) {
      stub.get(request, client);
    }

    @Override
    public StreamObserver<WriteRequests> streamWrites(StreamObserver<WriteResponses> client) {
      return registerStream(
          stub.streamWrites(
              new Relay<>(client, response -> forwardResponse(response, true, client))));
    }

    @Override
    public StreamObserver<WorkRequest> work(StreamObserver<WorkResponse> client) {
      Consumer<WorkResponse> handler =
          response -> forwardResponse(response, response.getOutcomesCount() > 0, client);
      StreamObserver<WorkRequest> node = registerStream(stub.work(new Relay<>(client, handler)));
      return new Relay<>(node, request -> forwardWork(request, node));
    }

    private <T> StreamObserver<T> registerStream(StreamObserver<T> stream) {
      nodeStreams.add((ClientCallStreamObserver<T>) stream);
      return stream;
    }
  }
}
