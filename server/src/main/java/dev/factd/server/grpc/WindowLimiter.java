package dev.factd.server.grpc;

import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Stream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the requests that streams buffer while the node does not read them. gRPC bounds only each
 * stream's window, and refills that of the connection at once. A connection above its own limit is
 * closed. Above the limit of all connections, the streams that buffer much are reset.
 */
final class WindowLimiter extends ChannelInboundHandlerAdapter {
  static final long MAX_UNREAD_BYTES = 128 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(WindowLimiter.class);
  private static final int MIN_CHECK_INTERVAL_BYTES = 256 << 10;
  // A check visits every stream.
  private static final int CHECK_INTERVAL_BYTES_PER_STREAM = 64;
  private static final int RECOUNT_INTERVAL_MILLIS = 100;

  private final BufferLimits limits;
  private final AtomicLong totalUnreadBytes;
  private long unreadBytes;
  private long uncheckedBytes;
  private long checkIntervalBytes = MIN_CHECK_INTERVAL_BYTES;
  private boolean isRecountScheduled;

  /** All connections of a port share {@code totalUnreadBytes}. */
  WindowLimiter(BufferLimits limits, AtomicLong totalUnreadBytes) {
    this.limits = limits;
    this.totalUnreadBytes = totalUnreadBytes;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    uncheckedBytes += ((ByteBuf) message).readableBytes();
    context.fireChannelRead(message);
    if (uncheckedBytes < checkIntervalBytes) {
      return;
    }
    uncheckedBytes = 0;
    List<Http2Stream> largeStreams = countUnreadBytes(context);
    if (unreadBytes > MAX_UNREAD_BYTES) {
      LOG.warn(
          "Closed the connection of {}: it sent over {} bytes on streams whose responses it does not read",
          context.channel().remoteAddress(),
          MAX_UNREAD_BYTES);
      var _ = context.close();
    } else if (!largeStreams.isEmpty() && totalUnreadBytes.get() > limits.getHardLimitBytes()) {
      largeStreams.forEach(stream -> resetStream(context, stream));
      countUnreadBytes(context);
    }
  }

  /** Returns whether a stream that has ended with {@code status} was reset by this class. */
  static boolean hasCaused(Status status) {
    return status.getCause() instanceof Http2Exception error
        && error.error() == Http2Error.ENHANCE_YOUR_CALM;
  }

  /** The client gets RESOURCE_EXHAUSTED. Trailers could wait behind responses that it ignores. */
  private static void resetStream(ChannelHandlerContext context, Http2Stream stream) {
    ChannelHandlerContext handlerContext = context.pipeline().context(Http2ConnectionHandler.class);
    ((Http2ConnectionHandler) handlerContext.handler())
        .onError(
            handlerContext,
            false,
            Http2Exception.streamError(
                stream.id(),
                Http2Error.ENHANCE_YOUR_CALM,
                "the node lacks the memory for this stream's unread requests"));
  }

  /** Updates both counts, and returns the streams that buffer more than a small message. */
  private List<Http2Stream> countUnreadBytes(ChannelHandlerContext context) {
    List<Http2Stream> largeStreams = new ArrayList<>();
    long previousBytes = unreadBytes;
    unreadBytes = 0;
    Http2ConnectionHandler handler = context.pipeline().get(Http2ConnectionHandler.class);
    if (handler != null) {
      Http2Connection connection = handler.connection();
      checkIntervalBytes =
          Math.max(
              MIN_CHECK_INTERVAL_BYTES,
              (long) CHECK_INTERVAL_BYTES_PER_STREAM * connection.numActiveStreams());
      try {
        connection.forEachActiveStream(
            stream -> {
              int byteCount = connection.local().flowController().unconsumedBytes(stream);
              unreadBytes += byteCount;
              if (byteCount > UploadLimiter.MAX_EXEMPT_BYTES) {
                largeStreams.add(stream);
              }
              return true;
            });
      } catch (Http2Exception e) {
        throw new AssertionError("the visitor throws no exception", e);
      }
    }
    if (unreadBytes != previousBytes) {
      totalUnreadBytes.addAndGet(unreadBytes - previousBytes);
    }
    // The count falls without any input: when the node reads again, or the connection closes.
    if (unreadBytes > 0 && !isRecountScheduled) {
      isRecountScheduled = true;
      var _ =
          context
              .executor()
              .schedule(
                  () -> {
                    isRecountScheduled = false;
                    countUnreadBytes(context);
                  },
                  RECOUNT_INTERVAL_MILLIS,
                  TimeUnit.MILLISECONDS);
    }
    return largeStreams;
  }
}
