package dev.factd.core.repair.input;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.factd.core.api.CoalescedTask;
import dev.factd.core.fact.Closure;
import dev.factd.core.fact.Dictionary;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.RecordEncoder;
import dev.factd.core.fact.SegmentTransfer;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.notice.LeadershipCheck;
import dev.factd.core.table.KeyHash;
import dev.factd.core.wire.InputRequest;
import dev.factd.core.wire.InputStatus;
import dev.factd.core.wire.InputUpdate;
import dev.factd.core.wire.InputWatch;
import dev.factd.core.wire.ShardMessage;
import dev.factd.core.wire.ShardMessageKind;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Pushes facts of this shard to the leaders that have requested them, as soon as they are VALID,
 * and tells them when a fact fails or is blocked. A commit needs no barrier: the receiver checks
 * each record, and checks it again when it commits. A new cause revision follows a leadership
 * check, because a later leader can define or commit the fact without a revision.
 */
public final class InputPublisher {
  private static final int MAX_DEFERRED_MESSAGE_COUNT = 1024;
  private static final int STEP_SIZE = 128;

  /** The repairs of this shard. */
  public interface Repairs {
    /** Passes on the facts whose repairs have changed their status since the last call. */
    void drainStatusChanges(LongConsumer consumer);

    /** Expedites the repair of a stale fact. */
    void requestRepair(FactRecord record, InputRequest request);

    /** Sets what the readers of a stale fact inherit, unless its repair is making progress. */
    void describeRepair(FactRecord record, InputUpdate.Builder update);

    /** Adds {@code delta} to the number of waiters of a fact. */
    void updateWaiterCount(long factHash, int delta);
  }

  /** The session of another shard's leader. */
  private static final class Reader {
    final ShardChannels.Channel channel;
    // Its evidence table was ahead of this node's, so it would reject the answers to these.
    final ArrayDeque<ShardMessage> deferredMessages = new ArrayDeque<>();
    long term;
    int subscriptionCount;

    Reader(ShardChannels.Channel channel) {
      this.channel = channel;
    }
  }

  private static final class Subscription {
    final Reader reader;
    InputRequest request;
    long sentFingerprint = InputFingerprints.PENDING;
    long sentCauseRevision;
    @Nullable SegmentTransfer transfer;

    Subscription(Reader reader, InputRequest request) {
      this.reader = reader;
      this.request = request;
    }
  }

  private final LeaderTerm term;
  private final Repairs repairs;
  private final LeadershipCheck leadership;
  private final ShardChannels channels;
  private final CoalescedTask publication;
  private final WatchedFacts watchedFacts;
  // The receiver lacks this shard's dictionary.
  private final RecordEncoder encoder = new RecordEncoder(Dictionary.EMPTY, null);
  private final Int2ObjectMap<Reader> readers = new Int2ObjectOpenHashMap<>();
  private final Long2ObjectMap<List<Subscription>> subscriptions = new Long2ObjectOpenHashMap<>();
  private final LongLinkedOpenHashSet changedHashes = new LongLinkedOpenHashSet();
  private final Set<Reader> readersAwaitingVersion = new LinkedHashSet<>();
  // The cause revisions that the present step has held back, by fact hash.
  private final Map<Long, Long> unconfirmedRevisions = new LinkedHashMap<>();

  public InputPublisher(
      LeaderTerm term,
      ShardRouter router,
      LeadershipCheck leadership,
      Repairs repairs,
      CoalescedTask publication) {
    this.term = term;
    this.leadership = leadership;
    this.repairs = repairs;
    this.channels = new ShardChannels(term, router, ShardMessageKind.SHARD_MESSAGE_KIND_UPDATES);
    this.watchedFacts = new WatchedFacts(channels);
    this.publication = publication;
  }

  public boolean hasSubscribers(long factHash) {
    return subscriptions.containsKey(factHash);
  }

  /** Whether a task or a parked fact waits for the fact. */
  public boolean hasReaders(long factHash) {
    return hasSubscribers(factHash) || watchedFacts.isWatched(factHash);
  }

  public void receiveRequests(ShardMessage message) {
    Reader reader =
        readers.computeIfAbsent(
            message.getSourceShard(), shard -> new Reader(channels.getChannel(shard)));
    if (message.getSourceTerm() < reader.term) {
      return;
    }
    if (message.getSessionId() != reader.channel.sessionId) {
      startSession(reader, message);
    }
    reader.channel.recordReceipt(message);
    if (reader.deferredMessages.size() < MAX_DEFERRED_MESSAGE_COUNT) {
      reader.deferredMessages.add(message);
    } else {
      reader.channel.isBroken = true;
    }
    if (message.getIsPing() || reader.channel.isBroken) {
      reader.channel.getBuilder(0);
    }
    applyDeferredMessages(reader);
  }

