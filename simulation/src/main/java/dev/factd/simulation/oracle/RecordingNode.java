package dev.factd.simulation.oracle;

import static dev.factd.simulation.runtime.Invariant.P1_ACKNOWLEDGED_WRITE_SURVIVES;
import static dev.factd.simulation.runtime.Invariant.P4_NOTICE_IS_DELIVERED;
import static dev.factd.simulation.runtime.Invariant.P5_MINORITY_REFUSES;
import static dev.factd.simulation.runtime.Invariant.P6_RECOVERING_NODE_REFUSES;
import static dev.factd.simulation.runtime.Invariant.REQUEST_IS_ANSWERED;
import static dev.factd.simulation.runtime.Invariant.RULE_10_RETRY_APPLIES_ONCE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.factd.core.api.Cancellation;
import dev.factd.core.api.EventLoop;
import dev.factd.core.api.NodeApi;
import dev.factd.core.api.RequestException;
import dev.factd.core.api.Session;
import dev.factd.core.wire.PeerMessage;
import dev.factd.protocol.Change;
import dev.factd.protocol.ChangeMembershipRequest;
import dev.factd.protocol.ConsumeRequest;
import dev.factd.protocol.ConsumeResponse;
import dev.factd.protocol.CreateRequestIdResponse;
import dev.factd.protocol.DefineRequest;
import dev.factd.protocol.DefineResponse;
import dev.factd.protocol.Definition;
import dev.factd.protocol.EvidenceRecord;
import dev.factd.protocol.ExplainRequest;
import dev.factd.protocol.ExplainResponse;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.GetRequest;
import dev.factd.protocol.GetResponse;
import dev.factd.protocol.GetRolloutRequest;
import dev.factd.protocol.InitClusterRequest;
import dev.factd.protocol.InitClusterResponse;
import dev.factd.protocol.ListFactsRequest;
import dev.factd.protocol.ListFactsResponse;
import dev.factd.protocol.ListFunctionsRequest;
import dev.factd.protocol.ListFunctionsResponse;
import dev.factd.protocol.ListWorkersRequest;
import dev.factd.protocol.ListWorkersResponse;
import dev.factd.protocol.ListedFact;
import dev.factd.protocol.LookupRequest;
import dev.factd.protocol.LookupResponse;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.NodeStatus;
import dev.factd.protocol.Notice;
import dev.factd.protocol.NoticeBatch;
import dev.factd.protocol.RepairProgress;
import dev.factd.protocol.ReserveStopRequest;
import dev.factd.protocol.ReserveStopResponse;
import dev.factd.protocol.Revisions;
import dev.factd.protocol.Rollout;
import dev.factd.protocol.ScanEvidenceRequest;
import dev.factd.protocol.ScanEvidenceResponse;
import dev.factd.protocol.ScanFactsRequest;
import dev.factd.protocol.ScanFactsResponse;
import dev.factd.protocol.ScannedFact;
import dev.factd.protocol.Slots;
import dev.factd.protocol.SubscribeRequest;
import dev.factd.protocol.SubscribeResponse;
import dev.factd.protocol.Topology;
import dev.factd.protocol.TrustDisksRequest;
import dev.factd.protocol.TrustDisksResponse;
import dev.factd.protocol.UnsubscribeRequest;
import dev.factd.protocol.UnsubscribeResponse;
import dev.factd.protocol.WaitForRepairsRequest;
import dev.factd.protocol.WorkRequest;
import dev.factd.protocol.WorkResponse;
import dev.factd.protocol.WriteOutcome;
import dev.factd.protocol.WriteRequest;
import dev.factd.protocol.WriteResponse;
import dev.factd.protocol.WriteResponses;
import dev.factd.simulation.model.Values;
import dev.factd.simulation.oracle.History.Instant;
import dev.factd.simulation.oracle.History.KnownVersions;
import dev.factd.simulation.oracle.History.Listing;
import dev.factd.simulation.runtime.Scheduler;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Records the calls to one node, and checks the invariants that need no recomputation. */
public final class RecordingNode implements NodeApi {
  private static final long ANSWER_TIMEOUT_NANOS = 40 * Scheduler.SECOND;

  private final NodeApi node;
  private final NodeProbe probe;
  private final History history;
  private final Scheduler scheduler;

  public RecordingNode(NodeApi node, NodeProbe probe, History history) {
    this.node = node;
    this.probe = probe;
    this.history = history;
    this.scheduler = history.scheduler;
  }

  @Override
  public long getRestoreRevision() {
    return node.getRestoreRevision();
  }

