package dev.factd.core.repair.input;

import com.google.common.collect.Iterables;
import com.google.protobuf.UnsafeByteOperations;
import dev.factd.core.fact.Closure;
import dev.factd.core.fact.Dictionary;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.InputRef;
import dev.factd.core.log.LeaderTerm;
import dev.factd.core.memory.HeapBudgets;
import dev.factd.core.table.KeyHash;
import dev.factd.core.wire.InputRequest;
import dev.factd.core.wire.InputStatus;
import dev.factd.core.wire.InputUpdate;
import dev.factd.core.wire.InputWatch;
import dev.factd.core.wire.ShardMessage;
import dev.factd.core.wire.ShardMessageKind;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenCustomHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Requests input facts from their leaders, which push each one when it is VALID. A request is sent
 * once. After a lost message or a change of leader, a new session repeats the open requests.
 */
public final class InputSubscriber {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int MAX_RETAINED_COUNT = 32;

  /**
   * A request that outlasts its last user. Under churn, each run of a reader may be superseded
   * before the reply to its own request.
   */
  private record RetainedRequest(RequestedInput input, long endNanos) {}

  /** The open requests to one shard. */
  private static final class Source {
    final ShardChannels.Channel channel;
    final Map<InputRef, RequestedInput> inputs =
        new Object2ObjectLinkedOpenCustomHashMap<>(InputRef.KEY_EQUALITY);
    boolean hasRepliedSinceCheck;
    long publishedVersion;

    Source(ShardChannels.Channel channel) {
      this.channel = channel;
    }
  }

  private final LeaderTerm term;
  private final ShardRouter router;
  private final InputResolver resolver;
  private final ShardChannels channels;
  private final FailureMessages failureMessages;
  private final InputWatches watches;
  private final Int2ObjectMap<Source> sources = new Int2ObjectOpenHashMap<>();
  // The end of a wait is sent at the next tick. It would otherwise follow the start of that wait
  // around a dependency cycle for ever.
  private final List<RequestedInput> formerlyAwaited = new ArrayList<>();
  private final ArrayDeque<RetainedRequest> retainedRequests = new ArrayDeque<>();
  private long checkedNanos;
  private long updateCount;
  private int requestCount;
  private int waitCount;
  private int waitElementCount;

  public InputSubscriber(
      LeaderTerm term, ShardRouter router, InputResolver resolver, HeapBudgets budgets) {
    this.term = term;
    this.router = router;
    this.resolver = resolver;
    this.failureMessages = new FailureMessages(budgets);
    this.channels = new ShardChannels(term, router, ShardMessageKind.SHARD_MESSAGE_KIND_REQUESTS);
    this.watches =
        new InputWatches(shard -> getSource(shard).channel.getBuilder(WatchedFacts.WATCH_BYTES));
    this.checkedNanos = term.loop().getNanoTime();
  }

  public InputWatches getWatches() {
    return watches;
  }

  /** Returns the number of open requests, without the few that are only retained. */
  public int getRequestCount() {
    return Math.max(0, requestCount - retainedRequests.size());
  }

  public int getWaitCount() {
    return waitCount;
  }

  /** Returns the total number of inputs of the open waits, which may share their requests. */
  public int getWaitElementCount() {
    return waitElementCount;
  }

  void updateWaitCounts(int waitDelta, int elementDelta) {
    waitCount += waitDelta;
    waitElementCount += elementDelta;
  }

  RequestedInput acquireInput(InputRef ref, boolean isAwaited, int readLevel, boolean needsStatus) {
    int shard = router.getShard(ref);
    RequestedInput input =
        getSource(shard).inputs.computeIfAbsent(ref, _ -> new RequestedInput(ref, shard));
    boolean isNew = input.userCount == 0 || (needsStatus && !input.needsStatus);
    requestCount += input.userCount == 0 ? 1 : 0;
    input.userCount++;
    input.awaitedUserCount += isAwaited ? 1 : 0;
    input.readLevel = Math.max(input.readLevel, readLevel);
    input.needsStatus |= needsStatus;
    if (isNew || (isAwaited && !input.isAwaited)) {
      sendRequest(input);
    }
    return input;
  }

