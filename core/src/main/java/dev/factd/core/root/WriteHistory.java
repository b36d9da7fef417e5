package dev.factd.core.root;

import dev.factd.core.table.KeyHash;
import dev.factd.protocol.Condition;
import dev.factd.protocol.WriteId;
import dev.factd.protocol.WriteResponse;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The results of recent writes, so that a retry is applied once, and never over a later write of
 * its client. It is replicated state. Runs on the node loop.
 */
final class WriteHistory {
  // In a snapshot, these bits of the count say that KeyClaims follow the results, that the
  // results are of format 4, and that LastWrites come last.
  private static final int CLAIMS_FLAG = Integer.MIN_VALUE;
  private static final int BLOCKS_FLAG = 1 << 30;
  private static final int LAST_WRITES_FLAG = 1 << 29;
  private static final int COUNT_MASK = LAST_WRITES_FLAG - 1;

  // Salts of the claims that refuse an abandoned write's change of a key, or its condition on one.
  private static final long CHANGE_FENCE = 0x9E3779B97F4A7C15L;
  private static final long CONDITION_FENCE = 0xC2B2AE3D27D4EB4FL;

  private static final long MURMUR_FIRST_FACTOR = 0x87C37B91114253D5L;
  private static final long MURMUR_SECOND_FACTOR = 0x4CF5AD432745937FL;

  final WriteResults results;
  private final KeyClaims claims;

  /** Creates an empty history, for which every write from before {@code revision} has expired. */
  WriteHistory(long revision) {
    this(new WriteResults(revision), new KeyClaims());
  }

  private WriteHistory(WriteResults results, KeyClaims claims) {
    this.results = results;
    this.claims = claims;
  }

  /** Identifies a write in this history and in the queues before it. */
  static long hashWriteId(WriteId id) {
    return hashPair(id.getClientId(), id.getSequence());
  }

  /** Keeps the {@link LastWrites} from {@code revision} on, unless it does so already. */
  void enableLastWrites(long revision) {
    if (results.lastWrites == null) {
      results.lastWrites = new LastWrites(revision - 1);
    }
  }

  @Nullable WriteResponse findResult(WriteId id) {
    return results.findResult(id);
  }

  /** Whether an earlier attempt of this write may have left the history. */
  boolean isExpired(WriteId id) {
    return results.isExpired(id) || claims.isExpired(id);
  }

  /** If not, no write has overtaken or fenced this one. That holds for most writes. */
  boolean mayHaveLaterClaim(WriteId id) {
    return claims.mayHaveLaterClaim(id) || results.mayHaveOldClaims();
  }

  /** Whether a flat write is no retry, and is neither expired, overtaken nor fenced. */
  boolean isApplicable(FlatWrite write) {
    WriteId id = write.getId();
    if (results.hasResult(id) || isExpired(id)) {
      return false;
    }
    if (!mayHaveLaterClaim(id)) {
      return true;
    }
    for (int index = 0; index < write.getKeyHashCount(); index++) {
      if (isOvertaken(id, write.getKeyHash(index))) {
        return false;
      }
    }
    return !isFenced(id, write.getConditions(), listKeyHashes(write));
  }

  private static List<Long> listKeyHashes(FlatWrite write) {
    long[] hashes = new long[write.getKeyHashCount()];
    Arrays.setAll(hashes, write::getKeyHash);
    return LongArrayList.wrap(hashes);
  }

  /** Records a flat write that {@link #isApplicable}, and whose changes are all different puts. */
  void addAppliedWrite(FlatWrite write, WriteResponse response) {
    WriteId id = write.getId();
    long revision = response.getRevision();
    if (write.getLastAbandonedSequence() != 0) {
      fenceAbandonedWrites(
          id,
          write.getLastAbandonedSequence(),
          write.getConditions(),
          listKeyHashes(write),
          revision);
    }
    for (int index = 0; id.getOverlapsEarlierWrite() && index < write.getKeyHashCount(); index++) {
      claimKey(id, write.getKeyHash(index), revision, /* isBeforeFormatThree= */ false);
    }
    results.addResult(id, response, RootState.FORMAT_VERSION);
  }

  /** Whether a later write of the same client has changed the key. */
  boolean isOvertaken(WriteId id, long keyHash) {
    if (!mayHaveLaterClaim(id)) {
      return false;
    }
    long identity = hashPair(~id.getClientId(), keyHash);
    return results.hasLaterOldClaim(identity, id.getSequence())
        || claims.hasLaterClaim(identity, id.getSequence());
  }

  /** Returns false if the write {@link #isOvertaken}. */
  boolean claimKey(WriteId id, long keyHash, long revision, boolean isBeforeFormatThree) {
    if (isOvertaken(id, keyHash)) {
      return false;
    }
    if (id.getOverlapsEarlierWrite()) {
      long identity = hashPair(~id.getClientId(), keyHash);
      if (isBeforeFormatThree) {
        results.addOldClaim(identity, id.getSequence(), revision);
      } else {
        claims.addClaim(identity, id.getClientId(), id.getSequence(), revision);
      }
    }
    return true;
  }

