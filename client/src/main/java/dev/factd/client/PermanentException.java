package dev.factd.client;

import dev.factd.protocol.ErrorCode;

/** The request was rejected. Nothing was changed, and the same request would be rejected again. */
public final class PermanentException extends FactdException {
  private static final long serialVersionUID = 1;

  public PermanentException(ErrorCode code, String message) {
    super(code, message);
  }
}
