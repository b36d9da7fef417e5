package dev.factd.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An echo server whose connection changes its thread. */
@Timeout(60)
class ConnectionLoopTest {
  @AutoClose private final EventLoops loops = new EventLoops();
  private final Set<String> threadKinds = ConcurrentHashMap.newKeySet();

  @Test
  void bytesKeepTheirOrderThroughMovesWhileTheSocketIsFull() throws Exception {
    byte[] sent = new byte[32 << 20];
    new Random(1).nextBytes(sent);
    waitUntilPoolsUseHomeThreads();
    try (Socket socket =
        connect(
            loop -> {
              loop.moveToShards();
              LockSupport.parkNanos(300_000);
            })) {
      // The client reads only afterwards, so the server moves while it waits to write.
      CompletableFuture.runAsync(() -> writeBytes(socket, sent)).join();

      assertThat(socket.getInputStream().readNBytes(sent.length)).isEqualTo(sent);
    }
    assertThat(threadKinds).contains("node", "shard");
  }

  @Test
  void busyConnectionLeavesTheNodeThreadAndReturnsWhenItIsIdle() throws Exception {
    long[] workNanos = {TimeUnit.MILLISECONDS.toNanos(30)};
    waitUntilPoolsUseHomeThreads();
    try (Socket socket = connect(_ -> LockSupport.parkNanos(workNanos[0]))) {
      echoUntilThread(socket, "client", 0);
      workNanos[0] = 0;
      echoUntilThread(socket, "node", 20);
    }
  }

  @Test
  void pinnedConnectionReturnsFromTheShardThreadForGood() throws Exception {
    int[] readCount = {0};
    waitUntilPoolsUseHomeThreads();
    try (Socket socket =
        connect(
            loop -> {
              if (++readCount[0] == 5) {
                loop.pinToClientThreads();
              }
              loop.moveToShards();
            })) {
      echoUntilThread(socket, "shard", 5);
      echoUntilThread(socket, "node", 5);
      threadKinds.clear();
      for (int count = 0; count < 10; count++) {
        echoByte(socket);
      }
    }
    assertThat(threadKinds).doesNotContain("shard");
  }

  @Test
  void firstRequestDoesNotRunOnTheNodeThread() throws Exception {
    try (Socket socket = connect(_ -> {})) {
      echoByte(socket);
    }
    assertThat(threadKinds).containsExactly("client");
  }

  private void waitUntilPoolsUseHomeThreads() throws Exception {
    try (Socket client = connect(_ -> {});
        Socket worker = connect(ConnectionLoop::moveToShards)) {
      echoUntilThread(client, "node", 20);
      echoUntilThread(worker, "shard", 20);
    }
    threadKinds.clear();
  }

  private void echoUntilThread(Socket socket, String kind, int pauseMillis) throws Exception {
    for (threadKinds.clear(); !threadKinds.contains(kind); Thread.sleep(pauseMillis)) {
      echoByte(socket);
    }
  }

  private static void echoByte(Socket socket) throws IOException {
    socket.getOutputStream().write(7);
    assertThat(socket.getInputStream().read()).isEqualTo(7);
  }

  private static void writeBytes(Socket socket, byte[] bytes) {
    try {
      socket.getOutputStream().write(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Socket connect(Consumer<ConnectionLoop> readListener) throws IOException {
    InetSocketAddress address =
        (InetSocketAddress)
            new ServerBootstrap()
                .group(loops.getNodeIoLoop(), loops.getConnectionLoops())
                .channel(NioServerSocketChannel.class)
                .childHandler(new EchoHandler(readListener))
                .bind(InetAddress.getLoopbackAddress(), 0)
                .syncUninterruptibly()
                .channel()
                .localAddress();
    return new Socket(address.getAddress(), address.getPort());
  }

  @ChannelHandler.Sharable
  private final class EchoHandler extends ChannelInboundHandlerAdapter {
    private final Consumer<ConnectionLoop> readListener;

    EchoHandler(Consumer<ConnectionLoop> readListener) {
      this.readListener = readListener;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      threadKinds.add(Thread.currentThread().getName().replaceAll("-.*", ""));
      ConnectionLoop loop = ConnectionLoop.getCurrent();
      readListener.accept(loop);
      // A task, so that the order of the bytes is also that of the tasks.
      loop.execute(
          () -> {
            var _ = context.writeAndFlush(message);
          });
    }
  }
}
