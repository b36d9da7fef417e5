package dev.factd.client.internal;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import dev.factd.protocol.Headers;
import dev.factd.protocol.Limits;
import io.grpc.ChannelCredentials;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.TlsChannelCredentials;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.MetadataUtils;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.URI;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Creates gRPC channels whose I/O and callbacks all run on one event loop. */
public final class ChannelFactory {
  public static final int DEFAULT_WINDOW_BYTES = 8 << 20;

  private final EventLoop loop;
  private final Executor callbackExecutor;
  private final @Nullable Path caFile;
  private final int windowBytes;
  private final Metadata headers = new Metadata();

  public ChannelFactory(@Nullable Path caFile, @Nullable String token, EventLoop loop) {
    this(caFile, token, loop, loop, DEFAULT_WINDOW_BYTES);
  }

  /** {@code windowBytes} is the flow control window of each stream. */
  ChannelFactory(
      @Nullable Path caFile,
      @Nullable String token,
      EventLoop loop,
      Executor callbackExecutor,
      int windowBytes) {
    this.callbackExecutor = callbackExecutor;
    this.windowBytes = windowBytes;
    checkArgument(
        token == null || caFile != null,
        "a token needs a CA file: without TLS, it would be sent unencrypted");
    this.loop = loop;
    this.caFile = caFile;
    if (token != null) {
      headers.put(Headers.AUTHORIZATION, "Bearer " + token);
    }
  }

  /**
   * Returns the addresses of the host, or none if a proxy resolves it. It blocks. gRPC logs a stack
   * trace for each unknown name, and those are normal behind a port forward.
   */
  static List<InetAddress> resolveHost(String address) {
    ProxySelector proxies = ProxySelector.getDefault();
    try {
      if (proxies == null
          || hasUnderscore(address)
          || proxies.select(URI.create("https://" + address)).contains(Proxy.NO_PROXY)) {
        return List.of(InetAddress.getAllByName(HostAndPort.fromString(address).getHost()));
      }
      return List.of();
    } catch (UnknownHostException e) {
      throw new UncheckedIOException("cannot resolve the host name", e);
    }
  }

  /** Docker Compose gives such host names, which {@link URI}, and so gRPC's resolver, rejects. */
  private static boolean hasUnderscore(String address) {
    return address.contains("_");
  }

  /** Throws if the CA file or the host name is invalid. It resolves no name. */
  void checkAddress(String address) {
    if (hasUnderscore(address)) {
      checkArgument(
          caFile == null,
          "the host name of '%s' has an underscore, which TLS does not allow; use another name or the IP address",
          address);
    } else {
      createChannel(address).shutdownNow();
    }
  }

  public ManagedChannel createChannel(String address) {
    return createBuilder(address).build();
  }

  /** Reads the CA file again, so that each new channel trusts the current authorities. */
  public NettyChannelBuilder createBuilder(String address) {
    if (hasUnderscore(address)) {
      checkAddress(address);
      return createBuilder(address, resolveHost(address).get(0));
    }
    HostAndPort hostAndPort = HostAndPort.fromString(address);
    return configureBuilder(
        NettyChannelBuilder.forAddress(
            hostAndPort.getHost(), hostAndPort.getPort(), readCredentials()));
  }

  /** Connects to one of the host's addresses. The certificate must still name the host. */
  NettyChannelBuilder createBuilder(String address, InetAddress hostAddress) {
    InetSocketAddress target =
        new InetSocketAddress(
            hostAddress.getHostAddress(), HostAndPort.fromString(address).getPort());
    return configureBuilder(NettyChannelBuilder.forAddress(target, readCredentials()))
        .overrideAuthority(address);
  }

  private NettyChannelBuilder configureBuilder(NettyChannelBuilder builder) {
    return builder
        .eventLoopGroup(loop)
        .channelType(NioSocketChannel.class)
        // Like a direct executor this avoids a thread hop, but callbacks are never reentrant.
        .executor(callbackExecutor)
        // A fixed window spares the pings with which gRPC would estimate the bandwidth.
        .flowControlWindow(windowBytes)
        .disableRetry()
        .maxInboundMessageSize(Limits.MAX_MESSAGE_BYTES)
        .intercept(MetadataUtils.newAttachHeadersInterceptor(headers));
  }

  private ChannelCredentials readCredentials() {
    try {
      return caFile == null
          ? InsecureChannelCredentials.create()
          : TlsChannelCredentials.newBuilder().trustManager(caFile.toFile()).build();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read caFile " + caFile, e);
    }
  }
}
