package dev.factd.transport;

import dev.factd.transport.incarnation.Announcement;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** A frame that travels through a relay, with what a handshake would say about its origin. */
record Envelope(
    int originId, long originClusterUid, Announcement announcement, int targetId, Frame frame) {
  private static final int FIXED_BYTES = 17;
  static final int MAX_HEADER_BYTES = FIXED_BYTES + Announcement.MAX_BYTES;

  static Envelope decode(Frame wrapped) throws ProtocolException {
    byte[] bytes = wrapped.payload();
    if (bytes.length < FIXED_BYTES) {
      throw new ProtocolException(
          "a relayed frame has " + bytes.length + " bytes, expected at least " + FIXED_BYTES);
    }
    ByteBuffer input = ByteBuffer.wrap(bytes);
    int originId = input.getInt();
    long originClusterUid = input.getLong();
    int targetId = input.getInt();
    int channel = Byte.toUnsignedInt(input.get());
    Announcement announcement = Announcement.decode(input);
    Frame frame = new Frame(channel, Arrays.copyOfRange(bytes, input.position(), bytes.length));
    return new Envelope(originId, originClusterUid, announcement, targetId, frame);
  }

  Frame encode() {
    byte[] table = announcement.encode();
    ByteBuffer output = ByteBuffer.allocate(FIXED_BYTES + table.length + frame.payload().length);
    output.putInt(originId).putLong(originClusterUid).putInt(targetId).put((byte) frame.channel());
    return new Frame(Frame.RELAY_CHANNEL, output.put(table).put(frame.payload()).array());
  }
}
