package dev.factd.core.log;

import dev.factd.core.api.CoalescedTask;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.FactStore;
import dev.factd.core.fact.MoveTotals;
import dev.factd.core.fact.RecordBuffer;
import dev.factd.core.fact.RecordView;
import dev.factd.core.fact.ShardEntry;
import dev.factd.protocol.Pacer;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Batches a leader's writes into log entries, and remembers those that are pending: written and not
 * yet applied. Decisions use the pending state; answers use only the applied state.
 */
public final class LeaderLog {
  /** The parts of the leader that wait for the log. */
  public interface Listener {
    /** Whether a lookup or a repair waits for the fact, so that its write must not be delayed. */
    boolean isAwaited(long hash);

    /** The last pending write of the fact has applied. */
    void onFactApplied(long hash);

    void onEntryApplied();

    /** Returns the size of the unapplied entries at which the log is full. */
    long getMaxBytesInFlight();

    /** Returns the size at which an entry takes no further operation. */
    int getMaxEntryBytes();

    /** See {@link dev.factd.core.root.Pacing#getBatchIntervalNanos}. */
    long getBatchIntervalNanos();
  }

  private static final int MAX_ENTRIES_IN_FLIGHT = 2;

  // An entry costs three fsyncs, far more than a commit. So once the pacer's credit is spent,
  // entries keep these distances, by whether anybody waits for them. See journal/pacing.md.
  private static final long AWAITED_ENTRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
  private static final long ENTRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long REFILL_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  private record Callback(Runnable onApplied, Runnable onLeaderStop) {}

  private static final class Batch {
    final List<Callback> callbacks = new ArrayList<>();
    int byteCount;
    boolean isAwaited;
  }

  private final long term;
  private final TermLoop loop;
  private final FactStore store;
  private final Consumer<byte[]> appender;
  private final Listener listener;
  private final Pacer pacer;
  private final CoalescedTask flush;
  private final CoalescedTask flushTimer;
  private final CoalescedTask awaitedFlushTimer;
  private final ShardEntry entry = new ShardEntry();
  private final NoticeBatcher notices;
  private final MoveTotals openMoves = new MoveTotals();
  private final PendingWrites pendingWrites;
  private final LogReservation reservation;
  private final ArrayDeque<Batch> batchesInFlight = new ArrayDeque<>();
  private Batch openBatch = new Batch();
  private long bytesInFlight;

  private long ordinal;

  /** {@code appender} appends an entry to the shard's replicated log in {@code term}. */
  public LeaderLog(
      int shard,
      long term,
      TermLoop loop,
      FactStore store,
      Consumer<byte[]> appender,
      Listener listener) {
    this.term = term;
    this.loop = loop;
    this.store = store;
    this.ordinal = store.getLastOrdinal(term);
    this.appender = appender;
    this.listener = listener;
    this.pendingWrites = new PendingWrites(store, entry);
    this.notices = new NoticeBatcher(shard, store.getOutbox());
    this.reservation = new LogReservation(this, term, store, pendingWrites, notices);
    this.flush = new CoalescedTask(loop, this::flushEntry);
    this.awaitedFlushTimer = new CoalescedTask(loop, this::queueFlush);
    this.flushTimer = new CoalescedTask(loop, this::queueFlush);
    this.pacer = new Pacer(REFILL_NANOS);
  }

  /** Returns the fact as it will be once everything written so far has applied. */
  public @Nullable FactRecord getLatest(long hash) {
    return pendingWrites.getLatest(hash);
  }

  /** Like {@link #getLatest}, but the result may be {@code buffer}. */
  public @Nullable RecordView readLatest(long hash, RecordBuffer buffer) {
    return pendingWrites.readLatest(hash, buffer);
  }

  /** Like {@link #getLatest} for each hash, with overlapping cache misses. Omits absent facts. */
  public List<FactRecord> getAllLatest(LongList hashes) {
    store.getTable().prefetchAll(hashes);
    List<FactRecord> records = new ArrayList<>(hashes.size());
    for (int index = 0; index < hashes.size(); index++) {
      FactRecord record = getLatest(hashes.getLong(index));
      if (record != null) {
        records.add(record);
      }
    }
    return records;
  }

  public boolean isPending(long hash) {
    return pendingWrites.contains(hash);
  }

  /**
   * Like {@link #isPending}, but false if only {@link LogReservation#writeAnnotations} is pending.
   */
  public boolean hasPendingStatusChange(long hash) {
    return pendingWrites.hasStatusChange(hash);
  }

