package dev.factd.source;

import com.google.protobuf.ByteString;
import dev.factd.protocol.Change;
import dev.factd.protocol.Condition;
import dev.factd.protocol.Limits;
import dev.factd.protocol.Put;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The last change of each evidence key. */
final class ChangeSet {
  // Both leave room in a request for the source's own records.
  private static final int MAX_REQUEST_CHANGE_COUNT = Limits.MAX_BATCH_COUNT - 384;
  private static final int MAX_REQUEST_BYTES = Limits.MAX_REQUEST_BYTES / 2;

  /** The tag and the length of a change in a request. */
  private static final int CHANGE_OVERHEAD_BYTES = 4;

  private final Map<String, Change> changes = new LinkedHashMap<>();
  private final List<Condition> conditions = new ArrayList<>(0);
  private long byteCount;

  /** A {@code value} of null deletes the record. */
  void setValue(String key, @Nullable ByteString value) {
    Change.Builder change = Change.newBuilder();
    if (value == null) {
      change.setDeleteEvidence(key);
    } else {
      change.setPut(Put.newBuilder().setKey(key).setValue(value));
    }
    addChange(key, change.build());
  }

  void addChange(String key, Change change) {
    byteCount += countBytes(change) - countBytes(changes.put(key, change));
  }

  /** The write fails unless the record has {@code version}. */
  void requireVersion(String key, long version) {
    conditions.add(Condition.newBuilder().setKey(key).setVersion(version).build());
  }

  List<Condition> getConditions() {
    return conditions;
  }

  void addAll(ChangeSet later) {
    conditions.addAll(later.conditions);
    later.changes.forEach(this::addChange);
  }

  void removePrefix(String prefix) {
    for (String key : changes.keySet().stream().filter(key -> key.startsWith(prefix)).toList()) {
      byteCount -= countBytes(changes.remove(key));
    }
  }

  @Nullable Change getChange(String key) {
    return changes.get(key);
  }

  Collection<Change> getChanges() {
    return changes.values();
  }

  long getByteCount() {
    return byteCount;
  }

  boolean isEmpty() {
    return changes.isEmpty();
  }

  /** Whether no further change should share a request with these. */
  boolean isFull() {
    return changes.size() >= MAX_REQUEST_CHANGE_COUNT || byteCount >= MAX_REQUEST_BYTES;
  }

  boolean hasCapacityFor(ChangeSet other) {
    return changes.size() + other.changes.size() <= MAX_REQUEST_CHANGE_COUNT
        && byteCount + other.byteCount <= MAX_REQUEST_BYTES;
  }

  private static int countBytes(@Nullable Change change) {
    return change == null ? 0 : change.getSerializedSize() + CHANGE_OVERHEAD_BYTES;
  }
}
