package dev.factd.core.repair;

import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * Decides when the guarded facts are queued again after changes of their other inputs, which may
 * have ended their need for the guarded record. It debounces the changes: most such runs cannot
 * commit, and the writes of a feed would be held for them.
 */
final class GuardRecheck {
  private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(60);

  // About 10 times the cost of a recheck that needs no run.
  private static final long DELAY_NANOS_PER_FACT = 20_000;

  private Runnable onDue = () -> {};
  private IntSupplier staleCount = () -> 0;
  private boolean hasChange;
  private long firstChangeNanos;
  private long lastChangeNanos;

  /** {@code listener} must queue all guarded facts. */
  void setListener(Runnable listener, IntSupplier staleCountSupplier) {
    onDue = listener;
    staleCount = staleCountSupplier;
  }

  void recordChange(long now) {
    firstChangeNanos = hasChange ? firstChangeNanos : now;
    lastChangeNanos = now;
    hasChange = true;
  }

  void tick(long now) {
    long quietNanos = Cause.CHURN_INTERVAL_NANOS + DELAY_NANOS_PER_FACT * staleCount.getAsInt();
    if (hasChange
        && (now - lastChangeNanos >= quietNanos || now - firstChangeNanos >= MAX_DELAY_NANOS)) {
      hasChange = false;
      onDue.run();
    }
  }
}
