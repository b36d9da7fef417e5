package dev.factd.core.shard;

import dev.factd.core.api.Cancellation;
import dev.factd.core.api.RequestException;
import dev.factd.core.fact.SplitState;
import dev.factd.core.log.LogReservation;
import dev.factd.core.log.TermLoop;
import dev.factd.core.notice.SubscriptionRequests;
import dev.factd.core.table.Pages;
import dev.factd.core.wire.FunctionQuery;
import dev.factd.core.wire.ShardReply;
import dev.factd.core.wire.ShardRequest;
import dev.factd.core.wire.SplitPart;
import dev.factd.protocol.DefineRequest;
import dev.factd.protocol.ErrorCode;
import dev.factd.protocol.ErrorDetail;
import dev.factd.protocol.Limits;
import java.util.Locale;
import java.util.function.Consumer;

/** Dispatches the requests that nodes send to a shard leader. Runs on the shard loop. */
final class RequestServer {
  private final ShardLeader leader;
  private final CallHistory calls;
  private final ReadQueue reads;
  private final SubscriptionRequests subscriptions;

  RequestServer(ShardLeader leader, TermLoop loop) {
    this.leader = leader;
    calls = new CallHistory(leader);
    reads = new ReadQueue(leader.shard, loop);
    subscriptions =
        new SubscriptionRequests(
            leader.shard, leader.log, leader.store.getOutbox(), leader.delivery);
  }

  /** Call through {@link ShardReplica#receiveRequest}. */
  void receiveRequest(ShardRequest request, Consumer<ShardReply.Builder> sender) {
    // Without a sweep, a deposed leader may have described a stale fact as VALID.
    Consumer<ShardReply.Builder> replier =
        reply -> {
          if (leader.store.lacksSweep()) {
            refuseRequest(sender);
          } else {
            sender.accept(reply);
          }
        };
    leader.repairs.getDefinitions().onBarrier();
    SplitState split = leader.store.getSplitState();
    if (RequestRouting.isMisrouted(request, split)) {
      replier.accept(ShardReply.newBuilder().setRequiredShardCount(split.map().shardCount()));
    } else if (leader.replica.host.isLossAccepted(leader.shard)) {
      // Until the layout has ended that permission, the shard may start empty again.
      refuseRequest(replier);
    } else if (request.hasDefine()) {
      calls.runOnce(
          request,
          replier,
          recordingReplier -> serveRequest(request, Cancellation.NONE, recordingReplier));
    } else if (request.hasExplain() || request.hasScan() || request.getInspection().hasList()) {
      reads.submitRead(
          request,
          request.hasExplain()
              ? leader.inspector.estimateExplanationCost(request.getExplain().getKey())
              : Pages.PAGE_SIZE,
          replier,
          (cancellation, onReply) -> serveRequest(request, cancellation, onReply));
    } else {
      serveRequest(request, Cancellation.NONE, replier);
    }
  }

  private void serveRequest(
      ShardRequest request, Cancellation cancellation, Consumer<ShardReply.Builder> replier) {
    ShardReply.Builder reply = ShardReply.newBuilder();
    Runnable refuse = () -> refuseRequest(replier);
    switch (request.getRequestCase()) {
      case LOOKUP ->
          leader.lookups.receiveLookup(request.getCallId(), request.getLookup(), replier);
      case DEFINE -> serveDefine(request.getDefine(), replier);
      case COLLISION_QUERY ->
          replier.accept(
              reply.setDefine(
                  leader.repairs.getDefinitions().findCollisions(request.getCollisionQuery())));
      case FUNCTION_QUERY -> replier.accept(checkFunctions(request.getFunctionQuery()));
      case EXPLAIN ->
          leader.inspector.explain(request.getExplain().getKey(), cancellation, replier, refuse);
      case SCAN ->
          leader.inspector.scanFacts(
              request.getScan(),
              request.getScanEndCursor(),
              response -> replier.accept(reply.setScan(response)),
              refuse);
      case FUNCTIONS_QUERY ->
          replier.accept(reply.setFunctions(leader.describeFunctions(request.getFunctionsQuery())));
      case ROLLOUT_QUERY ->
          replier.accept(reply.setRollout(leader.describeRollout(request.getRolloutQuery())));
      case INSPECTION -> leader.inspector.receiveRequest(request.getInspection(), replier, refuse);
      case SUBSCRIBE -> subscriptions.subscribe(request.getSubscribe(), replier, refuse);
      case UNSUBSCRIBE -> subscriptions.unsubscribe(request.getUnsubscribe(), replier, refuse);
      case SPLIT_CURSOR -> {
        SplitPart part = leader.handoff.exportPart(request.getSplitCursor());
        if (part == null) {
          refuse.run();
        } else {
          replier.accept(reply.setSplitPart(part));
        }
      }
      case REQUEST_NOT_SET -> refuse.run();
    }
  }

  private ShardReply.Builder checkFunctions(FunctionQuery query) {
    return leader.repairs.hasCapacityForFunctions(query.getFunctionsList())
        ? ShardReply.newBuilder()
        : createErrorReply(
            ErrorCode.ERROR_CODE_FAILED_PRECONDITION,
            String.format(
                Locale.ROOT,
                "shard %d would have more than %d functions with a stale fact or a worker; put what varies between facts in their parameters",
                leader.shard,
                Limits.MAX_FUNCTION_COUNT));
  }

  private void serveDefine(DefineRequest request, Consumer<ShardReply.Builder> replier) {
    LogReservation reservation = leader.log.tryReserve();
    if (reservation == null) {
      replier.accept(
          createErrorReply(ErrorCode.ERROR_CODE_OVERLOADED, "shard " + leader.shard + " is busy"));
      return;
    }
    try {
      ShardReply.Builder reply =
          ShardReply.newBuilder()
              .setDefine(leader.repairs.getDefinitions().define(request, reservation));
      leader.log.afterApplied(() -> replier.accept(reply), () -> refuseRequest(replier));
    } catch (RequestException e) {
      replier.accept(ShardReply.newBuilder().setError(e.getDetail()));
    }
  }

  static ShardReply.Builder createErrorReply(ErrorCode code, String message) {
    return ShardReply.newBuilder()
        .setError(ErrorDetail.newBuilder().setCode(code).setMessage(message));
  }

  /** The origin sends the request again, to the next leader. */
  void refuseRequest(Consumer<ShardReply.Builder> replier) {
    replier.accept(
        ShardReply.newBuilder()
            .setError(ShardReplica.createNotLeaderError(leader.shard).getDetail()));
  }
}
