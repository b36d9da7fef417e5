package dev.factd.client.internal;

import com.google.common.base.Utf8;
import dev.factd.protocol.Limits;
import org.jspecify.annotations.Nullable;

/** Validates keys before they are encoded. */
public final class Keys {
  private Keys() {}

  /** Returns why {@code key} is invalid, or null if it is valid. */
  public static @Nullable String findError(String key) {
    int byteCount;
    try {
      byteCount = Utf8.encodedLength(key);
    } catch (IllegalArgumentException e) {
      // Protocol Buffers would encode the surrogate as '?', which names another key.
      return "key is not valid Unicode: " + e.getMessage();
    }
    return byteCount > 0 && byteCount <= Limits.MAX_KEY_BYTES
        ? null
        : "key must have 1 to " + Limits.MAX_KEY_BYTES + " bytes, got " + byteCount;
  }
}
