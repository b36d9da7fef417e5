package dev.factd.core.node;

import com.google.common.base.Ascii;
import dev.factd.core.api.RequestException;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.root.RootRecord;
import dev.factd.core.root.SystemRecordIndex;
import dev.factd.core.table.KeyHash;
import dev.factd.protocol.Change;
import dev.factd.protocol.ChangeKeys;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.SourceKeys;
import dev.factd.protocol.SystemKeys;
import dev.factd.protocol.WriteRequest;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the writes of other clients to the prefixes of a source. A write of the source has a
 * condition on its state record, and a source without that record owns nothing. Thread-safe.
 */
final class PrefixOwnership {
  private static final int MAX_QUOTED_LENGTH = 200;

  private PrefixOwnership() {}

  /** Throws FAILED_PRECONDITION. {@code changes} are those of {@code request}, or of its stage. */
  static void checkChanges(EvidenceTable table, WriteRequest request, List<Change> changes) {
    if (!table.getSystemRecords().hasOwner()) {
      return;
    }
    // Nearly all changes of a source's write have the same owner.
    String permittedSource = null;
    for (Change change : changes) {
      if (change.hasPut() || change.hasDeleteEvidence()) {
        for (Map.Entry<String, String> owner : listOwners(table, change)) {
          if (!owner.getValue().equals(permittedSource)) {
            checkOwner(table, request, change, owner);
            permittedSource = owner.getValue();
          }
        }
      }
    }
  }

  private static List<Map.Entry<String, String>> listOwners(EvidenceTable table, Change change) {
    SystemRecordIndex index = table.getSystemRecords();
    String key = ChangeKeys.getKey(change);
    if (!key.startsWith(SystemKeys.PREFIX)) {
      return index.listOwners(key);
    }
    if (key.startsWith(SourceKeys.OWNER_PREFIX)) {
      String prefix = key.substring(SourceKeys.OWNER_PREFIX.length());
      return index.listOverlappingOwners(prefix).stream()
          .filter(owner -> change.hasPut() || owner.getKey().equals(prefix))
          .toList();
    }
    // The guard of an unfinished reload hides partial data. An operator's own guard is not owned.
    RootRecord guard = key.startsWith(SystemKeys.GUARD_PREFIX) ? findRow(table, key) : null;
    return guard == null
        ? List.of()
        : index.listOwners(key.substring(SystemKeys.GUARD_PREFIX.length())).stream()
            .filter(owner -> guard.value().toStringUtf8().endsWith(" source " + owner.getValue()))
            .toList();
  }

  private static void checkOwner(
      EvidenceTable table, WriteRequest request, Change change, Map.Entry<String, String> owner) {
    String stateKey = SystemKeys.getSourceStateKey(owner.getValue());
    if (request.getConditionsList().stream().noneMatch(test -> test.getKey().equals(stateKey))
        && findRow(table, stateKey) != null) {
      throw new RequestException(
          ErrorCode.ERROR_CODE_FAILED_PRECONDITION,
          "cannot change '%s': source %s owns the prefix '%s', until factd source remove retires it"
              .formatted(
                  Ascii.truncate(ChangeKeys.getKey(change), MAX_QUOTED_LENGTH, "..."),
                  owner.getValue(),
                  Ascii.truncate(owner.getKey(), MAX_QUOTED_LENGTH, "...")));
    }
  }

  private static @Nullable RootRecord findRow(EvidenceTable table, String key) {
    RootRecord row = table.getRecord(KeyHash.of(KeyHash.EVIDENCE, key));
    return row == null || row.isDeleted() ? null : row;
  }
}
