package dev.factd.transport;

import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one node's transport.
 *
 * @param advertisedAddress the {@code host:port} at which other nodes reach this one
 * @param tls null for plaintext
 */
public record TransportConfig(
    int nodeId,
    String clusterId,
    InetSocketAddress bindAddress,
    String advertisedAddress,
    @Nullable PeerTls tls) {}
