package dev.factd.raft;

import static java.util.Objects.requireNonNull;

import dev.factd.consensus.LogPosition;
import dev.factd.consensus.raft.Entry;
import dev.factd.consensus.raft.SnapshotInfo;
import dev.factd.consensus.rejoin.Membership;
import dev.factd.consensus.rejoin.ReplicaState;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;

/** Appends the fields that {@link FieldReader} reads to an array that grows. */
final class FieldWriter {
  /** Replaces the payload's length in an entry that has a membership. */
  static final int NO_PAYLOAD = -1;

  private static final int ENTRY_HEADER_BYTES = 2 * Long.BYTES + Integer.BYTES;

  private final ByteBuf buffer;

  FieldWriter(int initialCapacity) {
    buffer = Unpooled.buffer(initialCapacity);
  }

  /** Returns the encoded size of {@code entries}, without their count and their memberships. */
  static int countDataBytes(List<Entry> entries) {
    int byteCount = 0;
    for (Entry entry : entries) {
      byteCount += ENTRY_HEADER_BYTES + (entry.payload() == null ? 0 : entry.payload().length);
    }
    return byteCount;
  }

  FieldWriter putByte(int value) {
    buffer.writeByte(value);
    return this;
  }

  FieldWriter putFlag(boolean value) {
    return putByte(value ? 1 : 0);
  }

  FieldWriter putInt(int value) {
    buffer.writeInt(value);
    return this;
  }

  FieldWriter putLong(long value) {
    buffer.writeLong(value);
    return this;
  }

  FieldWriter putPosition(LogPosition position) {
    return putLong(position.term()).putLong(position.index());
  }

  FieldWriter putNodeIds(Collection<Integer> nodeIds) {
    putInt(nodeIds.size());
    nodeIds.forEach(this::putInt);
    return this;
  }

  FieldWriter putEntries(List<Entry> entries) {
    putInt(entries.size());
    for (Entry entry : entries) {
      putLong(entry.term()).putLong(entry.index());
      if (entry.payload() == null) {
        putInt(NO_PAYLOAD).putMembership(requireNonNull(entry.membership()));
      } else {
        buffer.writeInt(entry.payload().length).writeBytes(entry.payload());
      }
    }
    return this;
  }

  FieldWriter putState(ReplicaState state) {
    return putLong(state.term())
        .putFlag(state.isLeaderOrCandidate())
        .putPosition(state.lastEntry())
        .putMembership(state.membership())
        .putNodeIds(state.earlierVoters());
  }

  void putSnapshot(SnapshotInfo snapshot) {
    putPosition(snapshot.position())
        .putMembership(snapshot.membership())
        .putLong(snapshot.fileBytes())
        .putLong(snapshot.checksum());
  }

  void putRemainder(ByteBuffer data) {
    buffer.capacity(buffer.writerIndex() + data.remaining()).writeBytes(data.duplicate());
  }

  byte[] toByteArray() {
    return ByteBufUtil.getBytes(buffer, 0, buffer.writerIndex(), false);
  }

  private FieldWriter putMembership(Membership membership) {
    return putNodeIds(membership.members().voters())
        .putNodeIds(membership.members().learners())
        .putNodeIds(membership.previousVoters());
  }
}
