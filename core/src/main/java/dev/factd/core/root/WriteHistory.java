package dev.factd.core.root;

import static dev.factd.core.root.HistoryRing.NO_SLOT;

import dev.factd.core.table.KeyHash;
import dev.factd.protocol.Condition;
import dev.factd.protocol.WriteId;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The results of recent writes, so that a retry is applied once, and never over a later write of
 * its client. It is replicated state. Runs on the node loop.
 */
final class WriteHistory {
  // The root log's first entry is never a write, so no record has this version.
  private static final long UNMATCHABLE_VERSION = 1;
  private static final int FIELD_COUNT = 3;
  private static final int REVISION_FIELD = 1;
  private static final int RESULT_FIELD = 2;
  // A result holds the outcome, this flag, 32 bits of the failed index, and the reserved flag.
  private static final int OVERWRITTEN_FLAG = 1 << 7;
  private static final int FAILED_INDEX_SHIFT = 8;
  private static final long RESERVED_FLAG = 1L << 40;
  // With this flag, the write was stored, and the bits from FAILED_INDEX_SHIFT on hold its version.
  private static final int KEPT_VERSION_FLAG = 1 << 6;

  // In a snapshot, this bit of the count says that KeyClaims follow the ring.
  private static final int CLAIMS_FLAG = Integer.MIN_VALUE;

  // Salts of the claims that refuse an abandoned write's change of a key, or its condition on one.
  private static final long CHANGE_FENCE = 0x9E3779B97F4A7C15L;
  private static final long CONDITION_FENCE = 0xC2B2AE3D27D4EB4FL;

  private static final long MURMUR_FIRST_FACTOR = 0x87C37B91114253D5L;
  private static final long MURMUR_SECOND_FACTOR = 0x4CF5AD432745937FL;

  private KeyClaims claims = new KeyClaims();

  // A ring of triples: identity, revision, and a result. Entries before format 3 also store claims
  // here, with a client's sequence number in place of the result.
  private HistoryRing ring = new HistoryRing(FIELD_COUNT);
  private long evictedThrough;

  /** Returns an empty history, for which every write from before {@code revision} has expired. */
  static WriteHistory createStartingAt(long revision) {
    WriteHistory history = new WriteHistory();
    history.evictedThrough = revision;
    return history;
  }

  /** Identifies a write in this history and in the queues before it. */
  static long identify(WriteId id) {
    return combine(id.getClientId(), id.getSequence());
  }

  @Nullable WriteResponse findResult(WriteId id) {
    int slot = ring.findSlot(identify(id));
    if (slot == NO_SLOT) {
      return null;
    }
    long result = ring.getField(slot, RESULT_FIELD);
    if ((result & KEPT_VERSION_FLAG) != 0) {
      return WriteResponse.newBuilder()
          .setRevision(ring.getField(slot, REVISION_FIELD))
          .setOutcome(WriteOutcome.WRITE_OUTCOME_APPLIED)
          .setVersion(result >>> FAILED_INDEX_SHIFT)
          .build();
    }
    return buildResponse(
        WriteResponse.newBuilder()
            .setRevision(ring.getField(slot, REVISION_FIELD))
            .setOutcomeValue((int) result & (OVERWRITTEN_FLAG - 1))
            .setIsOverwritten((result & OVERWRITTEN_FLAG) != 0)
            .setIsRevisionReserved((result & RESERVED_FLAG) != 0)
            .setFailedIndex((int) (result >>> FAILED_INDEX_SHIFT)));
  }

  /**
   * Derives {@code version} and {@code revision} from the entry's revision in {@code response}, so
   * that only the writer of the stored value can replace it unread. A version that is already set
   * is that of records which kept theirs.
   */
  static WriteResponse buildResponse(WriteResponse.Builder response) {
    if (response.getIsRevisionReserved()) {
      response.setRevision(response.getRevision() - 1);
    }
    boolean isStored =
        response.getOutcome() == WriteOutcome.WRITE_OUTCOME_APPLIED && !response.getIsOverwritten();
    long version = response.getVersion() != 0 ? response.getVersion() : response.getRevision();
    return response.setVersion(isStored ? version : UNMATCHABLE_VERSION).build();
  }

  /** Whether an earlier attempt of this write may have left the history. */
  boolean isExpired(WriteId id) {
    return id.getBaseRevision() < evictedThrough || claims.isExpired(id);
  }

  void addResult(WriteId id, WriteResponse response) {
    boolean hasKeptVersion =
        response.getOutcome() == WriteOutcome.WRITE_OUTCOME_APPLIED
            && response.getVersion() != response.getRevision();
    add(
        identify(id),
        response.getRevision(),
        hasKeptVersion
            ? response.getVersion() << FAILED_INDEX_SHIFT | KEPT_VERSION_FLAG
            : (long) response.getFailedIndex() << FAILED_INDEX_SHIFT | response.getOutcomeValue());
  }

  /** Marks the result of {@code id}, unless it has been evicted, and returns the new response. */
  WriteResponse markOverwritten(WriteId id, WriteResponse response, boolean isRevisionReserved) {
    int slot = ring.findSlot(identify(id));
    if (slot != NO_SLOT) {
      ring.setField(
          slot,
          RESULT_FIELD,
          response.getOutcomeValue() | OVERWRITTEN_FLAG | (isRevisionReserved ? RESERVED_FLAG : 0));
    }
    return buildResponse(
        response.toBuilder().setIsOverwritten(true).setIsRevisionReserved(isRevisionReserved));
  }

  boolean mayHaveLaterClaim(WriteId id) {
    return true;
  }

