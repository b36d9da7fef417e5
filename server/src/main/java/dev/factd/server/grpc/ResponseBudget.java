package dev.factd.server.grpc;

import java.util.concurrent.atomic.AtomicLong;

/** Counts the unread responses of all streams of a node. Thread-safe. */
final class ResponseBudget {
  static final long MAX_BYTES = Math.min(1L << 30, Runtime.getRuntime().maxMemory() / 4);

  private final AtomicLong usedBytes = new AtomicLong();

  void addUsedBytes(long delta) {
    usedBytes.addAndGet(delta);
  }

  long getUsedBytes() {
    return usedBytes.get();
  }
}
