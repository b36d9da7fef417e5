package dev.factd.raft;

import dev.factd.consensus.LogPosition;
import dev.factd.consensus.Members;
import dev.factd.consensus.raft.Entry;
import dev.factd.consensus.raft.SnapshotInfo;
import dev.factd.consensus.rejoin.Membership;
import dev.factd.consensus.rejoin.ReplicaState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Reads the fields of a {@link FieldWriter}. It allocates nothing for bytes that the input lacks.
 */
final class FieldReader {
  private final ByteBuffer buffer;

  FieldReader(ByteBuffer buffer) {
    this.buffer = buffer;
  }

  boolean getFlag() {
    return buffer.get() != 0;
  }

  int getInt() {
    return buffer.getInt();
  }

  long getLong() {
    return buffer.getLong();
  }

  LogPosition getPosition() {
    return new LogPosition(getLong(), getLong());
  }

  List<Integer> getNodeIds() {
    List<Integer> nodeIds = new ArrayList<>();
    for (int remainingCount = getInt(); remainingCount > 0; remainingCount--) {
      nodeIds.add(getInt());
    }
    return nodeIds;
  }

  List<Entry> getEntries() {
    List<Entry> entries = new ArrayList<>();
    for (int remainingCount = getInt(); remainingCount > 0; remainingCount--) {
      long term = getLong();
      long index = getLong();
      int length = getInt();
      entries.add(
          length == FieldWriter.NO_PAYLOAD
              ? new Entry(term, index, null, getMembership())
              : new Entry(term, index, getBytes(length), null));
    }
    return entries;
  }

  ReplicaState getState() {
    return new ReplicaState(
        getLong(), getFlag(), getPosition(), getMembership(), Set.copyOf(getNodeIds()));
  }

  SnapshotInfo getSnapshot() {
    return new SnapshotInfo(getPosition(), getMembership(), getLong(), getLong());
  }

  boolean hasRemainder() {
    return buffer.hasRemaining();
  }

  ByteBuffer getRemainder() {
    return buffer.slice();
  }

  private byte[] getBytes(int length) {
    int offset = Objects.checkFromIndexSize(buffer.position(), length, buffer.limit());
    buffer.position(offset + length);
    return Arrays.copyOfRange(
        buffer.array(), buffer.arrayOffset() + offset, buffer.arrayOffset() + offset + length);
  }

  private Membership getMembership() {
    return new Membership(new Members(getNodeIds(), getNodeIds()), getNodeIds());
  }
}
