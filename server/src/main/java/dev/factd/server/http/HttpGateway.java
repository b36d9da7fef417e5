package dev.factd.server.http;

import static java.util.stream.Collectors.joining;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.factd.core.api.NodeApi;
import dev.factd.protocol.ErrorCode;
import dev.factd.server.grpc.ResponseBudget;
import dev.factd.server.security.AccessDeniedException;
import dev.factd.server.security.Authorizer;
import dev.factd.server.security.NodeCredentials;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;

/** The HTTP port. Each request is checked, routed and answered on its own virtual thread. */
public final class HttpGateway {
  private static final int BACKLOG = 1024;

  static {
    // The JDK's server takes these only as system properties.
    System.setProperty("sun.net.httpserver.nodelay", "true");
    System.setProperty("sun.net.httpserver.maxReqTime", "60");
    System.setProperty("sun.net.httpserver.maxReqHeaderSize", "32768");
    System.setProperty("jdk.httpserver.maxConnections", "2048");
    // A refused request's body is discarded, or the client would see a reset and not the error.
    System.setProperty("sun.net.httpserver.drainAmount", "" + 2 * HttpCall.MAX_BODY_BYTES);
  }

  private final HttpConfig config;
  private final List<Route> routes;
  private final ResponseBudget responseBudget = new ResponseBudget();
  private final Semaphore bodyBudget = new Semaphore(8 * HttpCall.MAX_BODY_BYTES);

  public HttpGateway(HttpConfig config, NodeApi node) {
    this.config = config;
    routes =
        Stream.of(
                new ApiRoutes(node, responseBudget).getRoutes(),
                new NoticeRoutes(config).getRoutes(),
                new MonitoringRoutes(config, node).getRoutes())
            .flatMap(List::stream)
            .toList();
  }

  /** Listens until the process ends. */
  public void start() throws IOException, GeneralSecurityException {
    NodeCredentials credentials = config.credentials();
    HttpServer server;
    if (credentials == null) {
      server = HttpServer.create();
    } else {
      HttpsServer httpsServer = HttpsServer.create();
      httpsServer.setHttpsConfigurator(new HttpsConfigurator(credentials.createHttpContext()));
      server = httpsServer;
    }
    try {
      server.bind(config.bindAddress(), BACKLOG);
    } catch (IOException e) {
      throw new IOException(
          "cannot listen for HTTP on " + config.bindAddress() + ": " + e.getMessage(), e);
    }
    server.setExecutor(Thread::startVirtualThread);
    server.createContext("/", this::handleExchange);
    server.start();
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.getResponseHeaders().set("Cache-Control", "no-store");
      exchange.getResponseHeaders().set("X-Content-Type-Options", "nosniff");
      exchange.getResponseHeaders().set("Cross-Origin-Resource-Policy", "same-origin");
      try {
        dispatchRequest(exchange);
      } catch (AccessDeniedException | RuntimeException e) {
        HttpException error = HttpException.fromFailure(e);
        if (error.getStatusCode() == 401) {
          exchange.getResponseHeaders().set("WWW-Authenticate", "Bearer");
        }
        HttpCall.sendJson(exchange, error.getStatusCode(), error.toObject());
      }
    }
  }

  private void dispatchRequest(HttpExchange exchange) throws IOException, AccessDeniedException {
    BrowserGuard.checkOrigin(exchange.getRequestHeaders());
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
                .authorize(exchange.getRequestHeaders().getFirst("Authorization"), route.role());
    try (HttpCall call =
        new HttpCall(exchange, route, grant, bodyBudget, responseBudget.createReservation())) {
      route.handler().handleCall(call);
    }
  }

  private Route findRoute(HttpExchange exchange) {
    String path = exchange.getRequestURI().getRawPath();
    List<Route> candidates = routes.stream().filter(route -> route.matchesPath(path)).toList();
    if (candidates.isEmpty()) {
      throw new HttpException(
          ErrorCode.ERROR_CODE_NOT_FOUND,
          "unknown path; expected one of " + routes.stream().map(Route::path).distinct().toList());
    }
    for (Route route : candidates) {
      if (route.method().equals(exchange.getRequestMethod())) {
        return route;
      }
    }
    String methods = candidates.stream().map(Route::method).collect(joining(", "));
    exchange.getResponseHeaders().set("Allow", methods);
    throw new HttpException(405, "INVALID_ARGUMENT", "the method must be one of " + methods);
  }
}
