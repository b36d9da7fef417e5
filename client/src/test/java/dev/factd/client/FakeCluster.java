package dev.factd.client;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.factd.protocol.ConsumeRequest;
import dev.factd.protocol.ConsumeResponse;
import dev.factd.protocol.CreateRequestIdRequest;
import dev.factd.protocol.CreateRequestIdResponse;
import dev.factd.protocol.DefineRequest;
import dev.factd.protocol.DefineResponse;
import dev.factd.protocol.EvidenceRecord;
import dev.factd.protocol.FactdGrpc;
import dev.factd.protocol.GetNodeStatusRequest;
import dev.factd.protocol.GetRequest;
import dev.factd.protocol.GetResponse;
import dev.factd.protocol.GetTopologyRequest;
import dev.factd.protocol.Headers;
import dev.factd.protocol.Limits;
import dev.factd.protocol.LookupRequest;
import dev.factd.protocol.LookupResponse;
import dev.factd.protocol.NodeInfo;
import dev.factd.protocol.NodeStatus;
import dev.factd.protocol.ScanFactsRequest;
import dev.factd.protocol.ScanFactsResponse;
import dev.factd.protocol.ShardInfo;
import dev.factd.protocol.SubscribeRequest;
import dev.factd.protocol.SubscribeResponse;
import dev.factd.protocol.Topology;
import dev.factd.protocol.WorkRequest;
import dev.factd.protocol.WorkResponse;
import dev.factd.protocol.WriteRequests;
import dev.factd.protocol.WriteResponses;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;

/** gRPC servers on loopback whose responses a test scripts. Every node replicates the one shard. */
public final class FakeCluster implements AutoCloseable {
  private static final Context.Key<Integer> SERVING_ID = Context.key("serving-id");
  private static final Context.Key<Integer> RECEIVING_ID = Context.key("receiving-id");

  public final FakeEndpoint<LookupRequest, LookupResponse> lookups = new FakeEndpoint<>();
  public final FakeEndpoint<WriteRequests, WriteResponses> writes = new FakeEndpoint<>();
  public final FakeEndpoint<WorkRequest, WorkResponse> work = new FakeEndpoint<>();
  public final FakeEndpoint<ConsumeRequest, ConsumeResponse> consumers = new FakeEndpoint<>();
  public final FakeEndpoint<DefineRequest, DefineResponse> defines = new FakeEndpoint<>();
  public final FakeEndpoint<SubscribeRequest, SubscribeResponse> subscribes = new FakeEndpoint<>();
  public final FakeEndpoint<ScanFactsRequest, ScanFactsResponse> scans = new FakeEndpoint<>();

  /** These nodes never answer an evidence read, as if their barriers could not complete. */
  public final Set<Integer> partitionedIds = ConcurrentHashMap.newKeySet();

  /** These nodes ignore the calls on their own port, and still serve relayed ones. */
  public final Set<Integer> unreachableIds = ConcurrentHashMap.newKeySet();

  /** Applies to the streams that open later. */
  volatile boolean ignoresConsumerProbes;

  /** How long a node takes for an evidence read, by node id. */
  public final Map<Integer, Duration> readDelays = new ConcurrentHashMap<>();

  /** These nodes describe themselves as members of another cluster. */
  final Set<Integer> foreignIds = ConcurrentHashMap.newKeySet();

  /** The recovery epoch of all responses. Evidence reads have at least {@code readEpoch}. */
  volatile long epoch;

  volatile long readEpoch;

  /** Errors have no recovery epoch, like those of gRPC or a proxy. */
  volatile boolean omitsTrailers;

  volatile List<Integer> slowIds = List.of();

  public volatile int leaderId;
  public volatile long leaderTerm;
  public volatile long revision = 100;
  public volatile boolean isAccessDenied;
  public volatile boolean isRefusingReads;
  public volatile Duration topologyDelay = Duration.ZERO;
  private final Set<Integer> hiddenIds = ConcurrentHashMap.newKeySet();
  private final List<Server> servers = new CopyOnWriteArrayList<>();
  private final List<NodeInfo> nodes = new CopyOnWriteArrayList<>();

