package dev.factd.core.inspect;

import dev.factd.core.api.CoalescedTask;
import dev.factd.core.api.RequestException;
import dev.factd.core.fact.Closure;
import dev.factd.core.fact.ClosureBuilder;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.FactStore;
import dev.factd.core.fact.InputRef;
import dev.factd.core.fact.Notices;
import dev.factd.core.fact.Outbox;
import dev.factd.core.log.LeaderLog;
import dev.factd.core.log.TermLoop;
import dev.factd.core.root.EvidenceTable;
import dev.factd.core.root.FunctionHistory;
import dev.factd.core.root.RootRecord;
import dev.factd.core.table.ByteReader;
import dev.factd.core.table.KeyHash;
import dev.factd.core.table.Pages;
import dev.factd.core.wire.FactAnnotations;
import dev.factd.core.wire.InspectionRequest;
import dev.factd.core.wire.ShardReply;
import dev.factd.protocol.ExplainResponse;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.FencingToken;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.ScanFactsRequest;
import dev.factd.protocol.ScanFactsResponse;
import dev.factd.protocol.ScannedFact;
import dev.factd.protocol.StaleCause;
import dev.factd.protocol.SystemKeys;
import dev.factd.protocol.VersionedKey;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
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
  private final ClosureBuilder closureBuilder = new ClosureBuilder();

  // In ascending order of revision.
  private final ArrayDeque<WaitingScan> waitingScans = new ArrayDeque<>();

  public FactInspector(
      int shard,
      TermLoop loop,
      EvidenceTable evidence,
      FactStore store,
      LeaderLog log,
      RepairView repairs) {
    this.shard = shard;
    this.loop = loop;
    this.evidence = evidence;
    this.store = store;
    this.log = log;
    this.repairs = repairs;
    this.poll = new CoalescedTask(loop, this::resumeScans);
    this.lister = new FactLister(evidence, store, log, repairs);
    this.writes = new FollowedWrites(loop, evidence, store, log, repairs);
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

  public void explain(String key, Consumer<ExplainResponse> onResponse, Runnable onLeaderStop) {
    long hash = KeyHash.of(KeyHash.FACT, key);
    if (!repairs.tryApplyDefinitionChange(hash) || log.isPending(hash)) {
      log.afterApplied(() -> explain(key, onResponse, onLeaderStop), onLeaderStop);
      return;
    }
    FactRecord record = store.find(hash, key.getBytes(StandardCharsets.UTF_8));
    LookupResult.Builder result = repairs.describeFact(record);
    ExplainResponse.Builder response =
        ExplainResponse.newBuilder().setStatus(result.getStatus()).setShard(shard);
    if (record != null) {
      response.setDefinition(record.getDefinition()).setVersion(record.getVersion());
      if (record.isCommitted()) {
        try {
          describeCommit(hash, record, response);
        } catch (RequestException _) {
          // The node is loading a snapshot of the evidence, so the caller must ask again.
          onLeaderStop.run();
          return;
        }
      }
      RepairView.Repair repair = repairs.findRepair(hash);
      if (repair != null) {
        response
            .setRepairState(repair.state())
            .addAllWaitsFor(repair.waitsFor())
            .setAttemptCount(repair.attemptCount())
            .setFailureMessage(Objects.requireNonNullElse(repair.failure(), ""));
      }
    }
    onResponse.accept(response.build());
  }

  private void describeCommit(long hash, FactRecord record, ExplainResponse.Builder response) {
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
    Long2ObjectOpenHashMap<String> names = new Long2ObjectOpenHashMap<>();
    names.put(hash, record.getKeyText());
    for (InputRef input : record.getInputs()) {
      names.put(input.getHash(), input.getKeyText());
      response.addDirectInputs(input.toVersionedKey());
      if (input.isAbsent()) {
        // See SourceAbsence.
        for (var owner : evidence.getSystemRecords().listOwners(input.getKeyText())) {
          String guardKey = SystemKeys.getGuardKey(owner.getKey());
          names.put(KeyHash.of(KeyHash.EVIDENCE, guardKey), guardKey);
        }
      }
    }
    record.addClosureTo(closureBuilder);
    store
        .getSegments()
        .visitSegments(
            record.getListedClosure(),
            new LongOpenHashSet()::add,
            (_, encoding) -> closureBuilder.addClosure(new Closure(encoding, 0)));
    Closure closure = closureBuilder.takeClosure();
    ByteReader versions = closure.readVersions();
    FactAnnotations annotations = record.getAnnotations();
    List<VersionedKey> evidenceKeys = new ArrayList<>();
    for (int index = 0; index < closure.getEntryCount(); index++) {
      long entryHash = closure.getHash(index);
      long encodedVersion = versions.readVarint();
      long usedVersion = Closure.decodeVersion(encodedVersion);
      long publicVersion = Closure.isAbsent(encodedVersion) ? 0 : usedVersion;
      RootRecord row = evidence.getRecord(entryHash);
      int kind = KeyHash.getKind(entryHash);
      String name =
          row != null
              ? row.key().toStringUtf8()
              : names.getOrDefault(entryHash, "#" + Long.toHexString(entryHash));
      if (kind == KeyHash.EVIDENCE) {
        evidenceKeys.add(VersionedKey.newBuilder().setKey(name).setVersion(publicVersion).build());
      }
      long sweptVersion =
          entryHash == annotations.getSweptKeyHash() ? annotations.getSweptKeyVersion() : 0;
      long currentVersion = row == null ? sweptVersion : row.version();
      boolean wasDropped =
          kind == KeyHash.EVIDENCE && row == null && publicVersion > 0 && record.hasStaleMark();
      StaleCause.Builder cause = StaleCause.newBuilder().setKindValue(kind).setKey(name);
      if (kind == KeyHash.FUNCTION) {
        if (row != null) {
          addFunctionCause(cause, row, entryHash, usedVersion, response);
        }
      } else if (currentVersion > usedVersion || wasDropped) {
        response.addStaleCauses(
            cause.setUsedVersion(publicVersion).setCurrentVersion(currentVersion));
      }
    }
    evidenceKeys.sort(Comparator.comparing(VersionedKey::getKey));
    response.addAllTransitiveEvidence(evidenceKeys);
  }

  /** Several buckets of a function may have had the same change. */
  private void addFunctionCause(
      StaleCause.Builder cause,
      RootRecord row,
      long entryHash,
      long usedRevision,
      ExplainResponse.Builder response) {
    long revision =
        evidence.getDeployment(entryHash).getRevision(evidence.getEntryBucket(entryHash));
    cause
        .setUsedVersion(FunctionHistory.getVersionAt(row, usedRevision))
        .setCurrentVersion(FunctionHistory.getVersionAt(row, revision));
    if (revision > usedRevision && !response.getStaleCausesList().contains(cause.build())) {
      response.addStaleCauses(cause);
    }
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
