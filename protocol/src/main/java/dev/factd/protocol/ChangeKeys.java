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
      case SET_HOLD_POLICY -> change.getSetHoldPolicy().getPrefix();
      case CHANGE_NOT_SET -> "";
    };
  }
}
