package dev.factd.server.grpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes a connection whose streams together buffer too many requests that the node has not read.
 * gRPC bounds only each stream's window, and refills that of the connection at once.
 */
final class WindowLimiter extends ChannelInboundHandlerAdapter {
  static final long MAX_UNREAD_BYTES = 128 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(WindowLimiter.class);
  private static final int CHECK_INTERVAL_BYTES = 4 << 20;

  private long uncheckedBytes;

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Http2Exception {
    uncheckedBytes += ((ByteBuf) message).readableBytes();
    context.fireChannelRead(message);
    if (uncheckedBytes < CHECK_INTERVAL_BYTES) {
      return;
    }
    uncheckedBytes = 0;
    Http2ConnectionHandler handler = context.pipeline().get(Http2ConnectionHandler.class);
    if (handler != null && countUnreadBytes(handler.connection()) > MAX_UNREAD_BYTES) {
      LOG.warn(
          "Closed the connection of {}: it sent over {} bytes on streams whose responses it does not read",
          context.channel().remoteAddress(),
          MAX_UNREAD_BYTES);
      var _ = context.close();
    }
  }

  private static long countUnreadBytes(Http2Connection connection) throws Http2Exception {
    long[] byteCount = {0};
    connection.forEachActiveStream(
        stream -> {
          byteCount[0] += connection.local().flowController().unconsumedBytes(stream);
          return true;
        });
    return byteCount[0];
  }
}
