package dev.factd.core.repair.input;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.factd.core.fact.ClosureBuilder;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.FactStore;
import dev.factd.core.fact.InputRef;
import dev.factd.core.root.EvidenceTable;
import dev.factd.protocol.Input;
import org.jspecify.annotations.Nullable;

/**
 * An input as the leader read it. The leader, not the worker, is the authority on versions.
 *
 * @param valueVersion the version that last changed the value
 * @param fact null for an evidence record
 */
public record ResolvedInput(
    InputRef ref, long valueVersion, ByteString value, @Nullable FactRecord fact) {
  private static final int MAX_RETAINED_VALUE_BYTES = 1024;
  // This record, its InputRef and ByteString, and the headers of their arrays.
  private static final int OVERHEAD_BYTES = 176;
  private static final int FACT_OVERHEAD_BYTES = 112;

  public static ResolvedInput of(InputRef input, FactRecord fact) {
    return new ResolvedInput(
        input.withVersion(fact.getVersion(), false), fact.getValueVersion(), fact.getValue(), fact);
  }

  /** Drops a large value that has been sent or will not be, since a commit needs only versions. */
  public ResolvedInput withoutLargeValue() {
    return value.size() <= MAX_RETAINED_VALUE_BYTES
        ? this
        : new ResolvedInput(
            ref, valueVersion, ByteString.EMPTY, fact == null ? null : fact.withoutValue());
  }

  public void addTo(ClosureBuilder closure) {
    if (fact == null) {
      closure.addEvidence(ref);
    } else {
      fact.addClosureTo(closure);
    }
  }

  public boolean isCurrent(EvidenceTable evidence, FactStore store) {
    return fact == null
        ? evidence.getVersion(ref.getHash()) <= ref.getVersion()
        : store.isCurrent(fact);
  }

  public int getByteCount() {
    return ref.getKey().length + value.size() + 16;
  }

  public int getHeapBytes() {
    return OVERHEAD_BYTES
        + ref.getKey().length
        + (fact == null ? value.size() : FACT_OVERHEAD_BYTES + fact.getBytes().length);
  }

  public Input toMessage() {
    return Input.newBuilder()
        .setKindValue(ref.getKind())
        .setKeyBytes(UnsafeByteOperations.unsafeWrap(ref.getKey()))
        .setVersion(ref.getPublicVersion())
        .setValue(value)
        .build();
  }
}
