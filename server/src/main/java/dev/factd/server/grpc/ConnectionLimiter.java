package dev.factd.server.grpc;

import com.google.common.util.concurrent.RateLimiter;
import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes the connections of a listening channel that exceed its share of the file descriptors. The
 * rest is for storage and peers, since a node stops if it cannot open a file.
 */
public final class ConnectionLimiter extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionLimiter.class);

  private final UnixOperatingSystemMXBean system =
      (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
  private final RateLimiter logLimiter = RateLimiter.create(0.1);
  private final AtomicInteger connectionCount = new AtomicInteger();
  private final int descriptorDivisor;

  /** The channel gets one in {@code descriptorDivisor} of the process's descriptors. */
  public ConnectionLimiter(int descriptorDivisor) {
    this.descriptorDivisor = descriptorDivisor;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Channel connection = (Channel) message;
    long descriptorLimit = system.getMaxFileDescriptorCount();
    if (connectionCount.get() < descriptorLimit / descriptorDivisor) {
      connectionCount.incrementAndGet();
      connection.closeFuture().addListener(_ -> connectionCount.decrementAndGet());
      context.fireChannelRead(connection);
      return;
    }
    // The connection has no event loop yet, which close() needs.
    connection.unsafe().closeForcibly();
    if (logLimiter.tryAcquire()) {
      LOG.warn(
          "Refused a connection to {}: it has {}, which is its share of {} file descriptors",
          context.channel().localAddress(),
          connectionCount.get(),
          descriptorLimit);
    }
  }
}
