package dev.factd.core.memory;

import dev.factd.consensus.StateMachine.Snapshot;
import dev.factd.core.table.MemorySize;
import java.io.IOException;
import java.io.OutputStream;
import java.util.function.Supplier;

/**
 * The memory that a replica's start needs beyond its live records. A start loads the last snapshot
 * and replays the log, so it passes through the largest state since that snapshot. Thread-safe.
 */
public final class ReplayMemory {
  // An excess of up to this part of the live records fits above the levels of admission.
  private static final int ALLOWANCE_DIVISOR = 16;
  private static final long MIN_ALLOWANCE_BYTES = 1 << 20;

  // A snapshot keeps each record that is deleted meanwhile. So it waits for this many
  // samples, over which the state has shrunk by less than one part in STABLE_DIVISOR.
  private static final int STABLE_SAMPLE_COUNT = 10;
  private static final int STABLE_DIVISOR = 256;

  private final Supplier<MemorySize> liveSize;
  private MemorySize peakSinceSnapshot = MemorySize.ZERO;
  private MemorySize peakSinceCapture = MemorySize.ZERO;
  private long stableBytes;
  private int stableSampleCount;
  private volatile boolean needsSnapshot;

  public ReplayMemory(Supplier<MemorySize> liveSize) {
    this.liveSize = liveSize;
  }

  /** Call once in each heartbeat interval. Returns the excess, or zero within the allowance. */
  public synchronized MemorySize sampleExcess() {
    MemorySize size = liveSize.get();
    long byteCount = size.getTotalBytes();
    peakSinceSnapshot = selectLarger(peakSinceSnapshot, size);
    peakSinceCapture = selectLarger(peakSinceCapture, size);
    if (byteCount < stableBytes - stableBytes / STABLE_DIVISOR) {
      stableBytes = byteCount;
      stableSampleCount = 0;
    } else {
      stableBytes = Math.max(stableBytes, byteCount);
      stableSampleCount = Math.min(stableSampleCount + 1, STABLE_SAMPLE_COUNT);
    }
    MemorySize excess = peakSinceSnapshot.minus(size);
    boolean hasExcess =
        excess.getTotalBytes() > Math.max(MIN_ALLOWANCE_BYTES, byteCount / ALLOWANCE_DIVISOR);
    needsSnapshot = hasExcess && stableSampleCount == STABLE_SAMPLE_COUNT;
    return hasExcess ? excess : MemorySize.ZERO;
  }

  public boolean needsSnapshot() {
    return needsSnapshot;
  }

  /** Call when the state equals the stored snapshot. */
  public synchronized void recordLoadedSnapshot() {
    peakSinceSnapshot = liveSize.get();
    needsSnapshot = false;
  }

  /** Returns {@code snapshot}, whose complete write ends the excess from before this call. */
  public synchronized Snapshot trackSnapshot(Snapshot snapshot) {
    peakSinceCapture = liveSize.get();
    return new Snapshot() {
      @Override
      public void writeTo(OutputStream output) throws IOException {
        snapshot.writeTo(output);
        recordWrittenSnapshot();
      }

      @Override
      public long getRetainedBytes() {
        return snapshot.getRetainedBytes();
      }

      @Override
      public long getRetainedOffHeapBytes() {
        return snapshot.getRetainedOffHeapBytes();
      }

      @Override
      public void close() {
        snapshot.close();
      }
    };
  }

  private synchronized void recordWrittenSnapshot() {
    peakSinceSnapshot = peakSinceCapture;
    needsSnapshot = false;
  }

  private static MemorySize selectLarger(MemorySize first, MemorySize second) {
    return new MemorySize(
        Math.max(first.heapBytes(), second.heapBytes()),
        Math.max(first.offHeapBytes(), second.offHeapBytes()));
  }
}
