package dev.factd.core.log;

import dev.factd.core.fact.Dictionary;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.FactStore;
import dev.factd.core.fact.RecordBuffer;
import dev.factd.core.fact.RecordView;
import dev.factd.core.fact.ShardEntry;
import dev.factd.core.table.ByteReader;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the last unapplied write of each fact, in the bytes of the entries themselves. Runs on the
 * shard loop.
 */
final class PendingWrites {
  // A position has the low bits of the entry's number, the offset in the entry, and these flags.
  private static final int OFFSET_SHIFT = 4;
  private static final long PRESENT_FLAG = 1;
  private static final long DELETE_FLAG = 2;
  private static final long KEEPS_VALUE_FLAG = 4;
  private static final long CHANGES_STATUS_FLAG = 8;

  /** A shorter value is logged again, which is cheaper than a read of the stored one. */
  private static final int MIN_KEPT_VALUE_BYTES = 256;

  @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
  private record SealedEntry(byte[] payload, LongArrayList hashes) {}

  private final FactStore store;
  private final ShardEntry openEntry;
  private final Long2LongOpenHashMap positions = new Long2LongOpenHashMap();
  // For a fact whose last write keeps the value: the unapplied write that has it, if there is one.
  private final Long2LongOpenHashMap valuePositions = new Long2LongOpenHashMap();
  // Oldest first.
  private final List<SealedEntry> sealedEntries = new ArrayList<>();
  private final RecordBuffer previous = new RecordBuffer();
  private LongArrayList openHashes = new LongArrayList();
  private int firstEntryNumber;
  private Dictionary dictionary = Dictionary.EMPTY;

  PendingWrites(FactStore store, ShardEntry openEntry) {
    this.store = store;
    this.openEntry = openEntry;
  }

  boolean contains(long hash) {
    return positions.containsKey(hash);
  }

  boolean hasStatusChange(long hash) {
    return (positions.get(hash) & CHANGES_STATUS_FLAG) != 0;
  }

  boolean isInOpenEntry(long hash) {
    long position = positions.get(hash);
    return position != 0 && getEntryIndex(position) == sealedEntries.size();
  }

  LongSet getHashes() {
    return positions.keySet();
  }

  @Nullable FactRecord getLatest(long hash) {
    long position = positions.get(hash);
    return position == 0 ? store.get(hash) : decodeWrite(hash, position);
  }

  /** Like {@link #getLatest}, but the result may be {@code buffer}. */
  @Nullable RecordView readLatest(long hash, RecordBuffer buffer) {
    long position = positions.get(hash);
    if (position != 0) {
      return decodeWrite(hash, position);
    }
    return store.read(hash, buffer) ? buffer : null;
  }

  private @Nullable FactRecord decodeWrite(long hash, long position) {
    if ((position & DELETE_FLAG) != 0) {
      return null;
    }
    FactRecord record = decodeRecord(hash, position);
    if ((position & KEEPS_VALUE_FLAG) == 0) {
      return record;
    }
    long valuePosition = valuePositions.get(hash);
    return record.withValueOf(
        valuePosition != 0
            ? decodeRecord(hash, valuePosition)
            : Objects.requireNonNull(store.getCopy(hash)));
  }

  private FactRecord decodeRecord(long hash, long position) {
    int index = getEntryIndex(position);
    byte[] payload =
        index < sealedEntries.size() ? sealedEntries.get(index).payload() : openEntry.getArray();
    byte[] encoding = new ByteReader(payload, (int) position >>> OFFSET_SHIFT).readBytes();
    return new FactRecord(hash, encoding, dictionary);
  }

  private int getEntryIndex(long position) {
    return (int) (position >>> 32) - firstEntryNumber;
  }

  /** Adds a commit that replaces {@code latest} to the open entry. */
  void putCommit(RecordView latest, RecordView commit) {
    if (keepsValue(latest, commit)) {
      putKeepingValue(commit, CHANGES_STATUS_FLAG);
    } else if (!latest.hasStaleMark() && latest.hasSameDependencies(commit)) {
      addRecord(commit, openEntry.putRecommit(commit), CHANGES_STATUS_FLAG);
    } else {
      addRecord(commit, openEntry.putFact(commit.getHash(), commit), CHANGES_STATUS_FLAG);
    }
  }

  /** Adds any other write to the open entry. */
  void putFact(RecordView record, boolean changesStatus) {
    long flags = changesStatus ? CHANGES_STATUS_FLAG : 0;
    RecordView latest = record.isCommitted() ? readLatest(record.getHash(), previous) : null;
    if (latest != null && keepsValue(latest, record)) {
      putKeepingValue(record, flags);
    } else {
      addRecord(record, openEntry.putFact(record.getHash(), record), flags);
    }
    previous.release();
  }

  private static boolean keepsValue(RecordView latest, RecordView next) {
    return next.getValueLength() >= MIN_KEPT_VALUE_BYTES && latest.hasSameValue(next);
  }

  private void putKeepingValue(RecordView record, long flags) {
    long replaced =
        addRecord(record, openEntry.putFactKeepingValue(record), flags | KEEPS_VALUE_FLAG);
    if (replaced != 0 && (replaced & KEEPS_VALUE_FLAG) == 0) {
      valuePositions.put(record.getHash(), replaced);
    }
  }

  private long addRecord(RecordView record, int offset, long flags) {
    if (record.getDictionary().getSize() > dictionary.getSize()) {
      dictionary = record.getDictionary();
    }
    return addWrite(record.getHash(), offset, flags);
  }

  void deleteFact(long hash) {
    openEntry.deleteFact(hash);
    addWrite(hash, 0, DELETE_FLAG | CHANGES_STATUS_FLAG);
  }

  /** Returns the position of the fact's previous unapplied write, or 0. */
  private long addWrite(long hash, int offset, long flags) {
    long entryNumber = firstEntryNumber + (long) sealedEntries.size();
    if ((flags & KEEPS_VALUE_FLAG) == 0 && !valuePositions.isEmpty()) {
      valuePositions.remove(hash);
    }
    openHashes.add(hash);
    return positions.put(
        hash, entryNumber << 32 | (long) offset << OFFSET_SHIFT | flags | PRESENT_FLAG);
  }

  /** The open entry has become {@code payload}. */
  void sealEntry(byte[] payload) {
    sealedEntries.add(new SealedEntry(payload, openHashes));
    openHashes = new LongArrayList(openHashes.size());
  }

  /**
   * The oldest entry has applied. Passes each fact that then has no pending write to {@code
   * onFactApplied}, which may write.
   */
  void removeFirstEntry(LongConsumer onFactApplied) {
    LongArrayList hashes = sealedEntries.getFirst().hashes();
    for (int index = 0; index < hashes.size(); index++) {
      long hash = hashes.getLong(index);
      if (isInFirstEntry(positions.get(hash))) {
        positions.remove(hash);
        onFactApplied.accept(hash);
      }
    }
    valuePositions.values().removeIf(this::isInFirstEntry);
    sealedEntries.removeFirst();
    firstEntryNumber++;
  }

  private boolean isInFirstEntry(long position) {
    return position != 0 && getEntryIndex(position) == 0;
  }
}
