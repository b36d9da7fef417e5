package dev.factd.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decodes version 1 of PostgreSQL's "Logical Replication Message Formats". */
final class PgOutput {
  sealed interface Message {}

  /** {@code position} identifies the transaction. */
  record Begin(Position position, int transactionId) implements Message {}

  /** {@code endLsn} is the position after the transaction. */
  record Commit(long endLsn) implements Message {}

  /** Precedes the first change of a relation, and the first one after each change of its schema. */
  record Relation(int oid, List<Column> columns) implements Message {}

  record Column(String name, int typeOid, boolean isInReplicaIdentity) {}

  /**
   * An insert has no {@code oldRow}, and a delete no {@code newRow}. An update has an {@code
   * oldRow} only if its replica identity is FULL, has changed or has a TOAST value. Fields outside
   * the identity are null there.
   */
  record RowChange(int oid, @Nullable Row oldRow, @Nullable Row newRow) implements Message {}

  record Truncate(Set<Integer> oids) implements Message {}

  /** The name of a type or of a replication origin, or a logical decoding message. */
  record Ignored() implements Message {}

  private PgOutput() {}

  /** {@code buffer} must have an array. */
  static Message decodeMessage(ByteBuffer buffer) {
    char type = (char) buffer.get();
    return switch (type) {
      case 'B' -> decodeBegin(buffer);
      // Flags and the LSN of the commit record come first.
      case 'C' -> new Commit(buffer.getLong(buffer.position() + Byte.BYTES + Long.BYTES));
      case 'R' -> decodeRelation(buffer);
      case 'I', 'U', 'D' -> decodeRowChange(buffer);
      case 'T' -> decodeTruncate(buffer);
      case 'Y', 'O', 'M' -> new Ignored();
      default -> throw new SourceException("pgoutput has sent the unknown message type " + type);
    };
  }

  private static Begin decodeBegin(ByteBuffer buffer) {
    long commitLsn = buffer.getLong();
    long commitMicros = buffer.getLong();
    int transactionId = buffer.getInt();
    String commitId = Integer.toUnsignedString(transactionId) + " " + commitMicros;
    return new Begin(new Position(commitLsn, commitId), transactionId);
  }

  private static Relation decodeRelation(ByteBuffer buffer) {
    int oid = buffer.getInt();
    readString(buffer); // The schema.
    readString(buffer); // The name.
    buffer.get(); // The kind of replica identity.
    List<Column> columns = new ArrayList<>();
    for (int count = buffer.getShort(); count > 0; count--) {
      boolean isInReplicaIdentity = (buffer.get() & 1) != 0;
      columns.add(new Column(readString(buffer), buffer.getInt(), isInReplicaIdentity));
      buffer.getInt(); // The type modifier.
    }
    return new Relation(oid, columns);
  }

  private static RowChange decodeRowChange(ByteBuffer buffer) {
    int oid = buffer.getInt();
    Row oldRow = null;
    Row newRow = null;
    while (buffer.hasRemaining()) {
      if (buffer.get() == 'N') {
        newRow = decodeRow(buffer);
      } else {
        oldRow = decodeRow(buffer);
      }
    }
    return new RowChange(oid, oldRow, newRow);
  }

  private static Row decodeRow(ByteBuffer buffer) {
    int fieldCount = buffer.getShort();
    Row row = new Row(fieldCount);
    for (int index = 0; index < fieldCount; index++) {
      char kind = (char) buffer.get();
      switch (kind) {
        case 'n' -> {}
        case 'u' -> row.markOmitted(index);
        case 't' -> row.setText(index, readText(buffer, buffer.getInt()));
        default -> throw new SourceException("pgoutput has sent the unknown field kind " + kind);
      }
    }
    return row;
  }

  private static Truncate decodeTruncate(ByteBuffer buffer) {
    int relationCount = buffer.getInt();
    buffer.get(); // CASCADE and RESTART IDENTITY. The list includes the effects of the first.
    Set<Integer> oids = new HashSet<>();
    for (int index = 0; index < relationCount; index++) {
      oids.add(buffer.getInt());
    }
    return new Truncate(oids);
  }

  private static String readString(ByteBuffer buffer) {
    int length = 0;
    while (buffer.get(buffer.position() + length) != 0) {
      length++;
    }
    String text = readText(buffer, length);
    buffer.get();
    return text;
  }

  private static String readText(ByteBuffer buffer, int length) {
    String text =
        new String(buffer.array(), buffer.arrayOffset() + buffer.position(), length, UTF_8);
    buffer.position(buffer.position() + length);
    return text;
  }
}
