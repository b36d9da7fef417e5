package dev.factd.client;

import dev.factd.protocol.Change;
import dev.factd.protocol.ChangeKeys;
import dev.factd.protocol.Limits;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Unconditional evidence writes that wait for earlier changes. They are sent as one atomic write,
 * so that their holds do not add up. The lock of the {@link WritePipeline} guards the group until
 * it is merged, and it is constant afterwards.
 */
final class WriteGroup {
  /** The tag and the length of a change. */
  private static final int CHANGE_HEADER_BYTES = 8;

  private static final int MAX_BYTES = Limits.MAX_REQUEST_BYTES / 2;

  /** The locks of the first member. The group takes members until it has them. */
  final KeyLocks.LockSet firstLocks;

  /** The result of the merged write. */
  final CompletableFuture<WriteResponse> response = new CompletableFuture<>();

  private record Member(PendingWrite write, List<Change> changes, long deadlineNanos) {}

  private final List<Member> members = new ArrayList<>();
  private final Map<String, Integer> maxBytesByKey = new HashMap<>();
  private final Set<PendingWrite> overwrittenWrites = new HashSet<>();
  private int byteCount;
  private long timeoutNanos;

  WriteGroup(KeyLocks.LockSet firstLocks) {
    this.firstLocks = firstLocks;
  }

  /** A write that the cluster would reject is not mergeable, since it would fail the others. */
  static boolean isMergeable(PendingWrite write) {
    return write.conditionKeys.isEmpty()
        && !write.keys.isEmpty()
        && write.keys.size() <= Limits.MAX_BATCH_COUNT
        && !write.keys.contains("")
        && write.request.getChangesList().stream()
            .allMatch(
                change ->
                    change.hasDeleteEvidence()
                        || (change.hasPut()
                            && change.getPut().getValue().size() <= Limits.MAX_VALUE_BYTES));
  }

  boolean hasCommonKey(PendingWrite write) {
    return write.keys.stream().anyMatch(maxBytesByKey::containsKey)
        || write.conditionKeys.stream().anyMatch(maxBytesByKey::containsKey);
  }

  boolean hasCapacity(PendingWrite write) {
    return maxBytesByKey.size() + write.keys.size() <= Limits.MAX_BATCH_COUNT
        && byteCount + write.byteCount <= MAX_BYTES;
  }

  void addWrite(PendingWrite write, List<Change> changes, long deadlineNanos) {
    members.add(new Member(write, changes, deadlineNanos));
    for (Change change : changes) {
      String key = ChangeKeys.getKey(change);
      int previousBytes = maxBytesByKey.getOrDefault(key, 0);
      int maxBytes = Math.max(previousBytes, change.getSerializedSize() + CHANGE_HEADER_BYTES);
      maxBytesByKey.put(key, maxBytes);
      byteCount += maxBytes - previousBytes;
    }
  }

  /** Returns a write of each key's last change, or null if all members have timed out. */
  @Nullable PendingWrite mergeWrites(long nowNanos) {
    Map<String, Change> changesByKey = new LinkedHashMap<>();
    Map<String, PendingWrite> writesByKey = new HashMap<>();
    for (Member member : members) {
      if (member.write().recordChangeSent()) {
        timeoutNanos = Math.max(timeoutNanos, member.deadlineNanos() - nowNanos);
        for (Change change : member.changes()) {
          changesByKey.put(ChangeKeys.getKey(change), change);
          PendingWrite earlier = writesByKey.put(ChangeKeys.getKey(change), member.write());
          if (earlier != null && !earlier.equals(member.write())) {
            overwrittenWrites.add(earlier);
          }
        }
      }
    }
    members.clear();
    if (changesByKey.isEmpty()) {
      return null;
    }
    WriteRequest request = WriteRequest.newBuilder().addAllChanges(changesByKey.values()).build();
    return new PendingWrite(request, false, false);
  }

  /** Returns the time from the merge to the last deadline of a member. */
  long getTimeoutNanos() {
    return timeoutNanos;
  }

  /** Returns whether a later member has replaced a change of {@code write}. */
  boolean isOverwritten(PendingWrite write) {
    return overwrittenWrites.contains(write);
  }
}
