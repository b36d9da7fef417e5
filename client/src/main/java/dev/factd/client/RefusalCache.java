package dev.factd.client;

import dev.factd.protocol.ErrorCode;
import org.jspecify.annotations.Nullable;

/** Reuses the exception of a node's last refusal: it refuses many calls for the same reason. */
final class RefusalCache {
  private final String address;
  private String lastMessage = "";
  private @Nullable FactdException lastException;

  RefusalCache(String address) {
    this.address = address;
  }

  FactdException getException(ErrorCode code, String message) {
    if (lastException == null || lastException.getCode() != code || !message.equals(lastMessage)) {
      lastMessage = message;
      lastException = Failures.createException(code, address + ": " + message);
    }
    return lastException;
  }
}