  @Override
  public int getNodeId() {
    return node.getNodeId();
  }

  @Override
  public void writeEvidence(
      List<WriteRequest> requests,
      Cancellation cancellation,
      Executor executor,
      Consumer<WriteResponses> sink) {
    Map<Long, CompletableFuture<WriteResponse>> futuresBySequence = new HashMap<>();
    for (WriteRequest request : requests) {
      var _ =
          observeWrite(
              request,
              () ->
                  futuresBySequence.computeIfAbsent(
                      request.getId().getSequence(), _ -> new CompletableFuture<>()));
    }
    node.writeEvidence(
        requests,
        cancellation,
        executor,
        responses -> {
          for (WriteResponse response : responses.getResponsesList()) {
            CompletableFuture<WriteResponse> future =
                futuresBySequence.remove(response.getSequence());
            history.checkInvariant(
                REQUEST_IS_ANSWERED, future != null, () -> "a second " + response);
            if (future != null && response.hasError()) {
              future.completeExceptionally(new RequestException(response.getError()));
            } else if (future != null) {
              future.complete(response);
            }
          }
          sink.accept(responses);
        });
  }

  @Override
  public CompletableFuture<WriteResponse> write(
      WriteRequest request, Cancellation cancellation, Consumer<List<Change>> stageCheck) {
    return observeWrite(request, () -> node.write(request, cancellation, stageCheck));
  }

  private CompletableFuture<WriteResponse> observeWrite(
      WriteRequest request, Supplier<CompletableFuture<WriteResponse>> call) {
    Instant start = history.getInstant();
    History.Write write =
        history.writes.computeIfAbsent(
            request.getId(),
            _ -> new History.Write(history.stageParts.expandWrite(request), start));
    write.receiverNodeIds.set(probe.getNodeId());
    return observeCall(request, call.get(), response -> recordWrite(write, response));
  }

  private void recordWrite(History.Write write, WriteResponse response) {
    if (response.getOutcome() == WriteOutcome.WRITE_OUTCOME_HISTORY_EXPIRED) {
      return;
    }
    WriteResponse first = write.response;
    if (first == null) {
      write.response = response;
      write.endNanos = scheduler.getTimeNanos();
    } else {
      history.checkInvariant(
          RULE_10_RETRY_APPLIES_ONCE,
          first.getOutcome() == response.getOutcome()
              && first.getRevision() == response.getRevision()
              && first.getIsOverwritten() == response.getIsOverwritten(),
          () -> "write " + write.request + " got " + first + " and then " + response);
    }
    history.recordRevision(Revisions.getEntryRevision(response));
    // A node that only receives can rightly report a write that a retry sent through another node.
    history.checkInvariant(
        P5_MINORITY_REFUSES,
        !probe.isUnreachableSince(write.start.timeNanos())
            && (write.receiverNodeIds.cardinality() > 1
                || !probe.isUnableToSendSince(write.start.timeNanos())),
        () -> "node " + probe.getNodeId() + " acknowledged " + write.request + " in a minority");
  }

  @Override
  public CompletableFuture<GetResponse> getEvidence(GetRequest request, Cancellation cancellation) {
    Instant start = history.getInstant();
    return observeCall(
        request, node.getEvidence(request, cancellation), response -> recordGet(start, response));
  }

  private void recordGet(Instant start, GetResponse response) {
    history.checkInvariant(
        P1_ACKNOWLEDGED_WRITE_SURVIVES,
        response.getRevision() >= start.knownRevision(),
        () -> "a get that began at " + start + " returned revision " + response.getRevision());
    checkMajorityWasReachable(start, "returned evidence");
    history.recordRevision(response.getRevision());
    for (EvidenceRecord record : response.getRecordsList()) {
      long value = Values.decodeRecord(record.getVersion(), record.getValue());
      history.evidenceReads.add(
          new History.EvidenceRead(
              record.getKey(), record.getVersion(), value, response.getRevision()));
    }
  }

  @Override
  public CompletableFuture<DefineResponse> define(
      DefineRequest request, Cancellation cancellation) {
    List<History.Interval> attempts =
        request.getDefinitionsList().stream()
            .map(definition -> history.addDefineAttempt(definition.getKey()))
            .toList();
    return observeCall(
        request,
        node.define(request, cancellation),
        _ -> attempts.forEach(attempt -> attempt.endNanos = scheduler.getTimeNanos()));
  }

