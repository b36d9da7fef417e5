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
    int kind =
        switch (change.getChangeCase()) {
          case PUT, DELETE_EVIDENCE -> KeyHash.EVIDENCE;
          case REDEFINE_FACT, INVALIDATE_FACT, DELETE_FACT -> KeyHash.FACT;
          case SET_FUNCTION_VERSION, CHANGE_NOT_SET -> KeyHash.FUNCTION;
          case SET_HOLD_POLICY -> HOLD_POLICY;
        };
    return KeyHash.of(kind, ChangeKeys.getKey(change));
  }
}
