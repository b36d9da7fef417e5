package dev.factd.server.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import org.junit.jupiter.api.Test;

final class FrameCumulatorTest {
  @Test
  void joinedBufferHasNoSpareCapacity() {
    ByteBuf previous = Unpooled.wrappedBuffer(new byte[] {1, 2, 3}).skipBytes(1);
    ByteBuf next = Unpooled.buffer().writeZero(64 << 10);

    ByteBuf joined = FrameCumulator.joinBuffers(UnpooledByteBufAllocator.DEFAULT, previous, next);

    assertThat(joined.capacity()).isEqualTo(joined.readableBytes()).isEqualTo((64 << 10) + 2);
    assertThat(joined.getInt(0)).isEqualTo(0x02030000);
    assertThat(previous.refCnt() + next.refCnt()).isZero();
    joined.release();
  }
}
