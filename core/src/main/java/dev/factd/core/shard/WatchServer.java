package dev.factd.core.shard;

import com.google.common.collect.Lists;
import com.google.protobuf.UnsafeByteOperations;
import dev.factd.core.fact.Dictionary;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.RecordEncoder;
import dev.factd.core.fact.SegmentTransfer;
import dev.factd.core.table.KeyHash;
import dev.factd.core.wire.InputStatus;
import dev.factd.core.wire.SegmentCursor;
import dev.factd.core.wire.ShardMessage;
import dev.factd.core.wire.WatchRequest;
import dev.factd.core.wire.WatchUpdate;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tells other shard leaders when facts of this shard become VALID, or fail. It needs no barrier:
 * the receiver checks each record, and checks it again when it commits.
 */
final class WatchServer {
  private static final long REGISTRATION_NANOS = 3 * InputResolver.REFRESH_NANOS;
  private static final int MAX_DEFERRED_COUNT = 4096;
  private static final int BATCH_SIZE = 16;

  private static final class Registration {
    final byte[] key;
    final IntArraySet shards = new IntArraySet(2);
    int priority;
    long refreshedNanos;
    @Nullable SegmentTransfer transfer;

    Registration(byte[] key) {
      this.key = key;
    }
  }

  private record Request(long hash, int shard, WatchRequest message) {}

  private final ShardLeader leader;
  // The receiver lacks this shard's dictionary.
  private final RecordEncoder encoder = new RecordEncoder(Dictionary.EMPTY, null);

  // Least recently refreshed first.
  private final Long2ObjectLinkedOpenHashMap<Registration> registrations =
      new Long2ObjectLinkedOpenHashMap<>();
  private final LongLinkedOpenHashSet changedHashes = new LongLinkedOpenHashSet();

  // In a large cluster a message has few requests. Those of several messages are answered together,
  // so that their cache misses overlap.
  private final List<Request> requests = new ArrayList<>();

  // Requests from leaders whose evidence table is ahead. They would reject this node's answer.
  private final ArrayDeque<ShardMessage> deferred = new ArrayDeque<>();

  WatchServer(ShardLeader leader) {
    this.leader = leader;
  }

  void receiveWatches(ShardMessage message) {
    if (message.getRevision() > leader.evidence.getRevision()) {
      if (deferred.size() < MAX_DEFERRED_COUNT) {
        deferred.add(message);
      }
      return;
    }
    if (requests.isEmpty()) {
      leader.execute(this::answerRequests);
    }
    for (WatchRequest request : message.getWatchesList()) {
      long hash = KeyHash.of(KeyHash.FACT, request.getKey().toByteArray());
      requests.add(new Request(hash, message.getSourceShard(), request));
    }
  }

  private void answerRequests() {
    for (List<Request> batch : Lists.partition(requests, BATCH_SIZE)) {
      LongArrayList hashes = new LongArrayList(batch.size());
      batch.forEach(request -> hashes.add(request.hash()));
      leader.store.prefetchVersions(leader.log.getAllLatest(hashes));
      batch.forEach(this::answerRequest);
    }
    requests.clear();
  }

  private void answerRequest(Request request) {
    byte[] key = request.message().getKey().toByteArray();
    Registration registration = registrations.getAndMoveToLast(request.hash());
    // The watchers of another key with this hash get its status when they repeat their requests.
    if (registration == null || !Arrays.equals(registration.key, key)) {
      registration = new Registration(key);
      registrations.put(request.hash(), registration);
    }
    registration.shards.add(request.shard());
    registration.priority = Math.max(registration.priority, request.message().getPriority());
    registration.refreshedNanos = leader.getTickNanos();
    sendStatus(
        request.hash(), registration, new int[] {request.shard()}, request.message().getPart());
  }

  /** Whether a lookup waits for a dependent of the fact. */
  boolean isAwaited(long hash) {
    Registration registration = registrations.get(hash);
    return registration != null && registration.priority == Task.AWAITED;
  }

  void onRevision() {
    for (int count = deferred.size(); count > 0; count--) {
      receiveWatches(deferred.remove());
    }
  }

  /** The fact's record has applied, or its failure has changed. */
  void onStatusChange(long hash) {
    if (registrations.containsKey(hash) && changedHashes.add(hash) && changedHashes.size() == 1) {
      leader.execute(this::sendChanges);
    }
  }

  private void sendChanges() {
    long[] hashes = changedHashes.toLongArray();
    changedHashes.clear();
    for (long hash : hashes) {
      Registration registration = registrations.get(hash);
      if (registration != null) {
        sendStatus(
            hash,
            registration,
            registration.shards.toIntArray(),
            SegmentCursor.getDefaultInstance());
      }
    }
  }

