package dev.factd.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CpuMonitorTest {
  @ParameterizedTest
  @CsvSource({"1, 0.3, 70", "0.8, 0.1, 0", "0.98, 1, 0", "-1, 0.5, 0", "1, -1, 0"})
  void onlyOtherProcessesOfASaturatedMachineCount(
      double machineLoad, double processLoad, int expectedPercent) {
    assertThat(CpuMonitor.computeContentionPercent(machineLoad, processLoad))
        .isEqualTo(expectedPercent);
  }

  /** A container with a limit of two cores uses one of the host's eight, and others the rest. */
  @Test
  void neighborsOfAContainerWithACpuLimitCount() {
    CpuTimes host =
        CpuTimes.parse(
            IntStream.range(0, 8).mapToObj(core -> "cpu" + core + " 100 0 0 0 0 0 0 0").toList(),
            List.of("Cpus_allowed_list:\t0-7"));

    assertThat(CpuMonitor.computeContentionPercent(host, TimeUnit.SECONDS.toNanos(1)))
        .isEqualTo(88);
  }
}
