package dev.factd.core.shard;

import dev.factd.core.api.CoalescedTask;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.ShardEntry;
import dev.factd.protocol.Notice;
import dev.factd.protocol.NoticeBatch;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Batches a leader's writes into log entries, and remembers those that are pending: written and not
 * yet applied. Decisions use the pending state; answers use only the applied state.
 */
final class LeaderLog {
  private static final int MAX_ENTRY_BYTES = 1 << 20;
  private static final int MAX_ENTRIES_IN_FLIGHT = 2;

  // An entry costs three fsyncs and a dozen thread wake-ups, far more than a commit. So
  // entries for which nobody waits keep these distances. See journal/batching.md.
  private static final long ENTRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long BACKLOG_ENTRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final long MAX_BYTES_IN_FLIGHT = 32 << 20;

  private record Callback(Runnable onApplied, Runnable onLeaderStop) {}

  private static final class Batch {
    final LongArrayList hashes = new LongArrayList();
    final List<Callback> callbacks = new ArrayList<>();
    int byteCount;
    boolean isAwaited;
  }

  /** The last write of a fact. A null record is a delete. */
  private record PendingWrite(@Nullable FactRecord record, Batch batch) {}

  private final ShardLeader leader;
  private final CoalescedTask flush;
  private final CoalescedTask flushTimer;
  private final ShardEntry entry = new ShardEntry();
  private final NoticeBatch.Builder notices = NoticeBatch.newBuilder();
  private final Long2ObjectOpenHashMap<PendingWrite> pendingWrites = new Long2ObjectOpenHashMap<>();
  private final ArrayDeque<Batch> batchesInFlight = new ArrayDeque<>();
  private Batch openBatch = new Batch();
  private long bytesInFlight;
  // The notices join the open entry only when it is flushed.
  private int noticeBytes;
  private long ordinal;
  private long lastVersion;
  private long flushedNanos;

  LeaderLog(ShardLeader leader, long lastVersion) {
    this.leader = leader;
    this.flush = leader.createCoalescedTask(this::flushEntry);
    this.flushTimer = leader.createCoalescedTask(this::queueFlush);
    this.lastVersion = lastVersion;
    this.flushedNanos = leader.loop.getNanoTime() - ENTRY_INTERVAL_NANOS;
  }

  /** Returns the fact as it will be once everything written so far has applied. */
  @Nullable FactRecord getLatest(long hash) {
    PendingWrite pending = pendingWrites.get(hash);
    return pending != null ? pending.record() : leader.store.get(hash);
  }

  /** Like {@link #getLatest} for each hash, with overlapping cache misses. Omits absent facts. */
  List<FactRecord> getAllLatest(LongList hashes) {
    leader.store.getTable().prefetchAll(hashes);
    List<FactRecord> records = new ArrayList<>(hashes.size());
    for (int index = 0; index < hashes.size(); index++) {
      FactRecord record = getLatest(hashes.getLong(index));
      if (record != null) {
        records.add(record);
      }
    }
    return records;
  }

  boolean isPending(long hash) {
    return pendingWrites.containsKey(hash);
  }

  int getPendingCount() {
    return pendingWrites.size();
  }

  long countPendingWithoutTask() {
    return pendingWrites
        .keySet()
        .longStream()
        .filter(hash -> leader.tasks.get(hash) == null)
        .count();
  }

  boolean isFull() {
    return bytesInFlight + entry.getLength() + noticeBytes >= MAX_BYTES_IN_FLIGHT;
  }

  /** Returns the version that the next notice will have. Entries apply in order or not at all. */
  long getNextVersion() {
    return lastVersion + 1;
  }

