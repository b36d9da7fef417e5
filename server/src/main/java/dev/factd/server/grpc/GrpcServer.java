package dev.factd.server.grpc;

import com.google.common.base.Throwables;
import dev.factd.core.admission.Admission;
import dev.factd.core.api.NodeApi;
import dev.factd.core.root.TermHistory;
import dev.factd.protocol.Limits;
import dev.factd.server.metrics.HealthProbe;
import dev.factd.server.runtime.ConnectionLoop;
import dev.factd.server.runtime.EventLoops;
import dev.factd.server.security.Authorizer;
import io.grpc.BindableService;
import io.grpc.Server;
import io.grpc.ServerInterceptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.protobuf.services.ProtoReflectionServiceV1;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ServerChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.ssl.SslContext;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The client port. Handlers never block, so they run on the loops of its connections. */
public final class GrpcServer implements Closeable {
  private static final int FLOW_CONTROL_WINDOW_BYTES = 8 << 20;
  private static final int DESCRIPTOR_DIVISOR = 2;

  /** For each connection. A client queues further calls. */
  private static final int MAX_CALL_COUNT = 65_536;

  /** Together, these end the streams of a dead client after 45 s, and outlast a long pause. */
  private static final int KEEPALIVE_INTERVAL_SECONDS = 15;

  private static final int KEEPALIVE_TIMEOUT_SECONDS = 30;

  private final InetSocketAddress address;
  private final Server server;

  /**
   * @param sslContext null for plaintext
   */
  public GrpcServer(
      InetSocketAddress address,
      EventLoops loops,
      NodeApi node,
      LongSupplier clusterUid,
      Supplier<TermHistory> history,
      Authorizer authorizer,
      ServerInterceptor relay,
      BufferLimits bufferLimits,
      @Nullable SslContext sslContext,
      BindableService... otherServices) {
    this.address = address;
    StreamLimiter streamLimiter = new StreamLimiter();
    UploadLimiter uploadLimiter = new UploadLimiter(bufferLimits);
    Admission decodingBudget = RequestDecoder.createBudget();
    List<ServerServiceDefinition> services =
        Stream.concat(
                Stream.of(
                    new FactdService(node),
                    new HealthService(new HealthProbe(node)),
                    ProtoReflectionServiceV1.newInstance()),
                Stream.of(otherServices))
            .map(service -> MalformedRequestInterceptor.wrapService(service, decodingBudget))
            .toList();
    server =
        NettyServerBuilder.forAddress(address)
            .channelFactory(() -> createListener(bufferLimits))
            .bossEventLoopGroup(loops.getNodeIoLoop())
            .workerEventLoopGroup(loops.getConnectionLoops())
            .directExecutor()
            .maxInboundMessageSize(Limits.MAX_MESSAGE_BYTES)
            .maxConcurrentCallsPerConnection(MAX_CALL_COUNT)
            .addTransportFilter(streamLimiter)
            .addStreamTracerFactory(uploadLimiter)
            .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
            .keepAliveTime(KEEPALIVE_INTERVAL_SECONDS, TimeUnit.SECONDS)
            .keepAliveTimeout(KEEPALIVE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
            .permitKeepAliveTime(1, TimeUnit.SECONDS)
            .permitKeepAliveWithoutCalls(true)
            .sslContext(sslContext)
            .addServices(services)
            .intercept(new HistoryInterceptor(node, history, ConnectionLoop::getCurrent))
            // The last interceptor runs first, so a relayed call keeps the epoch of its target.
            .intercept(new RecoveryEpochInterceptor(() -> history.get().epoch()))
            .intercept(relay)
            .intercept(uploadLimiter)
            .intercept(streamLimiter)
            .intercept(new RestoreInterceptor(node::getRestoreRevision))
            .intercept(new ClusterUidInterceptor(clusterUid))
            .intercept(new AuthorizationInterceptor(authorizer, clusterUid))
            .build();
  }

  private static ServerChannel createListener(BufferLimits bufferLimits) {
    AtomicLong unreadBytes = new AtomicLong();
    ServerChannel listener = new NioServerSocketChannel();
    listener
        .pipeline()
        .addFirst(
            new ConnectionLimiter(DESCRIPTOR_DIVISOR),
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object connection) {
                ((Channel) connection)
                    .pipeline()
                    .addFirst(
                        new ClientDelay(),
                        new ReadLimiter(bufferLimits),
                        new WindowLimiter(bufferLimits, unreadBytes),
                        new FrameCumulator());
                context.fireChannelRead(connection);
              }
            });
    return listener;
  }

  public void start() throws IOException {
    try {
      server.start();
    } catch (IOException e) {
      throw new IOException(
          "cannot listen for clients on %s: %s"
              .formatted(address, Throwables.getRootCause(e).getMessage()),
          e);
    }
  }

  public int getPort() {
    return server.getPort();
  }

  @Override
  public void close() {
    try {
      server.shutdownNow().awaitTermination(5, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
