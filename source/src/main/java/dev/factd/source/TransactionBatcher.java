package dev.factd.source;

import com.google.protobuf.ByteString;
import dev.factd.client.FactdClient;
import dev.factd.protocol.Change;
import dev.factd.protocol.Limits;
import dev.factd.protocol.SourceKeys;
import dev.factd.protocol.SystemKeys;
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

  private final FactdClient client;
  private final SourceConfig config;
  private final FencedWriter writer;
  private final Heartbeat heartbeat;
  private final SchemaWatcher schemaWatcher;
  private final StreamMonitor monitor;
  // The transactions that have committed, through pendingLsn, and are not yet sent.
  private ChangeSet pending = new ChangeSet();
  private long pendingLsn;
  private Position pendingPosition;
  // The open transaction. The reload has its changes of the tables that it has truncated.
  private ChangeSet transaction = new ChangeSet();
  private @Nullable PrefixReload reload;

  TransactionBatcher(
      FactdClient client,
      SourceConfig config,
      FencedWriter writer,
      Heartbeat heartbeat,
      SchemaWatcher schemaWatcher,
      StreamMonitor monitor) {
    this.client = client;
    this.config = config;
    this.writer = writer;
    this.heartbeat = heartbeat;
    this.schemaWatcher = schemaWatcher;
    this.monitor = monitor;
    this.pendingPosition = writer.getPosition();
    this.pendingLsn = pendingPosition.lsn();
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
      throw new RestartException(
          "a transaction on table %s changes more than %s keys or %s MiB, which one write cannot hold"
              .formatted(table.name(), MAX_TRANSACTION_KEY_COUNT, MAX_TRANSACTION_BYTES >> 20),
          true);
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
    if (reload != null) {
      reload.awaitChunk();
    }
    return writer.readValue(key);
  }

  void truncatePrefixes(List<String> prefixes) throws InterruptedException {
    if (reload == null) {
      sendPending(FencedWriter.Mode.IMMEDIATE);
      // The reload repeats only its own writes after a refusal.
      writer.awaitWrite();
      reload =
          new PrefixReload(
              client, writer, ReloadGuards.createForTruncate(client, config.name), pendingPosition);
    }
    prefixes.forEach(transaction::removePrefix);
    reload.addPrefixes(prefixes, false);
  }

  void commitTransaction(Position position, long endLsn) throws InterruptedException {
    if (reload != null) {
      reload.deleteOldRecords();
      schemaWatcher.checkSchema();
      reload.finishReload(transaction, position);
      reload = null;
    } else {
      if (!pending.isEmpty() && !pending.hasCapacityFor(transaction)) {
        sendPending(FencedWriter.Mode.IMMEDIATE);
      }
      pending.addAll(transaction);
    }
    transaction = new ChangeSet();
    pendingPosition = position;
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
    renewHeartbeat();
    if (!pending.isEmpty() || monitor.hasProbeThrough(pendingLsn)) {
      sendPending(pending.isFull() ? FencedWriter.Mode.IMMEDIATE : FencedWriter.Mode.COALESCED);
    }
  }

  private void sendPending(FencedWriter.Mode mode) throws InterruptedException {
    // It precedes the check, which thus sees all DDL that had committed at the time of the probe.
    StreamMonitor.Probe probe = monitor.removeProbesThrough(pendingLsn);
    if (schemaWatcher.checkSchema()) {
      pending.setValue(SystemKeys.getSourceLsnKey(config.name), FencedWriter.encodeLsn(pendingLsn));
    }
    writer.awaitWrite();
    renewHeartbeat();
    if (probe != null) {
      pending.setValue(
          SourceKeys.getSourceBarrierKey(config.name),
          ByteString.copyFromUtf8(Long.toString(probe.revision())));
      heartbeat.addLease(pending, probe.nanos());
    }
    writer.setMaxHoldMillis(heartbeat.getHoldBudget().getMaxHoldMillis(System.nanoTime()));
    writer.startWrite(pending, pendingPosition, mode);
    pending = new ChangeSet();
  }

  private void renewHeartbeat() {
    heartbeat.getHoldBudget().recordHold(writer.getHeldMillis(), System.nanoTime());
    var _ = heartbeat.sendRenewal(writer.getLastRevision());
  }
}
