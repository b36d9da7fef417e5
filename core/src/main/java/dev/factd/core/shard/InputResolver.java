package dev.factd.core.shard;

import com.google.protobuf.ByteString;
import dev.factd.core.fact.Closure;
import dev.factd.core.fact.Dictionary;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.FactStore;
import dev.factd.core.fact.InputRef;
import dev.factd.core.fact.ReadBatch;
import dev.factd.core.fact.SegmentStore;
import dev.factd.core.root.RootRecord;
import dev.factd.core.wire.InputStatus;
import dev.factd.core.wire.SegmentCursor;
import dev.factd.core.wire.ShardMessage;
import dev.factd.core.wire.WatchRequest;
import dev.factd.core.wire.WatchUpdate;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reads the inputs of tasks: evidence from the node's table, and facts from a local replica whose
 * copy is current. For any other fact it watches that shard's leader.
 */
final class InputResolver {
  static final long REFRESH_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  // A new leader gets the watches at once, so a late answer mostly means an overloaded leader.
  private static final long RESEND_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final ShardLeader leader;

  // Watches that have not delivered a record. A task keeps those that have.
  private final Long2ObjectLinkedOpenHashMap<Watch> watches = new Long2ObjectLinkedOpenHashMap<>();
  private final Set<Watch> undefinedWatches = new LinkedHashSet<>();
  private final ReadBatch readBatch = new ReadBatch(ReadBatch.CAPACITY);
  private long checkedNanos;

  InputResolver(ShardLeader leader) {
    this.leader = leader;
    this.checkedNanos = leader.loop.getNanoTime();
  }

  /** Starts to load the local copies of the records' first input facts into the cache. */
  void prefetchInputs(List<FactRecord> records) {
    for (FactRecord record : records) {
      List<InputRef> inputs = record.getInputs();
      for (int index = 0; index < inputs.size() && !readBatch.isFull(); index++) {
        InputRef input = inputs.get(index);
        if (input.isFact()) {
          readBatch.add(leader.replica.host.getLocalStore(getShard(input)), input.getHash());
        }
      }
    }
    readBatch.prefetch();
  }

  /** Returns null for a fact of which no current copy is at hand. */
  @Nullable ResolvedInput resolve(Task task, InputRef input) {
    if (!input.isFact()) {
      return readEvidence(input);
    }
    Watch watch = task.watches == null ? null : task.watches.get(input.getHash());
    if (watch != null
        && watch.record != null
        && Arrays.equals(watch.input.getKey(), input.getKey())
        && leader.store.isCurrent(watch.record)
        && !leader.evidence.hasDroppedTombstonesAfter(watch.checkedRevision)) {
      return ResolvedInput.of(input, watch.record);
    }
    FactStore source = leader.replica.host.getLocalStore(getShard(input));
    FactRecord record = source == null ? null : source.findCurrent(input.getHash(), input.getKey());
    return source != null && record != null && importSegments(record, source.getSegments()::get)
        ? ResolvedInput.of(input, record)
        : null;
  }

  private ResolvedInput readEvidence(InputRef input) {
    long absentVersion = leader.evidence.getAbsentVersion();
    RootRecord row = leader.evidence.getRecord(input.getHash());
    if (row == null) {
      return new ResolvedInput(input.withVersion(absentVersion, true), 0, ByteString.EMPTY, null);
    }
    // The row of another key with the same hash still has the version that closures compare.
    boolean isAbsent = row.isDeleted() || !row.key().equals(input.copyKey());
    return new ResolvedInput(
        input.withVersion(row.version(), isAbsent),
        row.valueVersion(),
        isAbsent ? ByteString.EMPTY : row.value(),
        null);
  }

  /** Logs the record's segments that this shard lacks. Returns false if {@code source} does too. */
  private boolean importSegments(FactRecord record, SegmentStore.Source source) {
    Closure closure = record.getListedClosure();
    return closure.getSegmentCount() == 0
        || SegmentStore.visitSegments(
            closure,
            source,
            segmentId -> !leader.store.getSegments().contains(segmentId),
            leader.commits::addSegment);
  }

  /** Makes the task watch an input that {@link #resolve} did not return. */
  Watch watch(Task task, InputRef input) {
    Watch watch = watches.get(input.getHash());
    if (watch == null) {
      watch = new Watch(input, getShard(input));
      watch.priority = task.priority;
      watches.put(input.getHash(), watch);
      sendWatch(watch);
    }
    raisePriority(watch, task.priority);
    if (task.watches == null) {
      task.watches = new Long2ObjectLinkedOpenHashMap<>(2);
    }
    if (task.watches.put(input.getHash(), watch) != watch) {
      watch.tasks.add(task);
    }
    return watch;
  }

