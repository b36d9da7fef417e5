package dev.factd.source;

import com.google.protobuf.ByteString;
import dev.factd.client.FactdClient;
import dev.factd.protocol.Change;
import dev.factd.protocol.Limits;
import dev.factd.protocol.SystemKeys;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes whole transactions in commit order. Those that commit while a write is in flight share the
 * next one, with the last value of each key, so a held write builds no backlog.
 */
final class TransactionBatcher {
  // Both leave room in a staged write for the source's own records.
  private static final int MAX_TRANSACTION_KEY_COUNT = 250_000;

  private static final long MAX_TRANSACTION_BYTES = Limits.MAX_STAGED_BYTES - (8 << 20);

  /** Other tables move the LSN all the time, and only a caller that waits for it needs that. */
  private static final long IDLE_WRITE_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();

  private final FactdClient client;
  private final SourceConfig config;
  private final FencedWriter writer;
  private final Heartbeat heartbeat;
  private final SchemaWatcher schemaWatcher;
  // The transactions that have committed, through pendingLsn, and are not yet sent.
  private ChangeSet pending = new ChangeSet();
  private long pendingLsn;
  // The value of the record for which callers wait. It trails the position while DDL is open.
  private long announcedLsn;
  private long sentNanos = System.nanoTime();
  // The open transaction. The reload has its changes of the tables that it has truncated.
  private ChangeSet transaction = new ChangeSet();
  private @Nullable PrefixReload reload;

  TransactionBatcher(
      FactdClient client,
      SourceConfig config,
      FencedWriter writer,
      Heartbeat heartbeat,
      SchemaWatcher schemaWatcher) {
    this.client = client;
    this.config = config;
    this.writer = writer;
    this.heartbeat = heartbeat;
    this.schemaWatcher = schemaWatcher;
    this.pendingLsn = writer.getLsn();
  }

  /** Changes a row of {@code table} in the open transaction. Null deletes it. */
  void setValue(SourceTable table, String key, @Nullable ByteString value)
      throws InterruptedException {
    if (reload != null && reload.hasPrefix(table.getPrefix())) {
      reload.setValue(key, value);
      return;
    }
    transaction.setValue(key, value);
    if (transaction.getChanges().size() > MAX_TRANSACTION_KEY_COUNT
        || transaction.getByteCount() > MAX_TRANSACTION_BYTES) {
      throw new SourceException(
          ("a transaction on table %s changes more than %s keys or %s MiB, which one write cannot"
                  + " hold. None of it was written. Start the source once with --snapshot")
              .formatted(table.name(), MAX_TRANSACTION_KEY_COUNT, MAX_TRANSACTION_BYTES >> 20));
    }
  }

  /** Returns the value of a record, as the open transaction sees it. */
  @Nullable ByteString readValue(String key) throws InterruptedException {
    for (ChangeSet changes : List.of(transaction, reload == null ? pending : reload.getChunk())) {
      Change change = changes.getChange(key);
      if (change != null) {
        return change.hasPut() ? change.getPut().getValue() : null;
      }
    }
    return writer.readValue(key);
  }

  void truncatePrefixes(List<String> prefixes) throws InterruptedException {
    if (reload == null) {
      sendPending(FencedWriter.Mode.IMMEDIATE);
      reload = new PrefixReload(client, writer, "a TRUNCATE in source " + config.name, pendingLsn);
    }
    prefixes.forEach(transaction::removePrefix);
    reload.addPrefixes(prefixes);
  }

  void commitTransaction(long endLsn) throws InterruptedException {
    if (reload != null) {
      schemaWatcher.checkSchema();
      reload.finishReload(transaction, endLsn);
      reload = null;
    } else {
      if (!pending.isEmpty() && !pending.hasCapacityFor(transaction)) {
        sendPending(FencedWriter.Mode.IMMEDIATE);
      }
      pending.addAll(transaction);
    }
    transaction = new ChangeSet();
    advanceLsn(endLsn);
  }

  /** Every transaction that commits before {@code lsn} must have been passed to this batcher. */
  void advanceLsn(long lsn) {
    pendingLsn = Math.max(pendingLsn, lsn);
  }

  /** Starts the next write if the previous one has finished. */
  void sendIfIdle() throws InterruptedException {
    if (reload != null || !writer.isIdle()) {
      return;
    }
    boolean isLsnDue =
        pendingLsn > announcedLsn && System.nanoTime() - sentNanos >= IDLE_WRITE_INTERVAL_NANOS;
    if (!pending.isEmpty() || isLsnDue || heartbeat.isDue(pendingLsn)) {
      sendPending(pending.isFull() ? FencedWriter.Mode.IMMEDIATE : FencedWriter.Mode.COALESCED);
    }
  }

  private void sendPending(FencedWriter.Mode mode) throws InterruptedException {
    if (schemaWatcher.checkSchema()) {
      pending.setValue(SystemKeys.getSourceLsnKey(config.name), FencedWriter.encodeLsn(pendingLsn));
      announcedLsn = pendingLsn;
    }
    writer.awaitWrite();
    sentNanos = System.nanoTime();
    heartbeat.addRenewal(pending, pendingLsn, sentNanos);
    writer.startWrite(pending, pendingLsn, mode);
    pending = new ChangeSet();
  }
}
