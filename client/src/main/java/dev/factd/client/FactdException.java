package dev.factd.client;

import dev.factd.client.internal.Statuses;
import dev.factd.protocol.ErrorCode;
import io.grpc.Status;
import java.util.Objects;

/** A failed call. The subclass says whether anything changed and whether a retry can succeed. */
public abstract sealed class FactdException extends RuntimeException
    permits RetryableException, PermanentException, UnknownOutcomeException {
  private static final long serialVersionUID = 1;
  private final ErrorCode code;

  FactdException(ErrorCode code, String message) {
    // An overloaded client refuses calls faster than it could record their stack traces.
    super(message, null, true, code != ErrorCode.ERROR_CODE_OVERLOADED);
    this.code = code;
  }

  public ErrorCode getCode() {
    return code;
  }

  /** Returns the exception for a gRPC call that failed with {@code status} and changed nothing. */
  public static FactdException fromStatus(Status status) {
    ErrorCode code =
        switch (status.getCode()) {
          case INVALID_ARGUMENT -> ErrorCode.ERROR_CODE_INVALID_ARGUMENT;
          case NOT_FOUND -> ErrorCode.ERROR_CODE_NOT_FOUND;
          case OUT_OF_RANGE -> ErrorCode.ERROR_CODE_RESYNCHRONIZATION_REQUIRED;
          case UNAUTHENTICATED, PERMISSION_DENIED -> ErrorCode.ERROR_CODE_ACCESS_DENIED;
          case ABORTED -> ErrorCode.ERROR_CODE_REQUEST_EXPIRED;
          case RESOURCE_EXHAUSTED -> ErrorCode.ERROR_CODE_OVERLOADED;
          default ->
              Statuses.isPermanent(status)
                  ? ErrorCode.ERROR_CODE_FAILED_PRECONDITION
                  : ErrorCode.ERROR_CODE_UNAVAILABLE;
        };
    return Failures.createException(
        code, Objects.requireNonNullElse(status.getDescription(), status.getCode().name()));
  }
}
