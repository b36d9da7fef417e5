package dev.factd.client.internal;

import com.google.common.base.Utf8;
import dev.factd.protocol.Limits;
import org.jspecify.annotations.Nullable;

/** Validates keys before they are encoded. */
public final class Keys {
  private Keys() {}

  /** Returns why Protocol Buffers would encode {@code text} as another one, or null. */
  public static @Nullable String findUnicodeError(String subject, String text) {
    try {
      var unused = Utf8.encodedLength(text);
      return null;
    } catch (IllegalArgumentException e) {
      // It encodes an unpaired surrogate as '?'.
      return subject + " is not valid Unicode: " + e.getMessage();
    }
  }

  /** Returns why {@code key} is invalid, or null if it is valid. */
  public static @Nullable String findError(String key) {
    int byteCount;
    try {
      byteCount = Utf8.encodedLength(key);
    } catch (IllegalArgumentException e) {
      return findUnicodeError("key", key);
    }
    return byteCount > 0 && byteCount <= Limits.MAX_KEY_BYTES
        ? null
        : "key must have 1 to " + Limits.MAX_KEY_BYTES + " bytes, got " + byteCount;
  }
}
