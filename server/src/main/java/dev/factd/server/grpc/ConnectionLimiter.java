package dev.factd.server.grpc;

import com.google.common.util.concurrent.RateLimiter;
import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes the connections of a listening channel that exceed its share of the file descriptors. The
 * rest is for storage and outbound connections, since a node stops if it cannot open a file.
 */
public final class ConnectionLimiter extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionLimiter.class);

  private static final UnixOperatingSystemMXBean SYSTEM =
      (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
  private static final DescriptorCounter DESCRIPTORS =
      new DescriptorCounter(SYSTEM::getOpenFileDescriptorCount, System::nanoTime);

  private final RateLimiter logLimiter = RateLimiter.create(0.1);
  private final AtomicInteger connectionCount = new AtomicInteger();
  private final int descriptorDivisor;
  private final IntSupplier reservedCount;

  /**
   * The channel gets one in {@code descriptorDivisor} of the descriptors that files and outbound
   * connections leave.
   */
  public ConnectionLimiter(int descriptorDivisor) {
    this(descriptorDivisor, () -> 0);
  }

  /** The channel gets {@code reservedCount} connections in addition to its share. */
  public ConnectionLimiter(int descriptorDivisor, IntSupplier reservedCount) {
    this.descriptorDivisor = descriptorDivisor;
    this.reservedCount = reservedCount;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Channel connection = (Channel) message;
    long descriptorLimit = SYSTEM.getMaxFileDescriptorCount() - DESCRIPTORS.countOtherDescriptors();
    if (connectionCount.get() < reservedCount.getAsInt() + descriptorLimit / descriptorDivisor) {
      addConnections(1);
      connection.closeFuture().addListener(_ -> addConnections(-1));
      context.fireChannelRead(connection);
      return;
    }
    // The connection has no event loop yet, which close() needs.
    connection.unsafe().closeForcibly();
    if (logLimiter.tryAcquire()) {
      LOG.warn(
          "Refused a connection to {}: it has {}, which is its share of {} available file descriptors",
          context.channel().localAddress(),
          connectionCount.get(),
          descriptorLimit);
    }
  }

  private void addConnections(int count) {
    connectionCount.addAndGet(count);
    DESCRIPTORS.addConnections(count);
  }
}
