package dev.factd.core.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.api.Cancellation;
import dev.factd.core.api.EventLoop;
import dev.factd.core.api.RequestException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Drives a queue and its {@link DelayLimit} with a modelled server, in virtual time. */
class RequestQueueTest {
  private static final int WINDOW_COST = 50;
  private static final int CAPACITY_PER_MILLISECOND = 10;

  private final ManualLoop loop = new ManualLoop();
  private final ArrayDeque<CompletableFuture<Long>> running = new ArrayDeque<>();
  private RequestQueue queue = new RequestQueue("writes", WINDOW_COST, loop, null);
  private long nowMillis;
  private int refusalCount;

  private final class ManualLoop implements EventLoop {
    final ArrayDeque<Runnable> tasks = new ArrayDeque<>();

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      tasks.add(task);
    }

    @Override
    public long getNanoTime() {
      return MILLISECONDS.toNanos(nowMillis);
    }

    @Override
    public long getWallClockMillis() {
      return nowMillis;
    }

    void runTasks() {
      for (int count = tasks.size(); count > 0; count--) {
        tasks.remove().run();
      }
    }
  }

  /** The result is the request's latency in milliseconds. */
  private CompletableFuture<Long> submitRequest(Cancellation cancellation) {
    return submitRequest(0, cancellation);
  }

  private CompletableFuture<Long> submitRequest(long clientId, Cancellation cancellation) {
    long startMillis = nowMillis;
    return queue
        .submitRequest(
            clientId,
            1,
            cancellation,
            () -> {
              running.add(new CompletableFuture<>());
              return running.getLast();
            })
        .thenApply(endMillis -> endMillis - startMillis);
  }

  /** Returns the requests that were admitted. */
  private List<CompletableFuture<Long>> offerLoad(int countPerMillisecond, int durationMillis) {
    List<CompletableFuture<Long>> admitted = new ArrayList<>();
    refusalCount = 0;
    for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis++) {
      for (int count = 0; count < countPerMillisecond; count++) {
        try {
          admitted.add(submitRequest(Cancellation.NONE));
        } catch (RequestException e) {
          refusalCount++;
        }
      }
      loop.runTasks();
      assertThat(running.size()).isLessThanOrEqualTo(WINDOW_COST);
      for (int count = 0; count < CAPACITY_PER_MILLISECOND && !running.isEmpty(); count++) {
        running.remove().complete(nowMillis);
      }
    }
    return admitted;
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 5})
  void lastingOverloadKeepsGoodputAndEndsWithTheLoad(int factor) {
    offerLoad(factor * CAPACITY_PER_MILLISECOND, 6_000);

    List<Long> latencies =
        offerLoad(factor * CAPACITY_PER_MILLISECOND, 3_000).stream()
            .filter(CompletableFuture::isDone)
            .map(CompletableFuture::join)
            .toList();

    assertThat(latencies.size()).isGreaterThan(2_800 * CAPACITY_PER_MILLISECOND);
    assertThat(latencies).allMatch(millis -> millis < 150);
    offerLoad(CAPACITY_PER_MILLISECOND / 2, 150);
    offerLoad(CAPACITY_PER_MILLISECOND / 2, 1_000);
    assertThat(refusalCount).isZero();
  }

  @Test
  void lightClientIsNeitherDelayedNorRefusedBesideAnOverload() {
    offerLoad(3 * CAPACITY_PER_MILLISECOND, 3_000);
    assertThat(refusalCount).isPositive();

    for (int count = 0; count < 100; count++) {
      CompletableFuture<Long> latency = submitRequest(7, Cancellation.NONE);
      offerLoad(3 * CAPACITY_PER_MILLISECOND, WINDOW_COST / CAPACITY_PER_MILLISECOND + 2);

      assertThat(latency).isCompleted();
    }
  }

  @Test
  void clientsWithBacklogsGetEqualSharesOfTheCostInTheirOwnOrder() {
    List<Integer> startedIds = new ArrayList<>();
    for (int id = 0; id < 200; id++) {
      int requestId = id;
      var _ =
          queue.submitRequest(
              id / 100,
              id < 100 ? 1 : 4,
              Cancellation.NONE,
              () -> {
                startedIds.add(requestId);
                return new CompletableFuture<>();
              });
    }

    loop.runTasks();

    assertThat(startedIds.stream().filter(id -> id < 100)).hasSizeBetween(21, 29).isSorted();
    assertThat(startedIds.stream().filter(id -> id >= 100)).hasSizeBetween(6, 7).isSorted();
  }

  @Test
  void lightClientPassesAFullWindowAndDoesNotFreeIt() {
    queue = new RequestQueue("writes", 1024, loop, null);
    var backlog = Stream.generate(() -> submitRequest(Cancellation.NONE)).limit(1500).toList();
    loop.runTasks();

    CompletableFuture<Long> light = submitRequest(7, Cancellation.NONE);
    loop.runTasks();
    running.removeLast().complete(nowMillis);
    loop.runTasks();

    assertThat(light).isCompleted();
    assertThat(backlog).noneMatch(CompletableFuture::isDone);
    assertThat(running).hasSize(1024);
  }

  @Test
  void burstIsQueued() {
    List<CompletableFuture<Long>> burst = offerLoad(90 * CAPACITY_PER_MILLISECOND, 10);
    assertThat(refusalCount).isZero();

    offerLoad(0, 900);

    assertThat(burst).allMatch(request -> request.resultNow() < 910);
  }

  @Test
  void cancelledOrTimedOutRequestDoesNotStart() {
    CompletableFuture<Long> cancelled = submitRequest(() -> true);
    var requests =
        Stream.generate(() -> submitRequest(Cancellation.NONE)).limit(WINDOW_COST + 1).toList();
    loop.runTasks();
    assertThat(cancelled).isCompletedExceptionally();

    nowMillis += 1_000L * RequestQueue.TIMEOUT_SECONDS + 1;
    loop.runTasks();

    assertThat(requests.getLast()).isCompletedExceptionally();
    assertThat(running).hasSize(WINDOW_COST);
  }

  @Test
  void probeFreesAWindowOfHeldRequests() {
    queue =
        new RequestQueue("writes", WINDOW_COST, loop, () -> CompletableFuture.completedFuture(0));
    var requests =
        Stream.generate(() -> submitRequest(Cancellation.NONE)).limit(2 * WINDOW_COST).toList();

    loop.runTasks();
    loop.runTasks();

    assertThat(running).hasSameSizeAs(requests);
  }
}
