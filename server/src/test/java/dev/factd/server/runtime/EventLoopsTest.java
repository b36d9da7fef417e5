package dev.factd.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.api.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
final class EventLoopsTest {
  @AutoClose private final EventLoops loops = new EventLoops();

  @ParameterizedTest
  @ValueSource(longs = {0, 200_000, 3_000_000})
  void runsATimerOnItsLoopAndNeverEarly(long delayNanos) {
    for (EventLoop loop : List.of(loops.getNodeLoop(), loops.getShardLoop(5))) {
      Thread loopThread = CompletableFuture.supplyAsync(Thread::currentThread, loop).join();
      CompletableFuture<Thread> timerThread = new CompletableFuture<>();
      long startNanos = loop.getNanoTime();
      loop.schedule(delayNanos, () -> timerThread.complete(Thread.currentThread()));
      assertThat(timerThread.join()).isSameAs(loopThread);
      assertThat(loop.getNanoTime() - startNanos).isGreaterThanOrEqualTo(delayNanos);
    }
  }

  @Test
  void runsTimersWhileATaskResubmitsItself() {
    for (EventLoop loop : List.of(loops.getNodeLoop(), loops.getShardLoop(0))) {
      CompletableFuture<Boolean> isFired = new CompletableFuture<>();
      resubmitUntilDone(loop, isFired);
      loop.schedule(2_000_000, () -> isFired.complete(true));
      assertThat(isFired.join()).isTrue();
    }
  }

  private static void resubmitUntilDone(EventLoop loop, CompletableFuture<?> future) {
    if (!future.isDone()) {
      loop.execute(() -> resubmitUntilDone(loop, future));
    }
  }
}
