package dev.factd.source;

import com.google.common.collect.Streams;
import dev.factd.client.FactdClient;
import java.sql.SQLException;
import java.util.List;

/**
 * Decides whether a snapshot may end a memory shortage. The deletes that would end it follow the
 * refused transaction in the stream, and only a snapshot can skip that. A needless one would keep
 * all readers STALE until the shortage ends.
 */
final class ShortageCheck {
  private static final double MAX_REMAINING_ROW_SHARE = 0.95;

  /** A check reads all tables and all evidence, so checks take at most a tenth of the time. */
  private static final int INTERVALS_PER_DURATION = 9;

  private final FactdClient client;
  private final SourceConfig config;
  private long nextCheckNanos = System.nanoTime();

  ShortageCheck(FactdClient client, SourceConfig config) {
    this.client = client;
    this.config = config;
  }

  /** Whether the tables have clearly fewer rows than factd. It is false until a check is due. */
  boolean haveTablesShrunk(Database database, List<SourceTable> tables) throws SQLException {
    long startNanos = System.nanoTime();
    if (startNanos - nextCheckNanos < 0) {
      return false;
    }
    try {
      long rowCount = 0;
      for (SourceTable table : tables) {
        String query = "SELECT count(*) FROM " + table.formatReference();
        rowCount += database.queryRows(query, row -> row.getLong(1)).getFirst();
      }
      List<String> prefixes = config.listPrefixes();
      long recordCount =
          Streams.stream(PrefixReload.scanPrefixes(client, prefixes))
              .filter(record -> PrefixReload.findPrefix(prefixes, record.getKey()) != null)
              .count();
      return rowCount < MAX_REMAINING_ROW_SHARE * (double) recordCount;
    } finally {
      long now = System.nanoTime();
      nextCheckNanos = now + INTERVALS_PER_DURATION * (now - startNanos);
    }
  }
}
