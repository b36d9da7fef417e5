package dev.factd.core.inspect;

import dev.factd.core.api.Cancellation;
import dev.factd.core.api.CoalescedTask;
import dev.factd.core.api.RequestException;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.FactStore;
import dev.factd.core.fact.InputRef;
import dev.factd.core.fact.Notices;
import dev.factd.core.fact.Outbox;
import dev.factd.core.log.LeaderLog;
import dev.factd.core.log.TermLoop;
import dev.factd.core.memory.HeapBudgets;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.table.KeyHash;
import dev.factd.core.table.Pages;
import dev.factd.core.wire.InspectionRequest;
import dev.factd.core.wire.ShardReply;
import dev.factd.protocol.ExplainResponse;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.FencingToken;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.ScanFactsRequest;
import dev.factd.protocol.ScanFactsResponse;
import dev.factd.protocol.ScannedFact;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Explains, scans and lists facts, and reports the progress of writes. Call it only after a barrier
 * and a leadership check.
 */
public final class FactInspector {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  // A commit may have read more keys than a definition can have.
  private static final int MAX_HINT_BYTES = 2 << 20;

  private static final int MIN_EXPLANATION_COST = 16;

  // An explanation may take this multiple of the heap for a node's requests.
  private static final int EXPLANATION_HEAP_FACTOR = 2;

  private record WaitingScan(long revision, Runnable onApplied, Runnable onLeaderStop) {}

  private final int shard;
  private final TermLoop loop;
  private final EvidenceTable evidence;
  private final FactStore store;
  private final LeaderLog log;
  private final RepairView repairs;
  private final CoalescedTask poll;
  private final FactLister lister;
  private final FollowedWrites writes;
  private final Executor explanationExecutor;
  private final HeapBudgets budgets;

  // In ascending order of revision.
  private final ArrayDeque<WaitingScan> waitingScans = new ArrayDeque<>();

  public FactInspector(
      int shard,
      TermLoop loop,
      EvidenceTable evidence,
      FactStore store,
      LeaderLog log,
      RepairView repairs,
      Executor explanationExecutor,
      HeapBudgets budgets) {
    this.shard = shard;
    this.loop = loop;
    this.evidence = evidence;
    this.store = store;
    this.log = log;
    this.repairs = repairs;
    this.explanationExecutor = explanationExecutor;
    this.budgets = budgets;
    this.poll = new CoalescedTask(loop, this::resumeScans);
    this.lister = new FactLister(evidence, store, log, repairs);
    this.writes = new FollowedWrites(loop, evidence, store, log, repairs, budgets);
  }

  public void receiveRequest(
      InspectionRequest request, Consumer<ShardReply.Builder> replier, Runnable onLeaderStop) {
    if (request.hasList()) {
      runAfterDefinitionChanges(
          () -> replier.accept(ShardReply.newBuilder().setList(lister.listPage(request.getList()))),
          onLeaderStop);
      return;
    }
    writes.readProgress(
        request.getProgress(),
        request.getStartsWait(),
        reply -> {
          Runnable sendReply = () -> replier.accept(ShardReply.newBuilder().setProgress(reply));
          if (reply.getProgress().getStaleCount() > 0) {
            sendReply.run();
          } else {
            log.addCallback(sendReply, onLeaderStop); // The last commits may still be pending.
          }
        });
  }

  /** Returns about the number of keys that {@link #explain} reads on the shard loop. */
  public long estimateExplanationCost(String key) {
    FactRecord record = store.get(KeyHash.of(KeyHash.FACT, key));
    if (record == null || !record.isCommitted()) {
      return MIN_EXPLANATION_COST;
    }
    return record.getListedClosure().getSegmentCount() > 0
        ? Pages.PAGE_SIZE
        : MIN_EXPLANATION_COST + record.getListedClosure().getEntryCount();
  }

  public void explain(
      String key,
      Cancellation cancellation,
      Consumer<ShardReply.Builder> replier,
      Runnable onLeaderStop) {
    long hash = KeyHash.of(KeyHash.FACT, key);
    if (!repairs.tryApplyDefinitionChange(hash) || log.isPending(hash)) {
      log.afterApplied(() -> explain(key, cancellation, replier, onLeaderStop), onLeaderStop);
      return;
    }
    FactRecord record = store.find(hash, key.getBytes(StandardCharsets.UTF_8));
    LookupResult.Builder result = repairs.describeFact(record);
    ExplainResponse.Builder response =
        ExplainResponse.newBuilder().setStatus(result.getStatus()).setShard(shard);
    if (record != null) {
      response.setDefinition(record.getDefinition()).setVersion(record.getVersion());
      RepairView.Repair repair = repairs.findRepair(hash);
      if (repair != null) {
        response
            .setRepairState(repair.state())
            .addAllWaitsFor(repair.waitsFor())
            .setAttemptCount(repair.attemptCount())
            .setFailureMessage(Objects.requireNonNullElse(repair.failure(), ""));
      }
    }
    if (record == null || !record.isCommitted()) {
      replier.accept(ShardReply.newBuilder().setExplain(response));
      return;
    }
    describeCommit(record, response);
    ClosureExplainer explainer =
        new ClosureExplainer(
            evidence,
            store.getSegments(),
            record,
            response,
            cancellation,
            EXPLANATION_HEAP_FACTOR * budgets.getMaxRequestBytes());
    if (explainer.isSmall()) {
      replier.accept(createExplainReply(explainer));
      return;
    }
    CompletableFuture<ShardReply.Builder> reply =
        CompletableFuture.supplyAsync(() -> createExplainReply(explainer), explanationExecutor);
    var _ = reply.whenComplete((_, _) -> loop.execute(() -> replier.accept(reply.join())));
  }

