package dev.factd.raft;

import static dev.factd.raft.IdlePacer.INTERVAL_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class IdlePacerTest {
  private long nanos;
  private long queueNanos;
  private final IdlePacer pacer = new IdlePacer(() -> nanos, () -> queueNanos);

  @Test
  void pausesOnlyAfterAnIntervalInWhichTheThreadSharedItsCore() {
    assertThat(runInterval(INTERVAL_NANOS / 10)).isZero();
    assertThat(runInterval(INTERVAL_NANOS / 2)).isPositive();
    assertThat(runInterval(0)).isZero();
  }

  private long runInterval(long waitNanos) {
    nanos += INTERVAL_NANOS;
    queueNanos += waitNanos;
    return pacer.computePauseMillis();
  }
}
