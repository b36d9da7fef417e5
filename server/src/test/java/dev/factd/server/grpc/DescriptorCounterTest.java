package dev.factd.server.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class DescriptorCounterTest {
  private long fileCount = 64;
  private long connectionCount;
  private long scannedCount;
  private long nowNanos;
  private final DescriptorCounter counter =
      new DescriptorCounter(this::scanDescriptors, () -> nowNanos);

  @Test
  void burstOfConnectionsRefreshesACountFromBeforeTheLogsWereOpened() {
    acceptConnections(1);
    fileCount += 300;

    acceptConnections(4);

    assertThat(counter.countOtherDescriptors()).isEqualTo(364);
  }

  @Test
  void countExpiresAfterOneSecondWithoutNewConnections() {
    acceptConnections(1);
    fileCount += 300;
    assertThat(counter.countOtherDescriptors()).isEqualTo(64);

    nowNanos += TimeUnit.SECONDS.toNanos(1);

    assertThat(counter.countOtherDescriptors()).isEqualTo(364);
  }

  @Test
  void scansTakeTimeInProportionToTheConnections() {
    acceptConnections(100_000);

    assertThat(scannedCount).isLessThan(18 * connectionCount);
  }

  private long scanDescriptors() {
    scannedCount += fileCount + connectionCount;
    return fileCount + connectionCount;
  }

  private void acceptConnections(int count) {
    for (int index = 0; index < count; index++) {
      counter.countOtherDescriptors();
      connectionCount++;
      counter.addConnections(1);
    }
  }
}
