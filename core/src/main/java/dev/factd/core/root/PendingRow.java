package dev.factd.core.root;

import com.google.protobuf.ByteString;
import dev.factd.core.table.KeyHash;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * One key while a root entry applies. Other threads read the table at any moment, and must never
 * see two values of a key with one version, so only the last {@link #row} reaches it.
 */
final class PendingRow {
  /** An entry can name 262,144 records, so a larger one is read again at each use. */
  private static final int MAX_RETAINED_BYTES = 256;

  /** A change of the key. {@code result} is null if no other change has the same effect. */
  private record Effect(int writeIndex, @Nullable Object result, @Nullable Effect previous) {}

  final long hash;
  private final EvidenceTable table;
  private final @Nullable RootRecord retainedRow;
  private final boolean isRetained;
  private @Nullable Effect lastEffect;
  private ByteString checkedKey = ByteString.EMPTY;
  private int checkedWriteIndex = -1;

  /** Null while the published row stays as it is. */
  @Nullable RootRecord row;

  /** The index in the entry of the write that produced {@link #row}. */
  int writeIndex;

  /** The index of the last write that has a true condition on the key. */
  int testingWriteIndex = -1;

  /** A conditional write has changed the key, so it cannot keep its version. */
  boolean isConditional;

  /** An applied write names the key, and its dependents may be waited for. */
  boolean isWritten;

  PendingRow(long hash, EvidenceTable table) {
    this.hash = hash;
    this.table = table;
    RootRecord published = readRow();
    isRetained =
        published == null
            || published.key().size() + published.value().size() <= MAX_RETAINED_BYTES;
    retainedRow = isRetained ? published : null;
  }

  private @Nullable RootRecord readRow() {
    return KeyHash.getKind(hash) == FlatChange.HOLD_POLICY ? null : table.getRecord(hash);
  }

  @Nullable RootRecord getPublishedRow() {
    return isRetained ? retainedRow : readRow();
  }

  @Nullable RootRecord getLatestRow() {
    return row != null ? row : getPublishedRow();
  }

  /** Records a key of a write. Returns the previous key of that write with this hash, if any. */
  @Nullable ByteString replaceCheckedKey(int index, ByteString key) {
    ByteString previousKey = checkedWriteIndex == index ? checkedKey : null;
    checkedWriteIndex = index;
    checkedKey = key;
    return previousKey;
  }

  /** Call in the order of application, whether or not {@code change} alters the row. */
  void recordChange(int index, FlatChange change) {
    // An invalidation replaces nothing, and every later change of its fact has its effect too.
    if (!change.isInvalidation()) {
      Object result =
          switch (change.kind()) {
            // Only one put of a revision gets the record's version.
            case PUT -> null;
            case DELETE_EVIDENCE -> change.kind();
            case SET_FUNCTION_VERSION ->
                change.decodeMessage().getSetFunctionVersion().getVersion();
            default -> change.decodeMessage();
          };
      lastEffect = new Effect(index, result, lastEffect);
    }
  }

  /** Adds the writes whose changes a later write replaces. The last change decides the row. */
  void collectOverwrittenIndexes(BitSet output) {
    Effect last = lastEffect;
    for (Effect earlier = last; last != null && earlier != null; earlier = earlier.previous) {
      if (earlier.writeIndex != last.writeIndex
          && (earlier.result == null || !earlier.result.equals(last.result))) {
        output.set(earlier.writeIndex);
      }
    }
  }
}
