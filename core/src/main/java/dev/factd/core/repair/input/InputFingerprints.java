package dev.factd.core.repair.input;

import com.google.common.hash.Hashing;
import dev.factd.core.wire.InputStatus;
import dev.factd.core.wire.InputUpdateOrBuilder;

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
    long hash =
        Hashing.murmur3_128()
            .newHasher()
            .putUnencodedChars(update.getFailureMessage())
            .putLong(update.getUndefinedFactHash())
            .putBoolean(update.getAreReadsIncomplete())
            .putBytes(update.getReads().asReadOnlyByteBuffer())
            .hash()
            .asLong();
    return (hash & ~STATUS_MASK) | update.getStatusValue();
  }

  static boolean isFailed(long fingerprint) {
    return (fingerprint & STATUS_MASK) == InputStatus.INPUT_STATUS_FAILED_VALUE;
  }
}
