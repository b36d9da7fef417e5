package dev.factd.consensus.raft;

import java.util.ArrayDeque;
import java.util.List;

/** The requests with entries that one member has not acknowledged. */
final class SendWindow {
  private record Request(long lastIndex, long byteCount, long sentNanos) {}

  private final ArrayDeque<Request> requests = new ArrayDeque<>();
  private long byteCount;

  long getByteCount() {
    return byteCount;
  }

  /** Returns whether the requests that end at or before {@code index} have {@code maxBytes}. */
  boolean hasBytesThrough(long index, long maxBytes) {
    if (byteCount < maxBytes) {
      return false;
    }
    return requests.stream()
            .takeWhile(request -> request.lastIndex <= index)
            .mapToLong(Request::byteCount)
            .sum()
        >= maxBytes;
  }

  /** Returns when the oldest request was sent, or {@link Timers#NEVER}. */
  long getOldestSentNanos() {
    return requests.isEmpty() ? Timers.NEVER : requests.getFirst().sentNanos;
  }

  void addRequest(List<Entry> entries, long nowNanos) {
    long requestBytes = 0;
    for (Entry entry : entries) {
      requestBytes += entry.getByteCount();
    }
    requests.add(new Request(entries.getLast().index(), requestBytes, nowNanos));
    byteCount += requestBytes;
  }

  void releaseThrough(long index) {
    while (!requests.isEmpty() && requests.getFirst().lastIndex <= index) {
      byteCount -= requests.remove().byteCount;
    }
  }
}