  void updateUsers(RequestedInput input, int userDelta, int awaitedUserDelta) {
    if (input.isDelivered()) {
      return;
    }

    input.userCount += userDelta;
    input.awaitedUserCount += awaitedUserDelta;
    if (input.userCount == 0
        && input.needsStatus
        && !input.wasRetained
        && retainedRequests.size() < MAX_RETAINED_COUNT) {
      input.wasRetained = true;
      input.userCount++;
      retainedRequests.add(new RetainedRequest(input, term.loop().getNanoTime() + RETENTION_NANOS));
    }
    if (input.userCount == 0) {
      getSource(input.shard).inputs.remove(input.ref);
      requestCount--;
      input.failure = failureMessages.replaceMessage(input.failure, null);
    }
    if (input.userCount == 0 || (input.awaitedUserCount > 0 && !input.isAwaited)) {
      sendRequest(input);
    } else if (input.awaitedUserCount == 0 && input.isAwaited) {
      formerlyAwaited.add(input);
    }
  }

  /**
   * Asks whether the input still fails, or needs an undefined fact, at {@code revision} or later.
   */
  public void requestCauseRevision(RequestedInput input, long revision) {
    if (input.causeRevision < revision && input.minCauseRevision < revision) {
      input.minCauseRevision = revision;
      repeatOpenRequest(input);
    }
  }

  /**
   * Returns each shard that may have a blocked input, with the fact version through which the
   * readers of its inputs reflect its commits, and requests newer versions.
   */
  public Map<Integer, Long> pollPublishedVersions() {
    Map<Integer, Long> versions = new HashMap<>();
    for (Source source : sources.values()) {
      if (watches.hasChanges() || watches.isResending(source.channel.shard)) {
        versions.put(source.channel.shard, 0L);
      } else if (watches.hasWatches(source.channel.shard)
          || Iterables.any(
              source.inputs.values(), input -> input.isBlocked() || input.needsStatus)) {
        versions.put(source.channel.shard, source.publishedVersion);
        source.channel.getBuilder(0).setNeedsVersion(true);
      }
    }
    return versions;
  }

  private Source getSource(int shard) {
    Source source = sources.get(shard);
    if (source == null) {
      source = new Source(channels.getChannel(shard));
      sources.put(shard, source);
      startSession(source);
    }
    return source;
  }

  private void startSession(Source source) {
    source.channel.startSession(term.random().nextLong());
    watches.onSessionStart(source.channel.shard);
    for (RequestedInput input : source.inputs.values()) {
      input.needsStatus |= input.isBlocked();
      sendRequest(input);
    }
  }

  private void sendRequest(RequestedInput input) {
    input.isAwaited = input.awaitedUserCount > 0;
    InputRequest.Builder request =
        InputRequest.newBuilder()
            .setKey(UnsafeByteOperations.unsafeWrap(input.ref.getKey()))
            .setIsCancelled(input.userCount == 0)
            .setIsAwaited(input.isAwaited)
            .setReadLevel(input.readLevel)
            .setMinCauseRevision(input.minCauseRevision)
            .setNeedsStatus(input.needsStatus);
    if (input.nextPart != null) {
      request.setPart(input.nextPart);
    }
    getSource(input.shard).channel.getBuilder(input.ref.getKey().length + 16).addRequests(request);
  }

  public void receiveUpdates(ShardMessage message) {
    Source source = getSource(message.getSourceShard());
    if (message.getSessionId() != source.channel.sessionId) {
      return;
    }
    source.channel.recordReceipt(message);
    source.hasRepliedSinceCheck = true;
    if (!source.channel.isBroken) {
      source.publishedVersion = Math.max(source.publishedVersion, message.getPublishedVersion());
    }
    for (InputWatch watch : message.getWatchesList()) {
      watches.recordChange(watch.getFactHash(), watch.getFingerprint());
    }
    for (InputUpdate update : message.getUpdatesList()) {
      InputRef ref = InputRef.of(KeyHash.FACT, update.getKey().toByteArray());
      RequestedInput input = source.inputs.get(ref);
      if (input != null) {
        applyUpdate(source, input, update, message);
      }
      // A watch may have replaced the request, and its own report may follow a published version.
      watches.recordUpdate(ref.getHash(), update);
    }
  }

