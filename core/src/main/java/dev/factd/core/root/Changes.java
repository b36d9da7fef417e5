package dev.factd.core.root;

import dev.factd.core.table.KeyHash;
import dev.factd.protocol.Change;
import dev.factd.protocol.ChangeKeys;

/** Hashes the key that a change writes. */
final class Changes {
  private Changes() {}

  static long getHash(Change change) {
    int kind =
        switch (change.getChangeCase()) {
          case PUT, DELETE_EVIDENCE -> KeyHash.EVIDENCE;
          case REDEFINE_FACT, INVALIDATE_FACT, DELETE_FACT -> KeyHash.FACT;
          case SET_FUNCTION_VERSION, SET_HOLD_POLICY, CHANGE_NOT_SET -> KeyHash.FUNCTION;
        };
    return KeyHash.of(kind, ChangeKeys.getKey(change));
  }
}
