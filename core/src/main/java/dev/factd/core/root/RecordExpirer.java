package dev.factd.core.root;

import dev.factd.core.table.LongTable;
import dev.factd.core.wire.Expiry;
import dev.factd.core.wire.RootEntry;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Objects;

/**
 * Logs the deletes of evidence records whose time to live has ended. It reads a page of the
 * deadlines at each tick, so it needs no index that an election would have to build. Lives for one
 * term of the root leader, on the node loop.
 */
final class RecordExpirer {
  private static final int PAGE_SIZE = 4096;

  /** A node that restarts loses the time since the last entry, so this bounds that loss. */
  private static final long MAX_ENTRY_INTERVAL_MILLIS = 1000;

  private final RootLeader leader;
  private final EvidenceTable table;
  private final LongArrayList page = new LongArrayList();
  private long cursor;

  /** The stamp of this class's last entry. No other follows until the table has reached it. */
  private long appendedMillis;

  RecordExpirer(RootLeader leader, EvidenceTable table) {
    this.leader = leader;
    this.table = table;
  }

  void tick() {
    LongTable deadlines = table.getRows().deadlines;
    if (deadlines.getSize() == 0 || table.getClockMillis() < appendedMillis) {
      return;
    }
    long nowMillis = leader.getClockMillis();
    RootEntry.Builder entry = RootEntry.newBuilder();
    page.clear();
    cursor = deadlines.collectPage(cursor, PAGE_SIZE, page);
    for (int index = 0; index < page.size(); index++) {
      long hash = page.getLong(index);
      // A held write shows that the record's feed is alive.
      if (deadlines.get(hash) <= nowMillis && !leader.coalescer.publishHeldWrites(hash)) {
        long writtenRevision = Objects.requireNonNull(table.getRecord(hash)).writtenRevision();
        entry.addExpiries(Expiry.newBuilder().setKeyHash(hash).setWrittenRevision(writtenRevision));
      }
    }
    if (entry.getExpiriesCount() > 0
        || nowMillis - table.getClockMillis() >= MAX_ENTRY_INTERVAL_MILLIS) {
      appendedMillis = nowMillis;
      leader.appendEntry(entry.setFormatVersion(RootState.FORMAT_VERSION).build());
    }
  }
}