  private void sendStatus(long hash, Registration registration, int[] shards, SegmentCursor part) {
    FactRecord record = leader.store.find(hash, registration.key);
    for (int shard : shards) {
      ShardMessage.Builder draft =
          leader.mail.openDraft(shard, record == null ? 0 : record.getBytes().length);
      WatchUpdate.Builder update =
          WatchUpdate.newBuilder()
              .setHash(hash)
              .setKey(UnsafeByteOperations.unsafeWrap(registration.key));
      if (leader.log.isPending(hash)) {
        if (registration.priority == Task.AWAITED) {
          leader.log.expedite(hash);
        }
        update.setStatus(InputStatus.INPUT_STATUS_PENDING);
      } else if (record == null) {
        update.setStatus(InputStatus.INPUT_STATUS_UNDEFINED);
      } else if (leader.store.isCurrent(record) && !leader.store.lacksSweep()) {
        if (attachSegments(record, registration, part, update, draft)) {
          update
              .setStatus(InputStatus.INPUT_STATUS_VALID)
              .setRecord(UnsafeByteOperations.unsafeWrap(encoder.copyResult(record).getBytes()));
          registration.shards.remove(shard);
        }
      } else {
        describeRepair(record, registration.priority, update);
      }
      draft.addUpdates(update);
      if (registration.priority == Task.AWAITED
          && update.getStatus() != InputStatus.INPUT_STATUS_PENDING) {
        leader.mail.expediteDrafts();
      }
    }
    if (registration.shards.isEmpty()) {
      registrations.remove(hash);
    }
  }

  /** Attaches one part of the record's segments, and returns whether it is the last. */
  private boolean attachSegments(
      FactRecord record,
      Registration registration,
      SegmentCursor part,
      WatchUpdate.Builder update,
      ShardMessage.Builder draft) {
    if (record.getListedClosure().getSegmentCount() == 0 || attachAllSegments(record, draft)) {
      return true;
    }
    long version = record.getVersion();
    if (registration.transfer == null || registration.transfer.getFactVersion() != version) {
      registration.transfer = new SegmentTransfer(leader.store.getSegments(), record);
    }
    int nextIndex =
        registration.transfer.visitPart(
            part.getFactVersion() == version ? part.getIndex() : 0,
            (segmentId, encoding) -> {
              update.addSegmentIds(segmentId);
              attachSegment(segmentId, encoding, draft);
            });
    if (nextIndex == SegmentTransfer.END) {
      update.clearSegmentIds();
      return true;
    }
    update.setNextPart(SegmentCursor.newBuilder().setFactVersion(version).setIndex(nextIndex));
    return false;
  }

  /**
   * Attaches the segments that the draft lacks, unless they exceed one part. Records that share a
   * wide closure thus read it once for each message.
   */
  private boolean attachAllSegments(FactRecord record, ShardMessage.Builder draft) {
    Map<Long, byte[]> missing = new LinkedHashMap<>();
    long[] byteCount = {0};
    leader
        .store
        .getSegments()
        .visitSegments(
            record.getListedClosure(),
            segmentId ->
                byteCount[0] <= SegmentTransfer.PART_BYTES
                    && !draft.containsSegments(segmentId)
                    && !missing.containsKey(segmentId),
            (segmentId, encoding) -> {
              missing.put(segmentId, encoding);
              byteCount[0] += encoding.length;
            });
    if (byteCount[0] > SegmentTransfer.PART_BYTES) {
      return false;
    }
    missing.forEach((segmentId, encoding) -> attachSegment(segmentId, encoding, draft));
    return true;
  }

  private void attachSegment(long segmentId, byte[] encoding, ShardMessage.Builder draft) {
    if (!draft.containsSegments(segmentId)) {
      leader.mail.addDraftBytes(encoding.length);
      draft.putSegments(segmentId, UnsafeByteOperations.unsafeWrap(encoding));
    }
  }

  private void describeRepair(FactRecord record, int priority, WatchUpdate.Builder update) {
    Task task = leader.tasks.checkFact(record, Lane.UNKNOWN_CAUSE);
    if (task == null) {
      return;
    }
    leader.tasks.promote(task, priority);
    Task.Attempt attempt = task.attempt;
    if (attempt != null && attempt.failure != null) {
      // A fact that failed through its own input passes on the original cause.
      String prefix =
          attempt.requiredInputs.isEmpty() ? "input " + record.getKeyText() + " failed: " : "";
      update.setStatus(InputStatus.INPUT_STATUS_FAILED).setFailureMessage(prefix + attempt.failure);
    }
  }

  void tick(long now) {
    while (!registrations.isEmpty()
        && now - registrations.get(registrations.firstLongKey()).refreshedNanos
            > REGISTRATION_NANOS) {
      registrations.removeFirst();
    }
  }
}
