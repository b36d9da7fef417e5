package dev.factd.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Context;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class IoLoopTest {
  private final IoLoop loop = new IoLoop();
  private Thread ioThread;

  @BeforeEach
  void startLoop() {
    ioThread = CompletableFuture.supplyAsync(Thread::currentThread, loop).join();
  }

  @AfterEach
  void stopLoop() {
    loop.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @Test
  void borrowerRunsOnlyTheTasksOfNetty() {
    CompletableFuture<Thread> flushThread = new CompletableFuture<>();
    CompletableFuture<Thread> callbackThread = new CompletableFuture<>();

    borrowLoop(
        () -> {
          loop.executeOnIoThread(() -> callbackThread.complete(Thread.currentThread()));
          loop.execute(() -> flushThread.complete(Thread.currentThread()));
        });

    assertThat(flushThread).isCompletedWithValue(Thread.currentThread());
    assertThat(callbackThread.join()).isSameAs(ioThread);
    assertThat(loop.inEventLoop()).isFalse();
  }

  @Test
  void busyLoopCannotBeBorrowed() {
    CompletableFuture<Void> release = new CompletableFuture<>();
    loop.execute(release::join);

    boolean hasRun = loop.tryRunTask(() -> {});
    release.complete(null);

    assertThat(hasRun).isFalse();
  }

  @Test
  void borrowedTaskDoesNotInheritTheCallersContext() {
    List<Context> contexts = new ArrayList<>();
    Context callerContext = Context.current().withValue(Context.key("call"), 7);

    callerContext.run(
        () -> {
          borrowLoop(() -> contexts.add(Context.current()));
          contexts.add(Context.current());
        });

    assertThat(contexts).containsExactly(Context.ROOT, callerContext);
  }

  @Test
  void timerOfABorrowerEndsALongerWait() {
    var unused = loop.schedule(() -> {}, 1, TimeUnit.HOURS);
    CompletableFuture<Thread> timerThread = new CompletableFuture<>();

    borrowLoop(
        () -> {
          var unusedTimer =
              loop.schedule(
                  () -> timerThread.complete(Thread.currentThread()), 1, TimeUnit.MILLISECONDS);
        });

    assertThat(timerThread.join()).isSameAs(ioThread);
  }

  @Test
  void ioThreadFinishesAWriteThatFillsTheSocket() throws Exception {
    var unused = loop.schedule(() -> {}, 1, TimeUnit.HOURS);
    byte[] bytes = new byte[32 << 20];
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Channel channel =
          new Bootstrap()
              .group(loop)
              .channel(NioSocketChannel.class)
              .handler(new ChannelInboundHandlerAdapter())
              .connect(listener.getLocalSocketAddress())
              .sync()
              .channel();

      borrowLoop(
          () -> {
            var unusedWrite = channel.writeAndFlush(Unpooled.wrappedBuffer(bytes));
          });

      try (Socket socket = listener.accept()) {
        assertThat(socket.getInputStream().readNBytes(bytes.length).length).isEqualTo(bytes.length);
      }
    }
  }

  @Test
  void tasksOfBorrowersAndOfTheIoThreadExcludeEachOtherAndKeepTheirOrder() {
    int taskCount = 20_000;
    int[] totalCount = {0};
    List<CompletableFuture<Boolean>> orderChecks =
        Stream.generate(
                () ->
                    CompletableFuture.supplyAsync(
                        () -> submitTasks(taskCount, totalCount), task -> new Thread(task).start()))
            .limit(4)
            .toList();

    assertThat(orderChecks).allMatch(CompletableFuture::join);
    assertThat(totalCount[0]).isEqualTo(4 * taskCount);
  }

  /** Returns whether the tasks have run in order. */
  private boolean submitTasks(int taskCount, int[] totalCount) {
    int[] expectedIndex = {0};
    for (int index = 0; index < taskCount; index++) {
      int ownIndex = index;
      Runnable task =
          () -> {
            totalCount[0]++;
            expectedIndex[0] += expectedIndex[0] == ownIndex ? 1 : 0;
          };
      if (!loop.tryRunTask(task)) {
        loop.executeOnIoThread(task);
      }
    }
    return CompletableFuture.supplyAsync(() -> expectedIndex[0] == taskCount, loop).join();
  }

  private void borrowLoop(Runnable task) {
    while (!loop.tryRunTask(task)) {
      Thread.onSpinWait();
    }
  }
}
