package dev.factd.transport;

import dev.factd.transport.incarnation.Announcement;
import dev.factd.transport.incarnation.Incarnation;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;

/** The first frame in each direction of a connection. Later versions may only append fields. */
@SuppressWarnings("EnumOrdinal") // The order of the lanes is part of the wire format.
record Hello(
    String clusterId,
    long clusterUid,
    int senderId,
    Announcement announcement,
    Lane lane,
    String advertisedAddress,
    int threadIndex,
    RevertDetector.Report receiverReport) {
  /** The {@code threadIndex} of a lane's connection, as opposed to one of {@link GroupLinks}. */
  static final int NO_THREAD = -1;

  static final int MAX_BYTES = 1024 + Announcement.MAX_BYTES;
  private static final int MAGIC = 0x66616374;

  Hello(
      String clusterId,
      long clusterUid,
      int senderId,
      Announcement announcement,
      Lane lane,
      String advertisedAddress) {
    this(
        clusterId,
        clusterUid,
        senderId,
        announcement,
        lane,
        advertisedAddress,
        NO_THREAD,
        RevertDetector.Report.NONE);
  }

  Incarnation getIncarnation() {
    return announcement.sender();
  }

  Hello withAnnouncement(Announcement newer) {
    return new Hello(
        clusterId,
        clusterUid,
        senderId,
        newer,
        lane,
        advertisedAddress,
        threadIndex,
        receiverReport);
  }

  byte[] encode() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream output = new DataOutputStream(bytes);
    output.writeInt(MAGIC);
    output.writeShort(WireVersions.SUPPORTED.oldest());
    output.writeShort(WireVersions.SUPPORTED.newest());
    output.writeUTF(clusterId);
    output.writeLong(clusterUid);
    output.writeInt(senderId);
    output.write(announcement.encode());
    output.writeByte(lane.ordinal());
    output.writeUTF(advertisedAddress);
    output.writeByte(threadIndex);
    if (!receiverReport.equals(RevertDetector.Report.NONE)) {
      output.write(receiverReport.encode());
    }
    return bytes.toByteArray();
  }

  static Hello decode(byte[] payload) throws IOException {
    DataInputStream input = new DataInputStream(new ByteArrayInputStream(payload));
    if (input.readInt() != MAGIC) {
      throw new ProtocolException("the peer is not a factd node");
    }
    WireVersions.SUPPORTED.checkOverlap(
        new WireVersions(input.readUnsignedShort(), input.readUnsignedShort()));
    String clusterId = input.readUTF();
    long clusterUid = input.readLong();
    int senderId = input.readInt();
    ByteBuffer remainder =
        ByteBuffer.wrap(payload).slice(payload.length - input.available(), input.available());
    Announcement announcement = Announcement.decode(remainder);
    input.skipNBytes(remainder.position());
    int laneIndex = input.readUnsignedByte();
    if (senderId < 0 || laneIndex >= Lane.values().length) {
      throw new ProtocolException("invalid node id " + senderId + " or lane " + laneIndex);
    }
    String advertisedAddress = input.readUTF();
    int threadIndex = input.readByte();
    if (threadIndex < NO_THREAD || threadIndex >= GroupThreads.MAX_COUNT) {
      throw new ProtocolException("invalid thread index " + threadIndex);
    }
    try {
      Addresses.parseAddress(advertisedAddress);
    } catch (IllegalArgumentException e) {
      throw new ProtocolException(e.getMessage());
    }
    return new Hello(
        clusterId,
        clusterUid,
        senderId,
        announcement,
        Lane.values()[laneIndex],
        advertisedAddress,
        threadIndex,
        // A hello without a report ends here, so one with a later field must have the report too.
        RevertDetector.Report.decode(input.readAllBytes()));
  }
}