  private static ShardReply.Builder createExplainReply(ClosureExplainer explainer) {
    try {
      return ShardReply.newBuilder().setExplain(explainer.buildResponse());
    } catch (RequestException e) {
      return ShardReply.newBuilder().setError(e.getDetail());
    }
  }

  private void describeCommit(FactRecord record, ExplainResponse.Builder response) {
    if (response.getStatus() != FactStatus.FACT_STATUS_VALID) {
      store
          .getSegments()
          .createStaleAges()
          .computeAgeMillis(record, loop.getWallClockMillis())
          .ifPresent(response::setStaleAgeMs);
    }
    response
        .setCommitVersion(record.getCommitVersion())
        .setCommitTimeMs(record.getCommitTimeMillis())
        .setFunctionVersion(record.getFunctionVersion())
        .setValidatedRevision(record.getValidatedRevision())
        .setToken(
            FencingToken.newBuilder()
                .setTerm(record.getTokenTerm())
                .setCounter(record.getTokenCounter()));
  }

  /** The page ends at {@code endCursor} or earlier, unless that is 0. */
  public void scanFacts(
      ScanFactsRequest request,
      long endCursor,
      Consumer<ScanFactsResponse> onResponse,
      Runnable onLeaderStop) {
    runAfterDefinitionChanges(
        () -> onResponse.accept(describePage(request, endCursor)), onLeaderStop);
  }

  /** Runs {@code action} once every earlier write, delete and redefinition has applied. */
  private void runAfterDefinitionChanges(Runnable action, Runnable onLeaderStop) {
    waitingScans.add(new WaitingScan(evidence.getRevision(), action, onLeaderStop));
    resumeScans();
  }

  private void resumeScans() {
    while (!waitingScans.isEmpty()
        && repairs.hasLoggedDefinitionChanges(waitingScans.element().revision())) {
      WaitingScan scan = waitingScans.remove();
      log.afterApplied(scan.onApplied(), scan.onLeaderStop());
    }
    if (!waitingScans.isEmpty()) {
      poll.scheduleRun(POLL_INTERVAL_NANOS);
    }
  }

  public void stop() {
    waitingScans.forEach(scan -> scan.onLeaderStop().run());
  }

  private ScanFactsResponse describePage(ScanFactsRequest request, long endCursor) {
    LongArrayList page = new LongArrayList();
    long pageEnd = store.getTable().collectPage(request.getCursor(), Pages.PAGE_SIZE, page);
    if (endCursor != 0 && (pageEnd == 0 || endCursor < pageEnd)) {
      page.removeIf((long hash) -> hash >>> 32 >= endCursor);
      pageEnd = endCursor;
    }
    ScanFactsResponse.Builder response = ScanFactsResponse.newBuilder();
    long nextCursor = Pages.visitPage(page, pageEnd, hash -> addFact(hash, request, response));
    return response.setNextCursor(nextCursor).build();
  }

  private int addFact(long hash, ScanFactsRequest request, ScanFactsResponse.Builder response) {
    FactRecord record = store.get(hash);
    if (record == null || !record.getKeyText().startsWith(request.getPrefix())) {
      return 0;
    }
    LookupResult.Builder result =
        log.hasPendingStatusChange(hash)
            ? LookupResult.newBuilder()
                .setStatus(FactStatus.FACT_STATUS_STALE)
                .setVersion(record.getVersion())
            : repairs.describeFact(record);
    ScannedFact.Builder fact =
        response.addFactsBuilder().setDefinition(record.getDefinition()).setResult(result);
    if (!request.getSubscription().isEmpty()) {
      addCommit(record, store.getOutbox().getSubscriptions().get(request.getSubscription()), fact);
    }
    int hintBytes = 0;
    for (InputRef input : request.getIncludeHints() ? record.getInputs() : List.<InputRef>of()) {
      hintBytes += input.getKey().length;
      if (hintBytes > MAX_HINT_BYTES) {
        break;
      }
      fact.getDefinitionBuilder()
          .addInputHintsBuilder()
          .setKindValue(input.getKind())
          .setKeyBytes(input.copyKey());
    }
    return record.getBytes().length + hintBytes + fact.getCommit().size();
  }

  /** Without a {@code subscription}, no notice is pending. Its consumer learns that it is gone. */
  private static void addCommit(
      FactRecord record, Outbox.@Nullable Subscription subscription, ScannedFact.Builder fact) {
    if (subscription != null && record.getVersion() > subscription.cursor()) {
      fact.setHasPendingNotice(true);
    } else if (record.hasValue()) {
      fact.setCommit(Notices.describeCommit(record, true).toByteString());
    }
  }
}
