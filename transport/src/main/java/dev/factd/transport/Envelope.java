package dev.factd.transport;

import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** The header of a frame that travels through a relay. The frame's payload follows it. */
record Envelope(
    int originId, long originClusterUid, long originProcessId, int targetId, int channel) {
  static final int BYTES = 25;

  static Envelope decode(Frame wrapped) throws ProtocolException {
    ByteBuffer input = ByteBuffer.wrap(wrapped.payload());
    if (input.remaining() < BYTES) {
      throw new ProtocolException(
          "a relayed frame has " + input.remaining() + " bytes, expected at least " + BYTES);
    }
    return new Envelope(
        input.getInt(),
        input.getLong(),
        input.getLong(),
        input.getInt(),
        Byte.toUnsignedInt(input.get()));
  }

  Frame wrapPayload(byte[] payload) {
    ByteBuffer output = ByteBuffer.allocate(BYTES + payload.length);
    output
        .putInt(originId)
        .putLong(originClusterUid)
        .putLong(originProcessId)
        .putInt(targetId)
        .put((byte) channel);
    return new Frame(Frame.RELAY_CHANNEL, output.put(payload).array());
  }

  Frame unwrapFrame(Frame wrapped) {
    return new Frame(
        channel, Arrays.copyOfRange(wrapped.payload(), BYTES, wrapped.payload().length));
  }
}
