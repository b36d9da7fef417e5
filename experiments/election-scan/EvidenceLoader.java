package dev.factd.core.root;

import com.google.protobuf.ByteString;

/** Writes an evidence table without a root log. */
public final class EvidenceLoader {
  private EvidenceLoader() {}

  /** Changes the keys in one revision, and returns it. */
  public static long changeKeys(EvidenceTable table, long... hashes) {
    long revision = table.getRevision() + 1;
    RootRecord record =
        new RootRecord(ByteString.EMPTY, revision, revision, false, ByteString.copyFromUtf8("2"));
    for (long hash : hashes) {
      table.put(hash, record);
    }
    table.setRevision(revision);
    return revision;
  }
}
