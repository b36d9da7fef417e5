package dev.factd.core.root;

import dev.factd.core.wire.Expiry;
import dev.factd.core.wire.RootEntry;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Queues the deletes of evidence records whose time to live has ended, earliest first, behind the
 * received writes that may renew them. Lives for one term of the root leader, on the node loop. See
 * journal/expiry.md.
 */
final class RecordExpirer {
  /** Bounds the time for which a tick delays a barrier, apart from {@link #creditCount}. */
  private static final int MAX_EXPIRIES_PER_TICK = 32_768;

  /** Bounds the delay of the writes that follow a backlog, apart from {@link #creditCount}. */
  private static final int MAX_UNAPPLIED_COUNT = 131_072;

  /** A node that restarts loses the time since the last entry, so this bounds that loss. */
  private static final long MAX_ENTRY_INTERVAL_MILLIS = 1000;

  private final RootLeader leader;
  private final EvidenceTable table;

  /** The expiries that this term has queued, and that the table lacks. */
  private long unappliedCount;

  /**
   * Twice the changes that were queued since the last tick. A tick may exceed its limits by this
   * count, so a backlog shrinks at any write rate, and the writes bear the delay.
   */
  private long creditCount;

  /** The stamp of the last empty entry. No other follows until the table has reached it. */
  private long appendedMillis;

  RecordExpirer(RootLeader leader, EvidenceTable table) {
    this.leader = leader;
    this.table = table;
    // The expiries of an earlier term may have been lost.
    table.getRows().deadlines.resetTakenHashes();
  }

  void onChangesQueued(long changeCount) {
    creditCount += 2 * changeCount;
  }

  void onExpiriesApplied(int expiryCount) {
    // An earlier leader may have appended them.
    unappliedCount = Math.max(0, unappliedCount - expiryCount);
  }

  void tick() {
    leader.queueTimedOutExpiries();
    long maxBucketCount = DeadlineTable.MAX_BUCKETS_PER_STEP + creditCount;
    long maxExpiryCount =
        Math.clamp(MAX_UNAPPLIED_COUNT - unappliedCount, 0, MAX_EXPIRIES_PER_TICK) + creditCount;
    creditCount = 0;
    DeadlineTable deadlines = table.getRows().deadlines;
    if (deadlines.isEmpty()) {
      return;
    }
    long nowMillis = leader.getClockMillis();
    LongList dueHashes = new LongArrayList();
    for (long count = 0; count < maxBucketCount && dueHashes.size() < maxExpiryCount; count++) {
      if (!deadlines.takeDueHashes(nowMillis, dueHashes)) {
        break;
      }
    }
    List<Expiry> expiries = new ArrayList<>(dueHashes.size());
    for (int index = 0; index < dueHashes.size(); index++) {
      EntryRows.prefetchGroup(table, dueHashes, index);
      expiries.add(prepareExpiry(dueHashes.getLong(index)));
    }
    if (!expiries.isEmpty()) {
      unappliedCount += expiries.size();
      leader.addExpiries(expiries);
    } else if (table.getClockMillis() >= appendedMillis
        && nowMillis - table.getClockMillis() >= MAX_ENTRY_INTERVAL_MILLIS) {
      appendedMillis = nowMillis;
      leader.appendEntry(RootEntry.newBuilder().setFormatVersion(RootState.FORMAT_VERSION).build());
    }
  }

  private Expiry prepareExpiry(long hash) {
    long writtenRevision = Objects.requireNonNull(table.getRecord(hash)).writtenRevision();
    return Expiry.newBuilder().setKeyHash(hash).setWrittenRevision(writtenRevision).build();
  }
}
