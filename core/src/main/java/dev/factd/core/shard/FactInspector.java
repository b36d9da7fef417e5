package dev.factd.core.shard;

import dev.factd.core.fact.Closure;
import dev.factd.core.fact.FactRecord;
import dev.factd.core.fact.InputRef;
import dev.factd.core.root.RootRecord;
import dev.factd.core.table.ByteReader;
import dev.factd.core.table.KeyHash;
import dev.factd.core.table.Pages;
import dev.factd.core.wire.InputStatus;
import dev.factd.protocol.ExplainResponse;
import dev.factd.protocol.FactStatus;
import dev.factd.protocol.FencingToken;
import dev.factd.protocol.LookupResult;
import dev.factd.protocol.RepairState;
import dev.factd.protocol.ScanFactsRequest;
import dev.factd.protocol.ScanFactsResponse;
import dev.factd.protocol.ScannedFact;
import dev.factd.protocol.StaleCause;
import dev.factd.protocol.VersionedKey;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/** Explains and lists facts. Call it only after a barrier and a leadership check. */
final class FactInspector {
  private record WaitingScan(long revision, Runnable onApplied, Runnable onLeaderStop) {}

  private final ShardLeader leader;

  // In ascending order of revision.
  private final ArrayDeque<WaitingScan> waitingScans = new ArrayDeque<>();

  FactInspector(ShardLeader leader) {
    this.leader = leader;
  }

  void explain(String key, Consumer<ExplainResponse> onResponse, Runnable onLeaderStop) {
    long hash = KeyHash.of(KeyHash.FACT, key);
    leader.definitions.absorbRootRow(hash);
    if (leader.log.isPending(hash)) {
      leader.log.afterApplied(() -> explain(key, onResponse, onLeaderStop), onLeaderStop);
      return;
    }
    FactRecord record = leader.store.find(hash, key.getBytes(StandardCharsets.UTF_8));
    LookupResult.Builder result = leader.lookups.describeFact(record);
    ExplainResponse.Builder response =
        ExplainResponse.newBuilder().setStatus(result.getStatus()).setShard(leader.shard);
    if (record != null) {
      response.setDefinition(record.getDefinition()).setVersion(record.getVersion());
      if (record.isCommitted()) {
        describeCommit(hash, record, response);
      }
      Task task = leader.tasks.get(hash);
      if (task != null) {
        describeRepair(task, response);
      }
    }
    onResponse.accept(response.build());
  }

  private void describeCommit(long hash, FactRecord record, ExplainResponse.Builder response) {
    response
        .setValidatedRevision(record.getValidatedRevision())
        .setToken(
            FencingToken.newBuilder()
                .setTerm(record.getTokenTerm())
                .setCounter(record.getTokenCounter()));
    Long2ObjectOpenHashMap<String> names = new Long2ObjectOpenHashMap<>();
    names.put(hash, record.getKeyText());
    for (InputRef input : record.getInputs()) {
      names.put(input.getHash(), input.getKeyText());
      response.addDirectInputs(
          VersionedKey.newBuilder()
              .setKindValue(input.getKind())
              .setKey(input.getKeyText())
              .setVersion(input.getPublicVersion()));
    }
    record.addClosureTo(leader.closureBuilder);
    leader
        .store
        .getSegments()
        .visitSegments(
            record.getListedClosure(),
            new LongOpenHashSet()::add,
            (_, encoding) -> leader.closureBuilder.addClosure(new Closure(encoding, 0)));
    Closure closure = leader.closureBuilder.takeClosure();
    ByteReader versions = closure.readVersions();
    List<VersionedKey> evidence = new ArrayList<>();
    for (int index = 0; index < closure.getEntryCount(); index++) {
      long entryHash = closure.getHash(index);
      long encodedVersion = versions.readVarint();
      long usedVersion = Closure.decodeVersion(encodedVersion);
      long publicVersion = Closure.isAbsent(encodedVersion) ? 0 : usedVersion;
      RootRecord row = leader.evidence.getRecord(entryHash);
      int kind = KeyHash.getKind(entryHash);
      String name =
          row != null
              ? row.key().toStringUtf8()
              : names.getOrDefault(entryHash, "#" + Long.toHexString(entryHash));
      if (kind == KeyHash.EVIDENCE) {
        evidence.add(VersionedKey.newBuilder().setKey(name).setVersion(publicVersion).build());
      }
      long currentVersion = row == null ? 0 : row.version();
      boolean wasDropped =
          kind == KeyHash.EVIDENCE && row == null && publicVersion > 0 && record.hasStaleMark();
      if (currentVersion > usedVersion || wasDropped) {
        response.addStaleCauses(
            StaleCause.newBuilder()
                .setKindValue(kind)
                .setKey(name)
                .setUsedVersion(publicVersion)
                .setCurrentVersion(currentVersion));
      }
    }
    evidence.sort(Comparator.comparing(VersionedKey::getKey));
    response.addAllTransitiveEvidence(evidence);
  }