  private void applyUpdate(
      Source source, RequestedInput input, InputUpdate update, ShardMessage message) {
    input.updateNumber = ++updateCount;
    input.status = update.getStatus();
    input.failure =
        failureMessages.replaceMessage(
            input.failure,
            update.getStatus() == InputStatus.INPUT_STATUS_FAILED
                ? update.getFailureMessage()
                : null);
    input.indirectUndefinedHash = update.getUndefinedFactHash();
    input.reads = Closure.of(update.getReads());
    input.areReadsIncomplete =
        !resolver.importReads(input.reads, message) || update.getAreReadsIncomplete();
    input.fingerprint =
        update.getFingerprint() == InputFingerprints.NONE
            ? InputFingerprints.PENDING
            : update.getFingerprint();
    input.causeRevision = update.getCauseRevision();
    input.originRevision = Math.max(update.getCauseRevision(), update.getOriginRevision());
    if (input.isDelivered()) {
      source.inputs.remove(input.ref);
      requestCount--;
      byte[] encoding = update.getRecord().toByteArray();
      resolver.addCopy(
          input.ref, new FactRecord(input.ref.getHash(), encoding, Dictionary.EMPTY), message);
    } else if (update.hasNextPart() && !update.getNextPart().equals(input.nextPart)) {
      importPart(input, update, message);
    }
    input.notifyListeners();
  }

  /** Logs a part of an input's segments, and requests the next one when they have applied. */
  private void importPart(RequestedInput input, InputUpdate update, ShardMessage message) {
    if (input.isWaitingForMemory) {
      return;
    }
    // No request has announced the first part. One that does not fit is dropped, and sent again.
    if (!input.isPartAdmitted && !resolver.admitPart()) {
      requestNextPart(input);
      return;
    }
    input.isPartAdmitted = false;
    input.nextPart = update.getNextPart();
    for (long segmentId : update.getSegmentIdsList()) {
      resolver.importSegment(segmentId, message.getSegmentsOrThrow(segmentId));
    }
    term.log().afterApplied(() -> requestNextPart(input), () -> {});
  }

  private void requestNextPart(RequestedInput input) {
    boolean isOpen = input.userCount > 0 && !input.isDelivered();
    input.isPartAdmitted = isOpen && resolver.admitPart();
    input.isWaitingForMemory = isOpen && !input.isPartAdmitted;
    if (!input.isWaitingForMemory) {
      repeatOpenRequest(input);
    } else {
      term.loop().schedule(InputResolver.IMPORT_RETRY_NANOS, () -> requestNextPart(input));
    }
  }

  private void repeatOpenRequest(RequestedInput input) {
    if (input.userCount > 0 && !input.isDelivered()) {
      sendRequest(input);
    }
  }

  /** Sends the open requests for facts that a split has moved to their new shards. */
  public void moveRequests() {
    watches.onShardMapChange();
    for (Source source : List.copyOf(sources.values())) {
      List<RequestedInput> moved =
          source.inputs.values().stream()
              .filter(input -> router.getShard(input.ref) != input.shard)
              .toList();
      for (RequestedInput input : moved) {
        source.inputs.remove(input.ref);
        input.shard = router.getShard(input.ref);
        input.needsStatus = true;
        getSource(input.shard).inputs.put(input.ref, input);
        sendRequest(input);
      }
      if (!moved.isEmpty()) {
        startSession(source);
      }
    }
  }

  /** Another shard has a new leader, which lacks this leader's requests. */
  public void onLeaderChange(int shard) {
    if (sources.containsKey(shard)) {
      startSession(sources.get(shard));
    }
  }

  /** Replaces broken sessions, and pings the silent ones, whose last message may be lost. */
  public void tick(long now) {
    formerlyAwaited.forEach(this::repeatOpenRequest);
    formerlyAwaited.clear();
    watches.resendWatches();
    while (!retainedRequests.isEmpty() && now - retainedRequests.element().endNanos() >= 0) {
      updateUsers(retainedRequests.remove().input(), -1, 0);
    }
    if (now - checkedNanos < CHECK_INTERVAL_NANOS) {
      return;
    }
    checkedNanos = now;
    for (Source source : sources.values()) {
      if (source.channel.isBroken) {
        startSession(source);
      } else if (!source.hasRepliedSinceCheck
          && (!source.inputs.isEmpty() || watches.hasWatches(source.channel.shard))) {
        source.channel.getBuilder(0).setIsPing(true);
      }
      source.hasRepliedSinceCheck = false;
    }
  }
}
