package dev.factd.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.factd.consensus.LogPosition;
import dev.factd.consensus.Members;
import dev.factd.consensus.raft.Entry;
import dev.factd.consensus.raft.RaftMessage;
import dev.factd.consensus.raft.SnapshotInfo;
import dev.factd.consensus.rejoin.Membership;
import dev.factd.consensus.rejoin.PositionQuery;
import dev.factd.consensus.rejoin.PositionReply;
import dev.factd.consensus.rejoin.ReplicaState;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.zip.CRC32C;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class WireCodecTest {
  private static final LogPosition POSITION = new LogPosition(1L << 50, 7);
  private static final Membership MEMBERSHIP =
      new Membership(new Members(List.of(0, 1), List.of(4)), List.of(2));

  @Property(seed = "1", tries = 5_000)
  void arbitraryBodyWithValidChecksumIsDecodedOrRejected(
      @ForAll @IntRange(max = 20) int type, @ForAll byte[] body) {
    ByteBuffer bytes = ByteBuffer.allocate(9 + body.length).put(8, (byte) type).put(9, body);
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.slice(4, bytes.limit() - 4));
    try {
      assertThat(
              WireCodec.decodeMessage(bytes.putInt(0, (int) checksum.getValue()).array()).groupId())
          .isZero();
    } catch (ProtocolException e) {
      assertThat(e).hasMessageContaining("malformed");
    }
  }

  @Test
  void positionReplyWithoutItsLastFieldNamesNoCommit() throws ProtocolException {
    PositionReply reply = PositionReply.createEmpty(5);
    byte[] encoded = WireCodec.encodeMessage(9, reply);
    byte[] bytes = Arrays.copyOf(encoded, encoded.length - 2 * Long.BYTES);
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, Integer.BYTES, bytes.length - Integer.BYTES);
    ByteBuffer.wrap(bytes).putInt((int) checksum.getValue());

    assertThat(WireCodec.decodeMessage(bytes).message()).isEqualTo(reply);
  }

  @Test
  void messagesAreDecodedUnlessDamaged() throws ProtocolException {
    ReplicaState state = new ReplicaState(3, true, POSITION, MEMBERSHIP, Set.of(5));
    for (Object message :
        List.of(
            new RaftMessage.AppendRequest(
                1, 2, POSITION, List.of(new Entry(1, 8, null, MEMBERSHIP)), 3),
            new RaftMessage.AppendReply(1, 2, true, POSITION),
            new RaftMessage.ForwardOrder(1, 2, 3, LogPosition.EMPTY, POSITION),
            new RaftMessage.ForwardedAppend(
                4,
                new RaftMessage.AppendRequest(
                    1, 2, POSITION, List.of(new Entry(1, 8, null, MEMBERSHIP)), 8)),
            new RaftMessage.CommitNotice(1, POSITION),
            new RaftMessage.Heartbeat(1, POSITION, 2, true),
            new RaftMessage.HeartbeatReply(1, POSITION),
            new RaftMessage.VoteRequest(1, true, POSITION),
            new RaftMessage.VoteReply(1, true, false),
            new RaftMessage.TimeoutNow(1),
            new RaftMessage.SnapshotOffer(1, 2, new SnapshotInfo(POSITION, MEMBERSHIP, 3, -4)),
            new PositionQuery(-1, Set.of(2)),
            new PositionReply(-1, state, true, false, true, false, Set.of(6), POSITION),
            new PositionReply(-1, state, false, false, true, true, Set.of(), LogPosition.EMPTY),
            new ChunkMessage.Request(1, 2, 3, 4),
            new ChunkMessage.Response(1, ByteBuffer.wrap(new byte[] {1, 2})))) {
      byte[] bytes = WireCodec.encodeMessage(9, message);
      assertThat(WireCodec.decodeMessage(bytes)).isEqualTo(new WireCodec.GroupMessage(9, message));
      bytes[bytes.length - 1] ^= 1;
      assertThatThrownBy(() -> WireCodec.decodeMessage(bytes)).hasMessageContaining("checksum");
    }
  }
}
