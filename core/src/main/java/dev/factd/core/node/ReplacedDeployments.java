package dev.factd.core.node;

import dev.factd.core.api.RequestException;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.root.FunctionHistory;
import dev.factd.core.root.RootRecord;
import dev.factd.core.table.KeyHash;
import dev.factd.core.wire.ProgressQuery;
import dev.factd.protocol.ErrorCode;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;

/**
 * Fails the wait for a function version that a later write has replaced. Its facts get commits of
 * the later version, and an operator who saw a success would stop that version's workers.
 */
final class ReplacedDeployments {
  private ReplacedDeployments() {}

  /** Throws FAILED_PRECONDITION. Any thread may call it. */
  static void checkNotReplaced(ProgressQuery query, EvidenceTable evidence) {
    long revision = query.getRevision();
    if (evidence.getNewestDefinitionRevision() <= revision) {
      return;
    }
    for (long hash : collectFunctionHashes(query, evidence)) {
      RootRecord row = evidence.getVersion(hash) > revision ? evidence.getRecord(hash) : null;
      if (row != null
          && (!query.getAreKeysUnknown() || FunctionHistory.mayHaveBeenSetAt(row, revision))) {
        throw new RequestException(
            ErrorCode.ERROR_CODE_FAILED_PRECONDITION,
            ("function '%s' was set to version %s at revision %s, which replaced its deployment at"
                    + " revision %s; keep the workers of the current version running")
                .formatted(
                    row.key().toStringUtf8(),
                    EvidenceTable.getFunctionVersion(row),
                    row.version(),
                    revision));
      }
    }
  }

  private static LongList collectFunctionHashes(ProgressQuery query, EvidenceTable evidence) {
    LongList hashes = new LongArrayList();
    if (query.getAreKeysUnknown()) {
      long cursor = 0;
      do {
        cursor = evidence.collectPage(KeyHash.FUNCTION, cursor, 1024, hashes);
      } while (cursor != 0);
    }
    for (int index = 0; index < query.getKeyHashesCount(); index++) {
      if (KeyHash.getKind(query.getKeyHashes(index)) == KeyHash.FUNCTION) {
        hashes.add(query.getKeyHashes(index));
      }
    }
    return hashes;
  }
}
