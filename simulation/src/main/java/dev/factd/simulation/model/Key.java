package dev.factd.simulation.model;

import dev.factd.protocol.Change;
import dev.factd.protocol.InputKey;
import dev.factd.protocol.KeyKind;
import org.jspecify.annotations.Nullable;

/** A key with its namespace. Its hash differs between JVMs, so iterate only over linked maps. */
public record Key(KeyKind kind, String name) {
  public static Key ofEvidence(String name) {
    return new Key(KeyKind.KEY_KIND_EVIDENCE, name);
  }

  public static Key ofFact(String name) {
    return new Key(KeyKind.KEY_KIND_FACT, name);
  }

  public static Key ofFunction(String name) {
    return new Key(KeyKind.KEY_KIND_FUNCTION, name);
  }

  public static Key of(InputKey key) {
    return new Key(key.getKind(), key.getKey());
  }

  public static @Nullable Key ofChange(Change change) {
    return switch (change.getChangeCase()) {
      case PUT -> ofEvidence(change.getPut().getKey());
      case DELETE_EVIDENCE -> ofEvidence(change.getDeleteEvidence());
      case REDEFINE_FACT -> ofFact(change.getRedefineFact().getKey());
      case INVALIDATE_FACT -> ofFact(change.getInvalidateFact());
      case DELETE_FACT -> ofFact(change.getDeleteFact());
      case SET_FUNCTION_VERSION -> ofFunction(change.getSetFunctionVersion().getFunction());
      default -> null;
    };
  }

  public boolean isEvidence() {
    return kind == KeyKind.KEY_KIND_EVIDENCE;
  }

  public InputKey toInputKey() {
    return InputKey.newBuilder().setKind(kind).setKey(name).build();
  }

  @Override
  public String toString() {
    return name;
  }
}
