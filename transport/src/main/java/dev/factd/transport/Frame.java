package dev.factd.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;

/** On the wire: the payload's length in 4 bytes, big-endian, the channel in 1, and the payload. */
@SuppressWarnings("ArrayRecordComponent") // Frames are never compared.
record Frame(int channel, byte[] payload) {
  static final int HEADER_BYTES = 5;
  static final int CHANNEL_COUNT = 256;

  /** Carries a {@link Hello}, and then each newer announcement of its sender. */
  static final int HELLO_CHANNEL = 0;

  /** Is empty, or carries a report of the {@link RevertDetector}. */
  static final int HEARTBEAT_CHANNEL = 1;

  static final int RELAY_CHANNEL = 2;
  static final int PROBE_CHANNEL = 3;
  static final int THREAD_INDEX_CHANNEL = 4;

  int getEncodedSize() {
    return HEADER_BYTES + payload.length;
  }

  ByteBuf writeTo(ByteBuf buffer) {
    return buffer.writeInt(payload.length).writeByte(channel).writeBytes(payload);
  }

  ByteBuf encode(ByteBufAllocator allocator) {
    return writeTo(allocator.ioBuffer(getEncodedSize()));
  }
}
