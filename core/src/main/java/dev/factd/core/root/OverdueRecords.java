package dev.factd.core.root;

import java.util.concurrent.TimeUnit;

/**
 * Detects records whose time to live has ended while the root log stood still. A barrier needs no
 * leader and no disk, so it would otherwise confirm them for as long as the outage lasts. Runs on
 * the node loop. See journal/bugs/outage-delays-expiry.md.
 */
final class OverdueRecords {
  /** Exceeds the interval of a leader's entries by the time of an election. */
  private static final long GRACE_MILLIS = 2_500;

  private static final long NONE = Long.MIN_VALUE;

  private final EvidenceTable table;
  private final ReceivedClock clock;

  // Deadlines up to this time fell into an outage, and have not yet been found expired or renewed.
  private long dueMillis = NONE;

  private long appliedNanos;

  OverdueRecords(EvidenceTable table, ReceivedClock clock, long nowNanos) {
    this.table = table;
    this.clock = clock;
    appliedNanos = nowNanos;
  }

  /** Call before an entry applies, since the first one after an outage precedes the expiries. */
  void recordEntry(long nowNanos) {
    detectOutage(nowNanos);
    appliedNanos = nowNanos;
  }

  private void detectOutage(long nowNanos) {
    long limitMillis = clock.getMillisAt(nowNanos) - GRACE_MILLIS;
    // Late entries alone are no outage: the leader's clock may have stood still.
    boolean isOutage =
        table.getClockMillis() < limitMillis
            && TimeUnit.NANOSECONDS.toMillis(nowNanos - appliedNanos) > GRACE_MILLIS;
    // A new leader's clock may be behind the previous one's.
    dueMillis = isOutage ? limitMillis : Math.min(dueMillis, limitMillis);
  }

  boolean hasOverdueRecord(long nowNanos) {
    detectOutage(nowNanos);
    if (dueMillis != NONE && !table.getRows().deadlines.mayHaveDeadlineThrough(dueMillis)) {
      dueMillis = NONE;
    }
    return dueMillis != NONE;
  }
}
