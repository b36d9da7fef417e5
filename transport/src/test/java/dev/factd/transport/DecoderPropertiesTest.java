package dev.factd.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.factd.transport.incarnation.Announcement;
import dev.factd.transport.incarnation.Incarnation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.TooLongFrameException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.PropertyDefaults;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import net.jqwik.api.constraints.StringLength;

@PropertyDefaults(tries = 500)
final class DecoderPropertiesTest {
  private static final Announcement ANNOUNCEMENT =
      new Announcement(
          new Incarnation(5, new UUID(-1, 1)),
          Map.of(1, new Incarnation(2, new UUID(3, 1)), 4, new Incarnation(6, new UUID(7, 1))),
          Set.of(4));
  private static final Hello HELLO =
      new Hello("factd", 0, 3, ANNOUNCEMENT, Lane.CONTROL, "node-3:7100");

  @Property(seed = "1")
  void framesSurviveAnyFragmentation(
      @ForAll @Size(max = 10) List<byte[]> payloads,
      @ForAll @IntRange(min = 1, max = 64) int fragmentBytes) {
    ByteBuf wire = Unpooled.buffer();
    for (int index = 0; index < payloads.size(); index++) {
      new Frame(index * 25, payloads.get(index)).writeTo(wire);
    }
    EmbeddedChannel channel = new EmbeddedChannel(new FrameDecoder());
    while (wire.isReadable()) {
      channel.writeInbound(wire.readBytes(Math.min(fragmentBytes, wire.readableBytes())));
    }
    for (int index = 0; index < payloads.size(); index++) {
      Frame frame = channel.readInbound();
      assertThat(frame.channel()).isEqualTo(index * 25);
      assertThat(frame.payload()).isEqualTo(payloads.get(index));
    }
    assertThat(channel.finish()).isFalse();
  }

  @Property(seed = "2")
  void anOversizedFirstFrameIsRefusedAtItsHeader(@ForAll int length) {
    EmbeddedChannel channel = new EmbeddedChannel(new FrameDecoder());
    ByteBuf header = Unpooled.buffer().writeInt(length).writeByte(0);
    if (Integer.toUnsignedLong(length) > Hello.MAX_BYTES) {
      assertThatThrownBy(() -> channel.writeInbound(header))
          .isInstanceOf(TooLongFrameException.class);
    } else {
      assertThat(channel.writeInbound(header)).isEqualTo(length == 0);
    }
  }

  @Property(seed = "3")
  void aHelloSurvivesEncoding(
      @ForAll @StringLength(max = 64) String clusterId,
      @ForAll @IntRange int nodeId,
      @ForAll Lane lane)
      throws IOException {
    Hello hello = new Hello(clusterId, 0, nodeId, ANNOUNCEMENT, lane, "[::1]:65535");
    assertThat(Hello.decode(hello.encode())).isEqualTo(hello);
  }

  @Property(seed = "4", tries = 5_000)
  void aDamagedHelloIsValidOrAnIoException(
      @ForAll @IntRange(max = 101) int index,
      @ForAll byte value,
      @ForAll @IntRange(max = 130) int length)
      throws IOException {
    byte[] payload = HELLO.encode();
    payload[index] = value;
    Hello decoded;
    try {
      decoded = Hello.decode(Arrays.copyOf(payload, length));
    } catch (IOException _) {
      return;
    }
    assertThat(decoded.senderId()).isNotNegative();
    assertThat(Addresses.parseAddress(decoded.advertisedAddress()).getPort()).isPositive();
  }

  @Example
  void newerPeerThatSupportsThisVersionIsAccepted() throws IOException {
    byte[] payload = Arrays.copyOf(HELLO.encode(), HELLO.encode().length + 8);
    payload[7] = 99;
    assertThat(Hello.decode(payload)).isEqualTo(HELLO);
  }

  @Example
  void singleVersionOfAnOlderReleaseIsNamed() throws IOException {
    byte[] payload = HELLO.encode();
    ByteBuffer.wrap(payload).putInt(4, 3);
    assertThatThrownBy(() -> Hello.decode(payload)).hasMessageContaining("wire format version 3,");
  }

  @Example
  void anotherWireFormatVersionIsNamed() throws IOException {
    byte[] payload = HELLO.encode();
    payload[5] = 99;
    payload[7] = 99;
    assertThatThrownBy(() -> Hello.decode(payload)).hasMessageContaining("wire format version 99");
  }
}
