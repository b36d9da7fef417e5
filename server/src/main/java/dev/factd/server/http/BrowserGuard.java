package dev.factd.server.http;

import com.google.common.net.InetAddresses;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.List;

/** Refuses requests that a web page made, except the reads of the status page. */
final class BrowserGuard {
  private BrowserGuard() {}

  /** A browser sends Origin with scripts' requests and forms, and Sec-Fetch-Site with the rest. */
  static void checkOrigin(HttpExchange exchange) {
    HttpHeaders headers = exchange.getRequestHeaders();
    String site = headers.get("Sec-Fetch-Site");
    // An alert may link to the page, which has no data of its own and cannot be framed.
    boolean isLinkToPage =
        exchange.getRawPath().equals(StatusPageRoutes.PAGE_PATH)
            && "navigate".equals(headers.get("Sec-Fetch-Mode"));
    boolean isPageRead =
        exchange.getMethod().equals("GET") && ("same-origin".equals(site) || isLinkToPage);
    if (!isPageRead && (headers.contains("Origin") || (site != null && !site.equals("none")))) {
      throw new HttpException(403, "PERMISSION_DENIED", "requests from web pages are refused");
    }
  }

  /** After DNS rebinding, a page's requests look same-origin, but name the page's host. */
  static void checkHost(HttpHeaders headers, List<String> allowedHosts) {
    String header = headers.get("Host");
    String host = header == null ? "" : header.replaceFirst(":\\d*$", "");
    if (!InetAddresses.isUriInetAddress(host)
        && allowedHosts.stream().noneMatch(host::equalsIgnoreCase)) {
      throw new HttpException(
          403,
          "PERMISSION_DENIED",
          "the Host header must be an IP address, the node's host, or in --http-allowed-hosts");
    }
  }
}