  private void startSession(Reader reader, ShardMessage message) {
    reader.term = message.getSourceTerm();
    reader.channel.startSession(message.getSessionId());
    reader.deferredMessages.clear();
    readersAwaitingVersion.remove(reader);
    watchedFacts.removeWatches(reader.channel.shard);
    if (reader.subscriptionCount > 0) {
      for (long hash : subscriptions.keySet().toLongArray()) {
        removeSubscriptions(hash, subscription -> subscription.reader.equals(reader));
      }
    }
  }

  /** The evidence table has advanced. */
  public void onRevision() {
    readers.values().forEach(this::applyDeferredMessages);
  }

  private void applyDeferredMessages(Reader reader) {
    while (!reader.deferredMessages.isEmpty()
        && reader.deferredMessages.element().getRevision() <= term.evidence().getRevision()) {
      ShardMessage message = reader.deferredMessages.remove();
      for (InputRequest request : message.getRequestsList()) {
        applyRequest(reader, request);
      }
      for (InputWatch watch : message.getWatchesList()) {
        watchedFacts.putWatch(reader.channel.shard, watch.getFactHash(), watch.getFingerprint());
        onStatusChange(watch.getFactHash());
      }
      if (message.getNeedsVersion()) {
        readersAwaitingVersion.add(reader);
        publication.queueRun();
      }
    }
  }

  /** A request replaces the reader's earlier one for that key. */
  private void applyRequest(Reader reader, InputRequest request) {
    long hash = KeyHash.of(KeyHash.FACT, request.getKey().toByteArray());
    Subscription added = new Subscription(reader, request);
    // Before the removal, so that a fact that stays awaited never has a count of 0.
    if (request.getIsAwaited()) {
      repairs.updateWaiterCount(hash, 1);
    }
    boolean isRepeated =
        removeSubscriptions(
            hash,
            old -> old.reader.equals(reader) && old.request.getKey().equals(request.getKey()));
    if (isRepeated || request.getNeedsStatus()) {
      added.sentFingerprint = InputFingerprints.NONE;
    }
    if (!request.getIsCancelled()) {
      subscriptions.computeIfAbsent(hash, _ -> new ArrayList<>(2)).add(added);
      reader.subscriptionCount++;
      onStatusChange(hash);
    }
  }

  private boolean removeSubscriptions(long hash, Predicate<Subscription> shouldRemove) {
    List<Subscription> list = subscriptions.getOrDefault(hash, List.of());
    int initialCount = list.size();
    for (int index = initialCount - 1; index >= 0; index--) {
      if (shouldRemove.test(list.get(index))) {
        Subscription removed = list.remove(index);
        removed.reader.subscriptionCount--;
        if (removed.request.getIsAwaited()) {
          repairs.updateWaiterCount(hash, -1);
        }
      }
    }
    if (initialCount > 0 && list.isEmpty()) {
      subscriptions.remove(hash);
    }
    return list.size() < initialCount;
  }

  /** The fact's record has applied, or the status of its repair has changed. */
  public void onStatusChange(long factHash) {
    List<Subscription> list = subscriptions.get(factHash);
    if (list != null || watchedFacts.isWatched(factHash)) {
      if (list != null
          && Iterables.any(list, subscription -> subscription.request.getIsAwaited())) {
        changedHashes.addAndMoveToFirst(factHash);
      } else {
        changedHashes.add(factHash);
      }
      publication.queueRun();
    }
  }

  /** The status of any repair may have changed. */
  public void refreshStatuses() {
    changedHashes.addAll(subscriptions.keySet());
    publication.queueRun();
  }

  /** Only {@code publication} calls it. */
  public void publishChanges() {
    repairs.drainStatusChanges(this::onStatusChange);
    LongArrayList batch = new LongArrayList();
    while (!changedHashes.isEmpty() && batch.size() < STEP_SIZE) {
      batch.add(changedHashes.removeFirstLong());
    }
    if (!changedHashes.isEmpty()) {
      publication.queueRun();
    }
    term.store().getTable().prefetchAll(batch);
    batch.forEach(hash -> publishFact(hash, 0));
    if (changedHashes.isEmpty()) {
      for (Reader reader : readersAwaitingVersion) {
        reader.channel.getBuilder(0).setPublishedVersion(term.store().getOutbox().getLastVersion());
      }
      readersAwaitingVersion.clear();
    }
    if (!unconfirmedRevisions.isEmpty()) {
      Map<Long, Long> revisions = ImmutableMap.copyOf(unconfirmedRevisions);
      unconfirmedRevisions.clear();
      leadership.confirmLeadership(
          () -> revisions.forEach(this::publishFact),
          () -> term.loop().execute(() -> revisions.keySet().forEach(this::onStatusChange)));
    }
  }

