package dev.factd.core.repair.worker;

import dev.factd.core.table.ByteWriter;
import dev.factd.core.table.ProtoFields;
import dev.factd.protocol.LeaseBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * The leases that a step of the scheduler has granted, as the bytes of one {@link LeaseBatch} for
 * each worker. Runs on the shard loop.
 */
final class LeaseBatches {
  // Smaller batches are not visible to the stream's limit until the scheduler's step ends.
  private static final int MAX_BATCH_BYTES = 256 << 10;
  private static final int MAX_SPARE_BUFFER_COUNT = 4;

  private final int shard;
  private final long term;
  private final List<WorkerLink> links = new ArrayList<>();
  // Workers share them, so that they stay in the cache, and their memory does not grow with a
  // fleet.
  private final List<ByteWriter> spareBuffers = new ArrayList<>();

  LeaseBatches(int shard, long term) {
    this.shard = shard;
    this.term = term;
  }

  /** {@code lease} has the fields of a {@link Lease}. Returns whether the batch is full. */
  boolean addLease(WorkerLink link, ByteWriter lease, boolean isUrgent) {
    ByteWriter batch = link.unsentLeases;
    if (batch == null) {
      batch = spareBuffers.isEmpty() ? new ByteWriter() : spareBuffers.removeLast();
      link.unsentLeases = batch;
      links.add(link);
    }
    ProtoFields.writeBytes(
        batch, LeaseBatch.LEASES_FIELD_NUMBER, lease.getArray(), 0, lease.getLength());
    link.unsentLeaseCount++;
    link.hasUrgentLease |= isUrgent;
    return batch.getLength() >= MAX_BATCH_BYTES;
  }

  void sendAll(long now) {
    for (WorkerLink link : links) {
      ByteWriter batch = Objects.requireNonNull(link.unsentLeases);
      ProtoFields.writeVarint(batch, LeaseBatch.SHARD_FIELD_NUMBER, shard);
      ProtoFields.writeVarint(batch, LeaseBatch.TERM_FIELD_NUMBER, term);
      long intervalMicros = TimeUnit.NANOSECONDS.toMicros(link.session.getBatchIntervalNanos());
      if (intervalMicros > 0) {
        ProtoFields.writeVarint(
            batch, LeaseBatch.RESULT_INTERVAL_MICROS_FIELD_NUMBER, intervalMicros);
      }
      link.session.sendLeases(batch.takeBytes(), link.hasUrgentLease, now);
      link.unsentLeases = null;
      link.unsentLeaseCount = 0;
      link.hasUrgentLease = false;
      if (spareBuffers.size() < MAX_SPARE_BUFFER_COUNT) {
        spareBuffers.add(batch.clear());
      }
    }
    links.clear();
  }
}
