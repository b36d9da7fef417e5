package dev.factd.core.node;

import dev.factd.core.api.Cancellation;
import dev.factd.core.api.RequestException;
import dev.factd.core.api.Requests;
import dev.factd.core.inspect.WaitBudget;
import dev.factd.core.table.KeyHash;
import dev.factd.core.table.LongTable;
import dev.factd.core.wire.InspectionRequest;
import dev.factd.core.wire.ProgressQuery;
import dev.factd.core.wire.ShardProgress;
import dev.factd.core.wire.ShardReply;
import dev.factd.core.wire.ShardRequest;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.FactGroup;
import dev.factd.protocol.FactGroups;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.InputKey;
import dev.factd.protocol.KeyKind;
import dev.factd.protocol.Limits;
import dev.factd.protocol.ListFactsRequest;
import dev.factd.protocol.ListFactsResponse;
import dev.factd.protocol.RepairProgress;
import dev.factd.protocol.WaitForRepairsRequest;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Lists facts and follows repairs across all shards. Thread-safe. */
final class InspectionCalls {
  // A listing's page ends at this size or time, whichever comes first.
  private static final int PAGE_FACT_COUNT = 1000;
  private static final long PAGE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final long MIN_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long MAX_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  // The polls of all waits of a node make one call to a shard in this time, at most.
  private static final long POLL_NANOS_PER_CALL = TimeUnit.MICROSECONDS.toNanos(50);
  private static final long MIN_EXCHANGE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  // A fact stays FAILED until its shard learns that a failed input has been repaired. Failures
  // therefore end a wait only once no shard's counts have changed for this long.
  private static final long FAILURE_DEBOUNCE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  // The time for which a wait keeps its share of the WaitBudget while others are queued. A wait
  // without a known stale fact may need consecutive polls to end, as for FAILURE_DEBOUNCE_NANOS.
  private static final long STALE_TIME_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long FINAL_TIME_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final Member member;
  private final ClusterCalls calls;
  private final WaitBudget waitBudget;
  // Only the node loop uses it.
  private long scheduledPollCount;

  InspectionCalls(Member member, ClusterCalls calls) {
    this.member = member;
    this.calls = calls;
    waitBudget = new WaitBudget(member.getMemoryAdmission().getBudgets());
  }

  /** A cursor has the shard in its high 32 bits, and that shard's cursor in the rest. */
  CompletableFuture<ListFactsResponse> listFacts(ListFactsRequest request) {
    Requests.checkPrefix("prefix", request.getPrefix());
    Requests.checkPrefix("function", request.getFunction());
    Requests.checkInputs(request.hasDependsOn() ? List.of(request.getDependsOn()) : List.of());
    Requests.checkLimit("the number of statuses", request.getStatusesCount(), 3);
    Requests.require(
        Set.of(
                FactStatus.FACT_STATUS_VALID,
                FactStatus.FACT_STATUS_STALE,
                FactStatus.FACT_STATUS_FAILED)
            .containsAll(request.getStatusesList()),
        "a status must be VALID, STALE or FAILED");
    return calls.callAfterBarrier(
        () -> {
          Requests.checkLimit(
              "cursor", request.getCursor(), member.getShardCount() * LongTable.TAG_LIMIT - 1);
          return fillPage(
              request,
              ListFactsResponse.newBuilder().setNextCursor(request.getCursor()),
              new FactGroups(),
              member.loop.getNanoTime() + PAGE_NANOS);
        });
  }

  private CompletableFuture<ListFactsResponse> fillPage(
      ListFactsRequest request,
      ListFactsResponse.Builder page,
      FactGroups groups,
      long deadlineNanos) {
    int shard = (int) (page.getNextCursor() / LongTable.TAG_LIMIT);
    InspectionRequest.Builder part =
        InspectionRequest.newBuilder()
            .setList(request.toBuilder().setCursor(page.getNextCursor() % LongTable.TAG_LIMIT));
    return member
        .calls
        .call(shard, ShardRequest.newBuilder().setInspection(part))
        .thenApply(ShardReply::getList)
        .thenCompose(
            reply -> {
              if (!request.getIncludeUnknown()) {
                reply.getGroupsList().forEach(InspectionCalls::checkDependenceIsKnown);
              }
              reply.getGroupsList().forEach(groups::addGroup);
              int nextShard =
                  reply.getNextCursor() == 0 ? (shard + 1) % member.getShardCount() : shard;
              page.addAllFacts(reply.getFactsList())
                  .setNextCursor(nextShard * LongTable.TAG_LIMIT + reply.getNextCursor());
              return page.getNextCursor() == 0
                      || page.getFactsCount() >= PAGE_FACT_COUNT
                      || member.loop.getNanoTime() - deadlineNanos >= 0
                  ? CompletableFuture.completedFuture(page.addAllGroups(groups.getGroups()).build())
                  : fillPage(request, page, groups, deadlineNanos);
            });
  }

