package dev.factd.core.memory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.factd.consensus.StateMachine.Snapshot;
import dev.factd.core.table.MemorySize;
import java.io.IOException;
import java.io.OutputStream;
import org.junit.jupiter.api.Test;

class ReplayMemoryTest {
  private long liveMebibytes;
  private final ReplayMemory memory =
      new ReplayMemory(() -> MemorySize.ofOffHeap(liveMebibytes << 20));

  @Test
  void snapshotWaitsUntilTheDeletesHaveEnded() {
    for (int size = 100; size >= 50; size--) {
      sampleExcess(size, 1);
      assertThat(memory.needsSnapshot()).isFalse();
    }

    assertThat(sampleExcess(50, 10)).isEqualTo(50);
    assertThat(memory.needsSnapshot()).isTrue();
  }

  @Test
  void smallExcessCostsNothing() {
    sampleExcess(100, 1);

    assertThat(sampleExcess(95, 20)).isZero();
    assertThat(memory.needsSnapshot()).isFalse();
  }

  @Test
  void writtenSnapshotEndsOnlyTheExcessBeforeItsCapture() throws IOException {
    sampleExcess(100, 1);
    sampleExcess(50, 1);
    try (Snapshot snapshot = memory.trackSnapshot(new EmptySnapshot())) {
      assertThat(sampleExcess(30, 1)).isEqualTo(70);
      snapshot.writeTo(OutputStream.nullOutputStream());
    }

    assertThat(sampleExcess(30, 1)).isEqualTo(20);
  }

  /** Returns the excess in MiB after the last sample. */
  private long sampleExcess(long mebibytes, int sampleCount) {
    liveMebibytes = mebibytes;
    for (int index = 1; index < sampleCount; index++) {
      memory.sampleExcess();
    }
    return memory.sampleExcess().getTotalBytes() >> 20;
  }

  private static final class EmptySnapshot implements Snapshot {
    @Override
    public void writeTo(OutputStream output) {}

    @Override
    public void close() {}
  }
}
