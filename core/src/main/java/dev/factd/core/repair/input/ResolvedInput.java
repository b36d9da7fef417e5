package dev.factd.core.repair.input;

import com.google.protobuf.ByteString;
import dev.factd.core.fact.ClosureBuilder;
import dev.factd.core.fact.InputCursor;
import dev.factd.core.fact.InputList;
import dev.factd.core.fact.RecordView;
import dev.factd.core.table.ByteWriter;
import dev.factd.core.table.ProtoFields;
import dev.factd.protocol.Input;
import org.jspecify.annotations.Nullable;

/**
 * The input that an {@link InputResolver} has read last. Its next read reuses this instance. The
 * leader, not the worker, is the authority on versions.
 */
public final class ResolvedInput {
  // The tags and lengths of a message, and its version.
  private static final int OVERHEAD_BYTES = 16;

  private InputCursor key = new InputCursor();
  private long version;
  private long valueVersion;
  private boolean isAbsent;
  private ByteString evidenceValue = ByteString.EMPTY;
  private @Nullable RecordView fact;
  private @Nullable SourceAbsence absence;

  ResolvedInput setEvidence(
      InputCursor input, long rowVersion, long rowValueVersion, @Nullable ByteString value) {
    key = input;
    version = rowVersion;
    valueVersion = rowValueVersion;
    isAbsent = value == null;
    evidenceValue = value == null ? ByteString.EMPTY : value;
    fact = null;
    absence = null;
    return this;
  }

  /** Call after {@link #setEvidence}, with null unless a source owns the absent key. */
  ResolvedInput setAbsence(@Nullable SourceAbsence sourceAbsence) {
    absence = sourceAbsence;
    return this;
  }

  ResolvedInput setFact(InputCursor input, RecordView commit) {
    setEvidence(input, commit.getVersion(), commit.getValueVersion(), ByteString.EMPTY);
    fact = commit;
    return this;
  }

  /** Whether the value has changed since {@code readVersion}. */
  public boolean hasValueChangedSince(long readVersion) {
    return valueVersion > readVersion;
  }

  public void addTo(ClosureBuilder closure) {
    if (absence != null) {
      closure.addClosure(absence.closure());
    } else if (fact == null) {
      closure.addEvidence(key.toRef().withVersion(version, isAbsent));
    } else {
      fact.addClosureTo(closure);
    }
  }

  public void addTo(InputList inputs) {
    if (absence != null) {
      inputs.addAbsentKey(key, version, absence.closure(), absence.newestRevision());
    } else if (fact == null) {
      inputs.addKey(key, version, isAbsent);
    } else {
      inputs.addCommit(key, fact);
    }
  }

  /** Returns about the size of the input's message. */
  public int getByteCount() {
    return key.getKeyLength()
        + (fact == null ? evidenceValue.size() : fact.getValueLength())
        + OVERHEAD_BYTES;
  }

  /** Appends the input as an {@link Input} field of another message. */
  public void writeMessage(ByteWriter writer, int fieldNumber) {
    int start = ProtoFields.beginField(writer, fieldNumber);
    ProtoFields.writeVarint(writer, Input.KIND_FIELD_NUMBER, key.getKind());
    ProtoFields.writeBytes(
        writer, Input.KEY_FIELD_NUMBER, key.getKeyArray(), 0, key.getKeyLength());
    ProtoFields.writeVarint(writer, Input.VERSION_FIELD_NUMBER, isAbsent ? 0 : version);
    if (fact == null) {
      ProtoFields.writeBytes(writer, Input.VALUE_FIELD_NUMBER, evidenceValue);
    } else {
      fact.writeValueField(writer, Input.VALUE_FIELD_NUMBER);
    }
    writer.endBytes(start);
  }
}
