package dev.factd.core.node;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import dev.factd.core.api.RequestException;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.root.RootRecord;
import dev.factd.core.root.SystemRecordIndex;
import dev.factd.core.table.KeyHash;
import dev.factd.protocol.GuardStatus;
import dev.factd.protocol.NodeStatus;
import dev.factd.protocol.SourceStatus;
import dev.factd.protocol.SystemKeys;
import org.jspecify.annotations.Nullable;

/** Describes the sources and guards in this node's evidence. Runs on the node loop. */
final class SourceStatuses {
  // Any writer can create these records, and a status must stay small.
  private static final int MAX_COUNT = 256;
  private static final int MAX_TEXT_LENGTH = 2000;

  private SourceStatuses() {}

  static void fillStatus(EvidenceTable table, NodeStatus.Builder status) {
    SystemRecordIndex index = table.getSystemRecords();
    try {
      for (String name : Iterables.limit(index.getSourceNames(), MAX_COUNT)) {
        status.addSources(
            SourceStatus.newBuilder()
                .setName(name)
                .setHasHeartbeat(findRow(table, SystemKeys.getSourceHeartbeatKey(name)) != null)
                .setLsn(readText(table, SystemKeys.getSourceLsnKey(name)))
                .setError(readText(table, SystemKeys.getSourceErrorKey(name))));
      }
      for (String prefix : Iterables.limit(index.getGuardedPrefixes(), MAX_COUNT)) {
        status.addGuards(
            GuardStatus.newBuilder()
                .setPrefix(prefix)
                .setReason(readText(table, SystemKeys.getGuardKey(prefix))));
      }
    } catch (RequestException _) {
      // The node is loading a snapshot of the evidence. The other nodes report them.
    }
  }

  private static String readText(EvidenceTable table, String key) {
    RootRecord row = findRow(table, key);
    return row == null ? "" : Ascii.truncate(row.value().toStringUtf8(), MAX_TEXT_LENGTH, "...");
  }

  private static @Nullable RootRecord findRow(EvidenceTable table, String key) {
    RootRecord row = table.getRecord(KeyHash.of(KeyHash.EVIDENCE, key));
    return row == null || row.isDeleted() ? null : row;
  }
}
