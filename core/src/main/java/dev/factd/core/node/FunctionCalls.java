package dev.factd.core.node;

import dev.factd.core.api.RequestException;
import dev.factd.core.api.Requests;
import dev.factd.core.root.Deployment;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.root.FunctionRows;
import dev.factd.core.root.LeaderDirectory;
import dev.factd.core.table.KeyHash;
import dev.factd.core.wire.FunctionsReply;
import dev.factd.core.wire.ShardReply;
import dev.factd.core.wire.ShardRequest;
import dev.factd.protocol.Change;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.FunctionInfo;
import dev.factd.protocol.FunctionStatus;
import dev.factd.protocol.FunctionVersion;
import dev.factd.protocol.GetRolloutRequest;
import dev.factd.protocol.ListFunctionsResponse;
import dev.factd.protocol.ListWorkersResponse;
import dev.factd.protocol.OfferedFunction;
import dev.factd.protocol.Rollout;
import dev.factd.protocol.RolloutAction;
import dev.factd.protocol.RolloutChange;
import dev.factd.protocol.RolloutState;
import dev.factd.protocol.VersionWorkers;
import dev.factd.protocol.WorkerInfo;
import dev.factd.protocol.WriteRequest;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Describes functions, rollouts and workers, and checks {@code require_worker}. Thread-safe. */
final class FunctionCalls {
  private final Member member;
  private final EvidenceTable evidence;
  private final ClusterCalls calls;

  FunctionCalls(Member member, ClusterCalls calls) {
    this.member = member;
    this.evidence = member.getEvidence();
    this.calls = calls;
  }

  CompletableFuture<Rollout> getRollout(GetRolloutRequest request) {
    Requests.checkKey("function", request.getFunction());
    return calls.readAfterBarrier(
        () -> {
          Rollout rollout = readRollout(request.getFunction());
          return request.getIncludeRanges()
              ? rollout.toBuilder()
                  .addAllRanges(
                      FunctionRows.listRanges(evidence.findFunctionRecord(request.getFunction())))
                  .build()
              : rollout;
        });
  }

  private Rollout readRollout(String function) {
    return FunctionRows.getRollout(evidence.findFunctionRecord(function)).getStatus().toBuilder()
        .setFunction(function)
        .build();
  }

  CompletableFuture<ListWorkersResponse> listWorkers() {
    return queryShards()
        .thenApply(
            replies ->
                ListWorkersResponse.newBuilder().addAllWorkers(mergeWorkers(replies)).build());
  }

  CompletableFuture<ListFunctionsResponse> listFunctions() {
    return queryShards().thenApply(this::mergeFunctions);
  }

  /** Asks one shard of each leading node for that node's workers. */
  private CompletableFuture<List<FunctionsReply>> queryShards() {
    return calls.callAfterBarrier(
        () -> {
          Set<Integer> askedNodeIds = new HashSet<>();
          return ClusterCalls.awaitAll(
              IntStream.range(0, member.getShardCount())
                  .mapToObj(
                      shard -> {
                        int leaderId =
                            member.directory.getLeaderId(LeaderDirectory.getGroupId(shard));
                        boolean listsWorkers =
                            leaderId == LeaderDirectory.NO_LEADER || askedNodeIds.add(leaderId);
                        return member
                            .calls
                            .call(shard, ShardRequest.newBuilder().setFunctionsQuery(listsWorkers))
                            .thenApply(ShardReply::getFunctions);
                      })
                  .toList());
        });
  }

  private static List<WorkerInfo> mergeWorkers(List<FunctionsReply> replies) {
    Map<List<?>, WorkerInfo> workers = new LinkedHashMap<>();
    for (FunctionsReply reply : replies) {
      for (WorkerInfo worker : reply.getWorkersList()) {
        workers.merge(
            List.of(worker.getId(), worker.getName(), worker.getFunctionsList()),
            worker,
            FunctionCalls::mergeStreams);
      }
    }
    return workers.values().stream().sorted(Comparator.comparing(WorkerInfo::getName)).toList();
  }

  private static WorkerInfo mergeStreams(WorkerInfo first, WorkerInfo second) {
    return first.toBuilder()
        .setSlotCount(Math.max(first.getSlotCount(), second.getSlotCount()))
        .setLeaseCount(Math.max(first.getLeaseCount(), second.getLeaseCount()))
        .clearNodeIds()
        .addAllNodeIds(
            Stream.concat(first.getNodeIdsList().stream(), second.getNodeIdsList().stream())
                .distinct()
                .sorted()
                .toList())
        .build();
  }

