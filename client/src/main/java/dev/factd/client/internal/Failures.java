package dev.factd.client.internal;

import com.google.common.base.Throwables;
import com.google.common.base.Utf8;
import dev.factd.client.FactdException;
import dev.factd.client.PermanentException;
import dev.factd.client.RetryableException;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.Limits;
import io.grpc.Status;
import org.jspecify.annotations.Nullable;

/** Converts the protocol's errors to exceptions. */
public final class Failures {
  private Failures() {}

  public static boolean isPermanent(Status status) {
    return switch (status.getCode()) {
      case INVALID_ARGUMENT,
          NOT_FOUND,
          FAILED_PRECONDITION,
          OUT_OF_RANGE,
          UNAUTHENTICATED,
          PERMISSION_DENIED,
          UNIMPLEMENTED ->
          true;
      default -> false;
    };
  }

  public static boolean isPermanent(ErrorCode code) {
    return code == ErrorCode.ERROR_CODE_INVALID_ARGUMENT
        || code == ErrorCode.ERROR_CODE_NOT_FOUND
        || code == ErrorCode.ERROR_CODE_FAILED_PRECONDITION
        || code == ErrorCode.ERROR_CODE_ACCESS_DENIED
        || code == ErrorCode.ERROR_CODE_RESYNCHRONIZATION_REQUIRED;
  }

  /** Returns the exception for a call that changed nothing. */
  public static FactdException createException(ErrorCode code, String message) {
    return isPermanent(code)
        ? new PermanentException(code, message)
        : new RetryableException(code, message);
  }

  /** Returns the exception for a call to {@code address} that changed nothing. */
  public static FactdException createException(String address, Status status) {
    ErrorCode code =
        switch (status.getCode()) {
          case INVALID_ARGUMENT -> ErrorCode.ERROR_CODE_INVALID_ARGUMENT;
          case NOT_FOUND -> ErrorCode.ERROR_CODE_NOT_FOUND;
          case OUT_OF_RANGE -> ErrorCode.ERROR_CODE_RESYNCHRONIZATION_REQUIRED;
          case UNAUTHENTICATED, PERMISSION_DENIED -> ErrorCode.ERROR_CODE_ACCESS_DENIED;
          case ABORTED -> ErrorCode.ERROR_CODE_REQUEST_EXPIRED;
          case RESOURCE_EXHAUSTED -> ErrorCode.ERROR_CODE_OVERLOADED;
          default ->
              isPermanent(status)
                  ? ErrorCode.ERROR_CODE_FAILED_PRECONDITION
                  : ErrorCode.ERROR_CODE_UNAVAILABLE;
        };
    return createException(code, describeStatus(address, status));
  }

  public static String describeStatus(String address, Status status) {
    Throwable cause = status.getCause();
    return address
        + ": "
        + status.getCode()
        + (status.getDescription() == null ? "" : ": " + status.getDescription())
        + (cause == null ? "" : " (" + Throwables.getRootCause(cause).getMessage() + ")");
  }

  public static PermanentException createInvalidArgument(String message) {
    return new PermanentException(ErrorCode.ERROR_CODE_INVALID_ARGUMENT, message);
  }

  public static PermanentException createClosed() {
    return new PermanentException(ErrorCode.ERROR_CODE_FAILED_PRECONDITION, "the client is closed");
  }

  public static RetryableException createQueueFull(int maxPendingCount) {
    return new RetryableException(
        ErrorCode.ERROR_CODE_OVERLOADED,
        "unfinished calls exceed maxPendingCount " + maxPendingCount);
  }

  /** Returns why {@code key} is invalid, or null if it is valid. */
  public static @Nullable PermanentException validateKey(String key) {
    int byteCount;
    try {
      byteCount = Utf8.encodedLength(key);
    } catch (IllegalArgumentException e) {
      // Protocol Buffers would encode the surrogate as '?', which names another key.
      return createInvalidArgument("key is not valid Unicode: " + e.getMessage());
    }
    return byteCount > 0 && byteCount <= Limits.MAX_KEY_BYTES
        ? null
        : createInvalidArgument(
            "key must have 1 to " + Limits.MAX_KEY_BYTES + " bytes, got " + byteCount);
  }
}
