package dev.factd.server.grpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http2.Http2ConnectionHandler;

/**
 * Joins the rest of an HTTP/2 frame and the next read in a buffer of their exact size. Netty's
 * default rounds it up to a power of two, and an incomplete message retains the whole buffer, so it
 * would take twice the bytes that {@link UploadLimiter} counts.
 */
final class FrameCumulator extends ChannelInboundHandlerAdapter {
  /** The decoder exists only after the protocol negotiation. */
  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Http2ConnectionHandler decoder = context.pipeline().get(Http2ConnectionHandler.class);
    if (decoder != null) {
      decoder.setCumulator(FrameCumulator::joinBuffers);
      context.pipeline().remove(this);
    }
    context.fireChannelRead(message);
  }

  static ByteBuf joinBuffers(ByteBufAllocator allocator, ByteBuf previous, ByteBuf next) {
    // Only a rest that is longer than the read needs spare capacity to keep the copying linear.
    if (!previous.isReadable()
        || (previous.refCnt() == 1 && previous.readableBytes() > next.readableBytes())) {
      return ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(allocator, previous, next);
    }
    try {
      ByteBuf joined = allocator.buffer(previous.readableBytes() + next.readableBytes());
      joined.writeBytes(previous).writeBytes(next);
      previous.release();
      return joined;
    } finally {
      next.release();
    }
  }
}
