package dev.factd.core.repair.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import dev.factd.core.wire.InputStatus;
import dev.factd.core.wire.InputUpdateOrBuilder;
import it.unimi.dsi.fastutil.HashCommon;

/** Reduces what a reader inherits from an input to 64 bits, of which the lowest are the status. */
final class InputFingerprints {
  /** No status has this fingerprint. */
  static final long NONE = 0;

  static final long PENDING = InputStatus.INPUT_STATUS_PENDING_VALUE;

  private static final long STATUS_MASK = 7;

  private InputFingerprints() {}

  static long computeFingerprint(InputUpdateOrBuilder update) {
    if (update.getStatus() != InputStatus.INPUT_STATUS_FAILED
        && update.getStatus() != InputStatus.INPUT_STATUS_BLOCKED) {
      return update.getStatusValue();
    }
    HashFunction fingerprint = Hashing.farmHashFingerprint64();
    long hash = update.getUndefinedFactHash() + (update.getAreReadsIncomplete() ? 1 : 0);
    hash =
        HashCommon.murmurHash3(hash)
            + fingerprint.hashString(update.getFailureMessage(), UTF_8).asLong();
    hash =
        HashCommon.murmurHash3(hash)
            + fingerprint.hashBytes(update.getReads().toByteArray()).asLong();
    return (hash & ~STATUS_MASK) | update.getStatusValue();
  }

  static boolean isFailed(long fingerprint) {
    return (fingerprint & STATUS_MASK) == InputStatus.INPUT_STATUS_FAILED_VALUE;
  }
}
