package dev.factd.core.root;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.api.Cancellation;
import dev.factd.core.api.EventLoop;
import dev.factd.protocol.WriteId;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PendingWritesTest {
  private static final int WRITES_PER_TICK = 100;
  private static final int LATENCY_TICK_COUNT = 60;

  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final List<Long> sentSequences = new ArrayList<>();
  private final List<CompletableFuture<WriteResponse>> results = new ArrayList<>();
  private long nowNanos;

  private final EventLoop loop =
      new EventLoop() {
        @Override
        public void execute(Runnable task) {
          tasks.add(task);
        }

        @Override
        public void schedule(long delayNanos, Runnable task) {
          throw new UnsupportedOperationException();
        }

        @Override
        public long getNanoTime() {
          return nowNanos;
        }

        @Override
        public long getWallClockMillis() {
          return 0;
        }
      };

  private final PendingWrites pending =
      new PendingWrites(
          loop,
          writes ->
              sentSequences.addAll(
                  writes.stream().map(write -> write.getId().getSequence()).toList()),
          _ -> false);

  private static FlatWrite createWrite(long sequence) {
    WriteId.Builder id = WriteId.newBuilder().setClientId(1).setSequence(sequence);
    return FlatWrite.of(FlatChange.encodeWrite(WriteRequest.newBuilder().setId(id).build()));
  }

  /** Each write applies after 600 ms, except {@code lostSequence}. */
  private void runTicks(int tickCount, long lostSequence) {
    for (int count = 0; count < tickCount * WRITES_PER_TICK; count++) {
      long appliedSequence = results.size() - (long) LATENCY_TICK_COUNT * WRITES_PER_TICK;
      if (appliedSequence >= 0 && appliedSequence != lostSequence) {
        pending.completeWrites(
            List.of(createWrite(appliedSequence)), List.of(WriteResponse.getDefaultInstance()));
      }
      CompletableFuture<WriteResponse> result = new CompletableFuture<>();
      pending.addWrite(createWrite(results.size()), WriteCaller.of(result, Cancellation.NONE));
      results.add(result);
      if (results.size() % WRITES_PER_TICK == 0) {
        pending.tick(true);
        while (!tasks.isEmpty()) {
          tasks.remove().run();
        }
        nowNanos += MILLISECONDS.toNanos(10);
      }
    }
  }

  @Test
  void writesThatAreMerelyInFlightAreNotResent() {
    runTicks(200, -1);
    sentSequences.clear();

    runTicks(200, -1);

    assertThat(sentSequences).hasSize(200 * WRITES_PER_TICK);
    assertThat(results.subList(0, (400 - LATENCY_TICK_COUNT) * WRITES_PER_TICK))
        .allMatch(CompletableFuture::isDone);
  }

  @Test
  void lostWriteIsResentWhileOthersApply() {
    runTicks(200, -1);
    long lostSequence = results.size();

    runTicks(130, lostSequence);

    assertThat(sentSequences.stream().filter(sequence -> sequence == lostSequence))
        .hasSizeGreaterThan(1);
  }
}
