package dev.factd.transport;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.ProtocolException;

/** The first frame in each direction of a connection. {@code processId} is random for each run. */
@SuppressWarnings("EnumOrdinal") // The order of the lanes is part of the wire format.
record Hello(
    String clusterId,
    long clusterUid,
    int senderId,
    long processId,
    Lane lane,
    String advertisedAddress) {
  /** Covers the framing and the messages of all channels. */
  static final int WIRE_FORMAT_VERSION = 3;

  static final int MAX_BYTES = 1024;
  private static final int MAGIC = 0x66616374;

  byte[] encode() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream output = new DataOutputStream(bytes);
    output.writeInt(MAGIC);
    output.writeInt(WIRE_FORMAT_VERSION);
    output.writeUTF(clusterId);
    output.writeLong(clusterUid);
    output.writeInt(senderId);
    output.writeLong(processId);
    output.writeByte(lane.ordinal());
    output.writeUTF(advertisedAddress);
    return bytes.toByteArray();
  }

  static Hello decode(byte[] payload) throws IOException {
    DataInputStream input = new DataInputStream(new ByteArrayInputStream(payload));
    if (input.readInt() != MAGIC) {
      throw new ProtocolException("the peer is not a factd node");
    }
    int version = input.readInt();
    if (version != WIRE_FORMAT_VERSION) {
      throw new ProtocolException(
          "the peer has wire format version " + version + ", expected " + WIRE_FORMAT_VERSION);
    }
    String clusterId = input.readUTF();
    long clusterUid = input.readLong();
    int senderId = input.readInt();
    long processId = input.readLong();
    int laneIndex = input.readUnsignedByte();
    if (senderId < 0 || laneIndex >= Lane.values().length) {
      throw new ProtocolException("invalid node id " + senderId + " or lane " + laneIndex);
    }
    String advertisedAddress = input.readUTF();
    try {
      Addresses.parseAddress(advertisedAddress);
    } catch (IllegalArgumentException e) {
      throw new ProtocolException(e.getMessage());
    }
    return new Hello(
        clusterId, clusterUid, senderId, processId, Lane.values()[laneIndex], advertisedAddress);
  }
}
