package dev.factd.client;

import dev.factd.protocol.ErrorCode;

/** The cluster was unavailable or overloaded. Nothing was changed, and a later call may succeed. */
public final class RetryableException extends FactdException {
  private static final long serialVersionUID = 1;

  public RetryableException(ErrorCode code, String message) {
    super(code, message);
  }
}