  void raisePriority(Watch watch, int priority) {
    if (priority > watch.priority && watch.record == null) {
      watch.priority = priority;
      sendWatch(watch);
    }
  }

  private void sendWatch(Watch watch) {
    watch.sentNanos = leader.getTickNanos();
    WatchRequest.Builder request =
        WatchRequest.newBuilder().setKey(watch.input.copyKey()).setPriority(watch.priority);
    if (watch.nextPart != null) {
      request.setPart(watch.nextPart);
    }
    leader.mail.openDraft(watch.shard, watch.input.getKey().length).addWatches(request);
    if (watch.priority == Task.AWAITED) {
      leader.mail.expediteDrafts();
    }
  }

  void receiveUpdates(ShardMessage message) {
    for (WatchUpdate update : message.getUpdatesList()) {
      Watch watch = watches.get(update.getHash());
      if (watch == null
          || !(update.getKey().isEmpty() || update.getKey().equals(watch.input.copyKey()))) {
        continue;
      }
      boolean isChanged =
          watch.isStuck()
              ? update.getStatus() != watch.status
                  || !update.getFailureMessage().equals(watch.failure)
              : update.getStatus() != InputStatus.INPUT_STATUS_PENDING;
      boolean wasStuck = watch.isStuck();
      watch.status = update.getStatus();
      watch.failure = update.getFailureMessage();
      if (watch.status == InputStatus.INPUT_STATUS_UNDEFINED) {
        undefinedWatches.add(watch);
      } else if (wasStuck) {
        undefinedWatches.remove(watch);
      }
      if (watch.status == InputStatus.INPUT_STATUS_VALID) {
        watches.remove(update.getHash());
        watch.record =
            new FactRecord(update.getHash(), update.getRecord().toByteArray(), Dictionary.EMPTY);
        watch.checkedRevision = message.getRevision();
        // A missing segment makes the record not current, so its tasks watch again.
        importSegments(watch.record, segmentId -> findSegment(message, segmentId));
      } else if (update.hasNextPart()) {
        importPart(watch, update, message);
      }
      notifyTasks(watch, isChanged && (wasStuck || watch.isStuck()));
    }
  }

  /** Logs a part of an input's segments, and requests the next one when they have applied. */
  private void importPart(Watch watch, WatchUpdate update, ShardMessage message) {
    SegmentCursor next = update.getNextPart();
    if (watch.nextPart != null
        && next.getFactVersion() == watch.nextPart.getFactVersion()
        && next.getIndex() <= watch.nextPart.getIndex()) {
      return; // The answer to a repeated request.
    }
    watch.nextPart = next;
    for (long segmentId : update.getSegmentIdsList()) {
      if (!leader.store.getSegments().contains(segmentId)) {
        leader.commits.addSegment(segmentId, message.getSegmentsOrThrow(segmentId).toByteArray());
      }
    }
    leader.log.afterApplied(() -> sendWatch(watch), () -> {});
  }

  private static byte @Nullable [] findSegment(ShardMessage message, long segmentId) {
    ByteString encoding = message.getSegmentsMap().get(segmentId);
    return encoding == null ? null : encoding.toByteArray();
  }

  private void notifyTasks(Watch watch, boolean mustReevaluate) {
    for (Task task : List.copyOf(watch.tasks)) {
      if (!watch.isUsedBy(task)) {
        continue;
      }
      if (task.lease != null) {
        leader.reads.resumeRead(task.lease);
      } else if (task.state == Task.State.WAITING
          && (mustReevaluate || (watch.record != null && --task.blockedCount <= 0))) {
        leader.tasks.wake(task);
      }
    }
  }

  void onLeaderChange(int shard) {
    for (Watch watch : watches.values()) {
      if (watch.shard == shard) {
        sendWatch(watch);
      }
    }
  }

  /** Drops unused watches, repeats unanswered ones, and keeps the others registered. */
  void tick(long now) {
    if (now - checkedNanos < CHECK_INTERVAL_NANOS) {
      return;
    }
    checkedNanos = now;
    watches
        .values()
        .removeIf(
            watch -> {
              if (now - watch.sentNanos < (watch.status == null ? RESEND_NANOS : REFRESH_NANOS)) {
                return false;
              }
              watch.tasks.removeIf(task -> !watch.isUsedBy(task));
              if (watch.tasks.isEmpty()) {
                undefinedWatches.remove(watch);
              } else {
                sendWatch(watch);
              }
              return watch.tasks.isEmpty();
            });
  }

  long countTasksWithUndefinedInput() {
    return undefinedWatches.stream()
        .flatMap(watch -> watch.tasks.stream().filter(t -> t.requires(watch.input.getHash())))
        .distinct()
        .count();
  }

  private int getShard(InputRef input) {
    return input.getShard(leader.replica.host.getShardCount());
  }
}
