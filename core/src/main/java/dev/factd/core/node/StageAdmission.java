package dev.factd.core.node;

import com.google.common.util.concurrent.MoreExecutors;
import com.google.protobuf.ByteString;
import dev.factd.core.admission.Admission;
import dev.factd.core.admission.Handlers;
import dev.factd.core.api.Cancellation;
import dev.factd.core.api.RequestException;
import dev.factd.core.node.MemoryLimits.Growth;
import dev.factd.core.root.PrefixOwnership;
import dev.factd.core.root.RootRecord;
import dev.factd.core.root.StagedChangeList;
import dev.factd.core.root.StagedWrites;
import dev.factd.core.table.KeyHash;
import dev.factd.core.wire.LoggedWrite;
import dev.factd.protocol.Change;
import dev.factd.protocol.Condition;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.Limits;
import dev.factd.protocol.Put;
import dev.factd.protocol.SystemKeys;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Admits the parts and the publication of a staged write, and deletes the parts of one that is
 * refused. A publication is small, but every node must apply what its parts hold, so their rows are
 * reserved before it is logged. Thread-safe.
 */
final class StageAdmission {
  private static final int MAX_PUBLICATION_COUNT = 64;

  /** It exists while a node publishes a stage that takes much of the free memory. */
  private static final String LOCK_KEY = SystemKeys.STAGE_PREFIX + "lock";

  /** Above the timeout of a write. */
  private static final int LOCK_TTL_MILLIS = 35_000;

  /** After this time, the memory reports of the nodes include a stage that has applied. */
  private static final int REPORT_DELAY_MILLIS = 2_000;

  private static final int REFUSAL_TTL_MILLIS = 600_000;

  /** Sends an admitted write to the root log. */
  interface Submitter extends Function<LoggedWrite, CompletableFuture<WriteResponse>> {}

  /** A publication as it will be logged, and the memory that it adds. */
  private record Publication(LoggedWrite write, Growth growth) {}

  private final Member member;
  private final ClusterCalls calls;
  private final MemoryLimits memoryLimits;
  private final Function<WriteRequest, CompletableFuture<WriteResponse>> internalWriter;
  private final long unusedStageId;
  private final Executor reader;
  private final Admission publications = new Admission("staged writes", MAX_PUBLICATION_COUNT);

  /**
   * @param internalWriter logs a write of this node, without admission
   * @param unusedStageId the id of a stage that has no parts
   */
  StageAdmission(
      Member member,
      ClusterCalls calls,
      MemoryLimits memoryLimits,
      Function<WriteRequest, CompletableFuture<WriteResponse>> internalWriter,
      long unusedStageId) {
    this.member = member;
    this.calls = calls;
    this.memoryLimits = memoryLimits;
    this.internalWriter = internalWriter;
    this.unusedStageId = unusedStageId;
    this.reader = MoreExecutors.newSequentialExecutor(member.getBackgroundExecutor());
  }

  /** Admits a write that puts parts of the stage {@code stageId}. */
  CompletableFuture<WriteResponse> submitParts(
      long stageId, LoggedWrite write, Growth growth, Submitter submitter) {
    checkIsNotRefused(stageId);
    return reserveAndSubmit(stageId, write, growth, submitter);
  }

  /** Admits a write that has a stage. {@code growth} is that of its own changes. */
  CompletableFuture<WriteResponse> submitPublication(
      LoggedWrite write,
      Growth growth,
      Cancellation cancellation,
      Consumer<List<Change>> stageCheck,
      Submitter submitter) {
    publications.acquire(1);
    CompletableFuture<WriteResponse> result = new CompletableFuture<>();
    Handlers.runHandler(
        () ->
            calls
                .readAfterBarrier(() -> write)
                .thenApplyAsync(_ -> readStage(write, growth, cancellation, stageCheck), reader)
                .thenComposeAsync(
                    publication -> publishStage(write.getRequest(), publication, submitter),
                    member.loop),
        () -> publications.release(1),
        result);
    return result;
  }

  /**
   * Adds a condition on the version of each part, so that only the changes that were checked can
   * apply. An invalid stage is logged too, since it may be the retry of a write that has applied.
   */
  private Publication readStage(
      LoggedWrite write,
      Growth growth,
      Cancellation cancellation,
      Consumer<List<Change>> stageCheck) {
    if (cancellation.isCancelled()) {
      throw new RequestException(
          ErrorCode.ERROR_CODE_OVERLOADED,
          "the request was queued behind other staged writes until its deadline");
    }
    WriteRequest request = write.getRequest();
    checkIsNotRefused(request.getStage().getId());
    List<Condition> partConditions = new ArrayList<>();
    StagedChangeList changes =
        StagedWrites.readChanges(
            request,
            key -> {
              RootRecord row = findRow(key);
              partConditions.add(createCondition(key, row == null ? 0 : row.version()));
              return row;
            });
    WriteRequest.Builder logged = request.toBuilder();
    if (changes == null) {
      logged.getStageBuilder().setId(unusedStageId);
      return new Publication(write.toBuilder().setRequest(logged).build(), new Growth());
    }
    try {
      PrefixOwnership.checkChanges(member.getEvidence(), request, changes);
    } catch (RequestException e) {
      deleteParts(request.getStage().getId(), null);
      throw e;
    }
    stageCheck.accept(changes);
    memoryLimits.addStagedChanges(growth, changes);
    logged
        .addAllConditions(partConditions)
        .setKeepsUnchangedVersions(
            request.getKeepsUnchangedVersions() || request.getConditionsCount() == 0);
    return new Publication(write.toBuilder().setRequest(logged).build(), growth);
  }

