package dev.factd.source;

import com.google.protobuf.ByteString;
import dev.factd.client.FactdClient;
import dev.factd.protocol.Change;
import dev.factd.protocol.EvidenceRecord;
import dev.factd.protocol.Put;
import dev.factd.protocol.SourceKeys;
import dev.factd.protocol.SystemKeys;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Sets and lifts the guards of a {@link PrefixReload}. A prefix has one guard record, so that of
 * another client is saved in a record of the source, and put back at the end.
 */
final class ReloadGuards {
  // The nodes recognize a source's guard by the end of its value.
  private static final Pattern SOURCE_GUARD_PATTERN =
      Pattern.compile("a (snapshot of|TRUNCATE in) source \\w+");

  private final FactdClient client;
  private final String source;
  private final ByteString guardValue;

  private ReloadGuards(FactdClient client, String source, String description) {
    this.client = client;
    this.source = source;
    this.guardValue = ByteString.copyFromUtf8(description + " source " + source);
  }

  static ReloadGuards createForSnapshot(FactdClient client, String source) {
    return new ReloadGuards(client, source, "a snapshot of");
  }

  static ReloadGuards createForTruncate(FactdClient client, String source) {
    return new ReloadGuards(client, source, "a TRUNCATE in");
  }

  void setGuard(ChangeSet changes, String prefix) {
    EvidenceRecord guard = client.get(SystemKeys.getGuardKey(prefix));
    changes.requireVersion(SystemKeys.getGuardKey(prefix), guard.getVersion());
    if (!isSourceGuard(guard)) {
      copyRecord(changes, guard, SourceKeys.getSavedGuardKey(source, prefix));
    }
    changes.setValue(SystemKeys.getGuardKey(prefix), guardValue);
  }

  void liftGuard(ChangeSet changes, String prefix) {
    String guardKey = SystemKeys.getGuardKey(prefix);
    String savedKey = SourceKeys.getSavedGuardKey(source, prefix);
    List<EvidenceRecord> records = client.getAll(List.of(guardKey, savedKey)).getRecordsList();
    // A node of release 0.6.0 lets other clients replace the source's guard.
    changes.requireVersion(guardKey, records.getFirst().getVersion());
    if (isSourceGuard(records.getFirst())) {
      copyRecord(changes, records.getLast(), guardKey);
    }
    changes.setValue(savedKey, null);
  }

  private static boolean isSourceGuard(EvidenceRecord guard) {
    return SOURCE_GUARD_PATTERN.matcher(guard.getValue().toStringUtf8()).matches();
  }

  /** Copies an absence and a time to live too. */
  private static void copyRecord(ChangeSet changes, EvidenceRecord record, String targetKey) {
    if (record.getVersion() == 0) {
      changes.setValue(targetKey, null);
      return;
    }
    Put.Builder put = Put.newBuilder().setKey(targetKey).setValue(record.getValue());
    if (record.hasTtlRemainingMs()) {
      put.setTtlMs(record.getTtlRemainingMs());
    }
    changes.addChange(targetKey, Change.newBuilder().setPut(put).build());
  }
}
