package dev.factd.client;

import dev.factd.client.internal.Failures;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.Limits;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Validates writes, and bounds the count and size of unfinished ones. Thread-safe. */
final class WriteAdmission {
  private static final long MAX_PENDING_BYTES = 256L << 20;

  /** Reserved for the WriteId. */
  private static final int ID_BYTES = 64;

  private final int maxPendingCount;
  private final AtomicInteger pendingCount = new AtomicInteger();
  private final AtomicLong pendingBytes = new AtomicLong();

  WriteAdmission(int maxPendingCount) {
    this.maxPendingCount = maxPendingCount;
  }

  /** Returns why the write is refused, or null after reserving its capacity. */
  @Nullable FactdException admitWrite(PendingWrite write) {
    FactdException error = validateWrite(write);
    return error != null ? error : reserveCapacity(write.byteCount);
  }

  private static @Nullable FactdException validateWrite(PendingWrite write) {
    int byteCount = write.byteCount + ID_BYTES;
    if (byteCount > Limits.MAX_REQUEST_BYTES) {
      return Failures.createInvalidArgument(
          "write has " + byteCount + " bytes; the limit is " + Limits.MAX_REQUEST_BYTES);
    }
    // An empty hold policy prefix is valid, and the server rejects other empty keys.
    return write.keys.stream()
        .filter(key -> !key.isEmpty())
        .map(Failures::validateKey)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  private @Nullable FactdException reserveCapacity(int byteCount) {
    boolean isCountExceeded = pendingCount.incrementAndGet() > maxPendingCount;
    if (pendingBytes.addAndGet(byteCount) <= MAX_PENDING_BYTES && !isCountExceeded) {
      return null;
    }
    releaseCapacity(byteCount);
    return isCountExceeded
        ? Failures.createQueueFull(maxPendingCount)
        : new RetryableException(
            ErrorCode.ERROR_CODE_OVERLOADED,
            "unfinished writes exceed " + MAX_PENDING_BYTES + " bytes");
  }

  void releaseCapacity(int byteCount) {
    pendingCount.decrementAndGet();
    pendingBytes.addAndGet(-byteCount);
  }
}
