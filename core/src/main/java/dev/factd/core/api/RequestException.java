package dev.factd.core.api;

import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.ErrorDetail;

/** A request was refused, or its outcome is unknown. The node itself is healthy. */
public final class RequestException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ErrorDetail detail;

  public RequestException(ErrorCode code, String message) {
    this(ErrorDetail.newBuilder().setCode(code).setMessage(message).build());
  }

  public RequestException(ErrorDetail detail) {
    super(detail.getMessage(), null, false, false);
    this.detail = detail;
  }

  public ErrorDetail getDetail() {
    return detail;
  }
}
