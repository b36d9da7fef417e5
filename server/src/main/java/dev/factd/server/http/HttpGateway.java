package dev.factd.server.http;

import static java.util.stream.Collectors.joining;

import dev.factd.core.api.NodeApi;
import dev.factd.core.root.TermHistory;
import dev.factd.protocol.ErrorCode;
import dev.factd.server.grpc.ConnectionLimiter;
import dev.factd.server.grpc.GatewayClient;
import dev.factd.server.grpc.GatewayService;
import dev.factd.server.grpc.HistoryRequirement;
import dev.factd.server.grpc.ResponseBudget;
import dev.factd.server.security.AccessDeniedException;
import dev.factd.server.security.Authorizer;
import dev.factd.server.security.NodeCredentials;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/**
 * The HTTP port. Netty parses requests, and one virtual thread for each connection checks, routes
 * and answers them.
 */
public final class HttpGateway {
  private static final int BACKLOG = 1024;

  private static final int MAX_CONNECTION_COUNT = 2048;
  private static final int DESCRIPTOR_DIVISOR = 8;
  private static final int MAX_HEAD_BYTES = 32 << 10;

  /** A body takes about four times its size while it is parsed. */
  private static final int BODY_BUDGET_BYTES =
      Math.clamp(
          Runtime.getRuntime().maxMemory() / 16,
          3 * HttpCall.MAX_BODY_BYTES / 2,
          8 * HttpCall.MAX_BODY_BYTES);

  private static final int IO_THREAD_COUNT = 2;
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(60);

  private final Semaphore connectionPermits = new Semaphore(MAX_CONNECTION_COUNT);
  private final EventLoopGroup ioLoops =
      new MultiThreadIoEventLoopGroup(
          IO_THREAD_COUNT, new DefaultThreadFactory("http", true), NioIoHandler.newFactory());
  private final GatewayService service;
  private final HttpConfig config;
  private final NodeApi node;
  private final Supplier<TermHistory> history;
  private final Duration writeTimeout;
  private final List<Route> routes;
  private final ResponseBudget responseBudget = new ResponseBudget();
  private final Semaphore bodyBudget = new Semaphore(BODY_BUDGET_BYTES);

  public HttpGateway(
      HttpConfig config, NodeApi node, Supplier<TermHistory> history, GatewayService service) {
    this(config, node, history, service, WRITE_TIMEOUT);
  }

  /** {@code writeTimeout} limits how long a client may leave one chunk of a response unread. */
  HttpGateway(
      HttpConfig config,
      NodeApi node,
      Supplier<TermHistory> history,
      GatewayService service,
      Duration writeTimeout) {
    this.writeTimeout = writeTimeout;
    this.node = node;
    this.history = history;
    this.config = config;
    this.service = service;
    NodeCredentials credentials = config.credentials();
    GatewayClient members =
        new GatewayClient(
            node, credentials == null ? null : credentials.getCaFile(), ioLoops.next());
    NoticeRoutes notices = new NoticeRoutes(config, node, members);
    service.setLocalStreams(notices::acknowledgeLocally);
    routes =
        Stream.of(
                new ApiRoutes(node, responseBudget).getRoutes(),
                new InspectionRoutes(node).getRoutes(),
                notices.getRoutes(),
                new StatusPageRoutes(service, members).getRoutes(),
                new MonitoringRoutes(config, node).getRoutes())
            .flatMap(List::stream)
            .toList();
  }