  /** {@code confirmedRevision} is 0, or the fact's cause revision before a leadership check. */
  private void publishFact(long hash, long confirmedRevision) {
    // A message promises that its records were current at its revision, so that is read first.
    long revision = term.evidence().getRevision();
    FactRecord record = term.log().getLatest(hash);
    boolean isPending = term.log().hasPendingStatusChange(hash);
    boolean isValid =
        !isPending
            && record != null
            && term.store().isCurrent(record)
            && !term.store().lacksSweep();
    if (!isPending && watchedFacts.isWatched(hash)) {
      watchedFacts.publishFingerprint(hash, computeFingerprint(record, isValid));
    }
    ByteString copy =
        isValid && record != null && hasSubscribers(hash)
            ? UnsafeByteOperations.unsafeWrap(encoder.copyResult(record).getBytes())
            : null;
    if (isPending) {
      term.log().expediteIfAwaited(hash);
    }
    removeSubscriptions(
        hash,
        subscription -> {
          InputUpdate.Builder update =
              InputUpdate.newBuilder()
                  .setKey(subscription.request.getKey())
                  .setStatus(InputStatus.INPUT_STATUS_PENDING);
          // The reader asks the new shard for a moved fact once its layout has that shard.
          if (isPending
              || (record == null
                  && !term.store().getSplitState().ownsKey(update.getKey().toByteArray()))) {
            return sendStatus(hash, subscription, update, confirmedRevision);
          } else if (record == null || !record.getKey().equals(update.getKey())) {
            update.setStatus(InputStatus.INPUT_STATUS_UNDEFINED).setCauseRevision(revision);
            return sendStatus(hash, subscription, update, confirmedRevision);
          } else if (copy != null) {
            return sendCommit(subscription, record, update.setRecord(copy), revision);
          }
          repairs.requestRepair(record, subscription.request);
          repairs.describeRepair(record, update);
          return sendStatus(hash, subscription, update, confirmedRevision);
        });
  }

  private long computeFingerprint(@Nullable FactRecord record, boolean isValid) {
    InputUpdate.Builder update = InputUpdate.newBuilder();
    if (record == null || isValid) {
      update.setStatus(
          isValid ? InputStatus.INPUT_STATUS_VALID : InputStatus.INPUT_STATUS_UNDEFINED);
    } else {
      repairs.describeRepair(record, update.setStatus(InputStatus.INPUT_STATUS_PENDING));
    }
    return InputFingerprints.computeFingerprint(update);
  }

  /**
   * Sends {@code update} unless the reader knows it, or it needs a leadership check. Returns false:
   * the subscription goes on.
   */
  private boolean sendStatus(
      long hash, Subscription subscription, InputUpdate.Builder update, long confirmedRevision) {
    if (confirmedRevision != 0 && update.getCauseRevision() > confirmedRevision) {
      update.setCauseRevision(Math.max(confirmedRevision, subscription.sentCauseRevision));
    }
    long fingerprint = InputFingerprints.computeFingerprint(update);
    if (fingerprint != subscription.sentFingerprint
        || subscription.sentCauseRevision
            < Math.min(update.getCauseRevision(), subscription.request.getMinCauseRevision())) {
      if (confirmedRevision == 0 && update.getCauseRevision() > subscription.sentCauseRevision) {
        unconfirmedRevisions.put(hash, update.getCauseRevision());
        return false;
      }
      subscription.sentCauseRevision = update.getCauseRevision();
      subscription.sentFingerprint = fingerprint;
      ShardChannels.Channel channel = subscription.reader.channel;
      ShardMessage.Builder message =
          channel.getBuilder(
              update.getKey().size()
                  + update.getFailureMessage().length()
                  + update.getReads().size());
      if (!new SegmentAttacher(term.store().getSegments(), channel, message)
          .attachAllSegments(Closure.of(update.getReads()))) {
        update.setAreReadsIncomplete(true);
      }
      message.addUpdates(update.setFingerprint(fingerprint));
    }
    return false;
  }

  /** Sends a commit, or the next part of its segments. Returns whether the commit was sent. */
  private boolean sendCommit(
      Subscription subscription, FactRecord record, InputUpdate.Builder update, long revision) {
    ShardChannels.Channel channel = subscription.reader.channel;
    ShardMessage.Builder message =
        channel.getBuilder(update.getKey().size() + update.getRecord().size());
    message.setRevision(Math.min(message.getRevision(), revision));
    if (record.getListedClosure().getSegmentCount() > 0) {
      subscription.transfer =
          new SegmentAttacher(term.store().getSegments(), channel, message)
              .attachSegments(
                  record, subscription.transfer, subscription.request.getPart(), update);
    }
    boolean isComplete = !update.hasNextPart();
    subscription.sentFingerprint = InputFingerprints.PENDING;
    message.addUpdates(
        isComplete ? update.setStatus(InputStatus.INPUT_STATUS_VALID) : update.clearRecord());
    return isComplete;
  }
}
