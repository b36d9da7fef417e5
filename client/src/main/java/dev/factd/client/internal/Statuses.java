package dev.factd.client.internal;

import com.google.common.base.Throwables;
import io.grpc.Status;

/** Classifies and describes gRPC statuses. */
public final class Statuses {
  public static final Status CLOSED =
      Status.FAILED_PRECONDITION.withDescription("the client is closed");

  private Statuses() {}

  /** Returns whether the same call would be rejected again. */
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

  /** Returns a status whose description also has {@code address}, the code and the root cause. */
  public static Status addContext(String address, Status status) {
    Throwable cause = status.getCause();
    return Status.fromCode(status.getCode())
        .withDescription(
            address
                + ": "
                + status.getCode()
                + (status.getDescription() == null ? "" : ": " + status.getDescription())
                + (cause == null ? "" : " (" + Throwables.getRootCause(cause).getMessage() + ")"));
  }
}
