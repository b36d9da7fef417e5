package dev.factd.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.TooLongFrameException;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Splits a connection's bytes into frames, on the connection's loop. Bytes are copied into the
 * payload as they arrive, so a large frame is copied once and never accumulates in a buffer.
 */
final class FrameDecoder extends ByteToMessageDecoder {
  private int maxPayloadBytes = Hello.MAX_BYTES;
  private @Nullable Frame frame;
  private int filledByteCount;

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    if (frame == null) {
      if (input.readableBytes() < Frame.HEADER_BYTES) {
        return;
      }
      long length = input.readUnsignedInt();
      if (length > maxPayloadBytes) {
        input.skipBytes(input.readableBytes());
        throw new TooLongFrameException(
            String.format(
                Locale.ROOT,
                "frame length %d exceeds %d bytes; check that both nodes use TLS, or neither",
                length,
                maxPayloadBytes));
      }
      frame = new Frame(input.readUnsignedByte(), new byte[(int) length]);
      filledByteCount = 0;
    }
    int byteCount = Math.min(input.readableBytes(), frame.payload().length - filledByteCount);
    input.readBytes(frame.payload(), filledByteCount, byteCount);
    filledByteCount += byteCount;
    if (filledByteCount == frame.payload().length) {
      output.add(frame);
      frame = null;
      maxPayloadBytes = PeerTransport.MAX_PAYLOAD_BYTES + Envelope.MAX_HEADER_BYTES;
    }
  }
}