  private static void checkDependenceIsKnown(FactGroup group) {
    if (group.getIsDependenceUnknown()) {
      throw new RequestException(
          ErrorCode.ERROR_CODE_UNAVAILABLE,
          "cannot tell whether "
              + group.getExampleKey()
              + " depends on the key until it has run again or its inputs are repaired;"
              + " include_unknown (--include-unknown) lists such facts with a mark");
    }
  }

  CompletableFuture<RepairProgress> waitForRepairs(
      WaitForRepairsRequest request, Cancellation cancellation) {
    Requests.require(request.getRevision() != 0, "revision is 0");
    Requests.checkLimit(
        "wait_ms", Integer.toUnsignedLong(request.getWaitMs()), Limits.MAX_WAIT_MILLIS);
    Requests.checkBatch("keys", request.getKeysCount(), request);
    for (InputKey key : request.getKeysList()) {
      Requests.checkKey("key", key.getKey());
      Requests.require(key.getKind() != KeyKind.UNRECOGNIZED, "a key has an unknown kind");
    }
    long startNanos = member.loop.getNanoTime();
    return calls
        .readAfterBarrier(() -> waitBudget.internQuery(createQuery(request)))
        .thenComposeAsync(
            query -> {
              Wait wait =
                  new Wait(
                      InspectionRequest.newBuilder().setProgress(query).build(),
                      startNanos,
                      TimeUnit.MILLISECONDS.toNanos(request.getWaitMs()),
                      cancellation,
                      new CompletableFuture<>(),
                      new TimeSlice());
              var _ =
                  wait.result()
                      .whenCompleteAsync((_, _) -> waitBudget.releaseQuery(query), member.loop);
              requestTimeSlice(wait, !request.getIsContinuation());
              return wait.result();
            },
            member.loop);
  }

  private record Wait(
      InspectionRequest request,
      long startNanos,
      long timeoutNanos,
      Cancellation cancellation,
      CompletableFuture<RepairProgress> result,
      TimeSlice timeSlice) {}

  /** The time since the first progress that a wait has received with its share of the budget. */
  private static final class TimeSlice {
    boolean wasQueued;
    boolean hasStarted;
    long startNanos;

    long recordProgress(long now) {
      if (!hasStarted) {
        hasStarted = true;
        startNanos = now;
      }
      return now - startNanos;
    }
  }

  /**
   * A queued wait has no timeout. Each call must poll the shards, since a continuation relies on
   * the first call's {@code startsWait}.
   */
  private void requestTimeSlice(Wait wait, boolean startsWait) {
    wait.timeSlice().hasStarted = false;
    wait.timeSlice().wasQueued =
        !waitBudget.acquireQuery(wait.request().getProgress(), () -> pollShards(wait, startsWait));
  }

  private ProgressQuery createQuery(WaitForRepairsRequest request) {
    Requests.checkLimit("revision", request.getRevision(), member.getEvidence().getRevision());
    long[] hashes =
        request.getKeysCount() == 0
            ? member.revisions.findWrittenHashes(request.getRevision())
            : request.getKeysList().stream()
                .mapToLong(key -> KeyHash.of(key.getKindValue(), key.getKey()))
                .toArray();
    ProgressQuery query =
        ProgressQuery.newBuilder()
            .setRevision(request.getRevision())
            .setAreKeysUnknown(hashes == null)
            .addAllKeyHashes(hashes == null ? List.of() : LongArrayList.wrap(hashes))
            .build();
    checkWriteIsInEffect(query);
    return query;
  }

  /** Call after a barrier. Without the write, its dependents would count as repaired. */
  private void checkWriteIsInEffect(ProgressQuery query) {
    long revision = query.getRevision();
    if (revision < member.getRecoveryEpoch()) {
      throw new RequestException(
          ErrorCode.ERROR_CODE_FAILED_PRECONDITION,
          "a recovery or restore after revision "
              + revision
              + " may have lost that write; read its keys, repeat it if necessary, and wait for the new revision");
    }
    ReplacedDeployments.checkNotReplaced(query, member.getEvidence());
  }

