package dev.factd.server.grpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;

/**
 * While the memory is low, pauses a connection after each large read until the tasks that the read
 * has queued have run. gRPC buffers a refused message until such a task ends its stream, and a loop
 * with hundreds of readable sockets would first read all of it.
 */
final class ReadLimiter extends ChannelDuplexHandler {
  private static final int MAX_EXEMPT_BYTES = 8 << 10;

  private final BufferLimits limits;
  private boolean isPaused;

  ReadLimiter(BufferLimits limits) {
    this.limits = limits;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    int byteCount = ((ByteBuf) message).readableBytes();
    context.fireChannelRead(message);
    if (byteCount > MAX_EXEMPT_BYTES && !isPaused && limits.isMemoryLow()) {
      setPaused(context, true);
      context.executor().execute(() -> setPaused(context, false));
    }
  }

  /** The HTTP/2 handler requests a read whenever automatic reads are off. */
  @Override
  public void read(ChannelHandlerContext context) {
    if (!isPaused) {
      context.read();
    }
  }

  private void setPaused(ChannelHandlerContext context, boolean isPaused) {
    this.isPaused = isPaused;
    context.channel().config().setAutoRead(!isPaused);
  }
}