  /** Writes a fact, with the notice for its new version if it has one, in the same entry. */
  void writeFact(long hash, @Nullable FactRecord record, Notice.@Nullable Builder notice) {
    if (record == null) {
      openEntry().deleteFact(hash);
    } else {
      openEntry().putFact(hash, record);
    }
    if (notice != null) {
      Notice numbered = notice.setVersion(++lastVersion).build();
      notices.addNotices(numbered);
      noticeBytes += numbered.getSerializedSize();
    }
    openBatch.hashes.add(hash);
    pendingWrites.put(hash, new PendingWrite(record, openBatch));
    if (leader.lookups.hasWaiters(hash) || leader.watchers.isAwaited(hash)) {
      expediteEntry();
    }
  }

  /** Returns the entry that takes the next operation, and arranges for it to be appended. */
  ShardEntry openEntry() {
    if (entry.getLength() + noticeBytes >= MAX_ENTRY_BYTES) {
      flushEntry();
    }
    if (entry.getLength() == 0) {
      entry.begin(leader.term, ++ordinal);
      queueFlush();
    }
    return entry;
  }

  /** Appends the pending write of a fact without delay, because a lookup or a repair needs it. */
  void expedite(long hash) {
    PendingWrite pending = pendingWrites.get(hash);
    if (pending != null && pending.batch() == openBatch) {
      expediteEntry();
    }
  }

  private void expediteEntry() {
    if (entry.getLength() > 0) {
      openBatch.isAwaited = true;
      queueFlush();
    }
  }

  /** Like {@link #addCallback}, and appends the open entry without delay. */
  void afterApplied(Runnable onApplied, Runnable onLeaderStop) {
    expediteEntry();
    addCallback(onApplied, onLeaderStop);
  }

  /** Runs {@code onApplied} once everything written so far has applied, which may be now. */
  void addCallback(Runnable onApplied, Runnable onLeaderStop) {
    Batch last = entry.getLength() > 0 ? openBatch : batchesInFlight.peekLast();
    if (last == null) {
      onApplied.run();
    } else {
      last.callbacks.add(new Callback(onApplied, onLeaderStop));
    }
  }

  private void queueFlush() {
    if (entry.getLength() == 0
        || flush.isPending()
        || batchesInFlight.size() >= MAX_ENTRIES_IN_FLIGHT) {
      return;
    }
    long intervalNanos =
        leader.scheduler.hasBacklog() ? BACKLOG_ENTRY_INTERVAL_NANOS : ENTRY_INTERVAL_NANOS;
    long delayNanos = flushedNanos + intervalNanos - leader.loop.getNanoTime();
    if (openBatch.isAwaited || delayNanos <= 0) {
      flush.queueRun();
    } else {
      flushTimer.scheduleRun(delayNanos);
    }
  }

  private void flushEntry() {
    if (entry.getLength() == 0) {
      return;
    }
    if (notices.getNoticesCount() > 0) {
      entry.addNotices(notices.setShard(leader.shard).setLastVersion(lastVersion).build());
      notices.clear();
      noticeBytes = 0;
    }
    byte[] payload = entry.takeBytes();
    flushedNanos = leader.loop.getNanoTime();
    openBatch.byteCount = payload.length;
    bytesInFlight += payload.length;
    batchesInFlight.add(openBatch);
    openBatch = new Batch();
    leader.replica.getGroup().append(leader.term, payload);
  }

  void onEntryApplied() {
    Batch batch = batchesInFlight.remove();
    bytesInFlight -= batch.byteCount;
    for (int index = 0; index < batch.hashes.size(); index++) {
      long hash = batch.hashes.getLong(index);
      PendingWrite pending = pendingWrites.get(hash);
      if (pending != null && pending.batch() == batch) {
        pendingWrites.remove(hash);
        leader.onFactApplied(hash);
      }
    }
    batch.callbacks.forEach(callback -> callback.onApplied().run());
    leader.onEntryApplied();
    queueFlush();
  }

  void stop() {
    batchesInFlight.add(openBatch);
    for (Batch batch : batchesInFlight) {
      batch.callbacks.forEach(callback -> callback.onLeaderStop().run());
    }
  }
}
