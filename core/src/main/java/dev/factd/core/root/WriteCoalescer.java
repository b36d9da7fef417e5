package dev.factd.core.root;

import dev.factd.core.api.EventLoop;
import dev.factd.core.memory.HeapBudgets;
import dev.factd.core.table.KeyHash;
import dev.factd.core.wire.LoggedWrite;
import dev.factd.core.wire.PublicationSchedule;
import dev.factd.core.wire.RepairReport;
import dev.factd.protocol.Change;
import dev.factd.protocol.Condition;
import dev.factd.protocol.Limits;
import dev.factd.protocol.NodeStatus;
import dev.factd.protocol.WriteRequest;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Holds writes to keys whose repairs are running, unacknowledged and invisible, and to the closures
 * of starved facts, so that the repairs can finish. Lives for one term of the root leader, on the
 * node loop.
 */
final class WriteCoalescer {
  private static final long MAX_GROUP_BYTES = 8 << 20;

  // One more write can merge all held writes into one entry, which must fit in a peer
  // message.
  private static final long MAX_HELD_BYTES = Limits.MAX_MESSAGE_BYTES / 2;

  private record HeldWrite(long order, long arrivalNanos, FlatWrite write) {}

  /** Held writes that transitively share keys. They are published as one revision. */
  private static final class Group {
    final List<HeldWrite> writes = new ArrayList<>();
    final LongList keys = new LongArrayList();
    long bytes;
    long heapBytes;
    long arrivalNanos;
    long deadlineNanos;
  }

  private final EventLoop loop;
  private final HeapBudgets budgets;
  private final EvidenceTable table;
  private final Map<String, Integer> holdPolicies;
  private final Consumer<List<FlatWrite>> publisher;
  private final HotKeyTable hotKeys;
  private final Long2ObjectOpenHashMap<Group> groupsByKey = new Long2ObjectOpenHashMap<>();
  private final Set<Group> groups = new LinkedHashSet<>();
  private final SequencedSet<Group> stagedGroups = new LinkedHashSet<>();
  private final ClosureHolds closureHolds = new ClosureHolds();
  private long heldBytes;
  private long heldHeapBytes;
  private long arrivalCount;
  private long totalHeldCount;
  private long totalHeldMillis;

  WriteCoalescer(
      EventLoop loop, RootState state, HeapBudgets budgets, Consumer<List<FlatWrite>> publisher) {
    this.loop = loop;
    this.budgets = budgets;
    this.table = state.table;
    this.holdPolicies = state.holdPolicies;
    this.publisher = publisher;
    hotKeys = new HotKeyTable(loop.getNanoTime());
  }

  /** {@code now} is a recent time of the loop. */
  void submitWrite(FlatWrite write, long now) {
    if (hotKeys.isEmpty() && groups.isEmpty() && closureHolds.isEmpty()) {
      publisher.accept(List.of(write));
      return;
    }
    long[] keys = getKeys(write);
    boolean mustWait = false;
    boolean hasHotKey = false;
    for (long key : keys) {
      HotKey hotKey = hotKeys.findKey(key, now);
      hasHotKey |= hotKey != null;
      mustWait |=
          groupsByKey.containsKey(key)
              || closureHolds.containsKey(key)
              || (hotKey != null && !hotKey.isQuiet(now));
    }
    if (!mustWait) {
      for (int index = 0; hasHotKey && index < keys.length; index++) {
        recordPublication(keys[index], now);
      }
      publisher.accept(List.of(write));
      return;
    }
    Group group = new Group();
    group.writes.add(new HeldWrite(arrivalCount++, now, write));
    group.bytes = write.getSerializedSize();
    group.arrivalNanos = now;
    group.heapBytes = write.estimateHeapBytes();
    heldBytes += group.bytes;
    heldHeapBytes += group.heapBytes;
    boolean joinsGroup = Arrays.stream(keys).anyMatch(groupsByKey::containsKey);
    group.deadlineNanos = now + getMaxHoldNanos(write.toMessage(), joinsGroup);
    for (long key : keys) {
      Group other = groupsByKey.get(key);
      if (other == null) {
        group.keys.add(key);
        groupsByKey.put(key, group);
      } else if (other != group) {
        group = mergeGroups(group, other);
      }
    }
    groups.add(group);
    if (write.hasStage()) {
      stagedGroups.add(group);
    }
    if (now - group.deadlineNanos >= 0
        || group.bytes > MAX_GROUP_BYTES
        || heldBytes > MAX_HELD_BYTES
        || heldHeapBytes > budgets.getMaxRequestBytes()) {
      publishGroup(group, now);
    }
  }

  /** Publishes the held writes of a key now. */
  void publishHeldWrites(long keyHash) {
    Group group = groupsByKey.get(keyHash);
    if (group != null) {
      publishGroup(group, loop.getNanoTime());
    }
  }

  /** Publishes the held staged writes now. Their keys are unknown, so each may renew any record. */
  void publishStagedWrites() {
    while (!stagedGroups.isEmpty()) {
      publishGroup(stagedGroups.getFirst(), loop.getNanoTime());
    }
  }

  void recordReport(RepairReport report) {
    long now = loop.getNanoTime();
    hotKeys.recordReport(report, now);
    if (report.hasClosureHold()) {
      closureHolds.recordReport(report.getClosureHold(), now);
    }
  }

