package dev.factd.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.api.EventLoop;
import dev.factd.launcher.JavaProcess;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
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
  void urgentTasksOvertakeQueuedTasksWithoutStarvingThem() {
    EventLoop loop = loops.getShardLoop(0);
    List<String> names = new ArrayList<>();
    CompletableFuture<Boolean> isDone = new CompletableFuture<>();
    Consumer<String> recorder =
        name -> {
          names.add(name);
          if (names.size() == 101) {
            isDone.complete(true);
          }
        };
    loop.execute(
        () -> {
          loop.execute(() -> recorder.accept("queued"));
          for (int count = 0; count < 100; count++) {
            loop.executeUrgently(() -> recorder.accept("urgent"));
          }
        });
    assertThat(isDone.join()).isTrue();
    assertThat(names).hasSize(101).startsWith("urgent").endsWith("urgent");
  }

  @Test
  void endOfIterationComesWhileTasksAndHooksResubmitThemselves() {
    EventLoop loop = loops.getShardLoop(0);
    CompletableFuture<Boolean> isDone = new CompletableFuture<>();
    resubmitUntilDone(loop, isDone);
    loop.execute(() -> loop.executeAtIterationEnd(() -> isDone.complete(true)));
    assertThat(isDone.join()).isTrue();

    CompletableFuture<Boolean> isNestedDone = new CompletableFuture<>();
    loop.execute(
        () ->
            loop.executeAtIterationEnd(
                () -> loop.executeAtIterationEnd(() -> isNestedDone.complete(true))));
    assertThat(isNestedDone.join()).isTrue();
  }

  @Test
  void shardKeepsTheOrderOfItsTasksWhenItChangesItsThread() {
    ShardThreads threads = new ShardThreads(2, new LoopThread(Thread::new, 0), new WakeupDelay(0));
    Set<Thread> usedThreads = ConcurrentHashMap.newKeySet();
    List<List<Integer>> sequences = List.of(new ArrayList<>(), new ArrayList<>());
    List<Integer> expected = IntStream.range(0, 1_000).boxed().toList();
    List<CompletableFuture<?>> completions = new ArrayList<>();
    for (int number : expected) {
      for (int shard = 0; shard < sequences.size(); shard++) {
        List<Integer> sequence = sequences.get(shard);
        Runnable task =
            () -> {
              usedThreads.add(Thread.currentThread());
              LockSupport.parkNanos(100_000);
              sequence.add(number);
            };
        completions.add(CompletableFuture.runAsync(task, threads.getShardLoop(shard)));
      }
    }
    completions.forEach(CompletableFuture::join);
    threads
        .listStartedThreads()
        .forEach(
            thread ->
                thread.shutdownGracefully(50, 5_000, TimeUnit.MILLISECONDS).awaitUninterruptibly());

    assertThat(sequences).containsOnly(expected);
    assertThat(usedThreads).hasSize(2);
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

  @ParameterizedTest
  @ValueSource(strings = {"node", "shard"})
  void aTaskThatThrowsHaltsTheProcess(String loopName, @TempDir Path directory) throws Exception {
    try (JavaProcess process =
        JavaProcess.builder(FailingTask.class.getName(), directory.resolve("log"))
            .addArguments(loopName)
            .start()) {
      assertThat(process.waitForExit(Duration.ofSeconds(50))).isTrue();
      assertThat(process.getExitCode()).isEqualTo(FatalErrors.EXIT_CODE);
      assertThat(process.readLogTail()).contains("broken invariant");
    }
  }

  /** A process whose loop runs a task that throws. */
  public static final class FailingTask {
    private FailingTask() {}

    public static void main(String[] arguments) throws InterruptedException {
      EventLoops loops = new EventLoops();
      Runnable task =
          () -> {
            throw new IllegalStateException("broken invariant");
          };
      if (arguments[0].equals("node")) {
        loops.getNodeLoop().execute(task);
      } else {
        loops.getShardLoop(0).schedule(1, task);
      }
      new CountDownLatch(1).await();
    }
  }

  private static void resubmitUntilDone(EventLoop loop, CompletableFuture<?> future) {
    if (!future.isDone()) {
      loop.execute(() -> resubmitUntilDone(loop, future));
    }
  }
}