  @Override
  public void lookup(
      LookupRequest request,
      EventLoop loop,
      Cancellation cancellation,
      Consumer<LookupResponse> sink) {
    Instant start = history.getInstant();
    List<KnownVersions> known =
        request.getKeysList().stream().map(history::getKnownVersions).toList();
    BitSet answeredIndexes = new BitSet();
    ListMultimap<String, History.Interval> defineAttempts = ArrayListMultimap.create();
    for (Definition definition : request.getDefinitionsList()) {
      for (int count = Collections.frequency(request.getKeysList(), definition.getKey());
          count > 0;
          count--) {
        defineAttempts.put(definition.getKey(), history.addDefineAttempt(definition.getKey()));
      }
    }
    traceMessage("receives", request);
    requireAnswer(request, () -> answeredIndexes.cardinality() == request.getKeysCount());
    node.lookup(
        request,
        loop,
        cancellation,
        response -> {
          traceMessage("sends", response);
          for (LookupResult result : response.getResultsList()) {
            int index = (int) (result.getId() - request.getFirstId());
            history.checkInvariant(
                REQUEST_IS_ANSWERED,
                !answeredIndexes.get(index),
                () -> "second result " + result + " for " + request);
            answeredIndexes.set(index);
            finishDefineAttempt(defineAttempts.get(request.getKeys(index)), result);
            recordLookup(request.getKeys(index), start, known.get(index), result);
            recordValue(request.getKeys(index), result);
          }
          sink.accept(response);
        });
  }

  /** A lookup that was neither refused nor denied its definition has the effect of a Define. */
  private void finishDefineAttempt(List<History.Interval> attempts, LookupResult result) {
    boolean isDenied =
        result.getStatus() == FactStatus.FACT_STATUS_NOT_FOUND && !result.getMessage().isEmpty();
    if (!attempts.isEmpty() && !isDenied && result.getStatus() != FactStatus.FACT_STATUS_REFUSED) {
      attempts.removeFirst().endNanos = scheduler.getTimeNanos();
    }
  }

  private void recordLookup(String key, Instant start, KnownVersions known, LookupResult result) {
    if (result.getStatus() == FactStatus.FACT_STATUS_REFUSED) {
      return;
    }
    if (result.getStatus() == FactStatus.FACT_STATUS_VALID) {
      checkMajorityWasReachable(start, "returned VALID for " + key);
      history.checkInvariant(
          P6_RECOVERING_NODE_REFUSES,
          probe.hasCaughtUp(),
          () -> "node " + probe.getNodeId() + " returned VALID for " + key + " while recovering");
    }
    history.lookups.add(
        new History.Lookup(probe.getNodeId(), key, start, known, scheduler.getTimeNanos(), result));
    history.recordVersion(key, result.getVersion(), result.getStatus());
  }

  private void recordValue(String key, LookupResult result) {
    if (result.getStatus() == FactStatus.FACT_STATUS_VALID || result.hasStaleValue()) {
      long value =
          Values.decodeValue(result.hasStaleValue() ? result.getStaleValue() : result.getValue());
      history.factValues.add(new History.FactValue(key, result.getVersion(), value));
    }
  }

  @Override
  public CompletableFuture<ExplainResponse> explain(
      ExplainRequest request, Cancellation cancellation) {
    Instant start = history.getInstant();
    KnownVersions known = history.getKnownVersions(request.getKey());
    return observeCall(
        request,
        node.explain(request, cancellation),
        response -> {
          LookupResult.Builder result = LookupResult.newBuilder();
          result.setStatus(response.getStatus()).setVersion(response.getVersion());
          recordLookup(request.getKey(), start, known, result.build());
          history.explanations.add(response);
        });
  }

  @Override
  public CompletableFuture<ScanFactsResponse> scanFacts(ScanFactsRequest request) {
    Instant start = history.getInstant();
    return observeCall(
        request, node.scanFacts(request), response -> recordScan(request, start, response));
  }

  private void recordScan(ScanFactsRequest request, Instant start, ScanFactsResponse response) {
    Set<String> listedKeys = new HashSet<>();
    for (ScannedFact fact : response.getFactsList()) {
      String key = fact.getDefinition().getKey();
      listedKeys.add(key);
      recordLookup(key, start, KnownVersions.NONE, fact.getResult());
      recordValue(key, fact.getResult());
    }
    if (request.getCursor() == 0 && response.getNextCursor() == 0) {
      int shardCount = probe.getShardCount();
      Predicate<String> isOmitted =
          key ->
              !listedKeys.contains(key)
                  && key.startsWith(request.getPrefix())
                  && Slots.getShard(key.getBytes(UTF_8), shardCount) == request.getShard();
      history.scans.add(new History.Scan(isOmitted, start.timeNanos(), scheduler.getTimeNanos()));
    }
  }

