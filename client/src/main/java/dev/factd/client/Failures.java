package dev.factd.client;

import dev.factd.client.internal.Keys;
import dev.factd.client.internal.Statuses;
import dev.factd.protocol.ErrorCode;
import org.jspecify.annotations.Nullable;

/** Creates the exceptions of calls that changed nothing. */
final class Failures {
  private Failures() {}

  static FactdException createException(ErrorCode code, String message) {
    return switch (code) {
      case ERROR_CODE_INVALID_ARGUMENT,
          ERROR_CODE_NOT_FOUND,
          ERROR_CODE_FAILED_PRECONDITION,
          ERROR_CODE_ACCESS_DENIED,
          ERROR_CODE_RESYNCHRONIZATION_REQUIRED ->
          new PermanentException(code, message);
      default -> new RetryableException(code, message);
    };
  }

  static FactdException createClosed() {
    return FactdException.fromStatus(Statuses.CLOSED);
  }

  /** Returns why {@code key} is invalid, or null if it is valid. */
  static @Nullable PermanentException validateKey(String key) {
    String error = Keys.findError(key);
    return error == null
        ? null
        : new PermanentException(ErrorCode.ERROR_CODE_INVALID_ARGUMENT, error);
  }

  /** Returns the error of the first invalid key, or null if all are valid. */
  static @Nullable PermanentException validateKeys(Iterable<String> keys) {
    for (String key : keys) {
      PermanentException error = validateKey(key);
      if (error != null) {
        return error;
      }
    }
    return null;
  }

  /** Returns an error if {@code byteCount} exceeds the limit. An encoded size can overflow. */
  static @Nullable PermanentException validateSize(String subject, int byteCount, int maxBytes) {
    return byteCount >= 0 && byteCount <= maxBytes
        ? null
        : new PermanentException(
            ErrorCode.ERROR_CODE_INVALID_ARGUMENT,
            subject
                + " has "
                + Integer.toUnsignedString(byteCount)
                + " bytes; the limit is "
                + maxBytes);
  }
}
