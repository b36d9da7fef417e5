package dev.factd.transport;

import java.net.InetSocketAddress;

/** Parses network addresses. */
public final class Addresses {
  private Addresses() {}

  /** Parses {@code host:port} or {@code [IPv6 address]:port}, without resolving the host. */
  public static InetSocketAddress parseAddress(String address) {
    int separatorIndex = address.lastIndexOf(':');
    String portText = address.substring(separatorIndex + 1);
    int port = portText.matches("[0-9]{1,5}") ? Integer.parseInt(portText) : 0;
    if (separatorIndex < 1 || port < 1 || port > 65_535) {
      throw new IllegalArgumentException(
          "address '" + address + "' must be HOST:PORT with a port from 1 to 65535");
    }
    return InetSocketAddress.createUnresolved(address.substring(0, separatorIndex), port);
  }
}
