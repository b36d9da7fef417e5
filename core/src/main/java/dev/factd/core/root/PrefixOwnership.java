package dev.factd.core.root;

import com.google.common.base.Ascii;
import dev.factd.core.api.RequestException;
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
 * condition on its state record, and a source without that record owns nothing.
 *
 * <p>The node that receives a write checks it first, and can name the owner. Its table may lag, so
 * the root state checks again when the write applies. Thread-safe.
 */
public final class PrefixOwnership {
  /** The feature level from which the root state refuses such a write. */
  static final int FEATURE_LEVEL = 1;

  private static final int MAX_QUOTED_LENGTH = 200;

  private PrefixOwnership() {}

  /** Throws FAILED_PRECONDITION. {@code changes} are those of {@code request}, or of its stage. */
  public static void checkChanges(EvidenceTable table, WriteRequest request, List<Change> changes) {
    if (!hasOtherOwner(table, request)) {
      return;
    }
    for (Change change : changes) {
      String key = ChangeKeys.getKey(change);
      Map.Entry<String, String> owner = findOtherOwner(table, request, key, change.getChangeCase());
      if (owner != null) {
        throw new RequestException(
            ErrorCode.ERROR_CODE_FAILED_PRECONDITION,
            "cannot change '%s': source %s owns the prefix '%s', until factd source remove retires it"
                .formatted(
                    Ascii.truncate(key, MAX_QUOTED_LENGTH, "..."),
                    owner.getValue(),
                    Ascii.truncate(owner.getKey(), MAX_QUOTED_LENGTH, "...")));
      }
    }
  }

  /** Whether {@link #checkChanges} would refuse one of the changes. */
  static boolean isRefused(
      EvidenceTable table, WriteRequest request, List<Change> staged, List<FlatChange> changes) {
    return hasOtherOwner(table, request)
        && (staged.stream()
                .anyMatch(
                    change ->
                        findOtherOwner(
                                table, request, ChangeKeys.getKey(change), change.getChangeCase())
                            != null)
            || changes.stream()
                .anyMatch(
                    change ->
                        findOtherOwner(table, request, change.key().toStringUtf8(), change.kind())
                            != null));
  }

  private static boolean hasOtherOwner(EvidenceTable table, WriteRequest request) {
    SystemRecordIndex index = table.getSystemRecords();
    return index.hasOwner()
        && (request.getConditionsCount() == 0
            || !index.getOwnerNames().stream().allMatch(source -> isWriteOf(request, source)));
  }

  private static boolean isWriteOf(WriteRequest request, String source) {
    String stateKey = SystemKeys.getSourceStateKey(source);
    return request.getConditionsList().stream().anyMatch(test -> test.getKey().equals(stateKey));
  }

  /** Returns the prefix and the source that forbid the change, or null. */
  private static Map.@Nullable Entry<String, String> findOtherOwner(
      EvidenceTable table, WriteRequest request, String key, Change.ChangeCase kind) {
    boolean isPut = kind == Change.ChangeCase.PUT;
    if (isPut || kind == Change.ChangeCase.DELETE_EVIDENCE) {
      for (Map.Entry<String, String> owner : listOwners(table, key, isPut)) {
        if (!isWriteOf(request, owner.getValue())
            && findRow(table, SystemKeys.getSourceStateKey(owner.getValue())) != null) {
          return owner;
        }
      }
    }
    return null;
  }

  private static List<Map.Entry<String, String>> listOwners(
      EvidenceTable table, String key, boolean isPut) {
    SystemRecordIndex index = table.getSystemRecords();
    if (!key.startsWith(SystemKeys.PREFIX)) {
      return index.listOwners(key);
    }
    if (key.startsWith(SourceKeys.OWNER_PREFIX)) {
      String prefix = key.substring(SourceKeys.OWNER_PREFIX.length());
      return index.listOverlappingOwners(prefix).stream()
          .filter(owner -> isPut || owner.getKey().equals(prefix))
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

  private static @Nullable RootRecord findRow(EvidenceTable table, String key) {
    RootRecord row = table.getRecord(KeyHash.of(KeyHash.EVIDENCE, key));
    return row == null || row.isDeleted() ? null : row;
  }
}