  /** Whether {@link #fenceAbandonedWrites} of a later write covers this one. */
  boolean isFenced(WriteId id, List<Condition> conditions, List<Long> keyHashes) {
    if (!claims.mayHaveLaterClaim(id)) {
      return false;
    }
    for (long identity : listFences(id, conditions, keyHashes, CHANGE_FENCE, CONDITION_FENCE)) {
      if (claims.hasLaterClaim(identity, id.getSequence())) {
        return true;
      }
    }
    return false;
  }

  /**
   * Keeps the client's abandoned writes from testing a key that this write changes, and from
   * changing a key that it tests. {@link #claimKey} orders only two changes of a key.
   */
  void fenceAbandonedWrites(
      WriteId id,
      long lastAbandonedSequence,
      List<Condition> conditions,
      List<Long> keyHashes,
      long revision) {
    long sequence = Math.min(lastAbandonedSequence, id.getSequence() - 1);
    if (sequence <= 0) {
      return;
    }
    for (long identity : listFences(id, conditions, keyHashes, CONDITION_FENCE, CHANGE_FENCE)) {
      if (!claims.hasLaterClaim(identity, sequence)) {
        claims.addClaim(identity, id.getClientId(), sequence + 1, revision);
      }
    }
  }

  /** Returns the identity of one claim for each changed key and each condition. */
  private static long[] listFences(
      WriteId id,
      List<Condition> conditions,
      List<Long> keyHashes,
      long changedKeySalt,
      long testedKeySalt) {
    long clientId = id.getClientId();
    long[] identities = new long[keyHashes.size() + conditions.size()];
    int index = 0;
    for (long hash : keyHashes) {
      identities[index++] = hashPair(clientId ^ changedKeySalt, hash);
    }
    for (Condition condition : conditions) {
      identities[index++] =
          hashPair(clientId ^ testedKeySalt, KeyHash.of(KeyHash.EVIDENCE, condition.getKey()));
    }
    return identities;
  }

  /** Equals the first half of MurmurHash3's 128 bits for these 16 bytes, and allocates nothing. */
  static long hashPair(long first, long second) {
    long low = Long.rotateLeft(first * MURMUR_FIRST_FACTOR, 31) * MURMUR_SECOND_FACTOR;
    low = Long.rotateLeft(low, 27) * 5 + 0x52DCE729;
    long high = Long.rotateLeft(second * MURMUR_SECOND_FACTOR, 33) * MURMUR_FIRST_FACTOR;
    high = (Long.rotateLeft(high, 31) + low) * 5 + 0x38495AB5;
    high ^= 2 * Long.BYTES;
    low = (low ^ (2 * Long.BYTES)) + high;
    return HashCommon.murmurHash3(low) + HashCommon.murmurHash3(high + low);
  }

  long estimateHeapBytes() {
    return results.estimateHeapBytes() + claims.estimateHeapBytes();
  }

  /** Returns a copy that supports only {@link #writeTo}. */
  WriteHistory copyForSnapshot() {
    return new WriteHistory(results.copyForSnapshot(), claims.copyForSnapshot());
  }

  void writeTo(DataOutputStream output) throws IOException {
    output.writeLong(results.getEvictedThrough());
    output.writeInt(
        results.getSize()
            | BLOCKS_FLAG
            | (claims.isEmpty() ? 0 : CLAIMS_FLAG)
            | (results.lastWrites == null ? 0 : LAST_WRITES_FLAG));
    results.writeEntries(output);
    if (!claims.isEmpty()) {
      claims.writeTo(output);
    }
    if (results.lastWrites != null) {
      results.lastWrites.writeTo(output);
    }
  }

  static WriteHistory readFrom(DataInputStream input) throws IOException {
    WriteResults results = new WriteResults(input.readLong());
    int header = input.readInt();
    for (int count = header & COUNT_MASK; count > 0; count--) {
      results.readEntry(input, (header & BLOCKS_FLAG) != 0);
    }
    KeyClaims claims = (header & CLAIMS_FLAG) != 0 ? KeyClaims.readFrom(input) : new KeyClaims();
    results.lastWrites = (header & LAST_WRITES_FLAG) != 0 ? LastWrites.readFrom(input) : null;
    return new WriteHistory(results, claims);
  }

  /** Consumes the same bytes as {@link #readFrom}, and returns an empty history. */
  static WriteHistory skipEncoding(DataInputStream input) throws IOException {
    input.skipNBytes(Long.BYTES);
    int header = input.readInt();
    input.skipNBytes(
        (long) WriteResults.getEntryBytes((header & BLOCKS_FLAG) != 0) * (header & COUNT_MASK));
    if ((header & CLAIMS_FLAG) != 0) {
      KeyClaims.skipEncoding(input);
    }
    if ((header & LAST_WRITES_FLAG) != 0) {
      LastWrites.skipEncoding(input);
    }
    return new WriteHistory(0);
  }
}
