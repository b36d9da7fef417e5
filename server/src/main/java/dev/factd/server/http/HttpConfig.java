package dev.factd.server.http;

import dev.factd.server.security.NodeCredentials;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings of the HTTP port.
 *
 * @param allowedHosts the names, besides IP addresses, that a node without credentials accepts in
 *     the Host header
 * @param clientAddress {@code host:port} of this node's gRPC API
 * @param credentials null for plaintext without tokens
 */
public record HttpConfig(
    InetSocketAddress bindAddress,
    List<String> allowedHosts,
    String clientAddress,
    Path dataDirectory,
    @Nullable NodeCredentials credentials) {}
