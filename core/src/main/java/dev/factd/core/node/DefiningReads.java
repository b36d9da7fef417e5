package dev.factd.core.node;

import dev.factd.core.repair.worker.WorkerSession;
import dev.factd.core.shard.ShardReplica;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.LookupRequest;
import dev.factd.protocol.LookupResponse;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.ReadRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves a worker's read after its undefined inputs have got their definitions. Otherwise the
 * reader would wait for an undefined input, and lose its value. Thread-safe.
 */
final class DefiningReads {
  /** Runs a {@link DefiningLookup} on the node loop. */
  interface Lookups {
    CompletableFuture<?> lookUpAndDefine(
        LookupRequest request, long baseRevision, Consumer<LookupResponse> sink);
  }

  private final Member member;
  private final Lookups lookups;

  DefiningReads(Member member, Lookups lookups) {
    this.member = member;
    this.lookups = lookups;
  }

  /** Calls {@code onRefusal} if this node does not lead the shard. */
  void serveRead(ShardReplica replica, WorkerSession worker, ReadRequest read, Runnable onRefusal) {
    replica.runAsConfirmedLeader(
        leader -> {
          // The lease is held at this revision. The definitions undo no later delete.
          long baseRevision = member.getEvidence().getRevision();
          if (leader.getRepairs().admitDefinitions(worker, read)) {
            member.loop.execute(() -> defineInputs(replica, worker, read, baseRevision, onRefusal));
          }
        },
        _ -> onRefusal.run());
  }

  private void defineInputs(
      ShardReplica replica,
      WorkerSession worker,
      ReadRequest read,
      long baseRevision,
      Runnable onRefusal) {
    LookupRequest.Builder request =
        LookupRequest.newBuilder().addAllDefinitions(read.getDefinitionsList());
    read.getDefinitionsList().forEach(definition -> request.addKeys(definition.getKey()));
    List<LookupResult> missing = new ArrayList<>();
    var _ =
        lookups
            .lookUpAndDefine(
                request.build(),
                baseRevision,
                response ->
                    response.getResultsList().stream()
                        .filter(DefiningReads::isMissing)
                        .forEach(missing::add))
            .thenRun(
                () ->
                    replica.runAsLeader(
                        leader -> {
                          if (missing.isEmpty()) {
                            leader.getRepairs().receiveRead(worker, read);
                          } else {
                            leader
                                .getRepairs()
                                .refuseDefinitions(
                                    worker, read, baseRevision, findFailure(missing));
                          }
                        },
                        onRefusal));
  }

  private static boolean isMissing(LookupResult result) {
    return result.getStatus() == FactStatus.FACT_STATUS_NOT_FOUND
        || result.getStatus() == FactStatus.FACT_STATUS_REFUSED;
  }

  /** Returns null if the causes are temporary. */
  private static @Nullable String findFailure(List<LookupResult> missing) {
    return missing.stream()
        .filter(
            result ->
                result.getStatus() == FactStatus.FACT_STATUS_NOT_FOUND
                    ? !result.getMessage().isEmpty()
                    : result.getErrorCode() == ErrorCode.ERROR_CODE_INVALID_ARGUMENT
                        || result.getErrorCode() == ErrorCode.ERROR_CODE_FAILED_PRECONDITION)
        .map(result -> "an input cannot be defined: " + result.getMessage())
        .findFirst()
        .orElse(null);
  }
}
