package dev.factd.simulation.model;

import dev.factd.protocol.InputKey;
import dev.factd.protocol.KeyKind;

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