  public int getPendingCount() {
    return pendingWrites.getHashes().size();
  }

  public long countPending(LongPredicate hashFilter) {
    return pendingWrites.getHashes().longStream().filter(hashFilter).count();
  }

  public boolean isFull() {
    return getUnappliedBytes() >= listener.getMaxBytesInFlight();
  }

  public long getUnappliedBytes() {
    return bytesInFlight + entry.getLength() + notices.getByteCount();
  }

  public NoticeBatcher getNotices() {
    return notices;
  }

  /** Counts a commit that was just written, in the same entry. */
  public void addMove(long functionHash, MoveTotals.Counts counts) {
    openMoves.addCounts(functionHash, counts);
  }

  /** Returns the version that the next notice will have. Entries apply in order or not at all. */
  public long getNextVersion() {
    return notices.getNextVersion();
  }

  /** Returns null while the log is full. The caller then tries again after an entry has applied. */
  public @Nullable LogReservation tryReserve() {
    return isFull() ? null : reservation;
  }

  /** For a write that cannot wait, and whose bytes another limit bounds. */
  public LogReservation reserveWithin(LogReservation.OtherLimit limit) {
    Objects.requireNonNull(limit);
    return reservation;
  }

  void onWrite(long hash) {
    if (!openBatch.isAwaited && listener.isAwaited(hash)) {
      expediteEntry();
    }
  }

  /**
   * Returns the entry that takes the next operation, and arranges for it to be appended. Facts are
   * written through a {@link LogReservation}.
   */
  public ShardEntry openEntry() {
    if (entry.getLength() + notices.getByteCount() >= listener.getMaxEntryBytes()) {
      flushEntry();
    }
    if (entry.getLength() == 0) {
      entry.begin(term, ++ordinal);
      queueFlush();
    }
    return entry;
  }

  /** Appends the pending write of a fact without delay, because a lookup or a repair needs it. */
  public void expedite(long hash) {
    if (pendingWrites.isInOpenEntry(hash)) {
      expediteEntry();
    }
  }

  /** Like {@link #expedite}, if {@link Listener#isAwaited}. */
  public void expediteIfAwaited(long hash) {
    if (listener.isAwaited(hash)) {
      expedite(hash);
    }
  }

  private void expediteEntry() {
    if (entry.getLength() > 0) {
      openBatch.isAwaited = true;
      queueFlush();
    }
  }

  /** Like {@link #addCallback}, and appends the open entry without delay. */
  public void afterApplied(Runnable onApplied, Runnable onLeaderStop) {
    expediteEntry();
    addCallback(onApplied, onLeaderStop);
  }

  /** Runs {@code onApplied} once everything written so far has applied, which may be now. */
  public void addCallback(Runnable onApplied, Runnable onLeaderStop) {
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
        (openBatch.isAwaited ? AWAITED_ENTRY_INTERVAL_NANOS : ENTRY_INTERVAL_NANOS)
            + 2 * listener.getBatchIntervalNanos();
    long delayNanos = pacer.getDelayNanos(intervalNanos, loop.getNanoTime());
    if (delayNanos <= 0) {
      flush.queueRun();
    } else {
      (openBatch.isAwaited ? awaitedFlushTimer : flushTimer).scheduleRun(delayNanos);
    }
  }

  /** Appends the open entry now. */
  public void flushEntry() {
    if (entry.getLength() == 0) {
      return;
    }
    notices.drainTo(entry);
    if (!openMoves.isEmpty()) {
      entry.addMoves(openMoves);
      openMoves.clear();
    }
    entry.markUnconfirmed(notices.getNextVersion() - 1 - store.getOutbox().getLastVersion());
    byte[] payload = entry.takeBytes();
    pacer.recordFlush(loop.getNanoTime());
    openBatch.byteCount = payload.length;
    bytesInFlight += payload.length;
    batchesInFlight.add(openBatch);
    pendingWrites.sealEntry(payload);
    openBatch = new Batch();
    appender.accept(payload);
  }

  public void onEntryApplied() {
    Batch batch = batchesInFlight.remove();
    bytesInFlight -= batch.byteCount;
    pendingWrites.removeFirstEntry(listener::onFactApplied);
    batch.callbacks.forEach(callback -> callback.onApplied().run());
    listener.onEntryApplied();
    queueFlush();
  }

  public void stop() {
    batchesInFlight.add(openBatch);
    for (Batch batch : batchesInFlight) {
      batch.callbacks.forEach(callback -> callback.onLeaderStop().run());
    }
  }
}
