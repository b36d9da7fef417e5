package dev.factd.server.recovery;

import java.io.IOException;

/** A recovery flag must not apply. A supervisor must not repeat the start until it succeeds. */
public final class RecoveryRefusedException extends IOException {
  private static final long serialVersionUID = 1L;

  RecoveryRefusedException(String message) {
    super(message);
  }
}
