package dev.factd.core.root;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.core.wire.RepairReport;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HotKeyTableTest {
  private final HotKeyTable table = new HotKeyTable(0);

  private void reportKeys(long firstHash, int keyCount, long nowMillis) {
    RepairReport.Builder report = RepairReport.newBuilder();
    LongStream.range(firstHash, firstHash + keyCount).forEach(report::addRunningKeyHashes);
    table.recordReport(report.build(), MILLISECONDS.toNanos(nowMillis));
  }

  @Test
  void keysAreHotUntilTheirReportsEnd() {
    for (int tick = 0; tick < 50; tick++) {
      reportKeys(1 + 1000L * tick, 3000, 10L * tick);
    }

    long now = MILLISECONDS.toNanos(495);
    assertThat(LongStream.range(47_001, 52_001)).allMatch(hash -> table.findKey(hash, now) != null);
    assertThat(LongStream.range(1, 45_001)).allMatch(hash -> table.findKey(hash, now) == null);
    table.tick(SECONDS.toNanos(2));
    assertThat(table.isEmpty()).isTrue();
  }

  @Test
  void reportOfAnExpiredKeyStartsANewRepair() {
    reportKeys(1, 1, 0);

    reportKeys(1, 1, 400);

    assertThat(table.findKey(1, MILLISECONDS.toNanos(429))).isNotNull();
    assertThat(table.findKey(1, MILLISECONDS.toNanos(430))).isNull();
  }
}