  private void describeRepair(Task task, ExplainResponse.Builder response) {
    if (task.attempt != null) {
      response.setAttemptCount(task.attempt.count);
      response.setFailureMessage(task.attempt.failure == null ? "" : task.attempt.failure);
    }
    if (task.lease != null) {
      response
          .setRepairState(RepairState.REPAIR_STATE_LEASED)
          .addWaitsFor(task.lease.offer.worker.session.hello.getWorkerName());
    } else if (leader.delivery.isOutboxFull()) {
      response
          .setRepairState(RepairState.REPAIR_STATE_OUTBOX_FULL)
          .addWaitsFor(leader.delivery.getBlockingSubscription());
    } else if (task.state == Task.State.WAITING && task.watches != null) {
      describeWatches(task, List.copyOf(task.watches.values()), response);
    } else if (task.state == Task.State.BACKOFF) {
      response.setRepairState(RepairState.REPAIR_STATE_BACKOFF);
    } else if (task.function.workerCount == 0) {
      response
          .setRepairState(RepairState.REPAIR_STATE_NO_WORKER)
          .addWaitsFor(task.function.name + " version " + task.function.version);
    } else {
      response.setRepairState(RepairState.REPAIR_STATE_QUEUED);
    }
  }

  private static void describeWatches(
      Task task, List<Watch> watches, ExplainResponse.Builder response) {
    response.setRepairState(RepairState.REPAIR_STATE_WAITING_FOR_INPUT);
    for (Watch watch : watches) {
      boolean isRequired = task.requires(watch.input.getHash());
      if (watch.record == null && (isRequired || !watch.isStuck())) {
        response.addWaitsFor(watch.input.getKeyText());
        if (watch.status == InputStatus.INPUT_STATUS_UNDEFINED) {
          response.setRepairState(RepairState.REPAIR_STATE_INPUT_UNDEFINED);
        }
      }
    }
  }

  /** Answers once every earlier write, delete and redefinition has applied to the shard. */
  void scanFacts(
      ScanFactsRequest request, Consumer<ScanFactsResponse> onResponse, Runnable onLeaderStop) {
    waitingScans.add(
        new WaitingScan(
            leader.evidence.getRevision(),
            () -> onResponse.accept(describePage(request)),
            onLeaderStop));
    resumeScans();
  }

  /** Call on each tick and revision. */
  void resumeScans() {
    while (!waitingScans.isEmpty()
        && leader.finder.hasPassedRootRows(waitingScans.element().revision())) {
      WaitingScan scan = waitingScans.remove();
      leader.log.afterApplied(scan.onApplied(), scan.onLeaderStop());
    }
  }

  void stop() {
    waitingScans.forEach(scan -> scan.onLeaderStop().run());
  }

  private ScanFactsResponse describePage(ScanFactsRequest request) {
    LongArrayList page = new LongArrayList();
    long pageEnd = leader.store.getTable().collectPage(request.getCursor(), Pages.PAGE_SIZE, page);
    ScanFactsResponse.Builder response = ScanFactsResponse.newBuilder();
    long nextCursor = Pages.visitPage(page, pageEnd, hash -> addFact(hash, request, response));
    return response.setNextCursor(nextCursor).build();
  }

  private int addFact(long hash, ScanFactsRequest request, ScanFactsResponse.Builder response) {
    FactRecord record = leader.store.get(hash);
    if (record == null || !record.getKeyText().startsWith(request.getPrefix())) {
      return 0;
    }
    LookupResult.Builder result =
        leader.log.isPending(hash)
            ? LookupResult.newBuilder()
                .setStatus(FactStatus.FACT_STATUS_STALE)
                .setVersion(record.getVersion())
            : leader.lookups.describeFact(record);
    response.addFacts(
        ScannedFact.newBuilder().setDefinition(record.getDefinition()).setResult(result));
    return record.getBytes().length;
  }
}