  @Override
  public CompletableFuture<ScanEvidenceResponse> scanEvidence(
      ScanEvidenceRequest request, Cancellation cancellation) {
    return observeCall(
        request,
        node.scanEvidence(request, cancellation),
        response -> {
          for (EvidenceRecord record : response.getRecordsList()) {
            long version = record.getVersion();
            long value = Values.decodeValue(record.getValue());
            history.recordRevision(version);
            history.evidenceReads.add(
                new History.EvidenceRead(record.getKey(), version, value, version));
          }
        });
  }

  @Override
  public Session<WorkRequest> openWorkSession(Session.Sink<WorkResponse> sink) {
    WorkRecorder recorder = new WorkRecorder(probe, history);
    return observeSession(
        node.openWorkSession(observeSink(sink, recorder::recordResponse)), recorder::recordRequest);
  }

  @Override
  public Session<ConsumeRequest> openConsumeSession(
      Session.Sink<ConsumeResponse> sink, Consumer<String> prefixCheck) {
    return observeSession(
        node.openConsumeSession(observeSink(sink, this::recordNotices), prefixCheck),
        request -> {});
  }

  private void recordNotices(ConsumeResponse response) {
    for (NoticeBatch batch : response.getBatchesList()) {
      long previousVersion = 0;
      for (Notice delivered : batch.getNoticesList()) {
        if (delivered.hasValue()) {
          history.factValues.add(
              new History.FactValue(
                  delivered.getKey(),
                  delivered.getVersion(),
                  Values.decodeValue(delivered.getValue())));
        }
        Notice notice = delivered.toBuilder().clearValue().clearInputs().build();
        Notice earlier = history.getNotices(notice.getKey()).put(notice.getVersion(), notice);
        history.checkInvariant(
            P4_NOTICE_IS_DELIVERED,
            earlier == null || earlier.equals(notice),
            () -> "one version has the notices " + earlier + " and " + notice);
        history.checkInvariant(
            P4_NOTICE_IS_DELIVERED,
            previousVersion < notice.getVersion() && notice.getVersion() <= batch.getLastVersion(),
            () -> "notices are not in version order: " + batch);
        previousVersion = notice.getVersion();
        history.recordRevision(notice.getRevision());
        history.recordVersion(notice.getKey(), notice.getVersion(), FactStatus.FACT_STATUS_VALID);
      }
    }
  }

  @Override
  public CompletableFuture<ListFactsResponse> listFacts(ListFactsRequest request) {
    Instant start = history.getInstant();
    Listing earlierPages =
        request.getCursor() == 0
            ? new Listing(request, List.of(), start.timeNanos(), start.timeNanos())
            : history.unfinishedListings.get(request);
    return observeCall(
        request,
        node.listFacts(request),
        page -> {
          for (ListedFact fact : page.getFactsList()) {
            LookupResult.Builder result = LookupResult.newBuilder();
            result.setStatus(fact.getStatus()).setVersion(fact.getVersion());
            recordLookup(fact.getKey(), start, KnownVersions.NONE, result.build());
          }
          if (earlierPages != null && !request.getOmitFacts()) {
            recordPage(earlierPages, page);
          }
        });
  }

  private void recordPage(Listing earlierPages, ListFactsResponse page) {
    Listing listing =
        new Listing(
            earlierPages.request(),
            Stream.concat(earlierPages.facts().stream(), page.getFactsList().stream()).toList(),
            earlierPages.startNanos(),
            scheduler.getTimeNanos());
    if (page.getNextCursor() == 0) {
      history.listings.add(listing);
    } else {
      history.unfinishedListings.put(
          listing.request().toBuilder().setCursor(page.getNextCursor()).build(), listing);
    }
  }

  @Override
  public CompletableFuture<RepairProgress> waitForRepairs(
      WaitForRepairsRequest request, Cancellation cancellation) {
    long startNanos = scheduler.getTimeNanos();
    return observeCall(
        request,
        node.waitForRepairs(request, cancellation)
            .whenComplete(
                (_, error) -> {
                  if (error != null && isReplacedDeployment(error)) {
                    history.replacedWaits.add(request);
                  }
                }),
        progress -> {
          if (progress.getIsDone()) {
            history.finishedWaits.add(
                new History.FinishedWait(request, progress, startNanos, scheduler.getTimeNanos()));
          }
        });
  }

