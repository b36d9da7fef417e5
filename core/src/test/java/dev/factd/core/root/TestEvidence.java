package dev.factd.core.root;

import com.google.protobuf.ByteString;

/** Writes to an evidence table for the tests of other packages. */
public final class TestEvidence {
  private TestEvidence() {}

  /** Applies one revision that changes the key {@code hash}. */
  public static void changeKey(EvidenceTable table, long hash) {
    long revision = table.getRevision() + 1;
    // Also a valid value of a function's row.
    ByteString value = ByteString.copyFromUtf8("2");
    table.put(hash, new RootRecord(ByteString.EMPTY, revision, revision, false, value));
    table.setRevision(revision);
  }

  public static void startEpoch(EvidenceTable table, long epoch) {
    table.setRecoveryEpoch(epoch);
  }

  public static void dropTombstones(EvidenceTable table, long revision) {
    table.dropTombstones(revision);
  }
}
