package dev.factd.protocol;

/** Finds the key that a change writes. */
public final class ChangeKeys {
  private ChangeKeys() {}

  /** Returns the key, the function name or the prefix of a hold policy. */
  public static String getKey(Change change) {
    return switch (change.getChangeCase()) {
      case PUT -> change.getPut().getKey();
      case DELETE_EVIDENCE -> change.getDeleteEvidence();
      case REDEFINE_FACT -> change.getRedefineFact().getKey();
      case INVALIDATE_FACT -> change.getInvalidateFact();
      case DELETE_FACT -> change.getDeleteFact();
      case SET_FUNCTION_VERSION -> change.getSetFunctionVersion().getFunction();
      case CHANGE_ROLLOUT -> change.getChangeRollout().getFunction();
      case SET_HOLD_POLICY -> change.getSetHoldPolicy().getPrefix();
      case CHANGE_NOT_SET -> "";
    };
  }

  /** Returns the namespace of the change's key. A hold policy's prefix is one of evidence keys. */
  public static KeyKind getKind(Change change) {
    return switch (change.getChangeCase()) {
      case PUT, DELETE_EVIDENCE, SET_HOLD_POLICY -> KeyKind.KEY_KIND_EVIDENCE;
      case REDEFINE_FACT, INVALIDATE_FACT, DELETE_FACT -> KeyKind.KEY_KIND_FACT;
      case SET_FUNCTION_VERSION, CHANGE_ROLLOUT, CHANGE_NOT_SET -> KeyKind.KEY_KIND_FUNCTION;
    };
  }
}
