package dev.factd.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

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
}
