package dev.factd.server.grpc;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/** Fault injection: delays the bytes that one client connection sends, and keeps their order. */
public final class ClientDelay extends ChannelOutboundHandlerAdapter {
  private static volatile long injectedDelayNanos;

  private final Queue<Runnable> delayedWrites = new ArrayDeque<>();

  ClientDelay() {}

  /** Applies to all client connections of this process. */
  public static void injectDelay(long delayNanos) {
    injectedDelayNanos = delayNanos;
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    long delayNanos = injectedDelayNanos;
    if (delayNanos == 0 && delayedWrites.isEmpty()) {
      var _ = context.write(message, promise);
      return;
    }
    delayedWrites.add(
        () -> {
          var _ = context.writeAndFlush(message, promise);
        });
    // Each timer sends the oldest write, so a change of the delay cannot reorder bytes.
    var _ =
        context
            .executor()
            .schedule(() -> delayedWrites.remove().run(), delayNanos, TimeUnit.NANOSECONDS);
  }
}
