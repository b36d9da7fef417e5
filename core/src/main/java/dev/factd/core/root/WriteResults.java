package dev.factd.core.root;

import static dev.factd.core.root.HistoryRing.NO_SLOT;

import dev.factd.protocol.WriteId;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteResponse;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The results of recent writes. A <em>block</em> is {@link #BLOCK_SIZE} consecutive sequences of a
 * client, and those of its writes that have one revision and result share an entry. So a higher
 * rate, which brings larger batches, hardly shortens the time that the ring covers.
 *
 * <p>A replay must evict what the original did, so before format 4 each write has its own entry.
 * The claims of formats 1 and 2 are entries too, with a sequence in place of the result.
 */
final class WriteResults {
  static final int BLOCK_SIZE = 16;

  // The root log's first entry is never a write, so no record has this version.
  private static final long UNMATCHABLE_VERSION = 1;
  private static final long BLOCK_SALT = 0xD6E8FEB86659FD93L;

  private static final int FIELD_COUNT = 4;
  private static final int REVISION_FIELD = 1;
  private static final int RESULT_FIELD = 2;
  // A bit for each write of the entry, then a bit for each write of its block so far, then the
  // distance to the block's previous entry. It is 0 before format 4.
  private static final int BLOCK_FIELD = 3;
  private static final long OWN_WRITES_MASK = (1L << BLOCK_SIZE) - 1;
  private static final long KNOWN_WRITES_MASK = OWN_WRITES_MASK << BLOCK_SIZE;
  private static final int DISTANCE_SHIFT = 2 * BLOCK_SIZE;

  // A result holds the outcome, this flag, 32 bits of the failed index, and the reserved flag.
  private static final int OVERWRITTEN_FLAG = 1 << 7;
  private static final int FAILED_INDEX_SHIFT = 8;
  private static final long RESERVED_FLAG = 1L << 40;
  // With this flag, the write was stored, and the bits from FAILED_INDEX_SHIFT on hold its version.
  private static final int KEPT_VERSION_FLAG = 1 << 6;

  private HistoryRing ring = new HistoryRing(FIELD_COUNT);
  // Null below its feature level.
  @Nullable LastWrites lastWrites;

  private long evictedThrough;
  private int oldEntryCount;
  // The last search of a block, which the next write usually repeats. Valid until an entry is
  // added.
  private boolean hasLastSearch;
  private long lastClientId;
  private long lastBlockNumber;
  private int lastNewestSlot;

  WriteResults(long evictedThrough) {
    this.evictedThrough = evictedThrough;
  }

  /**
   * Derives {@code version} and {@code revision} from the entry's revision in {@code response}, so
   * that only the writer of the stored value can replace it unread.
   */
  static WriteResponse buildResponse(WriteResponse.Builder response) {
    if (response.getIsRevisionReserved()) {
      response.setRevision(response.getRevision() - 1);
    }
    boolean isStored =
        response.getOutcome() == WriteOutcome.WRITE_OUTCOME_APPLIED && !response.getIsOverwritten();
    return response.setVersion(isStored ? response.getRevision() : UNMATCHABLE_VERSION).build();
  }

  /** Returns the last revision of which a result may be missing. */
  long getEvictedThrough() {
    return evictedThrough;
  }

  int getSize() {
    return ring.getSize();
  }

  long estimateHeapBytes() {
    return ring.estimateHeapBytes() + (lastWrites == null ? 0 : lastWrites.estimateHeapBytes());
  }

  boolean hasResult(WriteId id) {
    return findSlot(id) != NO_SLOT || findEvictedWrite(id) != null;
  }

  /** Whether an earlier attempt of this write may have been evicted. */
  boolean isExpired(WriteId id) {
    return id.getBaseRevision() < evictedThrough
        && (lastWrites == null || !lastWrites.isNewWrite(id));
  }

  private LastWrites.@Nullable LastWrite findEvictedWrite(WriteId id) {
    return lastWrites == null || id.getBaseRevision() >= evictedThrough
        ? null
        : lastWrites.findWrite(id);
  }

  @Nullable WriteResponse findResult(WriteId id) {
    int slot = findSlot(id);
    if (slot != NO_SLOT) {
      return decodeResult(ring.getField(slot, REVISION_FIELD), ring.getField(slot, RESULT_FIELD));
    }
    LastWrites.LastWrite last = findEvictedWrite(id);
    return last == null ? null : decodeResult(last.revision(), last.result());
  }

  private static WriteResponse decodeResult(long revision, long result) {
    WriteResponse.Builder response = WriteResponse.newBuilder().setRevision(revision);
    if ((result & KEPT_VERSION_FLAG) != 0) {
      return response
          .setOutcome(WriteOutcome.WRITE_OUTCOME_APPLIED)
          .setVersion(result >>> FAILED_INDEX_SHIFT)
          .build();
    }
    return buildResponse(
        response
            .setOutcomeValue((int) result & (OVERWRITTEN_FLAG - 1))
            .setIsOverwritten((result & OVERWRITTEN_FLAG) != 0)
            .setIsRevisionReserved((result & RESERVED_FLAG) != 0)
            .setFailedIndex((int) (result >>> FAILED_INDEX_SHIFT)));
  }

  private int findSlot(WriteId id) {
    long bit = getBit(id);
    for (int slot = findNewestSlot(id);
        slot != NO_SLOT && (ring.getField(slot, BLOCK_FIELD) & bit << BLOCK_SIZE) != 0;
        slot = findPreviousSlot(slot)) {
      if ((ring.getField(slot, BLOCK_FIELD) & bit) != 0) {
        return slot;
      }
    }
    return oldEntryCount == 0 ? NO_SLOT : ring.findSlot(WriteHistory.hashWriteId(id));
  }

  /** Returns the newest entry of the block of {@code id}. */
  private int findNewestSlot(WriteId id) {
    long blockNumber = Long.divideUnsigned(id.getSequence(), BLOCK_SIZE);
    if (!hasLastSearch || lastClientId != id.getClientId() || lastBlockNumber != blockNumber) {
      hasLastSearch = true;
      lastClientId = id.getClientId();
      lastBlockNumber = blockNumber;
      lastNewestSlot = ring.findSlot(hashBlockId(id));
    }
    return lastNewestSlot;
  }

  private int findPreviousSlot(int slot) {
    int distance = (int) (ring.getField(slot, BLOCK_FIELD) >>> DISTANCE_SHIFT);
    return distance == 0 ? NO_SLOT : ring.findEarlierSlot(slot, distance);
  }

  private static long hashBlockId(WriteId id) {
    return WriteHistory.hashPair(
        id.getClientId() ^ BLOCK_SALT, Long.divideUnsigned(id.getSequence(), BLOCK_SIZE));
  }

  private static long getBit(WriteId id) {
    return 1L << Long.remainderUnsigned(id.getSequence(), BLOCK_SIZE);
  }

  void addResult(WriteId id, WriteResponse response, int formatVersion) {
    boolean hasKeptVersion =
        response.getOutcome() == WriteOutcome.WRITE_OUTCOME_APPLIED
            && response.getVersion() != response.getRevision();
    long result =
        hasKeptVersion
            ? response.getVersion() << FAILED_INDEX_SHIFT | KEPT_VERSION_FLAG
            : (long) response.getFailedIndex() << FAILED_INDEX_SHIFT | response.getOutcomeValue();
    if (lastWrites != null) {
      lastWrites.recordResult(id, response.getRevision(), result);
    }
    if (formatVersion < 4) {
      addEntry(WriteHistory.hashWriteId(id), response.getRevision(), result, 0);
    } else {
      addToBlock(id, response.getRevision(), result);
    }
  }

  private void addToBlock(WriteId id, long revision, long result) {
    long bit = getBit(id);
    long knownBit = bit << BLOCK_SIZE;
    int newest = findNewestSlot(id);
    for (int slot = newest;
        slot != NO_SLOT && ring.getField(slot, REVISION_FIELD) == revision;
        slot = findPreviousSlot(slot)) {
      boolean isShared = ring.getField(slot, RESULT_FIELD) == result;
      ring.setField(
          slot, BLOCK_FIELD, ring.getField(slot, BLOCK_FIELD) | knownBit | (isShared ? bit : 0));
      if (isShared) {
        return;
      }
    }
    long link =
        newest == NO_SLOT
            ? 0
            : (ring.getAge(newest) + 1L) << DISTANCE_SHIFT
                | (ring.getField(newest, BLOCK_FIELD) & KNOWN_WRITES_MASK);
    addEntry(hashBlockId(id), revision, result, link | knownBit | bit);
  }

  /** Marks the result of {@code id}, unless it has been evicted, and returns the new response. */
  WriteResponse markOverwritten(WriteId id, WriteResponse response, boolean isRevisionReserved) {
    long result =
        response.getOutcomeValue() | OVERWRITTEN_FLAG | (isRevisionReserved ? RESERVED_FLAG : 0);
    if (lastWrites != null) {
      lastWrites.recordResult(id, response.getRevision(), result);
    }
    int slot = findSlot(id);
    if (slot != NO_SLOT
        && (ring.getField(slot, BLOCK_FIELD) & OWN_WRITES_MASK & ~getBit(id)) == 0) {
      ring.setField(slot, RESULT_FIELD, result);
    } else if (slot != NO_SLOT) {
      ring.setField(slot, BLOCK_FIELD, ring.getField(slot, BLOCK_FIELD) & ~getBit(id));
      addToBlock(id, response.getRevision(), result);
    }
    return buildResponse(
        response.toBuilder().setIsOverwritten(true).setIsRevisionReserved(isRevisionReserved));
  }

  boolean mayHaveOldClaims() {
    return oldEntryCount > 0;
  }

  boolean hasLaterOldClaim(long identity, long sequence) {
    int slot = oldEntryCount == 0 ? NO_SLOT : ring.findSlot(identity);
    return slot != NO_SLOT && ring.getField(slot, RESULT_FIELD) > sequence;
  }

  void addOldClaim(long identity, long sequence, long revision) {
    addEntry(identity, revision, sequence, 0);
  }

  private void addEntry(long identity, long revision, long result, long block) {
    hasLastSearch = false;
    int evictedSlot = ring.getNextEvictedSlot();
    if (evictedSlot != NO_SLOT) {
      evictedThrough = ring.getField(evictedSlot, REVISION_FIELD);
      oldEntryCount -= ring.getField(evictedSlot, BLOCK_FIELD) == 0 ? 1 : 0;
    }
    oldEntryCount += block == 0 ? 1 : 0;
    int slot = ring.addEntry(identity);
    ring.setField(slot, REVISION_FIELD, revision);
    ring.setField(slot, RESULT_FIELD, result);
    ring.setField(slot, BLOCK_FIELD, block);
  }

  /**
   * Returns a copy that supports only {@link #writeEntries}, its last writes and the two counters.
   */
  WriteResults copyForSnapshot() {
    WriteResults copy = new WriteResults(evictedThrough);
    copy.ring = ring.copyForSnapshot();
    copy.lastWrites = lastWrites == null ? null : lastWrites.copyForSnapshot();
    return copy;
  }

  void writeEntries(DataOutputStream output) throws IOException {
    ring.writeTo(output);
  }

  /** The snapshots of formats 1 to 3 lack the last field. */
  static int getEntryBytes(boolean hasBlocks) {
    return Long.BYTES * (hasBlocks ? FIELD_COUNT : FIELD_COUNT - 1);
  }

  void readEntry(DataInputStream input, boolean hasBlocks) throws IOException {
    addEntry(
        input.readLong(), input.readLong(), input.readLong(), hasBlocks ? input.readLong() : 0);
  }
}
