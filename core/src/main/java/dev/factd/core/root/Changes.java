package dev.factd.core.root;

import dev.factd.core.table.KeyHash;
import dev.factd.protocol.Change;
import dev.factd.protocol.ChangeKeys;

/** Hashes the key that a change writes. */
final class Changes {
  // Hold policies have no rows, so they take the namespace that the evidence table lacks.
  static final int HOLD_POLICY = KeyHash.SEGMENT;

  private Changes() {}

  static long getFormatOneHash(Change change) {
    return change.hasSetHoldPolicy()
        ? KeyHash.of(KeyHash.FUNCTION, ChangeKeys.getKey(change))
        : getHash(change);
  }

  static long getHash(Change change) {
    int kind = change.hasSetHoldPolicy() ? HOLD_POLICY : ChangeKeys.getKind(change).getNumber();
    return KeyHash.of(kind, ChangeKeys.getKey(change));
  }
}