  /** Listens until the process ends. */
  public void start() throws IOException, GeneralSecurityException {
    NodeCredentials credentials = config.credentials();
    SSLContext tlsContext = credentials == null ? null : credentials.createHttpContext();
    ChannelFuture binding =
        new ServerBootstrap()
            .group(ioLoops)
            .channel(NioServerSocketChannel.class)
            .handler(new ConnectionLimiter(DESCRIPTOR_DIVISOR))
            .option(ChannelOption.SO_BACKLOG, BACKLOG)
            .childOption(ChannelOption.AUTO_READ, false)
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    acceptConnection(channel, tlsContext);
                  }
                })
            .bind(config.bindAddress())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen for HTTP on " + config.bindAddress() + ": " + binding.cause().getMessage(),
          binding.cause());
    }
    service.getSampler().startSampling(node, ioLoops);
  }

  private void acceptConnection(Channel channel, @Nullable SSLContext tlsContext) {
    if (!connectionPermits.tryAcquire()) {
      var _ = channel.close();
      return;
    }
    if (tlsContext != null) {
      SSLEngine engine = tlsContext.createSSLEngine();
      engine.setUseClientMode(false);
      channel.pipeline().addLast(new SslHandler(engine));
    }
    HttpDecoderConfig limits =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_HEAD_BYTES)
            .setMaxHeaderSize(MAX_HEAD_BYTES);
    HttpConnection connection = new HttpConnection(channel);
    // The connection reads on demand, which already bounds the pipelined requests.
    channel.pipeline().addLast(new HttpServerCodec(limits, Integer.MAX_VALUE), connection);
    Thread.startVirtualThread(() -> serveConnection(connection));
  }

  private void serveConnection(HttpConnection connection) {
    try {
      HttpExchange exchange;
      do {
        exchange = new HttpExchange(connection, history, writeTimeout);
        handleExchange(exchange);
      } while (exchange.finishResponse());
    } catch (IOException | HttpException _) {
      // The client has disconnected or timed out, or a discarded body is malformed.
    } finally {
      connection.close();
      connectionPermits.release();
    }
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try {
      exchange.readHead();
      dispatchRequest(exchange);
    } catch (AccessDeniedException | RuntimeException e) {
      HttpException error = HttpException.fromFailure(e);
      if (error.getStatusCode() == 401) {
        exchange.getResponseHeaders().set("WWW-Authenticate", "Bearer");
      }
      HttpCall.sendJson(exchange, error.getStatusCode(), error.toObject());
    }
  }

  private void dispatchRequest(HttpExchange exchange) throws IOException, AccessDeniedException {
    BrowserGuard.checkOrigin(exchange);
    NodeCredentials credentials = config.credentials();
    if (credentials == null) {
      BrowserGuard.checkHost(exchange.getRequestHeaders(), config.allowedHosts());
    }
    Route route = findRoute(exchange);
    Authorizer.Grant grant =
        credentials == null || route.role() == null
            ? () -> {}
            : credentials
                .getAuthorizer()
                .authorize(exchange.getRequestHeaders().get("Authorization"), route.role());
    HistoryRequirement requirement =
        HistoryRequirement.parseHeaders(key -> exchange.getRequestHeaders().get(key.name()));
    if (!requirement.isSatisfiedBy(history.get())) {
      requirement.checkAfterBarrier(node, history).join();
    }
    exchange.enablePositionHeader();
    try (HttpCall call =
        new HttpCall(exchange, route, grant, bodyBudget, responseBudget.createReservation())) {
      if (!route.hasBody()) {
        exchange.requireEmptyBody();
      }
      route.handler().handleCall(call);
    }
  }

  private Route findRoute(HttpExchange exchange) {
    String path = exchange.getRawPath();
    List<Route> candidates = routes.stream().filter(route -> route.matchesPath(path)).toList();
    if (candidates.isEmpty()) {
      throw new HttpException(
          ErrorCode.ERROR_CODE_NOT_FOUND,
          "unknown path; expected one of " + routes.stream().map(Route::path).distinct().toList());
    }
    for (Route route : candidates) {
      if (route.method().equals(exchange.getMethod())) {
        return route;
      }
    }
    String methods = candidates.stream().map(Route::method).collect(joining(", "));
    exchange.getResponseHeaders().set("Allow", methods);
    throw new HttpException(405, "INVALID_ARGUMENT", "the method must be one of " + methods);
  }
}
