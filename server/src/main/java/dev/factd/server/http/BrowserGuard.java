package dev.factd.server.http;

import com.google.common.net.InetAddresses;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.List;

/** Refuses requests that a web page made. The port serves no page, so each has another origin. */
final class BrowserGuard {
  private BrowserGuard() {}

  /** A browser sends Origin with scripts' requests and forms, and Sec-Fetch-Site with the rest. */
  static void checkOrigin(HttpHeaders headers) {
    String site = headers.get("Sec-Fetch-Site");
    if (headers.contains("Origin") || (site != null && !site.equals("none"))) {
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
