package dev.factd.server.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ReadLimiterTest {
  @ParameterizedTest
  @CsvSource({"32, 65536, false", "32, 100, true", "1024, 65536, true"})
  void largeReadPausesTheConnectionUntilItsTasksHaveRunIfTheMemoryIsLow(
      long headroomMebibytes, int byteCount, boolean expectedAutoRead) {
    List<Boolean> autoReadFlags = new ArrayList<>();
    EmbeddedChannel channel =
        new EmbeddedChannel(
            new ReadLimiter(new BufferLimits(() -> headroomMebibytes << 20)),
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object message) {
                context
                    .executor()
                    .execute(() -> autoReadFlags.add(context.channel().config().isAutoRead()));
              }
            });

    channel.writeInbound(Unpooled.wrappedBuffer(new byte[byteCount]));

    assertThat(autoReadFlags).containsExactly(expectedAutoRead);
    assertThat(channel.config().isAutoRead()).isTrue();
  }
}
