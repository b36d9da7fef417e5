package dev.factd.core.node;

import dev.factd.core.api.RequestException;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.root.RootRecord;
import dev.factd.core.wire.ShardReply;
import dev.factd.core.wire.ShardRequest;
import dev.factd.protocol.Change;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.FunctionVersion;
import dev.factd.protocol.WriteRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Checks {@code require_worker} before a function version is logged. Thread-safe. */
final class FunctionVersionGuard {
  private final Member member;
  private final ClusterCalls calls;

  FunctionVersionGuard(Member member, ClusterCalls calls) {
    this.member = member;
    this.calls = calls;
  }

  /** Fails with FAILED_PRECONDITION. Completes at once if no change requires a worker. */
  CompletableFuture<?> checkWrite(WriteRequest request) {
    CompletableFuture<?> checks = CompletableFuture.completedFuture(request);
    for (Change change : request.getChangesList()) {
      FunctionVersion target = change.getSetFunctionVersion();
      if (target.getRequireWorker()) {
        ShardRequest query = ShardRequest.newBuilder().setWorkerQuery(target.getFunction()).build();
        checks =
            checks
                .thenCompose(_ -> calls.callAfterBarrier(() -> calls.callAllShards(query)))
                .thenAccept(replies -> checkVersion(target, replies));
      }
    }
    return checks;
  }

  private void checkVersion(FunctionVersion target, List<ShardReply> replies) {
    List<Integer> versions =
        replies.stream()
            .flatMap(reply -> reply.getWorkerVersionsList().stream())
            .distinct()
            .sorted()
            .toList();
    RootRecord row = member.getEvidence().findFunctionRecord(target.getFunction());
    // An earlier attempt of this write may have been applied before the worker left.
    boolean isSet = row != null && EvidenceTable.getFunctionVersion(row) == target.getVersion();
    if (!isSet && !versions.contains(target.getVersion())) {
      throw new RequestException(
          ErrorCode.ERROR_CODE_FAILED_PRECONDITION,
          "no connected worker has version %s of function '%s'; %s"
              .formatted(
                  target.getVersion(),
                  target.getFunction(),
                  versions.isEmpty()
                      ? "none has a function of that name"
                      : "workers have the versions " + versions));
    }
  }
}
