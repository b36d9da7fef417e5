package dev.factd.source;

import dev.factd.client.FactdClient;
import dev.factd.client.FactdException;
import dev.factd.client.PermanentException;
import dev.factd.protocol.ErrorCode;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Mirrors PostgreSQL tables as evidence: a snapshot, and then each transaction atomically. */
public final class PostgresSource {
  private static final Logger LOGGER = LoggerFactory.getLogger(PostgresSource.class);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  /**
   * The SQLSTATEs of: authorization, a missing password or TLS support, a missing database, a
   * privilege, a table name's syntax, a lack of slots, and an unsupported feature.
   */
  private static final List<String> PERMANENT_STATE_PREFIXES =
      List.of("28", "08004", "3D000", "42501", "4260", "53400", "0A000");

  private final FactdClient client;
  private final SourceConfig config;
  private final FencedWriter writer;
  private final PrefixClaims claims;
  private final ShortageCheck shortageCheck;
  // The last session has ended with a MemoryShortageException.
  private boolean hasShortage;
  private @Nullable String snapshotCause;
  // A silent server may be waiting for a transaction or scanning, so each timeout doubles it.
  private Duration snapshotTimeout;

  /**
   * With {@code isSnapshotRequested}, it starts with a snapshot although it may not need one, and
   * replaces the records of other clients.
   */
  public PostgresSource(FactdClient client, SourceConfig config, boolean isSnapshotRequested) {
    this.client = client;
    this.config = config;
    this.writer = new FencedWriter(client, config);
    this.claims = new PrefixClaims(client, config, writer, isSnapshotRequested);
    this.shortageCheck = new ShortageCheck(client, config);
    this.snapshotTimeout = config.queryTimeout;
    this.snapshotCause = isSnapshotRequested ? "--snapshot is set" : null;
  }

  /**
   * Runs until the thread is interrupted, and retries through outages of PostgreSQL and factd.
   *
   * @throws SourceException if it cannot continue with the right evidence
   */
  public void run() throws IOException, InterruptedException {
    while (true) {
      try {
        runSession();
      } catch (FencedException e) {
        throw e;
      } catch (SourceException e) {
        reportError(e, true);
        throw e;
      } catch (PermanentException e) {
        reportError(e, true);
        // The exit status of a conflict is that of a fenced instance.
        throw e.getCode() == ErrorCode.ERROR_CODE_FAILED_PRECONDITION
            ? new SourceException("factd refuses the source: " + e.getMessage())
            : e;
      } catch (RestartException e) {
        if (e.needsSnapshot()) {
          snapshotCause = e.getMessage();
        }
        LOGGER.warn("The source starts again: {}", e.getMessage());
      } catch (MemoryShortageException e) {
        hasShortage = true;
        reportError(e, false);
        LOGGER.warn(
            "The source waits for memory, or for deletes in PostgreSQL: {}", e.getMessage());
      } catch (FactdException e) {
        LOGGER.warn("The source waits for factd: {}", e.getMessage());
      } catch (SQLException e) {
        String state = Objects.requireNonNullElse(e.getSQLState(), "");
        boolean isPermanent = PERMANENT_STATE_PREFIXES.stream().anyMatch(state::startsWith);
        reportError(e, isPermanent);
        if (isPermanent) {
          throw new SourceException("PostgreSQL refuses the source: " + e.getMessage());
        }
        LOGGER.warn("The source waits for PostgreSQL: {}", e.getMessage());
      }
      Thread.sleep(RETRY_DELAY);
    }
  }

  private void runSession() throws SQLException, IOException, InterruptedException {
    try (Database control = Database.connect(config, config.queryTimeout)) {
      Publication publication = new Publication(control, config);
      try {
        mirrorTables(control, new Catalog(control, config, publication));
      } catch (SourceException e) {
        publication.removeBlockedTables();
        throw e;
      }
    }
  }

  private void mirrorTables(Database control, Catalog catalog)
      throws SQLException, IOException, InterruptedException {
    // An instance with a mistake in its configuration stops here, and fences no running one.
    catalog.checkServer();
    List<SourceTable> tables = catalog.publishTables();
    try (Database replication = Database.connectForReplication(config)) {
      claims.claimSource(control, tables);
      boolean needsCheck = hasShortage;
      hasShortage = false;
      boolean deletesFirst = needsCheck && shortageCheck.haveTablesShrunk(control, tables);
      if (deletesFirst) {
        snapshotCause = "factd is short of memory, and the tables have lost rows";
      }

      ReplicationSlot slot = new ReplicationSlot(control, replication, config);
      SourceSession session = new SourceSession(client, config, writer, catalog, slot);
      ensureSnapshot(session, tables, deletesFirst);
      session.followStream(tables);
    }
  }

  private void ensureSnapshot(SourceSession session, List<SourceTable> tables, boolean deletesFirst)
      throws SQLException, IOException, InterruptedException {
    try {
      session.ensureSnapshot(tables, snapshotCause, deletesFirst, snapshotTimeout);
    } catch (SQLException e) {
      if (e.getCause() instanceof SocketTimeoutException) {
        snapshotTimeout = snapshotTimeout.multipliedBy(2);
      }
      throw e;
    }
    snapshotCause = null;
    snapshotTimeout = config.queryTimeout;
  }

  private void reportError(Exception error, boolean isStopping) throws InterruptedException {
    try {
      writer.reportError(String.valueOf(error.getMessage()), isStopping);
    } catch (FactdException | MemoryShortageException | RestartException e) {
      LOGGER.warn("Cannot store the source's error in factd: {}", e.getMessage());
    }
  }
}