  private ListFunctionsResponse mergeFunctions(List<FunctionsReply> replies) {
    Map<String, FunctionInfo.Builder> functions = new TreeMap<>();
    evidence.listFunctions().forEach(name -> functions.put(name, describeFunction(name)));
    for (FunctionsReply reply : replies) {
      for (FunctionStatus status : reply.getFunctionsList()) {
        FunctionInfo.Builder function =
            functions.computeIfAbsent(status.getFunction(), this::describeFunction);
        function
            .setStaleCount(function.getStaleCount() + status.getStaleCount())
            .setFailedCount(function.getFailedCount() + status.getFailedCount());
      }
    }
    countWorkers(replies)
        .forEach(
            (name, versions) ->
                versions
                    .values()
                    .forEach(functions.computeIfAbsent(name, this::describeFunction)::addWorkers));
    ListFunctionsResponse.Builder response = ListFunctionsResponse.newBuilder();
    functions.values().forEach(response::addFunctions);
    return response.build();
  }

  private FunctionInfo.Builder describeFunction(String name) {
    FunctionInfo.Builder function =
        FunctionInfo.newBuilder()
            .setFunction(name)
            .setVersion(
                evidence.getDeployment(KeyHash.of(KeyHash.FUNCTION, name), name).getBaseVersion());
    Rollout rollout = readRollout(name);
    return rollout.getState() == RolloutState.ROLLOUT_STATE_NONE
        ? function
        : function.setRollout(rollout.toBuilder().clearSamples());
  }

  /** Returns the workers by function and version. */
  private static Map<String, Map<Integer, VersionWorkers.Builder>> countWorkers(
      List<FunctionsReply> replies) {
    Map<String, Map<Integer, VersionWorkers.Builder>> counts = new TreeMap<>();
    for (WorkerInfo worker : mergeWorkers(replies)) {
      for (OfferedFunction offer : worker.getFunctionsList()) {
        VersionWorkers.Builder count =
            counts
                .computeIfAbsent(offer.getFunction(), _ -> new TreeMap<>())
                .computeIfAbsent(offer.getVersion(), VersionWorkers.newBuilder()::setVersion);
        count
            .setWorkerCount(count.getWorkerCount() + 1)
            .setSlotCount(count.getSlotCount() + worker.getSlotCount());
      }
    }
    return counts;
  }

  /** Fails with FAILED_PRECONDITION. Completes at once if no change requires a worker. */
  CompletableFuture<?> checkRequiredWorkers(WriteRequest request) {
    if (request.getChangesList().stream().noneMatch(FunctionCalls::requiresWorker)) {
      return CompletableFuture.completedFuture(request);
    }
    return queryShards()
        .thenApply(FunctionCalls::countWorkers)
        .thenAccept(
            counts ->
                request.getChangesList().stream()
                    .filter(FunctionCalls::requiresWorker)
                    .forEach(change -> checkVersion(change, counts)));
  }

  private static boolean requiresWorker(Change change) {
    RolloutChange rollout = change.getChangeRollout();
    return change.getSetFunctionVersion().getRequireWorker()
        || (rollout.getRequireWorker()
            && rollout.getAction() == RolloutAction.ROLLOUT_ACTION_START);
  }

  private void checkVersion(
      Change change, Map<String, Map<Integer, VersionWorkers.Builder>> workerCounts) {
    FunctionVersion deployment = change.getSetFunctionVersion();
    RolloutChange rollout = change.getChangeRollout();
    String function = change.hasChangeRollout() ? rollout.getFunction() : deployment.getFunction();
    int version = change.hasChangeRollout() ? rollout.getVersion() : deployment.getVersion();
    Set<Integer> versions = workerCounts.getOrDefault(function, Map.of()).keySet();
    // An earlier attempt of this write may have been applied before the worker left.
    Deployment current = evidence.getDeployment(KeyHash.of(KeyHash.FUNCTION, function), function);
    boolean isSet =
        evidence.findFunctionRecord(function) != null
            && version == current.getNextVersion()
            && (change.hasChangeRollout() || version == current.getBaseVersion());
    if (!isSet && !versions.contains(version)) {
      throw new RequestException(
          ErrorCode.ERROR_CODE_FAILED_PRECONDITION,
          "no connected worker has version %s of function '%s'; %s"
              .formatted(
                  version,
                  function,
                  versions.isEmpty()
                      ? "none has a function of that name"
                      : "workers have the versions " + versions));
    }
  }
}
