package dev.factd.core.table;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import dev.factd.protocol.KeyKind;
import java.nio.charset.StandardCharsets;

/**
 * The 64-bit identity of a key in tables and closures. It is stored, so it must never change. The
 * low two bits hold the namespace, and the result is never 0.
 */
public final class KeyHash {
  public static final int EVIDENCE = KeyKind.KEY_KIND_EVIDENCE_VALUE;
  public static final int FACT = KeyKind.KEY_KIND_FACT_VALUE;
  public static final int FUNCTION = KeyKind.KEY_KIND_FUNCTION_VALUE;
  public static final int SEGMENT = 3;

  private static final HashFunction FINGERPRINT = Hashing.farmHashFingerprint64();

  private KeyHash() {}

  public static long of(int kind, byte[] bytes, int offset, int length) {
    long hash = (FINGERPRINT.hashBytes(bytes, offset, length).asLong() & ~3L) | kind;
    return hash == 0 ? 4 : hash;
  }

  public static long of(int kind, byte[] key) {
    return of(kind, key, 0, key.length);
  }

  public static long of(int kind, String key) {
    return of(kind, key.getBytes(StandardCharsets.UTF_8));
  }

  public static int getKind(long hash) {
    return (int) hash & 3;
  }

  /** Returns the high 32 bits, which determine the position in a {@link LongTable}. */
  public static int getTag(long hash) {
    return (int) (hash >>> 32);
  }
}
