package dev.factd.core.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.api.EventLoop;
import dev.factd.core.api.RequestException;
import dev.factd.core.root.LeaderDirectory;
import dev.factd.core.wire.Heartbeat;
import dev.factd.core.wire.Leadership;
import dev.factd.core.wire.ShardReply;
import dev.factd.core.wire.ShardRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShardCallsTest {
  private final List<Long> sendNanos = new ArrayList<>();
  private long nowNanos;

  @Test
  void waitingLookupBacksOffAndIsSentAgainWhenItsWaitEnds() {
    EventLoop loop = new InlineLoop();
    LeaderDirectory directory = new LeaderDirectory(loop);
    directory.recordHeartbeat(
        1, Heartbeat.newBuilder().addLeaderships(Leadership.newBuilder().setGroupId(1)).build());
    ShardCalls calls = new ShardCalls(loop, directory, (_, _) -> sendNanos.add(nowNanos), 0);
    long waitNanos = SECONDS.toNanos(300);

    calls.startCall(0, waitNanos + ShardCalls.TIMEOUT_NANOS, new UnansweredCall());
    for (; nowNanos < waitNanos + SECONDS.toNanos(2); nowNanos += MILLISECONDS.toNanos(10)) {
      calls.tick(true);
    }

    assertThat(sendNanos).hasSizeLessThan(20).startsWith(0L, SECONDS.toNanos(1));
    assertThat(sendNanos.getLast()).isGreaterThan(waitNanos);
  }

  private final class InlineLoop implements EventLoop {
    @Override
    public void execute(Runnable task) {
      task.run();
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long getNanoTime() {
      return nowNanos;
    }
  }

  private static final class UnansweredCall implements ShardCalls.Call {
    @Override
    public ShardRequest.Builder createRequest(long now) {
      return ShardRequest.newBuilder();
    }

    @Override
    public boolean acceptReply(ShardReply reply) {
      return false;
    }

    @Override
    public void fail(RequestException error) {
      throw error;
    }
  }
}
