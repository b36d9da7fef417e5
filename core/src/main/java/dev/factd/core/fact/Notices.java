package dev.factd.core.fact;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.factd.core.table.ByteWriter;
import dev.factd.core.table.ProtoFields;
import dev.factd.protocol.Notice;
import dev.factd.protocol.VersionedKey;

/** Encodes the {@link Notice} messages of a fact. */
public final class Notices {
  private Notices() {}

  /** Returns the notice of the last commit of {@code record}. */
  public static Notice describeCommit(RecordView record, boolean includesValue) {
    ByteWriter writer = new ByteWriter();
    writeCommit(record, includesValue, writer);
    try {
      return Notice.parser().parseFrom(writer.getArray(), 0, writer.getLength());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("undecodable notice of fact " + record.getKeyText(), e);
    }
  }

  /** Appends the fields of the notice of the last commit of {@code record}. */
  public static void writeCommit(RecordView record, boolean includesValue, ByteWriter writer) {
    long version = record.getCommitVersion();
    writeHeader(record, version, record.getValidatedRevision(), writer);
    ProtoFields.writeBoolean(
        writer, Notice.IS_UNCHANGED_FIELD_NUMBER, record.getValueVersion() != version);
    if (includesValue) {
      writeValueAndInputs(record, writer);
    }
    ProtoFields.writeVarint(
        writer, Notice.COMMIT_TIME_MS_FIELD_NUMBER, record.getCommitTimeMillis());
    ProtoFields.writeVarint(
        writer, Notice.FUNCTION_VERSION_FIELD_NUMBER, record.getFunctionVersion());
  }

  /** Appends the fields that every notice starts with. */
  public static void writeHeader(
      RecordView record, long version, long revision, ByteWriter writer) {
    record.writeKeyField(writer, Notice.KEY_FIELD_NUMBER);
    ProtoFields.writeVarint(writer, Notice.VERSION_FIELD_NUMBER, version);
    ProtoFields.writeVarint(writer, Notice.REVISION_FIELD_NUMBER, revision);
  }

  private static void writeValueAndInputs(RecordView record, ByteWriter writer) {
    record.writeValueField(writer, Notice.VALUE_FIELD_NUMBER);
    for (InputCursor input = record.readInputs(); input.advance(); ) {
      int start = ProtoFields.beginField(writer, Notice.INPUTS_FIELD_NUMBER);
      ProtoFields.writeVarint(writer, VersionedKey.KIND_FIELD_NUMBER, input.getKind());
      ProtoFields.writeBytes(
          writer, VersionedKey.KEY_FIELD_NUMBER, input.getKeyArray(), 0, input.getKeyLength());
      ProtoFields.writeVarint(writer, VersionedKey.VERSION_FIELD_NUMBER, input.getPublicVersion());
      writer.endBytes(start);
    }
  }
}
