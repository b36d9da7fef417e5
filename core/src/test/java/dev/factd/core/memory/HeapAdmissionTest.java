package dev.factd.core.memory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.table.MemorySize;
import dev.factd.core.wire.MemoryLimit;
import dev.factd.core.wire.MemoryReport;
import org.junit.jupiter.api.Test;

/** A heap keeps room for the values that are on their way. */
class HeapAdmissionTest {
  private final MemoryAdmission admission = new MemoryAdmission();

  @Test
  void resultsStopGrowingAtFourFifthsOfTheHeap() {
    MemorySize size = MemorySize.ofRecord(65_536);

    reportHeap(790, 1_000, 9);
    assertThat(admission.tryReserve(size, MemoryLevel.GROWTH)).isNull();
    reportHeap(800, 1_000, 9);
    assertThat(admission.tryReserve(size, MemoryLevel.GROWTH))
        .extracting(MemoryAdmission.Refusal::reason)
        .isEqualTo("node 0 is short of memory: it needs over 80% of its maximum heap (1000 MiB)");
  }

  @Test
  void shardsShareALimitOfUnappliedBytesThatFollowsTheHeap() {
    reportHeap(0, 1_024, 8);
    assertThat(admission.getMaxLogBytes()).isEqualTo(4 << 20);
    reportHeap(0, 16_384, 8);
    assertThat(admission.getMaxLogBytes()).isEqualTo(32 << 20);
  }

  @Test
  void possibleGarbageOnlyDelaysStepsThatNeedTheHeap() {
    reportHeap(250, 700, 1_000, 9);

    assertThat(admission.tryReserve(MemorySize.ofRecord(65_536), MemoryLevel.GROWTH))
        .extracting(MemoryAdmission.Refusal::isTemporary)
        .isEqualTo(true);
    assertThat(admission.tryReserve(MemorySize.ofRecord(100), MemoryLevel.NEW_DATA)).isNull();
    assertThat(admission.hasShortage()).isFalse();
  }

  @Test
  void resultsGrowSlowlyWhileGarbageFillsTheHeap() {
    reportHeap(770, 200, 1_000, 9);
    MemorySize size = MemorySize.ofRecordChange(20_000, 20_064);

    for (int count = 0; count < 1_000; count++) {
      assertThat(admission.tryReserve(size, MemoryLevel.VARIATION)).isNull();
    }

    assertThat(admission.tryReserve(size, MemoryLevel.VARIATION))
        .extracting(MemoryAdmission.Refusal::isTemporary)
        .isEqualTo(true);
  }

  private void reportHeap(long usedMib, long limitMib, int replicaCount) {
    reportHeap(usedMib, 0, limitMib, replicaCount);
  }

  private void reportHeap(long usedMib, long unconfirmedMib, long limitMib, int replicaCount) {
    MemoryReport.Builder report = MemoryReport.newBuilder();
    report
        .addLimitsBuilder()
        .setKind(MemoryLimit.Kind.KIND_HEAP)
        .setUsedBytes(usedMib << 20)
        .setUnconfirmedBytes(unconfirmedMib << 20)
        .setLimitBytes(limitMib << 20);
    MemoryReports reports = new MemoryReports();
    reports.recordReport(0, report.build(), true);
    admission.update(reports, replicaCount);
  }
}
