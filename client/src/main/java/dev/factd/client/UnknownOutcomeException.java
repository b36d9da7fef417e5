package dev.factd.client;

import dev.factd.protocol.ErrorCode;

/** The change may have been applied, may be applied later, or may never be applied. */
public final class UnknownOutcomeException extends FactdException {
  private static final long serialVersionUID = 1;

  public UnknownOutcomeException(String message) {
    super(ErrorCode.ERROR_CODE_OUTCOME_UNKNOWN, message);
  }
}