  private CompletableFuture<WriteResponse> publishStage(
      WriteRequest request, Publication publication, Submitter submitter) {
    Supplier<CompletableFuture<WriteResponse>> submission =
        () ->
            reserveAndSubmit(
                request.getStage().getId(), publication.write(), publication.growth(), submitter);
    return (member.getMemoryAdmission().fitsBesideOtherNodes(publication.growth().size)
            ? submission.get()
            : runWithLock(submission))
        .thenApply(
            response ->
                response.getOutcome() == WriteOutcome.WRITE_OUTCOME_CONDITION_FAILED
                        && response.getFailedIndex() >= request.getConditionsCount()
                    ? response.toBuilder()
                        .setOutcome(WriteOutcome.WRITE_OUTCOME_INVALID_STAGE)
                        .clearFailedIndex()
                        .build()
                    : response);
  }

  /** A node does not know the reservations of other nodes, so they publish large stages in turn. */
  private CompletableFuture<WriteResponse> runWithLock(
      Supplier<CompletableFuture<WriteResponse>> submission) {
    return writeLock(0, LOCK_TTL_MILLIS)
        .handle(
            (lock, error) -> {
              if (error != null || lock.getOutcome() != WriteOutcome.WRITE_OUTCOME_APPLIED) {
                throw new RequestException(
                    ErrorCode.ERROR_CODE_OVERLOADED,
                    "the nodes may be short of memory while another staged write is published");
              }
              return lock.getRevision();
            })
        .thenCompose(
            lockRevision -> {
              CompletableFuture<WriteResponse> result = new CompletableFuture<>();
              Handlers.runHandler(submission, () -> {}, result);
              return result.whenComplete((_, error) -> releaseLock(lockRevision, error));
            });
  }

  /** The lock stays until it expires if the publication may still apply. */
  private void releaseLock(long lockRevision, @Nullable Throwable error) {
    if (error == null) {
      var _ = writeLock(lockRevision, REPORT_DELAY_MILLIS);
    } else if (error instanceof RequestException refusal
        && refusal.getDetail().getCode() != ErrorCode.ERROR_CODE_OUTCOME_UNKNOWN) {
      var _ = writeLock(lockRevision, 1);
    }
  }

  private CompletableFuture<WriteResponse> writeLock(long expectedVersion, int ttlMillis) {
    return internalWriter.apply(
        WriteRequest.newBuilder()
            .addChanges(createPut(LOCK_KEY, "", ttlMillis))
            .addConditions(createCondition(LOCK_KEY, expectedVersion))
            .build());
  }

  private CompletableFuture<WriteResponse> reserveAndSubmit(
      long stageId, LoggedWrite write, Growth growth, Submitter submitter) {
    return memoryLimits
        .runStep(
            memoryLimits.reserveGrowth(growth, reason -> deleteParts(stageId, reason)),
            () -> submitter.apply(write))
        .thenApply(
            response -> {
              if (response.getOutcome() != WriteOutcome.WRITE_OUTCOME_APPLIED) {
                deleteParts(stageId, null);
              }
              return response;
            });
  }

  /**
   * Deletes the parts of a refused stage, if it has any. A {@code refusal} is stored in their
   * place, so that every node gives the client's retries that cause, and not a missing part.
   */
  private void deleteParts(long stageId, @Nullable String refusal) {
    var _ =
        calls
            .readAfterBarrier(() -> createCleanup(stageId, refusal))
            .thenAccept(
                cleanup -> {
                  if (cleanup != null) {
                    var _ = internalWriter.apply(cleanup);
                  }
                });
  }

  private @Nullable WriteRequest createCleanup(long stageId, @Nullable String refusal) {
    RootRecord part =
        IntStream.range(0, Limits.MAX_STAGE_PART_COUNT)
            .mapToObj(index -> findRow(SystemKeys.getStageKey(stageId, index)))
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
    if (part == null) {
      return null;
    }
    // The condition fails if an earlier attempt of the publication has applied meanwhile.
    WriteRequest.Builder cleanup =
        WriteRequest.newBuilder()
            .addAllChanges(StagedWrites.createPartDeletes(stageId, Limits.MAX_STAGE_PART_COUNT))
            .addConditions(createCondition(part.key().toStringUtf8(), part.version()));
    if (refusal != null) {
      cleanup.addChanges(createPut(getRefusalKey(stageId), refusal, REFUSAL_TTL_MILLIS));
    }
    return cleanup.build();
  }

  private void checkIsNotRefused(long stageId) {
    RootRecord refusal = findRow(getRefusalKey(stageId));
    if (refusal != null) {
      throw new RequestException(
          ErrorCode.ERROR_CODE_OVERLOADED,
          refusal.value().toStringUtf8()
              + "; the parts of this staged write were deleted, so repeat it with a new stage id");
    }
  }

  private static String getRefusalKey(long stageId) {
    return SystemKeys.STAGE_PREFIX + Long.toUnsignedString(stageId) + "/refusal";
  }

  private @Nullable RootRecord findRow(String key) {
    RootRecord row = member.getEvidence().getRecord(KeyHash.of(KeyHash.EVIDENCE, key));
    return row == null || row.isDeleted() ? null : row;
  }

  private static Condition createCondition(String key, long version) {
    return Condition.newBuilder().setKey(key).setVersion(version).build();
  }

  private static Change createPut(String key, String value, int ttlMillis) {
    Put.Builder put = Put.newBuilder().setKey(key).setValue(ByteString.copyFromUtf8(value));
    return Change.newBuilder().setPut(put.setTtlMs(ttlMillis)).build();
  }
}
