package dev.factd.core.root;

import com.google.protobuf.ByteString;
import dev.factd.core.table.ByteReader;
import dev.factd.core.table.ByteWriter;
import dev.factd.core.table.KeyHash;

/**
 * A row of the evidence table.
 *
 * @param version the revision that last wrote the key
 * @param valueVersion the revision that last changed {@code value} or {@code isDeleted}; 0 for a
 *     fact that was only invalidated
 * @param value an evidence value, a fact's encoded Definition, or a function's version as text
 */
public record RootRecord(
    ByteString key, long version, long valueVersion, boolean isDeleted, ByteString value) {

  static RootRecord decode(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes, 0);
    return new RootRecord(
        reader.readSlice(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readVarint() != 0,
        reader.readSlice());
  }

  byte[] encode(ByteWriter writer) {
    return writer
        .writeBytes(key)
        .writeVarint(version)
        .writeVarint(valueVersion)
        .writeVarint(isDeleted ? 1 : 0)
        .writeBytes(value)
        .takeBytes();
  }

  /** Whether the row is dropped after a sweep. A fact's shard keeps what its row said. */
  boolean isTombstone(long hash) {
    return isDeleted || KeyHash.getKind(hash) == KeyHash.FACT;
  }
}