  /** Whether a later write of the same client has changed the key. */
  boolean isOvertaken(WriteId id, long keyHash) {
    long identity = combine(~id.getClientId(), keyHash);
    int slot = ring.findSlot(identity);
    return (slot != NO_SLOT && ring.getField(slot, RESULT_FIELD) > id.getSequence())
        || claims.hasLaterClaim(identity, id.getSequence());
  }

  /** Returns false if the write {@link #isOvertaken}. */
  boolean claimKey(WriteId id, long keyHash, long revision, boolean isBeforeFormatThree) {
    if (isOvertaken(id, keyHash)) {
      return false;
    }
    if (id.getOverlapsEarlierWrite()) {
      long identity = combine(~id.getClientId(), keyHash);
      if (isBeforeFormatThree) {
        add(identity, revision, id.getSequence());
      } else {
        claims.addClaim(identity, id.getClientId(), id.getSequence(), revision);
      }
    }
    return true;
  }

  /** Whether {@link #fenceAbandonedWrites} of a later write covers {@code request}. */
  boolean isFenced(WriteRequest request, List<FlatChange> changes) {
    if (claims.isEmpty()) {
      return false;
    }
    for (long identity : listFences(request, changes, CHANGE_FENCE, CONDITION_FENCE)) {
      if (claims.hasLaterClaim(identity, request.getId().getSequence())) {
        return true;
      }
    }
    return false;
  }

  /**
   * Keeps the client's abandoned writes from testing a key that {@code request} changes, and from
   * changing a key that it tests. {@link #claimKey} orders only two changes of a key.
   */
  void fenceAbandonedWrites(WriteRequest request, List<FlatChange> changes, long revision) {
    WriteId id = request.getId();
    long sequence = Math.min(request.getLastAbandonedSequence(), id.getSequence() - 1);
    if (sequence <= 0) {
      return;
    }
    for (long identity : listFences(request, changes, CONDITION_FENCE, CHANGE_FENCE)) {
      if (!claims.hasLaterClaim(identity, sequence)) {
        claims.addClaim(identity, id.getClientId(), sequence + 1, revision);
      }
    }
  }

  /** Returns the identity of one claim for each changed key and each condition. */
  private static long[] listFences(
      WriteRequest request, List<FlatChange> changes, long changedKeySalt, long testedKeySalt) {
    long clientId = request.getId().getClientId();
    long[] identities = new long[changes.size() + request.getConditionsCount()];
    int index = 0;
    for (FlatChange change : changes) {
      identities[index++] = combine(clientId ^ changedKeySalt, change.hash());
    }
    for (Condition condition : request.getConditionsList()) {
      identities[index++] =
          combine(clientId ^ testedKeySalt, KeyHash.of(KeyHash.EVIDENCE, condition.getKey()));
    }
    return identities;
  }

  private void add(long identity, long revision, long detail) {
    int evictedSlot = ring.getNextEvictedSlot();
    if (evictedSlot != NO_SLOT) {
      evictedThrough = ring.getField(evictedSlot, REVISION_FIELD);
    }
    int slot = ring.addEntry(identity);
    ring.setField(slot, REVISION_FIELD, revision);
    ring.setField(slot, RESULT_FIELD, detail);
  }

  /** Equals the first half of MurmurHash3's 128 bits for these 16 bytes, and allocates nothing. */
  static long combine(long first, long second) {
    long low = Long.rotateLeft(first * MURMUR_FIRST_FACTOR, 31) * MURMUR_SECOND_FACTOR;
    low = Long.rotateLeft(low, 27) * 5 + 0x52DCE729;
    long high = Long.rotateLeft(second * MURMUR_SECOND_FACTOR, 33) * MURMUR_FIRST_FACTOR;
    high = (Long.rotateLeft(high, 31) + low) * 5 + 0x38495AB5;
    high ^= 2 * Long.BYTES;
    low = (low ^ (2 * Long.BYTES)) + high;
    return HashCommon.murmurHash3(low) + HashCommon.murmurHash3(high + low);
  }

  long estimateHeapBytes() {
    return ring.estimateHeapBytes() + claims.estimateHeapBytes();
  }

  /** Returns a copy that supports only {@link #writeTo}. */
  WriteHistory copyForSnapshot() {
    WriteHistory copy = new WriteHistory();
    copy.claims = claims.copyForSnapshot();
    copy.ring = ring.copyForSnapshot();
    copy.evictedThrough = evictedThrough;
    return copy;
  }

  void writeTo(DataOutputStream output) throws IOException {
    int count = ring.getSize();
    output.writeLong(evictedThrough);
    output.writeInt(claims.isEmpty() ? count : count | CLAIMS_FLAG);
    ring.writeTo(output);
    if (!claims.isEmpty()) {
      claims.writeTo(output);
    }
  }

  static WriteHistory readFrom(DataInputStream input) throws IOException {
    WriteHistory history = new WriteHistory();
    history.evictedThrough = input.readLong();
    int header = input.readInt();
    for (int count = header & ~CLAIMS_FLAG; count > 0; count--) {
      history.add(input.readLong(), input.readLong(), input.readLong());
    }
    if ((header & CLAIMS_FLAG) != 0) {
      history.claims = KeyClaims.readFrom(input);
    }
    return history;
  }

  /** Consumes the same bytes as {@link #readFrom}, and returns an empty history. */
  static WriteHistory skipEncoding(DataInputStream input) throws IOException {
    input.skipNBytes(Long.BYTES);
    int header = input.readInt();
    input.skipNBytes((long) FIELD_COUNT * Long.BYTES * (header & ~CLAIMS_FLAG));
    if ((header & CLAIMS_FLAG) != 0) {
      KeyClaims.skipEncoding(input);
    }
    return new WriteHistory();
  }
}