  @Override
  public CompletableFuture<Rollout> getRollout(GetRolloutRequest request) {
    return observeCall(request, node.getRollout(request), response -> {});
  }

  @Override
  public CompletableFuture<ListFunctionsResponse> listFunctions() {
    return observeCall(
        ListFunctionsRequest.getDefaultInstance(), node.listFunctions(), response -> {});
  }

  @Override
  public CompletableFuture<ListWorkersResponse> listWorkers() {
    return observeCall(ListWorkersRequest.getDefaultInstance(), node.listWorkers(), response -> {});
  }

  /** Whether a wait has failed because another function version replaced the awaited one. */
  public static boolean isReplacedDeployment(Throwable error) {
    return error.toString().contains("which replaced its deployment");
  }

  @Override
  public CompletableFuture<SubscribeResponse> subscribe(SubscribeRequest request) {
    return observeCall(request, node.subscribe(request), response -> {});
  }

  @Override
  public CompletableFuture<UnsubscribeResponse> unsubscribe(UnsubscribeRequest request) {
    return observeCall(request, node.unsubscribe(request), response -> {});
  }

  @Override
  public CompletableFuture<CreateRequestIdResponse> createRequestId() {
    return observeCall("createRequestId", node.createRequestId(), _ -> {});
  }

  @Override
  public CompletableFuture<Topology> getTopology() {
    return node.getTopology();
  }

  @Override
  public CompletableFuture<NodeStatus> getStatus() {
    return node.getStatus();
  }

  @Override
  public CompletableFuture<InitClusterResponse> initCluster(InitClusterRequest request) {
    return node.initCluster(request);
  }

  @Override
  public CompletableFuture<TrustDisksResponse> trustDisks(TrustDisksRequest request) {
    return node.trustDisks(request);
  }

  @Override
  public CompletableFuture<ReserveStopResponse> reserveStop(ReserveStopRequest request) {
    return node.reserveStop(request);
  }

  @Override
  public CompletableFuture<Topology> changeMembership(ChangeMembershipRequest request) {
    return observeCall(request, node.changeMembership(request), _ -> {});
  }

  @Override
  public void receiveMessage(int senderId, PeerMessage message) {
    node.receiveMessage(senderId, message);
  }

  private void checkMajorityWasReachable(Instant start, String action) {
    history.checkInvariant(
        P5_MINORITY_REFUSES,
        !probe.isInMinoritySince(start.timeNanos()),
        () -> "node " + probe.getNodeId() + " " + action + " in a minority since " + start);
  }

  private <R> CompletableFuture<R> observeCall(
      Object request, CompletableFuture<R> future, Consumer<R> recorder) {
    traceMessage("receives", request);
    requireAnswer(request, future::isDone);
    return future.whenComplete(
        (response, error) -> {
          if (error == null) {
            traceMessage("sends", response);
            recorder.accept(response);
          } else {
            traceMessage("fails with " + error + ":", request);
          }
        });
  }

  private void requireAnswer(Object request, BooleanSupplier isAnswered) {
    scheduler.schedule(
        ANSWER_TIMEOUT_NANOS,
        () ->
            REQUEST_IS_ANSWERED.checkProgress(
                isAnswered.getAsBoolean() || !probe.getProcess().isRunning(),
                () -> "node " + probe.getNodeId() + " did not answer " + request));
  }

  private <T> Session<T> observeSession(Session<T> session, Consumer<T> recorder) {
    return new Session<>() {
      @Override
      public void receiveRequest(T request) {
        traceMessage("receives", request);
        recorder.accept(request);
        session.receiveRequest(request);
      }

      @Override
      public void close() {
        scheduler.trace(() -> "node " + probe.getNodeId() + " loses a stream");
        session.close();
      }
    };
  }

  private <R> Session.Sink<R> observeSink(Session.Sink<R> sink, Consumer<R> recorder) {
    return new Session.Sink<>() {
      @Override
      public void sendResponse(R response) {
        traceMessage("sends", response);
        recorder.accept(response);
        sink.sendResponse(response);
      }

      @Override
      public boolean hasCapacity() {
        return sink.hasCapacity();
      }

      @Override
      public void fail(RequestException error) {
        traceMessage("ends a stream with", error.getDetail());
        sink.fail(error);
      }
    };
  }

  private void traceMessage(String action, Object message) {
    scheduler.trace(
        () ->
            String.format(
                Locale.ROOT,
                "node %d %s %s %s",
                probe.getNodeId(),
                action,
                message.getClass().getSimpleName(),
                message));
  }
}