  private void pollShards(Wait wait, boolean startsWait) {
    InspectionRequest.Builder poll = wait.request().toBuilder().setStartsWait(startsWait);
    var _ =
        calls
            .retryAfterSplit(
                () -> calls.callAllShards(ShardRequest.newBuilder().setInspection(poll).build()))
            .thenAccept(
                replies ->
                    receiveProgress(wait, replies.stream().map(ShardReply::getProgress).toList()))
            .exceptionally(
                error -> {
                  wait.result().completeExceptionally(error);
                  return null;
                });
  }

  private void receiveProgress(Wait wait, List<ShardProgress> parts) {
    checkWriteIsInEffect(wait.request().getProgress());
    RepairProgress.Builder total = RepairProgress.newBuilder();
    for (ShardProgress part : parts) {
      total
          .setStaleCount(total.getStaleCount() + part.getProgress().getStaleCount())
          .setFailedCount(total.getFailedCount() + part.getProgress().getFailedCount())
          .setIsScanning(total.getIsScanning() || part.getProgress().getIsScanning());
    }
    boolean hasStaleFacts = total.getIsScanning() || total.getStaleCount() > 0;
    boolean lacksInputCommits =
        !hasStaleFacts && !parts.stream().allMatch(part -> reflectsInputCommits(part, parts));
    total.setIsDone(
        !hasStaleFacts
            && !lacksInputCommits
            && ((total.getFailedCount() == 0
                    && parts.stream().noneMatch(ShardProgress::getHasUndeterminedFacts))
                || parts.stream()
                    .allMatch(part -> part.getUnchangedNanos() >= FAILURE_DEBOUNCE_NANOS)));
    long elapsedNanos = member.loop.getNanoTime() - wait.startNanos();
    // Each new wait needs an exchange between the leaders, so calls without the time for one would
    // never succeed.
    long timeoutNanos =
        Math.max(wait.timeoutNanos(), lacksInputCommits ? MIN_EXCHANGE_TIMEOUT_NANOS : 0);
    ProgressQuery query = wait.request().getProgress();
    long remainingSliceNanos =
        (total.getStaleCount() > 0 ? STALE_TIME_SLICE_NANOS : FINAL_TIME_SLICE_NANOS)
            - wait.timeSlice().recordProgress(member.loop.getNanoTime());
    if (wait.timeSlice().wasQueued && total.getStaleCount() == 0) {
      // The shards may evict the write before the caller's next call leaves the queue.
      timeoutNanos = Math.max(timeoutNanos, elapsedNanos + remainingSliceNanos);
    }
    if (total.getIsDone()) {
      confirmCompletion(wait, total.build());
    } else if (elapsedNanos >= timeoutNanos || wait.cancellation().isCancelled()) {
      wait.result().complete(total.build());
    } else if (remainingSliceNanos <= 0 && waitBudget.isContended(query)) {
      waitBudget.releaseQuery(query);
      requestTimeSlice(wait, false);
    } else {
      long intervalNanos =
          Math.max(
              Math.clamp(elapsedNanos / 8, MIN_POLL_INTERVAL_NANOS, MAX_POLL_INTERVAL_NANOS),
              POLL_NANOS_PER_CALL * scheduledPollCount++ * parts.size());
      member.loop.schedule(
          Math.min(intervalNanos, timeoutNanos - elapsedNanos),
          () -> {
            scheduledPollCount--;
            pollShards(wait, false);
          });
    }
  }

  /**
   * Whether {@code part} counts no fact as blocked by an input that {@code parts} count as
   * repaired.
   */
  private static boolean reflectsInputCommits(ShardProgress part, List<ShardProgress> parts) {
    return part.getInputVersionsMap().entrySet().stream()
        .allMatch(
            entry ->
                entry.getKey() < parts.size()
                    && entry.getValue() >= parts.get(entry.getKey()).getChangedVersion());
  }

  /**
   * The shards may have answered from a recovery or rollback that this node has not applied yet.
   */
  private void confirmCompletion(Wait wait, RepairProgress progress) {
    var _ =
        calls
            .readAfterBarrier(
                () -> {
                  checkWriteIsInEffect(wait.request().getProgress());
                  return wait.result().complete(progress);
                })
            .exceptionally(wait.result()::completeExceptionally);
  }
}