  public FakeCluster(int nodeCount) {
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      addNode();
    }
  }

  public void addNode() {
    int nodeId = servers.size();
    servers.add(startServer(nodeId, 0));
    nodes.add(
        NodeInfo.newBuilder()
            .setId(nodeId)
            .setZone("zone-" + nodeId)
            .setClientAddress("127.0.0.1:" + servers.get(nodeId).getPort())
            .build());
  }

  /** Omits a node from later topologies. It goes on serving, as a load balancer would. */
  public void hideNode(int nodeId) {
    hiddenIds.add(nodeId);
  }

  /** Replaces the node's address in later topologies, as if its own port were a port forward. */
  void advertiseAddress(int nodeId, String address) {
    nodes.set(nodeId, nodes.get(nodeId).toBuilder().setClientAddress(address).build());
  }

  public void killNode(int nodeId) throws InterruptedException {
    servers.get(nodeId).shutdownNow().awaitTermination();
  }

  public void restartNode(int nodeId) {
    servers.set(
        nodeId,
        startServer(
            nodeId, HostAndPort.fromString(nodes.get(nodeId).getClientAddress()).getPort()));
  }

  /** Returns options whose only endpoint is this node. */
  public ClientOptions getOptions(int nodeId) {
    return ClientOptions.of(nodes.get(nodeId).getClientAddress());
  }

  @Override
  public void close() {
    servers.forEach(Server::shutdownNow);
  }

  private Server startServer(int nodeId, int port) {
    try {
      return NettyServerBuilder.forAddress(
              new InetSocketAddress(InetAddress.getLoopbackAddress(), port))
          .maxInboundMessageSize(Limits.MAX_MESSAGE_BYTES)
          .addService(new Service())
          .intercept(new CallFilter(nodeId))
          .build()
          .start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static <R> void respond(StreamObserver<R> responses, R response) {
    responses.onNext(response);
    responses.onCompleted();
  }

  /** Checks the token, and stands in for the relay by serving a call as the node that it names. */
  private final class CallFilter implements ServerInterceptor {
    private final int nodeId;

    CallFilter(int nodeId) {
      this.nodeId = nodeId;
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
        ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
      if (isAccessDenied) {
        call.close(Status.UNAUTHENTICATED.withDescription("invalid token"), new Metadata());
      } else if (!unreachableIds.contains(nodeId)) {
        String header = headers.get(Headers.NODE_ID);
        int servingId = header == null ? nodeId : Integer.parseInt(header);
        if (servers.get(servingId).isShutdown()) {
          call.close(Status.UNAVAILABLE, new Metadata());
          return new ServerCall.Listener<>() {};
        }
        return Contexts.interceptCall(
            Context.current().withValues(SERVING_ID, servingId, RECEIVING_ID, nodeId),
            addEpoch(call),
            headers,
            next);
      }
      return new ServerCall.Listener<>() {};
    }

    private <Q, R> ServerCall<Q, R> addEpoch(ServerCall<Q, R> call) {
      boolean isRead = "Get".equals(call.getMethodDescriptor().getBareMethodName());
      return new SimpleForwardingServerCall<>(call) {
        @Override
        public void sendHeaders(Metadata headers) {
          headers.put(
              Headers.RECOVERY_EPOCH, Long.toString(Math.max(epoch, isRead ? readEpoch : 0)));
          super.sendHeaders(headers);
        }

        @Override
        public void close(Status status, Metadata trailers) {
          if (!omitsTrailers) {
            trailers.put(Headers.RECOVERY_EPOCH, Long.toString(epoch));
          }
          super.close(status, trailers);
        }
      };
    }
  }

  private final class Service extends FactdGrpc.FactdImplBase {
    @Override
    public void getTopology(GetTopologyRequest request, StreamObserver<Topology> responses) {
      Uninterruptibles.sleepUninterruptibly(topologyDelay);
      respond(responses, buildTopology());
    }

    private Topology buildTopology() {
      // A test sets leaderId first, so no topology pairs the new term with the old leader.
      long term = leaderTerm;
      List<NodeInfo> members =
          nodes.stream().filter(node -> !hiddenIds.contains(node.getId())).toList();
      return Topology.newBuilder()
          .addAllRootVoters(members.stream().limit(3).map(NodeInfo::getId).toList())
          .setNodeId(SERVING_ID.get())
          .setClusterUid(foreignIds.contains(SERVING_ID.get()) ? 2 : 1)
          .addAllNodes(members)
          .setRootLeader(leaderId)
          .addAllSlowNodes(slowIds)
          .setRevision(revision)
          .addShards(
              ShardInfo.newBuilder()
                  .setLeader(leaderId)
                  .setLeaderTerm(term)
                  .addAllReplicas(members.stream().map(NodeInfo::getId).toList()))
          .build();
    }

    @Override
    public void getNodeStatus(GetNodeStatusRequest request, StreamObserver<NodeStatus> responses) {
      respond(responses, NodeStatus.newBuilder().setTopology(buildTopology()).build());
    }

    @Override
    public void get(GetRequest request, StreamObserver<GetResponse> responses) {
      Uninterruptibles.sleepUninterruptibly(
          readDelays.getOrDefault(SERVING_ID.get(), Duration.ZERO));
      if (isRefusingReads) {
        responses.onError(Status.UNAVAILABLE.asException());
      } else if (!partitionedIds.contains(SERVING_ID.get())) {
        respond(
            responses,
            GetResponse.newBuilder()
                .setRevision(revision)
                .addRecords(EvidenceRecord.newBuilder().setVersion(SERVING_ID.get()))
                .build());
      }
    }

    @Override
    public void define(DefineRequest request, StreamObserver<DefineResponse> responses) {
      callUnary(defines, request, responses);
    }

    @Override
    public void subscribe(SubscribeRequest request, StreamObserver<SubscribeResponse> responses) {
      callUnary(subscribes, request, responses);
    }

    @Override
    public void createRequestId(
        CreateRequestIdRequest request, StreamObserver<CreateRequestIdResponse> responses) {
      respond(responses, CreateRequestIdResponse.newBuilder().setRequestId(revision).build());
    }

    @Override
    public void scanFacts(ScanFactsRequest request, StreamObserver<ScanFactsResponse> responses) {
      callUnary(scans, request, responses);
    }

    @Override
    public StreamObserver<LookupRequest> streamLookups(StreamObserver<LookupResponse> responses) {
      return openStream(
          lookups, responses, LookupRequest::getIsProbe, LookupResponse.getDefaultInstance());
    }

    @Override
    public StreamObserver<WriteRequests> streamWrites(StreamObserver<WriteResponses> responses) {
      return openStream(
          writes, responses, WriteRequests::getIsProbe, WriteResponses.getDefaultInstance());
    }

    @Override
    public StreamObserver<WorkRequest> work(StreamObserver<WorkResponse> responses) {
      return openStream(
          work, responses, WorkRequest::getIsProbe, WorkResponse.getDefaultInstance());
    }

    @Override
    public StreamObserver<ConsumeRequest> consume(StreamObserver<ConsumeResponse> responses) {
      return openStream(
          consumers,
          responses,
          ConsumeRequest::getIsProbe,
          ignoresConsumerProbes ? null : ConsumeResponse.getDefaultInstance());
    }

    private <Q, R> StreamObserver<Q> openStream(
        FakeEndpoint<Q, R> endpoint,
        StreamObserver<R> responses,
        Predicate<Q> isProbe,
        R emptyResponse) {
      int receivingId = RECEIVING_ID.get();
      return endpoint.openStream(
          SERVING_ID.get(),
          responses,
          isProbe,
          () -> unreachableIds.contains(receivingId) ? null : emptyResponse);
    }

    private <Q, R> void callUnary(
        FakeEndpoint<Q, R> endpoint, Q request, StreamObserver<R> responses) {
      endpoint.openStream(SERVING_ID.get(), responses).onNext(request);
    }
  }
}
