package dev.factd.source;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;

/**
 * Probes the server and keeps the stream alive on its own threads, since the session's thread may
 * be busy with a TRUNCATE, or blocked in a read that the driver cannot time out. After a failure it
 * closes the replication connection, which ends that read.
 */
final class StreamMonitor implements AutoCloseable {
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(50);
  private static final Duration STATUS_INTERVAL = Duration.ofMillis(250);

  /** The slot advances only to a commit, so this bounds the WAL that idle tables retain. */
  private static final Duration MARKER_INTERVAL = Duration.ofSeconds(10);

  private static final int MAX_PROBE_COUNT = 4096;

  // The insert position also covers an asynchronous commit, unlike the write and flush positions.
  private static final String PROBE_QUERY =
      """
      SELECT pg_current_wal_insert_lsn() - '0/0', pg_current_wal_flush_lsn() - '0/0',
        (SELECT active_pid FROM pg_replication_slots WHERE slot_name = ?),
        current_setting('synchronous_standby_names')
      """;

  /**
   * {@code lsn} covers every transaction that had committed at {@code nanos}, and at the time when
   * factd acknowledged the source's write of {@code revision}.
   */
  record Probe(long lsn, long nanos, long revision) {}

  private record ServerStatus(long insertLsn, long flushLsn, int activePid, String standbyNames) {}

  private interface Task {
    void run() throws SQLException;
  }

  private final SourceConfig config;
  private final FencedWriter writer;
  private final ReplicationSlot slot;
  private final PGReplicationStream stream;
  private final Database database;
  private final ScheduledExecutorService executor =
      Executors.newScheduledThreadPool(2, Thread.ofPlatform().daemon().factory());
  private final ArrayDeque<Probe> probes = new ArrayDeque<>();
  private final AtomicReference<@Nullable Exception> failure = new AtomicReference<>();
  // Only probeServer() uses these two.
  private long previousInsertLsn;
  private long nextMarkerNanos = System.nanoTime();

  StreamMonitor(
      SourceConfig config, FencedWriter writer, ReplicationSlot slot, PGReplicationStream stream)
      throws SQLException, IOException {
    this.config = config;
    this.writer = writer;
    this.slot = slot;
    this.stream = stream;
    this.database = Database.connect(config, config.queryTimeout);
    scheduleTask(this::probeServer, PROBE_INTERVAL);
    scheduleTask(this::sendStatus, STATUS_INTERVAL);
  }

  /** Throws the exception that has ended the monitoring, if there is one. */
  void checkFailure() throws SQLException {
    switch (failure.get()) {
      case SQLException e -> throw e;
      case RuntimeException e -> throw e;
      case null, default -> {}
    }
  }

  synchronized boolean hasProbeThrough(long lsn) {
    return !probes.isEmpty() && probes.getFirst().lsn() <= lsn;
  }

  /** Removes the probes through {@code lsn}, and returns the newest of them, or null. */
  synchronized @Nullable Probe removeProbesThrough(long lsn) {
    Probe newest = null;
    while (hasProbeThrough(lsn)) {
      newest = probes.removeFirst();
    }
    return newest;
  }

  @Override
  public void close() throws SQLException {
    executor.shutdownNow();
    database.close();
  }

  private void scheduleTask(Task task, Duration interval) {
    Runnable guardedTask =
        () -> {
          try {
            task.run();
          } catch (SQLException | RuntimeException e) {
            failure.compareAndSet(null, e);
            executor.shutdown();
            slot.abortStream();
          }
        };
    var _ =
        executor.scheduleWithFixedDelay(guardedTask, 0, interval.toNanos(), TimeUnit.NANOSECONDS);
  }

  private void probeServer() throws SQLException {
    long nanos = System.nanoTime();
    long revision = writer.getLastRevision();
    ServerStatus status =
        database
            .queryRows(
                PROBE_QUERY,
                row ->
                    new ServerStatus(
                        row.getLong(1), row.getLong(2), row.getInt(3), row.getString(4)),
                config.slot)
            .getFirst();
    Catalog.checkStandbyNames(status.standbyNames());
    slot.checkIsStreaming(status.activePid());
    addProbe(new Probe(status.insertLsn(), nanos, revision));
    // The stream has only flushed WAL. The commit of a marker flushes it.
    if (status.flushLsn() < previousInsertLsn || nanos - nextMarkerNanos >= 0) {
      database.executeSql("SELECT pg_logical_emit_message(true, 'factd', '')");
      nextMarkerNanos = nanos + MARKER_INTERVAL.toNanos();
    }
    previousInsertLsn = status.insertLsn();
  }

  private synchronized void addProbe(Probe probe) {
    if (probes.size() == MAX_PROBE_COUNT) {
      probes.removeLast();
    }
    probes.add(probe);
  }

  /** It also asks for a keepalive. */
  private void sendStatus() throws SQLException {
    LogSequenceNumber stored = LogSequenceNumber.valueOf(writer.getPosition().lsn());
    stream.setFlushedLSN(stored);
    stream.setAppliedLSN(stored);
    stream.forceUpdateStatus();
  }
}
