package dev.factd.client;

import dev.factd.protocol.ErrorCode;

/** A failed call. The subclass says whether anything changed and whether a retry can succeed. */
public abstract sealed class FactdException extends RuntimeException
    permits RetryableException, PermanentException, UnknownOutcomeException {
  private static final long serialVersionUID = 1;
  private final ErrorCode code;

  FactdException(ErrorCode code, String message) {
    super(message);
    this.code = code;
  }

  public ErrorCode getCode() {
    return code;
  }
}
