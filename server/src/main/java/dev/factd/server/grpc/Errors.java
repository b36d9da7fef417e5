package dev.factd.server.grpc;

import dev.factd.core.api.RequestException;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.ErrorDetail;
import io.grpc.Status;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Maps the failures of handlers to the errors that clients see. */
public final class Errors {
  private static final Logger LOG = LoggerFactory.getLogger(Errors.class);

  /** A description travels in a header, percent-encoded, and clients accept 8 KiB of headers. */
  private static final int MAX_DESCRIPTION_LENGTH = 768;

  private Errors() {}

  /** Anything but a {@link RequestException} is a defect, which is logged and not disclosed. */
  public static ErrorDetail toDetail(Throwable failure) {
    if (failure instanceof CompletionException && failure.getCause() != null) {
      return toDetail(failure.getCause());
    }
    if (failure instanceof RequestException requestException) {
      return requestException.getDetail();
    }
    LOG.error("A request failed unexpectedly", failure);
    return ErrorDetail.newBuilder()
        .setCode(ErrorCode.ERROR_CODE_OUTCOME_UNKNOWN)
        .setMessage("internal error; see the node's log")
        .build();
  }

  /** Returns the status that {@code factd.proto} documents for a failure. */
  public static Status toStatus(Throwable failure) {
    ErrorDetail detail = toDetail(failure);
    Status status =
        switch (detail.getCode()) {
          case ERROR_CODE_INVALID_ARGUMENT -> Status.INVALID_ARGUMENT;
          case ERROR_CODE_NOT_FOUND -> Status.NOT_FOUND;
          case ERROR_CODE_FAILED_PRECONDITION -> Status.FAILED_PRECONDITION;
          case ERROR_CODE_RESYNCHRONIZATION_REQUIRED -> Status.OUT_OF_RANGE;
          case ERROR_CODE_REQUEST_EXPIRED -> Status.ABORTED;
          case ERROR_CODE_ACCESS_DENIED -> Status.PERMISSION_DENIED;
          case ERROR_CODE_UNAVAILABLE -> Status.UNAVAILABLE;
          case ERROR_CODE_OVERLOADED -> Status.RESOURCE_EXHAUSTED;
          case ERROR_CODE_OUTCOME_UNKNOWN, ERROR_CODE_UNSPECIFIED, UNRECOGNIZED -> Status.UNKNOWN;
        };
    String message = detail.getMessage();
    return status.withDescription(
        message.substring(0, Math.min(message.length(), MAX_DESCRIPTION_LENGTH)));
  }
}
