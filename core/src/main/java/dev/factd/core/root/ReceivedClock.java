package dev.factd.core.root;

import dev.factd.core.wire.RootEntry;
import org.jspecify.annotations.Nullable;

/**
 * Continues the {@link LogClock} from the last entry that a node has received. An entry may arrive
 * long after its stamp, as after an outage or in a replay. So the earliest time counts at which
 * this node or a peer knows it to have been stamped. Runs on the node loop.
 */
final class ReceivedClock {
  private LogClock clock;

  // The clock of earlier terms, until an entry has writes. The last entry may be late, and no
  // deadline depends on the clock of its leader yet.
  private @Nullable LogClock earlierClock;

  // The clock of this node's last term as the leader.
  private @Nullable LogClock ownClock;
  private long ownTermId;
  private boolean isOwnTerm;

  ReceivedClock(long nowNanos) {
    clock = new LogClock(0, 0, nowNanos);
  }

  /** Returns a monotonic time at which the last entry had been stamped. */
  long getStampNanos() {
    return clock.receivedNanos();
  }

  long getMillisAt(long nowNanos) {
    return selectLaterClock(clock, nowNanos).getMillisAt(nowNanos);
  }

  void receiveEntry(DecodedEntry entry, long nowNanos) {
    RootEntry header = entry.header();
    if (header.getTermId() == 0) {
      clock = clock.advanceTo(header.getClockMs(), header.getWallClockMs(), nowNanos);
    } else {
      // A term's first entry has its id. That leader's clock may be behind the previous one's.
      earlierClock = selectLaterClock(clock, nowNanos);
      clock = new LogClock(header.getClockMs(), header.getWallClockMs(), nowNanos);
      isOwnTerm = header.getTermId() == ownTermId;
    }
    if (!entry.writes().isEmpty()) {
      earlierClock = null;
    }
    if (isOwnTerm && ownClock != null) {
      learnStampNanos(ownClock.getNanosAt(header.getClockMs()));
    }
  }

  /** The last entry had been stamped at {@code stampNanos}. */
  void learnStampNanos(long stampNanos) {
    if (stampNanos - clock.receivedNanos() < 0) {
      clock = new LogClock(clock.millis(), clock.wallClockMillis(), stampNanos);
    }
  }

  /** Continues from the last entry of a snapshot or an epoch. */
  void skipTo(LogClock next) {
    clock = next;
    earlierClock = null;
    isOwnTerm = false;
  }

  /** Counts the time for which the whole cluster may have been stopped. */
  LogClock startTermAfterDowntime(long termId, long nowNanos, long nowWallClockMillis) {
    return startTerm(termId, clock.addDowntime(nowNanos, nowWallClockMillis), nowNanos);
  }

  /** Returns the clock with which this node stamps the entries of {@code termId}. */
  LogClock startTerm(long termId, long nowNanos) {
    return startTerm(termId, clock, nowNanos);
  }

  private LogClock startTerm(long termId, LogClock continued, long nowNanos) {
    ownTermId = termId;
    isOwnTerm = false;
    ownClock = selectLaterClock(continued, nowNanos);
    return ownClock;
  }

  private LogClock selectLaterClock(LogClock other, long nowNanos) {
    return earlierClock != null && earlierClock.getMillisAt(nowNanos) > other.getMillisAt(nowNanos)
        ? earlierClock
        : other;
  }
}
