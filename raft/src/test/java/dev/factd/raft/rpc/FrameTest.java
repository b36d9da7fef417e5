package dev.factd.raft.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.factd.raft.proto.ReplicaProtos.ChunkResponse;
import java.nio.ByteBuffer;
import java.util.Random;
import java.util.zip.CRC32C;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class FrameTest {
  @Property(seed = "1")
  void frameIsDecodedUnlessChanged(
      @ForAll int groupId,
      @ForAll long callId,
      @ForAll boolean isResponse,
      @ForAll byte[] data,
      @ForAll Random random)
      throws InvalidProtocolBufferException {
    ChunkResponse message = ChunkResponse.newBuilder().setData(ByteString.copyFrom(data)).build();
    Frame frame = new Frame(groupId, callId, isResponse, message);
    byte[] bytes = frame.encode();
    assertThat(Frame.decode(bytes)).isEqualTo(frame);
    bytes[random.nextInt(bytes.length)] ^= (byte) random.nextInt(1, 256);
    assertThatThrownBy(() -> Frame.decode(bytes)).hasMessageContaining("checksum");
  }

  @Property(seed = "1", tries = 5_000)
  void arbitraryBodyWithValidChecksumIsDecodedOrRejected(
      @ForAll @IntRange(max = 20) int type, @ForAll byte[] body) {
    ByteBuffer bytes = ByteBuffer.allocate(18 + body.length).put(17, (byte) type).put(18, body);
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.slice(4, bytes.limit() - 4));
    try {
      Frame frame = Frame.decode(bytes.putInt(0, (int) checksum.getValue()).array());
      assertThat(Frame.decode(frame.encode())).isEqualTo(frame);
    } catch (InvalidProtocolBufferException e) {
      assertThat(e).hasMessageNotContaining("checksum");
    }
  }
}
