package dev.factd.server.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Defaults;
import com.google.common.reflect.Reflection;
import dev.factd.consensus.StateMachine;
import dev.factd.core.api.NoticeLog;
import dev.factd.core.fact.FactStore;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.table.KeyHash;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class CompressionLimiterTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final CompressionLimiter limiter = new CompressionLimiter(1, 64 << 20);
  private final FactStore store =
      new FactStore(
          new EvidenceTable(),
          Reflection.newProxy(
              NoticeLog.class, (_, method, _) -> Defaults.defaultValue(method.getReturnType())));

  @Test
  void captureStartsWithoutAPermitOnceItRetainsItsShareOfTheHeap() {
    putRecords(3_000);
    try (StateMachine.Snapshot snapshot = store.captureBackup()) {
      var _ = limiter.waitForAdmission(snapshot);
      FutureTask<Runnable> admission = startWaiter(snapshot);

      putRecords(3_000);

      assertThat(admission).succeedsWithin(TIMEOUT);
    }
  }

  @Test
  void captureOfFewChangesWaitsForAPermit() {
    putRecords(3_000);
    try (StateMachine.Snapshot snapshot = store.captureBackup()) {
      Runnable releasePermit = limiter.waitForAdmission(snapshot);
      putRecords(1_000);
      FutureTask<Runnable> admission = startWaiter(snapshot);
      assertThat(admission).failsWithin(Duration.ofMillis(200));

      releasePermit.run();

      assertThat(admission).succeedsWithin(TIMEOUT);
    }
  }

  private FutureTask<Runnable> startWaiter(StateMachine.Snapshot snapshot) {
    FutureTask<Runnable> admission = new FutureTask<>(() -> limiter.waitForAdmission(snapshot));
    Thread thread = Thread.ofPlatform().daemon().start(admission);
    await().atMost(TIMEOUT).until(() -> thread.getState() == Thread.State.TIMED_WAITING);
    return admission;
  }

  private void putRecords(int recordCount) {
    for (int index = 0; index < recordCount; index++) {
      store.getTable().put(KeyHash.of(KeyHash.FACT, "quote/" + index), new byte[1_000]);
    }
  }
}
