package dev.factd.core.root;

import dev.factd.core.table.KeyHash;
import dev.factd.protocol.Change;

/** Finds the key that a change writes. */
public final class Changes {
  private Changes() {}

  /** Returns the key, the function name or the prefix of a hold policy. */
  public static String getKey(Change change) {
    return switch (change.getChangeCase()) {
      case PUT -> change.getPut().getKey();
      case DELETE_EVIDENCE -> change.getDeleteEvidence();
      case REDEFINE_FACT -> change.getRedefineFact().getKey();
      case INVALIDATE_FACT -> change.getInvalidateFact();
      case DELETE_FACT -> change.getDeleteFact();
      case SET_FUNCTION_VERSION -> change.getSetFunctionVersion().getFunction();
      case SET_HOLD_POLICY -> change.getSetHoldPolicy().getPrefix();
      case CHANGE_NOT_SET -> "";
    };
  }

  static long getHash(Change change) {
    int kind =
        switch (change.getChangeCase()) {
          case PUT, DELETE_EVIDENCE -> KeyHash.EVIDENCE;
          case REDEFINE_FACT, INVALIDATE_FACT, DELETE_FACT -> KeyHash.FACT;
          case SET_FUNCTION_VERSION, SET_HOLD_POLICY, CHANGE_NOT_SET -> KeyHash.FUNCTION;
        };
    return KeyHash.of(kind, getKey(change));
  }
}