  /** Publishes the groups that are due, and returns the publication times that have changed. */
  PublicationSchedule tick() {
    long now = loop.getNanoTime();
    PublicationSchedule.Builder schedule = PublicationSchedule.newBuilder();
    boolean hasClosureWrite = false;
    for (Group group : List.copyOf(groups)) {
      boolean isInClosure =
          !closureHolds.isEmpty() && group.keys.longStream().anyMatch(closureHolds::containsKey);
      long holdNanos =
          isInClosure
              ? closureHolds.getOrStartDeadline(group.arrivalNanos) - now
              : getHoldNanos(group, now);
      long due = now + Math.min(holdNanos, group.deadlineNanos - now);
      if (now - due >= 0) {
        publishGroup(group, now);
        continue;
      }
      hasClosureWrite |= isInClosure;
      for (long key : group.keys) {
        HotKey hotKey = hotKeys.findKey(key, now);
        if (hotKey != null && hotKey.recordAnnouncement(due)) {
          schedule.putRemainingNanos(key, due - now);
        }
      }
    }
    closureHolds.tick(now, hasClosureWrite);
    hotKeys.tick(now);
    return schedule.build();
  }

  void fillStatus(NodeStatus.Builder status) {
    status
        .setHeldWriteCount(groups.stream().mapToInt(group -> group.writes.size()).sum())
        .setTotalHeldWriteCount(totalHeldCount)
        .setTotalHeldMs(totalHeldMillis);
  }

  /** Returns how much longer the repairs of the group's own keys hold it. */
  private long getHoldNanos(Group group, long now) {
    long remaining = 0;
    for (long key : group.keys) {
      HotKey hotKey = hotKeys.findKey(key, now);
      if (hotKey != null) {
        remaining = Math.max(remaining, hotKey.getDueNanos(group.arrivalNanos, now) - now);
      }
    }
    return remaining;
  }

  private static long[] getKeys(FlatWrite write) {
    int changeCount = write.getKeyHashCount();
    List<Condition> conditions = write.getConditions();
    long[] keys = new long[changeCount + conditions.size()];
    for (int index = 0; index < keys.length; index++) {
      keys[index] =
          index < changeCount
              ? write.getKeyHash(index)
              : KeyHash.of(KeyHash.EVIDENCE, conditions.get(index - changeCount).getKey());
    }
    return keys;
  }

  /** Returns whether {@code change} only extends a time to live, and keeps its record's version. */
  private boolean isRenewal(FlatChange change, WriteRequest request) {
    RootRecord row = change.ttlMillis() == 0 ? null : table.getRecord(change.hash());
    return row != null
        && row.hasValue(change.value())
        && request.getConditionsList().stream()
            .allMatch(
                condition ->
                    request.getKeepsUnchangedVersions()
                        && !condition.getKeyBytes().equals(change.key()));
  }

  /**
   * An abort must not wait. No repair gains from holding a renewal, unless it would publish the
   * held writes that it joins. The {@link RecordExpirer} ends that hold at the record's deadline.
   */
  private long getMaxHoldNanos(LoggedWrite write, boolean joinsGroup) {
    List<FlatChange> changes = new ArrayList<>(write.getKeyHashesCount());
    FlatChange.decodeChanges(write, changes);
    if (changes.stream()
        .allMatch(
            change ->
                change.kind() == Change.ChangeCase.CHANGE_ROLLOUT
                    || (!joinsGroup && isRenewal(change, write.getRequest())))) {
      return 0;
    }
    long millis = TimeUnit.NANOSECONDS.toMillis(ClosureHolds.MAX_HOLD_NANOS);
    if (write.getRequest().hasMaxHoldMs()) {
      millis = Math.min(millis, Integer.toUnsignedLong(write.getRequest().getMaxHoldMs()));
    }
    for (FlatChange change : changes) {
      String key = change.key().toStringUtf8();
      Integer limit = null;
      // The policies are sorted, so the last matching prefix is the longest.
      for (Map.Entry<String, Integer> policy : holdPolicies.entrySet()) {
        if (key.startsWith(policy.getKey())) {
          limit = policy.getValue();
        }
      }
      if (limit != null) {
        millis = Math.min(millis, Integer.toUnsignedLong(limit));
      }
    }
    return TimeUnit.MILLISECONDS.toNanos(millis);
  }

  private Group mergeGroups(Group first, Group second) {
    boolean isFirstLarger = first.bytes > second.bytes;
    Group target = isFirstLarger ? first : second;
    Group source = isFirstLarger ? second : first;
    groups.remove(source);
    target.writes.addAll(source.writes);
    target.keys.addAll(source.keys);
    source.keys.forEach(key -> groupsByKey.put(key, target));
    if (stagedGroups.remove(source)) {
      stagedGroups.add(target);
    }
    target.bytes += source.bytes;
    target.heapBytes += source.heapBytes;
    target.arrivalNanos += Math.min(0, source.arrivalNanos - target.arrivalNanos);
    target.deadlineNanos += Math.min(0, source.deadlineNanos - target.deadlineNanos);
    return target;
  }

  private void recordPublication(long key, long now) {
    HotKey hotKey = hotKeys.findKey(key, now);
    if (hotKey != null) {
      hotKey.recordPublication(now);
    }
  }

  private void publishGroup(Group group, long now) {
    groups.remove(group);
    stagedGroups.remove(group);
    heldBytes -= group.bytes;
    heldHeapBytes -= group.heapBytes;
    for (long key : group.keys) {
      groupsByKey.remove(key);
      recordPublication(key, now);
    }
    group.writes.sort(Comparator.comparingLong(HeldWrite::order));
    List<FlatWrite> writes = new ArrayList<>(group.writes.size());
    for (HeldWrite held : group.writes) {
      int heldMillis = (int) TimeUnit.NANOSECONDS.toMillis(now - held.arrivalNanos());
      totalHeldCount += Math.min(1, heldMillis);
      totalHeldMillis += heldMillis;
      writes.add(FlatWrite.of(held.write().toMessage().toBuilder().setHeldMs(heldMillis).build()));
    }
    publisher.accept(writes);
  }
}
