package dev.factd.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.wire.CpuReport;
import dev.factd.server.runtime.SpeedEstimator.Sample;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SpeedEstimatorTest {
  private static final long INTERVAL_NANOS = 250_000_000;
  private static final Sample HALF_STOLEN = createSample(3, 2, 3, 3, 1.5, 3);
  private static final Sample IDLE = createSample(0, 8, 0, 0, 0, 0);

  private final SpeedEstimator estimator = new SpeedEstimator();

  /** The loads are in cores. */
  @ParameterizedTest
  @CsvSource({
    "host takes half,                    3, 2, 3, 3, 1.5, 3, 50",
    "other processes take half,          8, 0, 0, 4, 1,   3, 50",
    "own threads saturate the machine,   8, 0, 0, 8, 4,   8, 0",
    "other processes leave enough cores, 6, 2, 0, 2, 2,   2, 0",
    "no /proc,                           0, 0, 0, 2, 1,   2, 0"
  })
  void lossIsTheTimeThatOthersDeny(
      String scenario,
      double busy,
      double idle,
      double stolen,
      double process,
      double shardCpu,
      double shardBusy,
      int expectedPercent) {
    Sample sample = createSample(busy, idle, stolen, process, shardCpu, shardBusy);

    assertThat(addSamples(sample, 30).getLostPercent()).as(scenario).isEqualTo(expectedPercent);
  }

  @Test
  void lossOutlastsThePauseBetweenStormsButNotAnIdleHour() {
    assertThat(addSamples(HALF_STOLEN, 30).getAreShardThreadsBusy()).isTrue();

    CpuReport betweenStorms = addSamples(IDLE, 15);

    assertThat(betweenStorms.getAreShardThreadsBusy()).isFalse();
    assertThat(betweenStorms.getLostPercent()).isGreaterThan(35);
    assertThat(addSamples(IDLE, 3_600).getLostPercent()).isZero();
  }

  @Test
  void onlyTheCoresOfTheProcessCount() {
    CpuTimes times =
        CpuTimes.parse(
            List.of(
                "cpu  9 9 9 9 9 9 9 9 0 0",
                "cpu0 1 1 1 2 2 1 1 7 0 0",
                "cpu1 9 9 9 9 9 9 9 9 0 0",
                "cpu10 1 0 0 1 0 0 0 1 0 0",
                "intr 5 5"),
            List.of("Cpus_allowed:\tc01", "Cpus_allowed_list:\t0,10-11"));

    assertThat(List.of(times.busyNanos(), times.idleNanos(), times.stolenNanos()))
        .containsExactly(60_000_000L, 50_000_000L, 80_000_000L);
  }

  private CpuReport addSamples(Sample sample, int durationSeconds) {
    for (int index = 1; index < 4 * durationSeconds; index++) {
      estimator.addSample(sample);
    }
    return estimator.addSample(sample);
  }

  private static Sample createSample(
      double busy, double idle, double stolen, double process, double shardCpu, double shardBusy) {
    return new Sample(
        INTERVAL_NANOS,
        new CpuTimes(toNanos(busy), toNanos(idle), toNanos(stolen), new BitSet()),
        toNanos(process),
        toNanos(shardCpu),
        toNanos(shardBusy),
        0);
  }

  private static long toNanos(double coreCount) {
    return (long) (coreCount * INTERVAL_NANOS);
  }
}
