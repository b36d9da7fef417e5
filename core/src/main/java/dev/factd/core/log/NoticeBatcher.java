package dev.factd.core.log;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import dev.factd.core.fact.Notices;
import dev.factd.core.fact.Outbox;
import dev.factd.core.fact.RecordView;
import dev.factd.core.fact.ShardEntry;
import dev.factd.core.table.ByteWriter;
import dev.factd.core.table.ProtoFields;
import dev.factd.protocol.Notice;
import dev.factd.protocol.NoticeBatch;
import java.util.ArrayList;
import java.util.List;

/**
 * Numbers and encodes the notices of a leader's open log entry, with the values that subscriptions
 * include. Runs on the shard loop.
 */
public final class NoticeBatcher {
  /** A batch ends with the notice that takes it to this size. It is the unit of delivery. */
  public static final int BATCH_BYTES = 32 << 10;

  private record FullBatch(long lastVersion, int start, int end) {}

  private final int shard;
  private final Outbox outbox;
  // The encodings of fullBatches, and then the notices of the open batch.
  private final ByteWriter writer = new ByteWriter();
  private final List<FullBatch> fullBatches = new ArrayList<>();
  private final List<String> pendingValuePrefixes = new ArrayList<>();
  private long lastVersion;
  private int openBatchStart;

  NoticeBatcher(int shard, Outbox outbox) {
    this.shard = shard;
    this.outbox = outbox;
    this.lastVersion = outbox.getLastVersion();
  }

  /**
   * Call before a subscription with values is written to {@code entry}. Earlier notices, which may
   * lack their values, then precede that subscription.
   */
  public void addPendingValuePrefix(String prefix, ShardEntry entry) {
    drainTo(entry);
    pendingValuePrefixes.add(prefix);
  }

  /** Call when that subscription has applied. */
  public void removePendingValuePrefix(String prefix) {
    pendingValuePrefixes.remove(prefix);
  }

  /** Returns the size of the notices that are not yet in an entry. */
  int getByteCount() {
    return writer.getLength();
  }

  long getNextVersion() {
    return lastVersion + 1;
  }

  void addCommit(RecordView record) {
    int start = beginNotice(record.getVersion());
    Notices.writeCommit(record, includesValue(record), writer);
    endNotice(start);
  }

  void addWithdrawal(RecordView record, long revision) {
    addRemoval(record, record.getVersion(), revision, Notice.IS_WITHDRAWN_FIELD_NUMBER);
  }

  void addDelete(RecordView record, long revision) {
    addRemoval(record, getNextVersion(), revision, Notice.IS_DELETED_FIELD_NUMBER);
  }

  private void addRemoval(RecordView record, long version, long revision, int flagFieldNumber) {
    int start = beginNotice(version);
    Notices.writeHeader(record, version, revision, writer);
    ProtoFields.writeBoolean(writer, flagFieldNumber, true);
    endNotice(start);
  }

  private int beginNotice(long version) {
    lastVersion++;
    checkState(
        version == lastVersion,
        "record version %s differs from notice version %s",
        version,
        lastVersion);
    return ProtoFields.beginField(writer, NoticeBatch.NOTICES_FIELD_NUMBER);
  }

  private void endNotice(int start) {
    if (writer.endBytes(start).getLength() - openBatchStart >= BATCH_BYTES) {
      closeBatch();
    }
  }

  private boolean includesValue(RecordView record) {
    if (outbox.getValuePrefixes().isEmpty() && pendingValuePrefixes.isEmpty()) {
      return false;
    }
    String key = record.getKeyText();
    return Iterables.any(outbox.getValuePrefixes(), key::startsWith)
        || Iterables.any(pendingValuePrefixes, key::startsWith);
  }

  private void closeBatch() {
    if (writer.getLength() > openBatchStart) {
      ProtoFields.writeVarint(writer, NoticeBatch.SHARD_FIELD_NUMBER, shard);
      ProtoFields.writeVarint(writer, NoticeBatch.LAST_VERSION_FIELD_NUMBER, lastVersion);
      fullBatches.add(new FullBatch(lastVersion, openBatchStart, writer.getLength()));
      openBatchStart = writer.getLength();
    }
  }

  /** Moves the notices to the end of {@code entry}. */
  void drainTo(ShardEntry entry) {
    closeBatch();
    for (FullBatch batch : fullBatches) {
      entry.addNotices(
          batch.lastVersion(), writer.getArray(), batch.start(), batch.end() - batch.start());
    }
    fullBatches.clear();
    writer.clear();
    openBatchStart = 0;
  }
}
