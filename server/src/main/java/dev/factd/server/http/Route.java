package dev.factd.server.http;

import dev.factd.server.security.Role;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One method of one resource.
 *
 * @param path if it ends with a slash and is not the root, the rest of a request's path is a key or
 *     a name
 * @param role null if the route needs no token
 * @param parameterNames the query parameters that it accepts
 * @param hasBody whether the handler reads the body. By default, that of a PUT or a POST does.
 */
record Route(
    String method,
    String path,
    @Nullable Role role,
    List<String> parameterNames,
    boolean hasBody,
    Handler handler) {

  Route(
      String method,
      String path,
      @Nullable Role role,
      List<String> parameterNames,
      Handler handler) {
    this(
        method, path, role, parameterNames, method.equals("PUT") || method.equals("POST"), handler);
  }

  Route(String method, String path, @Nullable Role role, Handler handler) {
    this(method, path, role, List.of(), handler);
  }

  /** Sends the response, or throws before it sends anything. Runs on a virtual thread. */
  @FunctionalInterface
  interface Handler {
    void handleCall(HttpCall call) throws IOException;
  }

  Route withoutBody() {
    return new Route(method, path, role, parameterNames, false, handler);
  }

  boolean matchesPath(String requestPath) {
    return (path.length() > 1 && path.endsWith("/"))
        ? requestPath.startsWith(path)
        : requestPath.equals(path);
  }
}
