package dev.factd.source;

import com.google.common.collect.Comparators;
import dev.factd.client.FactdClient;
import dev.factd.protocol.Lsns;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Mirrors the tables over one pair of connections, until an exception ends it. */
final class SourceSession {
  private static final Logger LOGGER = LoggerFactory.getLogger(SourceSession.class);
  private static final Duration MAX_PROBE_INTERVAL = Duration.ofSeconds(1);
  private static final int PROBES_PER_TTL = 5;

  private final FactdClient client;
  private final SourceConfig config;
  private final FencedWriter writer;
  private final Catalog catalog;
  private final ReplicationSlot slot;
  private final Heartbeat heartbeat;
  private final SchemaWatcher schemaWatcher;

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
    this.heartbeat = new Heartbeat(config);
    this.schemaWatcher = new SchemaWatcher(catalog, writer);
  }

  /** Takes a snapshot if {@code snapshotCause} is given, or if the stream would have a gap. */
  void ensureSnapshot(List<SourceTable> tables, @Nullable String snapshotCause)
      throws SQLException, IOException, InterruptedException {
    String timeline = slot.readTimeline();
    String cause = findGap(timeline, Schema.describeTables(tables));
    slot.releaseSlot();
    if (snapshotCause != null || cause != null) {
      LOGGER.warn("Taking a snapshot: {}", snapshotCause != null ? snapshotCause : cause);
      new SnapshotLoader(client, config, writer, catalog).loadSnapshot(slot, timeline, tables);
    }
  }

  /** Returns why the slot cannot continue from the stored position, or null. */
  private @Nullable String findGap(String timeline, Schema schema) throws SQLException {
    ReplicationSlot.Status status = slot.readStatus();
    if (writer.getLsn() == FencedWriter.NO_LSN) {
      return "factd has no complete one";
    }
    if (!timeline.equals(writer.getState().timeline()) || writer.getLsn() > slot.readCurrentLsn()) {
      return "PostgreSQL was replaced, restored or promoted";
    }
    if (status == null || status.isLost()) {
      return "replication slot " + config.slot + " is lost";
    }
    if (status.confirmedLsn() > writer.getLsn()) {
      return "factd has lost writes, or slot " + config.slot + " was replaced or advanced";
    }
    if (!schema.isContinuationOf(writer.getState().schema())) {
      return "a table, its mapping or the publication has changed";
    }
    return null;
  }

  void followStream(List<SourceTable> tables) throws SQLException, InterruptedException {
    TransactionBatcher batcher =
        new TransactionBatcher(client, config, writer, heartbeat, schemaWatcher);
    ChangeMapper mapper = new ChangeMapper(tables, batcher);
    // Closing the connection ends the stream. Its own close() would read all pending data.
    PGReplicationStream stream = slot.startStream(writer.getLsn());
    LOGGER.info("Following slot {} from {}", config.slot, Lsns.formatLsn(writer.getLsn()));
    long probeIntervalNanos =
        Comparators.min(config.heartbeatTtl.dividedBy(PROBES_PER_TTL), MAX_PROBE_INTERVAL)
            .toNanos();
    long probeNanos = System.nanoTime();
    boolean isInTransaction = false;
    while (!Thread.interrupted()) {
      // Waits for at most 1 ms.
      ByteBuffer buffer = stream.readPending();
      switch (buffer == null ? null : PgOutput.decodeMessage(buffer)) {
        case PgOutput.Begin _ -> isInTransaction = true;
        case PgOutput.Relation relation -> mapper.bindRelation(relation);
        case PgOutput.RowChange change -> mapper.applyChange(change);
        case PgOutput.Truncate truncate -> mapper.applyTruncate(truncate);
        case PgOutput.Commit commit -> {
          batcher.commitTransaction(commit.endLsn());
          isInTransaction = false;
        }
        case PgOutput.Ignored _ -> {}
        case null -> {
          if (!isInTransaction) {
            // A keepalive has the position through which the server has sent all commits.
            batcher.advanceLsn(stream.getLastReceiveLSN().asLong());
          }
        }
      }
      batcher.sendIfIdle();
      if (System.nanoTime() - probeNanos >= 0) {
        probeServer(stream);
        probeNanos = System.nanoTime() + probeIntervalNanos;
      }
    }
    throw new InterruptedException();
  }

  private void probeServer(PGReplicationStream stream) throws SQLException {
    long startNanos = System.nanoTime();
    long currentLsn = slot.readCurrentLsn();
    schemaWatcher.checkSchema();
    slot.checkIsStreaming();
    heartbeat.addProbe(currentLsn, startNanos);
    LogSequenceNumber stored = LogSequenceNumber.valueOf(writer.getLsn());
    stream.setFlushedLSN(stored);
    stream.setAppliedLSN(stored);
    // It also asks for a keepalive.
    stream.forceUpdateStatus();
  }
}
