package dev.factd.source;

import dev.factd.client.FactdClient;
import dev.factd.protocol.Lsns;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.postgresql.replication.PGReplicationStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Mirrors the tables over one pair of connections, until an exception ends it. */
final class SourceSession {
  private static final Logger LOGGER = LoggerFactory.getLogger(SourceSession.class);
  private static final String OTHER_HISTORY = "PostgreSQL was replaced, restored or promoted";

  private final FactdClient client;
  private final SourceConfig config;
  private final FencedWriter writer;
  private final Catalog catalog;
  private final ReplicationSlot slot;
  private final Heartbeat heartbeat;

  /** {@code writer} has just claimed the source. */
  SourceSession(
      FactdClient client,
      SourceConfig config,
      FencedWriter writer,
      Catalog catalog,
      ReplicationSlot slot) {
    this.client = client;
    this.config = config;
    this.writer = writer;
    this.catalog = catalog;
    this.slot = slot;
    this.heartbeat = new Heartbeat(client, config);
  }

  /** Takes a snapshot if {@code snapshotCause} is given, or if the stream would have a gap. */
  void ensureSnapshot(
      List<SourceTable> tables,
      @Nullable String snapshotCause,
      boolean deletesFirst,
      Duration timeout)
      throws SQLException, IOException, InterruptedException {
    String timeline = slot.readTimeline();
    String cause = findGap(timeline, Schema.describeTables(tables));
    slot.releaseSlot();
    if (snapshotCause != null || cause != null) {
      LOGGER.warn("Taking a snapshot: {}", snapshotCause != null ? snapshotCause : cause);
      new SnapshotLoader(client, config, writer, catalog, heartbeat)
          .loadSnapshot(slot, timeline, tables, deletesFirst, timeout);
    }
  }

  /** Returns why the slot cannot continue from the stored position, or null. */
  private @Nullable String findGap(String timeline, Schema schema) throws SQLException {
    ReplicationSlot.Status status = slot.readStatus();
    Position position = writer.getPosition();
    if (position.lsn() == Position.NONE.lsn()) {
      return "factd has no complete one";
    }
    if (!timeline.equals(writer.getState().timeline()) || position.lsn() > slot.readCurrentLsn()) {
      return OTHER_HISTORY;
    }
    if (status == null || status.isLost()) {
      return "replication slot " + config.slot + " is lost";
    }
    if (status.confirmedLsn() > position.lsn()) {
      return "factd has lost writes, or slot " + config.slot + " was replaced or advanced";
    }
    if (!schema.isContinuationOf(writer.getState().schema())) {
      return "a table, its mapping or the publication has changed";
    }
    // Only the slot that the snapshot has created starts exactly at its position.
    return position.hasCommit() || status.confirmedLsn() == position.lsn() ? null : OTHER_HISTORY;
  }

  void followStream(List<SourceTable> tables)
      throws SQLException, IOException, InterruptedException {
    Position start = writer.getPosition();
    SchemaWatcher schemaWatcher = new SchemaWatcher(catalog, writer.getState().schema());
    // Closing the connection ends the stream. Its own close() would read all pending data.
    PGReplicationStream stream = slot.startStream(start.lsn());
    try (StreamMonitor monitor = new StreamMonitor(config, writer, slot, stream)) {
      TransactionBatcher batcher =
          new TransactionBatcher(client, config, writer, heartbeat, schemaWatcher, monitor);
      ChangeMapper mapper = new ChangeMapper(tables, batcher, schemaWatcher);
      try {
        if (start.hasCommit()) {
          batcher.advanceLsn(skipStoredTransaction(stream, mapper, start));
        }
        LOGGER.info("Following slot {} from {}", config.slot, Lsns.formatLsn(start.lsn()));
        applyTransactions(stream, mapper, batcher, schemaWatcher);
      } catch (SQLException e) {
        monitor.checkFailure();
        throw e;
      } catch (OversizedRowException e) {
        // A later transaction may have changed the row. If not, the snapshot stops the source.
        throw new RestartException("a transaction has an oversized row", true);
      }
    }
  }

  /**
   * Checks that the stream starts with the last transaction that factd has, which proves that the
   * server has the same history up to it. Returns the LSN after it.
   */
  private static long skipStoredTransaction(
      PGReplicationStream stream, ChangeMapper mapper, Position stored)
      throws SQLException, InterruptedException {
    boolean hasBegun = false;
    while (true) {
      switch (readMessage(stream)) {
        case PgOutput.Begin begin when begin.position().equals(stored) -> hasBegun = true;
        case PgOutput.Begin _ -> throw new RestartException(OTHER_HISTORY, true);
        case PgOutput.Relation relation -> mapper.bindRelation(relation);
        case PgOutput.Commit commit -> {
          return commit.endLsn();
        }
        case null, default -> {
          if (!hasBegun && stream.getLastReceiveLSN().asLong() > stored.lsn()) {
            throw new RestartException(OTHER_HISTORY, true);
          }
        }
      }
    }
  }

  private static void applyTransactions(
      PGReplicationStream stream,
      ChangeMapper mapper,
      TransactionBatcher batcher,
      SchemaWatcher schemaWatcher)
      throws SQLException, InterruptedException {
    Position openTransaction = null;
    while (true) {
      switch (readMessage(stream)) {
        case PgOutput.Begin begin -> {
          openTransaction = begin.position();
          schemaWatcher.addTransaction(begin.transactionId());
        }
        case PgOutput.Relation relation -> mapper.bindRelation(relation);
        case PgOutput.RowChange change -> mapper.applyChange(change);
        case PgOutput.Truncate truncate -> mapper.applyTruncate(truncate);
        case PgOutput.Commit commit -> {
          batcher.commitTransaction(Objects.requireNonNull(openTransaction), commit.endLsn());
          openTransaction = null;
        }
        case PgOutput.Ignored _ -> {}
        case null -> {
          if (openTransaction == null) {
            // A keepalive has the position through which the server has sent all commits.
            batcher.advanceLsn(stream.getLastReceiveLSN().asLong());
          }
        }
      }
      batcher.sendIfIdle();
    }
  }

  /** Returns null if no message starts within 1 ms. */
  private static PgOutput.@Nullable Message readMessage(PGReplicationStream stream)
      throws SQLException, InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
    ByteBuffer buffer = stream.readPending();
    return buffer == null ? null : PgOutput.decodeMessage(buffer);
  }
}
