package dev.factd.simulation.model;

import dev.factd.core.table.FunctionBuckets;
import dev.factd.core.table.KeyHash;
import dev.factd.protocol.Change;
import dev.factd.protocol.InputKey;
import dev.factd.protocol.KeyKind;
import org.jspecify.annotations.Nullable;

/** A key with its namespace. Its hash differs between JVMs, so iterate only over linked maps. */
public record Key(KeyKind kind, String name, int bucket) {
  public Key(KeyKind kind, String name) {
    this(kind, name, FunctionBuckets.ALL_BUCKETS);
  }

  public static Key ofEvidence(String name) {
    return new Key(KeyKind.KEY_KIND_EVIDENCE, name);
  }

  public static Key ofFact(String name) {
    return new Key(KeyKind.KEY_KIND_FACT, name);
  }

  public static Key ofFunction(String name) {
    return new Key(KeyKind.KEY_KIND_FUNCTION, name);
  }

  /** Returns the part of a function that computes the fact {@code factKey}. */
  public static Key ofBucket(String function, String factKey) {
    int bucket = FunctionBuckets.getBucket(KeyHash.of(KeyHash.FACT, factKey));
    return new Key(KeyKind.KEY_KIND_FUNCTION, function, bucket);
  }

  public Key withoutBucket() {
    return new Key(kind, name);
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
      case CHANGE_ROLLOUT -> ofFunction(change.getChangeRollout().getFunction());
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
