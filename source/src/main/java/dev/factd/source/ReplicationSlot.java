package dev.factd.source;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;
import org.postgresql.replication.ReplicationSlotInfo;

/** The source's replication slot. Use it only after the source has been claimed in factd. */
final class ReplicationSlot {
  private static final Duration TERMINATION_TIMEOUT = Duration.ofSeconds(5);

  /**
   * @param confirmedLsn no stream can start before it
   * @param activePid the process that streams from the slot, or 0
   */
  record Status(boolean isLost, long confirmedLsn, int activePid) {}

  private final Database control;
  private final Database replication;
  private final SourceConfig config;
  private final int senderPid;

  ReplicationSlot(Database control, Database replication, SourceConfig config) throws SQLException {
    this.control = control;
    this.replication = replication;
    this.config = config;
    this.senderPid =
        replication.queryRows("SELECT pg_backend_pid()", row -> row.getInt(1)).getFirst();
  }

  /** Returns what an LSN of this server refers to. A restore of a disk copy keeps it. */
  String readTimeline() throws SQLException {
    return replication
        .queryRows(
            "IDENTIFY_SYSTEM",
            row ->
                String.join(
                    "/",
                    row.getString("systemid"),
                    row.getString("timeline"),
                    row.getString("dbname")))
        .getFirst();
  }

  /** Returns an LSN that covers every transaction whose commit is durable. */
  long readCurrentLsn() throws SQLException {
    return control
        .queryRows("SELECT pg_current_wal_flush_lsn() - '0/0'", row -> row.getLong(1))
        .getFirst();
  }

  /** Returns null if the slot does not exist. */
  @Nullable Status readStatus() throws SQLException {
    List<Status> rows =
        control.queryRows(
            """
            SELECT wal_status = 'lost', confirmed_flush_lsn - '0/0', active_pid,
              plugin = 'pgoutput' AND database = current_database()
            FROM pg_replication_slots WHERE slot_name = ?
            """,
            row -> {
              if (!row.getBoolean(4)) {
                throw new SourceException(
                    "replication slot %s belongs to another database or plugin. Set another 'slot'"
                        .formatted(config.slot));
              }
              return new Status(row.getBoolean(1), row.getLong(2), row.getInt(3));
            },
            config.slot);
    return rows.isEmpty() ? null : rows.getFirst();
  }

  /** Ends the stream of an earlier instance. A paused one would keep it until a timeout. */
  void releaseSlot() throws SQLException {
    control.queryRows(
        "SELECT pg_terminate_backend(active_pid, ?) FROM pg_replication_slots"
            + " WHERE slot_name = ? AND active_pid IS NOT NULL",
        row -> row.getBoolean(1),
        TERMINATION_TIMEOUT.toMillis(),
        config.slot);
  }

  /**
   * Waits up to {@code timeout} for the running transactions. The exported snapshot stays valid
   * until the next command on the replication connection.
   */
  ReplicationSlotInfo recreateSlot(Duration timeout) throws SQLException {
    replication.setTimeout(timeout);
    if (readStatus() != null) {
      replication.getPostgresApi().getReplicationAPI().dropReplicationSlot(config.slot);
    }
    return replication
        .getPostgresApi()
        .getReplicationAPI()
        .createReplicationSlot()
        .logical()
        .withSlotName(config.slot)
        .withOutputPlugin("pgoutput")
        .make();
  }

  /** Returns the transactions that commit at or after {@code lsn}. */
  PGReplicationStream startStream(long lsn) throws SQLException {
    PGReplicationStream stream =
        replication
            .getPostgresApi()
            .getReplicationAPI()
            .replicationStream()
            .logical()
            .withSlotName(config.slot)
            .withStartPosition(LogSequenceNumber.valueOf(lsn))
            .withSlotOption("proto_version", 1)
            .withSlotOption("publication_names", config.publication)
            .withSlotOption("messages", true)
            // The driver also makes it the socket's timeout.
            .withStatusInterval((int) config.queryTimeout.toSeconds(), TimeUnit.SECONDS)
            // The driver would otherwise confirm positions that factd has not stored.
            .withAutomaticFlush(false)
            .start();
    // After a timeout within a message, the driver would read the rest of it as the next one.
    replication.setTimeout(Duration.ZERO);
    // PostgreSQL silently starts at the confirmed LSN if that is later.
    Status status = readStatus();
    if (status == null || status.confirmedLsn() > lsn) {
      throw new RestartException("slot " + config.slot + " was replaced or advanced", true);
    }
    checkIsStreaming(status.activePid());
    return stream;
  }

  /**
   * The server may have ended the stream without this host noticing, or the connection that has
   * read {@code activePid} may lead to another server.
   */
  void checkIsStreaming(int activePid) {
    if (activePid != senderPid) {
      throw new RestartException("the stream of slot " + config.slot + " has ended", false);
    }
  }

  /** Any thread may call it. */
  void abortStream() {
    try {
      replication.close();
    } catch (SQLException e) {
      throw new IllegalStateException("cannot close the replication connection", e);
    }
  }
}
